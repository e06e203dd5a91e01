//! Limits the rate of background requests on a device that stalls reads because of them.
//!
//! A volume with an IOPS or throughput limit serves requests quickly until its tokens run out, and
//! then holds all of them. Order cannot protect reads there; only staying below the limit can.

use coravel_types::WorkClass;
use std::time::{Duration, Instant};

/// A helper reads about 1 MB per request, so this rebuilds an operator in 12 hours.
const MIN_REQUESTS_PER_SECOND: f64 = 80.0;
/// After a stall, the limit is this fraction of the rate that caused it.
const DECREASE_FACTOR: f64 = 0.85;
/// The limit grows by a factor of 2^((t / `DOUBLING_TIME`)²), so it stays near the last stall's rate
/// for a minute and then leaves it quickly.
const DOUBLING_TIME: Duration = Duration::from_secs(120);
const LIMIT_LIFETIME: Duration = Duration::from_secs(360);
/// The time constant of the measured rate, and the least time between two decreases.
const RATE_INTERVAL: Duration = Duration::from_secs(1);
/// Pacing starts after two stalled reads within this time.
const STALL_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Pacer {
    last_read_stall_at: Option<Instant>,
    /// The rate of background requests, and the time at which it applied.
    measured_rate: Option<(f64, Instant)>,
    /// The limit, and the time at which it was set.
    limit: Option<(f64, Instant)>,
    next_start_time: Option<Instant>,
}

impl Pacer {
    /// Counts a background request.
    pub fn record_request(&mut self, now: Instant) {
        let rate = self.get_measured_rate(now) + 1.0 / RATE_INTERVAL.as_secs_f64();
        self.measured_rate = Some((rate, now));
    }

    /// Returns when a background request may start, unless it may at once.
    pub fn reserve_start_time(&mut self, now: Instant) -> Option<Instant> {
        let interval = Duration::from_secs_f64(1.0 / self.get_rate_limit(now)?);
        let start_time = self.next_start_time.map_or(now, |time| time.max(now));
        self.next_start_time = Some(start_time + interval);
        (start_time > now).then_some(start_time)
    }

    /// Once stalled reads have shown that the device has a limit, a stall of any class lowers the
    /// rate, so that a read rarely has to.
    pub fn record_stall(&mut self, class: WorkClass, duration: Duration, now: Instant) {
        let is_confirmed = match self.get_limit_age(now) {
            Some(age) => age >= RATE_INTERVAL,
            None if class == WorkClass::Read => {
                // Reads that overlapped are one stall.
                let previous = self.last_read_stall_at.replace(now);
                previous.is_some_and(|time| (duration..STALL_INTERVAL).contains(&(now - time)))
            }
            None => false,
        };
        let rate = self.get_measured_rate(now);
        // A lower rate of background requests is not what stalls a device.
        if is_confirmed && rate >= MIN_REQUESTS_PER_SECOND / 2.0 {
            self.limit = Some(((rate * DECREASE_FACTOR).max(MIN_REQUESTS_PER_SECOND), now));
        }
    }

    /// Returns the permitted background requests per second, if there is a limit.
    pub fn get_rate_limit(&self, now: Instant) -> Option<f64> {
        let exponent = self
            .get_limit_age(now)?
            .div_duration_f64(DOUBLING_TIME)
            .powi(2);
        Some(self.limit?.0 * exponent.exp2())
    }

    fn get_limit_age(&self, now: Instant) -> Option<Duration> {
        Some(now - self.limit?.1).filter(|age| *age < LIMIT_LIFETIME)
    }

    fn get_measured_rate(&self, now: Instant) -> f64 {
        self.measured_rate.map_or(0.0, |(rate, time)| {
            rate * (-(now - time).div_duration_f64(RATE_INTERVAL)).exp()
        })
    }
}
