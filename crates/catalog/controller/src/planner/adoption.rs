//! Merges the placement map of a lost head into the map of a restored catalog.

use coravel_catalog_state::ensure_valid;
use coravel_catalog_state::membership::revoke_identities;
use coravel_protocol::command::Refusal;
use coravel_types::{ClusterMap, CommitIndex, FeatureRange, Membership, Slot};

/// Returns `current` with the operators, nodes, owners and previous owners of `adopted`.
///
/// Commit indexes of `adopted` belong to a lost history, so none is kept. Each assignment whose
/// sources change gets `epoch`, and its owner must then confirm every live segment again.
pub(super) fn merge_maps(
    current: &ClusterMap,
    adopted: &ClusterMap,
    epoch: CommitIndex,
) -> Result<ClusterMap, Refusal> {
    let (current_count, adopted_count) = (current.groups.len(), adopted.groups.len());
    ensure_valid!(
        current_count == 0 || current_count == adopted_count,
        "the nodes' placement map has {adopted_count} groups, and the restored catalog has \
         {current_count}: restore a backup of the catalog that placed those groups"
    );
    FeatureRange::READABLE
        .check_level(adopted.membership.feature_level)
        .map_err(|error| super::build_invalid(error.to_string()))?;
    let mut map = current.clone();
    merge_membership(&mut map.membership, &adopted.membership)?;
    map.nodes.extend(adopted.nodes.clone());
    map.groups.clone_from(&adopted.groups);
    map.previous_owners.clone_from(&adopted.previous_owners);
    for revocation in map.membership.revocations.clone() {
        revoke_identities(&mut map, revocation);
    }
    for (group, _) in adopted.list_groups() {
        for slot in Slot::ALL {
            let is_unchanged = current
                .list_sources(group, slot)
                .eq(map.list_sources(group, slot));
            let assignment = current.get_assignment(group, slot).filter(|_| is_unchanged);
            map.groups[usize::from(group.0)][slot.to_index()].epoch =
                assignment.map_or(epoch, |assignment| assignment.epoch);
        }
    }
    Ok(map)
}

/// The catalog's hosts and its feature level stay.
fn merge_membership(membership: &mut Membership, adopted: &Membership) -> Result<(), Refusal> {
    for (&id, record) in &adopted.operators {
        let mut record = record.clone();
        // Apply sets it for a new holder of a slot.
        record.granted_at = CommitIndex(0);
        if let Some(current) = membership.operators.get(&id) {
            if let Some((current, adopted)) = current.grant.as_ref().zip(record.grant.as_ref()) {
                ensure_valid!(
                    current.slot == adopted.slot,
                    "operator {id} has slot {} in the nodes' placement map, and slot {} in the \
                     restored catalog",
                    adopted.slot,
                    current.slot
                );
            }
            record.grant = current.grant.clone().or(record.grant);
            record.granted_at = current.granted_at;
        }
        membership.operators.insert(id, record);
    }
    membership.slot_operators = adopted.slot_operators;
    membership.revocations.extend(&adopted.revocations);
    membership
        .signed_revocations
        .extend(adopted.signed_revocations.iter().cloned());
    Ok(())
}
