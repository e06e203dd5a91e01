//! Intersects the records of a placement group's sources, to find which segments are readable.

use super::Monitor;
use super::node_gaps::{GroupRecord, NamedGap};
use super::node_state::NodeObservation;
use coravel_catalog_state::{StateResult, View};
use coravel_protocol::gaps::{CopyState, IndexPosition};
use coravel_protocol::query::{IndexCursor, LiveSegment};
use coravel_types::{
    Assignment, CommitIndex, GroupId, NodeId, ROW_COUNT, SLOT_COUNT, Slot, SlotSet, WRITE_QUORUM,
};
use std::collections::BTreeMap;
use std::ops::Range;

const NEVER: CommitIndex = CommitIndex(u64::MAX);
const ROWS_PER_SCAN: usize = 64;
/// A revocation is refused if a group has more rows than this that need a check.
const MAX_SHORTAGE_ROW_COUNT: usize = 1024;

/// The worse one is greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Readability {
    /// Four slots have intact projections on nodes that are up.
    Readable,
    /// Neither of the others is known.
    Unverified,
    Unrecoverable,
}

/// What a source or a slot has of a segment. The more useful one is greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Holding {
    Absent,
    Damaged,
    Suspect,
    /// The node has yet to list the segment.
    Unknown,
    /// `Stored` if the slot has acknowledged the segment, and otherwise `Unknown`.
    IfAcknowledged,
    Undurable,
    Stored,
}

impl From<CopyState> for Holding {
    fn from(copy: CopyState) -> Self {
        match copy {
            CopyState::Absent => Self::Absent,
            CopyState::Suspect => Self::Suspect,
            CopyState::Damaged => Self::Damaged,
            CopyState::Undurable => Self::Undurable,
        }
    }
}

/// What all slots have of a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Evidence {
    holdings: [Holding; SLOT_COUNT],
    pub has_source_failure: bool,
    /// Whether a repair with a source failure has tested every combination of its sources.
    has_conclusive_failure: bool,
}

impl Evidence {
    fn select_slots(self, predicate: impl Fn(Holding) -> bool) -> SlotSet {
        let slots = Slot::ALL.into_iter();
        slots
            .filter(|slot| predicate(self.holdings[slot.to_index()]))
            .collect()
    }

    fn count_slots(self, predicate: impl Fn(Holding) -> bool) -> usize {
        self.holdings
            .into_iter()
            .filter(|&holding| predicate(holding))
            .count()
    }

    /// Returns whether the results are the same for all segments, whoever acknowledged them.
    pub fn is_exact(self) -> bool {
        !self.holdings.contains(&Holding::IfAcknowledged)
    }

    fn apply_acknowledgements(mut self, slots: SlotSet) -> Self {
        for (slot, holding) in Slot::ALL.into_iter().zip(&mut self.holdings) {
            if *holding == Holding::IfAcknowledged {
                *holding = if slots.contains(slot) {
                    Holding::Stored
                } else {
                    Holding::Unknown
                };
            }
        }
        self
    }

    /// Returns a lower bound. All but one of the slots acknowledge each commit.
    pub fn count_reachable_projections(self) -> usize {
        let unlisted_count = self.count_slots(|holding| holding == Holding::IfAcknowledged);
        self.count_slots(|holding| holding >= Holding::Undurable)
            + unlisted_count.saturating_sub(SLOT_COUNT - WRITE_QUORUM)
    }

    /// Returns whether the segment stays unrecoverable even if all `unreported_slots` have it.
    pub fn is_permanently_lost(self, unreported_slots: SlotSet) -> bool {
        let holders = self.select_slots(|holding| holding != Holding::Absent);
        SlotSet::from_iter(holders.iter().chain(unreported_slots.iter())).count_slots() < ROW_COUNT
    }

    /// Returns whether `slot` has no part of the segment, which is unrecoverable at present.
    pub fn is_lost_without_copy(self, slot: Slot) -> bool {
        self.holdings[slot.to_index()] == Holding::Absent
            && self.get_readability() == Readability::Unrecoverable
    }

    /// A copy with damage never counts as readable, whichever of its stripes are intact: the others
    /// may have wrong bytes under valid checksums, and a gateway needs its key stripe.
    pub fn get_readability(self) -> Readability {
        // A damaged copy lacks at least one stripe.
        let max_count = self.count_slots(|holding| holding != Holding::Absent)
            - usize::from(self.holdings.contains(&Holding::Damaged));
        let has_quorum = self.count_reachable_projections() >= ROW_COUNT;
        let is_listed = self.is_exact() && !self.holdings.contains(&Holding::Unknown);
        if max_count < ROW_COUNT || (self.has_conclusive_failure && is_listed && !has_quorum) {
            Readability::Unrecoverable
        } else if has_quorum && !self.has_source_failure {
            Readability::Readable
        } else {
            Readability::Unverified
        }
    }
}

/// The live segments of one group that have the same evidence.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Interval {
    pub span: Range<IndexPosition>,
    pub evidence: Evidence,
}

/// Returns the evidence of `segment`, if one of the sorted `intervals` contains it.
pub(super) fn find_evidence(intervals: &[Interval], segment: &LiveSegment) -> Option<Evidence> {
    let position = IndexPosition::from_segment(segment);
    let interval =
        intervals.get(intervals.partition_point(|interval| interval.span.end <= position))?;
    (interval.span.start <= position).then(|| {
        interval
            .evidence
            .apply_acknowledgements(segment.acknowledged_slots)
    })
}

/// Returns the parts of `intervals` that `others` cover. Both are sorted.
fn intersect_intervals(intervals: &[Interval], others: &[Interval]) -> Vec<Interval> {
    let overlaps = intervals
        .iter()
        .flat_map(|&Interval { ref span, evidence }| {
            let first = others.partition_point(|other| other.span.end <= span.start);
            let overlaps = others[first..].iter().map(move |other| Interval {
                span: other.span.start.max(span.start)..other.span.end.min(span.end),
                evidence,
            });
            overlaps.take_while(|overlap| !overlap.span.is_empty())
        });
    overlaps.collect()
}

/// One step of a scan of the segments in some intervals.
pub(super) struct IntervalPage {
    pub segments: Vec<(LiveSegment, Evidence)>,
    /// At least 1.
    pub row_count: usize,
    /// `None` after the last interval.
    pub next_cursor: Option<IndexCursor>,
}

/// Reads a few rows from `cursor` on, and skips the commits between the sorted `intervals`.
pub(super) fn scan_intervals(
    view: &View,
    group: GroupId,
    intervals: &[Interval],
    cursor: IndexCursor,
) -> StateResult<IntervalPage> {
    let skip_to_interval = |cursor: IndexCursor| {
        let position = IndexPosition::from_commit_end(cursor.complete_through);
        let next =
            intervals.get(intervals.partition_point(|interval| interval.span.end <= position))?;
        let complete_through = next.span.start.get_previous_index();
        Some(if complete_through > cursor.complete_through {
            IndexCursor {
                complete_through,
                partial: None,
            }
        } else {
            cursor
        })
    };
    let mut page = IntervalPage {
        segments: Vec::new(),
        row_count: 1,
        next_cursor: None,
    };
    if let Some(cursor) = skip_to_interval(cursor) {
        let scan = view.scan_live_segments(group, cursor, ROWS_PER_SCAN)?;
        let segments = scan.segments.into_iter();
        page.segments.extend(
            segments.filter_map(|segment| Some((segment, find_evidence(intervals, &segment)?))),
        );
        page.row_count = scan.row_count.max(1);
        page.next_cursor = scan.next_cursor.and_then(skip_to_interval);
    }
    Ok(page)
}

/// An owner or a previous owner whose disk may work.
#[derive(Clone, Debug)]
struct Source {
    slot: Slot,
    is_owner: bool,
    record: GroupRecord,
    /// The node holds the segments after this index that it has acknowledged and not listed.
    acknowledged_after: CommitIndex,
    /// The node has no segment after this index.
    last_index: CommitIndex,
}

impl Source {
    /// Also returns whether the segment's repair has had a source failure, and is undecided.
    fn find_holding(&self, position: IndexPosition) -> (Holding, bool, bool) {
        let record = &self.record;
        if position.index > self.last_index {
            return (Holding::Absent, false, false);
        } else if position.index > record.listed_through {
            let holding = if position.index > self.acknowledged_after {
                Holding::IfAcknowledged
            } else {
                Holding::Unknown
            };
            return (holding, record.has_omitted_failure, false);
        }
        let range = record
            .ranges
            .get(record.ranges.partition_point(|range| range.end <= position));
        match range.filter(|range| range.start <= position) {
            Some(range) => (
                range.copy.into(),
                range.has_source_failure,
                range.is_undecided == Some(true),
            ),
            None => (Holding::Stored, false, false),
        }
    }

    /// Yields the positions at which the result of `find_holding` can change.
    fn list_boundaries(&self) -> impl Iterator<Item = IndexPosition> {
        let indexes = [
            self.last_index,
            self.record.listed_through,
            self.acknowledged_after,
        ];
        let ranges = self
            .record
            .ranges
            .iter()
            .flat_map(|range| [range.start, range.end]);
        ranges.chain(indexes.map(IndexPosition::from_commit_end))
    }
}

/// The records of one group's sources.
#[derive(Clone, Debug)]
pub struct GroupCoverage {
    group: GroupId,
    sources: Vec<Source>,
}

impl GroupCoverage {
    /// Divides the group's index, through its last live segment, into intervals.
    pub(super) fn list_intervals(&self, view: &View) -> StateResult<Vec<Interval>> {
        let end = IndexPosition::from_commit_end(view.state.groups.get(self.group).last_live_at);
        let mut boundaries = vec![IndexPosition::from_commit_end(CommitIndex(0)), end];
        let mut named_gaps = BTreeMap::<_, Vec<NamedGap>>::new();
        for (index, source) in self.sources.iter().enumerate() {
            boundaries.extend(source.list_boundaries());
            for &gap in &source.record.named_gaps {
                if let Some(segment) = view.find_live_segment(gap.segment)? {
                    let position = IndexPosition::from_segment(&segment);
                    boundaries.extend([position, position.get_successor()]);
                    named_gaps.entry((position, index)).or_default().push(gap);
                }
            }
        }
        boundaries.retain(|&position| position <= end);
        boundaries.sort();
        boundaries.dedup();
        let mut intervals: Vec<Interval> = Vec::new();
        for (&start, &end) in boundaries.iter().zip(&boundaries[1..]) {
            let mut evidence = Evidence {
                holdings: [Holding::Absent; _],
                has_source_failure: false,
                has_conclusive_failure: false,
            };
            for (index, source) in self.sources.iter().enumerate() {
                let (mut holding, mut has_source_failure, is_undecided) =
                    source.find_holding(start);
                for gap in named_gaps.get(&(start, index)).into_iter().flatten() {
                    holding = holding.min(gap.copy.into());
                    has_source_failure |= gap.has_source_failure;
                }
                let best = &mut evidence.holdings[source.slot.to_index()];
                *best = holding.max(*best);
                evidence.has_source_failure |= has_source_failure;
                evidence.has_conclusive_failure |= has_source_failure && !is_undecided;
            }
            match intervals
                .last_mut()
                .filter(|last| last.evidence == evidence)
            {
                Some(last) => last.span.end = end,
                None => intervals.push(Interval {
                    span: start..end,
                    evidence,
                }),
            }
        }
        Ok(intervals)
    }

    /// If a segment is not known to be readable from durable projections on the current owners of
    /// `slots`, returns those of them that are known to have it. A permanently lost segment does not
    /// count, unless a source has some of it.
    pub(crate) fn find_shortage(
        &self,
        view: &View,
        slots: SlotSet,
        unreported_slots: SlotSet,
    ) -> StateResult<Option<SlotSet>> {
        let mut owners = self.clone();
        owners
            .sources
            .retain(|source| source.is_owner && slots.contains(source.slot));
        let mut intervals = owners.list_intervals(view)?;
        for holding in intervals
            .iter_mut()
            .flat_map(|interval| &mut interval.evidence.holdings)
        {
            if *holding == Holding::Undurable {
                *holding = Holding::Suspect;
            }
        }
        let is_unsafe = |evidence: &Evidence| evidence.get_readability() != Readability::Readable;
        intervals.retain(|interval| is_unsafe(&interval.evidence));
        if !intervals.is_empty() {
            let mut existing = self.list_intervals(view)?;
            existing.retain(|Interval { evidence, .. }| {
                evidence.holdings != [Holding::Absent; _]
                    || !evidence.is_permanently_lost(unreported_slots)
            });
            intervals = intersect_intervals(&intervals, &existing);
        }
        let evidence = self.find_segment(view, &intervals, is_unsafe)?;
        Ok(evidence.map(|evidence| evidence.select_slots(|holding| holding == Holding::Stored)))
    }

    /// Returns whether `is_lost` holds for each live segment through `epoch` that the owner of `slot`
    /// lacks.
    pub(super) fn lacks_only_lost_segments(
        &self,
        view: &View,
        slot: Slot,
        epoch: CommitIndex,
        is_lost: impl Fn(Evidence) -> bool,
    ) -> StateResult<bool> {
        let mut not_lost = self.list_intervals(view)?;
        not_lost.retain(|interval| !is_lost(interval.evidence));
        let mut owner = self.clone();
        owner
            .sources
            .retain(|source| source.is_owner && source.slot == slot);
        let mut gaps = owner.list_intervals(view)?;
        gaps.retain_mut(|Interval { span, evidence }| {
            span.end = span.end.min(IndexPosition::from_commit_end(epoch));
            span.start < span.end && evidence.holdings[slot.to_index()] != Holding::Stored
        });
        let pending = intersect_intervals(&gaps, &not_lost);
        Ok(self.find_segment(view, &pending, |_| true)?.is_none())
    }

    /// Returns the evidence of the first live segment in `intervals` that matches. After
    /// `MAX_SHORTAGE_ROW_COUNT` rows it presumes one in the last interval.
    fn find_segment(
        &self,
        view: &View,
        intervals: &[Interval],
        is_match: impl Fn(&Evidence) -> bool,
    ) -> StateResult<Option<Evidence>> {
        let mut next_cursor = intervals.first().map(|_| IndexCursor::default());
        let mut row_count = 0;
        while let Some(cursor) = next_cursor {
            if row_count >= MAX_SHORTAGE_ROW_COUNT {
                return Ok(intervals.last().map(|last| last.evidence));
            }
            let page = scan_intervals(view, self.group, intervals, cursor)?;
            let mut evidences = page.segments.into_iter().map(|entry| entry.1);
            if let Some(evidence) = evidences.find(&is_match) {
                return Ok(Some(evidence));
            }
            (next_cursor, row_count) = (page.next_cursor, row_count + page.row_count);
        }
        Ok(None)
    }
}

/// A summary of a group's coverage that needs no allocation and no table.
#[derive(Clone, Copy)]
pub(super) struct GroupBounds {
    /// The owners that are up and not behind.
    pub current_count: u8,
    /// How many of those lack a segment.
    lacking_count: u8,
    /// Those owners have all listed the group through this index.
    listed_through: CommitIndex,
    has_source_failure: bool,
    /// The lowest watermark of all six owners. An unknown one is 0.
    pub watermark: CommitIndex,
}

impl GroupBounds {
    /// Returns a lower bound for every segment of the group. Five owners acknowledge each commit,
    /// so one that is not listed yet lacks at most one more projection.
    pub fn get_min_reachable_count(self, last_live_at: CommitIndex) -> usize {
        let unlisted_count = u8::from(self.listed_through < last_live_at);
        self.current_count
            .saturating_sub(self.lacking_count + unlisted_count)
            .into()
    }

    pub fn proves_readability(self, last_live_at: CommitIndex) -> bool {
        self.get_min_reachable_count(last_live_at) >= ROW_COUNT && !self.has_source_failure
    }
}

impl Monitor {
    /// Returns the bounds of every group, indexed by `GroupId`.
    pub(super) fn compute_group_bounds(&self, view: &View) -> Vec<GroupBounds> {
        let initial_bounds = GroupBounds {
            current_count: 0,
            lacking_count: 0,
            listed_through: NEVER,
            has_source_failure: false,
            watermark: NEVER,
        };
        let mut groups = vec![initial_bounds; view.state.map.groups.len()];
        for node in self.nodes.values() {
            for owned in &node.groups {
                let bounds = &mut groups[usize::from(owned.group.0)];
                bounds.watermark = bounds.watermark.min(owned.watermark.unwrap_or_default());
                let record = owned
                    .watermark
                    .and_then(|_| node.gaps.find_record(owned.group));
                bounds.has_source_failure |= record.is_some_and(GroupRecord::has_source_failure);
                if let Some(listed_through) = owned.listed_through {
                    bounds.current_count += 1;
                    bounds.listed_through = bounds.listed_through.min(listed_through);
                    let is_lacking = record.is_some_and(GroupRecord::has_gaps)
                        || node.list_findings(owned.group).next().is_some();
                    bounds.lacking_count += u8::from(is_lacking);
                }
            }
        }
        groups
    }

    /// Returns the slots that may have projections which no `GroupCoverage` shows: on a node without a
    /// current report, or on one that is no source of their group, as after a catalog restore.
    pub(super) fn list_unreported_slots(&self, view: &View) -> SlotSet {
        if self.may_have_outdated_map() {
            return SlotSet::from_iter(Slot::ALL);
        }
        let mut slots = SlotSet::default();
        for (id, node) in &self.nodes {
            let has_offers = node.has_offered_groups()
                || (node.report.as_ref()).is_some_and(|report| !report.offered_bytes.is_empty());
            match view.state.map.get_grant(id.operator) {
                Some(grant)
                    if has_offers || !node.has_working_disk() || !node.is_report_current =>
                {
                    slots.insert(grant.slot);
                }
                None if has_offers => return SlotSet::from_iter(Slot::ALL),
                _ => {}
            }
        }
        slots
    }

    pub(super) fn build_group_coverage(&self, view: &View, group: GroupId) -> GroupCoverage {
        let (map, mut sources) = (&view.state.map, Vec::new());
        // A source without a report holds each segment as `Holding::Unknown`.
        let may_have_projections = |node: &&NodeObservation| {
            node.has_working_disk() || node.is_awaiting_lease || self.may_have_outdated_map()
        };
        let find_source = |id: &NodeId| self.nodes.get(id).filter(may_have_projections);
        for slot in Slot::ALL {
            let Some(assignment) = map.get_assignment(group, slot) else {
                continue;
            };
            let owner = find_source(&assignment.owner);
            sources.extend(owner.map(|node| build_owner(node, group, slot, assignment)));
            let previous_owners = map.get_previous_owners(group, slot);
            let others = previous_owners.iter().filter(|&&id| id != assignment.owner);
            for node in others.filter_map(find_source) {
                let record = node.find_record(group).unwrap_or_default();
                // The map does not say which of several previous owners acknowledged a segment.
                let is_trusted =
                    previous_owners.len() == 1 && record.epoch.0 > 0 && !record.is_behind;
                sources.push(Source {
                    slot,
                    is_owner: false,
                    acknowledged_after: if is_trusted {
                        record.last_lost_at
                    } else {
                        NEVER
                    },
                    last_index: assignment.epoch,
                    record,
                });
            }
        }
        GroupCoverage { group, sources }
    }
}

fn build_owner(
    node: &NodeObservation,
    group: GroupId,
    slot: Slot,
    assignment: Assignment,
) -> Source {
    let owned = node.find_group(group);
    let record = owned.and_then(|owned| owned.watermark.and_then(|_| node.find_record(group)));
    let mut record = record.unwrap_or_default();
    // A gateway's finding overrides the node's claim.
    record
        .named_gaps
        .extend(node.list_findings(group).map(|segment| NamedGap {
            segment,
            copy: CopyState::Damaged,
            has_source_failure: false,
        }));
    // A node that is behind may have lost what it acknowledged before it last started.
    let trusted_after = owned
        .and_then(|owned| owned.listed_through)
        .or(node.reporting_since.filter(|_| node.has_working_disk()));
    Source {
        slot,
        is_owner: true,
        acknowledged_after: trusted_after
            .unwrap_or(NEVER)
            .max(assignment.epoch)
            .max(record.last_lost_at),
        last_index: NEVER,
        record,
    }
}
