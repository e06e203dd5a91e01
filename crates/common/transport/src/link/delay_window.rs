//! Keeps a background connection from filling a queue anywhere on its path, as LEDBAT does.
//!
//! It has no socket and no clock. The kernel enforces the window, as a pacing rate of one window
//! per round trip (journal/transport.md).

use super::BackgroundPaths;
use coravel_runtime::simulator::RoundTrips;
use std::mem;
use std::time::Duration;
use tokio::time::Instant;

const UPDATE_INTERVAL: Duration = Duration::from_millis(50);
/// A window that still doubles is updated every two round trips, but not more often than this.
const MIN_START_INTERVAL: Duration = Duration::from_millis(10);
/// The end that only sends credits measures delayed acknowledgements, and must not report them.
const MIN_MEASURED_SIZE: usize = 32 << 10;
/// For the queue that all paths of the process share, in which the data of its reads waits too.
pub(super) const COMMON_TARGET_DELAY: Duration = Duration::from_millis(5);
/// For the delay of one path. It is the peer's, or jitter, which a smaller window does not reduce.
const PATH_TARGET_DELAY: Duration = Duration::from_millis(25);
/// The relative growth per update without a queue.
const GAIN: f64 = 0.25;
const MIN_FACTOR: f64 = 0.5;
/// Lets the windows of connections that share a queue converge.
const ADDITIVE_INCREASE: f64 = (8 << 10) as f64;
/// In bytes per second. The minimum window yields this rate without a queue.
const MIN_RATE: f64 = 4e6;
const MIN_SIZE: f64 = (16 << 10) as f64;
/// A window of this size is not enforced.
const MAX_SIZE: f64 = crate::BULK_WINDOW as f64;

pub(crate) struct DelayWindow {
    size: f64,
    /// Whether the window still doubles, because the path has not had a queue yet.
    is_starting: bool,
    start_interval: Duration,
    /// The last delay, in units of its target.
    previous_load: f64,
    updated_at: Instant,
    /// Bytes written since `updated_at`.
    written_size: usize,
}

impl DelayWindow {
    pub fn new(min_round_trip: Duration, paths: &BackgroundPaths, now: Instant) -> Self {
        let size = paths.compute_start_size(min_round_trip, now);
        Self {
            size: size.max(compute_min_size(min_round_trip)),
            is_starting: true,
            start_interval: (2 * min_round_trip).clamp(MIN_START_INTERVAL, UPDATE_INTERVAL),
            previous_load: 0.0,
            updated_at: now,
            written_size: 0,
        }
    }

    /// Returns whether `update_size` is due.
    pub fn record_write(&mut self, size: usize, now: Instant) -> bool {
        self.written_size += size;
        let interval = if self.is_starting {
            self.start_interval
        } else {
            UPDATE_INTERVAL
        };
        now >= self.updated_at + interval && self.written_size >= MIN_MEASURED_SIZE
    }

    pub fn update_size(
        &mut self,
        round_trips: RoundTrips,
        paths: &mut BackgroundPaths,
        now: Instant,
    ) {
        let interval = now - mem::replace(&mut self.updated_at, now);
        let rate = mem::take(&mut self.written_size) as f64 / interval.as_secs_f64();
        let used_size = rate * round_trips.smoothed.as_secs_f64();
        let latest_load = self.measure_load(round_trips, paths, now);
        // Delayed acknowledgements seldom raise the round trip twice in a row.
        let load = latest_load.min(mem::replace(&mut self.previous_load, latest_load));
        self.is_starting &= load < 0.5;
        let factor = (1.0 + GAIN * (1.0 - load)).max(MIN_FACTOR);
        let size = if factor < 1.0 {
            self.size.min(2.0 * used_size) * factor + ADDITIVE_INCREASE
        } else if 2.0 * used_size < self.size || latest_load > 1.0 {
            return;
        } else if self.is_starting {
            2.0 * self.size
        } else {
            self.size * factor + ADDITIVE_INCREASE
        };
        // A receiver delays the acknowledgement of a single packet, which looks like a queue.
        let packet_pair_size = 2.0 * f64::from(round_trips.max_segment_size);
        self.size = size
            .max(compute_min_size(round_trips.min).max(packet_pair_size))
            .min(MAX_SIZE);
        paths.record_window(self.size, round_trips, now);
    }

    /// Returns the queueing delay in units of its target.
    fn measure_load(
        &self,
        round_trips: RoundTrips,
        paths: &mut BackgroundPaths,
        now: Instant,
    ) -> f64 {
        // A receiver acknowledges every second packet, so pacing itself delays the first.
        let packet_share = f64::from(round_trips.max_segment_size) / self.size;
        let packet_interval = round_trips.smoothed.mul_f64(packet_share.min(0.5));
        let noise = round_trips.deviation.max(packet_interval);
        let delay = round_trips.smoothed.saturating_sub(round_trips.min + noise);
        let common_delay = paths.update_common_delay(delay, now).min(delay);
        let common_load = common_delay.div_duration_f64(COMMON_TARGET_DELAY);
        common_load.max(delay.div_duration_f64(PATH_TARGET_DELAY))
    }

    /// Returns bytes per second, or `None` for no limit.
    pub fn compute_max_rate(&self, round_trips: RoundTrips) -> Option<u64> {
        (self.size < MAX_SIZE).then(|| (self.size / round_trips.smoothed.as_secs_f64()) as u64)
    }
}

fn compute_min_size(min_round_trip: Duration) -> f64 {
    (MIN_RATE * min_round_trip.as_secs_f64()).max(MIN_SIZE)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::link::background_paths::START_RATE_LIFETIME;

    const MIN_ROUND_TRIP: Duration = Duration::from_millis(10);

    /// Runs `count` windows through one FIFO queue that drains `capacity` bytes per second, for
    /// 10 s. Returns the total rate and the queueing delay of each interval of the last 5 s.
    fn simulate_queue(count: usize, capacity: f64) -> Vec<(f64, Duration)> {
        let (mut now, mut paths) = (Instant::now(), BackgroundPaths::default());
        let mut windows = Vec::from_iter(
            (0..count).map(|_| DelayWindow::new(MIN_ROUND_TRIP, &BackgroundPaths::default(), now)),
        );
        let run_interval = |_| {
            let total_size: f64 = windows.iter().map(|window| window.size).sum();
            let smoothed = Duration::from_secs_f64(total_size / capacity).max(MIN_ROUND_TRIP);
            now += UPDATE_INTERVAL;
            for window in &mut windows {
                let size = window.size * UPDATE_INTERVAL.div_duration_f64(smoothed);
                assert!(window.record_write(size as usize, now));
                window.update_size(
                    RoundTrips {
                        min: MIN_ROUND_TRIP,
                        deviation: Duration::ZERO,
                        max_segment_size: 1448,
                        smoothed,
                    },
                    &mut paths,
                    now,
                );
            }
            (
                total_size / smoothed.as_secs_f64(),
                smoothed - MIN_ROUND_TRIP,
            )
        };
        Vec::from_iter((0..200).map(run_interval)).split_off(100)
    }

    #[test]
    fn windows_fill_a_link_and_keep_its_queue_short() {
        for (count, capacity) in [(1, 25e6), (1, 125e6), (10, 125e6), (40, 1250e6)] {
            for (rate, delay) in simulate_queue(count, capacity) {
                assert!(rate > 0.99 * capacity, "count={count} rate={rate}");
                assert!(
                    delay < 2 * COMMON_TARGET_DELAY,
                    "count={count} delay={delay:?}"
                );
            }
        }
    }

    #[test]
    fn path_without_a_queue_has_no_limit() {
        let expected = MAX_SIZE / MIN_ROUND_TRIP.as_secs_f64();
        assert_eq!(simulate_queue(1, 1e12)[0], (expected, Duration::ZERO));
    }

    #[test]
    fn only_a_steady_and_persistent_delay_shrinks_the_window() {
        let mut now = Instant::now();
        let mut window = DelayWindow::new(MIN_ROUND_TRIP, &BackgroundPaths::default(), now);
        let samples = [
            (0, 0),
            (30, 0),
            (0, 0),
            (30, 40),
            (30, 40),
            (30, 0),
            (30, 0),
        ];
        let has_shrunk = samples.map(|(delay_ms, deviation_ms)| {
            now += UPDATE_INTERVAL;
            let round_trips = RoundTrips {
                min: MIN_ROUND_TRIP,
                smoothed: MIN_ROUND_TRIP + Duration::from_millis(delay_ms),
                deviation: Duration::from_millis(deviation_ms),
                max_segment_size: 1448,
            };
            let previous_size = window.size;
            window.record_write(1 << 20, now);
            window.update_size(round_trips, &mut BackgroundPaths::default(), now);
            window.size < previous_size
        });
        assert_eq!(has_shrunk, [false, false, false, false, false, false, true]);
    }

    #[test]
    fn window_holds_two_packets_at_any_delay() {
        let mut now = Instant::now();
        let mut window = DelayWindow::new(MIN_ROUND_TRIP, &BackgroundPaths::default(), now);
        let round_trips = RoundTrips {
            min: MIN_ROUND_TRIP,
            smoothed: 10 * MIN_ROUND_TRIP,
            deviation: Duration::ZERO,
            max_segment_size: 60_000,
        };
        for _ in 0..10 {
            now += UPDATE_INTERVAL;
            window.update_size(round_trips, &mut BackgroundPaths::default(), now);
        }
        assert_eq!(window.size, 120_000.0);
    }

    fn build_round_trips(delay_ms: u64, max_segment_size: u32) -> RoundTrips {
        RoundTrips {
            min: MIN_ROUND_TRIP,
            smoothed: MIN_ROUND_TRIP + Duration::from_millis(delay_ms),
            deviation: Duration::ZERO,
            max_segment_size,
        }
    }

    /// Returns whether each of the busy windows of one process has opened fully after 2 s.
    fn run_windows<const COUNT: usize>(delays_ms: [u64; COUNT]) -> [bool; COUNT] {
        let (mut now, mut paths) = (Instant::now(), BackgroundPaths::default());
        let mut windows = delays_ms.map(|_| DelayWindow::new(MIN_ROUND_TRIP, &paths, now));
        for _ in 0..40 {
            now += UPDATE_INTERVAL;
            for (window, delay_ms) in windows.iter_mut().zip(delays_ms) {
                window.record_write(64 << 20, now);
                window.update_size(build_round_trips(delay_ms, 1448), &mut paths, now);
            }
        }
        windows.map(|window| window.size == MAX_SIZE)
    }

    #[test]
    fn short_delay_limits_a_window_only_if_nearly_all_paths_have_it() {
        assert_eq!(run_windows([0, 0, 12, 40]), [true, true, true, false]);
        assert_eq!(run_windows([12; 4]), [false; 4]);
        assert_eq!(run_windows([12]), [false]);
        assert_eq!(run_windows([12, 12, 12, 12, 0])[..4], [false; 4]);
    }

    #[test]
    fn interval_between_paced_packets_is_not_a_queue() {
        let (mut now, mut paths) = (Instant::now(), BackgroundPaths::default());
        let mut window = DelayWindow::new(MIN_ROUND_TRIP, &paths, now);
        for _ in 0..20 {
            now += UPDATE_INTERVAL;
            let interval_ms = (MIN_ROUND_TRIP.as_millis() as f64 * 120_000.0 / window.size) as u64;
            window.record_write(64 << 20, now);
            let round_trips = build_round_trips(interval_ms.min(10), 60_000);
            window.update_size(round_trips, &mut paths, now);
        }
        assert!(window.size > 1e6, "size={}", window.size);
    }

    #[test]
    fn end_that_sends_only_credits_is_not_updated() {
        let start = Instant::now();
        let mut window = DelayWindow::new(MIN_ROUND_TRIP, &BackgroundPaths::default(), start);
        assert!((1..100).all(|index| !window.record_write(40, start + index * UPDATE_INTERVAL)));
    }

    #[test]
    fn new_window_starts_at_the_recent_rate_of_another() {
        let (mut paths, now) = (BackgroundPaths::default(), Instant::now());
        let round_trips = build_round_trips(30, 1448);
        paths.record_window(800_000.0, round_trips, now);
        for (time, expected) in [(now, 20_000_000), (now + START_RATE_LIFETIME, 1_000_000)] {
            let window = DelayWindow::new(MIN_ROUND_TRIP, &paths, time);
            assert_eq!(window.compute_max_rate(round_trips), Some(expected));
        }
    }
}
