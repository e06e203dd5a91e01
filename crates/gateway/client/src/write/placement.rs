//! The choice of a placement group for a new segment. No I/O.

use crate::health::{NodeMonitor, SlotNode};
use coravel_peers::{PeerTable, Reachability};
use coravel_protocol::status::ClusterHints;
use coravel_types::{ClusterMap, GroupId, NodeId, SLOT_COUNT, Slot, WRITE_QUORUM};
use rand::Rng;
use tokio::time::Instant;

/// Once a group with a quorum of healthy owners is known, the search for one with six ends after
/// this many groups. During an operator's outage there is none.
const SAMPLE_COUNT: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct GroupChoice {
    pub group: GroupId,
    /// The owners to send projections to.
    pub targets: Vec<SlotNode>,
}

/// What is known of the nodes at one instant.
pub(crate) struct PlacementInput<'a> {
    pub map: &'a ClusterMap,
    pub hints: &'a ClusterHints,
    pub table: &'a PeerTable,
    pub now: Instant,
}

/// Calls `decide` with the current map, hints and observations.
pub(super) fn run_placement<T>(
    monitor: &NodeMonitor,
    decide: impl FnOnce(PlacementInput) -> T,
) -> T {
    let (map, hints) = (monitor.get_view().get_map(), monitor.get_view().get_hints());
    let table = monitor.get_table().lock();
    decide(PlacementInput {
        map: &map,
        hints: &hints,
        table: &table,
        now: Instant::now(),
    })
}

impl PlacementInput<'_> {
    pub fn has_healthy_group(&self) -> bool {
        (0..self.map.groups.len()).any(|index| self.score_group(index).1 >= WRITE_QUORUM)
    }

    /// Returns `preferred` if no sampled group is better, or `None` if the map has no groups.
    ///
    /// Hints and suspicions only order the groups. An owner is left out of `targets` only if this
    /// client's own last attempt on it failed.
    pub fn choose_group(
        &self,
        preferred: Option<GroupId>,
        rng: &mut impl Rng,
    ) -> Option<GroupChoice> {
        let group_count = self.map.groups.len();
        let preferred = preferred.map(|group| usize::from(group.0));
        let sample = std::iter::repeat_with(|| rng.random_range(0..group_count));
        let indexes = preferred
            .filter(|&index| index < group_count)
            .into_iter()
            .chain(sample.take(if group_count == 0 { 0 } else { SAMPLE_COUNT }))
            .chain(0..group_count);
        let mut best = None;
        for (visited_count, index) in indexes.enumerate() {
            let score = self.score_group(index);
            let ((_, healthy_count), _) = *best.insert(match best {
                Some((best_score, best_index)) if best_score >= score => (best_score, best_index),
                _ => (score, index),
            });
            let sufficient_count = if visited_count < SAMPLE_COUNT {
                SLOT_COUNT
            } else {
                WRITE_QUORUM
            };
            if healthy_count >= sufficient_count {
                break;
            }
        }
        let group = GroupId(best?.1 as u16);
        let owners = list_owners(self.map, group);
        Some(GroupChoice {
            group,
            targets: owners.filter(|owner| self.is_usable(owner.node)).collect(),
        })
    }

    /// Returns whether the group has a quorum of usable owners, and its count of healthy owners.
    fn score_group(&self, index: usize) -> (bool, usize) {
        let owners = self.map.groups[index]
            .iter()
            .map(|assignment| assignment.owner);
        let usable = owners.filter(|&owner| self.is_usable(owner));
        let (usable_count, healthy_count) = usable.fold((0, 0), |(usable, healthy), owner| {
            (usable + 1, healthy + usize::from(self.is_healthy(owner)))
        });
        (usable_count >= WRITE_QUORUM, healthy_count)
    }

    fn is_usable(&self, node: NodeId) -> bool {
        self.table.get_reachability(node, self.now) != Reachability::Unreachable
            && self.table.is_writable(node, self.now)
    }

    fn is_healthy(&self, node: NodeId) -> bool {
        self.table.is_responsive(node, self.now)
            && !self.hints.down_nodes.contains(&node)
            && !self.hints.unwritable_nodes.contains(&node)
    }
}

pub(crate) fn list_owners(map: &ClusterMap, group: GroupId) -> impl Iterator<Item = SlotNode> {
    Slot::ALL.into_iter().filter_map(move |slot| {
        Some(SlotNode {
            slot,
            node: map.get_owner(group, slot)?,
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::{build_map, build_node};
    use rand::{SeedableRng, rngs::StdRng};

    fn choose_group(
        group_count: u32,
        unreachable: impl IntoIterator<Item = NodeId>,
        hinted: impl IntoIterator<Item = NodeId>,
        preferred: Option<u16>,
    ) -> Option<(u16, usize)> {
        let (mut table, now) = (PeerTable::default(), Instant::now());
        for node in unreachable {
            table.mark_unreachable(node, now);
        }
        let hints = ClusterHints {
            down_nodes: hinted.into_iter().collect(),
            ..Default::default()
        };
        let input = PlacementInput {
            map: &build_map(group_count),
            hints: &hints,
            table: &table,
            now,
        };
        let choice = input.choose_group(preferred.map(GroupId), &mut StdRng::seed_from_u64(1))?;
        Some((choice.group.0, choice.targets.len()))
    }

    #[test]
    fn six_healthy_owners_beat_the_preferred_group_with_five() {
        assert_eq!(choose_group(2, [], [], Some(1)), Some((1, 6)));
        assert_eq!(
            choose_group(2, [build_node(3, 1)], [], Some(1)),
            Some((0, 6))
        );
        assert_eq!(
            choose_group(2, [], [build_node(3, 1)], Some(1)),
            Some((0, 6))
        );
    }

    #[test]
    fn the_only_writable_group_is_found() {
        let whole_operator = (0..1000).map(|index| build_node(0, index));
        let most_of_another = (0..1000)
            .filter(|&index| index != 777)
            .map(|index| build_node(1, index));
        assert_eq!(
            choose_group(1000, whole_operator.chain(most_of_another), [], None),
            Some((777, 5))
        );
    }

    #[test]
    fn hints_exclude_no_target() {
        let hinted = (0..6).map(|operator| build_node(operator, 0));
        assert_eq!(choose_group(1, [], hinted, None), Some((0, 6)));
        assert_eq!(
            choose_group(1, [build_node(0, 0), build_node(1, 0)], [], None),
            Some((0, 4))
        );
        assert_eq!(choose_group(0, [], [], Some(0)), None);
    }
}
