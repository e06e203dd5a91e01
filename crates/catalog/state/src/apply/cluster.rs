//! Commands that change the cluster map.

use super::Batch;
use crate::error::{RequestResult, ensure_valid};
use crate::keys::Key;
use crate::log_command::Release;
use crate::map_store::{find_held_slot, store_map};
use crate::placement::Placement;
use crate::records::WriteOrder;
use crate::tables::OPEN_LEASES;
use coravel_protocol::command::{AdminCommand, Refusal};
use coravel_types::*;
use std::collections::BTreeSet;
use std::sync::Arc;

const MAX_NODES_PER_OPERATOR: usize = 4096;

impl Batch<'_> {
    /// Edits a copy of the map, and stores it as a new version if `edit` succeeds and changes it.
    pub(super) fn update_map(
        &mut self,
        edit: impl FnOnce(&mut ClusterMap) -> Result<(), Refusal>,
    ) -> RequestResult<()> {
        let mut map = ClusterMap::clone(&self.state.map);
        edit(&mut map)?;
        if map != *self.state.map {
            map.version.index = self.get_index();
            store_map(&mut self.tables, &self.state.map, &map)?;
            self.state.map = Arc::new(map);
        }
        Ok(())
    }

    fn get_placement(&self) -> Placement {
        Placement {
            epoch: self.get_index(),
            allow_shared_hosts: self.state.header.allow_shared_hosts,
        }
    }

    pub(super) fn apply_admin_command(&mut self, command: &AdminCommand) -> RequestResult<()> {
        let placement = self.get_placement();
        match command {
            AdminCommand::EnrolOperator {
                operator,
                name,
                grant,
            } => self.update_map(|map| {
                enrol_operator(map, *operator, name, grant.as_ref(), placement.epoch)
            }),
            AdminCommand::PlaceGroups {
                group_count,
                allow_shared_hosts,
            } => self.place_groups(*group_count as usize, *allow_shared_hosts),
            AdminCommand::ReplaceOperator { old, grant } => self.replace_operator(*old, grant),
            AdminCommand::DrainNode { node } => self.drain_node(*node),
            AdminCommand::MarkNodeIn { node } => self.mark_node_in(*node),
            AdminCommand::Revoke(revocation) => self.update_map(|map| {
                revoke_identities(map, *revocation, placement);
                Ok(())
            }),
        }
    }

    pub(super) fn register_node(
        &mut self,
        id: NodeId,
        registration: &NodeRegistration,
    ) -> RequestResult<()> {
        let nodes = &self.state.map.nodes;
        let current = nodes.get(&id);
        if current.is_some_and(|node| node.registration == *registration) {
            return Ok(());
        }
        let node_count = nodes
            .keys()
            .filter(|node| node.operator == id.operator)
            .count();
        ensure_valid!(
            current.is_some() || node_count < MAX_NODES_PER_OPERATOR,
            "operator {} already has {node_count} nodes",
            id.operator
        );
        let changes_placement = current.is_none_or(|node| {
            node.registration.host != registration.host
                || node.registration.capacity_bytes != registration.capacity_bytes
        });
        let record = NodeRecord {
            registration: registration.clone(),
            state: current.map_or(NodeState::In, |node| node.state),
        };
        let placement = self.get_placement();
        self.update_map(|map| {
            map.nodes.insert(id, Arc::new(record));
            if changes_placement {
                placement.rebalance_operator(map, id.operator);
            }
            Ok(())
        })
    }

    fn place_groups(&mut self, group_count: usize, allow_shared_hosts: bool) -> RequestResult<()> {
        let current_count = self.state.map.groups.len();
        if current_count == group_count {
            return Ok(());
        }
        ensure_valid!(
            current_count == 0,
            "group_count is fixed at {current_count}, got {group_count}"
        );
        let placement = Placement {
            allow_shared_hosts,
            ..self.get_placement()
        };
        self.update_map(|map| placement.create_groups(map, group_count))?;
        self.state.header.allow_shared_hosts = allow_shared_hosts;
        Ok(())
    }

    fn replace_operator(&mut self, old: OperatorId, grant: &SlotGrant) -> RequestResult<()> {
        let (map, new, slot) = (&self.state.map, grant.operator, grant.slot);
        ensure_valid!(old != new, "operator {old} cannot replace itself");
        let holder = map.membership.slot_operators[slot.to_index()];
        if holder == Some(new) && map.get_grant(old).is_some_and(|old| old.slot == slot) {
            return Ok(());
        }
        ensure_valid!(
            holder == Some(old),
            "operator {old} does not hold slot {slot}"
        );
        let placement = self.get_placement();
        self.update_map(|map| {
            grant_slot(map, grant, placement.epoch)?;
            placement.evacuate_nodes(map, new, &BTreeSet::new())
        })?;
        self.state.header.rebuilding_operators[slot.to_index()] = Some(new);
        Ok(())
    }

    pub(super) fn finish_rebuild(&mut self, operator: OperatorId, granted_at: CommitIndex) {
        let map = &self.state.map;
        if let Some(slot) = find_held_slot(map, operator)
            && map.membership.operators[&operator].granted_at == granted_at
        {
            self.state.header.rebuilding_operators[slot.to_index()] = None;
        }
    }

    fn drain_node(&mut self, id: NodeId) -> RequestResult<()> {
        let (placement, groups) = (self.get_placement(), self.state.groups.clone());
        self.update_map(|map| {
            set_node_state(map, id, NodeState::Draining)?;
            placement.evacuate_nodes(map, id.operator, &BTreeSet::new())?;
            if find_held_slot(map, id.operator).is_some() {
                let live_bytes: u128 = (map.list_groups())
                    .map(|(group, _)| u128::from(groups.get(group).live_bytes))
                    .sum();
                let capacity_bytes: u128 = (map.nodes.iter())
                    .filter(|(node, record)| node.operator == id.operator && record.state == NodeState::In)
                    .map(|(_, record)| u128::from(record.registration.capacity_bytes))
                    .sum();
                ensure_valid!(
                    live_bytes <= capacity_bytes,
                    "the operator stores {live_bytes} bytes, and its other nodes hold {capacity_bytes}"
                );
            }
            Ok(())
        })
    }

    fn mark_node_in(&mut self, id: NodeId) -> RequestResult<()> {
        let placement = self.get_placement();
        self.update_map(|map| {
            ensure_valid!(!map.is_revoked(Identity::Node(id)), "node {id} is revoked");
            set_node_state(map, id, NodeState::In)?;
            placement.rebalance_operator(map, id.operator);
            Ok(())
        })
    }

    pub(super) fn undo_mark_out(&mut self, id: NodeId) -> RequestResult<()> {
        if !self.has_state(id, NodeState::Out) {
            return Ok(());
        }
        self.mark_node_in(id)
    }

    pub(super) fn mark_node_out(
        &mut self,
        id: NodeId,
        unavailable_nodes: &BTreeSet<NodeId>,
    ) -> RequestResult<()> {
        if !self.has_state(id, NodeState::In) {
            return Ok(());
        }
        let placement = self.get_placement();
        self.update_map(|map| {
            set_node_state(map, id, NodeState::Out)?;
            placement.evacuate_nodes(map, id.operator, unavailable_nodes)
        })
    }

    fn has_state(&self, id: NodeId, state: NodeState) -> bool {
        (self.state.map.nodes.get(&id)).is_some_and(|node| node.state == state)
    }

    /// Ignores each release whose assignment or disk has changed since it was decided (I9).
    pub(super) fn release_owners(&mut self, releases: &[Release]) -> RequestResult<()> {
        let mut marker_keys = Vec::new();
        self.update_map(|map| {
            for release in releases {
                let Release {
                    group,
                    owner,
                    epoch,
                    disk_incarnation,
                } = *release;
                if let Some(slot) = find_held_slot(map, owner.operator)
                    && map.get_assignment(group, slot) == Some(Assignment { owner, epoch })
                    && map.nodes[&owner].registration.disk_incarnation == disk_incarnation
                {
                    let nodes = map
                        .previous_owners
                        .remove(&(group, slot))
                        .into_iter()
                        .flatten();
                    marker_keys.extend(nodes.map(|node| Key::for_release_marker(group, node)));
                }
            }
            Ok(())
        })?;
        // A start of 0 leaves the marker horizon, which concerns deletions, unchanged.
        let order = WriteOrder {
            start: CommitIndex(0),
            is_conditional: false,
        };
        for key in marker_keys {
            self.add_marker(&key, order)?;
        }
        Ok(())
    }

    pub(super) fn start_incarnation(
        &mut self,
        incarnation: CatalogIncarnation,
    ) -> RequestResult<()> {
        if incarnation == self.state.header.incarnation {
            return Ok(());
        }
        let epoch = self.get_index();
        self.state.header.incarnation = incarnation;
        self.state.header.incarnation_started_at = epoch;
        self.tables.remove_rows(OPEN_LEASES, &Key::default())?;
        self.update_map(|map| {
            map.version.incarnation = incarnation;
            for assignment in map.groups.iter_mut().flatten() {
                assignment.epoch = epoch;
            }
            Ok(())
        })
    }
}

fn enrol_operator(
    map: &mut ClusterMap,
    operator: OperatorId,
    name: &str,
    grant: Option<&SlotGrant>,
    index: CommitIndex,
) -> Result<(), Refusal> {
    for (&id, record) in &map.membership.operators {
        ensure_valid!(
            (id == operator) == (record.name == name),
            "operator {id} is already enrolled as {:?}",
            record.name
        );
    }
    let record = OperatorRecord {
        name: name.to_owned(),
        grant: None,
        granted_at: CommitIndex(0),
    };
    map.membership.operators.entry(operator).or_insert(record);
    let current_slot = map.get_grant(operator).map(|grant| grant.slot);
    match grant {
        Some(grant) if current_slot != Some(grant.slot) => {
            let is_vacant = map.membership.slot_operators[grant.slot.to_index()].is_none();
            ensure_valid!(is_vacant, "slot {} is not vacant", grant.slot);
            grant_slot(map, grant, index)
        }
        _ => Ok(()),
    }
}

/// An operator that has held a slot can only receive the same slot again.
fn grant_slot(map: &mut ClusterMap, grant: &SlotGrant, index: CommitIndex) -> Result<(), Refusal> {
    let operator = grant.operator;
    let Some(record) = map.membership.operators.get_mut(&operator) else {
        let reason = format!("operator {operator} is not enrolled");
        return Err(Refusal::InvalidRequest { reason });
    };
    let slot = record.grant.get_or_insert_with(|| grant.clone()).slot;
    ensure_valid!(
        slot == grant.slot,
        "operator {operator} is bound to slot {slot} and cannot receive slot {}",
        grant.slot
    );
    record.granted_at = index;
    map.membership.slot_operators[slot.to_index()] = Some(operator);
    Ok(())
}

fn set_node_state(map: &mut ClusterMap, id: NodeId, state: NodeState) -> Result<(), Refusal> {
    let Some(node) = map.nodes.get_mut(&id) else {
        let reason = format!("node {id} is not registered");
        return Err(Refusal::InvalidRequest { reason });
    };
    Arc::make_mut(node).state = state;
    Ok(())
}

/// Revoked nodes lose the groups that other nodes can take, and stop being previous owners.
fn revoke_identities(map: &mut ClusterMap, revocation: Revocation, placement: Placement) {
    map.membership.revocations.insert(revocation);
    let is_covered = |node: NodeId| revocation.covers_identity(Identity::Node(node));
    for (_, node) in map.nodes.iter_mut().filter(|(id, _)| is_covered(**id)) {
        Arc::make_mut(node).state = NodeState::Out;
    }
    if let Revocation::Identity(Identity::Node(node)) = revocation {
        placement.rebalance_operator(map, node.operator);
    }
    map.previous_owners.retain(|_, nodes| {
        nodes.retain(|&node| !is_covered(node));
        !nodes.is_empty()
    });
}
