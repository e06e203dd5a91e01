//! Assigns placement groups to the nodes of one slot at a time.
//!
//! Groups are apportioned to nodes in proportion to weight by the Sainte-Laguë method, and
//! visited in a pseudorandom order that differs between slots and epochs. The replay of version 1
//! commands shares this code, and has known-answer tests.

use crate::error::ensure_valid;
use crate::group_summary::GroupSummaries;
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
pub(crate) struct Placement<'a> {
    pub epoch: CommitIndex,
    pub allow_shared_hosts: bool,
    /// Whether a previous owner's host counts as used. False only for version 1 commands.
    pub avoids_previous_owners: bool,
    /// `None` for version 1 commands, whose maps have no `unassigned_groups`.
    pub summaries: Option<&'a GroupSummaries>,
}

/// Bounds the data that a rebalancing copies to each node.
pub(crate) struct CopyLimits {
    /// The estimated size of one slot of each group.
    pub group_bytes: Vec<u128>,
    /// A lower bound of that size.
    pub min_group_bytes: Vec<u128>,
    /// A node without an entry receives no group.
    pub nodes: BTreeMap<NodeId, NodeCopyLimit>,
}

pub(crate) struct NodeCopyLimit {
    pub free_bytes: u128,
    /// The node may own this many groups regardless of `free_bytes`, as far as their
    /// `min_group_bytes` fit in `max_free_bytes`.
    pub exempt_group_count: usize,
    /// An upper bound of the space that is left on the node's disk.
    pub max_free_bytes: u128,
    /// The part of each group of another owner that is already deducted from `free_bytes`.
    pub stored_bytes: BTreeMap<usize, u128>,
    /// Whether the node copies data only to take it off a host that has another slot of it.
    pub is_deferred: bool,
}

/// The owners of one group in slot order; `None` during the first placement.
type GroupOwners = [Option<NodeId>; SLOT_COUNT];

impl Placement<'_> {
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

    /// Balances the operator's slot for a version 1 command. A group that no eligible node can take
    /// keeps its owner.
    pub fn rebalance_operator(self, map: &mut ClusterMap, operator: OperatorId) {
        if let Some(slot) = find_held_slot(map, operator) {
            let mut planner = self.build_planner(map, slot, &BTreeSet::new());
            planner.assign_placeable_groups();
            planner.balance_nodes();
            self.store_owners(map, slot, &planner);
        }
    }

    /// Balances `slot` as far as `limits` allow. Before that, nodes get the groups that they store
    /// from before a restore, and groups leave the hosts that store another of their slots.
    pub fn rebalance_slot(self, map: &mut ClusterMap, slot: Slot, mut limits: CopyLimits) {
        let mut planner = self.build_planner(map, slot, &BTreeSet::new());
        planner.group_bytes = limits.group_bytes;
        planner.min_group_bytes = limits.min_group_bytes;
        for candidate in &mut planner.candidates {
            candidate.limit = limits.nodes.remove(&candidate.id);
            candidate.is_available = candidate.limit.is_some();
        }
        planner.assign_pending_groups_to_holders();
        planner.move_owned_groups(|planner, _, group| planner.find_holder(group));
        planner.move_owned_groups(SlotPlanner::find_recipient_on_unused_host);
        planner.assign_placeable_groups();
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
    is_available: bool,
    /// `None` if the caller checks afterwards whether the data fits.
    limit: Option<NodeCopyLimit>,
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
    /// The groups whose holder has at least one live segment, and at least half of them.
    mostly_stored_groups: BTreeSet<usize>,
    /// Empty unless a candidate has a `limit`.
    group_bytes: Vec<u128>,
    min_group_bytes: Vec<u128>,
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
            is_available: true,
            limit: None,
        };
        let mut planner = Self {
            slot,
            candidates: nodes.iter().map(build_candidate).collect(),
            recipients: BTreeSet::new(),
            used_hosts: (0..=u16::MAX).zip(owners).map(list_used_hosts).collect(),
            pending_groups: Vec::new(),
            holders: BTreeMap::new(),
            mostly_stored_groups: BTreeSet::new(),
            group_bytes: Vec::new(),
            min_group_bytes: Vec::new(),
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
        // After the present owners, so that a node's statement makes no evacuation fail.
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
                    let summary = placement.summaries.map(|it| it.get(GroupId(group)));
                    let live_count = summary.unwrap_or_default().live_count;
                    if segment_count > 0 && live_count <= 2 * u64::from(segment_count) {
                        planner.mostly_stored_groups.insert(group.into());
                    }
                } else if uses_host {
                    planner.used_hosts[usize::from(group)].push(hosts[&id]);
                }
            }
        }
        planner
    }

    /// Returns the candidate that stores most of `group` from before a restore, if it may receive it.
    fn find_holder(&self, group: usize) -> Option<usize> {
        let &(_, index) = self.holders.get(&group)?;
        let (holder, group_count) = (&self.candidates[index], self.used_hosts.len() as u128);
        let is_below_limit = holder.groups.len() as u128 * self.total_weight
            < MAX_STORED_SHARE_MULTIPLE * group_count * u128::from(holder.weight);
        let can_receive = is_below_limit && self.can_store_group(index, group);
        (can_receive && self.mostly_stored_groups.contains(&group)).then_some(index)
    }

    fn is_holder(&self, candidate: usize, group: usize) -> bool {
        (self.holders.get(&group)).is_some_and(|&(_, holder)| holder == candidate)
    }

    /// If the host of `owner` stores another slot of `group`, returns the candidate that has to copy
    /// the least of it, and of those the least loaded.
    fn find_recipient_on_unused_host(&self, owner: usize, group: usize) -> Option<usize> {
        if self.can_own_group(owner, group) {
            return None;
        }
        (self.recipients.iter().map(|&(_, index)| index))
            .filter(|&index| self.can_store_group(index, group))
            .min_by_key(|&index| self.compute_copy_bytes(index, group))
    }

    fn compute_copy_bytes(&self, candidate: usize, group: usize) -> u128 {
        (self.candidates[candidate].limit.as_ref()).map_or(0, |limit| {
            self.group_bytes[group] - limit.stored_bytes.get(&group).unwrap_or(&0)
        })
    }

    fn compute_min_copy_bytes(&self, candidate: usize, group: usize) -> u128 {
        (self.candidates[candidate].limit.as_ref()).map_or(0, |limit| {
            let stored_bytes = limit.stored_bytes.get(&group).unwrap_or(&0);
            self.min_group_bytes[group].saturating_sub(*stored_bytes)
        })
    }

    fn can_store_group(&self, index: usize, group: usize) -> bool {
        let candidate = &self.candidates[index];
        candidate.is_available
            && self.can_own_group(index, group)
            && candidate.limit.as_ref().is_none_or(|limit| {
                (candidate.groups.len() < limit.exempt_group_count
                    && self.compute_min_copy_bytes(index, group) <= limit.max_free_bytes)
                    || self.compute_copy_bytes(index, group) <= limit.free_bytes
            })
    }

    fn can_receive_group(&self, candidate: usize, group: usize) -> bool {
        let limit = self.candidates[candidate].limit.as_ref();
        limit.is_none_or(|limit| !limit.is_deferred || self.group_bytes[group] == 0)
            && self.can_store_group(candidate, group)
    }

    fn assign_group(&mut self, candidate: usize, group: usize) {
        let copy_bytes = self.compute_copy_bytes(candidate, group);
        let min_copy_bytes = self.compute_min_copy_bytes(candidate, group);
        if let Some(limit) = &mut self.candidates[candidate].limit {
            limit.max_free_bytes = limit.max_free_bytes.saturating_sub(min_copy_bytes);
            limit.free_bytes = limit.free_bytes.saturating_sub(copy_bytes);
        }
        self.edit_groups(candidate, |groups| groups.push(group));
    }

    /// Moves each group for which `find_recipient(self, owner, group)` returns another candidate.
    fn move_owned_groups(&mut self, find_recipient: impl Fn(&Self, usize, usize) -> Option<usize>) {
        for owner in 0..self.candidates.len() {
            for position in (0..self.candidates[owner].groups.len()).rev() {
                let group = self.candidates[owner].groups[position];
                if let Some(index) = find_recipient(self, owner, group).filter(|&it| it != owner) {
                    self.edit_groups(owner, |groups| groups.swap_remove(position));
                    self.assign_group(index, group);
                }
            }
        }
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

    fn assign_pending_groups_to_holders(&mut self) {
        for group in std::mem::take(&mut self.pending_groups) {
            match self.find_holder(group) {
                Some(index) => self.assign_group(index, group),
                None => self.pending_groups.push(group),
            }
        }
    }

    /// Gives each pending group to its holder, or else to the least loaded candidate that can receive it.
    fn assign_placeable_groups(&mut self) {
        self.assign_pending_groups_to_holders();
        for group in std::mem::take(&mut self.pending_groups) {
            let mut recipients = self.recipients.iter().map(|&(_, index)| index);
            match recipients.find(|&index| self.can_receive_group(index, group)) {
                Some(index) => self.assign_group(index, group),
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
            self.assign_group(recipient, group);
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
                // A holder deletes a released group only if it has seen itself as its owner.
                let can_move = |&group: &usize| {
                    self.can_receive_group(recipient, group) && !self.is_holder(source, group)
                };
                let is_stored = |&group: &usize| self.is_holder(recipient, group);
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
