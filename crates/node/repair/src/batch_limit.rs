//! Adapts the number of batches in flight to the CPU time that reads and uploads leave. No I/O.
//!
//! Once repair threads wait for a CPU, more batches restore no more bytes. They only add runnable
//! threads, which delay reads (journal/repair-data-path.md).

use coravel_runtime::ThreadTimes;
use std::time::Duration;
use tokio::time::Instant;

pub(crate) const UPDATE_INTERVAL: Duration = Duration::from_millis(50);
/// The ratio of queue time to CPU time at which the limit is stable.
const TARGET_QUEUE_RATIO: f64 = 3.0;
/// The limit changes by this power of the ratio's error in each update.
const GAIN: f64 = 0.25;
const MIN_FACTOR: f64 = 0.75;
const MAX_FACTOR: f64 = 2.0;
/// Applies while the rate is below its minimum.
const CATCH_UP_FACTOR: f64 = 1.25;
/// The weight of the earlier samples in each update.
const DECAY: f64 = 0.6;
/// One batch can then commit while the other receives.
const MIN_BATCH_COUNT: f64 = 2.0;
/// The first limit is this fraction of `max_in_flight`.
const START_FRACTION: f64 = 0.25;
const REBUILD_DEADLINE: Duration = Duration::from_hours(24);
/// The backlog is spread over at least this time, also after the deadline.
const MIN_REMAINING_TIME: Duration = Duration::from_hours(1);
/// Bytes per second that restore 500 TB on 166 nodes within `REBUILD_DEADLINE`.
const MIN_RATE: f64 = 35e6;
/// The rate oscillates around the threshold for growth, which therefore exceeds the required rate.
const RATE_MARGIN: f64 = 1.2;

/// Cumulative counters of the target.
#[derive(Clone, Copy)]
pub(crate) struct LoadSample {
    pub time: Instant,
    /// Of the background threads.
    pub thread_times: ThreadTimes,
    pub received_bytes: u64,
}

/// Lasts while the target has segments to restore.
pub(crate) struct BatchLimit {
    limit: f64,
    max_limit: f64,
    started_at: Instant,
    last_sample: LoadSample,
    /// Decayed sums of the differences between samples.
    elapsed_seconds: f64,
    cpu_seconds: f64,
    queue_seconds: f64,
    received_bytes: f64,
}

impl BatchLimit {
    pub fn new(max_in_flight: u32, sample: LoadSample) -> Self {
        let max_limit = f64::from(max_in_flight);
        Self {
            limit: (max_limit * START_FRACTION)
                .max(MIN_BATCH_COUNT)
                .min(max_limit),
            max_limit,
            started_at: sample.time,
            last_sample: sample,
            elapsed_seconds: 0.0,
            cpu_seconds: 0.0,
            queue_seconds: 0.0,
            received_bytes: 0.0,
        }
    }

    pub fn get_batch_count(&self) -> usize {
        self.limit.round() as usize
    }

    pub fn get_next_update(&self) -> Instant {
        self.last_sample.time + UPDATE_INTERVAL
    }

    /// `backlog_bytes` remain to be restored on this node.
    pub fn update_limit(&mut self, sample: LoadSample, backlog_bytes: u64) {
        let previous = std::mem::replace(&mut self.last_sample, sample);
        let (times, previous_times) = (sample.thread_times, previous.thread_times);
        for (sum, difference) in [
            (&mut self.elapsed_seconds, sample.time - previous.time),
            (
                &mut self.cpu_seconds,
                times.cpu_time - previous_times.cpu_time,
            ),
            (
                &mut self.queue_seconds,
                times.queue_time - previous_times.queue_time,
            ),
        ] {
            *sum = *sum * DECAY + difference.as_secs_f64();
        }
        self.received_bytes =
            self.received_bytes * DECAY + (sample.received_bytes - previous.received_bytes) as f64;
        let error =
            TARGET_QUEUE_RATIO * self.cpu_seconds / self.queue_seconds.max(f64::MIN_POSITIVE);
        let mut factor = error.powf(GAIN).clamp(MIN_FACTOR, MAX_FACTOR);
        if self.received_bytes < self.compute_min_rate(backlog_bytes) * self.elapsed_seconds {
            factor = CATCH_UP_FACTOR;
        }
        self.limit = (self.limit * factor)
            .max(MIN_BATCH_COUNT)
            .min(self.max_limit);
    }

    /// Returns bytes per second.
    fn compute_min_rate(&self, backlog_bytes: u64) -> f64 {
        let remaining_time = REBUILD_DEADLINE
            .saturating_sub(self.last_sample.time - self.started_at)
            .max(MIN_REMAINING_TIME);
        RATE_MARGIN * (backlog_bytes as f64 / remaining_time.as_secs_f64()).max(MIN_RATE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs a target for `duration` after `idle_duration`, and returns each limit. `simulate_load`
    /// maps a batch count to bytes per second and to the ratio of queue time to CPU time.
    fn simulate_limits(
        idle_duration: Duration,
        backlog_bytes: u64,
        simulate_load: impl Fn(f64) -> (f64, f64),
    ) -> Vec<usize> {
        let mut sample = LoadSample {
            time: Instant::now(),
            thread_times: ThreadTimes::default(),
            received_bytes: 0,
        };
        let mut limit = BatchLimit::new(16, sample);
        sample.time += idle_duration;
        let run_interval = |_| {
            let (rate, queue_ratio) = simulate_load(limit.get_batch_count() as f64);
            let size = rate * UPDATE_INTERVAL.as_secs_f64();
            let cpu_time = Duration::from_nanos(size as u64);
            sample.time += UPDATE_INTERVAL;
            sample.received_bytes += size as u64;
            sample.thread_times.cpu_time += cpu_time;
            sample.thread_times.queue_time += cpu_time.mul_f64(queue_ratio);
            limit.update_limit(sample, backlog_bytes);
            limit.get_batch_count()
        };
        (0..100).map(run_interval).collect()
    }

    #[test]
    fn idle_cpus_open_the_limit_at_any_round_trip() {
        for rate_per_batch in [0.0, 1e6, 500e6] {
            let limits = simulate_limits(Duration::ZERO, 0, |count| (count * rate_per_batch, 0.1));
            assert!(
                limits[6..].iter().all(|&limit| limit == 16),
                "limits={limits:?}"
            );
        }
    }

    #[test]
    fn limit_settles_where_more_batches_only_wait_for_a_cpu() {
        let limits = simulate_limits(Duration::ZERO, 0, |count| (500e6, count / 2.0));
        assert!(
            limits[20..].iter().all(|limit| (5..=7).contains(limit)),
            "limits={limits:?}"
        );
    }

    #[test]
    fn saturated_cpus_leave_the_rate_that_meets_the_deadline() {
        const TERABYTE: u64 = 1_000_000_000_000;
        for (elapsed_hours, backlog_bytes, expected_rate) in [
            (0, 0, 35e6),
            (0, 8 * TERABYTE, 92e6),
            (12, 4 * TERABYTE, 92e6),
            (30, TERABYTE / 3, 92e6),
        ] {
            let elapsed = Duration::from_hours(elapsed_hours);
            let limits = simulate_limits(elapsed, backlog_bytes, |count| (count * 10e6, 30.0));
            let rate = limits[50..].iter().sum::<usize>() as f64 / 50.0 * 10e6;
            assert!(
                (expected_rate..1.5 * expected_rate).contains(&rate),
                "elapsed_hours={elapsed_hours}, rate={rate}"
            );
        }
    }
}
