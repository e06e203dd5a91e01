//! The order in which a read tries the nodes that may hold a segment's projections. No I/O.

use crate::health::SlotNode;
use coravel_peers::{PeerTable, Reachability};
use coravel_protocol::status::ClusterHints;
use coravel_types::{ClusterMap, GroupId, NodeId, SegmentId, Slot, SlotSet};
use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;
use tokio::time::Instant;

/// Estimates vary by this share with the segment's hash, so that similar nodes share the load and
/// a popular segment is usually read from the same four.
const JITTER: f64 = 0.25;
/// Added to every estimate, so that the jitter decides between nodes that differ by less.
const BASE_SECONDS: f64 = 0.002;
/// This many open transfers double the estimate of a node's transfer time.
const DOUBLING_TRANSFER_COUNT: f64 = 8.0;
/// One of `RecentSources` is preferred unless it is this many times as slow as another.
const RECENT_SLOT_ADVANTAGE: f64 = 4.0;
const MAX_TRANSFER_TIME: Duration = Duration::from_secs(60);

/// Ordered from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Tier {
    Healthy,
    /// The node recently lacked data, or another node of its operator failed.
    Avoided,
    /// The slot is moving between owners, so each of them lacks some segments.
    Incomplete,
    Unresponsive,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Candidate {
    pub target: SlotNode,
    pub tier: Tier,
    /// The expected time from the request to its last byte.
    pub fetch_time: Duration,
}

/// The sources that a read's groups had earlier. New owners copy neither superseded nor uncommitted
/// segments, so these can be the only nodes that have them.
pub(super) type FormerSources = BTreeMap<GroupId, Vec<SlotNode>>;

pub(super) fn list_group_sources(map: &ClusterMap, group: GroupId) -> Vec<SlotNode> {
    let list_slot_sources = |slot| {
        map.list_sources(group, slot)
            .map(move |node| SlotNode { slot, node })
    };
    Slot::ALL.into_iter().flat_map(list_slot_sources).collect()
}

/// Returns the owners and previous owners of every slot of `segment`, best first for a request of
/// `size` bytes.
pub(crate) fn rank_candidates(
    (segment, size, recent_slots): (SegmentId, usize, SlotSet),
    map: &ClusterMap,
    hints: &ClusterHints,
    table: &PeerTable,
    now: Instant,
) -> Vec<Candidate> {
    let mut ranked = Vec::with_capacity(Slot::ALL.len());
    for slot in Slot::ALL {
        let is_moving = !map.get_previous_owners(segment.group, slot).is_empty();
        let fraction = hash_projection(segment, slot) as f64 / u64::MAX as f64;
        let mut weight = 1.0 + JITTER * (2.0 * fraction - 1.0);
        if recent_slots.contains(slot) {
            weight /= RECENT_SLOT_ADVANTAGE;
        }
        for node in map.list_sources(segment.group, slot) {
            let reachability = table.get_reachability(node, now);
            let tier = match reachability {
                _ if !table.is_responsive(node, now) => Tier::Unresponsive,
                _ if hints.down_nodes.contains(&node) => Tier::Unresponsive,
                _ if is_moving => Tier::Incomplete,
                Reachability::Reachable => Tier::Healthy,
                _ => Tier::Avoided,
            };
            let fetch_time = estimate_fetch_time(table, node, size, now);
            let cost_us = ((fetch_time.as_secs_f64() + BASE_SECONDS) * weight * 1e6) as u64;
            let target = SlotNode { slot, node };
            let candidate = Candidate {
                target,
                tier,
                fetch_time,
            };
            ranked.push(((tier, reachability, cost_us), candidate));
        }
    }
    ranked.sort_by_key(|(rank, _)| *rank);
    ranked.into_iter().map(|(_, candidate)| candidate).collect()
}

/// A node without measurements counts as fast, so that it gets some.
fn estimate_fetch_time(table: &PeerTable, node: NodeId, size: usize, now: Instant) -> Duration {
    let latency = table
        .estimate_latency(node, now)
        .map(|estimate| estimate.mean);
    let transfer_time = table.estimate_duration(node, size as u64, now);
    let transfer_time = transfer_time.unwrap_or_default().min(MAX_TRANSFER_TIME);
    let load = 1.0 + f64::from(table.count_open_transfers(node)) / DOUBLING_TRANSFER_COUNT;
    latency.unwrap_or_default() + transfer_time.mul_f64(load)
}

fn hash_projection(segment: SegmentId, slot: Slot) -> u64 {
    let mut hasher = DefaultHasher::new();
    (segment.lease, segment.counter, slot).hash(&mut hasher);
    hasher.finish()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::read::RecentSources;
    use crate::test_support::{build_map, build_node};
    use coravel_peers::TransferSample;

    fn rank_operators(counter: u32, map: &ClusterMap, table: &PeerTable, now: Instant) -> Vec<u32> {
        let segment = SegmentId {
            counter,
            ..SegmentId::from_bytes([0; SegmentId::SIZE])
        };
        let candidates = rank_candidates(
            (segment, 4 << 20, SlotSet::default()),
            map,
            &ClusterHints::default(),
            table,
            now,
        );
        candidates
            .iter()
            .map(|candidate| candidate.target.node.operator.0)
            .collect()
    }

    #[test]
    fn segments_spread_evenly_over_healthy_slots() {
        let (map, table) = (build_map(1), PeerTable::default());
        let mut counts = [0; 6];
        for counter in 0..3000 {
            for operator in &rank_operators(counter, &map, &table, Instant::now())[..4] {
                counts[*operator as usize] += 1;
            }
        }
        assert!(
            counts.iter().all(|count| (1850..2150).contains(count)),
            "{counts:?}"
        );
    }

    #[test]
    fn small_segments_of_a_group_use_its_recent_slots_unless_one_fails() {
        let (map, mut table, now) = (build_map(1), PeerTable::default(), Instant::now());
        let (mut recent, group, size) = (RecentSources::default(), GroupId(0), 80_000);
        let first_slots = SlotSet::from_iter(Slot::ALL[2..].iter().copied());
        recent.record_slots(group, size, first_slots, now);
        let list_choices = |table: &PeerTable, size, now| {
            let select_slots = |counter| {
                let segment = SegmentId {
                    counter,
                    ..SegmentId::from_bytes([0; SegmentId::SIZE])
                };
                let request = (segment, size, recent.get_slots(group, size, now));
                let candidates = rank_candidates(request, &map, &Default::default(), table, now);
                SlotSet::from_iter(
                    candidates[..4]
                        .iter()
                        .map(|candidate| candidate.target.slot),
                )
            };
            Vec::from_iter((0..50).map(select_slots))
        };
        assert_eq!(list_choices(&table, size, now), [first_slots; 50]);
        assert_ne!(list_choices(&table, 4 << 20, now), [first_slots; 50]);
        let expired_at = now + Duration::from_secs(1);
        assert_ne!(list_choices(&table, size, expired_at), [first_slots; 50]);
        table.mark_unreachable(build_node(2, 0), now);
        let choices = list_choices(&table, size, now);
        assert!(choices.iter().all(|slots| !slots.contains(Slot::ALL[2])));
    }

    #[test]
    fn slow_avoided_rebuilding_and_dead_nodes_rank_last_in_that_order() {
        let (mut map, mut table, now) = (build_map(1), PeerTable::default(), Instant::now());
        map.groups[0][2].owner = build_node(6, 0);
        map.previous_owners
            .insert((GroupId(0), Slot::ALL[2]), vec![build_node(2, 0)]);
        table.mark_unreachable(build_node(2, 0), now);
        table.avoid_node(build_node(4, 0), now + Duration::from_secs(1));
        for (operator, duration_ms) in [(0, 50), (1, 10), (3, 10), (5, 10)] {
            let sample = TransferSample {
                size: 4 << 20,
                duration: Duration::from_millis(duration_ms),
            };
            table.record_transfer(build_node(operator, 0), sample, now);
        }
        for counter in 0..20 {
            assert_eq!(
                rank_operators(counter, &map, &table, now)[3..],
                [0, 4, 6, 2]
            );
        }
    }
}
