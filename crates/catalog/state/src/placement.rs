//! Assigns placement groups to the nodes of one slot at a time.
//!
//! Groups are apportioned to nodes in proportion to weight by the Sainte-Laguë method, and
//! visited in a pseudorandom order that differs between slots and epochs. The replay of version 1
//! commands shares this code, and has known-answer tests.

use crate::error::ensure_valid;
use crate::map_store::find_held_slot;
use coravel_protocol::command::Refusal;
use coravel_types::{
    Assignment, ClusterMap, CommitIndex, GroupId, Identity, NodeId, NodeState, OperatorId,
    SLOT_COUNT, Slot,
};
use std::collections::{BTreeMap, BTreeSet};

/// A node gets the groups that it already stores up to this multiple of its share by weight (I17).
const MAX_STORED_SHARE_MULTIPLE: u128 = 2;

/// The parameters of one command's placement changes.
#[derive(Clone, Copy)]
pub(crate) struct Placement {
    pub epoch: CommitIndex,
    pub allow_shared_hosts: bool,
    /// Whether a previous owner's host counts as used. False only for version 1 commands.
    pub avoids_previous_owners: bool,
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
        map.groups = (owners.iter().map(|group| group.map(build_assignment))).collect();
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

    /// Gives each group of `node` back to its oldest eligible previous owner that is available.
    pub fn return_groups(
        self,
        map: &mut ClusterMap,
        node: NodeId,
        unavailable_nodes: &BTreeSet<NodeId>,
    ) {
        let Some(slot) = find_held_slot(map, node.operator) else {
            return;
        };
        let mut planner = self.build_planner(map, slot, unavailable_nodes);
        for group in std::mem::take(&mut planner.pending_groups) {
            let id = GroupId(group as u16);
            let recipient = (map.get_previous_owners(id, slot).iter().rev())
                .filter_map(|previous| planner.candidates.iter().position(|it| it.id == *previous))
                .find(|&index| planner.can_own_group(index, group));
            if let Some(index) = recipient.filter(|_| map.get_owner(id, slot) == Some(node)) {
                planner.edit_groups(index, |groups| groups.push(group));
            }
        }
        self.store_owners(map, slot, &planner);
    }

    /// Gives `node` the groups that it stores from before a restore. Returns whether any has moved.
    pub fn assign_stored_groups(self, map: &mut ClusterMap, node: NodeId) -> bool {
        let has_groups = map.nodes[&node].registration.unassigned_groups.is_some();
        let Some(slot) = find_held_slot(map, node.operator).filter(|_| has_groups) else {
            return false;
        };
        let mut planner = self.build_planner(map, slot, &BTreeSet::new());
        let mut has_moved = false;
        for source in 0..planner.candidates.len() {
            for position in (0..planner.candidates[source].groups.len()).rev() {
                if let Some(holder) =
                    planner.find_holder(planner.candidates[source].groups[position])
                    && planner.candidates[holder].id == node
                    && holder != source
                {
                    let group = planner.edit_groups(source, |groups| groups.swap_remove(position));
                    planner.edit_groups(holder, |groups| groups.push(group));
                    has_moved = true;
                }
            }
        }
        self.store_owners(map, slot, &planner);
        has_moved
    }

    /// Balances the operator's slot. A group that no eligible node can take keeps its owner.
    pub fn rebalance_operator(self, map: &mut ClusterMap, operator: OperatorId) {
        if let Some(slot) = find_held_slot(map, operator) {
            let mut planner = self.build_planner(map, slot, &BTreeSet::new());
            planner.assign_placeable_groups();
            planner.balance_nodes();
            self.store_owners(map, slot, &planner);
        }
    }

    /// Like `rebalance_operator`, but groups whose owners are not eligible move only while no
    /// recipient exceeds the greatest present load. If no eligible node has a group, all move.
    pub fn fill_eligible_nodes(self, map: &mut ClusterMap, operator: OperatorId) {
        let Some(slot) = find_held_slot(map, operator) else {
            return;
        };
        let mut planner = self.build_planner(map, slot, &BTreeSet::new());
        let loads = planner
            .candidates
            .iter()
            .map(Candidate::compute_current_load);
        let max_load = loads.max().filter(|&load| load > 0).unwrap_or(u128::MAX);
        for group in std::mem::take(&mut planner.pending_groups) {
            let mut recipients = planner.recipients.range(..=(max_load, usize::MAX));
            if let Some(&(_, index)) = recipients.find(|it| planner.can_own_group(it.1, group)) {
                planner.edit_groups(index, |groups| groups.push(group));
            }
        }
        planner.balance_nodes();
        self.store_owners(map, slot, &planner);
    }

    fn build_planner(
        self,
        map: &ClusterMap,
        slot: Slot,
        excluded: &BTreeSet<NodeId>,
    ) -> SlotPlanner {
        let owners: Vec<GroupOwners> = (map.groups.iter())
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
    (map.nodes.keys().copied())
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
    /// For each group, the greatest segment count in a candidate's `unassigned_groups`, and its index.
    holders: BTreeMap<usize, (u32, usize)>,
    total_weight: u128,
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
        let list_used_hosts = |(group, group_owners): (u16, &GroupOwners)| {
            let mut used_hosts = Vec::with_capacity(SLOT_COUNT);
            for other in Slot::ALL {
                if other == slot || placement.allow_shared_hosts {
                    continue;
                }
                used_hosts.extend(group_owners[other.to_index()].map(|node| hosts[&node]));
                if placement.avoids_previous_owners {
                    let previous_owners = map.get_previous_owners(GroupId(group), other);
                    used_hosts.extend(previous_owners.iter().map(|node| hosts[node]));
                }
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
            used_hosts: (0..=u16::MAX).zip(owners).map(list_used_hosts).collect(),
            pending_groups: Vec::new(),
            holders: BTreeMap::new(),
            total_weight: (nodes
                .iter()
                .map(|id| u128::from(map.nodes[id].get_weight())))
            .sum(),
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
        // After the present owners, so that a node's statement displaces none of them.
        for (&id, node) in &map.nodes {
            let Some(groups) = &node.registration.unassigned_groups else {
                continue;
            };
            let uses_host = !placement.allow_shared_hosts
                && !map.is_revoked(Identity::Node(id))
                && map
                    .get_grant(id.operator)
                    .is_none_or(|grant| grant.slot != slot);
            for (&GroupId(group), &segment_count) in groups {
                if let Ok(index) = nodes.binary_search(&id) {
                    let holder = planner.holders.entry(group.into()).or_default();
                    *holder = (segment_count, index).max(*holder);
                } else if uses_host {
                    planner.used_hosts[usize::from(group)].push(hosts[&id]);
                }
            }
        }
        planner
    }

    /// Returns the candidate that stores `group` from before a restore, if it may receive it.
    fn find_holder(&self, group: usize) -> Option<usize> {
        let &(_, index) = self.holders.get(&group)?;
        let (holder, group_count) = (&self.candidates[index], self.used_hosts.len() as u128);
        let is_below_limit = holder.groups.len() as u128 * self.total_weight
            < MAX_STORED_SHARE_MULTIPLE * group_count * u128::from(holder.weight);
        (is_below_limit && self.can_own_group(index, group)).then_some(index)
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

    /// Gives each pending group to its holder, or else to the least loaded candidate that can own it.
    fn assign_placeable_groups(&mut self) {
        for group in std::mem::take(&mut self.pending_groups) {
            match self.find_holder(group) {
                Some(index) => self.edit_groups(index, |groups| groups.push(group)),
                None => self.pending_groups.push(group),
            }
        }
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
                let can_move = |&group: &usize| self.can_own_group(recipient, group);
                let is_stored = |group: &usize| {
                    (self.holders.get(group)).is_some_and(|&(_, holder)| holder == recipient)
                };
                let position = (groups.iter().rposition(|it| is_stored(it) && can_move(it)))
                    .or_else(|| groups.iter().rposition(can_move))?;
                Some((recipient, position))
            })
    }

    fn list_owners(&self) -> impl Iterator<Item = (usize, NodeId)> {
        (self.candidates.iter())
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
