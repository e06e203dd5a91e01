//! Edits of the map's membership, shared by the controller and the replay of format 1 logs.

use crate::error::ensure_valid;
use crate::map_store::find_held_slot;
use coravel_protocol::command::Refusal;
use coravel_types::*;
use std::sync::Arc;

/// Gives the slot of `old` to the operator of `grant`. Returns `false` if that is already done.
pub fn transfer_slot(
    map: &mut ClusterMap,
    old: OperatorId,
    grant: &SlotGrant,
    index: CommitIndex,
) -> Result<bool, Refusal> {
    let (new, slot) = (grant.operator, grant.slot);
    ensure_valid!(old != new, "operator {old} cannot replace itself");
    if find_held_slot(map, new) == Some(slot)
        && map.get_grant(old).is_some_and(|old| old.slot == slot)
    {
        return Ok(false);
    }
    ensure_valid!(
        find_held_slot(map, old) == Some(slot),
        "operator {old} does not hold slot {slot}"
    );
    grant_slot(map, grant, index).map(|()| true)
}

pub fn get_node_mut(map: &mut ClusterMap, id: NodeId) -> Result<&mut NodeRecord, Refusal> {
    let node = map.nodes.get_mut(&id).map(Arc::make_mut);
    node.ok_or_else(|| Refusal::InvalidRequest {
        reason: format!("node {id} is not registered"),
    })
}

pub fn enrol_operator(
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

/// Revoked nodes are marked out, and stop being previous owners.
pub fn revoke_identities(map: &mut ClusterMap, revocation: Revocation) {
    map.membership.revocations.insert(revocation);
    let is_covered = |node: NodeId| revocation.covers_identity(Identity::Node(node));
    for (_, node) in map.nodes.iter_mut().filter(|(id, _)| is_covered(**id)) {
        Arc::make_mut(node).state = NodeState::Out;
    }
    map.previous_owners.retain(|_, nodes| {
        nodes.retain(|&node| !is_covered(node));
        !nodes.is_empty()
    });
}
