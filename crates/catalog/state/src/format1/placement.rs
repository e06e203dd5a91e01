//! The apportionment of release 0.1, which replays version 1 commands. It never changes.

use crate::error::ensure_valid;
use crate::map_store::find_held_slot;
use coravel_protocol::command::Refusal;
use coravel_types::{
    Assignment, ClusterMap, CommitIndex, GroupId, Identity, NodeId, NodeState, OperatorId,
    SLOT_COUNT, Slot,
};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Copy)]
pub(super) struct Placement {
    pub epoch: CommitIndex,
    pub allow_shared_hosts: bool,
}

/// The owners of one group in slot order; `None` during the first placement.
type GroupOwners = [Option<NodeId>; SLOT_COUNT];

impl Placement {
    pub fn create_groups(self, map: &mut ClusterMap, group_count: usize) -> Result<(), Refusal> {
        let mut slots = Vec::new();
        for slot in Slot::ALL {
            let nodes = list_eligible_nodes(map, slot, &BTreeSet::new());
            ensure_valid!(!nodes.is_empty(), "slot {slot} has no registered node");
            let hosts = nodes.iter().map(|node| &map.nodes[node].registration.host);
            slots.push((hosts.collect::<BTreeSet<_>>().len(), slot, nodes));
        }
        // The slot with the fewest hosts has the fewest ways to avoid a shared host.
        slots.sort();
        let mut owners = vec![[None; SLOT_COUNT]; group_count];
        for (_, slot, nodes) in slots {
            let mut planner = SlotPlanner::new(self, map, &owners, slot, &nodes);
            planner.assign_pending_groups()?;
            planner.balance_nodes();
            for (group, node) in planner.list_owners() {
                owners[group][slot.to_index()] = Some(node);
            }
        }
        let build_assignment = |owner: Option<NodeId>| Assignment {
            owner: owner.expect("assign_pending_groups assigns every group"),
            epoch: self.epoch,
        };
        map.groups = owners
            .iter()
            .map(|group| group.map(build_assignment))
            .collect();
        Ok(())
    }

    /// Moves the groups of the operator's slot whose owners are not eligible, and no others.
    /// `unavailable_nodes` keep their groups and receive none.
    pub fn evacuate_nodes(
        self,
        map: &mut ClusterMap,
        operator: OperatorId,
        unavailable_nodes: &BTreeSet<NodeId>,
    ) -> Result<(), Refusal> {
        let Some(slot) = find_held_slot(map, operator) else {
            return Ok(());
        };
        let mut planner = self.build_planner(map, slot, unavailable_nodes);
        planner.pending_groups.retain(|&group| {
            let owner = map.groups[group][slot.to_index()].owner;
            !is_eligible(map, slot, owner)
        });
        planner.assign_pending_groups()?;
        self.store_owners(map, slot, &planner);
        Ok(())
    }

    /// Balances the operator's slot. A group that no eligible node can take
    /// keeps its owner.
    pub fn rebalance_operator(self, map: &mut ClusterMap, operator: OperatorId) {
        if let Some(slot) = find_held_slot(map, operator) {
            let mut planner = self.build_planner(map, slot, &BTreeSet::new());
            planner.assign_placeable_groups();
            planner.balance_nodes();
            self.store_owners(map, slot, &planner);
        }
    }

    fn build_planner(
        self,
        map: &ClusterMap,
        slot: Slot,
        excluded: &BTreeSet<NodeId>,
    ) -> SlotPlanner {
        let owners: Vec<GroupOwners> = map
            .groups
            .iter()
            .map(|group| group.map(|assignment| Some(assignment.owner)))
            .collect();
        let nodes = list_eligible_nodes(map, slot, excluded);
        SlotPlanner::new(self, map, &owners, slot, &nodes)
    }

    /// A node that loses a group becomes its newest previous owner (I9), unless it is revoked.
    fn store_owners(self, map: &mut ClusterMap, slot: Slot, planner: &SlotPlanner) {
        for (group, owner) in planner.list_owners() {
            let assignment = &mut map.groups[group][slot.to_index()];
            if assignment.owner == owner {
                continue;
            }
            let epoch = self.epoch;
            let old_owner = std::mem::replace(assignment, Assignment { owner, epoch }).owner;
            let key = (GroupId(group as u16), slot);
            let mut previous_owners = map.previous_owners.remove(&key).unwrap_or_default();
            previous_owners.insert(0, old_owner);
            previous_owners.retain(|&node| node != owner && !map.is_revoked(Identity::Node(node)));
            if !previous_owners.is_empty() {
                map.previous_owners.insert(key, previous_owners);
            }
        }
    }
}

fn is_eligible(map: &ClusterMap, slot: Slot, node: NodeId) -> bool {
    map.membership.slot_operators[slot.to_index()] == Some(node.operator)
        && map.nodes[&node].state == NodeState::In
        && !map.is_revoked(Identity::Node(node))
}

fn list_eligible_nodes(map: &ClusterMap, slot: Slot, excluded: &BTreeSet<NodeId>) -> Vec<NodeId> {
    map.nodes
        .keys()
        .copied()
        .filter(|node| !excluded.contains(node) && is_eligible(map, slot, *node))
        .collect()
}

/// A node that may own groups of the slot.
struct Candidate {
    id: NodeId,
    host: usize,
    weight: u64,
    groups: Vec<usize>,
}

impl Candidate {
    /// Returns `(group_count - 1/2) / weight`, scaled to an integer.
    fn compute_load(&self, group_count: usize) -> u128 {
        let numerator = (2 * group_count as u128).saturating_sub(1) << 96;
        numerator / u128::from(self.weight)
    }

    fn compute_current_load(&self) -> u128 {
        self.compute_load(self.groups.len())
    }

    fn compute_next_load(&self) -> u128 {
        self.compute_load(self.groups.len() + 1)
    }
}

struct SlotPlanner {
    slot: Slot,
    candidates: Vec<Candidate>,
    /// Each candidate's load with one more group, and its index.
    recipients: BTreeSet<(u128, usize)>,
    /// For each group, the hosts that store one of its other slots.
    used_hosts: Vec<Vec<usize>>,
    /// Groups whose owner is not a candidate or shares a host.
    pending_groups: Vec<usize>,
}

impl SlotPlanner {
    fn new(
        placement: Placement,
        map: &ClusterMap,
        owners: &[GroupOwners],
        slot: Slot,
        nodes: &[NodeId],
    ) -> Self {
        let hosts = assign_host_numbers(map);
        let list_used_hosts = |group_owners: &GroupOwners| {
            let mut used_hosts = Vec::with_capacity(SLOT_COUNT);
            for other in Slot::ALL {
                if other == slot || placement.allow_shared_hosts {
                    continue;
                }
                used_hosts.extend(group_owners[other.to_index()].map(|node| hosts[&node]));
            }
            used_hosts
        };
        let build_candidate = |&id: &NodeId| Candidate {
            id,
            host: hosts[&id],
            weight: map.nodes[&id].get_weight(),
            groups: Vec::new(),
        };
        let mut planner = Self {
            slot,
            candidates: nodes.iter().map(build_candidate).collect(),
            recipients: BTreeSet::new(),
            used_hosts: owners.iter().map(list_used_hosts).collect(),
            pending_groups: Vec::new(),
        };
        for group in shuffle_groups(owners.len(), placement.epoch, slot) {
            let owner = owners[group][slot.to_index()].and_then(|id| nodes.binary_search(&id).ok());
            match owner.filter(|&owner| planner.can_own_group(owner, group)) {
                Some(owner) => planner.candidates[owner].groups.push(group),
                None => planner.pending_groups.push(group),
            }
        }
        let next_loads = planner.candidates.iter().map(Candidate::compute_next_load);
        planner.recipients = next_loads.zip(0..).collect();
        planner
    }

    fn can_own_group(&self, candidate: usize, group: usize) -> bool {
        !self.used_hosts[group].contains(&self.candidates[candidate].host)
    }

    fn edit_groups<T>(&mut self, index: usize, edit: impl FnOnce(&mut Vec<usize>) -> T) -> T {
        let candidate = &mut self.candidates[index];
        self.recipients
            .remove(&(candidate.compute_next_load(), index));
        let result = edit(&mut candidate.groups);
        self.recipients
            .insert((candidate.compute_next_load(), index));
        result
    }

    /// Gives each pending group to the least loaded candidate that can receive it.
    fn assign_placeable_groups(&mut self) {
        for group in std::mem::take(&mut self.pending_groups) {
            let mut recipients = self.recipients.iter().map(|&(_, index)| index);
            match recipients.find(|&index| self.can_own_group(index, group)) {
                Some(index) => self.edit_groups(index, |groups| groups.push(group)),
                None => self.pending_groups.push(group),
            }
        }
    }

    fn assign_pending_groups(&mut self) -> Result<(), Refusal> {
        self.assign_placeable_groups();
        ensure_valid!(
            self.pending_groups.is_empty(),
            "{} groups cannot be placed in slot {}: it has {} eligible nodes that are up, and a \
             group's six slots must be on six hosts, previous owners included",
            self.pending_groups.len(),
            self.slot,
            self.candidates.len()
        );
        Ok(())
    }

    /// Moves groups from the most to the least loaded candidates. Each move lowers the greater of
    /// two loads, so the loop ends.
    fn balance_nodes(&mut self) {
        let current_loads = self.candidates.iter().map(Candidate::compute_current_load);
        let mut sources: BTreeSet<(u128, usize)> = current_loads.zip(0..).collect();
        while let Some((load, source)) = sources.pop_last() {
            let Some((recipient, position)) = self.find_move(source, load) else {
                continue;
            };
            sources.remove(&(self.candidates[recipient].compute_current_load(), recipient));
            let group = self.edit_groups(source, |groups| groups.swap_remove(position));
            self.edit_groups(recipient, |groups| groups.push(group));
            for index in [source, recipient] {
                sources.insert((self.candidates[index].compute_current_load(), index));
            }
        }
    }

    /// Returns a recipient that stays below `source_load`, and the position of the group to move.
    fn find_move(&self, source: usize, source_load: u128) -> Option<(usize, usize)> {
        let groups = &self.candidates[source].groups;
        self.recipients
            .range(..(source_load, 0))
            .find_map(|&(_, recipient)| {
                let position = groups
                    .iter()
                    .rposition(|&group| self.can_own_group(recipient, group))?;
                Some((recipient, position))
            })
    }

    fn list_owners(&self) -> impl Iterator<Item = (usize, NodeId)> {
        self.candidates
            .iter()
            .flat_map(|candidate| candidate.groups.iter().map(|&group| (group, candidate.id)))
    }
}

fn assign_host_numbers(map: &ClusterMap) -> BTreeMap<NodeId, usize> {
    let mut numbers = BTreeMap::new();
    let hosts = map.nodes.iter().map(|(&id, node)| {
        let next_number = numbers.len();
        (
            id,
            *numbers
                .entry(&node.registration.host)
                .or_insert(next_number),
        )
    });
    hosts.collect()
}

/// Returns a permutation from BLAKE3's output, which no library upgrade can change.
fn shuffle_groups(group_count: usize, epoch: CommitIndex, slot: Slot) -> Vec<usize> {
    let mut hasher = blake3::Hasher::new_derive_key("coravel 1 placement order");
    hasher.update(&epoch.0.to_be_bytes()).update(&[slot.into()]);
    let mut ranks = vec![[0; 8]; group_count];
    hasher.finalize_xof().fill(ranks.as_flattened_mut());
    let mut groups: Vec<usize> = (0..group_count).collect();
    groups.sort_by_key(|&group| u64::from_be_bytes(ranks[group]));
    groups
}
