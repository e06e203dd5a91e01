//! Summarizes the nodes' reports for the planner.

use super::Monitor;
use crate::planner::ClusterHealth;
use coravel_catalog_state::StateMachine;
use std::time::Instant;

impl Monitor {
    /// Sets only `unavailable_nodes` and the fields about space.
    pub(super) fn summarize_disks(&self) -> ClusterHealth {
        let mut health = ClusterHealth {
            max_fill_percent: Some(self.config.max_fill_percent),
            ..ClusterHealth::default()
        };
        for (&id, node) in &self.nodes {
            if !node.has_working_disk() {
                health.unavailable_nodes.insert(id);
            } else if let Some(report) = &node.report {
                let disk_bytes = report.used_bytes.saturating_add(report.free_bytes);
                health.disk_bytes.insert(id, disk_bytes);
                let used_bytes = report
                    .used_bytes
                    .saturating_add(report.repair.pending_bytes);
                health.used_bytes.insert(id, used_bytes);
                let unreported = node.groups.iter().filter(|owned| {
                    owned.watermark.is_none() && Some(owned.epoch) > node.reporting_since
                });
                let groups = unreported.map(|owned| owned.group).collect();
                health.unreported_groups.insert(id, groups);
                health
                    .offered_bytes
                    .insert(id, report.offered_bytes.clone());
            }
        }
        health
    }

    /// Returns what a rebalancing needs. A node counts as available while it may be silent only
    /// because it or this leader is new.
    pub fn summarize_nodes(&mut self, machine: &StateMachine, now: Instant) -> ClusterHealth {
        self.refresh_observations(machine, now);
        self.summarize_observations(now)
    }

    pub(super) fn summarize_observations(&self, now: Instant) -> ClusterHealth {
        let mut health = self.summarize_disks();
        for (&id, node) in &self.nodes {
            if node.is_healthy_for(self.config.mark_in_delay, now) {
                health.stable_nodes.insert(id);
            } else if !node.is_up()
                && !node.is_disconnected
                && node.get_silence(now) < self.config.report_timeout
            {
                health.unavailable_nodes.remove(&id);
            }
        }
        health
    }

    /// Returns `None` while a node may be silent only because this leader is new.
    pub fn compute_health(
        &mut self,
        machine: &StateMachine,
        now: Instant,
    ) -> Option<ClusterHealth> {
        let view = self.refresh_observations(machine, now);
        let is_new = now.saturating_duration_since(self.started_at) < self.config.report_timeout;
        let mut health = ClusterHealth {
            unavailable_nodes: self.summarize_disks().unavailable_nodes,
            ..self.summarize_observations(now)
        };
        if is_new
            && self
                .nodes
                .values()
                .any(|node| !node.is_up() && !node.is_disconnected)
        {
            return None;
        }
        health.unreported_slots = self.list_unreported_slots(&view);
        health.group_coverages = view
            .state
            .map
            .list_groups()
            .map(|(group, _)| (group, self.build_group_coverage(&view, group)))
            .collect();
        Some(health)
    }
}
