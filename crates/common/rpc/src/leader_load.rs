//! What all requests of one process know of the leader's load, and their shared retry budget. No I/O.
//!
//! A waiting write must not make more work, or an overload would sustain itself (journal/overload.md).

use coravel_protocol::ticket::FENCE_TOLERANCE;
use coravel_types::CatalogHostId;
use std::time::Duration;
use tokio::time::Instant;

/// The budget gains one attempt in this time, up to `MAX_BURST_COUNT`.
const REFILL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_BURST_COUNT: u32 = 64;
/// The leader counts as overloaded for this long after its last signal.
const OVERLOAD_DURATION: Duration = Duration::from_secs(2);
/// A slow ticket counts as such a signal for this long after a fence has refused a write.
const CONFLICT_DURATION: Duration = Duration::from_secs(5);
/// A longer route counts as the distance after two of these. An overload does not, because the lowered
/// limits empty the leader's queue.
const ROUND_TRIP_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct LeaderLoad {
    /// The last answer to a request that only a leader answers.
    last_answer: Option<(CatalogHostId, Instant)>,
    /// When that leader last signalled a standing queue.
    pub overloaded_at: Option<Instant>,
    /// The start and the shortest round trip of the last two intervals of that leader's tickets, newest first.
    min_round_trips: [Option<(Instant, Duration)>; 2],
    /// When a fence last refused a write.
    pub conflicted_at: Option<Instant>,
    /// When the budget is full again.
    refilled_at: Option<Instant>,
}

impl LeaderLoad {
    pub fn record_answer(&mut self, leader: CatalogHostId, now: Instant) {
        let previous = self.last_answer.replace((leader, now));
        if previous.is_some_and(|(host, _)| host != leader) {
            (self.overloaded_at, self.min_round_trips) = (None, [None; 2]);
        }
    }

    /// A ticket's wait lowers its write's fence. Writes of distinct keys do not depend on that, and
    /// gain from the larger log entries of a longer queue.
    pub fn record_ticket(&mut self, round_trip: Duration, now: Instant) {
        match &mut self.min_round_trips {
            [Some((start, minimum)), _] if now - *start < ROUND_TRIP_INTERVAL => {
                *minimum = round_trip.min(*minimum)
            }
            [newest, previous] => *previous = newest.replace((now, round_trip)),
        }
        let minimums = self.min_round_trips.into_iter().flatten();
        let min_round_trip = minimums.fold(round_trip, |result, (_, minimum)| result.min(minimum));
        let has_conflicts = (self.conflicted_at).is_some_and(|time| now - time < CONFLICT_DURATION);
        if has_conflicts && round_trip - min_round_trip > FENCE_TOLERANCE / 2 {
            self.overloaded_at = Some(now);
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
    fn slow_ticket_is_an_overload_only_after_a_conflict_and_beyond_the_distance() {
        let (mut load, start) = (LeaderLoad::default(), Instant::now());
        let distant_leader = CatalogHostId(2);
        for (second, has_conflict, leader, round_trip_ms, expected) in [
            (0, false, LEADER, 1, false),
            (1, false, LEADER, 500, false),
            (2, true, LEADER, 100, false),
            (3, false, LEADER, 110, true),
            (7, false, LEADER, 110, false),
            (8, true, distant_leader, 150, false),
            (9, true, distant_leader, 240, false),
            (10, true, distant_leader, 260, true),
        ] {
            let now = start + Duration::from_secs(second);
            if has_conflict {
                load.conflicted_at = Some(now);
            }
            load.record_answer(leader, now);
            load.record_ticket(Duration::from_millis(round_trip_ms), now);
            assert_eq!(load.overloaded_at == Some(now), expected, "second={second}");
        }
    }

    #[test]
    fn longer_route_stops_counting_as_an_overload() {
        let (mut load, start) = (LeaderLoad::default(), Instant::now());
        load.record_ticket(Duration::from_millis(10), start);
        for now in (1..60).map(|second| start + Duration::from_secs(second)) {
            load.conflicted_at = Some(now);
            load.record_ticket(Duration::from_millis(130), now);
        }
        assert_eq!(load.overloaded_at, Some(start + Duration::from_secs(9)));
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
