//! Turns queueing delays into a limit on the repair rate. No I/O or clock.

use std::time::Duration;

/// Delay samples per change of the limit.
const SAMPLE_COUNT: u32 = 8;
/// A sample counts as at most this multiple of the target, so that one outlier cannot decide.
const MAX_SAMPLE_RATIO: f64 = 4.0;
/// The limit's relative change for a mean delay that differs from the target by the target.
const GAIN: f64 = 0.1;
/// A limit that exceeds the measured rate by this factor is removed.
const MAX_HEADROOM: f64 = 3.0;
/// Probes per window of `BaseRoundTrip`: some minutes.
const WINDOW_PROBE_COUNT: u32 = 2048;

/// The lowest recent round trip of a path: its latency without queueing.
#[derive(Default)]
pub(crate) struct BaseRoundTrip {
    current_minimum: Option<Duration>,
    previous_minimum: Option<Duration>,
    probe_count: u32,
}

impl BaseRoundTrip {
    /// Records `round_trip`, and returns its excess over the base.
    pub fn measure_delay(&mut self, round_trip: Duration) -> Duration {
        if self.probe_count == WINDOW_PROBE_COUNT {
            self.previous_minimum = self.current_minimum.take();
            self.probe_count = 0;
        }
        self.probe_count += 1;
        let minimum = self.current_minimum.unwrap_or(round_trip).min(round_trip);
        self.current_minimum = Some(minimum);
        round_trip - self.previous_minimum.unwrap_or(minimum).min(minimum)
    }
}

/// A proportional controller of the mean queueing delay. It starts without a limit.
pub(crate) struct RateController {
    target_delay: Duration,
    min_bytes_per_second: f64,
    limit_bytes_per_second: Option<f64>,
    ratio_sum: f64,
    sample_count: u32,
}

impl RateController {
    /// `target_delay` must not be zero.
    pub fn new(target_delay: Duration, min_bytes_per_second: u64) -> Self {
        Self {
            target_delay,
            min_bytes_per_second: min_bytes_per_second as f64,
            limit_bytes_per_second: None,
            ratio_sum: 0.0,
            sample_count: 0,
        }
    }

    /// Returns whether enough samples have accumulated for `update_limit`.
    pub fn add_sample(&mut self, delay: Duration) -> bool {
        self.ratio_sum += (delay.div_duration_f64(self.target_delay)).min(MAX_SAMPLE_RATIO);
        self.sample_count += 1;
        self.sample_count >= SAMPLE_COUNT
    }

    /// Consumes the samples, given the rate since the last update, and returns the new limit.
    pub fn update_limit(&mut self, bytes_per_second: f64) -> Option<u64> {
        let ratio = self.ratio_sum / f64::from(self.sample_count.max(1));
        (self.ratio_sum, self.sample_count) = (0.0, 0);
        let factor = 1.0 + GAIN * (1.0 - ratio);
        self.limit_bytes_per_second = if ratio > 1.0 {
            // Only a limit below the measured rate has an effect.
            let limit = self.limit_bytes_per_second.unwrap_or(f64::INFINITY);
            Some((limit.min(bytes_per_second) * factor).max(self.min_bytes_per_second))
        } else {
            let max_limit = bytes_per_second.max(self.min_bytes_per_second) * MAX_HEADROOM;
            (self.limit_bytes_per_second.map(|limit| limit * factor))
                .filter(|limit| *limit < max_limit)
        };
        self.limit_bytes_per_second.map(|limit| limit as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TARGET_DELAY: Duration = Duration::from_millis(4);
    const MIN_RATE: u64 = 40;
    const LINK_RATE: u64 = 1000;

    /// Runs `update_count` updates on a link whose delay depends on the repair rate.
    fn simulate_link(
        controller: &mut RateController,
        update_count: u32,
        compute_delay: impl Fn(f64) -> Duration,
    ) -> Option<u64> {
        let mut limit = controller.limit_bytes_per_second.map(|limit| limit as u64);
        for _ in 0..update_count {
            let rate = limit.unwrap_or(LINK_RATE).min(LINK_RATE) as f64;
            while !controller.add_sample(compute_delay(rate)) {}
            limit = controller.update_limit(rate);
        }
        limit
    }

    #[test]
    fn delay_within_the_target_sets_no_limit() {
        let controller = &mut RateController::new(TARGET_DELAY, MIN_RATE);
        assert_eq!(simulate_link(controller, 100, |_| TARGET_DELAY), None);
    }

    #[test]
    fn one_outlier_sets_no_limit() {
        let mut controller = RateController::new(TARGET_DELAY, MIN_RATE);
        controller.add_sample(Duration::from_secs(1));
        while !controller.add_sample(Duration::ZERO) {}
        assert_eq!(controller.update_limit(LINK_RATE as f64), None);
    }

    #[test]
    fn limit_converges_to_the_rate_with_the_target_delay() {
        let controller = &mut RateController::new(TARGET_DELAY, MIN_RATE);
        let compute_delay = |rate: f64| TARGET_DELAY.mul_f64((rate / 300.0).powi(2));
        let limit = simulate_link(controller, 30, compute_delay).unwrap();
        assert!((290..=310).contains(&limit), "limit={limit}");
    }

    #[test]
    fn limit_stops_at_the_minimum_rate_and_ends_with_the_delay() {
        let controller = &mut RateController::new(TARGET_DELAY, MIN_RATE);
        assert_eq!(
            simulate_link(controller, 10, |_| Duration::from_secs(1)),
            Some(MIN_RATE)
        );
        assert_eq!(simulate_link(controller, 50, |_| Duration::ZERO), None);
    }

    #[test]
    fn longer_route_becomes_the_base_round_trip() {
        let mut base = BaseRoundTrip::default();
        let mut measure_ms = |ms| base.measure_delay(Duration::from_millis(ms)).as_millis();
        assert_eq!([20, 10, 25].map(&mut measure_ms), [0, 0, 15]);
        for _ in 0..2 * WINDOW_PROBE_COUNT {
            measure_ms(25);
        }
        assert_eq!(measure_ms(27), 2);
    }
}
