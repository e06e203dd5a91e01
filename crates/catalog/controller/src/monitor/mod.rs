//! The leader's soft state. Each term starts with only the stored audit findings, and what the
//! leader does not know is not complete.

mod affected_objects;
mod cluster_health;
mod config;
mod coverage;
mod due_commands;
mod feed_trimming;
mod lag;
mod loss_timers;
mod losses;
mod maintenance;
mod missing_lease;
mod node_gaps;
mod node_state;
mod placement;
mod reachability;
mod rebuild_tail;
mod run_limit;
mod standbys;
mod status;
mod stored_findings;

pub use config::MonitorConfig;
pub use coverage::GroupCoverage;
pub use missing_lease::MissingLease;

use crate::planner::TailPlanner;
use coravel_catalog_state::{
    RequestResult, StateError, StateMachine, View, build_denial, check_not_revoked, extract_outcome,
};
use coravel_protocol::catalog::CommandOutcome;
use coravel_protocol::events::Loss;
use coravel_protocol::status::{FaultReport, Finding, MAX_SEEN_INCARNATION_COUNT, NodeReport};
use coravel_types::{
    ClusterMap, CommitIndex, DiskHealth, GatewayId, GroupId, HospitalId, Identity, LeaseId,
    MapVersion, NodeId, OperatorId, SegmentId, Slot,
};
use feed_trimming::FeedTrimming;
use lag::CommitTimes;
use node_state::{NodeObservation, OwnedGroup};
use reachability::IntervalCount;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

const MAX_FINDINGS_PER_NODE: usize = 256;
const MAX_LISTED_FINDING_COUNT: usize = 256;
/// A node that cannot reach the leader reports that every 10 s.
const CUT_OFF_REPORT_TIMEOUT: Duration = Duration::from_secs(30);
/// One absent operator stops no request, and must not restart the monitor's timers (I17).
const MIN_CUT_OFF_OPERATOR_COUNT: usize = 2;

/// Tells a node's current report stream from an earlier one whose end is noticed late.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReportStreamId(u64);

/// Derives hints, status and internal commands from nodes' reports and the state machine.
pub struct Monitor {
    config: MonitorConfig,
    started_at: Instant,
    missing_lease: Option<MissingLease>,
    /// `started_at`, or the last time at which the lease was missing.
    lease_held_since: Instant,
    /// The map from which `nodes` has its owned groups.
    map_version: Option<MapVersion>,
    nodes: BTreeMap<NodeId, NodeObservation>,
    stream_count: u64,
    /// For each timed lease, its last renewal, its timeout, and when the monitor first saw both.
    lease_renewals: BTreeMap<LeaseId, (CommitIndex, Duration, Instant)>,
    /// The gateways whose recorded acknowledgements this leader has compared with its history.
    checked_gateways: BTreeSet<GatewayId>,
    audit_failure_counts: BTreeMap<OperatorId, u64>,
    cut_off_report_times: BTreeMap<OperatorId, Instant>,
    commit_times: CommitTimes,
    feed_trimming: FeedTrimming,
    /// For each loss that only a status reveals, when this leader first saw it and its age then.
    /// `None` before this term's first status.
    status_losses: Option<BTreeMap<Loss, (Instant, Duration)>>,
    /// The counts of the segments that the last status could not classify without their rows.
    verifications: BTreeMap<GroupId, IntervalCount>,
    /// For each slot that is being rebuilt, with its operator.
    tail_planners: BTreeMap<Slot, (OperatorId, TailPlanner)>,
    next_release_time: Instant,
    /// When each operator was last rebalanced.
    rebalance_times: BTreeMap<OperatorId, Instant>,
}

impl Monitor {
    /// `machine` must have applied every command of earlier terms.
    pub fn new(
        config: MonitorConfig,
        machine: &StateMachine,
        now: Instant,
    ) -> Result<Self, StateError> {
        let mut monitor = Self {
            config,
            started_at: now,
            missing_lease: None,
            lease_held_since: now,
            map_version: None,
            nodes: BTreeMap::new(),
            stream_count: 0,
            lease_renewals: BTreeMap::new(),
            checked_gateways: BTreeSet::new(),
            audit_failure_counts: BTreeMap::new(),
            cut_off_report_times: BTreeMap::new(),
            commit_times: CommitTimes::default(),
            feed_trimming: FeedTrimming::default(),
            status_losses: None,
            verifications: BTreeMap::new(),
            tail_planners: BTreeMap::new(),
            next_release_time: now,
            rebalance_times: BTreeMap::new(),
        };
        monitor
            .commit_times
            .record_index(machine.get_position().index, now);
        monitor.load_findings(machine)?;
        monitor.load_node_timers(&machine.get_view())?;
        Ok(monitor)
    }

    /// Replaces the node's earlier stream, whose reports no longer count.
    pub fn handle_stream_opened(&mut self, node: NodeId, now: Instant) -> ReportStreamId {
        self.stream_count += 1;
        let stream = ReportStreamId(self.stream_count);
        let observation = self
            .nodes
            .entry(node)
            .or_insert_with(|| NodeObservation::new(now));
        observation.stream = Some(stream);
        observation.gaps = Default::default();
        observation.clear_report();
        stream
    }

    pub fn handle_stream_closed(&mut self, node: NodeId, stream: ReportStreamId, now: Instant) {
        if let Some(observation) = self.find_streaming_node(node, stream) {
            if observation.is_up() {
                observation.record_activity(now);
            }
            observation.stream = None;
            observation.gaps = Default::default();
            observation.is_disconnected = true;
            observation.clear_report();
        }
    }

    /// Records that a node of `operator` reaches only followers. Returns whether enough operators
    /// without a reporting node have said so for another replica to lead.
    pub fn handle_cut_off_report(&mut self, operator: OperatorId, now: Instant) -> bool {
        self.cut_off_report_times.insert(operator, now);
        self.cut_off_report_times.retain(|&operator, &mut time| {
            now.saturating_duration_since(time) < CUT_OFF_REPORT_TIMEOUT
                && !(self.nodes.iter()).any(|(id, node)| id.operator == operator && node.is_up())
        });
        self.cut_off_report_times.len() >= MIN_CUT_OFF_OPERATOR_COUNT
    }

    /// Returns false once another stream has replaced `stream`. The caller must then end it, so
    /// that a process which a duplicate has displaced opens a new one.
    pub fn is_current_stream(&self, node: NodeId, stream: ReportStreamId) -> bool {
        self.nodes
            .get(&node)
            .is_some_and(|observation| observation.stream == Some(stream))
    }

    pub fn handle_report(
        &mut self,
        machine: &StateMachine,
        node: NodeId,
        stream: ReportStreamId,
        mut report: NodeReport,
        now: Instant,
    ) {
        let view = machine.get_view();
        let map = &view.state.map;
        self.update_assignments(map, now);
        let report_timeout = self.config.report_timeout;
        let Some(observation) = self.find_streaming_node(node, stream) else {
            return;
        };
        if check_not_revoked(map, Identity::Node(node)).is_err() {
            return observation.clear_report();
        }
        let index = view.state.header.index;
        normalize_report(&mut report, map.groups.len(), index);
        observation
            .gaps
            .apply_report(&mut report, map.groups.len(), index);
        observation.record_boot_id(report.boot_id, now);
        observation.reporting_since.get_or_insert(index);
        let was_heard = observation.get_silence(now) < report_timeout;
        let continue_period = |start: Option<Instant>| start.filter(|_| was_heard).unwrap_or(now);
        observation.healthy_since = (report.disk_health == DiskHealth::Healthy)
            .then(|| continue_period(observation.healthy_since));
        observation.working_since = (report.disk_health != DiskHealth::Failed)
            .then(|| continue_period(observation.working_since));
        observation.is_disconnected = false;
        observation.record_activity(now);
        observation.restored_bytes = report.repair.restored_bytes;
        observation.report = Some(report);
        if observation.has_working_disk() {
            observation.mark_out_refusal = None;
        }
        observation.update_watermarks(node, map);
    }

    /// Returns whether every node of the map that is not revoked has reported in this term.
    pub fn has_all_reports(&self, machine: &StateMachine) -> bool {
        let map = machine.get_map();
        map.nodes.keys().all(|&id| {
            self.nodes
                .get(&id)
                .is_some_and(|node| node.is_up() || node.is_disconnected)
                || map.is_revoked(Identity::Node(id))
        })
    }

    /// Records or clears a gateway's finding about a current owner's projection of a live segment.
    pub fn handle_fault_report(
        &mut self,
        machine: &StateMachine,
        gateway: GatewayId,
        report: FaultReport,
    ) -> Result<CommandOutcome, StateError> {
        let view = machine.get_view();
        self.update_assignments(&view.state.map, self.get_last_activity());
        extract_outcome(self.record_finding(&view, gateway, report))
    }

    /// Returns unresolved findings, so that any of the hospital's gateways can verify them again.
    pub fn list_findings(&self, hospital: HospitalId) -> Vec<(NodeId, SegmentId)> {
        let findings = self
            .list_all_findings()
            .filter(|(_, segment)| segment.hospital == hospital);
        findings.take(MAX_LISTED_FINDING_COUNT).collect()
    }

    fn record_finding(
        &mut self,
        view: &View,
        gateway: GatewayId,
        FaultReport {
            node,
            segment,
            finding,
        }: FaultReport,
    ) -> RequestResult<()> {
        check_not_revoked(&view.state.map, Identity::Gateway(gateway))?;
        if segment.hospital != gateway.hospital {
            let reason = format!("segment {segment} does not belong to gateway {gateway}");
            return Err(build_denial(reason).into());
        }
        let Some(observation) = self.nodes.get_mut(&node) else {
            return Ok(());
        };
        if finding == Finding::Verified {
            observation.findings.remove(&segment);
            return Ok(());
        }
        let owned = observation.find_group(segment.group);
        let is_fault =
            owned
                .zip(view.find_live_segment(segment)?)
                .is_some_and(|(owned, record)| {
                    finding == Finding::DigestMismatch
                        || owned.watermark >= Some(record.committed_at)
                });
        if is_fault && !observation.findings.contains(&segment) {
            *self.audit_failure_counts.entry(node.operator).or_default() += 1;
            if observation.findings.len() < MAX_FINDINGS_PER_NODE {
                observation.findings.insert(segment);
            }
        }
        Ok(())
    }

    fn get_last_activity(&self) -> Instant {
        let report_times = self.nodes.values().map(|node| node.last_report_at);
        report_times.max().unwrap_or(self.started_at)
    }

    fn find_streaming_node(
        &mut self,
        node: NodeId,
        stream: ReportStreamId,
    ) -> Option<&mut NodeObservation> {
        self.nodes
            .get_mut(&node)
            .filter(|observation| observation.stream == Some(stream))
    }

    /// Returns the current view, after which `nodes` matches its map and has no overdue report.
    fn refresh_observations(&mut self, machine: &StateMachine, now: Instant) -> Arc<View> {
        let view = machine.get_view();
        self.update_assignments(&view.state.map, now);
        self.commit_times.record_index(view.state.header.index, now);
        for observation in self.nodes.values_mut() {
            if observation.is_up() && observation.get_silence(now) >= self.config.report_timeout {
                observation.clear_report();
            }
        }
        view
    }

    fn update_assignments(&mut self, map: &ClusterMap, now: Instant) {
        if self.map_version.replace(map.version) == Some(map.version) {
            return;
        }
        for &id in map.nodes.keys() {
            self.nodes
                .entry(id)
                .or_insert_with(|| NodeObservation::new(now));
        }
        for observation in self.nodes.values_mut() {
            observation.groups.clear();
            observation.unreleased_group_count = 0;
        }
        for (group, assignments) in map.list_groups() {
            for assignment in assignments {
                if let Some(observation) = self.nodes.get_mut(&assignment.owner) {
                    observation.groups.push(OwnedGroup {
                        group,
                        epoch: assignment.epoch,
                        watermark: None,
                        listed_through: None,
                        is_refilling: false,
                    });
                }
            }
        }
        for id in map.previous_owners.values().flatten() {
            if let Some(observation) = self.nodes.get_mut(id) {
                observation.unreleased_group_count += 1;
            }
        }
        for (&id, observation) in &mut self.nodes {
            if check_not_revoked(map, Identity::Node(id)).is_err() {
                observation.clear_report();
            }
            observation.update_watermarks(id, map);
        }
    }

    fn list_operator_nodes(
        &self,
        operator: OperatorId,
    ) -> impl Iterator<Item = (NodeId, &NodeObservation)> {
        let [first, last] = [0, u32::MAX].map(|index| NodeId { operator, index });
        self.nodes.range(first..=last).map(|(&id, node)| (id, node))
    }

    /// Returns whether `operator` is known to hold every live segment committed through `index`.
    fn is_operator_complete(&self, operator: OperatorId, index: CommitIndex, view: &View) -> bool {
        self.list_operator_nodes(operator)
            .all(|(_, node)| node.is_complete_through(index, &view.state))
    }
}

/// Sorts the lists of an untrusted report and bounds their memory. No index may exceed
/// `commit_index`, so that the report does not cover segments that are committed after it.
fn normalize_report(report: &mut NodeReport, group_count: usize, commit_index: CommitIndex) {
    fn limit_length<T>(items: &mut Vec<T>, max_count: usize) {
        items.truncate(max_count);
        items.shrink_to_fit();
    }
    limit_length(&mut report.seen_indexes, MAX_SEEN_INCARNATION_COUNT);
    limit_length(&mut report.groups, group_count);
    report
        .groups
        .sort_unstable_by_key(|progress| progress.group);
    for progress in &mut report.groups {
        progress.complete_through = progress.complete_through.min(commit_index);
    }
    limit_length(&mut report.offered_bytes, group_count);
    report.offered_bytes.sort_unstable();
    report.offered_bytes.dedup_by_key(|&mut (group, _)| group);
}
