//! The order in which a read tries the nodes that may hold a segment's projections. No I/O.

use crate::health::{HealthTable, Reachability, SlotNode};
use coravel_protocol::status::ClusterHints;
use coravel_types::{ClusterMap, SegmentId, Slot};
use std::hash::{DefaultHasher, Hash, Hasher};
use tokio::time::Instant;

/// Open-read counts that differ by less than this count as equal, so that a popular segment is
/// usually read from the same four page caches.
const LOAD_STEP: u32 = 8;

/// Ordered from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Tier {
    Healthy,
    /// The node recently lagged or lacked data, or another node of its operator failed.
    Avoided,
    /// The slot is moving between owners, so each of them lacks some segments.
    Incomplete,
    Unresponsive,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Candidate {
    pub target: SlotNode,
    pub tier: Tier,
}

/// Returns the owners and previous owners of every slot of `segment`, best first.
pub(crate) fn rank_candidates(
    segment: SegmentId,
    map: &ClusterMap,
    hints: &ClusterHints,
    table: &HealthTable,
    now: Instant,
) -> Vec<Candidate> {
    let mut ranked = Vec::with_capacity(Slot::ALL.len());
    for slot in Slot::ALL {
        let is_moving = !map.get_previous_owners(segment.group, slot).is_empty();
        for (owner_age, node) in map.list_sources(segment.group, slot).enumerate() {
            let condition = table.get_condition(node, now);
            let tier = match condition.reachability {
                Reachability::Suspect | Reachability::Unreachable => Tier::Unresponsive,
                _ if hints.down_nodes.contains(&node) => Tier::Unresponsive,
                _ if is_moving => Tier::Incomplete,
                Reachability::Reachable if !condition.is_avoided_for_reads => Tier::Healthy,
                _ => Tier::Avoided,
            };
            let load = condition.open_read_count / LOAD_STEP;
            let order = (load, owner_age, hash_projection(segment, slot));
            let rank = (
                tier,
                condition.reachability,
                condition.is_avoided_for_reads,
                order,
            );
            ranked.push((
                rank,
                Candidate {
                    target: SlotNode { slot, node },
                    tier,
                },
            ));
        }
    }
    ranked.sort_unstable_by_key(|(rank, _)| *rank);
    ranked.into_iter().map(|(_, candidate)| candidate).collect()
}

fn hash_projection(segment: SegmentId, slot: Slot) -> u64 {
    let mut hasher = DefaultHasher::new();
    (segment.lease, segment.counter, slot).hash(&mut hasher);
    hasher.finish()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::health::Observation;
    use crate::test_support::{build_map, build_node};
    use coravel_types::GroupId;

    fn rank_operators(
        counter: u32,
        map: &ClusterMap,
        table: &HealthTable,
        now: Instant,
    ) -> Vec<u32> {
        let segment = SegmentId {
            counter,
            ..SegmentId::from_bytes([0; SegmentId::SIZE])
        };
        let candidates = rank_candidates(segment, map, &ClusterHints::default(), table, now);
        candidates
            .iter()
            .map(|candidate| candidate.target.node.operator.0)
            .collect()
    }

    #[test]
    fn segments_spread_evenly_over_healthy_slots() {
        let (map, table) = (build_map(1), HealthTable::default());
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
    fn loaded_avoided_rebuilding_and_dead_nodes_rank_last_in_that_order() {
        let (mut map, mut table, now) = (build_map(1), HealthTable::default(), Instant::now());
        map.groups[0][2].owner = build_node(6, 0);
        map.previous_owners
            .insert((GroupId(0), Slot::ALL[2]), vec![build_node(2, 0)]);
        table.record_observation(build_node(2, 0), Observation::Unreachable, now);
        table.record_observation(build_node(4, 0), Observation::LackedData, now);
        table.add_open_reads(build_node(0, 0), LOAD_STEP as i32);
        for counter in 0..20 {
            assert_eq!(
                rank_operators(counter, &map, &table, now)[3..],
                [0, 4, 6, 2]
            );
        }
    }
}
