//! Who reads the socket: the driver, or the consumer of a dialed connection's only stream.

use super::{Role, State};
use crate::frame::StreamId;
use std::time::Duration;
use tokio::time::Instant;

/// The driver resumes reading this long after the consumer's last attempt, so a consumer that
/// stalls delays a `Ping` or a `Close` by no more than this.
const LEASE_DURATION: Duration = Duration::from_millis(100);

impl State {
    pub fn get_stream_count(&self) -> usize {
        self.streams.len()
    }

    pub fn has_bulk_stream(&self) -> bool {
        self.bulk_stream_count > 0
    }

    pub fn is_bulk_stream(&mut self, id: StreamId) -> bool {
        self.get_stream(id).is_bulk
    }

    pub fn has_message(&mut self, id: StreamId) -> bool {
        self.get_stream(id).has_message()
    }

    pub fn is_leased(&self) -> bool {
        self.lease_end.is_some()
    }

    /// An acceptor's driver always reads, because an `Open` can arrive at any time. So does a
    /// dialer's during a probe, whose round trip must not include a consumer's delay.
    pub fn can_lease(&self) -> bool {
        self.role == Role::Dialer
            && self.streams.len() == 1
            && self.streams.values().all(|stream| stream.is_bulk)
            && self.probe_sent_at.is_none()
    }

    /// Returns whether the caller holds the lease.
    pub fn renew_lease(&mut self, now: Instant) -> bool {
        if self.can_lease() {
            self.lease_end = Some(now + LEASE_DURATION);
            self.schedule_timer(now + LEASE_DURATION);
        }
        self.is_leased()
    }

    pub fn end_lease(&mut self) {
        if self.lease_end.take().is_some() {
            self.needs_driver_read = true;
            self.wake_driver();
        }
    }

    /// Returns whether a lease has ended since the driver last polled the socket.
    pub fn needs_driver_read(&self) -> bool {
        self.needs_driver_read && !self.is_leased()
    }

    /// Returns whether the socket is leased. If not, the driver must now poll it.
    pub fn prepare_driver_read(&mut self) -> bool {
        self.needs_driver_read = false;
        self.is_leased()
    }

    /// Keeps a consumer that reads the socket from waking itself.
    pub fn clear_stream_waker(&mut self, id: StreamId) {
        self.get_stream(id).waker = None;
    }
}
