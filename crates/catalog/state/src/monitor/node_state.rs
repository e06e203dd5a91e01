//! What the leader has observed of one node.

use super::ReportStreamId;
use crate::machine::CachedState;
use coravel_protocol::command::Refusal;
use coravel_protocol::status::{
    GapSummary, IncompleteGroup, MovingGroup, NodeReport, SegmentSetDigest,
};
use coravel_types::{ClusterMap, CommitIndex, DiskHealth, GroupId, NodeId, SegmentId};
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

/// A group that the node owns in the current map.
pub(super) struct OwnedGroup {
    pub group: GroupId,
    pub epoch: CommitIndex,
    /// From the node's last report, if that names the current epoch.
    pub watermark: Option<CommitIndex>,
    /// The node lacks no live segment through this index but those that it names. `None` without a
    /// watermark, and while the node is behind.
    pub listed_through: Option<CommitIndex>,
}

impl OwnedGroup {
    /// Returns whether the node is known to hold every live segment committed through `index`.
    pub fn is_complete_through(&self, index: CommitIndex, state: &CachedState) -> bool {
        let required_index = index.min(state.groups.get(self.group).last_live_at);
        self.watermark.unwrap_or_default() >= required_index
    }
}

pub(super) struct NodeObservation {
    pub stream: Option<ReportStreamId>,
    /// Whether the node's last stream has ended, which shows at once that it is down.
    pub is_disconnected: bool,
    /// The time of the last report, or at which the monitor learned of the node.
    pub last_heard_at: Instant,
    /// The last report, while the node is up. Its groups are sorted.
    pub report: Option<NodeReport>,
    /// Whether it is of the current catalog incarnation, and of the registered, working disk.
    is_report_current: bool,
    /// The commit index at the first report since the node was last down.
    pub reporting_since: Option<CommitIndex>,
    /// Of the process that reported last, and of the one before it.
    boot_ids: [Option<u64>; 2],
    /// When a process reported again after another had taken over.
    pub duplicate_seen_at: Option<Instant>,
    pub healthy_since: Option<Instant>,
    /// Outlives `report`, so that the cluster's total does not fall when a node goes down.
    pub restored_bytes: u64,
    /// Sorted by group.
    pub groups: Vec<OwnedGroup>,
    pub unreleased_group_count: u32,
    /// Live segments whose projection a gateway found absent or wrong, and has not verified since.
    pub findings: BTreeSet<SegmentId>,
    /// Delays the next attempt to mark the node out after one that placement may have refused.
    pub mark_out_proposed_at: Option<Instant>,
    /// The outcome of that attempt, until the node next reports a working disk.
    pub mark_out_refusal: Option<Refusal>,
}

impl NodeObservation {
    pub fn new(now: Instant) -> Self {
        Self {
            stream: None,
            is_disconnected: false,
            last_heard_at: now,
            report: None,
            is_report_current: false,
            reporting_since: None,
            boot_ids: [None; 2],
            duplicate_seen_at: None,
            healthy_since: None,
            restored_bytes: 0,
            groups: Vec::new(),
            unreleased_group_count: 0,
            findings: BTreeSet::new(),
            mark_out_proposed_at: None,
            mark_out_refusal: None,
        }
    }

    pub fn is_up(&self) -> bool {
        self.report.is_some()
    }

    pub fn get_disk_health(&self) -> Option<DiskHealth> {
        self.report.as_ref().map(|report| report.disk_health)
    }

    pub fn has_working_disk(&self) -> bool {
        (self.get_disk_health()).is_some_and(|health| health != DiskHealth::Failed)
    }

    pub fn is_healthy_for(&self, duration: Duration, now: Instant) -> bool {
        (self.healthy_since).is_some_and(|time| now.saturating_duration_since(time) >= duration)
    }

    pub fn record_boot_id(&mut self, boot_id: u64, now: Instant) {
        let [current, previous] = self.boot_ids;
        if previous == Some(boot_id) {
            self.duplicate_seen_at = Some(now);
        }
        if current != Some(boot_id) {
            self.boot_ids = [Some(boot_id), current];
        }
    }

    pub fn has_projections(&self) -> bool {
        (self.report.as_ref()).is_some_and(|report| report.used_bytes > 0)
    }

    pub fn has_offered_groups(&self) -> bool {
        (self.report.as_ref()).is_some_and(|report| report.offered_group_count > 0)
    }

    pub fn has_unnamed_unrecoverable_segments(&self) -> bool {
        self.report.as_ref().is_some_and(|report| {
            report.repair.unrecoverable_count > report.unrecoverable_segments.len() as u64
        })
    }

    /// Yields the segments of `group` that the node or a gateway found absent or damaged.
    pub fn list_missing_segments(&self, group: GroupId) -> impl Iterator<Item = SegmentId> {
        let incomplete = (self.report.as_ref()).and_then(|it| find_incomplete_group(it, group));
        let reported = incomplete.into_iter().flat_map(|it| &it.missing_segments);
        let found = self.findings.iter().filter(move |it| it.group == group);
        reported.chain(found).copied()
    }

    /// Returns the index through which the node may have lost segments of `group` that it has
    /// acknowledged and does not name.
    pub fn get_unnamed_loss_index(&self, group: GroupId) -> Option<CommitIndex> {
        let incomplete = find_incomplete_group(self.report.as_ref()?, group)?;
        (incomplete.last_lost_at).filter(|_| incomplete.listed_through.is_none())
    }

    /// Returns `None` unless all that the node lacks in `group` is known.
    pub fn summarize_gaps(&self, group: GroupId) -> Option<GapSummary> {
        let owned = self.find_group(group).filter(|it| it.watermark.is_some())?;
        let mut summary = match owned.listed_through {
            Some(listed_through) => GapSummary {
                listed_through,
                missing: SegmentSetDigest::default(),
            },
            None => find_incomplete_group(self.report.as_ref()?, group)?.gap_summary?,
        };
        summary.missing = (self.list_missing_segments(group))
            .fold(summary.missing, SegmentSetDigest::add_segment);
        Some(summary)
    }

    pub fn get_silence(&self, now: Instant) -> Duration {
        now.saturating_duration_since(self.last_heard_at)
    }

    pub fn find_group(&self, group: GroupId) -> Option<&OwnedGroup> {
        let position = self
            .groups
            .binary_search_by_key(&group, |owned| owned.group);
        position.ok().map(|position| &self.groups[position])
    }

    pub fn find_moving_group(&self, group: GroupId, epoch: CommitIndex) -> Option<MovingGroup> {
        let report = self.report.as_ref().filter(|_| self.is_report_current)?;
        let groups = &report.moving_groups;
        let position = groups.binary_search_by_key(&group, |it| it.group).ok()?;
        Some(groups[position]).filter(|it| it.epoch == epoch)
    }

    /// Returns whether the node is known to hold every live segment committed through `index`.
    pub fn is_complete_through(&self, index: CommitIndex, state: &CachedState) -> bool {
        (self.groups.iter()).all(|owned| owned.is_complete_through(index, state))
    }

    pub fn forget_report(&mut self) {
        self.report = None;
        self.reporting_since = None;
        self.healthy_since = None;
        for owned in &mut self.groups {
            (owned.watermark, owned.listed_through) = (None, None);
        }
    }

    /// A watermark counts only with the current catalog incarnation, disk and epoch (I13, I14).
    pub fn update_watermarks(&mut self, id: NodeId, map: &ClusterMap) {
        let registered_disk = (map.nodes.get(&id)).map(|node| node.registration.disk_incarnation);
        let report = self.report.as_ref().filter(|report| {
            report.map_version.incarnation == map.version.incarnation
                && Some(report.disk_incarnation) == registered_disk
                && report.disk_health != DiskHealth::Failed
        });
        self.is_report_current = report.is_some();
        let reported_groups = report.map_or(&[][..], |report| &report.groups);
        for owned in &mut self.groups {
            let position = reported_groups.binary_search_by_key(&owned.group, |item| item.group);
            owned.watermark = (position.ok().map(|position| reported_groups[position]))
                .filter(|progress| progress.epoch == owned.epoch)
                .map(|progress| progress.complete_through);
            let incomplete = report.and_then(|report| find_incomplete_group(report, owned.group));
            owned.listed_through = (owned.watermark)
                .and_then(|watermark| incomplete.map_or(Some(watermark), |it| it.listed_through));
        }
    }
}

fn find_incomplete_group(report: &NodeReport, group: GroupId) -> Option<&IncompleteGroup> {
    let groups = &report.incomplete_groups;
    let position = groups.binary_search_by_key(&group, |it| it.group).ok()?;
    Some(&groups[position])
}
