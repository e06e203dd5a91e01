//! Whether a revocation names a known party, and whether the cluster can serve without it.

use super::health::ClusterHealth;
use coravel_catalog_state::{RequestResult, StateResult, View, ensure_valid, list_stopping_nodes};
use coravel_protocol::command::Refusal;
use coravel_types::{
    CatalogHostId, ClusterMap, GroupId, HospitalId, Identity, NodeId, READ_QUORUM, Revocation,
    Slot, SlotSet,
};
use std::collections::BTreeSet;

/// Judges `revocations` as one step.
pub(super) fn check_revocations(
    view: &View,
    revocations: &BTreeSet<Revocation>,
    health: &ClusterHealth,
) -> RequestResult<()> {
    let map = &*view.state.map;
    for &revocation in revocations {
        check_party_exists(view, revocation)?;
        if let Revocation::Hospital(hospital) = revocation {
            check_hospital_is_empty(view, hospital)?;
        }
    }
    let is_covered = |identity| {
        !map.is_revoked(identity)
            && revocations
                .iter()
                .any(|revocation| revocation.covers_identity(identity))
    };
    ensure_valid!(
        !is_covered(Identity::Admin),
        "no administrator would remain"
    );
    check_catalog_majority(map, |host| is_covered(Identity::Catalog(host)), health)?;
    let nodes = map.nodes.keys().copied();
    let covered_nodes = nodes.filter(|&id| is_covered(Identity::Node(id))).collect();
    check_groups_stay_readable(view, &covered_nodes, health)
}

/// A revoked hospital can neither read nor delete its objects.
fn check_hospital_is_empty(view: &View, hospital: HospitalId) -> RequestResult<()> {
    ensure_valid!(
        !view.has_names(hospital)?,
        "hospital {hospital} stores objects or unfinished uploads, which it could then neither \
         read nor delete; let it copy and delete them first, or revoke only a gateway or a key"
    );
    Ok(())
}

/// Only the Trust's records list the hospitals.
fn check_party_exists(view: &View, revocation: Revocation) -> RequestResult<()> {
    let (nodes, membership) = (&view.state.map.nodes, &view.state.map.membership);
    match revocation {
        Revocation::Operator(id) => {
            let is_enrolled = membership.operators.contains_key(&id);
            ensure_valid!(is_enrolled, "operator {id} is not enrolled");
        }
        Revocation::Identity(Identity::Node(id)) => {
            ensure_valid!(nodes.contains_key(&id), "node {id} is not registered");
        }
        Revocation::Identity(Identity::Catalog(host)) => {
            ensure_valid!(
                membership.catalog_addresses.contains_key(&host)
                    || membership.former_catalog_hosts.contains(&host),
                "host {host} is not a catalog host"
            );
        }
        Revocation::Identity(Identity::Gateway(id)) => {
            let is_known = view.has_opened_lease(id)?;
            ensure_valid!(is_known, "gateway {id} has never connected to the catalog");
        }
        _ => {}
    }
    Ok(())
}

/// Fails unless a majority of the map's hosts, and of each set of Raft's voters, vote without those
/// for which `is_removed` holds. A set that loses no host is not checked.
pub(super) fn check_catalog_majority(
    map: &ClusterMap,
    is_removed: impl Fn(CatalogHostId) -> bool,
    health: &ClusterHealth,
) -> Result<(), Refusal> {
    let is_voting = |&&host: &&CatalogHostId| {
        !is_removed(host)
            && !health.unavailable_hosts.contains(&host)
            && !map.is_revoked(Identity::Catalog(host))
    };
    let listed_hosts = map.membership.catalog_addresses.keys().copied().collect();
    for hosts in [&listed_hosts].into_iter().chain(&health.voter_sets) {
        let (voter_count, host_count) = (hosts.iter().filter(is_voting).count(), hosts.len());
        let min_count = host_count / 2 + 1;
        ensure_valid!(
            voter_count >= min_count || !hosts.iter().any(|&host| is_removed(host)),
            "only {voter_count} of {host_count} catalog hosts would be voting, and the catalog \
             needs {min_count}; first restore or replace the others"
        );
    }
    Ok(())
}

/// A covered node counts even while it is down, because it may be a group's only way back to four
/// slots. A node in maintenance may stop at any time, so it counts as down.
pub(super) fn check_groups_stay_readable(
    view: &View,
    covered_nodes: &BTreeSet<NodeId>,
    health: &ClusterHealth,
) -> RequestResult<()> {
    let map = &*view.state.map;
    let maintenance = list_stopping_nodes(map, &view.read_maintenance_nodes()?);
    // Previous owners do not count, because they neither receive new segments nor repair.
    let is_slot_usable = |group: GroupId, slot: Slot| {
        map.get_owner(group, slot).is_some_and(|owner| {
            !covered_nodes.contains(&owner)
                && !health.unavailable_nodes.contains(&owner)
                && !maintenance.contains(&owner)
                && !map.is_revoked(Identity::Node(owner))
        })
    };
    let grants = covered_nodes
        .iter()
        .filter_map(|node| map.get_grant(node.operator));
    let covered_slots: SlotSet = grants.map(|grant| grant.slot).collect();
    let mut endangered_groups = Vec::new();
    for (group, _) in map.list_groups().filter(|_| !covered_nodes.is_empty()) {
        let slots = Slot::ALL
            .into_iter()
            .filter(|&slot| is_slot_usable(group, slot));
        let Some(slots) = find_slot_shortage(view, health, group, slots.collect())? else {
            continue;
        };
        let mut sources = Slot::ALL
            .iter()
            .flat_map(|&slot| map.list_sources(group, slot));
        // After a catalog restore, any node of a slot may store what the group's owner lacks.
        if sources.any(|node| covered_nodes.contains(&node))
            || covered_slots.iter().any(|slot| !slots.contains(slot))
        {
            endangered_groups.push((group, slots));
        }
    }
    let Some(&(example, slots)) = endangered_groups.first() else {
        return Ok(());
    };
    let slots: Vec<_> = slots.iter().map(u8::from).collect();
    let mut reason = format!(
        "{} of {} placement groups would have fewer than {READ_QUORUM} complete and reachable \
         slots, so their objects could be neither read nor rebuilt; group {example} would have \
         slots {slots:?}",
        endangered_groups.len(),
        map.groups.len()
    );
    if !maintenance.is_empty() {
        reason += &format!("; {} nodes in maintenance count as down", maintenance.len());
    }
    Err(super::build_invalid(reason).into())
}

/// If a segment of `group` is not known to be readable from `slots`, returns those that have it.
fn find_slot_shortage(
    view: &View,
    health: &ClusterHealth,
    group: GroupId,
    slots: SlotSet,
) -> StateResult<Option<SlotSet>> {
    if slots.count_slots() < READ_QUORUM {
        return Ok(Some(slots));
    }
    let coverage = health.group_coverages.get(&group);
    coverage.map_or(Ok(None), |coverage| {
        coverage.find_shortage(view, slots, health.unreported_slots)
    })
}
