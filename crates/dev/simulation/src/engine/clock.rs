//! The errors of a host's clocks. Events are scheduled in true time, which `get_elapsed_time` returns.

use super::overrides::get_elapsed_time;
use std::time::Duration;

const MILLION: i64 = 1_000_000;

#[derive(Clone, Copy, Debug)]
pub struct HostClock {
    /// Changes the speed of both the monotonic clock and the wall clock, as NTP does.
    slew_ppm: i64,
    slew_start_time: Duration,
    /// The error of the monotonic clock at `slew_start_time`.
    slew_start_error_ns: i64,
    /// The sum of the wall clock's steps.
    step_ns: i64,
}

impl HostClock {
    pub const TRUE_TIME: Self = Self {
        slew_ppm: 0,
        slew_start_time: Duration::ZERO,
        slew_start_error_ns: 0,
        step_ns: 0,
    };

    /// An error is positive if the clock is ahead.
    pub fn get_monotonic_error_ns(&self) -> i64 {
        let slew_ns = (get_elapsed_time() - self.slew_start_time).as_nanos() as i64;
        self.slew_start_error_ns + slew_ns * self.slew_ppm / MILLION
    }

    pub fn get_wall_error_ns(&self) -> i64 {
        self.get_monotonic_error_ns() + self.step_ns
    }

    pub fn step_wall_clock(&mut self, step_ns: i64) {
        self.step_ns += step_ns;
    }

    /// The host must be woken afterwards, because its next timer has moved.
    pub fn set_slew(&mut self, slew_ppm: i64) {
        self.slew_start_error_ns = self.get_monotonic_error_ns();
        (self.slew_ppm, self.slew_start_time) = (slew_ppm, get_elapsed_time());
    }

    /// Returns the true duration in which the monotonic clock advances by `duration`.
    pub fn convert_to_true_duration(&self, duration: Duration) -> Duration {
        let speed_ppm = (MILLION + self.slew_ppm) as u128;
        Duration::from_nanos((duration.as_nanos() * MILLION as u128).div_ceil(speed_ppm) as u64)
    }
}
