//! Lowers a limit on concurrency while the work overloads another process, and raises it afterwards.

use std::time::Duration;
use tokio::time::Instant;

const REDUCTION_PERCENT: usize = 70;
/// The signals of one episode of overload arrive together, and count once.
const MIN_REDUCTION_INTERVAL: Duration = Duration::from_millis(100);
/// The limit grows by this much times the square of the seconds since the last signal. An equal
/// growth and a proportional reduction let the limits of several callers converge.
const GROWTH_FACTOR: f64 = 16.0;

pub(crate) struct AdaptiveLimit {
    min_limit: usize,
    /// The limit at `signalled_at`.
    base_limit: usize,
    signalled_at: Instant,
    reduced_at: Instant,
}

impl AdaptiveLimit {
    /// Call at the first signal.
    pub fn new(min_limit: usize, usage: usize, now: Instant) -> Self {
        Self {
            min_limit,
            base_limit: (usage * REDUCTION_PERCENT / 100).max(min_limit),
            signalled_at: now,
            reduced_at: now,
        }
    }

    pub fn compute_limit(&self, now: Instant) -> usize {
        let growth = GROWTH_FACTOR * (now - self.signalled_at).as_secs_f64().powi(2);
        self.base_limit.saturating_add(growth as usize)
    }

    pub fn has_recorded_signal(&self, time: Instant) -> bool {
        time <= self.signalled_at
    }

    /// Only stops the growth while `usage` exceeds the limit, because the last reduction has not
    /// taken effect. Ignores a signal that does not follow the last one.
    pub fn record_overload(&mut self, usage: usize, time: Instant) {
        if self.has_recorded_signal(time) {
            return;
        }
        let limit = self.compute_limit(time);
        if usage <= limit && time - self.reduced_at >= MIN_REDUCTION_INTERVAL {
            *self = Self::new(self.min_limit, usage, time);
        } else {
            (self.base_limit, self.signalled_at) = (limit, time);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(10);

    #[test]
    fn stall_of_the_running_work_causes_one_reduction_that_ends_within_seconds() {
        let mut now = Instant::now();
        let mut limit = AdaptiveLimit::new(8, 500, now);
        for _ in 0..1000 {
            now += STEP;
            limit.record_overload(500, now);
        }
        assert_eq!(limit.compute_limit(now), 350);
        assert!(limit.compute_limit(now + Duration::from_secs(4)) > 512);
    }

    /// The server signals while the callers together run more than `CAPACITY` requests.
    #[test]
    fn callers_converge_on_equal_shares_of_the_capacity() {
        const CAPACITY: usize = 1000;
        let mut now = Instant::now();
        let mut limits = [10, 100, 2000, 5000].map(|usage| AdaptiveLimit::new(8, usage, now));
        for step in 0..10_000 {
            now += STEP;
            let usages = limits.each_ref().map(|limit| limit.compute_limit(now));
            let total: usize = usages.iter().sum();
            if total > CAPACITY {
                for (limit, usage) in limits.iter_mut().zip(usages) {
                    limit.record_overload(usage, now);
                }
            }
            if step > 100 {
                assert!(
                    (CAPACITY * 2 / 3..CAPACITY * 11 / 10).contains(&total),
                    "{usages:?}"
                );
            }
            if step > 5000 {
                assert!(
                    usages.iter().all(|usage| usage.abs_diff(total / 4) <= 10),
                    "{usages:?}"
                );
            }
        }
    }
}
