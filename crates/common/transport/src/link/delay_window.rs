//! Keeps a background connection from filling a queue anywhere on its path, as LEDBAT does.
//!
//! It has no socket and no clock. The kernel enforces the window, as a pacing rate of one window
//! per round trip (journal/transport.md).

use coravel_runtime::simulator::RoundTrips;
use std::mem;
use std::time::Duration;
use tokio::time::Instant;

const UPDATE_INTERVAL: Duration = Duration::from_millis(50);
/// A window that still doubles is updated every two round trips, but not more often than this.
const MIN_START_INTERVAL: Duration = Duration::from_millis(10);
const TARGET_DELAY: Duration = Duration::from_millis(5);
/// The relative growth per update without a queue.
const GAIN: f64 = 0.25;
const MIN_FACTOR: f64 = 0.5;
/// Lets the windows of connections that share a queue converge.
const ADDITIVE_INCREASE: f64 = (8 << 10) as f64;
/// In bytes per second. The minimum window yields this rate without a queue.
const MIN_RATE: f64 = 4e6;
const MAX_START_RATE: f64 = 64e6;
const START_RATE_LIFETIME: Duration = Duration::from_secs(10);
const MIN_SIZE: f64 = (16 << 10) as f64;
/// A window of this size is not enforced.
const MAX_SIZE: f64 = crate::BULK_WINDOW as f64;

/// The rate at which a process's new windows start: that of the window that changed last. A node
/// talks to hundreds of others, so most batches would otherwise end before their windows open.
#[derive(Default)]
pub(crate) struct StartRate(Option<(Instant, f64)>);

impl StartRate {
    fn get_rate(&self, now: Instant) -> f64 {
        let recent = self.0.filter(|(time, _)| now < *time + START_RATE_LIFETIME);
        recent.map_or(0.0, |(_, rate)| rate.min(MAX_START_RATE))
    }
}

pub(crate) struct DelayWindow {
    size: f64,
    /// Whether the window still doubles, because the path has not had a queue yet.
    is_starting: bool,
    start_interval: Duration,
    previous_delay: Duration,
    updated_at: Instant,
    /// Bytes written since `updated_at`.
    written_size: usize,
}

impl DelayWindow {
    pub fn new(min_round_trip: Duration, start_rate: &StartRate, now: Instant) -> Self {
        let size = start_rate.get_rate(now) * min_round_trip.as_secs_f64();
        Self {
            size: size.max(compute_min_size(min_round_trip)),
            is_starting: true,
            start_interval: (2 * min_round_trip).clamp(MIN_START_INTERVAL, UPDATE_INTERVAL),
            previous_delay: Duration::ZERO,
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
        now >= self.updated_at + interval
    }

    pub fn update_size(
        &mut self,
        round_trips: RoundTrips,
        start_rate: &mut StartRate,
        now: Instant,
    ) {
        let interval = now - mem::replace(&mut self.updated_at, now);
        let rate = mem::take(&mut self.written_size) as f64 / interval.as_secs_f64();
        let used_size = rate * round_trips.smoothed.as_secs_f64();
        // Delayed acknowledgements raise the smoothed round trip too, but its deviation by more,
        // and seldom twice in a row.
        let latest_delay = round_trips
            .smoothed
            .saturating_sub(round_trips.min + round_trips.deviation);
        let delay = latest_delay.min(mem::replace(&mut self.previous_delay, latest_delay));
        self.is_starting &= delay < TARGET_DELAY / 2;
        let factor = (1.0 + GAIN * (1.0 - delay.div_duration_f64(TARGET_DELAY))).max(MIN_FACTOR);
        let size = if factor < 1.0 {
            self.size.min(2.0 * used_size) * factor + ADDITIVE_INCREASE
        } else if 2.0 * used_size < self.size || latest_delay > TARGET_DELAY {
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
        start_rate.0 = Some((now, self.size / round_trips.smoothed.as_secs_f64()));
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

    const MIN_ROUND_TRIP: Duration = Duration::from_millis(10);

    /// Runs `count` windows through one FIFO queue that drains `capacity` bytes per second, for
    /// 10 s. Returns the total rate and the queueing delay of each interval of the last 5 s.
    fn simulate_queue(count: usize, capacity: f64) -> Vec<(f64, Duration)> {
        let mut now = Instant::now();
        let mut windows = Vec::from_iter(
            (0..count).map(|_| DelayWindow::new(MIN_ROUND_TRIP, &StartRate::default(), now)),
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
                    &mut StartRate::default(),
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
                assert!(delay < 2 * TARGET_DELAY, "count={count} delay={delay:?}");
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
        let mut window = DelayWindow::new(MIN_ROUND_TRIP, &StartRate::default(), now);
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
            window.update_size(round_trips, &mut StartRate::default(), now);
            window.size < previous_size
        });
        assert_eq!(has_shrunk, [false, false, false, false, false, false, true]);
    }

    #[test]
    fn window_holds_two_packets_at_any_delay() {
        let mut now = Instant::now();
        let mut window = DelayWindow::new(MIN_ROUND_TRIP, &StartRate::default(), now);
        let round_trips = RoundTrips {
            min: MIN_ROUND_TRIP,
            smoothed: 10 * MIN_ROUND_TRIP,
            deviation: Duration::ZERO,
            max_segment_size: 60_000,
        };
        for _ in 0..10 {
            now += UPDATE_INTERVAL;
            window.update_size(round_trips, &mut StartRate::default(), now);
        }
        assert_eq!(window.size, 120_000.0);
    }

    #[test]
    fn new_window_starts_at_the_recent_rate_of_another() {
        let (mut start_rate, start) = (StartRate::default(), Instant::now());
        let mut window = DelayWindow::new(MIN_ROUND_TRIP, &start_rate, start);
        let now = start + UPDATE_INTERVAL;
        let round_trips = RoundTrips {
            min: MIN_ROUND_TRIP,
            smoothed: MIN_ROUND_TRIP,
            deviation: Duration::ZERO,
            max_segment_size: 1448,
        };
        window.record_write(1 << 20, now);
        window.update_size(round_trips, &mut start_rate, now);
        for (time, expected) in [(now, 8_000_000), (now + START_RATE_LIFETIME, 4_000_000)] {
            let window = DelayWindow::new(MIN_ROUND_TRIP, &start_rate, time);
            assert_eq!(window.compute_max_rate(round_trips), Some(expected));
        }
    }
}
