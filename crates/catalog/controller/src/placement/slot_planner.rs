//! Apportions the groups of one slot, within the nodes' limits.

use super::{CopyLimits, GroupOwners, NodeCopyLimit, Placement};
use coravel_catalog_state::ensure_valid;
use coravel_protocol::command::Refusal;
use coravel_types::{ClusterMap, CommitIndex, GroupId, Identity, NodeId, SLOT_COUNT, Slot};
use std::collections::{BTreeMap, BTreeSet};

/// A node gets the groups that it already stores up to this multiple of its share by weight (I17).
const MAX_STORED_SHARE_MULTIPLE: u128 = 2;

/// A node that may own groups of the slot.
struct Candidate {
    id: NodeId,
    host: usize,
    weight: u64,
    groups: Vec<usize>,
    is_available: bool,
    /// `None` if the node is not available, and in the first placement, which copies nothing.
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

pub(super) struct SlotPlanner {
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
    max_fill_percent: u128,
    total_weight: u128,
    /// Groups whose owner is not a candidate or shares a host.
    pub pending_groups: Vec<usize>,
}

impl SlotPlanner {
    pub fn new(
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
                let previous_owners = map.get_previous_owners(GroupId(group), other);
                used_hosts.extend(previous_owners.iter().map(|node| hosts[node]));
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
            max_fill_percent: 100,
            total_weight: nodes
                .iter()
                .map(|id| u128::from(map.nodes[id].get_weight()))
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
                    let live_count = placement.summaries.get(GroupId(group)).live_count;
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

    pub fn apply_limits(&mut self, mut limits: CopyLimits) {
        self.max_fill_percent = limits.max_fill_percent;
        self.group_bytes = limits.group_bytes;
        self.min_group_bytes = limits.min_group_bytes;
        for candidate in &mut self.candidates {
            candidate.limit = limits.nodes.remove(&candidate.id);
            candidate.is_available = candidate.limit.is_some();
        }
    }

    /// Returns the candidate that stores most of `group` from before a restore, if it may receive it.
    pub fn find_holder(&self, group: usize) -> Option<usize> {
        let &(_, index) = self.holders.get(&group)?;
        let can_receive = self.is_below_max_share(index) && self.can_store_group(index, group);
        (can_receive && self.mostly_stored_groups.contains(&group)).then_some(index)
    }

    fn is_below_max_share(&self, index: usize) -> bool {
        let (candidate, group_count) = (&self.candidates[index], self.used_hosts.len() as u128);
        candidate.groups.len() as u128 * self.total_weight
            < MAX_STORED_SHARE_MULTIPLE * group_count * u128::from(candidate.weight)
    }

    /// Gives each pending group to the candidate that stores most of it, if that is at least half.
    fn assign_stored_groups(&mut self) {
        let mut copies = BTreeMap::<usize, Vec<_>>::new();
        for (index, candidate) in self.candidates.iter().enumerate() {
            for (&group, &size) in candidate.limit.iter().flat_map(|limit| &limit.stored_bytes) {
                if size > 0 && 2 * size >= self.group_bytes[group] {
                    copies.entry(group).or_default().push((size, index));
                }
            }
        }
        for group in std::mem::take(&mut self.pending_groups) {
            let recipients = copies
                .get(&group)
                .into_iter()
                .flatten()
                .filter(|&&(_, index)| {
                    self.is_below_max_share(index) && self.can_receive_group(index, group)
                });
            match recipients.max() {
                Some(&(_, index)) => self.assign_group(index, group),
                None => self.pending_groups.push(group),
            }
        }
    }

    fn is_holder(&self, candidate: usize, group: usize) -> bool {
        self.holders
            .get(&group)
            .is_some_and(|&(_, holder)| holder == candidate)
    }

    /// If the host of `owner` stores another slot of `group`, returns the candidate that has to copy
    /// the least of it, and of those the least loaded.
    pub fn find_recipient_on_unused_host(&self, owner: usize, group: usize) -> Option<usize> {
        if self.can_own_group(owner, group) {
            return None;
        }
        self.recipients
            .iter()
            .map(|&(_, index)| index)
            .filter(|&index| self.can_store_group(index, group))
            .min_by_key(|&index| self.compute_copy_bytes(index, group))
    }

    fn compute_copy_bytes(&self, candidate: usize, group: usize) -> u128 {
        self.candidates[candidate]
            .limit
            .as_ref()
            .map_or(0, |limit| {
                self.group_bytes[group] - limit.stored_bytes.get(&group).unwrap_or(&0)
            })
    }

    fn compute_min_copy_bytes(&self, candidate: usize, group: usize) -> u128 {
        self.candidates[candidate]
            .limit
            .as_ref()
            .map_or(0, |limit| {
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
            limit.required_bytes += copy_bytes;
        }
        self.edit_groups(candidate, |groups| groups.push(group));
    }

    /// Moves each group for which `find_recipient(self, owner, group)` returns another candidate.
    pub fn move_owned_groups(
        &mut self,
        find_recipient: impl Fn(&Self, usize, usize) -> Option<usize>,
    ) {
        for owner in 0..self.candidates.len() {
            for position in (0..self.candidates[owner].groups.len()).rev() {
                let group = self.candidates[owner].groups[position];
                if let Some(index) =
                    find_recipient(self, owner, group).filter(|&recipient| recipient != owner)
                {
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

    pub fn assign_pending_groups_to_holders(&mut self) {
        for group in std::mem::take(&mut self.pending_groups) {
            match self.find_holder(group) {
                Some(index) => self.assign_group(index, group),
                None => self.pending_groups.push(group),
            }
        }
    }

    /// Gives each pending group to a node that stores it, or else to the least loaded one with space.
    pub fn assign_placeable_groups(&mut self) {
        self.assign_pending_groups_to_holders();
        self.assign_stored_groups();
        for group in std::mem::take(&mut self.pending_groups) {
            let mut recipients = self.recipients.iter().map(|&(_, index)| index);
            match recipients.find(|&index| self.can_receive_group(index, group)) {
                Some(index) => self.assign_group(index, group),
                None => self.pending_groups.push(group),
            }
        }
    }

    pub fn assign_pending_groups(&mut self) -> Result<(), Refusal> {
        self.assign_placeable_groups();
        let available =
            (0..self.candidates.len()).filter(|&index| self.candidates[index].is_available);
        let hostless_groups = self.pending_groups.iter().filter(|&&group| {
            !available
                .clone()
                .any(|index| self.can_own_group(index, group))
        });
        let (slot, hostless_count) = (self.slot, hostless_groups.count());
        let node_count = available.clone().count();
        ensure_valid!(
            hostless_count == 0,
            "{hostless_count} groups cannot be placed in slot {slot}: it has {node_count} eligible \
             nodes that are up and not in maintenance, and a group's six slots must be on six hosts, \
             previous owners included"
        );
        let Some(&group) = self.pending_groups.first() else {
            return Ok(());
        };
        let (index, limit) = available
            .filter(|&index| self.can_own_group(index, group))
            .filter_map(|index| Some((index, self.candidates[index].limit.as_ref()?)))
            .max_by_key(|(_, limit)| limit.free_bytes)
            .expect("only a limit refuses a group that the node can own");
        let pending_bytes = self
            .pending_groups
            .iter()
            .map(|&group| self.group_bytes[group]);
        let reason = format!(
            "the data does not fit: node {} would need {} bytes, unreleased groups included, and \
             has a capacity of {}, of which it may fill {}%; no other of the {node_count} available \
             nodes of slot {slot} has space for the remaining {} groups with {} bytes either",
            self.candidates[index].id,
            limit.required_bytes + self.compute_copy_bytes(index, group),
            limit.capacity_bytes,
            self.max_fill_percent,
            self.pending_groups.len(),
            pending_bytes.sum::<u128>()
        );
        Err(Refusal::InvalidRequest { reason })
    }

    /// Moves groups from the most to the least loaded candidates. Each move lowers the greater of
    /// two loads, so the loop ends.
    pub fn balance_nodes(&mut self) {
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
                let position = groups
                    .iter()
                    .rposition(|group| is_stored(group) && can_move(group))
                    .or_else(|| groups.iter().rposition(can_move))?;
                Some((recipient, position))
            })
    }

    pub fn list_owners(&self) -> impl Iterator<Item = (usize, NodeId)> {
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
