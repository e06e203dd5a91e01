//! Checks and stores a change of the cluster map that the leader has planned.
//!
//! These checks decide what every replica stores, so they hold invariants only, and no policy.

use super::ApplyTransaction;
use crate::error::{RequestResult, ensure_valid};
use crate::log_command::MapChange;
use coravel_protocol::command::Refusal;
use coravel_types::{ClusterMap, CommitIndex, FeatureLevel, GroupId, Identity, Slot};

impl ApplyTransaction {
    pub(super) fn change_map(&mut self, change: &MapChange) -> RequestResult<()> {
        self.apply_map_change(change, |base, map, position| {
            check_sources(base, map, position, change.allow_shared_hosts)
        })
    }

    /// Each step of the lost history has passed `check_sources`, but their sum need not.
    pub(super) fn adopt_map(&mut self, change: &MapChange) -> RequestResult<()> {
        self.require_feature_level(FeatureLevel::TICKETS_AND_LEASES)?;
        self.apply_map_change(change, |_, map, position| {
            check_registrations(map, position)
        })
    }

    fn apply_map_change(
        &mut self,
        change: &MapChange,
        check_assignment: impl Fn(&ClusterMap, &ClusterMap, (GroupId, Slot)) -> Result<(), Refusal>,
    ) -> RequestResult<()> {
        let (base, index) = (self.state.map.clone(), self.get_index());
        if change.delta.base != base.version {
            return Err(Refusal::Conflict.into());
        }
        self.update_map(|map| {
            let result = map.apply_delta(change.delta.clone());
            ensure_valid!(result.is_ok(), "the map change skips a group");
            map.version = base.version;
            check_membership(&base, map)?;
            for (group, _) in map.list_groups() {
                for slot in Slot::ALL {
                    check_owner(map, (group, slot))?;
                    check_assignment(&base, map, (group, slot))?;
                }
            }
            set_epochs(&base, map, index);
            Ok(())
        })?;
        let header = &mut self.state.header;
        header.allow_shared_hosts = change.allow_shared_hosts;
        for slot in Slot::ALL.map(Slot::to_index) {
            let holder = self.state.map.membership.slot_operators[slot];
            if base.membership.slot_operators[slot].is_some_and(|old| Some(old) != holder) {
                header.rebuilding_operators[slot] = holder;
            }
        }
        Ok(())
    }
}

/// The leader cannot know the index at which its change applies (I9).
fn set_epochs(base: &ClusterMap, map: &mut ClusterMap, index: CommitIndex) {
    let mut base_assignments = base.groups.iter().flatten();
    for assignment in map.groups.iter_mut().flatten() {
        if base_assignments.next() != Some(assignment) {
            assignment.epoch = index;
        }
    }
    let membership = &mut map.membership;
    for (id, record) in &mut membership.operators {
        let is_holder = membership.slot_operators.contains(&Some(*id));
        if is_holder && !base.membership.slot_operators.contains(&Some(*id)) {
            record.granted_at = index;
        }
    }
}

fn check_membership(base: &ClusterMap, map: &ClusterMap) -> Result<(), Refusal> {
    ensure_valid!(
        base.groups.is_empty() || base.groups.len() == map.groups.len(),
        "the map change alters the group count"
    );
    ensure_valid!(
        base.nodes.keys().all(|id| map.nodes.contains_key(id)),
        "the map change removes a node"
    );
    ensure_valid!(
        base.membership
            .revocations
            .is_subset(&map.membership.revocations),
        "the map change removes a revocation"
    );
    for &id in base.membership.operators.keys() {
        ensure_valid!(
            base.get_grant(id)
                .is_none_or(|grant| map.get_grant(id) == Some(grant)),
            "the map change alters the slot grant of operator {id}"
        );
    }
    for (slot, holder) in Slot::ALL.into_iter().zip(map.membership.slot_operators) {
        ensure_valid!(
            holder.is_none_or(|id| map.get_grant(id).is_some_and(|grant| grant.slot == slot)),
            "the map change gives slot {slot} to an operator without its grant"
        );
    }
    Ok(())
}

fn check_owner(map: &ClusterMap, (group, slot): (GroupId, Slot)) -> Result<(), Refusal> {
    let owner = map.groups[usize::from(group.0)][slot.to_index()].owner;
    ensure_valid!(
        map.membership.slot_operators[slot.to_index()] == Some(owner.operator),
        "the map change leaves slot {slot} of group {group} with another operator's node {owner}"
    );
    Ok(())
}

fn check_registrations(map: &ClusterMap, (group, slot): (GroupId, Slot)) -> Result<(), Refusal> {
    for node in map.list_sources(group, slot) {
        ensure_valid!(
            map.nodes.contains_key(&node),
            "the map change gives group {group} to the unregistered node {node}"
        );
    }
    Ok(())
}

fn check_sources(
    base: &ClusterMap,
    map: &ClusterMap,
    (group, slot): (GroupId, Slot),
    allow_shared_hosts: bool,
) -> Result<(), Refusal> {
    if base
        .list_sources(group, slot)
        .eq(map.list_sources(group, slot))
    {
        return Ok(());
    }
    let is_source = |node| map.list_sources(group, slot).any(|source| source == node);
    for node in base.list_sources(group, slot) {
        ensure_valid!(
            is_source(node) || map.is_revoked(Identity::Node(node)),
            "the map change removes node {node} from group {group} without a release"
        );
    }
    check_registrations(map, (group, slot))?;
    let owner = map.groups[usize::from(group.0)][slot.to_index()].owner;
    let host = &map.nodes[&owner].registration.host;
    ensure_valid!(
        allow_shared_hosts
            || base.get_owner(group, slot) == Some(owner)
            || map.find_other_slot_on_host(group, slot, host).is_none(),
        "the map change gives host {host:?} two slots of group {group}"
    );
    Ok(())
}
