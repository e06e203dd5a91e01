//! What all requests of one process know of the leader's load, and their shared retry budget. No I/O.
//!
//! A waiting write must not make more work, or an overload would sustain itself (journal/overload.md).

use coravel_types::CatalogHostId;
use std::time::Duration;
use tokio::time::Instant;

/// The budget gains one attempt in this time, up to `MAX_BURST_COUNT`.
const REFILL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_BURST_COUNT: u32 = 64;
/// The leader counts as overloaded for this long after its last signal.
const OVERLOAD_DURATION: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct LeaderLoad {
    /// The last answer to a request that only a leader answers.
    last_answer: Option<(CatalogHostId, Instant)>,
    /// When that leader last signalled a standing queue.
    pub overloaded_at: Option<Instant>,
    /// When the budget is full again.
    refilled_at: Option<Instant>,
}

impl LeaderLoad {
    pub fn record_answer(&mut self, leader: CatalogHostId, now: Instant) {
        let previous = self.last_answer.replace((leader, now));
        if previous.is_some_and(|(host, _)| host != leader) {
            self.overloaded_at = None;
        }
    }

    pub fn has_answered_since(&self, leader: CatalogHostId, time: Instant) -> bool {
        self.last_answer
            .is_some_and(|(host, answered_at)| host == leader && answered_at > time)
    }

    fn is_overloaded(&self, now: Instant) -> bool {
        self.overloaded_at
            .is_some_and(|time| now - time < OVERLOAD_DURATION)
    }

    /// Returns whether a write may make another attempt now. The search for a leader is free. Beside
    /// an attempt at the known leader, a few hedges find its successor for all requests.
    pub fn admit_retry(&mut self, hosts_in_flight: &[CatalogHostId], now: Instant) -> bool {
        let awaits_leader = self
            .last_answer
            .is_some_and(|(leader, _)| hosts_in_flight.contains(&leader));
        if !awaits_leader && !self.is_overloaded(now) {
            return true;
        }
        let refilled_at = self.refilled_at.map_or(now, |time| time.max(now)) + REFILL_INTERVAL;
        let is_admitted = refilled_at - now <= REFILL_INTERVAL * MAX_BURST_COUNT;
        if is_admitted {
            self.refilled_at = Some(refilled_at);
        }
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEADER: CatalogHostId = CatalogHostId(1);

    fn count_retries(load: &mut LeaderLoad, hosts: &[CatalogHostId], now: Instant) -> usize {
        (0..1000).filter(|_| load.admit_retry(hosts, now)).count()
    }

    #[test]
    fn hedges_beside_the_leader_share_one_budget_until_a_successor_answers() {
        let (mut load, start) = (LeaderLoad::default(), Instant::now());
        load.record_answer(LEADER, start);
        assert_eq!(count_retries(&mut load, &[LEADER], start), 64);
        assert_eq!(count_retries(&mut load, &[], start), 1000);
        let later = start + Duration::from_secs(1);
        assert_eq!(count_retries(&mut load, &[LEADER], later), 50);
        load.overloaded_at = Some(later);
        load.record_answer(CatalogHostId(2), later);
        assert_eq!(count_retries(&mut load, &[LEADER], later), 1000);
    }

    #[test]
    fn retries_after_failures_are_limited_only_during_an_overload() {
        let (mut load, start) = (LeaderLoad::default(), Instant::now());
        load.overloaded_at = Some(start);
        assert_eq!(count_retries(&mut load, &[], start), 64);
        assert_eq!(
            count_retries(&mut load, &[], start + OVERLOAD_DURATION),
            1000
        );
    }
}
