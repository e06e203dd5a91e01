//! One target's scheduler with a fluid model of its helpers, in simulated time.
//!
//! Operator `n` has slot `n`, and the target has slot 5. Batches share each node's capacity
//! max-min fairly. The model checks the scheduler's limits at every step.

use crate::RepairConfig;
use crate::scheduler::*;
use coravel_chain::{AttributedFault, MAX_BATCH_ITEM_COUNT, MAX_BATCH_SIZE, Source};
use coravel_protocol::node::HelperFault;
use coravel_protocol::query::LiveSegment;
use coravel_types::*;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

pub const TARGET: NodeId = get_node(5, 0);
pub const PREVIOUS_OWNER: NodeId = get_node(9, 0);
pub const NODES_PER_OPERATOR: u32 = 4;
pub const GROUP_COUNT: u32 = 32;
/// Bytes per second. Other targets take the rest of each helper's link.
pub const TARGET_SPEED: f64 = 125e6;
pub const HELPER_SPEED: f64 = TARGET_SPEED / NODES_PER_OPERATOR as f64;
const FIRST_BLOCK_SIZE: f64 = 1024.0;
const STEP: Duration = Duration::from_millis(10);
const SETUP_DELAY: Duration = Duration::from_millis(30);
const SILENCE_TIMEOUT: Duration = Duration::from_secs(1);

pub const fn get_node(operator: u32, index: u32) -> NodeId {
    let operator = OperatorId(operator);
    NodeId { operator, index }
}

pub fn list_nodes(operator: u32) -> Vec<NodeId> {
    (0..NODES_PER_OPERATOR)
        .map(|index| get_node(operator, index))
        .collect()
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Behavior {
    /// Bytes per second.
    Serving(f64),
    /// Like `Serving`, and reports the delay that its running batches have at that speed.
    Capped(f64),
    Paused,
    /// Sends keepalives and answers probes, but sends no data.
    Stalled,
    /// Serves other helpers, and has no route to the target.
    PartitionedFromTarget,
    /// Refuses connections.
    Dead,
    Busy,
    SendsWrongBytes,
    /// Reports this fault of its predecessor, and sends wrong bytes if it has none.
    ReportsFalsely(HelperFault),
}

struct RunningBatch {
    plan: BatchPlan,
    source: Source,
    size: f64,
    received_bytes: f64,
    started_at: Instant,
    last_data_at: Instant,
    is_admitted: bool,
    has_requested_buffer: bool,
    has_buffer: bool,
}

pub struct Model {
    pub scheduler: Scheduler,
    pub now: Instant,
    pub behaviors: BTreeMap<NodeId, Behavior>,
    /// The stripes that a node lacks, by segment.
    pub damage: BTreeMap<(SegmentId, NodeId), BTreeSet<usize>>,
    /// The segments that are not stored, with their last outcome.
    pub pending: BTreeMap<SegmentId, Option<RepairOutcome>>,
    /// Whether reads and uploads leave nothing to class Repair.
    pub is_saturated: bool,
    /// The wait for a batch's first byte, per running batch.
    pub queue_delay: Duration,
    /// A further wait for the first byte of a batch with this node, and what the node reports.
    pub disk_delays: BTreeMap<NodeId, (Duration, Duration)>,
    /// Whether a rate-limited batch receives its first bytes.
    pub delivers_first_block: bool,
    /// Whether a repair by stripes runs until the test sends its result.
    pub suspends_stripe_repairs: bool,
    pub urgent_groups: BTreeSet<GroupId>,
    pub reset_groups: BTreeSet<GroupId>,
    pub plans: Vec<BatchPlan>,
    pub restored_bytes: f64,
    pub received_bytes: f64,
    config: RepairConfig,
    running: BTreeMap<BatchId, RunningBatch>,
    /// When the probing of each node began.
    probed_nodes: BTreeMap<NodeId, Instant>,
    next_tick: Instant,
    segment_count: u32,
}

impl Model {
    pub fn new(config: RepairConfig, seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut assign_slot = |slot: usize| Assignment {
            owner: match slot {
                5 => TARGET,
                _ => get_node(slot as u32, rng.random_range(0..NODES_PER_OPERATOR)),
            },
            epoch: CommitIndex(1),
        };
        let mut map = ClusterMap {
            groups: (0..GROUP_COUNT)
                .map(|_| std::array::from_fn(&mut assign_slot))
                .collect(),
            ..ClusterMap::default()
        };
        map.membership.feature_level = FeatureRange::SERVED.min;
        let cluster = ClusterState {
            map: Arc::new(map),
            hints: Arc::default(),
            target: TARGET,
            slot: Slot::ALL[5],
        };
        let now = Instant::now();
        Self {
            scheduler: Scheduler::new(config.clone(), cluster, seed),
            now,
            behaviors: BTreeMap::new(),
            damage: BTreeMap::new(),
            pending: BTreeMap::new(),
            is_saturated: false,
            queue_delay: Duration::ZERO,
            disk_delays: BTreeMap::new(),
            delivers_first_block: false,
            suspends_stripe_repairs: false,
            urgent_groups: BTreeSet::new(),
            reset_groups: BTreeSet::new(),
            plans: Vec::new(),
            restored_bytes: 0.0,
            received_bytes: 0.0,
            config,
            running: BTreeMap::new(),
            probed_nodes: BTreeMap::new(),
            next_tick: now,
            segment_count: 0,
        }
    }

    pub fn send_event(&mut self, event: RepairEvent) {
        self.scheduler.handle_event(event, self.now);
    }

    pub fn edit_cluster(
        &mut self,
        edit: impl FnOnce(&mut ClusterMap, &mut coravel_protocol::status::ClusterHints),
    ) {
        let mut cluster = self.scheduler.get_cluster().clone();
        edit(
            Arc::make_mut(&mut cluster.map),
            Arc::make_mut(&mut cluster.hints),
        );
        self.send_event(RepairEvent::ClusterChanged(cluster));
    }

    pub fn get_helper(&self, segment: SegmentId, slot_index: usize) -> NodeId {
        self.scheduler.get_cluster().map.groups[segment.group.0 as usize][slot_index].owner
    }

    pub fn set_behavior(&mut self, nodes: &[NodeId], behavior: Behavior) {
        self.behaviors
            .extend(nodes.iter().map(|&node| (node, behavior)));
    }

    /// Adds `count` segments of `data_size` bytes, spread over the first `group_count` groups.
    pub fn add_segments(
        &mut self,
        count: u32,
        data_size: usize,
        group_count: u32,
    ) -> Vec<SegmentId> {
        let geometry = Geometry::from_sizes(256 << 10, data_size, 100).unwrap();
        let add_segment = |_| {
            self.segment_count += 1;
            let mut bytes = [0; SegmentId::SIZE];
            bytes[SegmentId::SIZE - 4..].copy_from_slice(&self.segment_count.to_le_bytes());
            let group = GroupId((self.segment_count % group_count) as _);
            let id = SegmentId {
                group,
                ..SegmentId::from_bytes(bytes)
            };
            let segment = LiveSegment {
                descriptor: SegmentDescriptor {
                    id,
                    geometry,
                    digest_root: Digest([0; 32]),
                },
                committed_at: CommitIndex(self.segment_count.into()),
                acknowledged_slots: Slot::ALL.into_iter().collect(),
            };
            self.pending.insert(id, None);
            self.send_event(RepairEvent::SegmentAdded {
                segment,
                delay: Duration::ZERO,
            });
            id
        };
        (0..count).map(add_segment).collect()
    }

    pub fn count_running_segments(&self) -> usize {
        self.running
            .values()
            .map(|batch| batch.plan.segments.len())
            .sum()
    }

    pub fn list_running_plans(&self) -> impl Iterator<Item = &BatchPlan> {
        self.running.values().map(|batch| &batch.plan)
    }

    pub fn run_for(&mut self, seconds: f64) {
        let end = self.now + Duration::from_secs_f64(seconds);
        while self.now < end {
            self.run_step();
        }
    }

    /// Returns the simulated seconds until every segment is stored, which must be under 10 minutes.
    pub fn run_to_completion(&mut self) -> f64 {
        let start = self.now;
        while !self.pending.is_empty() {
            assert!(
                (self.now - start).as_secs() < 600,
                "{} segments remain",
                self.pending.len()
            );
            self.run_step();
        }
        (self.now - start).as_secs_f64()
    }

    fn get_behavior(&self, node: NodeId) -> Behavior {
        let speed = if node.operator.0 < 5 {
            HELPER_SPEED
        } else {
            TARGET_SPEED
        };
        self.behaviors
            .get(&node)
            .copied()
            .unwrap_or(Behavior::Serving(speed))
    }

    /// Returns 0 if the node sends no data.
    fn get_capacity(&self, node: NodeId) -> f64 {
        match self.get_behavior(node) {
            Behavior::Serving(speed) | Behavior::Capped(speed) => speed,
            Behavior::Paused | Behavior::Stalled | Behavior::Dead | Behavior::Busy => 0.0,
            _ => HELPER_SPEED,
        }
    }

    fn compute_reported_delay(&self, node: NodeId) -> Duration {
        let Behavior::Capped(speed) = self.get_behavior(node) else {
            return self
                .disk_delays
                .get(&node)
                .map_or(Duration::ZERO, |delays| delays.1);
        };
        let batches = self
            .running
            .values()
            .filter(|batch| batch.source.list_nodes().contains(&node));
        let unsent_size: f64 = batches.map(|batch| batch.size - batch.received_bytes).sum();
        Duration::from_secs_f64(unsent_size / speed)
    }

    /// Returns whether the helpers send as much of `batch` as the target accepts.
    fn has_data(&self, batch: &RunningBatch) -> bool {
        let nodes = batch.source.list_nodes();
        let disk_delay = nodes
            .iter()
            .filter_map(|node| Some(self.disk_delays.get(node)?.0))
            .max();
        let delay = SETUP_DELAY
            + self.queue_delay * self.running.len() as u32
            + disk_delay.unwrap_or_default();
        (batch.received_bytes > 0.0 || self.now >= batch.started_at + delay)
            && !(self.is_saturated && batch.plan.class == WorkClass::Repair)
            && nodes.iter().all(|&node| self.get_capacity(node) > 0.0)
    }

    fn send_setup_events(&mut self, id: BatchId) {
        let batch = &self.running[&id];
        let needs_buffer =
            !batch.has_requested_buffer && !batch.plan.is_rate_limited && self.has_data(batch);
        if !batch.is_admitted && self.now >= batch.started_at + SETUP_DELAY {
            let nodes = batch.source.list_nodes().iter();
            let delays = nodes
                .map(|&node| (node, self.compute_reported_delay(node)))
                .collect();
            self.running.get_mut(&id).unwrap().is_admitted = true;
            self.send_event(RepairEvent::BatchAdmitted { batch: id, delays });
        }
        if needs_buffer {
            self.running.get_mut(&id).unwrap().has_requested_buffer = true;
            self.send_event(RepairEvent::BufferRequested(id));
        }
    }

    fn run_actions(&mut self) {
        while let Some(action) = self.scheduler.poll_action(self.now) {
            self.run_action(action);
        }
        self.check_limits();
    }

    fn run_step(&mut self) {
        self.run_actions();
        self.now += STEP;
        for id in Vec::from_iter(self.running.keys().copied()) {
            self.send_setup_events(id);
        }
        self.run_actions();
        self.transfer_bytes();
        let is_tick = self.now >= self.next_tick;
        for id in Vec::from_iter(self.running.keys().copied()) {
            self.advance_batch(id, is_tick);
        }
        if is_tick {
            self.next_tick = self.now + PROGRESS_INTERVAL;
        }
        for (node, probed_at) in self.probed_nodes.clone() {
            match self.get_behavior(node) {
                Behavior::Paused if self.now < probed_at + SILENCE_TIMEOUT => {}
                Behavior::Paused | Behavior::Dead | Behavior::PartitionedFromTarget => {
                    self.send_event(RepairEvent::ProbeFailed(node))
                }
                _ => {
                    self.probed_nodes.remove(&node);
                    self.send_event(RepairEvent::NodeAnswered(node));
                }
            }
        }
    }

    fn run_action(&mut self, action: RepairAction) {
        match action {
            RepairAction::StartBatch(plan) => self.start_batch(plan),
            RepairAction::AbortBatch { batch, .. } => drop(self.running.remove(&batch)),
            RepairAction::GrantBuffer(batch) => {
                if let Some(batch) = self.running.get_mut(&batch) {
                    batch.has_buffer = true;
                }
            }
            RepairAction::LiftRateLimit(batch) => {
                if let Some(batch) = self.running.get_mut(&batch) {
                    batch.plan.is_rate_limited = false;
                }
            }
            RepairAction::ReportUrgentGroups(groups) => self.urgent_groups = groups,
            RepairAction::ReportReturnedHelper(group) => drop(self.reset_groups.insert(group)),
            RepairAction::ProbeNode(node) => self.probed_nodes.extend([(node, self.now)]),
            RepairAction::ReportOutcome(segment, RepairOutcome::Stored) => {
                assert!(
                    self.pending.remove(&segment).is_some(),
                    "{segment} is not pending"
                );
            }
            RepairAction::ReportOutcome(segment, outcome) => {
                self.pending.insert(segment, Some(outcome));
            }
        }
    }

    fn start_batch(&mut self, plan: BatchPlan) {
        let first = plan.segments[0].descriptor;
        let size: f64 = plan.segments.iter().map(get_size).sum();
        assert!(plan.segments.len() <= MAX_BATCH_ITEM_COUNT);
        assert!(plan.segments.len() == 1 || size <= MAX_BATCH_SIZE as f64);
        assert!(
            plan.segments
                .is_sorted_by_key(|segment| segment.committed_at)
        );
        assert!(
            plan.segments
                .iter()
                .all(|segment| segment.descriptor.id.group == first.id.group)
        );
        self.plans.push(plan.clone());
        match &plan.method {
            &RepairMethod::WholeProjections(source) => {
                let batch = RunningBatch {
                    plan,
                    source,
                    size,
                    received_bytes: 0.0,
                    started_at: self.now,
                    last_data_at: self.now,
                    is_admitted: false,
                    has_requested_buffer: false,
                    has_buffer: false,
                };
                self.running.insert(batch.plan.id, batch);
            }
            _ if self.suspends_stripe_repairs => {}
            RepairMethod::StripeSearch(_) => self.send_event(RepairEvent::BatchFinished {
                batch: plan.id,
                failure: Some(AttemptFailure::DigestMismatch),
            }),
            RepairMethod::Stripes(sources) => {
                let has_stripe = |node: &NodeId, stripe| {
                    let damage = self.damage.get(&(first.id, *node));
                    !damage.is_some_and(|stripes| stripes.contains(&stripe))
                };
                let is_complete = (0..first.geometry.get_stripe_count()).all(|stripe| {
                    sources.iter().any(|source| {
                        source
                            .list_nodes()
                            .iter()
                            .all(|node| has_stripe(node, stripe))
                    })
                });
                let (batch, segment) = (plan.id, first.id);
                let result = if is_complete {
                    Ok(())
                } else {
                    Err(AttemptFailure::MissingStripe)
                };
                self.send_event(RepairEvent::ItemFinished {
                    batch,
                    segment,
                    result,
                });
                self.send_event(RepairEvent::BatchFinished {
                    batch,
                    failure: None,
                });
            }
        }
    }

    fn check_limits(&self) {
        let repairs = self
            .running
            .values()
            .filter(|repair| repair.plan.class == WorkClass::Repair);
        let (count, size) = (
            repairs.clone().count(),
            repairs
                .filter(|repair| repair.has_buffer)
                .map(|repair| repair.size)
                .sum::<f64>(),
        );
        assert!(
            count <= self.config.max_in_flight.get() as usize,
            "count={count}"
        );
        assert!(
            count == 1 || size <= self.config.max_buffer_bytes as f64,
            "size={size}"
        );
        assert!(
            self.running.len() <= self.config.max_in_flight.get() as usize + 4,
            "{} batches run",
            self.running.len()
        );
        // Only the four urgent batches and the first of two buffer tiers may exceed the limit.
        let buffered = self.running.values().filter(|batch| batch.has_buffer);
        let mut sizes = Vec::from_iter(buffered.map(|batch| batch.size as u64));
        sizes.sort_unstable();
        let limited_size: u64 = sizes.iter().rev().skip(4 + 2).sum();
        assert!(
            limited_size <= self.config.max_buffer_bytes,
            "sizes={sizes:?}"
        );
    }

    /// A rate-limited batch receives nothing, except with `delivers_first_block`.
    fn transfer_bytes(&mut self) {
        let mut capacities = BTreeMap::new();
        let mut flows = Vec::new();
        for (&id, batch) in &self.running {
            let nodes = [batch.source.list_nodes(), &[TARGET]].concat();
            capacities.extend(nodes.iter().map(|&node| (node, self.get_capacity(node))));
            let is_accepted = if batch.plan.is_rate_limited {
                self.delivers_first_block && batch.received_bytes == 0.0
            } else {
                batch.has_buffer
            };
            if is_accepted && self.has_data(batch) {
                flows.push((id, nodes));
            }
        }
        while !flows.is_empty() {
            let mut flow_counts = BTreeMap::<NodeId, f64>::new();
            for node in flows.iter().flat_map(|(_, nodes)| nodes) {
                *flow_counts.entry(*node).or_default() += 1.0;
            }
            let shares = flow_counts
                .iter()
                .map(|(node, count)| (capacities[node] / count, *node));
            let (speed, bottleneck) = shares
                .min_by(|left, right| left.0.total_cmp(&right.0))
                .unwrap();
            for (id, nodes) in flows.extract_if(.., |(_, nodes)| nodes.contains(&bottleneck)) {
                nodes
                    .iter()
                    .for_each(|node| *capacities.get_mut(node).unwrap() -= speed);
                let batch = self.running.get_mut(&id).unwrap();
                let max_size = if batch.plan.is_rate_limited {
                    FIRST_BLOCK_SIZE
                } else {
                    batch.size - batch.received_bytes
                };
                let size = (speed * STEP.as_secs_f64()).min(max_size);
                batch.received_bytes += size;
                self.received_bytes += size;
            }
        }
    }

    fn advance_batch(&mut self, id: BatchId, is_tick: bool) {
        let mut batch = self.running.remove(&id).unwrap();
        let nodes = batch.source.list_nodes();
        let attribute_fault = |position: usize, fault| {
            AttemptFailure::Source(AttributedFault {
                node: nodes[position],
                fault,
                is_reported: position + 1 < nodes.len(),
            })
        };
        let behaviors: Vec<_> = nodes.iter().map(|&node| self.get_behavior(node)).collect();
        if !behaviors.contains(&Behavior::Paused) {
            batch.last_data_at = self.now;
        }
        let is_queued = !self.queue_delay.is_zero() && batch.received_bytes == 0.0;
        let is_silent = self.now >= batch.last_data_at + SILENCE_TIMEOUT;
        let failure = behaviors
            .iter()
            .enumerate()
            .rev()
            .find_map(|(position, behavior)| match *behavior {
                Behavior::Dead => Some(attribute_fault(position, HelperFault::Unreachable)),
                Behavior::Paused if is_silent => {
                    Some(attribute_fault(position, HelperFault::Unreachable))
                }
                _ if (*behavior == Behavior::Stalled || is_queued)
                    && self.now >= batch.started_at + self.config.stall_timeout =>
                {
                    Some(attribute_fault(position, HelperFault::Refused))
                }
                Behavior::PartitionedFromTarget if position + 1 == nodes.len() => {
                    Some(attribute_fault(position, HelperFault::Unreachable))
                }
                Behavior::Busy => Some(attribute_fault(position, HelperFault::Busy)),
                Behavior::ReportsFalsely(fault) if position > 0 => {
                    Some(attribute_fault(position - 1, fault))
                }
                _ => None,
            });
        if failure.is_some() {
            return self.send_event(RepairEvent::BatchFinished { batch: id, failure });
        }
        let received_bytes = batch.received_bytes as u64;
        let progress = RepairEvent::BatchProgressed {
            batch: id,
            received_bytes,
            is_throttled: batch.plan.is_rate_limited && received_bytes > 0,
        };
        if batch.received_bytes + 0.5 < batch.size {
            self.running.insert(id, batch);
            if is_tick {
                self.send_event(progress);
            }
            return;
        }
        let is_wrong = behaviors.iter().any(|behavior| {
            !matches!(
                behavior,
                Behavior::Serving(_)
                    | Behavior::Capped(_)
                    | Behavior::Paused
                    | Behavior::PartitionedFromTarget
            )
        });
        for item in &batch.plan.segments {
            let segment = item.descriptor.id;
            let result = match nodes
                .iter()
                .rposition(|&node| self.damage.contains_key(&(segment, node)))
            {
                Some(position) => Err(attribute_fault(position, HelperFault::NoProjection)),
                None if is_wrong => Err(AttemptFailure::DigestMismatch),
                None => Ok(()),
            };
            self.restored_bytes += result.map_or(0.0, |()| get_size(item));
            self.send_event(RepairEvent::ItemFinished {
                batch: id,
                segment,
                result,
            });
        }
        self.send_event(progress);
        self.send_event(RepairEvent::BatchFinished {
            batch: id,
            failure: None,
        });
    }
}

fn get_size(segment: &LiveSegment) -> f64 {
    segment
        .descriptor
        .geometry
        .get_projection_size(Slot::ALL[5]) as f64
}
