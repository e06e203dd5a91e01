//! What the leader has observed of one node.

use super::ReportStreamId;
use super::node_gaps::{GroupRecord, NodeGaps};
use coravel_catalog_state::CachedState;
use coravel_protocol::status::{GroupProgress, NodeReport};
use coravel_types::{ClusterMap, CommitIndex, DiskHealth, GroupId, NodeId, SegmentId};
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

/// A node that lacks more projections is not expected to have a given one.
const MAX_ROUTINE_GAP_COUNT: u64 = 128;

/// A group that the node owns in the current map.
pub(super) struct OwnedGroup {
    pub group: GroupId,
    pub epoch: CommitIndex,
    /// From the node's last report, if that names the current epoch.
    pub watermark: Option<CommitIndex>,
    /// The node lacks no live segment through this index but its recorded gaps. `None` without a
    /// watermark, and while the node is behind.
    pub listed_through: Option<CommitIndex>,
    /// Whether the node is behind, or has many gaps.
    pub is_refilling: bool,
}

impl OwnedGroup {
    /// Returns whether the node is known to hold every live segment committed through `index`.
    pub fn is_complete_through(&self, index: CommitIndex, state: &CachedState) -> bool {
        let required_index = index.min(state.groups.get(self.group).last_live_at);
        self.watermark.unwrap_or_default() >= required_index
    }
}

/// Delays the next attempt to mark a node out, unless its cause has changed.
pub(super) struct MarkOutRefusal {
    pub description: String,
    pub time: Instant,
    /// Of the operator's working nodes.
    pub free_bytes: u128,
    pub is_outage: bool,
}

pub(super) struct NodeObservation {
    pub stream: Option<ReportStreamId>,
    /// Whether the node's last stream has ended, which shows at once that it is down.
    pub is_disconnected: bool,
    /// The time of the last report, or at which the monitor learned of the node.
    pub last_report_at: Instant,
    /// The node runs, but has not reported because the catalog has no lease or has just obtained one.
    pub is_awaiting_lease: bool,
    /// `last_report_at`, or a later time at which the node awaited the lease.
    last_running_at: Instant,
    /// The part of the current downtime that earlier leaders have measured.
    pub earlier_downtime: Duration,
    /// The part of the current downtime in which the catalog had no lease.
    pub downtime_without_lease: Duration,
    /// The last report, while the node is up. Its groups are sorted.
    pub report: Option<NodeReport>,
    /// From the reports on `stream`. It counts only together with `report`.
    pub gaps: NodeGaps,
    /// Whether `report` is of the current catalog incarnation, and of the registered, working disk.
    pub is_report_current: bool,
    /// The commit index at the first report since the node was last down.
    pub reporting_since: Option<CommitIndex>,
    /// Of the process that reported last, and of the one before it.
    boot_ids: [Option<u64>; 2],
    /// When a process reported again after another had taken over.
    pub duplicate_seen_at: Option<Instant>,
    pub healthy_since: Option<Instant>,
    /// Like `healthy_since`, but the disk may be full.
    pub working_since: Option<Instant>,
    /// Mirrors the stored maintenance, as of the last poll or status.
    pub maintenance_end_unix_ms: Option<u64>,
    /// Outlives `report`, so that the cluster's total does not fall when a node goes down.
    pub restored_bytes: u64,
    /// Sorted by group.
    pub groups: Vec<OwnedGroup>,
    pub unreleased_group_count: u32,
    /// Live segments whose projection a gateway found absent or wrong, and has not verified since.
    pub findings: BTreeSet<SegmentId>,
    /// Kept until the node next reports a working disk. For a lost host, only its first node has it.
    pub mark_out_refusal: Option<MarkOutRefusal>,
}

impl NodeObservation {
    pub fn new(now: Instant) -> Self {
        Self {
            stream: None,
            is_disconnected: false,
            last_report_at: now,
            is_awaiting_lease: false,
            last_running_at: now,
            earlier_downtime: Duration::ZERO,
            downtime_without_lease: Duration::ZERO,
            report: None,
            gaps: NodeGaps::default(),
            is_report_current: false,
            reporting_since: None,
            boot_ids: [None; 2],
            duplicate_seen_at: None,
            healthy_since: None,
            working_since: None,
            maintenance_end_unix_ms: None,
            restored_bytes: 0,
            groups: Vec::new(),
            unreleased_group_count: 0,
            findings: BTreeSet::new(),
            mark_out_refusal: None,
        }
    }

    pub fn is_up(&self) -> bool {
        self.report.is_some()
    }

    pub fn is_running(&self) -> bool {
        self.is_up() || self.is_awaiting_lease
    }

    pub fn record_activity(&mut self, now: Instant) {
        (self.last_report_at, self.is_awaiting_lease) = (now, false);
        self.reset_downtime(now);
    }

    pub fn reset_downtime(&mut self, now: Instant) {
        self.last_running_at = now;
        (self.earlier_downtime, self.downtime_without_lease) = (Duration::ZERO, Duration::ZERO);
    }

    /// Records that the catalog had no lease from `start` until `now`.
    pub fn add_time_without_lease(&mut self, start: Instant, now: Instant) {
        self.downtime_without_lease +=
            now.saturating_duration_since(start.max(self.last_running_at));
    }

    pub fn get_downtime_with_lease(&self, now: Instant) -> Duration {
        (self.get_downtime(now)).saturating_sub(self.downtime_without_lease)
    }

    pub fn get_downtime(&self, now: Instant) -> Duration {
        self.earlier_downtime + now.saturating_duration_since(self.last_running_at)
    }

    pub fn get_disk_health(&self) -> Option<DiskHealth> {
        self.report.as_ref().map(|report| report.disk_health)
    }

    pub fn has_working_disk(&self) -> bool {
        self.get_disk_health()
            .is_some_and(|health| health != DiskHealth::Failed)
    }

    pub fn is_healthy_for(&self, duration: Duration, now: Instant) -> bool {
        self.healthy_since
            .is_some_and(|time| now.saturating_duration_since(time) >= duration)
    }

    pub fn is_working_for(&self, duration: Duration, now: Instant) -> bool {
        self.working_since
            .is_some_and(|time| now.saturating_duration_since(time) >= duration)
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

    pub fn has_offered_groups(&self) -> bool {
        self.report
            .as_ref()
            .is_some_and(|report| report.offered_group_count > 0)
    }

    /// Yields the segments of `group` that a gateway found absent or wrong.
    pub fn list_findings(&self, group: GroupId) -> impl Iterator<Item = SegmentId> {
        let findings = self.findings.iter().copied();
        findings.filter(move |segment| segment.group == group)
    }

    /// Returns what the node has reported about `group`, under any epoch.
    pub fn find_record(&self, group: GroupId) -> Option<GroupRecord> {
        let report = self.report.as_ref().filter(|_| self.is_report_current)?;
        self.gaps.find_record(group).cloned().or_else(|| {
            let progress = find_progress(report, group)?;
            Some(GroupRecord {
                is_behind: false,
                ..GroupRecord::from_watermark(progress.epoch, progress.complete_through)
            })
        })
    }

    /// Returns whether the node reports a repair that failed because of a helper's reply.
    pub fn has_source_failure(&self) -> bool {
        self.is_up() && self.is_report_current && self.gaps.has_source_failure()
    }

    pub fn get_silence(&self, now: Instant) -> Duration {
        now.saturating_duration_since(self.last_report_at)
    }

    pub fn find_group(&self, group: GroupId) -> Option<&OwnedGroup> {
        let position = self
            .groups
            .binary_search_by_key(&group, |owned| owned.group);
        position.ok().map(|position| &self.groups[position])
    }

    /// Returns whether the node is known to hold every live segment committed through `index`.
    pub fn is_complete_through(&self, index: CommitIndex, state: &CachedState) -> bool {
        self.groups
            .iter()
            .all(|owned| owned.is_complete_through(index, state))
    }

    pub fn clear_report(&mut self) {
        self.report = None;
        self.reporting_since = None;
        (self.healthy_since, self.working_since) = (None, None);
        for owned in &mut self.groups {
            (owned.watermark, owned.listed_through, owned.is_refilling) = (None, None, false);
        }
    }

    /// A watermark counts only with the current catalog incarnation, disk and epoch (I13, I14).
    pub fn update_watermarks(&mut self, id: NodeId, map: &ClusterMap) {
        let registered_disk = map
            .nodes
            .get(&id)
            .map(|node| node.registration.disk_incarnation);
        let report = self.report.as_ref().filter(|report| {
            report.map_version.incarnation == map.version.incarnation
                && Some(report.disk_incarnation) == registered_disk
                && report.disk_health != DiskHealth::Failed
        });
        self.is_report_current = report.is_some();
        let mut missing_count = 0u64;
        for owned in &mut self.groups {
            let progress = report.and_then(|report| find_progress(report, owned.group));
            let progress = progress.filter(|progress| progress.epoch == owned.epoch);
            owned.watermark = progress.map(|progress| progress.complete_through);
            (owned.listed_through, owned.is_refilling) = (owned.watermark, false);
            if let Some(record) = progress.and_then(|_| self.gaps.find_record(owned.group)) {
                missing_count = missing_count.saturating_add(record.missing_count);
                owned.listed_through = (!record.is_behind).then_some(record.listed_through);
                owned.is_refilling = record.is_behind || missing_count > MAX_ROUTINE_GAP_COUNT;
            }
        }
    }
}

fn find_progress(report: &NodeReport, group: GroupId) -> Option<GroupProgress> {
    let position = report
        .groups
        .binary_search_by_key(&group, |progress| progress.group);
    Some(report.groups[position.ok()?])
}
