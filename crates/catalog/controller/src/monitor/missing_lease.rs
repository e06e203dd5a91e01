//! What the leader knows of the nodes while the catalog has no lease.

use super::Monitor;
use coravel_types::NodeId;
use std::collections::BTreeSet;
use std::time::Instant;

/// A node that starts while the catalog has no lease receives no map, and so sends no report.
#[derive(Clone, Debug)]
pub struct MissingLease {
    /// The nodes that answer on their streams of heads.
    pub running_nodes: BTreeSet<NodeId>,
    /// Until the catalog has fenced the nodes it may lack commits, and its map may name other owners
    /// than those that have the projections.
    pub is_fenced: bool,
}

impl Monitor {
    /// `missing_lease` is `None` while the catalog has a lease or needs none.
    pub fn observe_lease(&mut self, missing_lease: Option<MissingLease>, now: Instant) {
        if self.missing_lease.is_some() {
            for node in self.nodes.values_mut() {
                node.add_time_without_lease(self.lease_held_since, now);
            }
        }
        if self.missing_lease.is_some() || missing_lease.is_some() {
            self.lease_held_since = now;
        }
        self.missing_lease = missing_lease;
        let are_reports_due = self.are_reports_due(now);
        for (id, node) in &mut self.nodes {
            if let Some(missing_lease) = &self.missing_lease {
                node.is_awaiting_lease = !node.is_up() && missing_lease.running_nodes.contains(id);
                if node.is_awaiting_lease {
                    node.reset_downtime(now);
                }
            } else if are_reports_due {
                node.is_awaiting_lease = false;
            }
        }
    }

    /// Returns whether the nodes have had `report_timeout` to report to this leader under a lease.
    pub(super) fn are_reports_due(&self, now: Instant) -> bool {
        self.missing_lease.is_none()
            && now.saturating_duration_since(self.lease_held_since) >= self.config.report_timeout
    }

    pub(super) fn may_have_outdated_map(&self) -> bool {
        let missing_lease = self.missing_lease.as_ref();
        missing_lease.is_some_and(|missing_lease| !missing_lease.is_fenced)
    }
}
