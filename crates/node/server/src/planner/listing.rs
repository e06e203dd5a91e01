//! Plans the queries of the index, and applies their results to the records.

use super::group::GroupState;
use super::record::{Backlog, GapState, Schedule};
use super::{PendingRepair, Planner};
use coravel_protocol::gaps::{CopyState, IndexPosition};
use coravel_protocol::query::{
    GroupChanges, GroupPage, IndexCursor, IndexEntry, ListGroupChanges, LiveSegment,
};
use coravel_types::{CommitIndex, GroupId, SegmentId, Slot};
use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

/// A listing of a backlog names only as many groups as give each this many entries, so that a
/// batch finds consecutive segments of one group.
const CATCH_UP_DEPTH: u64 = coravel_chain::MAX_BATCH_ITEM_COUNT as u64;
/// Applies to a group whose backlog is small or unknown.
const MIN_CATCH_UP_DEPTH: u64 = 16;
/// On a slow disk, a group of small segments gets up to this many entries to reach that size. Its
/// batches are then full, and share one frame of the store's index (journal/hard-disks.md).
const SLOW_DISK_DEPTH: u64 = 1024;
const SLOW_DISK_LISTING_SIZE: u64 = 80 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ListingScope {
    /// Extends the record of every group.
    AllGroups,
    /// Extends the records that are behind.
    GroupsBehind,
    /// Fetches the segments of due gaps, if the window has capacity.
    DueGaps,
    /// The same for the gaps whose retry is due.
    FailedGaps,
}

/// A query, and the planner's generation when it was planned. One is in flight at a time.
#[derive(Clone, Debug)]
pub struct Listing {
    pub query: ListGroupChanges,
    pub slot: Slot,
    scope: ListingScope,
    generation: u64,
}

impl<Handle> Planner<Handle> {
    /// Returns the next query, or `None` if no group is in `scope`.
    pub fn plan_listing(&mut self, scope: ListingScope) -> Option<Listing> {
        let slot = self.slot?;
        let has_capacity = self.has_capacity();
        let has_urgent_capacity = self.count_active() < self.limits.get_urgent_limit();
        let has_new_group = self.groups.values().any(|group| !group.is_reconciled);
        // Returns where the group's page starts, and the size of its backlog if it has one.
        let find_start = |id: &GroupId, group: &GroupState| {
            let find_gap = |schedule| {
                let start = group.record.find_first(schedule)?.get_previous_index();
                let is_listable = group.role.is_owner && start < group.listed_through;
                is_listable.then_some((start, Some(group.record.get_size())))
            };
            let is_urgent = has_urgent_capacity && self.urgent_groups.contains(id);
            match scope {
                ListingScope::DueGaps if has_capacity || is_urgent => find_gap(Schedule::Due),
                ListingScope::FailedGaps if has_capacity => find_gap(Schedule::RetryDue),
                ListingScope::DueGaps | ListingScope::FailedGaps => None,
                _ if !group.is_reconciled => Some((group.listed_through, None)),
                _ if group.is_behind => {
                    (!has_new_group).then_some((group.listed_through, Some(group.unlisted)))
                }
                _ => (scope == ListingScope::AllGroups && group.follows_index())
                    .then_some((group.listed_through, None)),
            }
        };
        let last_group = &mut self.last_listed_groups[match scope {
            ListingScope::AllGroups | ListingScope::GroupsBehind => 0,
            ListingScope::DueGaps => 1,
            ListingScope::FailedGaps => 2,
        }];
        let later_groups = self.groups.range((Excluded(*last_group), Unbounded));
        let (mut cursors, mut free_count) = (Vec::new(), self.limits.page_size as u64);
        for (id, group) in later_groups.chain(self.groups.range(..=*last_group)) {
            let Some((complete_through, backlog)) = find_start(id, group) else {
                continue;
            };
            // The catalog divides a page equally between the groups that have entries.
            match backlog {
                Some(_) if free_count == 0 => continue,
                Some(backlog) => {
                    let depth = compute_depth(backlog, self.is_disk_slow);
                    (free_count, *last_group) = (free_count.saturating_sub(depth), *id);
                }
                None => {}
            }
            let partial = None;
            cursors.push((
                *id,
                IndexCursor {
                    complete_through,
                    partial,
                },
            ));
        }
        if cursors.is_empty() {
            return None;
        }
        self.concurrent_losses = Some(BTreeMap::new());
        Some(Listing {
            query: ListGroupChanges {
                incarnation: self.map_version.incarnation,
                cursors,
                max_count: self.limits.page_size as u32,
            },
            slot,
            scope,
            generation: self.generation,
        })
    }

    /// A node with a slow disk lists more consecutive segments of each group.
    pub fn set_disk_slow(&mut self, is_disk_slow: bool) {
        self.is_disk_slow = is_disk_slow;
    }

    /// Ends the listing in flight without a result.
    pub fn cancel_listing(&mut self) {
        self.concurrent_losses = None;
    }

    /// Applies the response to `listing`, in which each page counts through its last whole commit.
    /// `missing` has its live segments that are not stored.
    pub fn apply_listing(
        &mut self,
        listing: &Listing,
        changes: &GroupChanges,
        mut missing: BTreeMap<SegmentId, CopyState>,
        mut start_repair: impl FnMut(LiveSegment) -> Handle,
    ) {
        let concurrent_losses = self.concurrent_losses.take();
        // A response of another incarnation has no pages, which does not mean "no entries".
        if listing.generation != self.generation
            || changes.position.incarnation != listing.query.incarnation
        {
            return;
        }
        missing.extend(concurrent_losses.into_iter().flatten());
        let pages = BTreeMap::from_iter(changes.pages.iter().map(|page| (page.group, page)));
        for &(id, cursor) in &listing.query.cursors {
            let page = pages.get(&id).copied();
            let group = &self.groups[&id];
            let extends_record = cursor.complete_through == group.listed_through;
            let mut end = page.map_or(changes.position.index, |page| {
                page.next_cursor.complete_through
            });
            if !extends_record {
                end = end.min(group.listed_through);
            } else if !group.role.is_owner {
                end = end.min(group.role.epoch);
            }
            let segments = list_live_segments(page, end);
            if cursor.complete_through < end {
                let span = [cursor.complete_through, end];
                self.record_segments(listing, id, span, &segments, &missing, &mut start_repair);
            }
            let is_complete = self.update_group(id, |group| {
                if extends_record {
                    group.advance_listing(page, end, segments.len() as u64, changes.position.index);
                }
                group.is_complete()
            });
            self.signals.needs_report |= page.is_some() && is_complete == Some(true);
        }
    }

    /// Makes the record exact for `segments`, which are the live ones after the first index of
    /// `span` and through the second. Starts the repairs for which the window has capacity.
    fn record_segments(
        &mut self,
        listing: &Listing,
        id: GroupId,
        span: [CommitIndex; 2],
        segments: &[LiveSegment],
        missing: &BTreeMap<SegmentId, CopyState>,
        start_repair: &mut impl FnMut(LiveSegment) -> Handle,
    ) {
        let (group, slot) = (&self.groups[&id], listing.slot);
        let [start, end] = span.map(IndexPosition::from_commit_end);
        let admits_retries = listing.scope == ListingScope::FailedGaps;
        let first_due = group.record.find_first(Schedule::Due);
        let mut free_count = self
            .get_window_limit(id)
            .saturating_sub(self.count_active());
        // Repairs start in index order.
        if !group.role.is_owner
            || (!admits_retries && first_due.is_some_and(|position| position < start))
        {
            free_count = 0;
        }
        let get_size =
            |segment: &LiveSegment| segment.descriptor.geometry.get_projection_size(slot);
        let live = Vec::from_iter(segments.iter().map(|segment| {
            (
                IndexPosition::from_segment(segment),
                get_size(segment) as u64,
            )
        }));
        let (mut admitted, mut last_lost_at) = (Vec::new(), CommitIndex(0));
        let get_state = |index: usize, old_state: Option<GapState>| {
            let segment = segments[index];
            let segment_id = segment.descriptor.id;
            let old_state = old_state.filter(|state| match state.schedule {
                Schedule::Pending(pending) => pending == segment_id,
                _ => true,
            });
            if old_state.is_some_and(|state| state.schedule == Schedule::Pending(segment_id)) {
                return old_state;
            }
            let copy = *missing.get(&segment_id)?;
            let mut state = old_state.unwrap_or(GapState::new(copy));
            // The store's index does not distinguish the states of a copy with a damage mark.
            if copy != CopyState::Suspect || state.copy == CopyState::Absent {
                state.copy = copy;
            }
            if segment.acknowledged_slots.contains(slot) {
                last_lost_at = segment.committed_at;
            }
            let is_due = state.schedule == Schedule::Due
                || (state.schedule == Schedule::RetryDue && admits_retries);
            if is_due && admitted.len() < free_count {
                admitted.push(segment);
                state.schedule = Schedule::Pending(segment_id);
            }
            Some(state)
        };
        let old_gaps = self.update_group(id, |group| {
            let is_listed_beyond = span[1] < group.listed_through;
            group
                .record
                .replace_span(start..end, is_listed_beyond, &live, get_state)
        });
        self.update_group(id, |group| {
            group.last_lost_at = group.last_lost_at.max(last_lost_at)
        });
        for gap in old_gaps.into_iter().flatten() {
            if let Schedule::Pending(segment) = gap.state.schedule
                && gap.start >= start
                && live
                    .binary_search_by_key(&gap.start, |entry| entry.0)
                    .is_err()
            {
                self.cancel_repair(segment);
            }
        }
        for segment in admitted {
            self.add_pending(segment, &mut *start_repair);
        }
    }

    /// The record must have the segment's gap as `Schedule::Pending`.
    pub(super) fn add_pending(
        &mut self,
        segment: LiveSegment,
        start_repair: impl FnOnce(LiveSegment) -> Handle,
    ) {
        // A catalog that has lost commits can commit the segment again at another index.
        self.remove_pending(segment.descriptor.id);
        let repair = PendingRepair {
            position: IndexPosition::from_segment(&segment),
            is_parked: false,
            admitted_in_round: self.verdict_round,
            _handle: start_repair(segment),
        };
        self.signals.needs_verdicts |= self.pending.is_empty();
        self.pending.insert(segment.descriptor.id, repair);
    }
}

/// Returns the entries of a page that a group with `backlog` is to get.
fn compute_depth(backlog: Backlog, is_disk_slow: bool) -> u64 {
    let max_depth = if is_disk_slow {
        let mean_size = backlog.bytes / backlog.count.max(1);
        (SLOW_DISK_LISTING_SIZE / mean_size.max(1)).clamp(CATCH_UP_DEPTH, SLOW_DISK_DEPTH)
    } else {
        CATCH_UP_DEPTH
    };
    backlog.count.clamp(MIN_CATCH_UP_DEPTH, max_depth)
}

/// Returns the live segments of `page` through `end`, in the order of their positions.
fn list_live_segments(page: Option<&GroupPage>, end: CommitIndex) -> Vec<LiveSegment> {
    let entries = page.into_iter().flat_map(|page| &page.entries);
    let mut segments = Vec::from_iter(entries.filter_map(|entry| match *entry {
        IndexEntry::Live(segment) if segment.committed_at <= end => Some(segment),
        _ => None,
    }));
    segments.sort_by_key(IndexPosition::from_segment);
    segments.dedup_by_key(|segment| IndexPosition::from_segment(segment));
    segments
}

#[test]
fn slow_disk_lists_only_small_segments_more_deeply() {
    let compute_depths = |count, size| {
        let bytes = count * size;
        [false, true].map(|is_disk_slow| compute_depth(Backlog { count, bytes }, is_disk_slow))
    };
    assert_eq!(compute_depths(400_000, 77_000), [256, 1024]);
    assert_eq!(compute_depths(400_000, 160 << 10), [256, 512]);
    assert_eq!(compute_depths(8000, 4 << 20), [256, 256]);
    assert_eq!(compute_depths(300, 77_000), [256, 300]);
    assert_eq!(compute_depths(0, 0), [16, 16]);
}
