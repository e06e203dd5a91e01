//! Carries out the scheduler's actions, and tells it what happens.

use crate::batch_task::{BatchControl, run_batch_task};
use crate::config::RepairConfig;
use crate::metrics::RepairMetrics;
use crate::scheduler::{
    BatchId, ClusterState, PROGRESS_INTERVAL, RepairAction, RepairEvent, RepairOutcome, Scheduler,
};
use crate::verification::VerificationQueue;
use coravel_chain::{Chain, RateLimiter, Source};
use coravel_peers::Reachability;
use coravel_protocol::node::NodeRequest;
use coravel_protocol::query::LiveSegment;
use coravel_rpc::{NodeClient, NodeError};
use coravel_runtime::{CpuClass, Priority};
use coravel_service::MetricsRegistry;
use coravel_store::StoreError;
use coravel_transport::StreamOptions;
use coravel_types::{DiskIncarnation, GroupId, NodeId, SegmentId, Slot, SlotSet, WorkClass};
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use tokio::sync::{Mutex, mpsc};
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::task::AbortOnDropHandle;

const PROBE_INTERVAL: Duration = Duration::from_millis(200);

/// The node that owns the segments.
pub trait RepairHost: Send + Sync + 'static {
    /// Returns those of `segments`, all of one group, that are still not stored.
    fn find_missing(
        &self,
        slot: Slot,
        segments: Vec<LiveSegment>,
        class: WorkClass,
    ) -> impl Future<Output = Result<Vec<LiveSegment>, StoreError>> + Send;

    /// Returns whether the disk has space for the projections of `segments`, all of one group.
    fn has_space(&self, slot: Slot, segments: &[LiveSegment]) -> bool;

    fn record_outcome(&self, segment: SegmentId, outcome: RepairOutcome);

    /// Names the groups whose segments are to be added ahead of those of other groups.
    fn set_urgent_groups(&self, groups: BTreeSet<GroupId>);

    /// A helper of `group` has returned, so its earlier failures say nothing about the present.
    fn reset_failures(&self, group: GroupId);

    /// Returns whether the node's disk needs long transfers, as a spinning one does.
    fn is_disk_slow(&self) -> bool;
}

/// What the batch tasks share.
pub(crate) struct RepairContext {
    pub chain: Chain,
    pub metrics: RepairMetrics,
    pub rate_limiter: Option<RateLimiter>,
    pub config: RepairConfig,
    pub verifications: VerificationQueue,
    deadline_bytes_per_second: AtomicU64,
    nodes: NodeClient,
    /// Holds a few events per pending segment at most.
    sender: mpsc::UnboundedSender<RepairEvent>,
    receiver: Mutex<mpsc::UnboundedReceiver<RepairEvent>>,
}

impl RepairContext {
    pub fn send_event(&self, event: RepairEvent) {
        self.sender
            .send(event)
            .expect("the context owns the receiver");
    }

    pub fn list_source_slots(&self, source: Source) -> SlotSet {
        let view = self.nodes.get_view();
        let nodes = source.list_nodes().iter();
        nodes
            .filter_map(|node| view.get_certified_slot(node.operator).ok())
            .collect()
    }

    pub fn spawn_task(
        &self,
        class: impl Into<CpuClass>,
        task: impl Future<Output = ()> + Send + 'static,
    ) -> AbortOnDropHandle<()> {
        let executors = self.nodes.get_view().get_endpoint().get_executors();
        AbortOnDropHandle::new(executors.spawn(class, task))
    }
}

/// Dropping it cancels the repair of its segment.
pub struct RepairHandle {
    context: Arc<RepairContext>,
    segment: SegmentId,
}

impl Drop for RepairHandle {
    fn drop(&mut self) {
        self.context
            .send_event(RepairEvent::SegmentCancelled(self.segment));
    }
}

/// One node's repair service as a target.
#[derive(Clone)]
pub struct Repairer(Arc<RepairContext>);

impl Repairer {
    pub fn new(
        config: RepairConfig,
        chain: Chain,
        nodes: NodeClient,
        registry: &MetricsRegistry,
    ) -> Self {
        config.warn_about_obsolete_keys();
        let (sender, receiver) = mpsc::unbounded_channel();
        Self(Arc::new(RepairContext {
            chain,
            metrics: RepairMetrics::register_metrics(registry),
            rate_limiter: NonZeroU64::new(config.max_bytes_per_second).map(RateLimiter::new),
            config,
            verifications: VerificationQueue::default(),
            deadline_bytes_per_second: AtomicU64::new(0),
            nodes,
            sender,
            receiver: Mutex::new(receiver),
        }))
    }

    pub fn get_in_flight_count(&self) -> u64 {
        self.0.metrics.in_flight.get().max(0) as u64
    }

    pub fn get_restored_bytes(&self) -> u64 {
        self.0.metrics.restored_bytes.get()
    }

    /// Includes the bytes of attempts that failed or are in flight.
    pub fn get_received_bytes(&self) -> u64 {
        self.0.metrics.received_bytes.get()
    }

    /// Returns the bytes that the attempts in flight have received.
    pub fn get_uncommitted_bytes(&self) -> u64 {
        self.0.metrics.uncommitted_bytes.get().max(0) as u64
    }

    /// Sets the rate at which the whole backlog ends by its deadline.
    pub fn set_deadline_rate(&self, bytes_per_second: u64) {
        self.0
            .deadline_bytes_per_second
            .store(bytes_per_second, Ordering::Relaxed);
    }

    /// Lets repairs in `group` copy from `node`, which the map no longer lists as a source.
    pub fn add_offered_source(&self, group: GroupId, node: NodeId) {
        self.0
            .send_event(RepairEvent::SourceOffered { group, node });
    }

    /// Restores this node's projection of `segment`, starting after `delay` or at `end_delay`.
    /// The host learns of each failure, and of the success. A segment has one handle at a time.
    pub fn start_repair(&self, segment: LiveSegment, delay: Duration) -> RepairHandle {
        self.0
            .send_event(RepairEvent::SegmentAdded { segment, delay });
        RepairHandle {
            context: self.0.clone(),
            segment: segment.descriptor.id,
        }
    }

    pub fn end_delay(&self, segment: SegmentId) {
        self.0.send_event(RepairEvent::DelayEnded(segment));
    }

    /// Ends and resets the backoff of `segment`.
    pub fn request_retry(&self, segment: SegmentId) {
        self.0.send_event(RepairEvent::RetryRequested(segment));
    }

    /// Runs the repairs. Dropping the future cancels them at every hop.
    pub async fn run_repairs(&self, host: Arc<impl RepairHost>) -> Infallible {
        let context = self.0.clone();
        let mut receiver = self.0.receiver.lock().await;
        let cluster = wait_for_slot(&context).await;
        let _verification_task = context.spawn_task(Priority::Background, {
            let context = context.clone();
            async move { context.verifications.send_requests(&context.nodes).await }
        });
        let mut driver = Driver {
            scheduler: Scheduler::new(context.config.clone(), cluster, rand::random()),
            context,
            host,
            batches: BTreeMap::new(),
            probes: BTreeMap::new(),
            next_tick: Instant::now(),
        };
        let mut events = Vec::new();
        loop {
            let receive_events = receiver.recv_many(&mut events, usize::MAX);
            match driver.get_next_wakeup() {
                Some(wakeup) => drop(timeout_at(wakeup, receive_events).await),
                None => drop(receive_events.await),
            }
            driver.run_step(events.drain(..), Instant::now());
        }
    }
}

async fn wait_for_slot(context: &RepairContext) -> ClusterState {
    let (view, target) = (context.nodes.get_view(), context.chain.get_node());
    let mut maps = view.subscribe_map();
    loop {
        if let Ok(slot) = view.get_certified_slot(target.operator) {
            let (map, hints) = (view.get_map(), view.get_hints());
            return ClusterState {
                map,
                hints,
                target,
                slot,
            };
        }
        // The sender lives as long as `view`.
        drop(maps.changed().await);
    }
}

/// Runs at foreground priority and shares no lock with the batch tasks, which may be starved.
struct Driver<Host> {
    context: Arc<RepairContext>,
    host: Arc<Host>,
    scheduler: Scheduler,
    batches: BTreeMap<BatchId, (Arc<BatchControl>, AbortOnDropHandle<()>)>,
    probes: BTreeMap<NodeId, AbortOnDropHandle<()>>,
    next_tick: Instant,
}

impl<Host: RepairHost> Driver<Host> {
    fn get_next_wakeup(&self) -> Option<Instant> {
        let is_idle = self.scheduler.is_idle() && self.probes.is_empty();
        let tick = (!is_idle).then_some(self.next_tick);
        tick.into_iter()
            .chain(self.scheduler.get_next_wakeup())
            .min()
    }

    fn run_step(&mut self, events: impl Iterator<Item = RepairEvent>, now: Instant) {
        self.refresh_cluster(now);
        for event in events {
            if let RepairEvent::BatchFinished { batch, failure } = event {
                tracing::debug!(batch = batch.0, ?failure, "a batch ended");
                self.batches.remove(&batch);
            }
            self.scheduler.handle_event(event, now);
        }
        if now >= self.next_tick {
            self.next_tick = now + PROGRESS_INTERVAL;
            self.scheduler.set_disk_slow(self.host.is_disk_slow());
            let rate = self
                .context
                .deadline_bytes_per_second
                .load(Ordering::Relaxed);
            self.scheduler.set_deadline_rate(rate);
            let required_rate = self.scheduler.get_required_rate() as i64;
            self.context.metrics.required_rate.set(required_rate);
            for (&batch, (control, _)) in &self.batches {
                self.scheduler
                    .handle_event(control.build_progress_event(batch), now);
            }
            let peers = self.scheduler.get_peers();
            self.probes
                .retain(|&node, _| peers.get_reachability(node, now) == Reachability::Unreachable);
        }
        while let Some(action) = self.scheduler.poll_action(now) {
            self.run_action(action);
        }
    }

    fn refresh_cluster(&mut self, now: Instant) {
        let (view, known) = (self.context.nodes.get_view(), self.scheduler.get_cluster());
        let (map, hints) = (view.get_map(), view.get_hints());
        if !Arc::ptr_eq(&map, &known.map) || !Arc::ptr_eq(&hints, &known.hints) {
            let cluster = ClusterState {
                map,
                hints,
                ..*known
            };
            self.scheduler
                .handle_event(RepairEvent::ClusterChanged(cluster), now);
        }
    }

    fn run_action(&mut self, action: RepairAction) {
        let context = &self.context;
        match action {
            RepairAction::StartBatch(plan) => {
                let (method, segment_count) = (&plan.method, plan.segments.len());
                tracing::debug!(
                    batch = plan.id.0,
                    ?method,
                    segment_count,
                    "starting a batch"
                );
                let (id, class, control) = (plan.id, plan.class, Arc::<BatchControl>::default());
                let task =
                    run_batch_task(context.clone(), self.host.clone(), plan, control.clone());
                self.batches
                    .insert(id, (control, context.spawn_task(class, task)));
                context.metrics.batches.inc();
                if class == WorkClass::PriorityRepair {
                    context.metrics.priority_batches.inc();
                }
            }
            RepairAction::AbortBatch {
                batch,
                retried_count,
            } => {
                self.batches.remove(&batch);
                tracing::debug!(batch = batch.0, retried_count, "aborted a batch");
                context.metrics.count_attempts("slow", retried_count);
            }
            RepairAction::GrantBuffer(batch) => {
                if let Some((control, _)) = self.batches.get(&batch) {
                    control.grant_buffer();
                }
            }
            RepairAction::LiftRateLimit(batch) => {
                if let Some((control, _)) = self.batches.get(&batch) {
                    control.disable_rate_limit();
                }
            }
            RepairAction::ProbeNode(node) => {
                tracing::info!(%node, "repair helper is unreachable");
                let task =
                    context.spawn_task(Priority::Foreground, probe_node(context.clone(), node));
                self.probes.insert(node, task);
            }
            RepairAction::ReportUrgentGroups(groups) => self.host.set_urgent_groups(groups),
            RepairAction::ReportReturnedHelper(group) => self.host.reset_failures(group),
            RepairAction::ReportOutcome(segment, outcome) => {
                self.host.record_outcome(segment, outcome)
            }
        }
    }
}

/// Returns when `node` answers. A node with a full disk answers with a failure and can help.
async fn probe_node(context: Arc<RepairContext>, node: NodeId) {
    let Ok(slot) = context.nodes.get_view().get_certified_slot(node.operator) else {
        return context.send_event(RepairEvent::ProbeFailed(node));
    };
    let options = StreamOptions {
        silence_timeout: context.config.silence_timeout,
        ..StreamOptions::default()
    };
    loop {
        let probe = context
            .nodes
            .call_node(node, slot, &NodeRequest::Probe, options);
        if let Ok(DiskIncarnation(_)) | Err(NodeError::Failed(_)) = probe.await {
            return context.send_event(RepairEvent::NodeAnswered(node));
        }
        context.send_event(RepairEvent::ProbeFailed(node));
        sleep(PROBE_INTERVAL).await;
    }
}
