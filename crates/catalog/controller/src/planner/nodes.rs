//! Registers nodes and changes their states.

use super::health::ClusterHealth;
use super::space::FillLimit;
use super::{MapEdit, tracks_unassigned_groups};
use coravel_catalog_state::membership::get_node_mut;
use coravel_catalog_state::{ensure_valid, find_held_slot};
use coravel_protocol::command::Refusal;
use coravel_types::{
    GroupId, Identity, NodeId, NodeRecord, NodeRegistration, NodeState, OperatorId, Slot,
};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

const MAX_NODES_PER_OPERATOR: usize = 4096;
/// Bounds one operator's `unassigned_groups`, as a multiple of the group count (I17).
const MAX_UNASSIGNED_COPY_COUNT: usize = 4;

impl MapEdit<'_> {
    pub(super) fn register_node(
        &mut self,
        id: NodeId,
        registration: &NodeRegistration,
        health: &ClusterHealth,
    ) -> Result<(), Refusal> {
        let mut registration = registration.clone();
        registration.unassigned_groups = self.select_unassigned_groups(id, &registration);
        let current = self.map.nodes.get(&id).cloned();
        let is_new = current.is_none();
        let owns_slot =
            !self.map.groups.is_empty() && find_held_slot(&self.map, id.operator).is_some();
        let approved_bytes = match &current {
            Some(node) if node.registration == registration => return Ok(()),
            Some(node) => {
                if node.registration.host != registration.host {
                    self.check_host_change(id, &registration.host)?;
                }
                owns_slot
                    .then(|| node.get_approved_bytes())
                    .or(node.approved_bytes)
            }
            None => {
                let node_count = self.map.list_operator_nodes(id.operator).count();
                ensure_valid!(
                    node_count < MAX_NODES_PER_OPERATOR,
                    "operator {} already has {node_count} nodes",
                    id.operator
                );
                let limit = self.compute_approval_limit(id.operator);
                owns_slot.then_some(registration.capacity_bytes.min(limit))
            }
        };
        let record = NodeRecord {
            registration,
            state: current.as_ref().map_or(NodeState::In, |node| node.state),
            approved_bytes,
        };
        let changes_weight = current.is_none_or(|node| node.get_weight() != record.get_weight());
        self.map.nodes.insert(id, Arc::new(record));
        let mut health = health.clone();
        let mut operators = self.list_affected_operators(id);
        if !operators.is_empty() {
            // A node that starts can register before its first report.
            health.unavailable_nodes.remove(&id);
        } else if is_new && self.header.allow_shared_hosts {
            // No later registration restricts the groups of this node.
            health.stable_nodes.insert(id);
        }
        operators.extend(changes_weight.then_some(id.operator));
        for operator in operators {
            self.rebalance_operator(operator, &health);
        }
        Ok(())
    }

    /// If node `id` has `unassigned_groups`, returns its operator and those that own one on its host.
    fn list_affected_operators(&self, id: NodeId) -> BTreeSet<OperatorId> {
        let registration = &self.map.nodes[&id].registration;
        let Some(groups) = &registration.unassigned_groups else {
            return BTreeSet::new();
        };
        groups
            .keys()
            .flat_map(|group| self.map.groups[usize::from(group.0)])
            .filter(|assignment| {
                self.map.nodes[&assignment.owner].registration.host == registration.host
            })
            .map(|assignment| assignment.owner.operator)
            .chain([id.operator])
            .collect()
    }

    /// Returns the stated groups of which the node is no source, if the catalog has been restored.
    fn select_unassigned_groups(
        &self,
        id: NodeId,
        registration: &NodeRegistration,
    ) -> Option<BTreeMap<GroupId, u32>> {
        let (map, groups) = (&self.map, registration.unassigned_groups.clone()?);
        if !tracks_unassigned_groups(self.view) {
            return None;
        }
        let other_count: usize = map
            .list_operator_nodes(id.operator)
            .filter(|&(other, _)| other != id && !map.is_revoked(Identity::Node(other)))
            .filter_map(|(_, node)| Some(node.registration.unassigned_groups.as_ref()?.len()))
            .sum();
        let max_count = (MAX_UNASSIGNED_COPY_COUNT * map.groups.len()).saturating_sub(other_count);
        let slot = map.get_grant(id.operator).map(|grant| grant.slot);
        let selected = groups.into_iter().filter(|&(group, _)| {
            usize::from(group.0) < map.groups.len()
                && slot.is_none_or(|slot| map.list_sources(group, slot).all(|node| node != id))
        });
        Some(BTreeMap::from_iter(selected.take(max_count))).filter(|groups| !groups.is_empty())
    }

    /// Moving groups would not help: the node keeps their projections as a previous owner.
    fn check_host_change(&self, id: NodeId, host: &str) -> Result<(), Refusal> {
        let map = &self.map;
        let Some(grant) = map
            .get_grant(id.operator)
            .filter(|_| !self.header.allow_shared_hosts)
        else {
            return Ok(());
        };
        for (group, _) in map.list_groups() {
            if map.list_sources(group, grant.slot).any(|node| node == id)
                && let Some(other) = map.find_other_slot_on_host(group, grant.slot, host)
            {
                return Err(super::build_invalid(format!(
                    "node {id} cannot move to host {host:?}, where node {other} holds another slot \
                     of group {group}; drain node {id} first"
                )));
            }
        }
        Ok(())
    }

    pub(super) fn drain_node(&mut self, id: NodeId, health: &ClusterHealth) -> Result<(), Refusal> {
        get_node_mut(&mut self.map, id)?.state = NodeState::Draining;
        let draining_nodes: BTreeSet<_> = self
            .map
            .list_operator_nodes(id.operator)
            .filter_map(|(id, node)| (node.state == NodeState::Draining).then_some(id))
            .collect();
        self.evacuate_slot(id.operator, health, FillLimit::Capacity, |owner| {
            draining_nodes.contains(&owner)
        })
    }

    /// `nodes` belong to one operator.
    pub fn mark_nodes_in(
        &mut self,
        nodes: &[NodeId],
        health: &ClusterHealth,
    ) -> Result<(), Refusal> {
        for &id in nodes {
            ensure_valid!(
                !self.map.is_revoked(Identity::Node(id)),
                "node {id} is revoked"
            );
            get_node_mut(&mut self.map, id)?.state = NodeState::In;
        }
        if let Some(first) = nodes.first() {
            self.rebalance_operator(first.operator, health);
        }
        Ok(())
    }

    /// Moves all groups of `nodes`, which belong to one operator, or fails.
    pub fn mark_nodes_out(
        &mut self,
        nodes: &[NodeId],
        health: &ClusterHealth,
    ) -> Result<(), Refusal> {
        for &id in nodes {
            get_node_mut(&mut self.map, id)?.state = NodeState::Out;
        }
        let (limit, is_evacuated) = (FillLimit::MaxFillPercent, |owner| nodes.contains(&owner));
        nodes.first().map_or(Ok(()), |first| {
            self.evacuate_slot(first.operator, health, limit, is_evacuated)
        })
    }

    /// The caller has checked the recipients' hosts and `compute_copy_limits`.
    pub fn move_groups(&mut self, slot: Slot, moves: &[(GroupId, NodeId)]) {
        for &(group, owner) in moves {
            self.get_placement()
                .move_group(&mut self.map, group, slot, owner);
        }
    }
}
