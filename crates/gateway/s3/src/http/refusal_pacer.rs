//! Bounds the CPU time that refusals take from admitted requests.
//!
//! A refusal costs about a fifth of a small read, so a client that retries at once could fill the
//! CPU with them. A connection sends no request while it waits for a response.

use parking_lot::Mutex;
use std::time::Duration;
use tokio::time::Instant;

/// Keeps refusals to about a tenth of a thread (journal/admission.md).
const INTERVAL_PER_THREAD: Duration = Duration::from_micros(500);
/// The refusals of this much time may be sent at once.
const BURST_DURATION: Duration = Duration::from_millis(200);

pub(super) struct RefusalPacer {
    interval: Duration,
    /// When every scheduled refusal would have been sent without bursts.
    idle_at: Mutex<Instant>,
}

impl RefusalPacer {
    pub fn new(thread_count: usize) -> Self {
        Self {
            interval: INTERVAL_PER_THREAD / thread_count as u32,
            idle_at: Mutex::new(Instant::now()),
        }
    }

    /// Returns the delay of one more refusal, which the number of connections bounds.
    pub fn schedule_refusal(&self, now: Instant) -> Duration {
        let mut idle_at = self.idle_at.lock();
        *idle_at = now.max(*idle_at) + self.interval;
        (*idle_at - now).saturating_sub(BURST_DURATION)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_refusals_beyond_the_burst_are_delayed() {
        let (pacer, now) = (RefusalPacer::new(2), Instant::now());
        let delays = Vec::from_iter((0..1200).map(|_| pacer.schedule_refusal(now).as_millis()));
        assert_eq!((delays[799], delays[1199]), (0, 100));
        let later = now + Duration::from_secs(1);
        assert_eq!(pacer.schedule_refusal(later), Duration::ZERO);
    }

    /// A documented limit, and the number of connections per thread that meets the latency goal.
    #[test]
    fn delay_of_refusals_grows_with_the_connections_per_thread() {
        for (thread_count, connection_count, expected_ms) in
            [(1, 8192, 3896), (1, 600, 100), (8, 4800, 100)]
        {
            let (pacer, now) = (RefusalPacer::new(thread_count), Instant::now());
            let delays = (0..connection_count).map(|_| pacer.schedule_refusal(now));
            assert_eq!(delays.max().unwrap().as_millis(), expected_ms);
        }
    }
}
