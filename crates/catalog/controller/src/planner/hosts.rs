//! Decides whether the nodes of one machine may stop.

use super::consequences::check_groups_stay_readable;
use super::turns::plan_turns;
use super::{ClusterHealth, MapEdit, PlanOutcome, build_invalid};
use coravel_catalog_state::membership::get_node_mut;
use coravel_catalog_state::{
    InternalCommand, RequestResult, StateError, StateMachine, ensure_valid, extract_outcome,
    list_stopping_nodes,
};
use coravel_protocol::command::Refusal;
use coravel_protocol::head::has_catalog_lease;
use coravel_protocol::roster::{QuorumKind, Roster};
use coravel_protocol::scope::StatusScope;
use coravel_types::{ClusterMap, GroupId, Identity, NodeId, NodeState, READ_QUORUM, WRITE_QUORUM};
use std::collections::{BTreeMap, BTreeSet};

/// Decides a validated `Command::SetMaintenance`. A duration of 0 ends the maintenance. `unix_ms` is
/// the catalog's time.
pub fn plan_maintenance(
    machine: &StateMachine,
    caller: Identity,
    host: &str,
    duration_seconds: u32,
    unix_ms: u64,
    health: &ClusterHealth,
) -> Result<PlanOutcome, StateError> {
    let view = machine.get_view();
    let map = &*view.state.map;
    let now_ms = view.convert_to_maintenance_time(unix_ms);
    let end_unix_ms = (duration_seconds > 0).then(|| now_ms + u64::from(duration_seconds) * 1000);
    let plan = || -> RequestResult<_> {
        let nodes = list_host_nodes(map, host, StatusScope::from_identity(caller))?;
        let turns = plan_turns(&view, caller, &nodes, end_unix_ms, now_ms)?;
        if end_unix_ms.is_some() {
            // A machine that stops takes the nodes of every operator on it down.
            let host_nodes = list_host_nodes(map, host, StatusScope::Trust)?;
            check_groups_stay_readable(&view, &host_nodes, health)?;
            let announced_nodes = &view.read_maintenance_nodes()? | &host_nodes;
            let stopping_nodes = list_stopping_nodes(map, &announced_nodes);
            check_later_writes(map, &host_nodes, &stopping_nodes)?;
            check_lease_quorum(map, &stopping_nodes, health)?;
        }
        Ok(Some(InternalCommand::SetMaintenance {
            nodes: Vec::from_iter(nodes),
            end_unix_ms,
            turns,
        }))
    };
    extract_outcome(plan())
}

impl MapEdit<'_> {
    /// No group moves to a host in maintenance, but a node can change its host, and the first
    /// placement uses every node.
    pub(super) fn check_stopping_owners(&self) -> Result<(), Refusal> {
        if self.maintenance_nodes.is_empty() {
            return Ok(());
        }
        let [old_groups, new_groups] = [&*self.view.state.map, &self.map].map(|map| {
            let stopping_nodes = list_stopping_nodes(map, &self.maintenance_nodes);
            BTreeSet::from_iter(list_endangered_groups(map, &stopping_nodes))
        });
        new_groups.difference(&old_groups).next().map_or(Ok(()), |group| {
            Err(build_invalid(format!(
                "placement group {group} would have several owners on hosts in maintenance; wait \
                 until that maintenance has ended"
            )))
        })
    }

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

/// Gateways write to a host until it stops, and a write commits with five projections. Four of
/// those remain only if at most one owner of the group stops. Returns the groups with more.
fn list_endangered_groups<'a>(
    map: &'a ClusterMap,
    stopping_nodes: &'a BTreeSet<NodeId>,
) -> impl Iterator<Item = GroupId> + 'a {
    map.list_groups().filter_map(|(group, assignments)| {
        let owners = assignments.iter().map(|assignment| assignment.owner);
        let stopping_owners = owners.filter(|owner| stopping_nodes.contains(owner));
        (stopping_owners.count() > WRITE_QUORUM - READ_QUORUM).then_some(group)
    })
}

fn check_later_writes(
    map: &ClusterMap,
    host_nodes: &BTreeSet<NodeId>,
    stopping_nodes: &BTreeSet<NodeId>,
) -> Result<(), Refusal> {
    if let Some(group) = list_endangered_groups(map, host_nodes).next() {
        return Err(build_invalid(format!(
            "the host owns several slots of placement group {group}, so an object that is written \
             before it stops could be unreadable; drain its nodes of all operators but one first"
        )));
    }
    if let Some(group) = list_endangered_groups(map, stopping_nodes).next() {
        return Err(build_invalid(format!(
            "the host shares placement group {group} with another host in maintenance, so an \
             object that is written before both stop could be unreadable; wait until that \
             maintenance has ended"
        )));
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
