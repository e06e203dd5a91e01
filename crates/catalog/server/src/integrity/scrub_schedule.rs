//! The rate of the scrub: constant for a small state, and proportional to the size of a large one.

use std::time::Duration;
use tokio::time::{Instant, sleep_until};

/// A scrub starts at least this often, if the disk is fast enough.
const SCRUB_PERIOD: Duration = Duration::from_hours(24);
/// Short, because each query needs a second replica until the rows have been scrubbed once.
pub const MAX_ROWS_DURATION: Duration = Duration::from_hours(1);
pub const MAX_DEVICE_DURATION: Duration = Duration::from_hours(6);
/// The pause after a scrub is this multiple of its step intervals, because it displaces cached
/// pages. The elapsed time would include stalls, which have no bound.
const PAUSE_FACTOR: u32 = 30;
const MIN_PAUSE: Duration = Duration::from_secs(10);
/// After a stall, at most this much of the schedule is made up without pauses.
const MAX_LAG: Duration = Duration::from_millis(100);

pub fn compute_pause(interval_sum: Duration, elapsed: Duration) -> Duration {
    let pause = (interval_sum * PAUSE_FACTOR).min(SCRUB_PERIOD.saturating_sub(elapsed));
    pause.max(MIN_PAUSE)
}

/// Spaces the steps of one pass.
pub struct ScrubPacer {
    interval: Duration,
    next_step_time: Instant,
    interval_sum: Duration,
}

impl ScrubPacer {
    /// Steps start every `max_interval`, or as often as `step_count` of them need for `max_duration`.
    pub fn new(max_interval: Duration, step_count: u64, max_duration: Duration) -> Self {
        Self {
            interval: max_interval.min(max_duration.div_f64(step_count.max(1) as f64)),
            next_step_time: Instant::now(),
            interval_sum: Duration::ZERO,
        }
    }

    pub async fn wait_for_next_step(&mut self) {
        self.interval_sum += self.interval;
        self.next_step_time += self.interval;
        let now = Instant::now();
        if self.next_step_time > now {
            sleep_until(self.next_step_time).await;
        } else {
            self.next_step_time += (now - self.next_step_time).saturating_sub(MAX_LAG);
        }
    }

    pub fn get_interval_sum(&self) -> Duration {
        self.interval_sum
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn pass_takes_its_steps_at_the_slowest_rate_that_meets_the_duration() {
        for (step_count, expected_ms) in [(100, 400), (2_500, 10_000), (100_000, 10_000)] {
            let (start, max_duration) = (Instant::now(), Duration::from_secs(10));
            let mut pacer = ScrubPacer::new(Duration::from_millis(4), step_count, max_duration);
            for _ in 0..step_count {
                pacer.wait_for_next_step().await;
            }
            let elapsed_ms = start.elapsed().as_millis();
            assert!(
                elapsed_ms.abs_diff(expected_ms) <= 1,
                "elapsed_ms={elapsed_ms}"
            );
        }
    }

    #[test]
    fn pause_ends_with_the_period() {
        let hours = Duration::from_hours;
        assert_eq!(compute_pause(hours(1) / 2, hours(1)), hours(15));
        assert_eq!(compute_pause(hours(7), hours(8)), hours(16));
        assert_eq!(compute_pause(hours(7), hours(30)), MIN_PAUSE);
    }
}
