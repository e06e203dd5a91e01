//! A congestion window: the weight that may run at once without overloading another process.
//!
//! Only replies raise it, so a process that answers nothing receives no more work (journal/overload.md).

use std::time::Duration;
use tokio::time::Instant;

/// Further signals repeat the reduction, so a stronger one would only leave the other process idle.
const REDUCTION_FACTOR: f64 = 0.85;
/// The signals of one episode of overload arrive together, and count once.
const MIN_REDUCTION_INTERVAL: Duration = Duration::from_millis(100);
/// A round is replies of the limit's weight. After a signal the first round adds one request, and each
/// further one this many times as much. An equal growth lets the limits of several callers converge.
const INCREMENT_FACTOR: f64 = 1.3;
/// A limit that has not been reached for this long is unproven, and follows the demand again.
const VALIDATION_INTERVAL: Duration = Duration::from_secs(1);
/// Such a limit is this multiple of the interval's highest demand.
const HEADROOM_FACTOR: f64 = 2.0;

pub(crate) struct AdaptiveLimit {
    /// The limit without any demand.
    initial_limit: f64,
    max_limit: f64,
    limit: f64,
    /// The requests that the current round adds. `None` in slow start, where each reply adds one.
    increment: Option<f64>,
    signalled_at: Option<Instant>,
    reduced_at: Option<Instant>,
    /// Whether the running weight has fallen to the limit since `reduced_at`.
    is_reduction_effective: bool,
    interval_start: Option<Instant>,
    /// The highest weight that ran or waited since `interval_start`.
    peak_demand: f64,
}

impl AdaptiveLimit {
    pub fn new(initial_limit: usize, max_limit: usize) -> Self {
        let initial_limit = initial_limit.min(max_limit) as f64;
        Self {
            initial_limit,
            max_limit: max_limit as f64,
            limit: initial_limit,
            increment: None,
            signalled_at: None,
            reduced_at: None,
            is_reduction_effective: true,
            interval_start: None,
            peak_demand: 0.0,
        }
    }

    pub fn get_limit(&self) -> usize {
        self.limit as usize
    }

    /// Returns whether the limit has been in use since a signal.
    pub fn is_congested(&self) -> bool {
        self.increment.is_some()
    }

    /// Returns the weight that waits only because no reply has raised the limit yet.
    pub fn get_unproven_weight(&self) -> usize {
        match self.increment {
            None => (self.max_limit - self.limit).ceil() as usize,
            Some(_) => 0,
        }
    }

    /// Call at each arrival. `demand` is the weight that runs or waits.
    pub fn record_demand(&mut self, demand: usize, now: Instant) {
        let start = *self.interval_start.get_or_insert(now);
        if now - start >= 2 * VALIDATION_INTERVAL {
            // Nothing has arrived for a whole interval.
            self.peak_demand = 0.0;
        }
        self.peak_demand = self.peak_demand.max(demand as f64);
        if now - start < VALIDATION_INTERVAL {
            return;
        }
        let has_signal = (self.signalled_at).is_some_and(|time| now - time < VALIDATION_INTERVAL);
        if self.peak_demand <= self.limit && !has_signal {
            let limit = HEADROOM_FACTOR * self.peak_demand;
            (self.limit, self.increment) = (limit.clamp(self.initial_limit, self.max_limit), None);
        }
        (self.interval_start, self.peak_demand) = (Some(now), demand as f64);
    }

    /// Records progress of a request of `weight`. `usage` is the weight that still runs.
    pub fn record_reply(&mut self, weight: usize, usage: usize) {
        self.is_reduction_effective |= usage as f64 <= self.limit;
        if self.limit >= self.max_limit.min(HEADROOM_FACTOR * self.peak_demand) {
            return;
        }
        let round_fraction = (weight as f64 / self.limit).min(1.0);
        let request_count = self.increment.as_mut().map_or(1.0, |increment| {
            *increment *= INCREMENT_FACTOR.powf(round_fraction);
            (*increment * round_fraction).min(1.0)
        });
        self.limit = (self.limit + request_count * weight as f64).min(self.max_limit);
    }

    /// Only slows the growth until the last reduction has taken effect. Ignores a signal that does
    /// not follow the last one.
    pub fn record_overload(&mut self, min_limit: usize, usage: usize, time: Instant) {
        if Some(time) <= self.signalled_at {
            return;
        }
        (self.signalled_at, self.increment) = (Some(time), Some(1.0));
        let is_new_episode =
            (self.reduced_at).is_none_or(|reduced_at| time - reduced_at >= MIN_REDUCTION_INTERVAL);
        if is_new_episode && self.is_reduction_effective {
            let limit = (usage as f64 * REDUCTION_FACTOR).max(min_limit as f64);
            self.limit = self.limit.min(limit);
            self.reduced_at = Some(time);
            self.is_reduction_effective = usage as f64 <= self.limit;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(200);

    /// Runs one round at the limit, with an unlimited demand.
    fn run_round(limit: &mut AdaptiveLimit, now: Instant) {
        limit.record_demand(1 << 20, now);
        let usage = limit.get_limit();
        (0..usage).for_each(|_| limit.record_reply(1, usage - 1));
    }

    #[test]
    fn limit_grows_with_replies_and_not_with_time() {
        let (mut limit, start) = (AdaptiveLimit::new(32, 512), Instant::now());
        (0..100).for_each(|step| limit.record_demand(500, start + STEP * step));
        assert_eq!((limit.get_limit(), limit.get_unproven_weight()), (32, 480));
        let limits = [(); 5].map(|()| {
            run_round(&mut limit, start + STEP * 100);
            limit.get_limit()
        });
        assert_eq!(limits, [64, 128, 256, 512, 512]);
    }

    #[test]
    fn unused_limit_follows_the_demand() {
        let (mut limit, start) = (AdaptiveLimit::new(32, 512), Instant::now());
        (0..5).for_each(|_| run_round(&mut limit, start));
        (1..=10).for_each(|step| limit.record_demand(50, start + STEP * step));
        assert_eq!(limit.get_limit(), 100);
        limit.record_demand(1, start + STEP * 100);
        assert_eq!(limit.get_limit(), 32);
    }

    #[test]
    fn stall_of_the_running_work_causes_one_reduction_that_a_few_rounds_undo() {
        let (mut limit, start) = (AdaptiveLimit::new(512, 512), Instant::now());
        (0..50).for_each(|step| limit.record_overload(8, 500, start + STEP * step));
        assert_eq!((limit.get_limit(), limit.get_unproven_weight()), (425, 0));
        (0..16).for_each(|_| run_round(&mut limit, start + STEP * 50));
        assert_eq!(limit.get_limit(), 512);
    }

    /// The server signals while the callers together run more than `CAPACITY` requests.
    #[test]
    fn callers_converge_on_equal_shares_of_the_capacity() {
        const CAPACITY: usize = 1000;
        let start = Instant::now();
        let mut limits = [10, 100, 2000, 5000].map(|usage| AdaptiveLimit::new(usage, 5000));
        for step in 0..1000 {
            let (now, usages) = (
                start + STEP * step,
                limits.each_ref().map(|it| it.get_limit()),
            );
            let total: usize = usages.iter().sum();
            for (limit, usage) in limits.iter_mut().zip(usages) {
                if total > CAPACITY {
                    limit.record_overload(8, usage, now);
                    limit.record_reply(1, limit.get_limit());
                } else {
                    run_round(limit, now);
                }
            }
            let is_near_capacity = (CAPACITY * 8 / 10..CAPACITY * 12 / 10).contains(&total);
            assert!(step < 30 || is_near_capacity, "{usages:?}");
            let is_fair = usages.iter().all(|usage| usage.abs_diff(total / 4) <= 10);
            assert!(step < 500 || is_fair, "{usages:?}");
        }
    }
}
