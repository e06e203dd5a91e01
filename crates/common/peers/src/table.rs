//! The observations of each node and each operator.

use crate::ESTIMATE_LIFETIME;
use crate::latency::{Latency, LatencyEstimate};
use crate::speed::{SpeedEstimate, TransferSample};
use coravel_types::{NodeId, OperatorId};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::Instant;

/// After this long the next request that needs the node finds out whether it is back.
const UNREACHABLE_LIFETIME: Duration = Duration::from_secs(60);
/// The catalog's hints cover a longer outage of an operator.
const OPERATOR_SUSPICION_LIFETIME: Duration = Duration::from_secs(5);
const UNWRITABLE_LIFETIME: Duration = Duration::from_secs(5);

/// Ordered from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reachability {
    Reachable,
    /// Another node of the operator has just become unreachable.
    OperatorSuspect,
    /// The node was recently busy, refused a request or left one unanswered.
    Avoided,
    Unreachable,
}

#[derive(Default)]
struct NodeEntry {
    speed: SpeedEstimate,
    latency: LatencyEstimate,
    open_transfer_count: u32,
    size_per_transfer: u64,
    unreachable_until: Option<Instant>,
    silent_until: Option<Instant>,
    unwritable_until: Option<Instant>,
    avoided_until: Option<Instant>,
}

#[derive(Default)]
struct OperatorEntry {
    speed: SpeedEstimate,
    latency: LatencyEstimate,
    /// The shortest recent round trip, and its expiry.
    min_round_trip: Option<(Duration, Instant)>,
    suspect_until: Option<Instant>,
}

/// Holds at most one entry per node and operator of the cluster map.
#[derive(Default)]
pub struct PeerTable {
    nodes: BTreeMap<NodeId, NodeEntry>,
    operators: BTreeMap<OperatorId, OperatorEntry>,
    open_transfer_count: u32,
}

fn is_in_effect(end: Option<Instant>, now: Instant) -> bool {
    end.is_some_and(|end| now < end)
}

impl PeerTable {
    /// Adds `sample` to the speeds of `node` and of its operator.
    pub fn record_transfer(&mut self, node: NodeId, sample: TransferSample, now: Instant) {
        let operator = self.operators.entry(node.operator).or_default();
        operator.speed.add_sample(sample, now);
        let entry = self.nodes.entry(node).or_default();
        entry.speed.add_sample(sample, now);
    }

    /// Returns the recent bytes per second of one transfer from `node`.
    pub fn get_node_speed(&self, node: NodeId, now: Instant) -> Option<f64> {
        self.nodes.get(&node)?.speed.get_speed(now)
    }

    /// Returns the recent bytes per second of one transfer from any node of `operator`.
    pub fn get_operator_speed(&self, operator: OperatorId, now: Instant) -> Option<f64> {
        self.operators.get(&operator)?.speed.get_speed(now)
    }

    /// Returns the speed of `node`, or without recent samples that of its operator.
    pub fn estimate_speed(&self, node: NodeId, now: Instant) -> Option<f64> {
        self.get_node_speed(node, now)
            .or_else(|| self.get_operator_speed(node.operator, now))
    }

    /// Returns the time to receive `size` bytes from `node`: `Duration::MAX` at a speed of 0.
    pub fn estimate_duration(&self, node: NodeId, size: u64, now: Instant) -> Option<Duration> {
        let seconds = size as f64 / self.estimate_speed(node, now)?;
        Some(Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX))
    }

    /// Adds the time from a request to the first byte of its reply.
    pub fn record_latency(&mut self, node: NodeId, sample: Duration, now: Instant) {
        let operator = self.operators.entry(node.operator).or_default();
        operator.latency.add_sample(sample, now);
        let entry = self.nodes.entry(node).or_default();
        entry.latency.add_sample(sample, now);
    }

    /// Adds the time in which a node of `operator` answered. Unlike a latency, only the minimum
    /// is kept, which load does not raise.
    pub fn record_round_trip(&mut self, operator: OperatorId, sample: Duration, now: Instant) {
        let minimum = &mut self.operators.entry(operator).or_default().min_round_trip;
        if minimum.is_none_or(|(value, expires_at)| sample <= value || now >= expires_at) {
            *minimum = Some((sample, now + ESTIMATE_LIFETIME));
        }
    }

    pub fn get_min_round_trip(&self, operator: OperatorId) -> Option<Duration> {
        Some(self.operators.get(&operator)?.min_round_trip?.0)
    }

    pub fn get_operator_latency(&self, operator: OperatorId, now: Instant) -> Option<Latency> {
        self.operators.get(&operator)?.latency.get_latency(now)
    }

    /// Returns the latency of `node`, or without recent samples that of its operator.
    pub fn estimate_latency(&self, node: NodeId, now: Instant) -> Option<Latency> {
        let entry = self.nodes.get(&node);
        entry
            .and_then(|entry| entry.latency.get_latency(now))
            .or_else(|| self.get_operator_latency(node.operator, now))
    }

    /// Returns when the latency of `node` was last measured.
    pub fn get_sample_time(&self, node: NodeId) -> Option<Instant> {
        self.nodes.get(&node)?.latency.get_sample_time()
    }

    pub fn add_open_transfers(&mut self, node: NodeId, difference: i32) {
        let count = &mut self.nodes.entry(node).or_default().open_transfer_count;
        *count = count.saturating_add_signed(difference);
        self.open_transfer_count = self.open_transfer_count.saturating_add_signed(difference);
    }

    /// Records `size` bytes from `node`, and returns the new `get_size_per_transfer`.
    pub fn record_received_size(&mut self, node: NodeId, size: usize) -> u64 {
        let entry = self.nodes.entry(node).or_default();
        entry.size_per_transfer += (size as u64).div_ceil(entry.open_transfer_count.max(1).into());
        entry.size_per_transfer
    }

    /// Returns a counter that grows by each transfer's equal share of the bytes from `node`.
    pub fn get_size_per_transfer(&self, node: NodeId) -> u64 {
        self.nodes
            .get(&node)
            .map_or(0, |entry| entry.size_per_transfer)
    }

    pub fn count_all_open_transfers(&self) -> u32 {
        self.open_transfer_count
    }

    pub fn count_open_transfers(&self, node: NodeId) -> u32 {
        let entry = self.nodes.get(&node);
        entry.map_or(0, |entry| entry.open_transfer_count)
    }

    /// Returns whether `node` counted as reachable. The caller then probes it while
    /// `get_reachability` returns `Unreachable`.
    pub fn mark_unreachable(&mut self, node: NodeId, now: Instant) -> bool {
        let entry = self.nodes.entry(node).or_default();
        if is_in_effect(entry.unreachable_until, now) {
            return false;
        }
        entry.unreachable_until = Some(now + UNREACHABLE_LIFETIME);
        let operator = self.operators.entry(node.operator).or_default();
        operator.suspect_until = Some(now + OPERATOR_SUSPICION_LIFETIME);
        true
    }

    /// Like `mark_unreachable`, for a caller whose probes continue until `node` answers.
    pub fn extend_unreachability(&mut self, node: NodeId, now: Instant) {
        self.mark_unreachable(node, now);
        self.nodes.entry(node).or_default().unreachable_until = Some(now + UNREACHABLE_LIFETIME);
    }

    /// Records that `node` left a request unanswered for longer than is usual. It is `Avoided`
    /// until its next answer.
    pub fn mark_silent(&mut self, node: NodeId, now: Instant) {
        if self.is_responsive(node, now) {
            let operator = self.operators.entry(node.operator).or_default();
            operator.suspect_until = Some(now + OPERATOR_SUSPICION_LIFETIME);
            self.nodes.entry(node).or_default().silent_until = Some(now + UNREACHABLE_LIFETIME);
        }
    }

    /// Returns whether `node` is neither silent nor unreachable.
    pub fn is_responsive(&self, node: NodeId, now: Instant) -> bool {
        let entry = self.nodes.get(&node);
        entry
            .is_none_or(|entry| !is_in_effect(entry.silent_until.max(entry.unreachable_until), now))
    }

    /// Records whether `node` can store projections.
    pub fn set_writable(&mut self, node: NodeId, is_writable: bool, now: Instant) {
        let entry = self.nodes.entry(node).or_default();
        entry.unwritable_until = (!is_writable).then(|| now + UNWRITABLE_LIFETIME);
    }

    pub fn is_writable(&self, node: NodeId, now: Instant) -> bool {
        let entry = self.nodes.get(&node);
        entry.is_none_or(|entry| !is_in_effect(entry.unwritable_until, now))
    }

    /// Records an answer from `node`.
    pub fn mark_reachable(&mut self, node: NodeId) {
        let entry = self.nodes.entry(node).or_default();
        if entry
            .unreachable_until
            .take()
            .or(entry.silent_until.take())
            .is_some()
        {
            let operator = self.operators.entry(node.operator).or_default();
            operator.suspect_until = None;
        }
    }

    /// Makes `node` a last resort at least until `end`.
    pub fn avoid_node(&mut self, node: NodeId, end: Instant) {
        let entry = self.nodes.entry(node).or_default();
        entry.avoided_until = entry.avoided_until.max(Some(end));
    }

    pub fn get_reachability(&self, node: NodeId, now: Instant) -> Reachability {
        let (entry, operator) = (self.nodes.get(&node), self.operators.get(&node.operator));
        if is_in_effect(entry.and_then(|entry| entry.unreachable_until), now) {
            Reachability::Unreachable
        } else if is_in_effect(
            entry.and_then(|entry| entry.avoided_until.max(entry.silent_until)),
            now,
        ) {
            Reachability::Avoided
        } else if is_in_effect(operator.and_then(|operator| operator.suspect_until), now) {
            Reachability::OperatorSuspect
        } else {
            Reachability::Reachable
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn get_node(operator: u32, index: u32) -> NodeId {
        let operator = OperatorId(operator);
        NodeId { operator, index }
    }

    fn build_sample(size: u64, duration: Duration) -> TransferSample {
        TransferSample { size, duration }
    }

    #[test]
    fn speed_follows_the_samples_and_expires() {
        let (mut table, node, now) = (PeerTable::default(), get_node(0, 0), Instant::now());
        table.record_transfer(node, build_sample(1000, SECOND), now);
        assert_eq!(table.estimate_duration(node, 2000, now), Some(2 * SECOND));
        table.record_transfer(node, build_sample(0, SECOND / 1000), now);
        assert!(table.get_node_speed(node, now) > Some(990.0));
        for _ in 0..40 {
            table.record_transfer(node, build_sample(100, SECOND), now);
        }
        assert!(table.get_node_speed(node, now) < Some(110.0));
        let later = now + 30 * SECOND;
        assert_eq!(table.estimate_speed(node, later), None);
        table.record_transfer(node, build_sample(0, SECOND), later);
        assert_eq!(table.estimate_duration(node, 1, later), Some(Duration::MAX));
    }

    #[test]
    fn silent_node_is_avoided_until_it_answers_and_stays_writable() {
        use Reachability::*;
        let (mut table, now) = (PeerTable::default(), Instant::now());
        let nodes = [get_node(0, 0), get_node(0, 1)];
        table.mark_silent(nodes[0], now);
        let list_states = |table: &PeerTable| nodes.map(|node| table.get_reachability(node, now));
        assert_eq!(list_states(&table), [Avoided, OperatorSuspect]);
        assert!(!table.is_responsive(nodes[0], now) && table.is_writable(nodes[0], now));
        table.mark_reachable(nodes[0]);
        assert_eq!(list_states(&table), [Reachable; 2]);
        table.set_writable(nodes[0], false, now);
        assert!(!table.is_writable(nodes[0], now));
        assert!(table.is_writable(nodes[0], now + UNWRITABLE_LIFETIME));
    }

    #[test]
    fn longer_round_trip_replaces_the_minimum_only_after_its_expiry() {
        let (mut table, operator, now) = (PeerTable::default(), OperatorId(0), Instant::now());
        for (seconds, sample, expected) in [(0, 2, 2), (1, 1, 1), (30, 3, 1), (31, 3, 3)] {
            table.record_round_trip(operator, sample * SECOND, now + seconds * SECOND);
            assert_eq!(table.get_min_round_trip(operator), Some(expected * SECOND));
        }
    }

    #[test]
    fn unmeasured_node_has_the_speed_of_its_operator() {
        let (mut table, now) = (PeerTable::default(), Instant::now());
        table.record_transfer(get_node(0, 0), build_sample(1000, SECOND), now);
        assert_eq!(table.get_node_speed(get_node(0, 1), now), None);
        assert_eq!(table.estimate_speed(get_node(0, 1), now), Some(1000.0));
        assert_eq!(table.estimate_speed(get_node(1, 0), now), None);
    }

    #[test]
    fn failure_makes_the_operator_suspect_until_an_answer_or_the_expiry() {
        use Reachability::*;
        let (mut table, now) = (PeerTable::default(), Instant::now());
        let nodes = [get_node(0, 0), get_node(0, 1), get_node(1, 0)];
        let list_states = |table: &PeerTable, seconds| {
            nodes.map(|node| table.get_reachability(node, now + SECOND * seconds))
        };
        assert!(table.mark_unreachable(nodes[0], now));
        assert!(!table.mark_unreachable(nodes[0], now));
        table.avoid_node(nodes[2], now + 2 * SECOND);
        table.avoid_node(nodes[2], now);
        assert_eq!(
            list_states(&table, 1),
            [Unreachable, OperatorSuspect, Avoided]
        );
        assert_eq!(list_states(&table, 5), [Unreachable, Reachable, Reachable]);
        assert_eq!(list_states(&table, 60), [Reachable; 3]);
        table.mark_reachable(nodes[0]);
        assert_eq!(list_states(&table, 2), [Reachable; 3]);
    }
}
