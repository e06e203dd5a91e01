//! The part of the cluster map that one node receives.
//!
//! A node decides only about groups that it stores, or of which it is or was a source (I5, I7, I9).
//! For each of these its map has every slot's owner and previous owners. Any other group has no
//! owner in its map, so every request about that group is refused.

use crate::{ClusterMap, GroupId, MapDelta, MapVersion, NodeId, NodeRecord, Slot};
use minicbor::{Decode, Encode};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// A bitmap with one bit per group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct GroupSet(#[cbor(n(0), with = "minicbor::bytes")] Vec<u8>);

impl GroupSet {
    pub fn contains_group(&self, group: GroupId) -> bool {
        let byte = self.0.get(usize::from(group.0 / 8));
        byte.is_some_and(|byte| byte & (1 << (group.0 % 8)) != 0)
    }

    /// Returns a copy without bytes that stand for no group ID.
    pub fn to_bounded(&self) -> Self {
        Self(self.0[..self.0.len().min(usize::from(u16::MAX / 8) + 1)].to_vec())
    }
}

impl Extend<GroupId> for GroupSet {
    fn extend<I: IntoIterator<Item = GroupId>>(&mut self, groups: I) {
        for group in groups {
            let index = usize::from(group.0 / 8);
            self.0.resize(self.0.len().max(index + 1), 0);
            self.0[index] |= 1 << (group.0 % 8);
        }
    }
}

/// The keys that one `MapDelta` changes, indexed for all nodes at once.
#[derive(Debug)]
pub struct ChangedKeys {
    base: MapVersion,
    has_membership: bool,
    /// For each changed record, whether other nodes see the change.
    nodes: Vec<(NodeId, bool)>,
    /// The groups with a changed owner or previous owner.
    groups: Vec<GroupId>,
    /// Includes each of `groups` of which a node has become a source.
    groups_by_source: BTreeMap<NodeId, Vec<GroupId>>,
}

impl ChangedKeys {
    /// `delta` turns `older` into `newer`.
    pub fn from_delta(delta: &MapDelta, older: &ClusterMap, newer: &ClusterMap) -> Self {
        let groups: BTreeSet<_> = delta
            .groups
            .iter()
            .map(|&(group, _)| group)
            .chain(delta.previous_owners.iter().map(|&((group, _), _)| group))
            .collect();
        let mut groups_by_source = BTreeMap::<_, Vec<_>>::new();
        for (group, assignments) in &delta.groups {
            for (slot, assignment) in Slot::ALL.into_iter().zip(assignments) {
                if older.get_owner(*group, slot) != Some(assignment.owner) {
                    groups_by_source
                        .entry(assignment.owner)
                        .or_default()
                        .push(*group);
                }
            }
        }
        for ((group, _), nodes) in &delta.previous_owners {
            for &node in nodes.iter().flatten() {
                groups_by_source.entry(node).or_default().push(*group);
            }
        }
        let is_visible = |id| {
            let [older, newer] = [older, newer].map(|map| map.nodes.get(id).map(to_peer_record));
            older != newer
        };
        Self {
            base: delta.base,
            has_membership: delta.membership.is_some(),
            nodes: delta
                .nodes
                .iter()
                .map(|(id, _)| (*id, is_visible(id)))
                .collect(),
            groups: groups.into_iter().collect(),
            groups_by_source,
        }
    }
}

/// A replacement sets `approved_bytes` of all new nodes, which must not resend their certificates.
fn to_peer_record(record: &Arc<NodeRecord>) -> NodeRecord {
    NodeRecord {
        approved_bytes: None,
        ..NodeRecord::clone(record)
    }
}

/// Derives the map of one node, and its deltas, from whole maps.
#[derive(Clone, Debug)]
pub struct NodeMapFilter {
    node: NodeId,
    /// It only grows, because a released node must learn who confirms its projections.
    groups: GroupSet,
}

impl NodeMapFilter {
    /// `groups` are those that the node stores, and those of the node map that it already has.
    pub fn new(node: NodeId, groups: GroupSet) -> Self {
        Self { node, groups }
    }

    pub fn build_map(&mut self, map: &ClusterMap) -> ClusterMap {
        let node = self.node;
        let owned = map.list_groups().filter_map(|(group, assignments)| {
            let is_owner = assignments
                .iter()
                .any(|assignment| assignment.owner == node);
            is_owner.then_some(group)
        });
        let unreleased = map
            .previous_owners
            .iter()
            .filter_map(|(&(group, _), owners)| owners.contains(&node).then_some(group));
        self.groups.extend(owned.chain(unreleased));
        let groups = map
            .list_groups()
            .filter(|&(group, _)| self.groups.contains_group(group));
        let previous_owners = map
            .previous_owners
            .iter()
            .filter(|((group, _), _)| self.groups.contains_group(*group));
        let records = map.nodes.iter();
        ClusterMap {
            version: map.version,
            membership: map.membership.clone(),
            nodes: records
                .map(|(&id, record)| (id, Arc::new(self.filter_record(id, record))))
                .collect(),
            groups: Vec::new(),
            previous_owners: previous_owners
                .map(|(key, owners)| (*key, owners.clone()))
                .collect(),
            node_groups: Some(groups.map(|(group, owners)| (group, *owners)).collect()),
        }
    }

    /// Returns one delta for the consecutive `changes` that end at `map`. A change that does not
    /// concern the node still gives a delta, because requests name versions.
    pub fn build_delta<'a>(
        &mut self,
        changes: impl IntoIterator<Item = &'a ChangedKeys>,
        map: &ClusterMap,
    ) -> MapDelta {
        let (mut base, mut has_membership) = (None, false);
        let (mut nodes, mut groups) = (BTreeSet::new(), BTreeSet::new());
        for change in changes {
            base.get_or_insert(change.base);
            has_membership |= change.has_membership;
            let changed_nodes = change.nodes.iter();
            nodes.extend(
                changed_nodes
                    .filter_map(|&(id, is_visible)| (is_visible || id == self.node).then_some(id)),
            );
            let source_groups = change.groups_by_source.get(&self.node);
            self.groups
                .extend(source_groups.into_iter().flatten().copied());
            let changed_groups = change.groups.iter().copied();
            groups.extend(changed_groups.filter(|&group| self.groups.contains_group(group)));
        }
        let get_record = |id| Some(self.filter_record(id, map.nodes.get(&id)?));
        let keys = groups
            .iter()
            .flat_map(|&group| Slot::ALL.map(|slot| (group, slot)));
        MapDelta {
            base: base.unwrap_or(map.version),
            version: map.version,
            membership: has_membership.then(|| map.membership.clone()),
            nodes: nodes.into_iter().map(|id| (id, get_record(id))).collect(),
            previous_owners: keys
                .map(|key| (key, map.previous_owners.get(&key).cloned()))
                .collect(),
            groups: groups
                .iter()
                .filter_map(|&group| Some((group, *map.get_assignments(group)?)))
                .collect(),
        }
    }

    fn filter_record(&self, id: NodeId, record: &Arc<NodeRecord>) -> NodeRecord {
        if id == self.node {
            NodeRecord::clone(record)
        } else {
            to_peer_record(record)
        }
    }
}
