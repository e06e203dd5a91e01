//! The reconciler's decisions: what to list, which repairs to keep pending, and the watermarks.
//!
//! This module performs no I/O and reads no clock. A missing segment is *active* until its first
//! failed repair. It is then *parked* and retried, which leaves its capacity to other segments. If
//! too many are parked, it is *deferred*: forgotten but for a floor under the group's watermark.

mod gaps;
mod group;
#[cfg(test)]
mod tests;

use coravel_protocol::query::{GroupChanges, IndexCursor, ListGroupChanges, LiveSegment};
use coravel_protocol::status::{GroupProgress, RepairProgress};
use coravel_types::{CommitIndex, GroupId, MapVersion, SegmentId, Slot};
use group::{GroupState, get_index_before};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

/// While the node is behind, a listing names only as many groups as give each this many entries,
/// so that a batch finds consecutive segments of one group.
const CATCH_UP_DEPTH: u64 = coravel_chain::MAX_BATCH_ITEM_COUNT as u64;
/// Applies to a group whose backlog is small or unknown.
const MIN_CATCH_UP_DEPTH: u64 = 16;
const MAX_REPORTED_SEGMENT_COUNT: usize = 32;

/// At most `active_count + page_size + parked_count` segments are pending, and two more pages of
/// urgent groups.
#[derive(Clone, Copy, Debug)]
pub struct PlannerLimits {
    /// The index is listed while fewer segments are active.
    pub active_count: usize,
    pub parked_count: usize,
    pub page_size: usize,
    /// Limit on the segments of one verdict round.
    pub verdict_count: usize,
}

impl PlannerLimits {
    /// Urgent groups are listed while fewer segments are active. The others leave them one page.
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

/// What the changes since the last `take_signals` ask of the caller.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Signals {
    pub needs_listing: bool,
    pub needs_verdicts: bool,
    pub needs_report: bool,
    pub needs_checkpoint: bool,
    pub has_deferred: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RepairFailure {
    /// The segment does not have four usable helpers at present.
    Unrecoverable,
    Other,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ListingScope {
    AllGroups,
    GroupsBehind,
}

/// A query, and the planner's generation when it was planned.
#[derive(Clone, Debug)]
pub struct Listing {
    pub query: ListGroupChanges,
    pub slot: Slot,
    generation: u64,
}

struct PendingRepair<Handle> {
    committed_at: CommitIndex,
    size: u64,
    /// `Some` if the segment is parked.
    failure: Option<RepairFailure>,
    /// Whether any repair has lacked helpers after one of them failed to serve this segment.
    has_source_failure: bool,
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
    /// Changes when a cursor is reset, which invalidates a listing in flight.
    generation: u64,
    pending: BTreeMap<SegmentId, PendingRepair<Handle>>,
    pending_bytes: u64,
    parked_count: usize,
    unrecoverable: BTreeSet<SegmentId>,
    /// Segments that were parked after the last verdict round.
    newly_parked: BTreeSet<SegmentId>,
    /// The segments of the last `expect_outcomes` of which no repair has failed since.
    awaited_segments: BTreeSet<SegmentId>,
    has_deferred_since_listing: bool,
    last_listed_group: GroupId,
    last_checked_segment: Option<SegmentId>,
    verdict_round: u64,
    signals: Signals,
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
            pending: BTreeMap::new(),
            pending_bytes: 0,
            parked_count: 0,
            unrecoverable: BTreeSet::new(),
            newly_parked: BTreeSet::new(),
            awaited_segments: BTreeSet::new(),
            has_deferred_since_listing: false,
            last_listed_group: GroupId(0),
            last_checked_segment: None,
            verdict_round: 0,
            signals: Signals::default(),
        }
    }

    pub fn take_signals(&mut self) -> Signals {
        std::mem::take(&mut self.signals)
    }

    /// Sets the owned groups and their epochs. A new assignment starts at `get_saved_watermark`.
    pub fn apply_map(
        &mut self,
        version: MapVersion,
        slot: Option<Slot>,
        epochs: &BTreeMap<GroupId, CommitIndex>,
        get_saved_watermark: impl Fn(GroupId, CommitIndex) -> CommitIndex,
    ) {
        let is_same_catalog = version.incarnation == self.map_version.incarnation;
        (self.map_version, self.slot) = (version, slot);
        let is_lost = |id: &GroupId, group: &mut GroupState| {
            !is_same_catalog || epochs.get(id) != Some(&group.epoch)
        };
        let lost_groups: Vec<_> = self.groups.extract_if(.., is_lost).collect();
        for (_, segment) in lost_groups.iter().flat_map(|(_, group)| &group.pending) {
            self.remove_pending(*segment);
        }
        let is_changed = !lost_groups.is_empty() || self.groups.len() != epochs.len();
        for (&id, &epoch) in epochs {
            let create_state = || GroupState::new(epoch, get_saved_watermark(id, epoch));
            self.groups.entry(id).or_insert_with(create_state);
        }
        if is_changed {
            self.generation += 1;
            self.signals.needs_listing = true;
            self.signals.needs_checkpoint = true;
        }
    }

    /// Lets `groups` be listed beyond `active_count`. Other groups release that capacity.
    pub fn set_urgent_groups(&mut self, groups: BTreeSet<GroupId>) {
        let excess: Vec<_> = self
            .pending
            .iter()
            .filter(|(id, repair)| repair.failure.is_none() && !groups.contains(&id.group))
            .skip(self.limits.active_count + self.limits.page_size)
            .map(|(id, repair)| (*id, repair.committed_at, repair.size))
            .collect();
        for (id, committed_at, size) in excess {
            self.rewind_group(id.group, get_index_before(committed_at));
            self.update_group(id.group, |group| {
                group.unlisted.count += 1;
                group.unlisted.bytes += size;
            });
            self.remove_pending(id);
        }
        self.urgent_groups = groups;
        self.signals.needs_listing = true;
    }

    /// Returns the next query, or `None` if there is no capacity or no group in `scope`.
    pub fn plan_listing(&mut self, scope: ListingScope) -> Option<Listing> {
        let slot = self.slot?;
        if self.count_active() >= self.limits.get_urgent_limit() {
            return None;
        }
        let has_capacity = self.count_active() < self.limits.active_count;
        // Passes over deferred segments never end, so they must not keep other groups unlisted.
        let is_eligible = |(id, group): &(&GroupId, &GroupState)| {
            has_capacity || (self.urgent_groups.contains(id) && !group.is_retrying)
        };
        let has_new_group = self
            .groups
            .iter()
            .filter(is_eligible)
            .any(|(_, group)| !group.is_reconciled);
        let later_groups = (self.groups).range((Excluded(self.last_listed_group), Unbounded));
        let mut free_count = self.limits.page_size as u64;
        let cursors: Vec<(GroupId, IndexCursor)> = later_groups
            .chain(self.groups.range(..=self.last_listed_group))
            .filter(is_eligible)
            .filter(|(_, group)| {
                if !group.is_reconciled || !group.is_behind {
                    return !group.is_reconciled || scope == ListingScope::AllGroups;
                }
                // The catalog divides a page equally between the groups that have entries.
                let is_listed = free_count > 0 && !has_new_group;
                let depth = group
                    .unlisted
                    .count
                    .clamp(MIN_CATCH_UP_DEPTH, CATCH_UP_DEPTH);
                free_count = free_count.saturating_sub(depth);
                is_listed
            })
            .map(|(id, group)| (*id, group.cursor))
            .collect();
        let is_behind = |id: &&GroupId| self.groups[id].is_behind;
        let last_behind = cursors.iter().map(|(id, _)| id).rfind(is_behind);
        self.last_listed_group = last_behind.copied().unwrap_or(self.last_listed_group);
        if cursors.is_empty() {
            return None;
        }
        self.has_deferred_since_listing = false;
        Some(Listing {
            query: ListGroupChanges {
                incarnation: self.map_version.incarnation,
                cursors,
                max_count: self.limits.page_size as u32,
            },
            slot,
            generation: self.generation,
        })
    }

    /// Applies the response to `listing`. `missing` has its live segments that are not stored.
    pub fn apply_listing(
        &mut self,
        listing: &Listing,
        changes: &GroupChanges,
        missing: &[LiveSegment],
        mut start_repair: impl FnMut(LiveSegment) -> Handle,
    ) {
        // A response of another incarnation has no pages, which does not mean "no entries".
        if listing.generation != self.generation
            || changes.position.incarnation != listing.query.incarnation
        {
            return;
        }
        for segment in missing {
            self.add_pending(*segment, &mut start_repair);
        }
        let pages: BTreeMap<_, _> = changes
            .pages
            .iter()
            .map(|page| (page.group, page))
            .collect();
        for (id, _) in &listing.query.cursors {
            let page = pages.get(id).copied();
            let is_complete = self.update_group(*id, |group| {
                group.advance_cursor(page, changes.position.index);
                group.is_complete()
            });
            self.signals.needs_report |= page.is_some() && is_complete == Some(true);
        }
    }

    /// Schedules the repair of a live segment whose projection is damaged or absent.
    pub fn add_damaged_segment(
        &mut self,
        segment: LiveSegment,
        start_repair: impl FnOnce(LiveSegment) -> Handle,
    ) {
        let id = segment.descriptor.id;
        if self.pending.contains_key(&id) {
            return;
        }
        // Each read of a damaged copy reports it, also in its own repair. Admitting a deferred
        // segment here would retry it without a backoff, and count it again.
        if let Some(group) = self.groups.get_mut(&id.group)
            && (group.deferred_floor).is_some_and(|floor| floor < segment.committed_at)
        {
            group.has_uncounted_damage = true;
            return self.record_loss(&segment);
        }
        // The capacity above `active_count` belongs to the listing in flight.
        if self.count_active() < self.limits.active_count {
            self.add_pending(segment, start_repair);
        } else {
            self.rewind_group(id.group, get_index_before(segment.committed_at));
            self.record_loss(&segment);
        }
    }

    /// Withdraws the acknowledgement of a missing `segment`, whose group must be incomplete.
    fn record_loss(&mut self, segment: &LiveSegment) {
        if (self.slot).is_some_and(|slot| segment.acknowledged_slots.contains(slot))
            && let Some(group) = self.groups.get_mut(&segment.descriptor.id.group)
        {
            group.last_lost_at = group.last_lost_at.max(Some(segment.committed_at));
        }
    }

    /// Lists the group again from `index`, and lowers its watermark to that index.
    pub fn rewind_group(&mut self, id: GroupId, index: CommitIndex) {
        if self
            .update_group(id, |group| group.rewind_cursor(index))
            .is_some()
        {
            self.generation += 1;
            self.signals.needs_listing = true;
        }
    }

    /// Ends the repair of a segment that is now stored durably, or is no longer live.
    pub fn remove_pending(&mut self, segment: SegmentId) {
        let Some(repair) = self.pending.remove(&segment) else {
            return;
        };
        self.pending_bytes -= repair.size;
        self.unrecoverable.remove(&segment);
        self.newly_parked.remove(&segment);
        match repair.failure {
            Some(_) => self.parked_count -= 1,
            None => self.signal_room(),
        }
        let key = (repair.committed_at, segment);
        self.update_group(segment.group, |group| group.pending.remove(&key));
    }

    /// Cancels the repair of `segment` without raising the watermark. The next listing starts it
    /// again if the index still has the segment.
    pub fn relist_segment(&mut self, segment: SegmentId) {
        if let Some(repair) = self.pending.get(&segment) {
            self.rewind_group(segment.group, get_index_before(repair.committed_at));
            self.remove_pending(segment);
        }
    }

    pub fn record_source_failure(&mut self, segment: SegmentId) {
        if let Some(repair) = self.pending.get_mut(&segment) {
            repair.has_source_failure = true;
        }
    }

    /// Parks or defers a segment after a failed repair.
    pub fn record_failure(&mut self, segment: SegmentId, failure: RepairFailure) {
        let Some(repair) = self.pending.get_mut(&segment) else {
            return;
        };
        self.awaited_segments.remove(&segment);
        if repair.failure.is_none() && self.parked_count >= self.limits.parked_count {
            let (floor, size) = (get_index_before(repair.committed_at), repair.size);
            return self.defer_segment(segment, floor, size, failure);
        }
        if repair.failure.replace(failure).is_none() {
            self.parked_count += 1;
            self.newly_parked.insert(segment);
            self.signals.needs_verdicts = true;
            self.signal_room();
        }
        match failure {
            RepairFailure::Unrecoverable => self.unrecoverable.insert(segment),
            RepairFailure::Other => self.unrecoverable.remove(&segment),
        };
    }

    /// Stops counting the failed segments of a group as unrecoverable, until they fail again.
    pub fn reset_failures(&mut self, id: GroupId) {
        let Some(group) = self.groups.get_mut(&id) else {
            return;
        };
        group.reset_failures();
        for (_, segment) in &group.pending {
            self.unrecoverable.remove(segment);
        }
        self.signals.needs_listing = true;
    }

    /// Makes `awaits_outcome` true for each of `segments` while it is pending, until its next
    /// failure. Replaces the previous call's segments.
    pub fn expect_outcomes(&mut self, segments: BTreeSet<SegmentId>) {
        self.awaited_segments = segments;
    }

    pub fn awaits_outcome(&self, segment: SegmentId) -> bool {
        self.awaited_segments.contains(&segment) && self.pending.contains_key(&segment)
    }

    fn defer_segment(
        &mut self,
        segment: SegmentId,
        floor: CommitIndex,
        size: u64,
        failure: RepairFailure,
    ) {
        self.update_group(segment.group, |group| {
            group.deferred_floor = Some(group.deferred_floor.map_or(floor, |old| old.min(floor)));
            group.deferred.count += 1;
            group.deferred.bytes += size;
            group.deferred_digest = group.deferred_digest.add_segment(segment);
            group.deferred_unrecoverable_count +=
                u64::from(failure == RepairFailure::Unrecoverable);
        });
        self.remove_pending(segment);
        self.has_deferred_since_listing = true;
        self.signals.has_deferred = true;
    }

    /// Starts another pass over the deferred segments of each group whose last pass has ended.
    /// Returns whether any group had deferred segments.
    pub fn retry_deferred(&mut self) -> bool {
        let mut has_deferred = false;
        for group in self
            .groups
            .values_mut()
            .filter(|group| group.deferred_floor.is_some())
        {
            has_deferred = true;
            if group.check_pass_end(|id| self.pending[&id].failure.is_none()) {
                group.rewind_to_deferred();
                self.generation += 1;
                self.signals.needs_listing = true;
            }
        }
        has_deferred
    }

    pub fn get_unrecoverable_segments(&self) -> BTreeSet<SegmentId> {
        self.unrecoverable.clone()
    }

    /// Returns the segments whose repairs have failed for the first time since the last call.
    pub fn take_newly_parked(&mut self) -> Vec<SegmentId> {
        std::mem::take(&mut self.newly_parked).into_iter().collect()
    }

    /// Starts a verdict round. Returns, in rotation, segments that were pending for a whole round.
    pub fn plan_verdict_round(&mut self) -> Vec<SegmentId> {
        self.verdict_round += 1;
        let start = self.last_checked_segment.map_or(Unbounded, Excluded);
        let segments: Vec<SegmentId> = (self.pending.range((start, Unbounded)))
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

    fn add_pending(&mut self, segment: LiveSegment, start: impl FnOnce(LiveSegment) -> Handle) {
        let id = segment.descriptor.id;
        let Some(slot) = self.slot.filter(|_| !self.pending.contains_key(&id)) else {
            return;
        };
        let key = (segment.committed_at, id);
        if self
            .update_group(id.group, |group| group.pending.insert(key))
            .is_none()
        {
            return;
        }
        self.record_loss(&segment);
        let repair = PendingRepair {
            committed_at: segment.committed_at,
            size: segment.descriptor.geometry.get_projection_size(slot) as u64,
            failure: None,
            has_source_failure: false,
            admitted_in_round: self.verdict_round,
            _handle: start(segment),
        };
        self.signals.needs_verdicts |= self.pending.is_empty();
        self.pending_bytes += repair.size;
        self.pending.insert(id, repair);
    }

    /// Applies `update` if the group is owned, and signals what the catalog must learn at once.
    fn update_group<T>(
        &mut self,
        id: GroupId,
        update: impl FnOnce(&mut GroupState) -> T,
    ) -> Option<T> {
        let group = self.groups.get_mut(&id)?;
        let get_milestones = |group: &GroupState| {
            let is_rebuilt = group.get_watermark() >= group.epoch;
            (group.is_reconciled, is_rebuilt, group.is_complete())
        };
        let (old_milestones, old_watermark) = (get_milestones(group), group.get_watermark());
        let result = update(group);
        if group.is_complete() {
            group.last_lost_at = None;
        }
        let is_lowered = group.get_watermark() < old_watermark;
        self.signals.needs_checkpoint |= is_lowered;
        self.signals.needs_report |= is_lowered || get_milestones(group) != old_milestones;
        Some(result)
    }

    /// Called after the number of active segments decreased by one.
    fn signal_room(&mut self) {
        let limits = [self.limits.active_count, self.limits.get_urgent_limit()];
        self.signals.needs_listing |= limits.contains(&(self.count_active() + 1));
    }

    fn count_active(&self) -> usize {
        self.pending.len() - self.parked_count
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

    pub fn has_listed_all_groups(&self) -> bool {
        self.groups.values().all(|group| !group.is_behind)
    }

    /// Whether listing at full speed would only find more segments that cannot be kept.
    pub fn is_deferring(&self) -> bool {
        self.has_deferred_since_listing
    }

    pub fn get_watermark(&self, group: GroupId) -> Option<CommitIndex> {
        self.groups.get(&group).map(GroupState::get_watermark)
    }

    pub fn list_owned_groups(&self) -> impl Iterator<Item = GroupProgress> {
        self.groups.iter().map(|(id, group)| GroupProgress {
            group: *id,
            epoch: group.epoch,
            complete_through: group.get_watermark(),
        })
    }

    /// Yields the groups that may be reported (I14).
    pub fn list_reconciled_groups(&self) -> impl Iterator<Item = GroupProgress> {
        (self.list_owned_groups()).filter(|progress| self.groups[&progress.group].is_reconciled)
    }

    /// Returns the pending and unrecoverable totals. The other fields are 0.
    pub fn summarize_backlog(&self) -> RepairProgress {
        let mut progress = RepairProgress {
            pending_count: self.pending.len() as u64,
            pending_bytes: self.pending_bytes,
            unrecoverable_count: self.unrecoverable.len() as u64,
            ..RepairProgress::default()
        };
        for group in self.groups.values() {
            progress.pending_count += group.unlisted.count + group.deferred.count;
            progress.pending_bytes += group.unlisted.bytes + group.deferred.bytes;
            progress.unrecoverable_count += group.estimate_unrecoverable_count();
        }
        progress
    }

    pub fn sample_unrecoverable_segments(&self) -> Vec<SegmentId> {
        let segments = self.unrecoverable.iter().copied();
        segments.take(MAX_REPORTED_SEGMENT_COUNT).collect()
    }

    /// Returns those of `sample_unrecoverable_segments` whose helpers were only unreachable.
    pub fn sample_unattempted_segments(&self) -> Vec<SegmentId> {
        let mut segments = self.sample_unrecoverable_segments();
        segments.retain(|id| (self.pending.get(id)).is_some_and(|it| !it.has_source_failure));
        segments
    }
}
