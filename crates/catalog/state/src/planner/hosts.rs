//! Decides whether the nodes of one machine may stop.

use super::consequences::check_groups_stay_readable;
use super::membership::get_node_mut;
use super::{ClusterHealth, Draft, PlanOutcome};
use crate::error::{RequestResult, StateError, StateResult, ensure_valid, extract_outcome};
use crate::log_command::InternalCommand;
use crate::machine::{StateMachine, View};
use coravel_protocol::command::Refusal;
use coravel_protocol::head::has_catalog_lease;
use coravel_protocol::roster::{QuorumKind, Roster};
use coravel_protocol::scope::StatusScope;
use coravel_types::{ClusterMap, Identity, NodeId, NodeState};
use std::collections::{BTreeMap, BTreeSet};

impl StateMachine {
    /// Decides a validated `Command::SetMaintenance`. `None` ends the maintenance.
    pub fn plan_maintenance(
        &self,
        caller: Identity,
        host: &str,
        end_unix_ms: Option<u64>,
        health: &ClusterHealth,
    ) -> Result<PlanOutcome, StateError> {
        let view = self.get_view();
        let plan = || -> RequestResult<_> {
            let scope = StatusScope::from_identity(caller);
            let nodes = Vec::from_iter(list_host_nodes(&view.state.map, host, scope)?);
            if end_unix_ms.is_some() {
                // A machine that stops takes the nodes of every operator on it down.
                let stopping_nodes = list_host_nodes(&view.state.map, host, StatusScope::Trust)?;
                check_groups_stay_readable(&view, &stopping_nodes, health)?;
                let other_nodes = &list_maintenance_nodes(&view)? - &stopping_nodes;
                check_no_shared_group(&view.state.map, &stopping_nodes, &other_nodes)?;
                check_lease_quorum(&view.state.map, &(&stopping_nodes | &other_nodes), health)?;
            }
            Ok(Some(InternalCommand::SetMaintenance { nodes, end_unix_ms }))
        };
        extract_outcome(plan())
    }
}

impl Draft<'_> {
    /// Drains the nodes together, so that no group moves to another disk of the same host.
    pub(super) fn drain_host(&mut self, host: &str, health: &ClusterHealth) -> RequestResult<()> {
        let nodes = list_host_nodes(&self.map, host, StatusScope::Trust)?;
        check_groups_stay_readable(self.view, &nodes, health)?;
        for &id in &nodes {
            get_node_mut(&mut self.map, id)?.state = NodeState::Draining;
        }
        // One drain moves the groups of every draining node of its operator.
        let node_by_operator = BTreeMap::from_iter(nodes.iter().map(|&id| (id.operator, id)));
        for id in node_by_operator.into_values() {
            self.drain_node(id, health)?;
        }
        Ok(())
    }
}

/// Returns the nodes of `scope` on `host` that are not revoked. Fails if there is none.
fn list_host_nodes(
    map: &ClusterMap,
    host: &str,
    scope: StatusScope,
) -> Result<BTreeSet<NodeId>, Refusal> {
    let nodes = map.nodes.iter().filter_map(|(&id, node)| {
        let identity = Identity::Node(id);
        let is_selected = scope.includes_process(identity) && !map.is_revoked(identity);
        (is_selected && node.registration.host == host).then_some(id)
    });
    let nodes = BTreeSet::from_iter(nodes);
    ensure_valid!(
        !nodes.is_empty(),
        "host {host:?} has no node that the caller administers; `coravel status --nodes` lists \
         the hosts"
    );
    Ok(nodes)
}

/// Returns the nodes of every operator on each host that has an unrevoked node in maintenance.
fn list_maintenance_nodes(view: &View) -> StateResult<BTreeSet<NodeId>> {
    let (map, maintenance) = (&view.state.map, view.tables.read_maintenance()?);
    let hosts = BTreeSet::from_iter(map.nodes.iter().filter_map(|(&id, node)| {
        let may_stop = maintenance.contains_key(&id) && !map.is_revoked(Identity::Node(id));
        may_stop.then_some(&node.registration.host)
    }));
    let nodes = map.nodes.iter();
    Ok(nodes
        .filter_map(|(&id, node)| hosts.contains(&node.registration.host).then_some(id))
        .collect())
}

/// Gateways write to a host until it stops, and a write commits with five projections. Four of
/// those remain only if at most one owner of the group stops.
fn check_no_shared_group(
    map: &ClusterMap,
    stopping_nodes: &BTreeSet<NodeId>,
    other_nodes: &BTreeSet<NodeId>,
) -> Result<(), Refusal> {
    for (group, assignments) in map.list_groups() {
        let has_owner_in =
            |nodes: &BTreeSet<NodeId>| assignments.iter().any(|it| nodes.contains(&it.owner));
        ensure_valid!(
            !(has_owner_in(other_nodes) && has_owner_in(stopping_nodes)),
            "the host shares placement group {group} with another host in maintenance, so an \
             object that is written before both stop could be unreadable; wait until that \
             maintenance has ended"
        );
    }
    Ok(())
}

/// Without a lease the catalog refuses every read, however many projections are reachable.
fn check_lease_quorum(
    map: &ClusterMap,
    stopping_nodes: &BTreeSet<NodeId>,
    health: &ClusterHealth,
) -> Result<(), Refusal> {
    if map.groups.is_empty() || !has_catalog_lease(map.membership.feature_level) {
        return Ok(());
    }
    let quorum = Roster::from_map(map).find_quorum_value(QuorumKind::Lease, |node, _| {
        let is_absent = stopping_nodes.contains(&node) || health.unavailable_nodes.contains(&node);
        (!is_absent).then_some(())
    });
    ensure_valid!(
        quorum.is_some(),
        "fewer than four operators would have half of their nodes up, so the catalog would lose \
         its lease and refuse every request"
    );
    Ok(())
}
