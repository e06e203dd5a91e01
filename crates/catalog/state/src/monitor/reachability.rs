//! Counts live segments by their reachable projections, and names the objects that have too few.

use super::Monitor;
use super::coverage::{GroupBounds, GroupCoverage, RepairFailure};
use super::node_state::NodeObservation;
use crate::error::{StateError, StateResult};
use crate::machine::{StateMachine, View};
use coravel_protocol::query::{IndexCursor, LiveSegment};
use coravel_protocol::status::{
    AffectedObject, AffectedObjectCursor, AffectedObjectPage, GapSummary, UnconfirmedSegment,
};
use coravel_types::{CommitIndex, GroupId, ROW_COUNT, SLOT_COUNT, SegmentId, Slot};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

/// The index rows that one status request reads for groups that may have an unreadable segment,
/// and for all others. The remaining groups count at their lower bound.
const CRITICAL_ROW_LIMIT: usize = 4096;
const ROUTINE_ROW_LIMIT: usize = 512;
/// A page of affected objects ends after about this many rows.
const PAGE_ROW_LIMIT: usize = 4096;
const ROWS_PER_SCAN: usize = 64;
/// Bounds the size of a page. An object beyond it is listed without a confirmation.
const MAX_UNCONFIRMED_COUNT: usize = 32_768;

/// Element `n` is the number of live segments with `n` reachable projections.
pub(super) type SegmentCounts = [u64; SLOT_COUNT + 1];

pub(super) fn count_unreadable_segments(counts: &SegmentCounts) -> u64 {
    counts[..ROW_COUNT].iter().sum()
}

impl Monitor {
    /// Never counts a segment at more projections than the nodes' reports show.
    pub(super) fn count_segments(
        &self,
        view: &View,
        groups: &[GroupBounds],
    ) -> StateResult<SegmentCounts> {
        let mut counts = SegmentCounts::default();
        let (mut critical_budget, mut routine_budget) = (CRITICAL_ROW_LIMIT, ROUTINE_ROW_LIMIT);
        for (group, &bounds) in (0..=u16::MAX).map(GroupId).zip(groups) {
            let summary = view.state.groups.get(group);
            let min_count = bounds.get_min_reachable_count(summary.last_live_at);
            let is_critical = min_count < ROW_COUNT;
            let budget = match is_critical {
                true => &mut critical_budget,
                false => &mut routine_budget,
            };
            let is_uniform = !is_critical && min_count == usize::from(bounds.current_count);
            let group_counts = match is_uniform || summary.live_count == 0 || *budget == 0 {
                true => None,
                false => self.count_group_segments(view, group, bounds, is_critical, budget)?,
            };
            let mut group_counts = group_counts.unwrap_or_else(|| {
                let mut count = min_count;
                if is_critical && summary.live_count > 0 {
                    let coverage = self.build_group_coverage(view, group);
                    count = count.max(coverage.estimate_reachable_count(summary.last_live_at));
                }
                let mut counts = SegmentCounts::default();
                counts[count] = summary.live_count;
                counts
            });
            if count_unreadable_segments(&group_counts) > 0
                && let Some(other) = self.count_by_gaps(view, group)
                && count_unreadable_segments(&other) < count_unreadable_segments(&group_counts)
            {
                group_counts = other;
            }
            (counts.iter_mut().zip(group_counts)).for_each(|(sum, addend)| *sum += addend);
        }
        Ok(counts)
    }

    /// Returns the best lower bound that the owners' summaries of their missing segments give.
    fn count_by_gaps(&self, view: &View, group: GroupId) -> Option<SegmentCounts> {
        let gaps = Slot::ALL.into_iter().filter_map(|slot| {
            let owner = view.state.map.get_assignment(group, slot)?.owner;
            self.nodes.get(&owner)?.summarize_gaps(group)
        });
        let mut gaps = Vec::from_iter(gaps);
        gaps.sort_by_key(|it| it.missing.count);
        let summary = view.state.groups.get(group);
        // One owner may not have acknowledged a segment that it has yet to list.
        let count_holders = |gaps: &[GapSummary]| {
            let is_unlisted = (gaps.iter()).any(|it| it.listed_through < summary.last_live_at);
            Some(gaps.len() - usize::from(is_unlisted)).filter(|&count| count >= ROW_COUNT)
        };
        // Owners that lack the same set of segments, as after a restore, hold all the others.
        let equal_set_bounds = gaps.iter().filter_map(|candidate| {
            let mut equal = gaps.clone();
            equal.retain(|it| it.missing == candidate.missing);
            Some((candidate.missing.count, count_holders(&equal)?))
        });
        // An unreadable segment is in more gaps than the owners have projections to spare.
        let size_bounds = (ROW_COUNT..=gaps.len()).filter_map(|owner_count| {
            let smallest = &gaps[..owner_count];
            let spare_count = (count_holders(smallest)? - ROW_COUNT) as u64;
            let sizes = smallest.iter().map(|it| it.missing.count);
            Some((
                sizes.fold(0, u64::saturating_add) / (spare_count + 1),
                ROW_COUNT,
            ))
        });
        let (unreadable_count, holder_count) =
            (equal_set_bounds.chain(size_bounds)).min_by_key(|&(count, _)| count)?;
        let mut counts = SegmentCounts::default();
        counts[0] = unreadable_count.min(summary.live_count);
        counts[holder_count] = summary.live_count - counts[0];
        Some(counts)
    }

    /// Returns `None` if that takes more than `budget` rows.
    fn count_group_segments(
        &self,
        view: &View,
        group: GroupId,
        bounds: GroupBounds,
        is_critical: bool,
        budget: &mut usize,
    ) -> StateResult<Option<SegmentCounts>> {
        *budget -= 1;
        let coverage = self.build_group_coverage(view, group);
        let summary = view.state.groups.get(group);
        let current_count = usize::from(bounds.current_count);
        // Owners that are behind, and previous owners, are worth a whole scan only if they matter.
        let needs_whole_scan = is_critical
            && coverage.count_serving_slots() > current_count
            && summary.live_count <= *budget as u64;
        let complete_through = match needs_whole_scan {
            true => CommitIndex(0),
            false => bounds.listed_through,
        };
        let mut segments = Vec::new();
        if complete_through < summary.last_live_at {
            let cursor = IndexCursor {
                complete_through,
                partial: None,
            };
            let scan = view.scan_live_segments(group, cursor, *budget)?;
            *budget -= scan.row_count;
            if scan.next_cursor.is_some() {
                return Ok(None);
            }
            segments = scan.segments;
        }
        if bounds.has_missing_segments() {
            for id in coverage.list_missing_segments() {
                *budget = budget.saturating_sub(1);
                let segment = view.find_live_segment(id)?;
                segments.extend(segment.filter(|it| it.committed_at <= complete_through));
            }
        }
        let mut counts = SegmentCounts::default();
        let other_count = match is_critical {
            true => current_count.max(coverage.estimate_reachable_count(summary.last_live_at)),
            false => current_count,
        };
        counts[other_count] = summary.live_count.saturating_sub(segments.len() as u64);
        for segment in &segments {
            counts[coverage.count_reachable_projections(segment)] += 1;
        }
        Ok(Some(counts))
    }

    /// Lists each object or upload that has an unrecoverable segment once. A page may be empty
    /// without being the last.
    pub fn list_affected_objects(
        &mut self,
        machine: &StateMachine,
        start: AffectedObjectCursor,
        now: Instant,
    ) -> Result<AffectedObjectPage, StateError> {
        let view = self.refresh_observations(machine, now);
        let groups = self.compute_group_bounds(&view);
        self.read_affected_objects(&view, &groups, start, PAGE_ROW_LIMIT, usize::MAX)
    }

    pub(super) fn read_affected_objects(
        &self,
        view: &View,
        groups: &[GroupBounds],
        start: AffectedObjectCursor,
        row_limit: usize,
        object_limit: usize,
    ) -> StateResult<AffectedObjectPage> {
        let mut search = Search::new(self, view);
        let (mut objects, mut unconfirmed_segments) = (Vec::new(), Vec::new());
        let select_nodes = |predicate: fn(&NodeObservation) -> bool| {
            let nodes = self.nodes.iter().filter(|(_, node)| predicate(node));
            Vec::from_iter(nodes.map(|(&id, _)| id))
        };
        let offering_nodes = select_nodes(NodeObservation::has_offered_groups);
        let nodes_with_unnamed_failures =
            select_nodes(NodeObservation::has_unnamed_unrecoverable_segments);
        let mut index = start.index;
        let remaining_groups = (0..=u16::MAX).map(GroupId).zip(groups);
        for (group, bounds) in remaining_groups.skip(start.group.0.into()) {
            let summary = view.state.groups.get(group);
            let is_critical = bounds.get_min_reachable_count(summary.last_live_at) < ROW_COUNT
                || search.reported_groups.contains(&group);
            let mut cursor = (is_critical && summary.live_count > 0).then_some(index);
            index = IndexCursor::default();
            while let Some(index) = cursor {
                if search.row_count >= row_limit || objects.len() >= object_limit {
                    let next_cursor = Some(AffectedObjectCursor { group, index });
                    return Ok(AffectedObjectPage {
                        objects,
                        next_cursor,
                        unconfirmed_segments,
                        offering_nodes,
                        nodes_with_unnamed_failures,
                    });
                }
                let scan = view.scan_live_segments(group, index, ROWS_PER_SCAN)?;
                search.row_count += scan.row_count;
                for segment in &scan.segments {
                    if let Some(object) = search.find_affected_object(segment)? {
                        objects.push(object);
                        unconfirmed_segments.push(search.list_unconfirmed_siblings(segment)?);
                    }
                }
                cursor = scan.next_cursor;
            }
        }
        Ok(AffectedObjectPage {
            objects,
            next_cursor: None,
            unconfirmed_segments,
            offering_nodes,
            nodes_with_unnamed_failures,
        })
    }
}

/// The state of one page of affected objects.
struct Search<'a> {
    monitor: &'a Monitor,
    view: &'a View,
    /// Segments whose repair found fewer than four usable helpers.
    reported_segments: BTreeMap<SegmentId, RepairFailure>,
    reported_groups: BTreeSet<GroupId>,
    coverages: BTreeMap<GroupId, GroupCoverage>,
    row_count: usize,
    unconfirmed_count: usize,
}

impl<'a> Search<'a> {
    fn new(monitor: &'a Monitor, view: &'a View) -> Self {
        let mut reported_segments = BTreeMap::new();
        for report in monitor.nodes.values().flat_map(|node| &node.report) {
            for &id in &report.unrecoverable_segments {
                let failure = match report.unattempted_segments.contains(&id) {
                    true => RepairFailure::HelpersUnreachable,
                    false => RepairFailure::SourceFailed,
                };
                let strongest = reported_segments.entry(id).or_insert(failure);
                *strongest = failure.max(*strongest);
            }
        }
        Self {
            monitor,
            view,
            reported_groups: reported_segments.keys().map(|id| id.group).collect(),
            reported_segments,
            coverages: BTreeMap::new(),
            row_count: 0,
            unconfirmed_count: 0,
        }
    }

    fn is_unrecoverable(&mut self, segment: &LiveSegment) -> bool {
        let id = segment.descriptor.id;
        let coverage = (self.coverages.entry(id.group))
            .or_insert_with(|| self.monitor.build_group_coverage(self.view, id.group));
        coverage.count_reachable_projections(segment) < ROW_COUNT
            || self.reported_segments.contains_key(&id)
    }

    /// Returns the unrecoverable segments of the object of `segment`, or none if one of them is
    /// known to be.
    fn list_unconfirmed_siblings(
        &mut self,
        segment: &LiveSegment,
    ) -> StateResult<Vec<UnconfirmedSegment>> {
        let (view, mut segments) = (self.view, Vec::new());
        for sibling in view.list_sibling_segments(segment.descriptor.id)? {
            let sibling = sibling?;
            self.row_count += 1;
            if !self.is_unrecoverable(&sibling) {
                continue;
            }
            let id = sibling.descriptor.id;
            let failure = self.reported_segments.get(&id).copied();
            let unconfirmed = (self.coverages[&id.group].list_possible_sources(&sibling, failure))
                .filter(|_| self.unconfirmed_count + segments.len() < MAX_UNCONFIRMED_COUNT);
            match unconfirmed {
                Some(unconfirmed) => segments.push(unconfirmed),
                None => return Ok(Vec::new()),
            }
        }
        self.unconfirmed_count += segments.len();
        Ok(segments)
    }

    /// Returns the object of `segment` if that is its first unrecoverable segment, which lists
    /// each object once without remembering the earlier pages.
    fn find_affected_object(
        &mut self,
        segment: &LiveSegment,
    ) -> StateResult<Option<AffectedObject>> {
        if !self.is_unrecoverable(segment) {
            return Ok(None);
        }
        let (view, id) = (self.view, segment.descriptor.id);
        for sibling in view.list_sibling_segments(id)? {
            let sibling = sibling?;
            self.row_count += 1;
            if sibling.descriptor.id == id {
                return view.find_object_name(id);
            } else if self.is_unrecoverable(&sibling) {
                break;
            }
        }
        Ok(None)
    }
}
