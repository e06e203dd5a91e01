//! One direction of a host's network interface.
//!
//! There is no packet loss. Connections share a link in round robin, as under ideal congestion
//! control. A receiver's link also has a bounded FIFO queue, the switch's buffer, which delays
//! every connection.

use super::network::PipeId;
use super::world::compute_transfer_time;
use std::collections::VecDeque;
use std::time::Duration;

const MAX_INGRESS_QUEUE_DELAY: Duration = Duration::from_millis(10);
/// A connection that was idle and has less than this to send is served first, as by `fq`.
const MAX_SPARSE_SIZE: usize = 4 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Egress,
    Ingress,
}

#[derive(Default)]
pub struct Link {
    idle_time: Duration,
    sparse_pipes: VecDeque<PipeId>,
    bulk_pipes: VecDeque<PipeId>,
}

impl Link {
    /// `backlog_size` is the number of bytes that `pipe` has ready.
    pub fn enqueue_pipe(&mut self, pipe: PipeId, backlog_size: usize) {
        if backlog_size <= MAX_SPARSE_SIZE {
            self.sparse_pipes.push_back(pipe);
        } else {
            self.bulk_pipes.push_back(pipe);
        }
    }

    /// Returns the next pipe, if the link can accept a burst.
    pub fn dequeue_pipe(&mut self, direction: Direction, now: Duration) -> Option<PipeId> {
        let max_delay = match direction {
            Direction::Egress => Duration::ZERO,
            Direction::Ingress => MAX_INGRESS_QUEUE_DELAY,
        };
        if self.idle_time > now + max_delay {
            return None;
        }
        self.sparse_pipes
            .pop_front()
            .or_else(|| self.bulk_pipes.pop_front())
    }

    /// Returns the time at which the burst's last byte has passed the link.
    pub fn transmit_burst(
        &mut self,
        size: usize,
        bytes_per_second: u64,
        now: Duration,
    ) -> Duration {
        self.idle_time =
            self.idle_time.max(now) + compute_transfer_time(size as u64, bytes_per_second);
        self.idle_time
    }
}
