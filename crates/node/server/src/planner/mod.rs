//! The reconciler's decisions: what the node lacks, which repairs run, and the watermarks.
//!
//! This module performs no I/O and reads no clock. Each group has one exact record of its gaps.
//! The scheduler gets a bounded window of their segments, which are *pending*. A pending segment
//! is *active* until its first failed repair. It is then *parked* and retried, which leaves its
//! capacity to other segments. If too many are parked, it is *deferred* to its group's next pass.

mod group;
mod listing;
mod record;
mod report;
#[cfg(test)]
mod tests;

pub use group::GroupRole;
pub use listing::{Listing, ListingScope};
pub use record::RepairFailure;
pub use report::ReportedRanges;

use coravel_protocol::gaps::{CopyState, IndexPosition};
use coravel_protocol::query::LiveSegment;
use coravel_protocol::status::{GroupProgress, RepairProgress};
use coravel_types::{CommitIndex, GroupId, MapVersion, SegmentId, Slot};
use group::GroupState;
use record::{Backlog, Gap, GapState, Schedule};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

/// At most `active_count + page_size + parked_count` segments are pending, and two more pages of
/// urgent groups.
#[derive(Clone, Copy, Debug)]
pub struct PlannerLimits {
    /// Due gaps are fetched while fewer segments are active.
    pub active_count: usize,
    pub parked_count: usize,
    pub page_size: usize,
    /// Limit on the segments of one verdict round.
    pub verdict_count: usize,
}

impl PlannerLimits {
    /// Gaps of urgent groups are fetched while fewer segments are active. The others leave them one page.
    fn get_urgent_limit(self) -> usize {
        self.active_count + 2 * self.page_size
    }

    pub fn from_max_in_flight(max_in_flight: usize) -> Self {
        // 4,096 projections of 0.3 MB objects are 320 MB, more than the batches in flight hold.
        let active_count = (2 * max_in_flight).max(4096);
        Self {
            active_count,
            parked_count: active_count,
            page_size: 2048,
            verdict_count: (2 * max_in_flight).max(256),
        }
    }
}

/// What the changes since the last `take_pending_actions` ask of the caller.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PendingActions {
    pub needs_listing: bool,
    pub needs_verdicts: bool,
    pub needs_report: bool,
    pub needs_checkpoint: bool,
    pub needs_verification: bool,
    pub has_deferred: bool,
}

struct PendingRepair<Handle> {
    /// The start of the segment's gap.
    position: IndexPosition,
    is_parked: bool,
    /// The verdict round in which the segment was admitted.
    admitted_in_round: u64,
    /// Dropping it cancels the repair.
    _handle: Handle,
}

pub struct Planner<Handle> {
    limits: PlannerLimits,
    map_version: MapVersion,
    slot: Option<Slot>,
    groups: BTreeMap<GroupId, GroupState>,
    /// Groups whose segments have only four reachable projections.
    urgent_groups: BTreeSet<GroupId>,
    /// Changes when a record is reset, which invalidates a listing in flight.
    generation: u64,
    /// The losses during the listing in flight, whose check of the disk may have preceded them.
    concurrent_losses: Option<BTreeMap<SegmentId, CopyState>>,
    pending: BTreeMap<SegmentId, PendingRepair<Handle>>,
    parked_count: usize,
    /// Segments that were parked after the last verdict round.
    newly_parked: BTreeSet<SegmentId>,
    /// The segments of `expect_attempt` of which no repair has ended since.
    awaited_segments: BTreeSet<SegmentId>,
    /// Where the rotations of `plan_listing` continue.
    last_listed_groups: [GroupId; 3],
    last_checked_segment: Option<SegmentId>,
    verdict_round: u64,
    is_disk_slow: bool,
    signals: PendingActions,
}

impl<Handle> Planner<Handle> {
    pub fn new(limits: PlannerLimits) -> Self {
        Self {
            limits,
            map_version: MapVersion::default(),
            slot: None,
            groups: BTreeMap::new(),
            urgent_groups: BTreeSet::new(),
            generation: 0,
            concurrent_losses: None,
            pending: BTreeMap::new(),
            parked_count: 0,
            newly_parked: BTreeSet::new(),
            awaited_segments: BTreeSet::new(),
            last_listed_groups: [GroupId(0); _],
            last_checked_segment: None,
            verdict_round: 0,
            is_disk_slow: false,
            signals: PendingActions::default(),
        }
    }

    pub fn take_pending_actions(&mut self) -> PendingActions {
        std::mem::take(&mut self.signals)
    }

    /// Sets the groups of which the node is a source. A new assignment starts at
    /// `get_saved_watermark`. An owner that becomes a previous owner keeps its record.
    pub fn apply_map(
        &mut self,
        version: MapVersion,
        slot: Option<Slot>,
        roles: &BTreeMap<GroupId, GroupRole>,
        get_saved_watermark: impl Fn(GroupId, CommitIndex) -> CommitIndex,
    ) {
        let is_same_catalog = version.incarnation == self.map_version.incarnation;
        (self.map_version, self.slot) = (version, slot);
        let is_changed = |id: &GroupId, group: &mut GroupState| {
            !is_same_catalog || roles.get(id) != Some(&group.role)
        };
        let mut changed_groups = BTreeMap::from_iter(self.groups.extract_if(.., is_changed));
        if changed_groups.is_empty() && self.groups.len() == roles.len() {
            return;
        }
        for group in changed_groups.values_mut() {
            group.record.update_all_gaps(|state| {
                if let Schedule::Pending(segment) = state.schedule {
                    self.cancel_repair(segment);
                }
                *state = GapState::new(state.copy);
            });
        }
        for (&id, &role) in roles {
            let old_group = changed_groups.remove(&id);
            let create_state = || match old_group {
                Some(mut group) if is_same_catalog && !role.is_owner => {
                    group.role = role;
                    group
                }
                _ if role.is_owner => GroupState::new(role, get_saved_watermark(id, role.epoch)),
                _ => GroupState::new(role, CommitIndex(0)),
            };
            self.groups.entry(id).or_insert_with(create_state);
        }
        self.generation += 1;
        self.signals.needs_listing = true;
        self.signals.needs_checkpoint = true;
    }

    /// Lets `groups` exceed `active_count`. Other groups release that capacity.
    pub fn set_urgent_groups(&mut self, groups: BTreeSet<GroupId>) {
        let others = self
            .pending
            .iter()
            .filter(|(id, repair)| !repair.is_parked && !groups.contains(&id.group));
        let excess = others.skip(self.limits.active_count + self.limits.page_size);
        for segment in Vec::from_iter(excess.map(|(&id, _)| id)) {
            self.reschedule_segment(segment, Schedule::Due);
        }
        self.urgent_groups = groups;
        self.signals.needs_listing = true;
    }

    /// Records that the projection of a live segment is not stored, and schedules its repair.
    pub fn add_damaged_segment(
        &mut self,
        segment: LiveSegment,
        copy: CopyState,
        start_repair: impl FnOnce(LiveSegment) -> Handle,
    ) {
        let (id, start) = (segment.descriptor.id, IndexPosition::from_segment(&segment));
        let (Some(slot), Some(group)) = (self.slot, self.groups.get(&id.group)) else {
            return;
        };
        if !group.role.is_owner && segment.committed_at > group.role.epoch {
            return;
        }
        if let Some(losses) = &mut self.concurrent_losses {
            losses.insert(id, copy);
        }
        // Each read of a damaged copy reports it, also in its own repair. That must not change its
        // schedule, or it would be retried without a backoff.
        if let Some(gap) = group.record.find_gap(start) {
            let is_known = copy != CopyState::Suspect && gap.size.count == 1;
            if is_known || gap.state.copy == CopyState::Undurable {
                let copy = if is_known { copy } else { CopyState::Suspect };
                self.update_gap(id.group, gap.start, |state| state.copy = copy);
            }
            return;
        }
        // The capacity above `active_count` belongs to the listing in flight.
        let is_admitted = group.role.is_owner && self.has_capacity();
        let mut state = GapState::new(copy);
        if is_admitted {
            state.schedule = Schedule::Pending(id);
            self.add_pending(segment, start_repair);
        }
        let bytes = segment.descriptor.geometry.get_projection_size(slot) as u64;
        self.update_group(id.group, |group| {
            group.record.insert_gap(Gap {
                start,
                end: start.get_successor(),
                size: Backlog { count: 1, bytes },
                state,
            });
            if segment.acknowledged_slots.contains(slot) {
                group.last_lost_at = group.last_lost_at.max(segment.committed_at);
            }
        });
        self.signals.needs_listing |= !is_admitted;
    }

    /// Lists the group again from index 0, and lowers its watermark to that index.
    pub fn rewind_group(&mut self, id: GroupId) {
        if self.update_group(id, GroupState::restart_listing).is_some() {
            self.generation += 1;
            self.signals.needs_listing = true;
        }
    }

    /// Lists every group again after `index`, because the catalog may have lost the later commits
    /// and reuses their indexes.
    pub fn discard_commits(&mut self, index: CommitIndex) {
        let lost = self
            .pending
            .iter()
            .filter(|(_, repair)| repair.position.index > index);
        for segment in Vec::from_iter(lost.map(|(&segment, _)| segment)) {
            self.cancel_repair(segment);
        }
        for id in Vec::from_iter(self.groups.keys().copied()) {
            self.update_group(id, |group| group.discard_commits(index));
        }
        self.generation += 1;
        self.signals.needs_listing = true;
    }

    /// Ends the repair of a segment that is now stored durably, or is no longer live.
    pub fn remove_pending(&mut self, segment: SegmentId) {
        if let Some(position) = self.cancel_repair(segment) {
            self.awaited_segments.remove(&segment);
            self.update_group(segment.group, |group| group.record.remove_gap(position));
        }
    }

    /// Cancels the repair of `segment` without raising the watermark. The next listing starts it
    /// again if the index still has the segment.
    pub fn relist_segment(&mut self, segment: SegmentId) {
        self.reschedule_segment(segment, Schedule::Due);
        self.signals.needs_listing = true;
    }

    /// Parks or defers a segment after a failed repair.
    pub fn record_failure(
        &mut self,
        segment: SegmentId,
        failure: RepairFailure,
        has_source_failure: bool,
    ) {
        let Some(repair) = self.pending.get_mut(&segment) else {
            return;
        };
        self.awaited_segments.remove(&segment);
        let is_first = !repair.is_parked;
        let is_deferred = is_first && self.parked_count >= self.limits.parked_count;
        let position = repair.position;
        if is_first && !is_deferred {
            repair.is_parked = true;
            self.parked_count += 1;
            self.newly_parked.insert(segment);
            self.signals.needs_verdicts = true;
            self.signal_capacity();
        }
        let mut is_suspect = false;
        self.update_gap(segment.group, position, |state| {
            state.failure = Some(failure);
            state.has_source_failure |= has_source_failure;
            is_suspect = state.copy == CopyState::Suspect;
        });
        self.signals.needs_verification |= is_suspect;
        if is_deferred {
            self.reschedule_segment(segment, Schedule::Deferred);
        }
    }

    /// Qualifies the source failure of a pending segment.
    pub fn set_undecided(&mut self, segment: SegmentId, is_undecided: bool) {
        if let Some(repair) = self.pending.get(&segment) {
            self.update_gap(segment.group, repair.position, |state| {
                state.is_undecided = is_undecided;
            });
        }
    }

    /// Records the result of reading the copy of a pending segment.
    pub fn record_verification(&mut self, segment: SegmentId, copy: CopyState) {
        if let Some(repair) = self.pending.get(&segment) {
            self.update_gap(segment.group, repair.position, |state| state.copy = copy);
        }
    }

    /// Only parked copies are verified. If others await that, this defers the parked segments that
    /// do not, so that the next pass parks the others.
    pub fn rotate_parked_segments(&mut self) {
        let owned = self.groups.values().filter(|group| group.role.is_owner);
        if owned.flat_map(|group| group.record.list_gaps()).any(|gap| {
            gap.state.copy == CopyState::Suspect
                && matches!(gap.state.schedule, Schedule::Deferred | Schedule::RetryDue)
        }) {
            let verified = self
                .list_parked()
                .filter(|(_, state)| state.copy != CopyState::Suspect);
            for segment in Vec::from_iter(verified.map(|(segment, _)| segment)) {
                self.reschedule_segment(segment, Schedule::Deferred);
            }
        }
    }

    /// Stops counting the failed segments of a group as unrecoverable, until they fail again.
    pub fn reset_failures(&mut self, id: GroupId) {
        self.update_group(id, |group| {
            group.record.update_all_gaps(|state| {
                state.failure = None;
                if !matches!(state.schedule, Schedule::Pending(_)) {
                    state.schedule = Schedule::Due;
                }
            });
        });
        self.signals.needs_listing = true;
    }

    /// Makes the deferred gaps of each group due, if its last pass has ended. Returns whether any
    /// group had deferred gaps.
    pub fn retry_deferred(&mut self) -> bool {
        let mut first_active = BTreeMap::new();
        for (id, repair) in self.pending.iter().filter(|(_, repair)| !repair.is_parked) {
            let first = first_active.entry(id.group).or_insert(repair.position);
            *first = repair.position.min(*first);
        }
        let mut has_deferred = false;
        for (id, group) in &mut self.groups {
            if group.record.find_first(Schedule::Deferred).is_some() {
                has_deferred = true;
                group.start_next_pass(first_active.get(id).copied());
            }
        }
        has_deferred
    }

    /// Makes `awaits_attempt` true for `segment` until its next repair ends.
    pub fn expect_attempt(&mut self, segment: SegmentId) {
        self.awaited_segments.insert(segment);
    }

    pub fn clear_expected_attempts(&mut self) {
        self.awaited_segments.clear();
    }

    /// Lets the failed gaps of `segments` enter the window without waiting for a pass.
    pub fn request_attempts(&mut self, segments: &[LiveSegment]) {
        for segment in segments {
            if let Some(gap) = self.find_owned_gap(segment)
                && matches!(gap.state.schedule, Schedule::Deferred | Schedule::RetryDue)
            {
                let group = segment.descriptor.id.group;
                self.update_gap(group, gap.start, |state| state.schedule = Schedule::Due);
            }
        }
        self.signals.needs_listing = true;
    }

    /// Returns the segments whose repairs have failed for the first time since the last call.
    pub fn take_newly_parked(&mut self) -> Vec<SegmentId> {
        std::mem::take(&mut self.newly_parked).into_iter().collect()
    }

    /// Starts a verdict round. Returns, in rotation, segments that were pending for a whole round.
    pub fn plan_verdict_round(&mut self) -> Vec<SegmentId> {
        self.verdict_round += 1;
        let start = self.last_checked_segment.map_or(Unbounded, Excluded);
        let segments: Vec<SegmentId> = self
            .pending
            .range((start, Unbounded))
            .filter(|(_, repair)| repair.admitted_in_round + 1 < self.verdict_round)
            .map(|(segment, _)| *segment)
            .take(self.limits.verdict_count)
            .collect();
        let is_truncated = segments.len() == self.limits.verdict_count;
        self.last_checked_segment = segments.last().copied().filter(|_| is_truncated);
        segments
    }

    /// Cancels every repair and forgets every group.
    pub fn cancel_repairs(&mut self) {
        *self = Self::new(self.limits);
    }

    /// Removes a segment from the window, and returns the start of its gap.
    fn cancel_repair(&mut self, segment: SegmentId) -> Option<IndexPosition> {
        let repair = self.pending.remove(&segment)?;
        self.newly_parked.remove(&segment);
        if repair.is_parked {
            self.parked_count -= 1;
        } else {
            self.signal_capacity();
        }
        Some(repair.position)
    }

    /// Removes a segment from the window, and keeps its gap.
    fn reschedule_segment(&mut self, segment: SegmentId, schedule: Schedule) {
        if let Some(position) = self.cancel_repair(segment) {
            self.update_gap(segment.group, position, |state| state.schedule = schedule);
            self.signals.has_deferred |= schedule == Schedule::Deferred;
        }
    }

    fn update_gap(
        &mut self,
        id: GroupId,
        start: IndexPosition,
        update: impl FnOnce(&mut GapState),
    ) {
        self.update_group(id, |group| group.record.update_gap(start, update));
    }

    /// Applies `update` if the node has the group, and signals what the catalog must learn at once.
    fn update_group<T>(
        &mut self,
        id: GroupId,
        update: impl FnOnce(&mut GroupState) -> T,
    ) -> Option<T> {
        let group = self.groups.get_mut(&id)?;
        let get_milestones = |group: &GroupState| {
            let is_rebuilt = group.get_watermark() >= group.role.epoch;
            (group.is_reconciled, is_rebuilt, group.is_complete())
        };
        let (old_milestones, old_watermark) = (get_milestones(group), group.get_watermark());
        let result = update(group);
        if group.is_complete() {
            group.last_lost_at = CommitIndex(0);
        }
        let is_lowered = group.get_watermark() < old_watermark;
        if is_lowered {
            group.max_lowered_watermark = group.max_lowered_watermark.max(old_watermark);
        }
        self.signals.needs_checkpoint |= is_lowered;
        self.signals.needs_report |= is_lowered || get_milestones(group) != old_milestones;
        Some(result)
    }

    /// Called after the number of active segments decreased by one.
    fn signal_capacity(&mut self) {
        let limits = [self.limits.active_count, self.limits.get_urgent_limit()];
        self.signals.needs_listing |= limits.contains(&(self.count_active() + 1));
    }
}

/// Queries.
impl<Handle> Planner<Handle> {
    pub fn get_map_version(&self) -> MapVersion {
        self.map_version
    }

    pub fn get_slot(&self) -> Option<Slot> {
        self.slot
    }

    pub fn has_pending(&self) -> bool {
        !self.pending.is_empty()
    }

    /// Returns whether the window has capacity for a segment of any group.
    pub fn has_capacity(&self) -> bool {
        self.count_active() < self.limits.active_count
    }

    pub fn has_listed_all_groups(&self) -> bool {
        self.list_owned_states().all(|(_, group)| !group.is_behind)
    }

    /// Returns `None` unless the node owns `group`.
    pub fn get_watermark(&self, group: GroupId) -> Option<CommitIndex> {
        let group = self.groups.get(&group)?;
        group.role.is_owner.then(|| group.get_watermark())
    }

    /// Returns whether the node owns the group of `segment`, and has yet to restore it.
    pub fn lacks_segment(&self, segment: &LiveSegment) -> bool {
        self.find_owned_gap(segment).is_some()
    }

    pub fn awaits_attempt(&self, segment: &LiveSegment) -> bool {
        self.awaited_segments.contains(&segment.descriptor.id) && self.lacks_segment(segment)
    }

    pub fn list_owned_groups(&self) -> impl Iterator<Item = GroupProgress> {
        self.list_owned_states().map(|(id, group)| GroupProgress {
            group: *id,
            epoch: group.role.epoch,
            complete_through: group.get_watermark(),
        })
    }

    /// Yields the groups that may be reported (I14).
    pub fn list_reconciled_groups(&self) -> impl Iterator<Item = GroupProgress> {
        self.list_owned_groups()
            .filter(|progress| self.groups[&progress.group].is_reconciled)
    }

    /// Returns the pending and unrecoverable totals. The other fields are 0.
    pub fn summarize_backlog(&self) -> RepairProgress {
        let mut progress = RepairProgress::default();
        for (_, group) in self.list_owned_states() {
            progress.pending_count += group.unlisted.count + group.record.get_size().count;
            progress.pending_bytes += group.unlisted.bytes + group.record.get_size().bytes;
            progress.unrecoverable_count += group.record.get_unrecoverable_count();
        }
        progress
    }

    /// Returns the bytes that can be restored, by `GroupState::get_backlog_start`.
    pub fn sum_backlog_by_start_index(&self) -> BTreeMap<CommitIndex, u64> {
        let mut sizes = BTreeMap::new();
        for (_, group) in self.list_owned_states() {
            let Backlog { count, bytes } = group.record.get_size();
            let unrecoverable_bytes = bytes / count.max(1) * group.record.get_unrecoverable_count();
            let size = group.unlisted.bytes + bytes.saturating_sub(unrecoverable_bytes);
            if size > 0 {
                *sizes.entry(group.get_backlog_start()).or_default() += size;
            }
        }
        sizes
    }

    /// Returns the parked segments that only their own copies can restore, and those whose copies
    /// have not been verified.
    pub fn list_copies_to_verify(&self) -> BTreeMap<SegmentId, CopyState> {
        let segments = self.list_parked().filter(|(_, state)| {
            state.failure == Some(RepairFailure::Unrecoverable) || state.copy == CopyState::Suspect
        });
        segments.map(|(id, state)| (id, state.copy)).collect()
    }

    fn list_parked(&self) -> impl Iterator<Item = (SegmentId, GapState)> {
        let parked = self.pending.iter().filter(|(_, repair)| repair.is_parked);
        parked.map(|(id, repair)| (*id, self.get_state(id, repair)))
    }

    fn get_state(&self, segment: &SegmentId, repair: &PendingRepair<Handle>) -> GapState {
        let gap = self.groups[&segment.group].record.find_gap(repair.position);
        gap.expect("a pending segment has a gap").state
    }

    fn find_owned_gap(&self, segment: &LiveSegment) -> Option<Gap> {
        let group = self.groups.get(&segment.descriptor.id.group)?;
        let gap = group.record.find_gap(IndexPosition::from_segment(segment));
        gap.filter(|_| group.role.is_owner)
    }

    fn list_owned_states(&self) -> impl Iterator<Item = (&GroupId, &GroupState)> {
        self.groups.iter().filter(|(_, group)| group.role.is_owner)
    }

    /// Returns the number of active segments up to which a listing admits those of `group`.
    fn get_window_limit(&self, group: GroupId) -> usize {
        let is_urgent = self.urgent_groups.contains(&group);
        let urgent_limit = is_urgent.then(|| self.limits.get_urgent_limit());
        urgent_limit.unwrap_or(self.limits.active_count) + self.limits.page_size
    }

    fn count_active(&self) -> usize {
        self.pending.len() - self.parked_count
    }
}
