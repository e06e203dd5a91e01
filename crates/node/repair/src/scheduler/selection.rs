//! Chooses the source of a batch.

use super::ClusterState;
use super::history::AttemptHistory;
use coravel_chain::{HELPER_COUNT, Source};
use coravel_peers::{PeerTable, Reachability};
use coravel_protocol::query::LiveSegment;
use coravel_types::{CommitIndex, GroupId, Identity, NodeId, ROW_COUNT, SLOT_COUNT, Slot, SlotSet};
use rand::Rng;
use rand::seq::SliceRandom;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::time::Instant;

/// A party below this share of the others' speed is slow.
const SLOW_SPEED_RATIO: f64 = 0.7;
/// Keeps a speed of 0 from hiding the other factor of a product.
const MIN_SPEED_SHARE: f64 = 0.001;
/// A replacement's node is expected to have at least this share of its operator's speed.
const MIN_OPERATOR_SHARE: f64 = 0.25;
/// Later attempts ignore speed and vary the order. Otherwise every attempt could include a helper
/// that falsely reports others, or a broken link between two healthy ones.
pub(super) const MAX_SPEED_GUIDED_ATTEMPT_COUNT: u32 = 3;
/// Shorter reported delays do not affect the choice, so that chains still omit each slot in turn.
const MIN_RELEVANT_DELAY: Duration = Duration::from_millis(100);
/// A node is slow if it reports this much more than twice the delay of every other candidate.
const SLOW_DELAY_MARGIN: Duration = Duration::from_secs(1);
const MAX_STRIPE_SOURCE_COUNT: usize = 24;

/// The target's rating of a node, best first. A source is as good as its worst node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Rank {
    Healthy,
    OperatorSuspect,
    /// The catalog does not know that the node holds the projection.
    Unconfirmed,
    /// Recently refusing, or implicated in a digest mismatch.
    Avoided,
    /// Down or with a failed disk according to the catalog, which may be wrong or late.
    ReportedDown,
    /// Cannot serve this segment according to another helper, which may be Byzantine.
    ReportedFailed,
}

#[derive(Clone, Copy)]
struct Candidate {
    node: NodeId,
    slot: Slot,
    rank: Rank,
}

/// What the running batches contribute to a choice.
#[derive(Clone, Copy)]
pub(super) struct Preferences<'a> {
    /// The number of running chains that omit each slot. Balancing it spreads the load, and
    /// measures every subset: only a slow helper is in every slow chain.
    pub omission_counts: [u32; SLOT_COUNT],
    /// Chains share one order of slots, and so their connections.
    pub slot_order: [Slot; SLOT_COUNT],
    /// Whether to run a chain in place of a copy, if the speed of chains is unknown.
    pub measures_chains: bool,
    /// Nodes whose batches were restarted, and until when they count as slow. A slow node looks
    /// fast once it has few chains, and would otherwise get a new burst of them.
    pub slow_nodes: &'a BTreeMap<NodeId, Instant>,
    /// Nodes that answered "busy", and until when. Waiting for one is better than a slow node.
    pub busy_nodes: &'a BTreeMap<NodeId, Instant>,
    /// When the delay in each node's last report ends.
    pub delayed_nodes: &'a BTreeMap<NodeId, Instant>,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct SourceChoice {
    pub source: Source,
    pub rank: Rank,
    pub omitted_slot: Option<Slot>,
    /// The node that this source replaces because of its measured speed or its reported delay.
    pub slow_node: Option<NodeId>,
}

/// The nodes that can serve one placement group at one moment.
pub(super) struct GroupSources<'a> {
    cluster: &'a ClusterState,
    peers: &'a PeerTable,
    group: GroupId,
    now: Instant,
    /// In slot order, each slot's owner first.
    candidates: Vec<Candidate>,
    /// The slots with a node that is not known to be down.
    reachable_slots: SlotSet,
}

impl<'a> GroupSources<'a> {
    /// `offered_source` is a released node that claims to have projections of `group`.
    /// `unprobed_nodes` are left out of chains, but do not make a segment urgent.
    pub fn new(
        cluster: &'a ClusterState,
        peers: &'a PeerTable,
        group: GroupId,
        offered_source: Option<NodeId>,
        unprobed_nodes: &BTreeSet<NodeId>,
        now: Instant,
    ) -> Self {
        let listed = Slot::ALL.into_iter().flat_map(|slot| {
            let nodes = cluster.map.list_sources(group, slot);
            nodes.map(move |node| (node, slot, Rank::Healthy))
        });
        let offer = offered_source.map(|node| (node, cluster.slot, Rank::Unconfirmed));
        let mut reachable_slots = SlotSet::default();
        let candidates = listed.chain(offer).filter_map(|(node, slot, best_rank)| {
            if node == cluster.target || cluster.map.is_revoked(Identity::Node(node)) {
                return None;
            }
            let reachability = peers.get_reachability(node, now);
            let is_reported_down = cluster.hints.down_nodes.contains(&node)
                || cluster.hints.failed_nodes.contains(&node);
            if !is_reported_down
                && (reachability != Reachability::Unreachable || unprobed_nodes.contains(&node))
            {
                reachable_slots.insert(slot);
            }
            let rank = match reachability {
                Reachability::Unreachable => return None,
                _ if is_reported_down => Rank::ReportedDown,
                Reachability::Avoided => Rank::Avoided,
                Reachability::OperatorSuspect => Rank::OperatorSuspect,
                Reachability::Reachable => Rank::Healthy,
            };
            let rank = rank.max(best_rank);
            Some(Candidate { node, slot, rank })
        });
        Self {
            cluster,
            peers,
            group,
            now,
            candidates: candidates.collect(),
            reachable_slots,
        }
    }

    pub fn get_reachable_slots(&self) -> SlotSet {
        self.reachable_slots
    }

    /// Unlike `get_reachable_slots`, it omits a node whose first probe has not ended.
    pub fn list_usable_nodes(&self) -> BTreeSet<NodeId> {
        self.list_live_candidates()
            .map(|candidate| candidate.node)
            .collect()
    }

    fn list_live_candidates(&self) -> impl Iterator<Item = &Candidate> {
        self.candidates
            .iter()
            .filter(|candidate| candidate.rank != Rank::ReportedDown)
    }

    /// Returns the index through which the acknowledgements of `slot` show nothing, because its only
    /// source is refilling. Those before the assignment's epoch were another node's.
    fn get_refill_index(&self, slot: Slot) -> Option<CommitIndex> {
        let assignment = self.cluster.map.get_assignment(self.group, slot)?;
        let owner = assignment.owner;
        let index = self.cluster.hints.refilling_nodes.get(&owner)?;
        let mut others = self
            .list_live_candidates()
            .filter(|candidate| candidate.node != owner);
        others
            .all(|candidate| candidate.slot != slot)
            .then_some(assignment.epoch.max(*index))
    }

    /// Returns whether the group's old segments may have only four reachable projections.
    pub fn is_group_urgent(&self) -> bool {
        let is_refilling = |&slot: &Slot| self.is_refilling(slot);
        let count = self.reachable_slots.count_slots();
        let refilling_count = self.reachable_slots.iter().filter(is_refilling).count();
        (count - refilling_count..=count).contains(&ROW_COUNT)
            && !self.is_left_to_other_replacement()
    }

    fn is_refilling(&self, slot: Slot) -> bool {
        self.get_refill_index(slot) > Some(self.cluster.hints.get_watermark(self.group, slot))
    }

    /// Two replacement operators each treat half of the groups as urgent, so every segment has a
    /// fifth projection after half of the rebuild. The lower slot takes the even groups.
    fn is_left_to_other_replacement(&self) -> bool {
        let map = &self.cluster.map;
        self.reachable_slots.iter().any(|slot| {
            slot != self.cluster.slot
                && (slot < self.cluster.slot) == self.group.0.is_multiple_of(2)
                && self.is_refilling(slot)
                && map
                    .get_assignment(self.group, slot)
                    .is_some_and(|assignment| {
                        let operator = map.membership.operators.get(&assignment.owner.operator);
                        operator.is_some_and(|operator| operator.granted_at == assignment.epoch)
                    })
        })
    }

    fn is_confirmed(&self, segment: &LiveSegment, slot: Slot) -> bool {
        slot == self.cluster.slot
            || (segment.acknowledged_slots.contains(slot)
                && self.get_refill_index(slot) < Some(segment.committed_at))
            || self
                .cluster
                .hints
                .get_watermark(segment.descriptor.id.group, slot)
                >= segment.committed_at
    }

    /// Returns whether `segment` is known to have no more than four reachable projections.
    pub fn is_urgent(&self, segment: &LiveSegment, history: &AttemptHistory) -> bool {
        // A false report gains a helper nothing: it can make the segment urgent by stopping.
        let is_incomplete = |slot| {
            let mut candidates = self
                .candidates
                .iter()
                .filter(|candidate| candidate.slot == slot && candidate.rank != Rank::ReportedDown)
                .peekable();
            candidates.peek().is_some()
                && candidates.all(|candidate| history.incomplete_nodes.contains(&candidate.node))
        };
        let slots = self.reachable_slots.iter();
        let count = slots
            .filter(|&slot| self.is_confirmed(segment, slot) && !is_incomplete(slot))
            .count();
        count < ROW_COUNT || (count == ROW_COUNT && !self.is_left_to_other_replacement())
    }

    /// Yields the candidates that `history` does not exclude, ranked for `segment`.
    fn rank_candidates(
        &self,
        segment: &LiveSegment,
        history: &AttemptHistory,
    ) -> impl Iterator<Item = Candidate> {
        let usable = self
            .candidates
            .iter()
            .filter(|candidate| !history.is_node_excluded(candidate.node));
        usable.map(|&candidate| {
            let rank = if history.is_node_reported(candidate.node) {
                Rank::ReportedFailed
            } else if self.is_confirmed(segment, candidate.slot) {
                candidate.rank
            } else {
                candidate.rank.max(Rank::Unconfirmed)
            };
            Candidate { rank, ..candidate }
        })
    }

    /// Returns `None` if `source` cannot serve `segment`.
    pub fn rank_source(
        &self,
        source: Source,
        segment: &LiveSegment,
        history: &AttemptHistory,
    ) -> Option<Rank> {
        if history.has_failed(source) {
            return None;
        }
        source
            .list_nodes()
            .iter()
            .try_fold(Rank::Healthy, |rank, &node| {
                let candidate = self
                    .rank_candidates(segment, history)
                    .find(|candidate| candidate.node == node);
                Some(rank.max(candidate?.rank))
            })
    }

    /// Returns the bytes per second of the slowest node of `source` that has an estimate.
    pub fn estimate_speed(&self, source: Source) -> Option<f64> {
        let nodes = source.list_nodes().iter();
        let speeds = nodes.filter_map(|&node| self.peers.estimate_speed(node, self.now));
        speeds.min_by(f64::total_cmp)
    }

    /// Like `estimate_speed`, but with a floor for each node: its own samples may all be from the
    /// chain that `source` is to replace.
    pub fn estimate_replacement_speed(&self, source: Source) -> Option<f64> {
        let speeds = source.list_nodes().iter().filter_map(|&node| {
            let operator_speed = self.peers.get_operator_speed(node.operator, self.now)?;
            Some(
                self.peers
                    .estimate_speed(node, self.now)?
                    .max(MIN_OPERATOR_SHARE * operator_speed),
            )
        });
        speeds.min_by(f64::total_cmp)
    }

    /// Returns the best source that `history` does not rule out. A copy costs a quarter of a
    /// chain's traffic, so it wins a tie unless it is slow.
    pub fn select_source(
        &self,
        segment: &LiveSegment,
        history: &AttemptHistory,
        preferences: Preferences,
        rng: &mut impl Rng,
    ) -> Option<SourceChoice> {
        let copy = self
            .rank_candidates(segment, history)
            .filter(|candidate| candidate.slot == self.cluster.slot)
            .filter(|candidate| !history.has_failed(Source::PreviousOwner(candidate.node)))
            .min_by_key(|candidate| candidate.rank);
        let chain = self.select_chain(segment, history, preferences, rng);
        let Some(copy) = copy else {
            return chain;
        };
        if let Some(chain) = chain.filter(|chain| chain.rank <= copy.rank) {
            let copy_speed = self.peers.estimate_speed(copy.node, self.now);
            let speeds = copy_speed.zip(self.estimate_speed(chain.source));
            if speeds.is_some_and(|(copy, chain)| copy < SLOW_SPEED_RATIO * chain)
                || self.is_listed(copy.node, preferences.slow_nodes)
                || self.is_much_later(
                    copy.node,
                    chain.source.list_nodes().iter().copied(),
                    preferences,
                )
            {
                let slow_node = Some(copy.node);
                return Some(SourceChoice { slow_node, ..chain });
            }
            let needs_measurement = copy_speed.is_some() && speeds.is_none();
            if chain.rank < copy.rank || (needs_measurement && preferences.measures_chains) {
                return Some(chain);
            }
        }
        Some(SourceChoice {
            source: Source::PreviousOwner(copy.node),
            rank: copy.rank,
            omitted_slot: None,
            slow_node: None,
        })
    }

    fn select_chain(
        &self,
        segment: &LiveSegment,
        history: &AttemptHistory,
        mut preferences: Preferences,
        rng: &mut impl Rng,
    ) -> Option<SourceChoice> {
        let is_guided = history.attempt_count < MAX_SPEED_GUIDED_ATTEMPT_COUNT;
        if !is_guided {
            preferences.slot_order.shuffle(rng);
            preferences.omission_counts.fill(0);
        }
        let slots = preferences.slot_order.into_iter();
        let slots = slots.filter(|&slot| slot != self.cluster.slot);
        let helpers: Vec<Candidate> = slots
            .clone()
            .filter_map(|slot| {
                let candidates = self.rank_candidates(segment, history);
                candidates
                    .filter(|candidate| candidate.slot == slot)
                    .min_by_key(|candidate| candidate.rank)
            })
            .collect();
        let is_much_later = |helper: &Candidate| {
            let nodes = helpers.iter().map(|other| other.node);
            self.is_much_later(
                helper.node,
                nodes.filter(|&node| node != helper.node),
                preferences,
            )
        };
        let slow_helper = helpers
            .iter()
            .copied()
            .find(is_much_later)
            .or_else(|| self.find_slow_helper(&helpers))
            .or_else(|| {
                helpers
                    .iter()
                    .copied()
                    .find(|candidate| self.is_listed(candidate.node, preferences.slow_nodes))
            })
            .filter(|_| is_guided);
        let choices = slots.filter_map(|omitted_slot| {
            let chosen = helpers
                .iter()
                .filter(|candidate| candidate.slot != omitted_slot);
            let nodes: Vec<NodeId> = chosen.clone().map(|candidate| candidate.node).collect();
            Some(SourceChoice {
                source: Source::Chain(nodes.try_into().ok()?),
                rank: chosen.map(|candidate| candidate.rank).max()?,
                omitted_slot: Some(omitted_slot),
                slow_node: slow_helper
                    .filter(|candidate| candidate.slot == omitted_slot)
                    .map(|candidate| candidate.node),
            })
        });
        let choices = choices.filter(|choice| !history.has_failed(choice.source));
        choices.min_by_key(|choice| {
            let mut nodes = choice.source.list_nodes().iter();
            let has_busy_node =
                is_guided && nodes.any(|&node| self.is_listed(node, preferences.busy_nodes));
            let nodes = choice.source.list_nodes().iter().copied();
            let delay = Some(self.find_longest_delay(nodes, preferences))
                .filter(|&delay| is_guided && delay > MIN_RELEVANT_DELAY);
            let count = choice
                .omitted_slot
                .map(|slot| preferences.omission_counts[slot.to_index()]);
            (
                choice.rank,
                choice.slow_node.is_none(),
                has_busy_node,
                delay,
                count,
                rng.random::<u32>(),
            )
        })
    }

    /// Returns what remains of the longest delay that one of `nodes` has reported.
    pub fn find_longest_delay(
        &self,
        nodes: impl IntoIterator<Item = NodeId>,
        preferences: Preferences,
    ) -> Duration {
        let ends = nodes
            .into_iter()
            .filter_map(|node| preferences.delayed_nodes.get(&node));
        ends.max().map_or(Duration::ZERO, |&end| end - self.now)
    }

    pub fn is_much_later(
        &self,
        node: NodeId,
        others: impl IntoIterator<Item = NodeId>,
        preferences: Preferences,
    ) -> bool {
        self.find_longest_delay([node], preferences)
            > 2 * self.find_longest_delay(others, preferences) + SLOW_DELAY_MARGIN
    }

    fn is_listed(&self, node: NodeId, ends: &BTreeMap<NodeId, Instant>) -> bool {
        ends.get(&node).is_some_and(|&end| self.now < end)
    }

    /// Returns the helper that is, or whose operator is, furthest below the median. A chain's speed
    /// counts for each of its helpers, so no peer's report is needed. A node that was only in one
    /// slow chain looks as slow as the cause, so the shares of node and operator are multiplied.
    fn find_slow_helper(&self, helpers: &[Candidate]) -> Option<Candidate> {
        let list_shares = |get_speed: &dyn Fn(NodeId) -> Option<f64>| {
            let speeds = Vec::from_iter(helpers.iter().map(|helper| get_speed(helper.node)));
            let mut known = Vec::from_iter(speeds.iter().flatten().copied());
            known.sort_by(f64::total_cmp);
            let median = known.get(known.len() / 2).copied().unwrap_or(0.0);
            let to_share = move |speed: Option<f64>| {
                let speed = speed.filter(|&speed| speed < SLOW_SPEED_RATIO * median);
                speed.map_or(1.0, |speed| MIN_SPEED_SHARE.max(speed / median))
            };
            speeds.into_iter().map(to_share)
        };
        let operator_shares =
            list_shares(&|node| self.peers.get_operator_speed(node.operator, self.now));
        let node_shares = list_shares(&|node| self.peers.get_node_speed(node, self.now));
        let shares = operator_shares
            .zip(node_shares)
            .map(|(operator, node)| operator * node);
        let slow_helpers = shares.zip(helpers).filter(|(share, _)| *share < 1.0);
        slow_helpers
            .min_by(|left, right| left.0.total_cmp(&right.0))
            .map(|(_, helper)| *helper)
    }

    /// Returns the copies, and then the chains in random order, so that a helper that sends wrong
    /// bytes is in time left out of the stripes that do not need it.
    pub fn list_stripe_sources(&self, rng: &mut impl Rng) -> Vec<Source> {
        let list_nodes = |slot| {
            let candidates = self
                .candidates
                .iter()
                .filter(move |candidate| candidate.slot == slot);
            candidates.map(|candidate| candidate.node)
        };
        let mut chains: Vec<Vec<NodeId>> = vec![Vec::new()];
        for slot in Slot::ALL
            .into_iter()
            .filter(|&slot| slot != self.cluster.slot)
        {
            let extend_chain = |chain: &Vec<NodeId>, node| [&chain[..], &[node]].concat();
            let extended: Vec<_> = chains
                .iter()
                .filter(|chain| chain.len() < HELPER_COUNT)
                .flat_map(|chain| list_nodes(slot).map(|node| extend_chain(chain, node)))
                .collect();
            chains.extend(extended);
        }
        chains.shuffle(rng);
        let chains = chains
            .into_iter()
            .filter_map(|nodes| nodes.try_into().ok().map(Source::Chain));
        let copies = list_nodes(self.cluster.slot).map(Source::PreviousOwner);
        copies.chain(chains).take(MAX_STRIPE_SOURCE_COUNT).collect()
    }
}
