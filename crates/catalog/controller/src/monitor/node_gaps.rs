//! The leader's copy of one node's record of gaps.

use coravel_protocol::gaps::{CopyState, GapRange, GroupGaps, MAX_RANGE_COUNT, apply_edits};
use coravel_protocol::status::{MAX_MISSING_SEGMENT_COUNT, NodeReport};
use coravel_types::{CommitIndex, GroupId, SegmentId};
use std::collections::BTreeMap;
use std::mem::take;
use std::sync::Arc;

/// The most failed repairs that count in a report of release 0.6.0.
const MAX_LEGACY_FAILURE_COUNT: usize = 16;

/// A gap that is known by its segment's ID, without its position.
#[derive(Clone, Copy, Debug)]
pub(super) struct NamedGap {
    pub segment: SegmentId,
    pub copy: CopyState,
    pub has_source_failure: bool,
}

/// See `GroupGaps`.
#[derive(Clone, Debug, Default)]
pub(super) struct GroupRecord {
    pub epoch: CommitIndex,
    pub listed_through: CommitIndex,
    pub is_behind: bool,
    pub missing_count: u64,
    pub last_lost_at: CommitIndex,
    pub has_omitted_failure: bool,
    pub ranges: Arc<[GapRange]>,
    pub named_gaps: Vec<NamedGap>,
}

impl GroupRecord {
    /// Returns a record that shows nothing about the segments after `watermark`.
    pub fn from_watermark(epoch: CommitIndex, watermark: CommitIndex) -> Self {
        Self {
            epoch,
            listed_through: watermark,
            is_behind: true,
            ..Self::default()
        }
    }

    pub fn has_gaps(&self) -> bool {
        self.missing_count > 0 || !self.ranges.is_empty() || !self.named_gaps.is_empty()
    }

    pub fn has_source_failure(&self) -> bool {
        self.has_omitted_failure
            || self.ranges.iter().any(|range| range.has_source_failure)
            || self.named_gaps.iter().any(|gap| gap.has_source_failure)
    }
}

/// Lasts as long as one report stream, and holds at most `MAX_RANGE_COUNT` ranges.
#[derive(Default)]
pub(super) struct NodeGaps(BTreeMap<GroupId, GroupRecord>);

impl NodeGaps {
    pub fn find_record(&self, group: GroupId) -> Option<&GroupRecord> {
        self.0.get(&group)
    }

    pub fn has_source_failure(&self) -> bool {
        self.0.values().any(GroupRecord::has_source_failure)
    }

    /// Moves the descriptions of gaps out of the stream's next `report`, whose `groups` are sorted.
    /// No index may exceed `commit_index`, so that the record does not cover later commits.
    pub fn apply_report(
        &mut self,
        report: &mut NodeReport,
        group_count: usize,
        commit_index: CommitIndex,
    ) {
        let legacy_records = convert_legacy_gaps(report);
        self.0 = match report.gaps.take() {
            Some(groups) => self.apply_changes(groups),
            None => legacy_records,
        };
        self.0.retain(|group, _| usize::from(group.0) < group_count);
        for record in self.0.values_mut() {
            record.listed_through = record.listed_through.min(commit_index);
        }
    }

    fn apply_changes(&mut self, groups: Vec<GroupGaps>) -> BTreeMap<GroupId, GroupRecord> {
        let mut free_count = MAX_RANGE_COUNT;
        let records = groups.into_iter().map(|gaps| {
            let previous = self.0.remove(&gaps.group).unwrap_or_default().ranges;
            let Some(ranges) = apply_edits(&previous, &gaps.edits, free_count) else {
                let record = GroupRecord {
                    last_lost_at: CommitIndex(u64::MAX),
                    ..GroupRecord::from_watermark(gaps.epoch, CommitIndex(0))
                };
                return (gaps.group, record);
            };
            free_count -= ranges.len();
            let record = GroupRecord {
                epoch: gaps.epoch,
                listed_through: gaps.listed_through,
                is_behind: gaps.is_behind,
                missing_count: gaps.missing_count,
                last_lost_at: gaps.last_lost_at,
                has_omitted_failure: gaps.has_omitted_failure,
                ranges: ranges.into(),
                named_gaps: Vec::new(),
            };
            (gaps.group, record)
        });
        records.collect()
    }
}

/// Empties the fields of release 0.6.0. What they do not name is unknown above the watermark, and
/// a named copy may be partly intact.
fn convert_legacy_gaps(report: &mut NodeReport) -> BTreeMap<GroupId, GroupRecord> {
    let mut failures = take(&mut report.unrecoverable_segments);
    let mut unattempted = take(&mut report.unattempted_segments);
    failures.truncate(MAX_LEGACY_FAILURE_COUNT);
    unattempted.truncate(MAX_LEGACY_FAILURE_COUNT);
    let has_omitted_failure = report.repair.unrecoverable_count > failures.len() as u64;
    let mut records = BTreeMap::new();
    for moving in take(&mut report.moving_groups) {
        let record = GroupRecord {
            is_behind: moving.listed_through < moving.epoch,
            last_lost_at: moving.lost_range.unwrap_or_default().1,
            ..GroupRecord::from_watermark(moving.epoch, moving.complete_through)
        };
        // An owner's check starts at the move, and says nothing about earlier commits.
        let position = report
            .groups
            .binary_search_by_key(&moving.group, |progress| progress.group);
        if position.is_err() {
            records.insert(moving.group, record);
        }
    }
    let find_watermark = |group| {
        let position = report
            .groups
            .binary_search_by_key(&group, |progress| progress.group);
        let progress = report.groups[position.ok()?];
        Some(GroupRecord::from_watermark(
            progress.epoch,
            progress.complete_through,
        ))
    };
    let create_gap = |segment, has_source_failure| NamedGap {
        segment,
        copy: CopyState::Suspect,
        has_source_failure,
    };
    let mut free_count = MAX_MISSING_SEGMENT_COUNT;
    for incomplete in take(&mut report.incomplete_groups) {
        let Some(mut record) = find_watermark(incomplete.group) else {
            continue;
        };
        let segments = incomplete.missing_segments;
        record.last_lost_at = incomplete.last_lost_at.unwrap_or_default();
        record.has_omitted_failure = has_omitted_failure;
        if let Some(index) = incomplete
            .listed_through
            .filter(|_| segments.len() <= free_count)
        {
            free_count -= segments.len();
            (record.listed_through, record.is_behind) = (index, false);
            record.has_omitted_failure = false;
            let segments = segments
                .into_iter()
                .filter(|id| id.group == incomplete.group);
            record.named_gaps = segments
                .map(|id| create_gap(id, has_omitted_failure))
                .collect();
        }
        records.insert(incomplete.group, record);
    }
    for segment in failures {
        if let Some(record) = find_watermark(segment.group) {
            let record = records.entry(segment.group).or_insert(record);
            record
                .named_gaps
                .push(create_gap(segment, !unattempted.contains(&segment)));
        }
    }
    records
}
