//! Names the objects that have a segment which is not known to be readable.

use super::Monitor;
use super::coverage::{GroupBounds, Interval, Readability, find_evidence, scan_intervals};
use coravel_catalog_state::{StateError, StateMachine, StateResult, View};
use coravel_protocol::query::LiveSegment;
use coravel_protocol::status::{
    AffectedObject, AffectedObjectCursor, AffectedObjectPage, UnverifiedSegment,
};
use coravel_types::GroupId;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Instant;

/// A page of affected objects ends after about this many rows.
const PAGE_ROW_LIMIT: usize = 4096;
/// The status names this many affected objects, if it finds them within so many index rows.
const MAX_NAMED_OBJECT_COUNT: usize = 16;
const MAX_NAMING_ROW_COUNT: usize = 1024;

impl Monitor {
    /// Lists each object or upload that has an unrecoverable or unverified segment once. A page may
    /// be empty without being the last.
    pub fn list_affected_objects(
        &mut self,
        machine: &StateMachine,
        start: AffectedObjectCursor,
        now: Instant,
    ) -> Result<AffectedObjectPage, StateError> {
        let view = self.refresh_observations(machine, now);
        let groups = self.compute_group_bounds(&view);
        let mut search = Search::new(self, &view, &groups);
        let next_cursor = search.find_objects(start, PAGE_ROW_LIMIT)?;
        let unverified_segments = search.objects.iter().map(|found| {
            let is_unverified = found.readability == Readability::Unverified;
            Vec::from_iter(
                is_unverified.then(|| UnverifiedSegment::new(found.segment.descriptor.id)),
            )
        });
        let offering_nodes = self
            .nodes
            .iter()
            .filter(|(_, node)| node.has_offered_groups());
        Ok(AffectedObjectPage {
            unverified_segments: unverified_segments.collect(),
            objects: search
                .objects
                .into_iter()
                .map(|found| found.object)
                .collect(),
            next_cursor,
            offering_nodes: offering_nodes.map(|(&id, _)| id).collect(),
            nodes_with_unnamed_failures: Vec::new(),
        })
    }

    /// Returns some of the objects that are unrecoverable, or whose repair has had a source failure.
    pub(super) fn sample_unrecoverable_objects(
        &self,
        view: &View,
        groups: &[GroupBounds],
    ) -> StateResult<Vec<AffectedObject>> {
        let mut search = Search::new(self, view, groups);
        search.find_objects(AffectedObjectCursor::default(), MAX_NAMING_ROW_COUNT)?;
        let objects = search.objects.into_iter().filter(|object| {
            object.readability == Readability::Unrecoverable || object.has_source_failure
        });
        Ok(objects
            .map(|found| found.object)
            .take(MAX_NAMED_OBJECT_COUNT)
            .collect())
    }
}

struct FoundObject {
    object: AffectedObject,
    /// The first one that is not known to be readable.
    segment: LiveSegment,
    /// Of the worst segment.
    readability: Readability,
    has_source_failure: bool,
}

/// The state of one page of affected objects.
struct Search<'a> {
    monitor: &'a Monitor,
    view: &'a View,
    groups: &'a [GroupBounds],
    /// The intervals of each group that may have an affected segment.
    intervals: BTreeMap<GroupId, Rc<[Interval]>>,
    objects: Vec<FoundObject>,
    row_count: usize,
}

impl<'a> Search<'a> {
    fn new(monitor: &'a Monitor, view: &'a View, groups: &'a [GroupBounds]) -> Self {
        Self {
            monitor,
            view,
            groups,
            intervals: BTreeMap::new(),
            objects: Vec::new(),
            row_count: 0,
        }
    }

    /// Returns where the next page starts.
    fn find_objects(
        &mut self,
        start: AffectedObjectCursor,
        row_limit: usize,
    ) -> StateResult<Option<AffectedObjectCursor>> {
        let mut first_index = Some(start.index);
        let groups = (0..=u16::MAX).map(GroupId).take(self.groups.len());
        for group in groups.skip(start.group.0.into()) {
            let intervals = self.list_intervals(group)?;
            let index = first_index.take().unwrap_or_default();
            let mut cursor = intervals.first().map(|_| index);
            while let Some(index) = cursor {
                if self.row_count >= row_limit {
                    return Ok(Some(AffectedObjectCursor { group, index }));
                }
                let page = scan_intervals(self.view, group, &intervals, index)?;
                self.row_count += page.row_count;
                for (segment, evidence) in page.segments {
                    if evidence.get_readability() != Readability::Readable {
                        let object = self.find_object(segment)?;
                        self.objects.extend(object);
                    }
                }
                cursor = page.next_cursor;
            }
        }
        Ok(None)
    }

    fn list_intervals(&mut self, group: GroupId) -> StateResult<Rc<[Interval]>> {
        let summary = self.view.state.groups.get(group);
        let bounds = self.groups[usize::from(group.0)];
        if summary.live_count == 0 || bounds.proves_readability(summary.last_live_at) {
            return Ok(Rc::default());
        } else if let Some(intervals) = self.intervals.get(&group) {
            return Ok(intervals.clone());
        }
        let coverage = self.monitor.build_group_coverage(self.view, group);
        let mut intervals = coverage.list_intervals(self.view)?;
        intervals.retain(|interval| interval.evidence.get_readability() != Readability::Readable);
        Ok(self
            .intervals
            .entry(group)
            .or_insert(intervals.into())
            .clone())
    }

    /// Returns the object of `segment` if that is its first affected segment, which lists each
    /// object once without remembering the earlier pages.
    fn find_object(&mut self, segment: LiveSegment) -> StateResult<Option<FoundObject>> {
        let (view, id) = (self.view, segment.descriptor.id);
        let (mut readability, mut has_source_failure) = (Readability::Readable, false);
        for sibling in view.list_sibling_segments(id)? {
            let sibling = sibling?;
            self.row_count += 1;
            let intervals = self.list_intervals(sibling.descriptor.id.group)?;
            let Some(evidence) = find_evidence(&intervals, &sibling)
                .filter(|evidence| evidence.get_readability() != Readability::Readable)
            else {
                continue;
            };
            if readability == Readability::Readable && sibling.descriptor.id != id {
                return Ok(None);
            }
            readability = readability.max(evidence.get_readability());
            has_source_failure |= evidence.has_source_failure;
            if readability == Readability::Unrecoverable {
                break;
            }
        }
        let object = view.find_object_name(id)?;
        Ok(object
            .filter(|_| readability != Readability::Readable)
            .map(|object| FoundObject {
                object,
                segment,
                readability,
                has_source_failure,
            }))
    }
}
