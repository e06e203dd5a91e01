//! Hints and status.

use super::Monitor;
use super::node_state::{NodeObservation, OwnedGroup};
use super::run_limit::compute_max_run_size;
use coravel_catalog_state::{StateError, StateMachine, View, find_held_slot};
use coravel_protocol::process::ProcessSummary;
use coravel_protocol::scope::StatusScope;
use coravel_protocol::status::*;
use coravel_types::{
    CommitIndex, DiskHealth, Identity, NodeId, NodeRecord, OperatorId, OperatorRecord, WRITE_QUORUM,
};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

const DUPLICATE_REPORT_PERIOD: Duration = Duration::from_mins(15);
const DUPLICATE_MESSAGE: &str = "two processes have run as this node in the last 15 minutes: \
    stop the copy, or issue it a certificate with an unused index";

/// Per slot. It bounds the size of the hints, which every process receives.
const MAX_LAGGING_GROUP_COUNT: usize = 1024;

/// Returns the lowest watermark of one slot's `groups`, and that of its complete groups.
fn summarize_watermarks<'a>(
    groups: impl Iterator<Item = &'a OwnedGroup>,
) -> (CommitIndex, SlotProgress) {
    let (mut limit, mut lagging) = (None, Vec::new());
    for owned in groups {
        match owned.watermark {
            Some(watermark) if owned.listed_through == owned.watermark => {
                limit = Some(watermark.min(limit.unwrap_or(watermark)));
            }
            watermark => lagging.push((watermark.unwrap_or_default(), owned.group)),
        }
    }
    let lowest = lagging
        .iter()
        .map(|entry| entry.0)
        .chain(limit)
        .min()
        .unwrap_or_default();
    let mut watermark = limit.unwrap_or(lowest);
    if lagging.len() > MAX_LAGGING_GROUP_COUNT {
        let (_, first_omitted, _) = lagging.select_nth_unstable(MAX_LAGGING_GROUP_COUNT);
        watermark = watermark.min(first_omitted.0);
    }
    let lagging_groups = lagging
        .iter()
        .filter(|entry| entry.0 < watermark)
        .map(|entry| entry.1)
        .collect();
    (
        lowest,
        SlotProgress {
            watermark,
            lagging_groups,
        },
    )
}

impl Monitor {
    pub fn compute_hints(&mut self, machine: &StateMachine, now: Instant) -> ClusterHints {
        let view = self.refresh_observations(machine, now);
        let mut hints = ClusterHints {
            max_run_size: compute_max_run_size(self.nodes.values()),
            ..ClusterHints::default()
        };
        for (&id, node) in &self.nodes {
            if node.is_disconnected || node.get_silence(now) >= self.config.report_timeout {
                hints.down_nodes.insert(id);
            } else if node
                .get_disk_health()
                .is_some_and(|health| health != DiskHealth::Healthy)
            {
                hints.unwritable_nodes.insert(id);
                hints
                    .failed_nodes
                    .extend((!node.has_working_disk()).then_some(id));
            }
            let is_behind = |index: &CommitIndex| {
                node.groups.iter().any(|owned| {
                    let index = owned.epoch.max(*index);
                    owned.is_refilling && owned.watermark.is_some_and(|watermark| watermark < index)
                })
            };
            hints.refilling_nodes.extend(
                node.reporting_since
                    .filter(is_behind)
                    .map(|index| (id, index)),
            );
        }
        for (index, operator) in view
            .state
            .map
            .membership
            .slot_operators
            .into_iter()
            .enumerate()
        {
            let groups = operator
                .into_iter()
                .flat_map(|operator| self.list_operator_nodes(operator))
                .filter(|(_, node)| node.is_up())
                .flat_map(|(_, node)| &node.groups);
            (hints.slot_watermarks[index], hints.slot_progress[index]) =
                summarize_watermarks(groups);
        }
        hints
    }

    /// `wall_clock_ms` dates certificates, and the objects that were committed before this term.
    /// `scope` applies only to `processes`; `ClusterStatus::restrict_to_scope` applies it to the rest.
    pub fn compute_status(
        &mut self,
        machine: &StateMachine,
        catalog: CatalogStatus,
        scope: StatusScope,
        now: Instant,
        wall_clock_ms: u64,
    ) -> Result<ClusterStatus, StateError> {
        let view = self.refresh_observations(machine, now);
        self.load_maintenance(&view)?;
        let (header, map) = (&view.state.header, &view.state.map);
        let is_complete = |node: &NodeObservation| {
            node.findings.is_empty() && node.is_complete_through(header.index, &view.state)
        };
        let are_nodes_complete = self.nodes.values().all(is_complete);
        let groups = self.compute_group_bounds(&view);
        let lag = if are_nodes_complete {
            Duration::ZERO
        } else {
            self.compute_redundancy_lag(&view, &groups, now, wall_clock_ms)?
        };
        let counts = self.count_segments(&view, &groups)?;
        let mut repair = self.sum_repair_progress(&view);
        let lacks_lease = self.missing_lease.is_some();
        // No repair runs without a lease, so none has shown that a segment is unrecoverable.
        repair.unrecoverable_count = match lacks_lease {
            true => 0,
            false => repair.unrecoverable_count.max(counts.unrecoverable_count),
        };
        let mut unrecoverable_objects = Vec::new();
        if repair.unrecoverable_count > 0 || counts.unrecoverable_count > 0 {
            unrecoverable_objects = self.sample_unrecoverable_objects(&view, &groups)?;
        }
        let mut processes = view.summarize_processes(scope, wall_clock_ms)?;
        for (&id, node) in &self.nodes {
            if node
                .duplicate_seen_at
                .is_some_and(|at| now < at + DUPLICATE_REPORT_PERIOD)
            {
                processes.add_problem(Identity::Node(id), DUPLICATE_MESSAGE.to_owned());
            }
            if let Some(refusal) = &node.mark_out_refusal
                && !node.has_working_disk()
                && !node.groups.is_empty()
            {
                processes.add_problem(Identity::Node(id), refusal.description.clone());
            }
        }
        self.report_lost_commits(&view, &mut processes)?;
        self.record_status_losses(&view, &catalog, counts.unrecoverable_count > 0, now)?;
        let mut status = ClusterStatus {
            losses: self.list_losses(&view, now, wall_clock_ms)?,
            lacks_lease,
            writable: !lacks_lease && self.has_writable_group(&view),
            full_redundancy: !map.groups.is_empty() && are_nodes_complete,
            operators: map
                .membership
                .operators
                .iter()
                .map(|(&id, record)| self.build_operator_status(id, record, &view))
                .collect(),
            nodes: map
                .nodes
                .iter()
                .map(|(&id, record)| build_node_status(id, record, &self.nodes[&id]))
                .collect(),
            repair,
            unrecoverable_objects,
            catalog,
            usage: view.list_usage()?,
            is_counting_usage: view.is_counting_usage(),
            object_count: header.object_count,
            noncurrent_version_count: header.noncurrent_version_count.unwrap_or(0),
            segment_count: header.segment_count,
            processes,
            readable: !lacks_lease && counts.unrecoverable_count + counts.unverified_count == 0,
            unreadable_segment_count: counts.unrecoverable_count,
            unverified_segment_count: counts.unverified_count,
            segments_by_reachable_projections: counts.by_projections,
            redundancy_lag_seconds: lag.as_millis() as f64 / 1000.0,
            repair_failing_nodes: self
                .nodes
                .iter()
                .filter(|(_, node)| node.has_source_failure())
                .map(|(&id, _)| id)
                .collect(),
            repair_blocking_nodes: self
                .nodes
                .iter()
                .filter(|(_, node)| is_repair_blocked(node))
                .map(|(&id, _)| id)
                .collect(),
        };
        self.suggest_standbys(&view, &mut status);
        Ok(status)
    }

    /// Adds one problem for each earlier incarnation of which a node has seen a commit that the
    /// catalog lacks.
    fn report_lost_commits(
        &self,
        view: &View,
        processes: &mut ProcessSummary,
    ) -> Result<(), StateError> {
        let header = &view.state.header;
        let lineage = view.read_lineage()?;
        let mut highest_indexes = BTreeMap::new();
        for (&id, node) in &self.nodes {
            for &(incarnation, index) in node.report.iter().flat_map(|report| &report.seen_indexes)
            {
                if incarnation != header.incarnation && index > lineage.get_last_index(incarnation)
                {
                    let highest = highest_indexes.entry(incarnation).or_insert((index, id));
                    *highest = (index, id).max(*highest);
                }
            }
        }
        for (incarnation, (index, id)) in highest_indexes {
            let description = format!(
                "it has seen commit index {index} of catalog incarnation {incarnation}, and the \
                 restored catalog lacks those after {}: restore from a more recent archive, or \
                 salvage the lost writes and run `coravel catalog accept-loss {incarnation}`",
                lineage.get_last_index(incarnation)
            );
            processes.add_lost_commit_problem(Identity::Node(id), description);
        }
        Ok(())
    }

    fn has_writable_group(&self, view: &View) -> bool {
        let mut owner_counts = vec![0u8; view.state.map.groups.len()];
        let healthy_nodes = self
            .nodes
            .values()
            .filter(|node| node.get_disk_health() == Some(DiskHealth::Healthy));
        healthy_nodes.flat_map(|node| &node.groups).any(|owned| {
            let owner_count = &mut owner_counts[usize::from(owned.group.0)];
            *owner_count += 1;
            usize::from(*owner_count) >= WRITE_QUORUM
        })
    }

    fn build_operator_status(
        &self,
        id: OperatorId,
        record: &OperatorRecord,
        view: &View,
    ) -> OperatorStatus {
        let slot = record.grant.as_ref().map(|grant| grant.slot);
        let nodes: Vec<_> = self
            .list_operator_nodes(id)
            .filter(|(id, _)| view.state.map.nodes.contains_key(id))
            .collect();
        let up_node_count = nodes.iter().filter(|(_, node)| node.is_up()).count() as u32;
        let count_disks = |health| {
            let disks = nodes.iter().filter_map(|(_, node)| node.get_disk_health());
            disks.filter(|disk_health| *disk_health == health).count() as u32
        };
        OperatorStatus {
            id: Some(id),
            name: record.name.clone(),
            is_usable_standby: false,
            suggested_standby: None,
            slot,
            replaced: slot.is_some() && find_held_slot(&view.state.map, id).is_none(),
            reachable: nodes.iter().any(|(_, node)| node.is_running()),
            rebuilding: view.state.header.rebuilding_operators.contains(&Some(id))
                && !self.has_finished_rebuild(id, record.granted_at, view),
            node_count: nodes.len() as u32,
            up_node_count,
            audit_failure_count: self.audit_failure_counts.get(&id).copied().unwrap_or(0),
            full_disk_count: count_disks(DiskHealth::Full),
            failed_disk_count: count_disks(DiskHealth::Failed),
        }
    }

    pub(super) fn has_finished_rebuild(
        &self,
        operator: OperatorId,
        granted_at: CommitIndex,
        view: &View,
    ) -> bool {
        self.is_operator_complete(operator, granted_at, view)
            && self
                .list_operator_nodes(operator)
                .all(|(_, node)| node.findings.is_empty())
    }

    /// Every live segment of a group without a current watermark counts as pending. The sums
    /// saturate, because reports are not trusted.
    fn sum_repair_progress(&self, view: &View) -> RepairProgress {
        let mut total = RepairProgress::default();
        let add = |sum: &mut u64, value: u64| *sum = sum.saturating_add(value);
        // Each operator may report the same segment, and two nodes of one operator do not.
        let mut unrecoverable_counts = BTreeMap::new();
        for (id, node) in &self.nodes {
            add(&mut total.restored_bytes, node.restored_bytes);
            let has_watermark = node.groups.iter().any(|owned| owned.watermark.is_some());
            if let Some(report) = node.report.as_ref().filter(|_| has_watermark) {
                let repair = &report.repair;
                add(&mut total.pending_count, repair.pending_count);
                add(&mut total.pending_bytes, repair.pending_bytes);
                add(&mut total.in_flight_count, repair.in_flight_count);
                add(&mut total.bytes_per_second, repair.bytes_per_second);
                add(
                    unrecoverable_counts.entry(id.operator).or_default(),
                    repair.unrecoverable_count,
                );
            }
            for owned in node.groups.iter().filter(|owned| owned.watermark.is_none()) {
                let summary = view.state.groups.get(owned.group);
                add(&mut total.pending_count, summary.live_count);
                add(&mut total.pending_bytes, summary.live_bytes);
            }
        }
        total.unrecoverable_count = unrecoverable_counts.into_values().max().unwrap_or(0);
        total
    }
}

/// A disk can lack the space for a projection before it counts as full.
fn is_repair_blocked(node: &NodeObservation) -> bool {
    node.report.as_ref().is_some_and(|report| {
        let repair = report.repair;
        let mean_size = repair.pending_bytes.checked_div(repair.pending_count);
        mean_size.is_some_and(|size| {
            report.disk_health == DiskHealth::Full
                || (report.free_bytes < size && repair.bytes_per_second == 0)
        })
    })
}

fn build_node_status(id: NodeId, record: &NodeRecord, node: &NodeObservation) -> NodeStatus {
    let report = node.report.as_ref();
    NodeStatus {
        id,
        state: record.state,
        host: record.registration.host.clone(),
        mount_point: record.registration.mount_point.clone(),
        maintenance_end_unix_ms: node.maintenance_end_unix_ms,
        is_awaiting_lease: node.is_awaiting_lease,
        disk_health: node.get_disk_health(),
        group_count: node.groups.len() as u32,
        unreleased_group_count: node
            .unreleased_group_count
            .saturating_add(report.map_or(0, |report| report.offered_group_count)),
        used_bytes: report.map_or(0, |report| report.used_bytes),
        free_bytes: report.map_or(0, |report| report.free_bytes),
    }
}
