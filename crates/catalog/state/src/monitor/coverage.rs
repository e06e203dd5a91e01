//! Which projections of a placement group are known to be on nodes that are up.

use super::Monitor;
use super::node_state::NodeObservation;
use crate::machine::View;
use coravel_protocol::query::LiveSegment;
use coravel_protocol::status::{MovingGroup, UnconfirmedSegment};
use coravel_types::{
    CommitIndex, GroupId, NodeId, ROW_COUNT, SLOT_COUNT, SegmentId, Slot, SlotSet,
};
use std::collections::BTreeSet;
use std::ops::RangeInclusive;

const NEVER: CommitIndex = CommitIndex(u64::MAX);

/// Why a node's repair found fewer than four usable helpers. The greater one is stronger evidence.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum RepairFailure {
    HelpersUnreachable,
    SourceFailed,
}

/// The evidence about one slot of one group.
#[derive(Clone, Debug)]
struct SlotCoverage {
    /// The owner holds the segments through this index, except `missing_segments`.
    listed_through: CommitIndex,
    missing_segments: BTreeSet<SegmentId>,
    /// The owner holds the later segments that it acknowledged.
    acknowledged_after: CommitIndex,
    /// Previous owners hold the segments through this index that they acknowledged, except in
    /// `lost_range`.
    moved_at: CommitIndex,
    lost_range: Option<RangeInclusive<CommitIndex>>,
    /// A previous owner holds every segment through this index.
    previous_complete_through: CommitIndex,
    /// The owner's check of the segments that follow the move.
    owner_check: Option<MovingGroup>,
    /// The owner, if its disk works.
    owner: Option<NodeId>,
    /// Those whose disk works.
    previous_owners: Vec<NodeId>,
}

impl SlotCoverage {
    fn is_on_owner(&self, slot: Slot, segment: &LiveSegment) -> bool {
        let index = segment.committed_at;
        let is_acknowledged = segment.acknowledged_slots.contains(slot);
        (index <= self.listed_through || (is_acknowledged && index > self.acknowledged_after))
            && !self.missing_segments.contains(&segment.descriptor.id)
    }

    fn is_reachable(&self, slot: Slot, segment: &LiveSegment) -> bool {
        let index = segment.committed_at;
        let is_acknowledged = segment.acknowledged_slots.contains(slot);
        let is_lost = (self.lost_range.as_ref()).is_some_and(|range| range.contains(&index));
        let is_checked = self.owner_check.is_some_and(|check| {
            let is_lost =
                (check.lost_range).is_some_and(|(first, last)| (first..=last).contains(&index));
            let is_listed = index <= check.listed_through;
            index > check.epoch
                && (index <= check.complete_through || (is_acknowledged && is_listed && !is_lost))
                && !self.missing_segments.contains(&segment.descriptor.id)
        });
        self.is_on_owner(slot, segment)
            || is_checked
            || index <= self.previous_complete_through
            || (is_acknowledged && index <= self.moved_at && !is_lost)
    }

    /// Returns whether the slot's sources together hold every segment through `index`.
    fn is_complete_through(&self, index: CommitIndex) -> bool {
        let mut limit = self.previous_complete_through;
        if self.missing_segments.is_empty() {
            limit = limit.max(self.listed_through);
            if let Some(check) = self.owner_check.filter(|check| limit >= check.epoch) {
                limit = limit.max(check.complete_through);
            }
        }
        limit >= index
    }
}

#[derive(Clone, Debug)]
pub struct GroupCoverage([SlotCoverage; SLOT_COUNT]);

impl GroupCoverage {
    /// Returns those of `slots` whose current owner holds `segment`.
    pub fn select_holding_slots(&self, slots: SlotSet, segment: &LiveSegment) -> SlotSet {
        let is_holding = |&slot: &Slot| self.0[slot.to_index()].is_on_owner(slot, segment);
        slots.iter().filter(is_holding).collect()
    }

    /// Returns the index through which the owners of all `slots` have listed the group.
    pub fn get_listed_index(&self, slots: SlotSet) -> CommitIndex {
        let indexes = slots.iter().map(|it| self.0[it.to_index()].listed_through);
        indexes.min().unwrap_or_default()
    }

    pub fn count_reachable_projections(&self, segment: &LiveSegment) -> usize {
        (Slot::ALL.into_iter().zip(&self.0))
            .filter(|(slot, coverage)| coverage.is_reachable(*slot, segment))
            .count()
    }

    /// Returns `None` if fewer than four slots can have `segment` within reach. After a failed
    /// repair, no slot counts as reachable without a confirmation.
    pub(super) fn list_possible_sources(
        &self,
        segment: &LiveSegment,
        repair_failure: Option<RepairFailure>,
    ) -> Option<UnconfirmedSegment> {
        let id = segment.descriptor.id;
        let (mut reachable_slots, mut sources) = (SlotSet::default(), Vec::new());
        for (slot, coverage) in Slot::ALL.into_iter().zip(&self.0) {
            if repair_failure.is_none() && coverage.is_reachable(slot, segment) {
                reachable_slots.insert(slot);
            } else {
                let owner = (coverage.owner).filter(|_| !coverage.missing_segments.contains(&id));
                let nodes = owner.iter().chain(&coverage.previous_owners);
                sources.extend(nodes.map(|&node| (node, slot)));
            }
        }
        let slots: SlotSet =
            (reachable_slots.iter().chain(sources.iter().map(|it| it.1))).collect();
        (slots.count_slots() >= ROW_COUNT).then_some(UnconfirmedSegment {
            id,
            reachable_slots,
            sources,
            has_source_failure: repair_failure == Some(RepairFailure::SourceFailed),
        })
    }

    pub fn list_missing_segments(&self) -> BTreeSet<SegmentId> {
        let segments = self.0.iter().flat_map(|slot| &slot.missing_segments);
        segments.copied().collect()
    }

    /// Returns a count for every segment of a group that is too large to examine: the slots whose
    /// sources are all up and report no loss, minus one that may not have acknowledged the segment,
    /// or the slots that are known to be complete if those are more.
    pub fn estimate_reachable_count(&self, last_live_at: CommitIndex) -> usize {
        let is_serving = |slot: &&SlotCoverage| match slot.moved_at.0 {
            0 => slot.acknowledged_after <= slot.listed_through && slot.missing_segments.is_empty(),
            _ if slot.lost_range.is_some() => false,
            _ => slot.acknowledged_after != NEVER || slot.moved_at >= last_live_at,
        };
        let complete_slots = (self.0.iter()).filter(|slot| slot.is_complete_through(last_live_at));
        let serving_count = self.0.iter().filter(is_serving).count();
        serving_count.saturating_sub(1).max(complete_slots.count())
    }

    /// Returns the number of slots in which any segment may be reachable.
    pub fn count_serving_slots(&self) -> usize {
        let is_serving = |slot: &&SlotCoverage| {
            slot.acknowledged_after != NEVER
                || slot.moved_at.max(slot.previous_complete_through).0 > 0
        };
        self.0.iter().filter(is_serving).count()
    }
}

/// A summary of a group's coverage that needs no allocation and no table.
#[derive(Clone, Copy)]
pub(super) struct GroupBounds {
    /// The owners that are up and whose missing segments are all known.
    pub current_count: u8,
    /// How many of those lack a segment.
    lacking_count: u8,
    /// Those owners have all listed the group through this index.
    pub listed_through: CommitIndex,
    /// The lowest watermark of all six owners. An unknown one is 0.
    pub watermark: CommitIndex,
}

impl GroupBounds {
    pub fn has_missing_segments(self) -> bool {
        self.lacking_count > 0
    }

    /// Returns a lower bound for every segment of the group. Five owners acknowledge each commit,
    /// so one that is not listed yet lacks at most one more projection.
    pub fn get_min_reachable_count(self, last_live_at: CommitIndex) -> usize {
        let unlisted_count = u8::from(self.listed_through < last_live_at);
        (self.current_count)
            .saturating_sub(self.lacking_count + unlisted_count)
            .into()
    }
}

impl Monitor {
    /// Returns the bounds of every group, indexed by `GroupId`.
    pub(super) fn compute_group_bounds(&self, view: &View) -> Vec<GroupBounds> {
        let initial_bounds = GroupBounds {
            current_count: 0,
            lacking_count: 0,
            listed_through: NEVER,
            watermark: NEVER,
        };
        let mut groups = vec![initial_bounds; view.state.map.groups.len()];
        for node in self.nodes.values() {
            for owned in &node.groups {
                let bounds = &mut groups[usize::from(owned.group.0)];
                bounds.watermark = bounds.watermark.min(owned.watermark.unwrap_or_default());
                if let Some(listed_through) = owned.listed_through {
                    bounds.current_count += 1;
                    bounds.listed_through = bounds.listed_through.min(listed_through);
                    let is_lacking = node.list_missing_segments(owned.group).next().is_some();
                    bounds.lacking_count += u8::from(is_lacking);
                }
            }
        }
        groups
    }

    pub(super) fn build_group_coverage(&self, view: &View, group: GroupId) -> GroupCoverage {
        GroupCoverage(Slot::ALL.map(|slot| self.build_slot_coverage(view, group, slot)))
    }

    fn build_slot_coverage(&self, view: &View, group: GroupId, slot: Slot) -> SlotCoverage {
        let map = &view.state.map;
        let mut coverage = SlotCoverage {
            listed_through: CommitIndex(0),
            missing_segments: BTreeSet::new(),
            acknowledged_after: NEVER,
            moved_at: CommitIndex(0),
            lost_range: None,
            previous_complete_through: CommitIndex(0),
            owner_check: None,
            owner: None,
            previous_owners: Vec::new(),
        };
        let Some(assignment) = map.get_assignment(group, slot) else {
            return coverage;
        };
        let find_working_node = |id| self.nodes.get(id).filter(|node| node.has_working_disk());
        let previous_owners = map.get_previous_owners(group, slot);
        coverage.owner = find_working_node(&assignment.owner).map(|_| assignment.owner);
        coverage.previous_owners = (previous_owners.iter())
            .filter(|id| **id != assignment.owner && find_working_node(id).is_some())
            .copied()
            .collect();
        if let Some(node) = find_working_node(&assignment.owner)
            && let Some(owned) = node.find_group(group)
        {
            coverage.listed_through = owned.listed_through.or(owned.watermark).unwrap_or_default();
            coverage.missing_segments = node.list_missing_segments(group).collect();
            // A node that is behind may have lost what it acknowledged before it last started.
            let trusted_after = owned.listed_through.or(node.reporting_since);
            let lost_through = node.get_unnamed_loss_index(group).unwrap_or_default();
            coverage.acknowledged_after = trusted_after
                .unwrap_or(NEVER)
                .max(assignment.epoch)
                .max(lost_through);
            coverage.owner_check = node.find_moving_group(group, assignment.epoch);
        }
        // Damage that a previous owner has not found shows only in the owner's failed repairs.
        let owner = self.nodes.get(&assignment.owner);
        if owner.is_some_and(NodeObservation::has_unnamed_unrecoverable_segments) {
            return coverage;
        }
        // The map does not say which of several previous owners holds a segment.
        let is_source = |id| find_working_node(id).is_some_and(NodeObservation::has_projections);
        if !previous_owners.is_empty() && previous_owners.iter().all(is_source) {
            coverage.moved_at = assignment.epoch;
        }
        let checks: Vec<_> = (previous_owners.iter().filter(|id| **id != assignment.owner))
            .map(|id| find_working_node(id)?.find_moving_group(group, assignment.epoch))
            .collect();
        let complete_indexes = checks.iter().flatten().map(|check| check.complete_through);
        coverage.previous_complete_through =
            (complete_indexes.max().unwrap_or_default()).min(assignment.epoch);
        // Each lacks what the others acknowledged, so only what all of them lack is lost.
        coverage.lost_range = (checks
            .iter()
            .map(|check| check.and_then(|it| it.lost_range)))
        .reduce(|left, right| {
            left.zip(right)
                .map(|(it, other)| (it.0.max(other.0), it.1.min(other.1)))
        })
        .flatten()
        .map(|(first, last)| first..=last)
        .filter(|range| !range.is_empty());
        coverage
    }
}
