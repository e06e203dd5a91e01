//! Decides which segments form a batch, where its bytes come from, and when to retry.
//!
//! The scheduler performs no I/O and reads no clock. Its caller passes each event to
//! `handle_event`, carries out `poll_action` until it returns `None`, and polls again at
//! `get_next_wakeup`. The disk, the CPU and the link serve other work first, except as
//! `required_rate` demands.

mod batches;
mod buffers;
mod completion;
mod events;
mod formation;
mod history;
mod queue;
mod required_rate;
mod selection;
#[cfg(test)]
mod tests;

pub use events::*;
pub use required_rate::MIN_REQUIRED_BYTES_PER_SECOND;

use crate::RepairConfig;
use batches::BatchTable;
use coravel_peers::{PeerTable, TransferSample};
use coravel_protocol::query::LiveSegment;
use coravel_types::{ClusterMap, GroupId, Identity, NodeId, SLOT_COUNT, SegmentId, Slot};
use queue::{Demotion, QueuedSegment, ReadyQueue, SegmentQueue, SegmentState};
use rand::{SeedableRng, rngs::SmallRng};
use required_rate::RateLag;
use selection::{GroupSources, Preferences};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

/// How often the caller reports the progress of each running batch.
pub const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);
/// Work that ends sooner only copies, without measuring whether chains would be faster.
const CHAIN_MEASUREMENT_DELAY: Duration = PROGRESS_INTERVAL;

pub struct Scheduler {
    config: RepairConfig,
    cluster: ClusterState,
    peers: PeerTable,
    queue: SegmentQueue,
    batches: BatchTable,
    /// Batches that a busy helper refused. They keep their capacity until they are due, which
    /// slows the target down in place of sending the whole queue to that helper.
    delayed_batches: BTreeSet<(Instant, BatchId)>,
    actions: VecDeque<RepairAction>,
    /// The progress since the last `poll_action`, by node, and the batches that it is from.
    new_samples: BTreeMap<NodeId, TransferSample>,
    sampled_batches: Vec<BatchId>,
    /// Unreachable nodes whose first probe has not ended. The report may be false, or the node's
    /// background threads starved.
    unprobed_nodes: BTreeSet<NodeId>,
    slow_nodes: BTreeMap<NodeId, Instant>,
    busy_nodes: BTreeMap<NodeId, Instant>,
    delayed_nodes: BTreeMap<NodeId, Instant>,
    offered_sources: BTreeMap<GroupId, NodeId>,
    slot_order: [Slot; SLOT_COUNT],
    /// Indexed by `ReadyQueue::to_index`.
    last_groups: [GroupId; ReadyQueue::COUNT],
    /// Indexed by `is_urgent`. Reserved batches alternate between the two demotions.
    reservation_orders: [[Demotion; 2]; 2],
    /// Groups of which a batch has stalled, and none has ended without a stall since.
    stalled_groups: BTreeSet<GroupId>,
    /// Demoted segments use free capacity only up to this many regular batches. Batches
    /// that share a saturated disk would otherwise all reach `stall_timeout`, again and again.
    demoted_batch_limit: usize,
    /// How many more batches that limit admits when all are next throttled.
    demoted_limit_increment: usize,
    /// As in the last `ReportUrgentGroups`.
    urgent_groups: BTreeSet<GroupId>,
    /// For each group with an `Unrecoverable` outcome, the nodes that were usable at all of them.
    unrecoverable_groups: BTreeMap<GroupId, BTreeSet<NodeId>>,
    /// When the queue was last empty.
    active_since: Option<Instant>,
    /// Whether a change of reachability, hints or `stalled_groups` may have changed a segment's queue.
    is_urgency_stale: bool,
    is_disk_slow: bool,
    deadline_bytes_per_second: u64,
    rate_lag: RateLag,
    rng: SmallRng,
}

/// Targets start their chains at different slots, because a first helper receives nothing. A
/// rotation keeps each slot's successor, and so the helpers' connections.
fn compute_slot_order(cluster: &ClusterState) -> [Slot; SLOT_COUNT] {
    let (mut order, helper_count) = (Slot::ALL, SLOT_COUNT - 1);
    order[cluster.slot.to_index()..].rotate_left(1);
    order[..helper_count].rotate_left(cluster.target.index as usize % helper_count);
    order
}

impl Scheduler {
    /// Equal arguments and events give equal actions.
    pub fn new(config: RepairConfig, cluster: ClusterState, seed: u64) -> Self {
        Self {
            slot_order: compute_slot_order(&cluster),
            config,
            cluster,
            peers: PeerTable::default(),
            queue: SegmentQueue::default(),
            batches: BatchTable::default(),
            delayed_batches: BTreeSet::new(),
            actions: VecDeque::new(),
            new_samples: BTreeMap::new(),
            sampled_batches: Vec::new(),
            unprobed_nodes: BTreeSet::new(),
            slow_nodes: BTreeMap::new(),
            busy_nodes: BTreeMap::new(),
            delayed_nodes: BTreeMap::new(),
            offered_sources: BTreeMap::new(),
            last_groups: [GroupId(0); _],
            reservation_orders: [Demotion::ALL; 2],
            stalled_groups: BTreeSet::new(),
            demoted_batch_limit: usize::MAX,
            demoted_limit_increment: 1,
            urgent_groups: BTreeSet::new(),
            unrecoverable_groups: BTreeMap::new(),
            active_since: None,
            is_urgency_stale: true,
            is_disk_slow: false,
            deadline_bytes_per_second: 0,
            rate_lag: RateLag::default(),
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    pub fn get_cluster(&self) -> &ClusterState {
        &self.cluster
    }

    pub fn get_peers(&self) -> &PeerTable {
        &self.peers
    }

    /// A target with a slow disk forms longer batches.
    pub fn set_disk_slow(&mut self, is_disk_slow: bool) {
        self.is_disk_slow = is_disk_slow;
    }

    pub fn is_idle(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn handle_event(&mut self, event: RepairEvent, now: Instant) {
        match event {
            RepairEvent::ClusterChanged(cluster) => {
                if !Arc::ptr_eq(&cluster.map, &self.cluster.map) {
                    self.queue.shorten_waits();
                    self.report_refilled_owners(&cluster.map);
                }
                self.cluster = cluster;
                self.is_urgency_stale = true;
            }
            RepairEvent::SegmentAdded { segment, delay } => self.add_segment(segment, delay, now),
            RepairEvent::DelayEnded(id) => {
                let state = self.queue.get_segment(id).map(|entry| entry.get_state());
                if matches!(state, Some(SegmentState::Waiting { .. })) {
                    self.make_ready(id, now);
                }
            }
            RepairEvent::RetryRequested(id) => {
                if let Some(entry) = self.queue.get_segment_mut(id)
                    && std::mem::take(&mut entry.failure_count) > 0
                {
                    entry.failed_slots = None;
                    if !matches!(entry.get_state(), SegmentState::InBatch(_)) {
                        self.make_ready(id, now);
                    }
                }
            }
            RepairEvent::SegmentCancelled(id) => self.cancel_segment(id),
            RepairEvent::SourceOffered { group, node } => {
                if self.offered_sources.insert(group, node) != Some(node) {
                    self.queue.shorten_waits();
                }
            }
            RepairEvent::BatchAdmitted { batch, delays } => {
                self.record_admission(batch, &delays, now)
            }
            RepairEvent::BufferRequested(batch) => self.request_buffer(batch),
            RepairEvent::BatchProgressed {
                batch,
                received_bytes,
                is_throttled,
            } => self.record_progress(batch, received_bytes, is_throttled, now),
            RepairEvent::ItemFinished {
                batch,
                segment,
                result,
            } => self.finish_item(batch, segment, result, now),
            RepairEvent::BatchFinished { batch, failure } => self.finish_batch(batch, failure, now),
            RepairEvent::ProbeFailed(node) => {
                self.is_urgency_stale |= self.unprobed_nodes.remove(&node)
            }
            RepairEvent::NodeAnswered(node) => {
                self.unprobed_nodes.remove(&node);
                self.peers.mark_reachable(node);
                self.queue.shorten_waits();
                self.is_urgency_stale = true;
            }
        }
    }

    pub fn poll_action(&mut self, now: Instant) -> Option<RepairAction> {
        while let Some(&(_, batch)) = self.delayed_batches.first().filter(|entry| entry.0 <= now) {
            self.delayed_batches.pop_first();
            self.retry_refused_batch(batch, now);
        }
        while let Some((_, id)) = self
            .queue
            .get_first_waiting()
            .filter(|entry| entry.0 <= now)
        {
            self.make_ready(id, now);
        }
        self.update_rate_lag(now);
        self.apply_samples(now);
        if std::mem::take(&mut self.is_urgency_stale) {
            self.update_urgency(now);
            self.report_urgent_groups(now);
            self.report_returned_helpers(now);
        }
        self.grant_buffers();
        if self.actions.is_empty() {
            self.start_next_batch(now);
        }
        self.actions.pop_front()
    }

    /// Returns when `poll_action` may have an action without any further event.
    pub fn get_next_wakeup(&self) -> Option<Instant> {
        let batch_due_at = self.delayed_batches.first().map(|entry| entry.0);
        let segment_due_at = self.queue.get_first_waiting().map(|entry| entry.0);
        batch_due_at.into_iter().chain(segment_due_at).min()
    }

    fn add_segment(&mut self, segment: LiveSegment, delay: Duration, now: Instant) {
        let descriptor = segment.descriptor;
        self.cancel_segment(descriptor.id);
        if self.queue.is_empty() {
            self.active_since = Some(now);
            self.demoted_batch_limit = usize::MAX;
            self.is_urgency_stale |= !std::mem::take(&mut self.stalled_groups).is_empty();
        }
        let size = descriptor.geometry.get_projection_size(self.cluster.slot) as u64;
        let due_at = now + delay;
        let state = SegmentState::Waiting {
            due_at,
            earliest: due_at,
        };
        self.queue.add_segment(segment, size, state);
        if delay.is_zero() {
            self.make_ready(descriptor.id, now);
        }
    }

    /// A batch continues while it has another segment.
    fn cancel_segment(&mut self, id: SegmentId) {
        let state = self.queue.remove_segment(id).map(|entry| entry.get_state());
        if let Some(SegmentState::InBatch(batch)) = state
            && let Some(running) = self.batches.get_batch_mut(batch)
            && running.segments.remove(&id)
            && running.segments.is_empty()
        {
            self.batches.remove_batch(batch);
            self.actions.push_back(RepairAction::AbortBatch {
                batch,
                retried_count: 0,
            });
        }
    }

    fn list_group_sources(&self, group: GroupId, now: Instant) -> GroupSources<'_> {
        let offered_source = self.offered_sources.get(&group).copied();
        GroupSources::new(
            &self.cluster,
            &self.peers,
            group,
            offered_source,
            &self.unprobed_nodes,
            now,
        )
    }

    fn build_preferences(&self, now: Instant) -> Preferences<'_> {
        let omission_counts = self.batches.get_omission_counts();
        Preferences {
            omission_counts,
            slot_order: self.slot_order,
            slow_nodes: &self.slow_nodes,
            busy_nodes: &self.busy_nodes,
            delayed_nodes: &self.delayed_nodes,
            measures_chains: omission_counts == [0; SLOT_COUNT]
                && self
                    .active_since
                    .is_some_and(|start_time| now >= start_time + CHAIN_MEASUREMENT_DELAY),
        }
    }

    fn select_queue(&self, entry: &QueuedSegment, sources: &GroupSources) -> ReadyQueue {
        let mut slots = sources.get_reachable_slots().iter();
        let has_failed = entry
            .failed_slots
            .is_some_and(|failed| slots.all(|slot| failed.contains(slot)));
        let group = entry.segment.descriptor.id.group;
        let has_stalled = self.stalled_groups.contains(&group);
        ReadyQueue {
            is_urgent: sources.is_urgent(&entry.segment, &entry.history),
            demotion: has_failed
                .then_some(Demotion::SegmentFailed)
                .or(has_stalled.then_some(Demotion::GroupStalled)),
        }
    }

    fn make_ready(&mut self, id: SegmentId, now: Instant) {
        if let Some(entry) = self.queue.get_segment(id) {
            let sources = self.list_group_sources(id.group, now);
            let state = SegmentState::Ready(self.select_queue(entry, &sources));
            self.queue.set_state(id, state);
        }
    }

    fn report_urgent_groups(&mut self, now: Instant) {
        let ClusterState {
            map, target, slot, ..
        } = &self.cluster;
        let groups: BTreeSet<_> = map
            .list_groups()
            .filter(|(_, assignments)| assignments[slot.to_index()].owner == *target)
            .map(|(group, _)| group)
            .filter(|group| {
                self.list_group_sources(*group, now).is_group_urgent()
                    && !self.stalled_groups.contains(group)
            })
            .collect();
        if groups != self.urgent_groups {
            self.urgent_groups = groups.clone();
            self.actions
                .push_back(RepairAction::ReportUrgentGroups(groups));
        }
    }

    fn report_returned_helpers(&mut self, now: Instant) {
        for (group, old_nodes) in std::mem::take(&mut self.unrecoverable_groups) {
            let nodes = self.list_group_sources(group, now).list_usable_nodes();
            if nodes.is_subset(&old_nodes) {
                self.unrecoverable_groups.insert(group, old_nodes);
            } else {
                self.actions
                    .push_back(RepairAction::ReportReturnedHelper(group));
            }
        }
    }

    /// The release of a previous owner shows that the owner has received its projections, even if
    /// the target never saw the previous owner return.
    fn report_refilled_owners(&mut self, new_map: &ClusterMap) {
        let has_released_source = |&group: &GroupId, _: &mut _| {
            Slot::ALL.into_iter().any(|slot| {
                self.cluster.map.list_sources(group, slot).any(|node| {
                    !new_map.is_revoked(Identity::Node(node))
                        && new_map
                            .list_sources(group, slot)
                            .all(|source| source != node)
                })
            })
        };
        let groups = self
            .unrecoverable_groups
            .extract_if(.., has_released_source);
        self.actions
            .extend(groups.map(|(group, _)| RepairAction::ReportReturnedHelper(group)));
    }

    /// Reorders the ready segments, and lifts the rate limit of batches with an urgent segment.
    fn update_urgency(&mut self, now: Instant) {
        let mut sources_by_group = BTreeMap::new();
        let (mut reordered, mut urgent_batches) = (Vec::new(), BTreeSet::new());
        for entry in self.queue.list_segments() {
            let id = entry.segment.descriptor.id;
            let sources = sources_by_group.entry(id.group);
            let sources = sources.or_insert_with(|| self.list_group_sources(id.group, now));
            let queue = self.select_queue(entry, sources);
            match entry.get_state() {
                SegmentState::Ready(previous) if previous != queue => {
                    reordered.push((id, SegmentState::Ready(queue)));
                }
                SegmentState::InBatch(batch) if queue.is_urgent => {
                    urgent_batches.insert(batch);
                }
                _ => {}
            }
        }
        for (id, state) in reordered {
            self.queue.set_state(id, state);
        }
        for id in urgent_batches {
            let batch = self.batches.get_batch_mut(id);
            if batch.is_some_and(|batch| std::mem::take(&mut batch.is_rate_limited)) {
                self.batches.buffers.lift_rate_limit(id);
                self.actions.push_back(RepairAction::LiftRateLimit(id));
            }
        }
    }
}
