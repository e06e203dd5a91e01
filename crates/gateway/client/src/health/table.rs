//! What this client has observed of each node. No I/O and no clock.

use coravel_types::{NodeId, OperatorId};
use std::collections::HashMap;
use std::time::Duration;
use tokio::time::Instant;

/// Reads avoid a node for this long after it lagged or lacked a projection. The period doubles
/// with each repetition.
const MIN_AVOIDANCE: Duration = Duration::from_millis(100);
const MAX_AVOIDANCE: Duration = Duration::from_secs(5);
/// A node's failure lowers the rank of its operator's other nodes for this long, unless one of
/// them answers. The catalog's hints cover a longer outage.
const OPERATOR_SUSPICION: Duration = Duration::from_secs(5);
const UNWRITABLE_PERIOD: Duration = Duration::from_secs(5);
/// The minimum round trip is taken over the samples of one to two such periods.
const ROUND_TRIP_PERIOD: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Observation {
    /// The node answered a request within this time.
    Answered(Duration),
    /// The node made a projection durable, or stated that it can.
    Writable,
    /// A hedge overtook the node.
    Lagged,
    /// The node answered, but did not have valid data.
    LackedData,
    /// The node answered, but cannot store projections.
    RefusedWrite,
    /// The connection failed or went silent.
    Unreachable,
}

/// Ordered from best to worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Reachability {
    #[default]
    Reachable,
    /// The last contact with the node's operator was a failure of another node.
    OperatorSuspect,
    /// The node lagged and has not answered since.
    Suspect,
    Unreachable,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct NodeCondition {
    pub reachability: Reachability,
    pub is_avoided_for_reads: bool,
    pub is_unwritable: bool,
    pub open_read_count: u32,
}

#[derive(Default)]
struct NodeHistory {
    reachability: Reachability,
    /// The end and the length of the last avoidance period.
    avoidance: Option<(Instant, Duration)>,
    unwritable_until: Option<Instant>,
    open_read_count: u32,
    has_prober: bool,
}

#[derive(Default)]
struct OperatorHistory {
    suspect_until: Option<Instant>,
    round_trip: Option<WindowedMinimum>,
}

struct WindowedMinimum {
    period_start: Instant,
    current: Duration,
    previous: Duration,
}

#[derive(Default)]
pub(crate) struct HealthTable {
    nodes: HashMap<NodeId, NodeHistory>,
    operators: HashMap<OperatorId, OperatorHistory>,
}

impl HealthTable {
    /// Returns whether the caller must start to probe `node`, until `continue_probing` is false.
    pub fn record_observation(
        &mut self,
        node: NodeId,
        observation: Observation,
        now: Instant,
    ) -> bool {
        let history = self.nodes.entry(node).or_default();
        let operator = self.operators.entry(node.operator).or_default();
        let reachability = match observation {
            Observation::Lagged => history.reachability.max(Reachability::Suspect),
            Observation::Unreachable => Reachability::Unreachable,
            _ => Reachability::Reachable,
        };
        if reachability == Reachability::Reachable {
            operator.suspect_until = None;
        } else if history.reachability == Reachability::Reachable {
            operator.suspect_until = Some(now + OPERATOR_SUSPICION);
        }
        history.reachability = reachability;
        match observation {
            Observation::Answered(latency) => operator.record_round_trip(latency, now),
            Observation::Writable => history.unwritable_until = None,
            Observation::Lagged | Observation::LackedData => history.extend_avoidance(now),
            Observation::RefusedWrite => history.unwritable_until = Some(now + UNWRITABLE_PERIOD),
            Observation::Unreachable => {}
        }
        reachability != Reachability::Reachable && !std::mem::replace(&mut history.has_prober, true)
    }

    /// Returns whether the prober of `node` must probe again. The failure of a node that no
    /// request would choose is forgotten.
    pub fn continue_probing(&mut self, node: NodeId, is_in_use: bool) -> bool {
        let history = self.nodes.entry(node).or_default();
        if !is_in_use {
            history.reachability = Reachability::Reachable;
        }
        history.has_prober = history.reachability != Reachability::Reachable;
        history.has_prober
    }

    pub fn add_open_reads(&mut self, node: NodeId, difference: i32) {
        let count = &mut self.nodes.entry(node).or_default().open_read_count;
        *count = count.saturating_add_signed(difference);
    }

    pub fn get_condition(&self, node: NodeId, now: Instant) -> NodeCondition {
        let is_future = |end: Option<Instant>| end.is_some_and(|end| now < end);
        let mut condition = self
            .nodes
            .get(&node)
            .map_or_else(NodeCondition::default, |history| NodeCondition {
                reachability: history.reachability,
                is_avoided_for_reads: is_future(history.avoidance.map(|(end, _)| end)),
                is_unwritable: is_future(history.unwritable_until),
                open_read_count: history.open_read_count,
            });
        if is_future(
            self.operators
                .get(&node.operator)
                .and_then(|history| history.suspect_until),
        ) {
            condition.reachability = condition.reachability.max(Reachability::OperatorSuspect);
        }
        condition
    }

    /// Returns the second longest of the operators' minimum round trips, so that no single
    /// operator decides it.
    pub fn estimate_round_trip(&self) -> Duration {
        let minimums = self
            .operators
            .values()
            .filter_map(|history| history.round_trip.as_ref());
        let minimums = minimums.map(|minimum| minimum.current.min(minimum.previous));
        let (_, second) = minimums
            .fold((Duration::ZERO, Duration::ZERO), |(first, second), next| {
                (first.max(next), second.max(first.min(next)))
            });
        second
    }
}

impl NodeHistory {
    fn extend_avoidance(&mut self, now: Instant) {
        let length = match self.avoidance {
            // Concurrent reads observe one event.
            Some((end, _)) if now < end => return,
            Some((end, length)) if now < end + length => (2 * length).min(MAX_AVOIDANCE),
            _ => MIN_AVOIDANCE,
        };
        self.avoidance = Some((now + length, length));
    }
}

impl OperatorHistory {
    fn record_round_trip(&mut self, latency: Duration, now: Instant) {
        let start_period = |previous| WindowedMinimum {
            period_start: now,
            current: latency,
            previous,
        };
        let minimum = self.round_trip.get_or_insert_with(|| start_period(latency));
        if now >= minimum.period_start + ROUND_TRIP_PERIOD {
            *minimum = start_period(minimum.current);
        }
        minimum.current = minimum.current.min(latency);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::build_node;

    const ANSWER: Observation = Observation::Answered(Duration::from_millis(1));

    #[test]
    fn failure_starts_one_prober_and_demotes_the_operator_until_an_answer() {
        let (mut table, now) = (HealthTable::default(), Instant::now());
        let [failed, sibling] = [0, 1].map(|index| build_node(0, index));
        assert!(table.record_observation(failed, Observation::Unreachable, now));
        assert!(!table.record_observation(failed, Observation::Lagged, now));
        let get_reachability =
            |table: &HealthTable, node| table.get_condition(node, now).reachability;
        assert_eq!(get_reachability(&table, failed), Reachability::Unreachable);
        assert_eq!(
            get_reachability(&table, sibling),
            Reachability::OperatorSuspect
        );
        assert_eq!(
            get_reachability(&table, build_node(1, 0)),
            Reachability::Reachable
        );

        table.record_observation(sibling, ANSWER, now);
        table.record_observation(failed, Observation::Unreachable, now);
        assert_eq!(get_reachability(&table, sibling), Reachability::Reachable);
        assert!(table.continue_probing(failed, true));
        table.record_observation(failed, ANSWER, now);
        assert!(!table.continue_probing(failed, true));
        assert!(table.record_observation(failed, Observation::Lagged, now));
    }

    #[test]
    fn avoidance_doubles_on_repetition_and_resets_after_a_quiet_period() {
        let (mut table, start, node) = (HealthTable::default(), Instant::now(), build_node(0, 0));
        for (observed_ms, expected_end_ms) in [(0, 100), (50, 100), (110, 310), (900, 1000)] {
            let to_instant = |ms| start + Duration::from_millis(ms);
            table.record_observation(node, Observation::LackedData, to_instant(observed_ms));
            let is_avoided = |ms| {
                table
                    .get_condition(node, to_instant(ms))
                    .is_avoided_for_reads
            };
            assert!(is_avoided(expected_end_ms - 1) && !is_avoided(expected_end_ms));
        }
    }

    #[test]
    fn round_trip_ignores_one_distant_operator_and_queueing() {
        let (mut table, now) = (HealthTable::default(), Instant::now());
        for (operator, latency_ms) in [(0, 500), (1, 20), (1, 90), (2, 5)] {
            let answer = Observation::Answered(Duration::from_millis(latency_ms));
            table.record_observation(build_node(operator, 0), answer, now);
        }
        assert_eq!(table.estimate_round_trip(), Duration::from_millis(20));
    }
}
