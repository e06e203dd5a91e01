//! Chooses where each attempt gets its bytes. No I/O.

use coravel_chain::{AttributedFault, Source};
use coravel_protocol::query::LiveSegment;
use coravel_protocol::status::ClusterHints;
use coravel_types::{ClusterMap, NodeId, ROW_COUNT, Slot};
use rand::seq::SliceRandom;
use rand::{SeedableRng, rngs::SmallRng};

/// The target's rating of a node, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Rank {
    Healthy,
    /// The catalog does not know that the node holds the projection.
    Unconfirmed,
    /// Recently busy, refusing, or implicated in a digest mismatch.
    Avoided,
    /// Down according to the catalog, which may be wrong or late.
    ReportedDown,
    /// Cannot serve this segment according to another helper, which may be Byzantine.
    ReportedFailed,
    /// Never chosen.
    Unusable,
}

pub(crate) struct Selection<'a> {
    pub map: &'a ClusterMap,
    pub hints: &'a ClusterHints,
    pub segment: &'a LiveSegment,
    pub target: NodeId,
    pub slot: Slot,
    /// The target's own observations.
    pub rank_node: &'a dyn Fn(NodeId) -> Rank,
}

/// What the earlier attempts for one segment have shown.
#[derive(Default)]
pub(crate) struct AttemptHistory {
    pub attempt_count: u32,
    /// Nodes that cannot serve this segment.
    pub excluded_nodes: Vec<NodeId>,
    /// Sources whose result had the wrong digest.
    pub mismatches: Vec<Source>,
    /// Chains in which a helper reported that an earlier one cannot serve this segment.
    pub reported_failures: Vec<(Source, NodeId)>,
    /// Varies the order of the helpers, and so the one that is omitted.
    pub order_seed: u16,
    /// A released node that claims to have the projection.
    pub offered_source: Option<NodeId>,
}

impl AttemptHistory {
    /// Records that `node` cannot serve this segment. On another helper's report alone, only the
    /// chain is ruled out: excluding `node` would put a Byzantine reporter in every other chain.
    pub fn exclude_node(&mut self, source: Source, fault: AttributedFault) {
        match fault.is_reported {
            false => self.excluded_nodes.push(fault.node),
            true => self.reported_failures.push((source, fault.node)),
        }
    }

    fn has_failed(&self, source: Source) -> bool {
        let contains_all = |nodes: &[NodeId]| source.list_nodes().iter().all(|n| nodes.contains(n));
        let failed_chains = self.reported_failures.iter().map(|(chain, _)| chain);
        (self.mismatches.iter().chain(failed_chains))
            .any(|failure| contains_all(failure.list_nodes()))
    }

    fn rank_node(&self, node: NodeId) -> Rank {
        let mut reported_nodes = self.reported_failures.iter().map(|(_, node)| *node);
        match reported_nodes.any(|reported| reported == node) {
            true => Rank::ReportedFailed,
            false => Rank::Healthy,
        }
    }

    /// Returns the nodes that took part in every mismatch and not in `success`.
    pub fn list_implicated_nodes(&self, success: Source) -> Vec<NodeId> {
        let mut nodes = self
            .mismatches
            .first()
            .map_or(&[][..], Source::list_nodes)
            .to_vec();
        nodes.retain(|node| {
            !success.list_nodes().contains(node)
                && self
                    .mismatches
                    .iter()
                    .all(|mismatch| mismatch.list_nodes().contains(node))
        });
        nodes
    }
}

impl Selection<'_> {
    /// Returns whether the segment is known to have no more than four reachable projections.
    pub fn is_urgent(&self) -> bool {
        let is_reachable = |slot| {
            self.list_candidates(slot)
                .any(|(rank, _)| rank < Rank::ReportedDown)
                && (slot == self.slot || self.is_confirmed(slot))
        };
        Slot::ALL
            .into_iter()
            .filter(|&slot| is_reachable(slot))
            .count()
            <= ROW_COUNT
    }

    /// Returns the best source that `history` does not rule out. A source is as good as its worst
    /// node, and a copy, which costs a quarter of a chain's traffic, wins a tie.
    pub fn select_source(&self, history: &AttemptHistory) -> Option<Source> {
        let list_candidates = |slot| {
            self.list_candidates(slot)
                .filter(|(_, node)| !history.excluded_nodes.contains(node))
                .map(|(rank, node)| (rank.max(history.rank_node(node)), node))
        };
        let offer = (history
            .offered_source
            .map(|node| ((self.rank_node)(node), node)))
        .filter(|(rank, node)| *rank != Rank::Unusable && !history.excluded_nodes.contains(node))
        .map(|(rank, node)| (rank.max(Rank::Unconfirmed), node));
        let copies = (list_candidates(self.slot).chain(offer))
            .map(|(rank, node)| (rank, Source::PreviousOwner(node)));
        let mut helpers: Vec<(Rank, NodeId)> = (Slot::ALL.into_iter())
            .filter(|&slot| slot != self.slot)
            .filter_map(|slot| list_candidates(slot).min_by_key(|(rank, _)| *rank))
            .collect();
        // First attempts of a group share one order, and so their connections. Retries use another
        // order, which avoids a broken link between two healthy helpers.
        let seed = u64::from(history.order_seed) << 48
            | u64::from(self.segment.descriptor.id.group.0) << 32
            | u64::from(history.attempt_count);
        helpers.shuffle(&mut SmallRng::seed_from_u64(seed));
        let chains = (0..=helpers.len()).filter_map(|omitted_index| {
            let chosen = helpers
                .iter()
                .enumerate()
                .filter(|(index, _)| *index != omitted_index);
            let (ranks, nodes): (Vec<_>, Vec<_>) = chosen.map(|(_, helper)| *helper).unzip();
            Some((
                ranks.into_iter().max()?,
                Source::Chain(nodes.try_into().ok()?),
            ))
        });
        (copies
            .chain(chains)
            .filter(|(_, source)| !history.has_failed(*source)))
        .min_by_key(|(rank, _)| *rank)
        .map(|(_, source)| source)
    }

    fn is_confirmed(&self, slot: Slot) -> bool {
        self.segment.acknowledged_slots.contains(slot)
            || self.hints.slot_watermarks[slot.to_index()] >= self.segment.committed_at
    }

    /// Yields the usable nodes of `slot` other than the target, the owner first.
    fn list_candidates(&self, slot: Slot) -> impl Iterator<Item = (Rank, NodeId)> {
        let nodes = self
            .map
            .list_sources(self.segment.descriptor.id.group, slot);
        let rank_node = move |node| match self.hints.down_nodes.contains(&node) {
            true => Rank::ReportedDown,
            false if slot == self.slot || self.is_confirmed(slot) => Rank::Healthy,
            false => Rank::Unconfirmed,
        };
        (nodes.filter(|&node| node != self.target))
            .map(move |node| (rank_node(node).max((self.rank_node)(node)), node))
            .filter(|(rank, _)| *rank != Rank::Unusable)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{TARGET_SLOT, build_map, build_segment, get_node};
    use coravel_chain::HELPER_COUNT;
    use coravel_protocol::node::HelperFault;
    use coravel_types::{CommitIndex, GroupId, OperatorId};
    use std::collections::HashSet;

    const PREVIOUS_OWNER: NodeId = NodeId {
        operator: OperatorId(9),
        index: 0,
    };

    struct Scenario {
        map: ClusterMap,
        hints: ClusterHints,
        segment: LiveSegment,
        unusable_nodes: Vec<NodeId>,
        history: AttemptHistory,
    }

    impl Scenario {
        fn new() -> Self {
            let segment = LiveSegment {
                descriptor: build_segment(),
                committed_at: CommitIndex(10),
                acknowledged_slots: Slot::ALL.into_iter().collect(),
            };
            let (hints, history) = Default::default();
            Self {
                map: build_map(),
                hints,
                segment,
                unusable_nodes: Vec::new(),
                history,
            }
        }

        fn select_source(&self) -> (Option<Source>, bool) {
            let rank_node = |node| match self.unusable_nodes.contains(&node) {
                true => Rank::Unusable,
                false => Rank::Healthy,
            };
            let Self {
                map,
                hints,
                segment,
                ..
            } = self;
            let (target, slot) = (get_node(5), TARGET_SLOT);
            let selection = Selection {
                map,
                hints,
                segment,
                target,
                slot,
                rank_node: &rank_node,
            };
            (
                selection.select_source(&self.history),
                selection.is_urgent(),
            )
        }

        fn list_selected_nodes(&self) -> Vec<NodeId> {
            self.select_source().0.unwrap().list_nodes().to_vec()
        }
    }

    #[test]
    fn groups_spread_over_all_five_helpers() {
        let mut scenario = Scenario::new();
        let mut use_counts = [0; 5];
        for group in 0..100 {
            scenario.segment.descriptor.id.group = GroupId(group);
            for node in scenario.list_selected_nodes() {
                use_counts[node.operator.0 as usize] += 1;
            }
        }
        assert!(
            use_counts.iter().all(|count| (68..=92).contains(count)),
            "{use_counts:?}"
        );
    }

    #[test]
    fn one_unusable_helper_is_replaced_and_two_leave_no_source() {
        let mut scenario = Scenario::new();
        assert!(!scenario.select_source().1);
        scenario
            .unusable_nodes
            .push(scenario.list_selected_nodes()[0]);
        assert!(
            !scenario
                .list_selected_nodes()
                .contains(&scenario.unusable_nodes[0])
        );
        assert!(
            scenario.select_source().1,
            "four reachable projections are urgent"
        );
        scenario
            .unusable_nodes
            .push(scenario.list_selected_nodes()[0]);
        assert_eq!(scenario.select_source().0, None);
    }

    #[test]
    fn helper_reported_down_is_a_last_resort() {
        let mut scenario = Scenario::new();
        scenario.hints.down_nodes.insert(get_node(0));
        assert!(!scenario.list_selected_nodes().contains(&get_node(0)));
        scenario.unusable_nodes.push(get_node(1));
        assert!(scenario.list_selected_nodes().contains(&get_node(0)));
    }

    #[test]
    fn previous_owner_is_preferred_while_it_is_up() {
        let mut scenario = Scenario::new();
        scenario
            .map
            .previous_owners
            .insert((GroupId(0), TARGET_SLOT), vec![PREVIOUS_OWNER]);
        assert_eq!(
            scenario.select_source().0,
            Some(Source::PreviousOwner(PREVIOUS_OWNER))
        );
        scenario.hints.down_nodes.insert(PREVIOUS_OWNER);
        assert_eq!(scenario.list_selected_nodes().len(), HELPER_COUNT);
    }

    #[test]
    fn reports_about_earlier_helpers_leave_every_other_subset() {
        let mut scenario = Scenario::new();
        let mut subset_count = 0;
        while let (Some(source), _) = scenario.select_source() {
            (scenario.history).exclude_node(
                source,
                AttributedFault {
                    node: source.list_nodes()[0],
                    fault: HelperFault::NoProjection,
                    is_reported: true,
                },
            );
            subset_count += 1;
        }
        assert_eq!(subset_count, 5);
    }

    #[test]
    fn mismatches_visit_each_subset_once_and_implicate_the_omitted_helper() {
        let mut scenario = Scenario::new();
        let mut subsets = HashSet::new();
        while let (Some(source), _) = scenario.select_source() {
            let mut nodes = source.list_nodes().to_vec();
            nodes.sort();
            assert!(subsets.insert(nodes));
            scenario.history.mismatches.push(source);
            scenario.history.attempt_count += 1;
        }
        assert_eq!(subsets.len(), 5);
        let success = scenario.history.mismatches.pop().unwrap();
        let omitted = (0..5)
            .map(get_node)
            .filter(|node| !success.list_nodes().contains(node));
        assert_eq!(
            scenario.history.list_implicated_nodes(success),
            omitted.collect::<Vec<_>>()
        );
    }
}
