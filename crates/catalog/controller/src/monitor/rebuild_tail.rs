//! Gives the reports of a replacement operator's nodes to its [`TailPlanner`].

use super::Monitor;
use super::node_state::NodeObservation;
use crate::placement::CopyLimits;
use crate::planner::{MapEdit, RebuildTarget, TailPlanner};
use coravel_catalog_state::View;
use coravel_types::{DiskHealth, GroupId, NodeId, NodeState, OperatorId, Slot};
use std::time::Instant;

impl Monitor {
    /// Returns `map_edit` with the groups of late targets on other nodes, if any group moves.
    pub(super) fn plan_tail_moves<'a>(
        &mut self,
        slot: Slot,
        view: &'a View,
        map_edit: Option<&MapEdit<'a>>,
        now: Instant,
    ) -> Option<MapEdit<'a>> {
        let (stored, header) = (self.tail_planners.remove(&slot), &view.state.header);
        let operator = header.rebuilding_operators[slot.to_index()]?;
        let mut planner = match stored {
            Some((planned_operator, planner)) if planned_operator == operator => planner,
            _ => TailPlanner::new(slot, header.allow_shared_hosts, now),
        };
        let list_nodes = || self.list_nodes_in_state(operator, NodeState::In, view);
        for (id, node) in list_nodes() {
            if let Some(report) = &node.report {
                planner.record_progress(id, &report.repair);
            }
        }
        let edited = planner.is_plan_due(now).then(|| {
            let mut map_edit = map_edit
                .cloned()
                .unwrap_or_else(|| self.create_map_edit(view));
            let limits = map_edit.compute_copy_limits(slot, &self.summarize_disks());
            let targets =
                list_nodes().filter_map(|(id, node)| build_target(id, node, view, &limits));
            let moves = planner.plan_moves(map_edit.get_map(), targets.collect(), now);
            map_edit.move_groups(slot, &moves);
            (!moves.is_empty()).then_some(map_edit)
        });
        self.tail_planners.insert(slot, (operator, planner));
        edited.flatten()
    }

    /// Returns whether groups of `operator` may have moved to shorten its current rebuild. A new
    /// leader does not know that, so it assumes it of a group with a previous owner of `operator`.
    pub(super) fn is_tail_planned(&self, operator: OperatorId, view: &View) -> bool {
        let mut previous_owners = view.state.map.previous_owners.values().flatten();
        self.tail_planners
            .values()
            .any(|(planned_operator, planner)| {
                *planned_operator == operator
                    && (planner.has_moved_groups()
                        || previous_owners.any(|id| id.operator == operator))
            })
    }
}

/// A node that is down, or whose disk has failed, is left to the mark-out. One without an entry in
/// `limits` is in maintenance.
fn build_target(
    id: NodeId,
    node: &NodeObservation,
    view: &View,
    limits: &CopyLimits,
) -> Option<RebuildTarget> {
    let report = node.report.as_ref().filter(|_| node.has_working_disk())?;
    let to_u64 = |bytes: u128| u64::try_from(bytes).unwrap_or(u64::MAX);
    let get_size = |group: GroupId| to_u64(limits.group_bytes[usize::from(group.0)]);
    let mut incomplete_groups: Vec<_> = node
        .groups
        .iter()
        .filter(|owned| !owned.is_complete_through(owned.epoch, &view.state))
        .collect();
    incomplete_groups.sort_by_key(|owned| owned.watermark);
    let unreported_groups = incomplete_groups
        .iter()
        .filter(|owned| owned.watermark.is_none());
    let unreported_bytes: u64 = unreported_groups.map(|owned| get_size(owned.group)).sum();
    // Another target would lack the same helpers.
    if report.repair.unrecoverable_count > 0 {
        incomplete_groups.clear();
    }
    let limit = Some(limits.nodes.get(&id)?).filter(|_| report.disk_health == DiskHealth::Healthy);
    // A false rate must not raise a node's share beyond its approved capacity (I17).
    let owned_bytes = node.groups.iter().map(|owned| get_size(owned.group)).sum();
    let approved_bytes = view.state.map.nodes[&id].get_weight();
    Some(RebuildTarget {
        node: id,
        pending_bytes: report.repair.pending_bytes.saturating_add(unreported_bytes),
        spare_bytes: limit
            .map_or(0, |limit| to_u64(limit.free_bytes))
            .min(approved_bytes.saturating_sub(owned_bytes)),
        movable_groups: incomplete_groups
            .iter()
            .map(|owned| (owned.group, get_size(owned.group)))
            .collect(),
    })
}
