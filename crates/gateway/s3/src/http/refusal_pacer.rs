//! Bounds the CPU time that refusals take from admitted requests (journal/admission.md).
//!
//! A refusal costs about a fifth of a small read, so a client that retries at once could fill the
//! CPU with them. A connection sends no request while it waits for a response.

use coravel_client::Direction;
use parking_lot::Mutex;
use std::time::Duration;
use tokio::time::Instant;

/// No number of connections gets refusals faster than this.
const MIN_INTERVAL_PER_THREAD: Duration = Duration::from_micros(500);
/// Reads are refused when this process is the limit, so those refusals get only a twentieth of it.
const READ_INTERVAL_PER_THREAD: Duration = Duration::from_millis(2);
/// `READ_INTERVAL_PER_THREAD` delays no refusal for longer.
const MAX_READ_DELAY: Duration = Duration::from_millis(800);
/// The refusals of this much time may be sent at once.
const BURST_DURATION: Duration = Duration::from_millis(200);
/// Delayed refusals end together at this interval, and so share a wakeup and a sync of the audit log.
const BATCH_INTERVAL: Duration = Duration::from_millis(20);

pub(super) struct RefusalPacer {
    thread_count: u32,
    created_at: Instant,
    /// For all refusals and for those of reads: when the scheduled ones would have ended without bursts.
    idle_times: Mutex<[Instant; 2]>,
}

impl RefusalPacer {
    pub fn new(thread_count: usize) -> Self {
        let now = Instant::now();
        Self {
            thread_count: thread_count as u32,
            created_at: now,
            idle_times: Mutex::new([now; 2]),
        }
    }

    /// Returns the delay of one more refusal, which the number of connections bounds.
    pub fn schedule_refusal(&self, direction: Direction, now: Instant) -> Duration {
        let [idle_at, read_idle_at] = &mut *self.idle_times.lock();
        *idle_at = now.max(*idle_at) + MIN_INTERVAL_PER_THREAD / self.thread_count;
        let mut backlog = *idle_at - now;
        if direction == Direction::Read {
            let time = now.max(*read_idle_at) + READ_INTERVAL_PER_THREAD / self.thread_count;
            *read_idle_at = time.min(now + BURST_DURATION + MAX_READ_DELAY);
            backlog = backlog.max(*read_idle_at - now);
        }
        let delay = backlog.saturating_sub(BURST_DURATION);
        let phase_ns = (now + delay - self.created_at).as_nanos() % BATCH_INTERVAL.as_nanos();
        delay.saturating_sub(Duration::from_nanos(phase_ns as u64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_delays_ms(pacer: &RefusalPacer, direction: Direction, count: usize) -> Vec<u128> {
        let schedule_refusal = |_| pacer.schedule_refusal(direction, pacer.created_at);
        (0..count)
            .map(schedule_refusal)
            .map(|delay| delay.as_millis())
            .collect()
    }

    #[test]
    fn only_refusals_beyond_the_burst_are_delayed_and_those_end_in_batches() {
        for (direction, burst_count) in [(Direction::Write, 800), (Direction::Read, 200)] {
            let pacer = RefusalPacer::new(2);
            let mut delays = list_delays_ms(&pacer, direction, burst_count * 3 / 2);
            assert_eq!(delays[burst_count - 1], 0);
            delays.dedup();
            assert_eq!(delays, [0, 20, 40, 60, 80, 100]);
            let later = pacer.created_at + Duration::from_secs(1);
            assert_eq!(pacer.schedule_refusal(direction, later), Duration::ZERO);
        }
    }

    /// Documented limits.
    #[test]
    fn delay_of_refusals_grows_with_the_connections_per_thread() {
        for (direction, thread_count, connection_count, expected_ms) in [
            (Direction::Write, 1, 8192, 3880),
            (Direction::Write, 1, 600, 100),
            (Direction::Write, 8, 4800, 100),
            (Direction::Read, 1, 8192, 3880),
            (Direction::Read, 1, 2000, 800),
            (Direction::Read, 8, 8192, 800),
        ] {
            let delays = list_delays_ms(
                &RefusalPacer::new(thread_count),
                direction,
                connection_count,
            );
            assert_eq!(delays.into_iter().max(), Some(expected_ms));
        }
    }
}
