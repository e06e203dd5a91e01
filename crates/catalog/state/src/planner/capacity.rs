//! Approved capacities, which bound each node's share of its slot (I17), and whether data fits.

use super::Draft;
use super::health::ClusterHealth;
use super::membership::get_node_mut;
use crate::error::ensure_valid;
use crate::map_store::find_held_slot;
use coravel_protocol::command::Refusal;
use coravel_types::{Identity, NodeId, NodeRecord, NodeState, OperatorId};
use std::collections::BTreeMap;
use std::sync::Arc;

/// Without an administrator, a node is approved for at most this multiple of its operator's median.
const MAX_MEDIAN_MULTIPLE: u64 = 2;
/// An estimate of one projection's header and block rounding.
const PROJECTION_OVERHEAD_BYTES: u128 = 4096;
/// `live_bytes` is that of the shortest slot. The longest has about 1% more.
const LONGEST_SLOT_PERCENT: u128 = 102;

impl Draft<'_> {
    pub(super) fn list_nodes_in(
        &self,
        operator: OperatorId,
    ) -> impl Iterator<Item = (NodeId, &NodeRecord)> {
        (self.map.list_operator_nodes(operator)).filter(|(_, node)| node.state == NodeState::In)
    }

    /// Uses the lower median, which one node of two cannot raise.
    pub(super) fn compute_approval_limit(&self, operator: OperatorId) -> u64 {
        let mut nodes: Vec<_> = self.list_nodes_in(operator).collect();
        if nodes.is_empty() {
            nodes.extend(self.map.list_operator_nodes(operator));
        }
        let mut capacities: Vec<_> = (nodes.iter())
            .map(|(_, node)| node.get_approved_bytes())
            .collect();
        capacities.sort_unstable();
        let median = capacities.get(capacities.len().saturating_sub(1) / 2);
        median.map_or(u64::MAX, |bytes| bytes.saturating_mul(MAX_MEDIAN_MULTIPLE))
    }

    /// Fixes the capacities of an operator that is about to receive its slot's groups.
    pub(super) fn approve_initial_capacities(&mut self, operator: OperatorId) {
        let limit = self.compute_approval_limit(operator);
        for (id, node) in &mut self.map.nodes {
            if id.operator == operator && node.approved_bytes.is_none() {
                let capacity_bytes = node.registration.capacity_bytes;
                Arc::make_mut(node).approved_bytes = Some(capacity_bytes.min(limit));
            }
        }
    }

    pub(super) fn approve_capacity(&mut self, id: NodeId, bytes: u64) -> Result<(), Refusal> {
        ensure_valid!(bytes > 0, "capacity_bytes must be positive");
        get_node_mut(&mut self.map, id)?.approved_bytes = Some(bytes);
        self.rebalance_operator(id.operator);
        Ok(())
    }

    /// Moves the groups of revoked nodes only as far as they fit.
    pub(super) fn rebalance_operator(&mut self, operator: OperatorId) {
        let placement = self.get_placement();
        let has_revoked_node = (self.map.list_operator_nodes(operator))
            .any(|(id, _)| self.map.is_revoked(Identity::Node(id)));
        let original_map = has_revoked_node.then(|| self.map.clone());
        placement.rebalance_operator(&mut self.map, operator);
        if let Some(original_map) = original_map
            && (self.check_data_fits(operator, &ClusterHealth::default(), 100)).is_err()
        {
            self.map = original_map;
            placement.fill_eligible_nodes(&mut self.map, operator);
        }
    }

    /// Fails if a node of `operator` that gains a group cannot hold all its groups, unreleased ones
    /// included, in `max_fill_percent` of its capacity.
    pub(super) fn check_data_fits(
        &self,
        operator: OperatorId,
        health: &ClusterHealth,
        max_fill_percent: u8,
    ) -> Result<(), Refusal> {
        let Some(slot) = find_held_slot(&self.map, operator) else {
            return Ok(());
        };
        let base = &self.view.state;
        let get_group_bytes = |group| {
            let summary = base.groups.get(group);
            u128::from(summary.live_bytes) * LONGEST_SLOT_PERCENT / 100
                + u128::from(summary.live_count) * PROJECTION_OVERHEAD_BYTES
        };
        let mut loads = BTreeMap::<NodeId, (u128, bool)>::new();
        for (group, assignments) in self.map.list_groups() {
            let owner = assignments[slot.to_index()].owner;
            let (required_bytes, gains_group) = loads.entry(owner).or_default();
            *required_bytes += get_group_bytes(group);
            *gains_group |= base.map.get_owner(group, slot) != Some(owner);
        }
        // Otherwise two full nodes could each wait for the other to copy its unreleased groups.
        for (&(group, _), previous_owners) in &self.map.previous_owners {
            for id in previous_owners {
                if let Some((required_bytes, _)) = loads.get_mut(id) {
                    *required_bytes += get_group_bytes(group);
                }
            }
        }
        for (id, (required_bytes, _)) in &mut loads {
            let unassigned_groups = &self.map.nodes[id].registration.unassigned_groups;
            for (&group, _) in unassigned_groups.iter().flatten() {
                if self.map.list_sources(group, slot).all(|node| node != *id) {
                    *required_bytes += get_group_bytes(group);
                }
            }
        }
        let get_capacity = |id: &NodeId| {
            let disk_bytes = health.disk_bytes.get(id).copied().unwrap_or(u64::MAX);
            u128::from(disk_bytes.min(self.map.nodes[id].registration.capacity_bytes))
        };
        for (id, &(required_bytes, gains_group)) in &loads {
            ensure_valid!(
                !gains_group
                    || required_bytes * 100 <= get_capacity(id) * u128::from(max_fill_percent),
                "the data does not fit: node {id} would need {required_bytes} bytes, unreleased \
                 groups included, and has a capacity of {}, of which it may fill \
                 {max_fill_percent}%; slot {slot} needs {} bytes, and its {} owners would have {}",
                get_capacity(id),
                loads.values().map(|(bytes, _)| bytes).sum::<u128>(),
                loads.len(),
                loads.keys().map(get_capacity).sum::<u128>()
            );
        }
        Ok(())
    }
}
