//! Approved capacities, which bound each node's share of its slot (I17).

use super::MapEdit;
use super::health::ClusterHealth;
use coravel_catalog_state::ensure_valid;
use coravel_catalog_state::membership::get_node_mut;
use coravel_protocol::command::Refusal;
use coravel_types::{NodeId, NodeRecord, NodeState, OperatorId};
use std::sync::Arc;

/// Without an administrator, a node is approved for at most this multiple of its operator's median.
const MAX_MEDIAN_MULTIPLE: u64 = 2;

impl MapEdit<'_> {
    pub(super) fn list_nodes_in(
        &self,
        operator: OperatorId,
    ) -> impl Iterator<Item = (NodeId, &NodeRecord)> {
        self.map
            .list_operator_nodes(operator)
            .filter(|(_, node)| node.state == NodeState::In)
    }

    /// Uses the lower median, which one node of two cannot raise.
    pub(super) fn compute_approval_limit(&self, operator: OperatorId) -> u64 {
        let mut nodes: Vec<_> = self.list_nodes_in(operator).collect();
        if nodes.is_empty() {
            nodes.extend(self.map.list_operator_nodes(operator));
        }
        let mut capacities: Vec<_> = nodes
            .iter()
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

    pub(super) fn approve_capacity(
        &mut self,
        id: NodeId,
        bytes: u64,
        health: &ClusterHealth,
    ) -> Result<(), Refusal> {
        ensure_valid!(bytes > 0, "capacity_bytes must be positive");
        get_node_mut(&mut self.map, id)?.approved_bytes = Some(bytes);
        self.rebalance_operator(id.operator, health);
        Ok(())
    }
}
