//! The model of a storage node.

use super::{PlantedFault, Simulation, StepResult};
use crate::fixture::*;
use coravel_protocol::query::{IndexCursor, IndexEntry, Verdict};
use coravel_protocol::status::{GroupProgress, NodeReport};
use coravel_types::*;
use rand::Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

pub struct SimulatedNode {
    pub projections: BTreeSet<SegmentId>,
    map: Arc<ClusterMap>,
    disk_incarnation: DiskIncarnation,
    /// For each owned group, its epoch and the position through which the node is complete.
    cursors: BTreeMap<GroupId, (CommitIndex, IndexCursor)>,
    /// A report that has been sent and has not arrived.
    delayed_report: Option<NodeReport>,
}

impl SimulatedNode {
    pub fn new(map: Arc<ClusterMap>) -> Self {
        Self {
            projections: BTreeSet::new(),
            map,
            disk_incarnation: DiskIncarnation(1),
            cursors: BTreeMap::new(),
            delayed_report: None,
        }
    }
}

fn is_source(map: &ClusterMap, group: GroupId, node: NodeId) -> bool {
    Slot::ALL
        .into_iter()
        .any(|slot| map.list_sources(group, slot).any(|source| source == node))
}

impl Simulation {
    fn get_node_mut(&mut self, id: NodeId) -> &mut SimulatedNode {
        self.nodes.get_mut(&id).unwrap()
    }

    pub(super) fn store_projection(&mut self, id: NodeId, segment: SegmentId) {
        self.refresh_map(id);
        self.get_node_mut(id).projections.insert(segment);
    }

    /// Deletes released groups, and restarts the walk of groups with a new epoch.
    pub(super) fn refresh_map(&mut self, id: NodeId) {
        let map = self.harness.machine.get_map();
        let node = self.get_node_mut(id);
        if map.version.incarnation == node.map.version.incarnation {
            let old_map = &node.map;
            node.projections.retain(|segment| {
                !is_source(old_map, segment.group, id) || is_source(&map, segment.group, id)
            });
        } else {
            node.cursors.clear();
        }
        let owned_groups = build_report(&map, id, CommitIndex(0)).groups;
        let cursors = owned_groups.iter().map(|owned| {
            let current = node
                .cursors
                .get(&owned.group)
                .filter(|(epoch, _)| *epoch == owned.epoch);
            (
                owned.group,
                current
                    .copied()
                    .unwrap_or((owned.epoch, IndexCursor::default())),
            )
        });
        (node.cursors, node.map) = (cursors.collect(), map);
    }

    pub(super) fn wipe_disk(&mut self, id: NodeId) {
        let node = self.get_node_mut(id);
        node.projections.clear();
        node.cursors.clear();
        node.disk_incarnation.0 += 1;
        self.register_disk(id);
    }

    pub(super) fn register_disk(&self, id: NodeId) {
        let disk_incarnation = self.nodes[&id].disk_incarnation;
        self.harness.register_node(
            id,
            NodeRegistration {
                disk_incarnation,
                ..build_registration(id)
            },
        );
    }

    /// Reads one page per group, and advances its cursor if every live entry could be restored.
    pub(super) fn reconcile_node(&mut self, id: NodeId) -> StepResult {
        let node = &self.nodes[&id];
        if node.map.version.incarnation != self.harness.machine.get_position().incarnation {
            return Ok(());
        }
        for (group, (epoch, cursor)) in node.cursors.clone() {
            let max_count = self.random.random_range(1..8);
            let Some(page) = self
                .harness
                .list_changes(vec![(group, cursor)], max_count)
                .pages
                .pop()
            else {
                continue;
            };
            let mut is_complete = true;
            for entry in page.entries {
                match entry {
                    IndexEntry::Live(live) => {
                        is_complete &= self.restore_projection(id, live.descriptor.id)
                    }
                    IndexEntry::Dead(segment) => self.delete_projection(id, segment)?,
                }
            }
            if is_complete {
                self.get_node_mut(id)
                    .cursors
                    .insert(group, (epoch, page.next_cursor));
            }
        }
        Ok(())
    }

    /// Copies from a source in the node's slot, or repairs from sources in four slots.
    fn restore_projection(&mut self, id: NodeId, segment: SegmentId) -> bool {
        let map = &self.nodes[&id].map;
        let holds_segment = |node: NodeId| self.nodes[&node].projections.contains(&segment);
        let slots: SlotSet = Slot::ALL
            .into_iter()
            .filter(|&slot| map.list_sources(segment.group, slot).any(holds_segment))
            .collect();
        let own_slot = map.get_grant(id.operator).unwrap().slot;
        let is_restorable = slots.contains(own_slot) || slots.count_slots() >= ROW_COUNT;
        if is_restorable {
            self.get_node_mut(id).projections.insert(segment);
        }
        is_restorable
    }

    pub(super) fn scrub_node(&mut self, id: NodeId) -> StepResult {
        for segment in self.nodes[&id].projections.clone() {
            let verdict = self.harness.get_verdict(segment);
            let is_planted = self.fault == Some(PlantedFault::DeleteRetained);
            if verdict == Verdict::Dead || (is_planted && verdict == Verdict::Retained) {
                self.delete_projection(id, segment)?;
            }
        }
        Ok(())
    }

    fn delete_projection(&mut self, id: NodeId, segment: SegmentId) -> StepResult {
        self.get_node_mut(id).projections.remove(&segment);
        self.check_deletion(segment)
    }

    /// Delivers the node's previous report and sends a new one.
    pub(super) fn send_report(&mut self, id: NodeId) {
        let node = &self.nodes[&id];
        let groups = node
            .cursors
            .iter()
            .map(|(&group, &(epoch, cursor))| GroupProgress {
                group,
                epoch,
                complete_through: cursor.complete_through,
            });
        let report = NodeReport {
            disk_incarnation: node.disk_incarnation,
            groups: groups.collect(),
            ..build_empty_report(&node.map, id)
        };
        let Some(mut report) = self.get_node_mut(id).delayed_report.replace(report) else {
            return;
        };
        let machine = &self.harness.machine;
        if self.fault == Some(PlantedFault::StaleWatermark) {
            let watermarks = report
                .groups
                .iter()
                .map(|progress| progress.complete_through);
            report = build_report(&machine.get_map(), id, watermarks.max().unwrap_or_default());
        }
        let stream = self.monitor.handle_stream_opened(id, self.now);
        self.monitor
            .handle_report(machine, id, stream, report, self.now);
    }
}
