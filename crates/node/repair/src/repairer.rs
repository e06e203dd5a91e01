//! Restores one projection at a time, through as many attempts as it takes.

use crate::admission::Admission;
use crate::config::RepairConfig;
use crate::metrics::RepairMetrics;
use crate::progress::AttemptProgress;
use crate::selection::{AttemptHistory, Rank, Selection};
use crate::suspects::Suspects;
use crate::throttle::{ReadLatency, Throttle, watch_sources};
use coravel_chain::{BatchError, BatchEvent, Chain, ItemOutcome, Source};
use coravel_protocol::node::{ForegroundLoad, HelperFault};
use coravel_protocol::query::LiveSegment;
use coravel_rpc::{CertificationError, NodeClient};
use coravel_runtime::{Backoff, Priority};
use coravel_service::MetricsRegistry;
use coravel_types::{BatchItem, ClusterMap, GroupId, NodeId, Slot, WorkClass};
use futures::StreamExt;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::Duration;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

/// Covers the five helper subsets and a failure of each helper.
const MAX_ATTEMPT_COUNT: u32 = 16;
const BUSY_AVOIDANCE: Duration = Duration::from_millis(100);
const REFUSAL_AVOIDANCE: Duration = Duration::from_secs(10);
const MISMATCH_AVOIDANCE: Duration = Duration::from_secs(60);
/// Multiplied by the number of attempts.
const BUSY_DELAY: Duration = Duration::from_millis(10);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(200);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);
const RETRY_BACKOFF: Backoff = Backoff::new(MIN_RETRY_DELAY, MAX_RETRY_DELAY);

#[derive(Debug, thiserror::Error)]
pub enum RepairError {
    #[error("fewer than four helpers can serve the segment")]
    NoHelpers,
    #[error("{MAX_ATTEMPT_COUNT} attempts failed")]
    AttemptsExhausted,
    #[error(transparent)]
    Uncertified(#[from] CertificationError),
    #[error(transparent)]
    Batch(#[from] BatchError),
    #[error("the node is shutting down")]
    Cancelled,
}

pub(crate) struct RepairContext {
    pub node: NodeId,
    pub config: RepairConfig,
    chain: Chain,
    pub nodes: NodeClient,
    /// Changes after failures that a Byzantine helper can cause, so that the next call for a
    /// segment starts with another subset, and in time with the one that omits that helper.
    order_seed: AtomicU16,
    pub metrics: RepairMetrics,
    pub admission: Admission,
    /// The released node that last offered its projections of a group.
    offered_sources: Mutex<HashMap<GroupId, NodeId>>,
    pub throttle: Throttle,
    pub read_latency: Mutex<ReadLatency>,
    pub suspects: Arc<Suspects>,
}

impl RepairContext {
    /// Returns whether `segment` is known to have no more than four reachable projections.
    pub fn is_segment_urgent(&self, segment: &LiveSegment, slot: Slot) -> bool {
        let map = self.nodes.get_view().get_map();
        self.query_selection(&map, segment, slot, |selection| selection.is_urgent())
    }

    /// Calls `query` with the current hints and suspects.
    fn query_selection<T>(
        &self,
        map: &ClusterMap,
        segment: &LiveSegment,
        slot: Slot,
        query: impl FnOnce(&Selection) -> T,
    ) -> T {
        let view = self.nodes.get_view();
        let rank_node = |node| match view.get_certified_node(node) {
            Ok(_) => self.suspects.rank_node(node),
            Err(_) => Rank::Unusable,
        };
        query(&Selection {
            map,
            hints: &view.get_hints(),
            segment,
            target: self.node,
            slot,
            rank_node: &rank_node,
        })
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
        Self(Arc::new(RepairContext {
            node: chain.get_node(),
            order_seed: AtomicU16::new(0),
            chain,
            metrics: RepairMetrics::register_metrics(registry),
            admission: Admission::new(&config),
            offered_sources: Mutex::default(),
            suspects: Arc::new(Suspects::new(nodes.clone(), config.silence_timeout)),
            throttle: Throttle::default(),
            read_latency: Mutex::default(),
            nodes,
            config,
        }))
    }

    pub fn get_max_in_flight(&self) -> usize {
        self.0.config.max_in_flight.get() as usize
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

    /// Records how long a gateway's read waited for its first blocks from the disk.
    pub fn record_read_latency(&self, latency: Duration) {
        let is_repair_running =
            self.get_in_flight_count() + self.0.chain.count_helper_streams() > 0;
        (self.0.read_latency.lock()).record_read(latency, is_repair_running, Instant::now());
    }

    pub fn get_foreground_load(&self) -> ForegroundLoad {
        self.0.read_latency.lock().compute_load(Instant::now())
    }

    /// Lets repairs in `group` copy from `node`, which the map no longer lists as a source.
    pub fn add_offered_source(&self, group: GroupId, node: NodeId) {
        self.0.offered_sources.lock().insert(group, node);
    }

    /// Restores this node's projection of `segment`, durably and verified against the writer's
    /// digest. Dropping the future cancels the attempt at every hop. After an error the segment
    /// holds no resource; call `wait_before_retry` before the next call.
    pub async fn restore_projection(&self, segment: LiveSegment) -> Result<(), RepairError> {
        let context = &self.0;
        let view = context.nodes.get_view();
        let slot = view.get_certified_slot(context.node.operator)?;
        let size = segment.descriptor.geometry.get_projection_size(slot) as u64;
        let group = segment.descriptor.id.group;
        let mut history = AttemptHistory {
            offered_source: context.offered_sources.lock().get(&group).copied(),
            order_seed: context.order_seed.load(Ordering::Relaxed),
            ..AttemptHistory::default()
        };
        let mut promotion = None;
        while history.attempt_count < MAX_ATTEMPT_COUNT {
            let (_, is_urgent) = self.select_source(&view.get_map(), &segment, slot, &history)?;
            let (priority, permit) = match promotion.take() {
                Some(admission) => admission,
                None => context.admission.admit_attempt(size, is_urgent).await,
            };
            // The wait for a permit can be long, so the choice is made again.
            let (source, _) = self.select_source(&view.get_map(), &segment, slot, &history)?;
            let mut progress = AttemptProgress::new(context.clone(), segment, slot, priority);
            let class = match priority {
                Priority::Foreground => WorkClass::Read,
                Priority::Background => WorkClass::Repair,
            };
            let items = vec![BatchItem::from_segment(segment.descriptor)];
            let on_receive = Box::new(move |size| progress.record_blocks(size));
            let events = context.chain.run_batch(source, items, class, on_receive);
            let guards = (permit, context.metrics.track_attempt());
            watch_sources(context, source.list_nodes());
            let task = view
                .get_endpoint()
                .get_executors()
                .spawn(priority, async move {
                    let _guards = guards;
                    pin!(events).next().await
                });
            history.attempt_count += 1;
            let result = tokio::select! {
                biased;
                result = AbortOnDropHandle::new(task) => result,
                admission = context.admission.promote_starved_attempt(size),
                    if priority == Priority::Background =>
                {
                    context.metrics.count_attempt("starved");
                    promotion = Some(admission);
                    continue;
                }
            };
            match result.ok().flatten().ok_or(RepairError::Cancelled)? {
                BatchEvent::ItemFinished {
                    outcome: ItemOutcome::Stored,
                    ..
                } => {
                    self.record_success(&history, source, priority, size);
                    return Ok(());
                }
                event => {
                    self.record_failure(&segment, &mut history, source, event)
                        .await?
                }
            }
        }
        context.order_seed.fetch_add(1, Ordering::Relaxed);
        Err(RepairError::AttemptsExhausted)
    }

    /// Waits until a retry may succeed: a helper is back, the map has changed, or a backoff that
    /// grows with `attempt_count` has passed.
    pub async fn wait_before_retry(&self, attempt_count: u32) {
        let mut recoveries = self.0.suspects.subscribe_recoveries();
        let mut maps = self.0.nodes.get_view().subscribe_map();
        // A helper may have come back between the failure and this call.
        let is_recovery_recent = recoveries
            .borrow()
            .is_some_and(|at| at.elapsed() < MAX_RETRY_DELAY / 4);
        let retry_index = if is_recovery_recent { 0 } else { attempt_count };
        let backoff = sleep(RETRY_BACKOFF.compute_delay(retry_index, &mut rand::rng()));
        let event = async {
            tokio::select! {
                _ = recoveries.changed() => {}
                _ = maps.changed() => {}
            }
        };
        tokio::select! {
            () = backoff => {}
            // The minimum delay keeps a flapping helper from causing a busy loop.
            _ = async { tokio::join!(event, sleep(MIN_RETRY_DELAY)) } => {}
        }
    }

    /// Returns the next source, and whether the segment is urgent.
    fn select_source(
        &self,
        map: &ClusterMap,
        segment: &LiveSegment,
        slot: Slot,
        history: &AttemptHistory,
    ) -> Result<(Source, bool), RepairError> {
        self.0.query_selection(map, segment, slot, |selection| {
            let source = selection.select_source(history);
            Ok((source.ok_or(RepairError::NoHelpers)?, selection.is_urgent()))
        })
    }

    fn record_success(
        &self,
        history: &AttemptHistory,
        source: Source,
        priority: Priority,
        size: u64,
    ) {
        let RepairContext {
            metrics,
            admission,
            suspects,
            ..
        } = &*self.0;
        metrics.count_attempt(match source {
            Source::PreviousOwner(_) => "copied",
            Source::Chain(_) => "restored",
        });
        metrics.restored_bytes.inc_by(size);
        if priority == Priority::Background {
            admission.record_background_bytes(size);
        }
        for node in history.list_implicated_nodes(source) {
            suspects.avoid_node(node, MISMATCH_AVOIDANCE);
        }
    }

    /// Returns the errors that another source would not avoid.
    async fn record_failure(
        &self,
        segment: &LiveSegment,
        history: &mut AttemptHistory,
        source: Source,
        event: BatchEvent,
    ) -> Result<(), RepairError> {
        let RepairContext {
            metrics, suspects, ..
        } = &*self.0;
        let fault = match event {
            BatchEvent::Aborted(BatchError::Source(fault))
            | BatchEvent::ItemFinished {
                outcome: ItemOutcome::Failed(fault),
                ..
            } => fault,
            BatchEvent::Aborted(error) => return Err(error.into()),
            BatchEvent::ItemFinished { .. } => {
                let segment = segment.descriptor.id;
                tracing::warn!(%segment, ?source, "discarded a repair with the wrong digest");
                metrics.count_attempt("digest_mismatch");
                history.mismatches.push(source);
                return Ok(());
            }
        };
        let node = fault.node;
        match fault.fault {
            HelperFault::Unreachable => {
                metrics.count_attempt("unreachable");
                suspects.mark_unreachable(node);
                if fault.is_reported {
                    self.0.order_seed.fetch_add(1, Ordering::Relaxed);
                }
            }
            HelperFault::Busy => {
                metrics.count_attempt("busy");
                suspects.avoid_node(node, BUSY_AVOIDANCE);
                sleep(BUSY_DELAY * history.attempt_count).await;
            }
            HelperFault::NoProjection => {
                metrics.count_attempt("no_projection");
                history.exclude_node(source, fault);
            }
            HelperFault::Refused => {
                metrics.count_attempt("refused");
                suspects.avoid_node(node, REFUSAL_AVOIDANCE);
                history.exclude_node(source, fault);
            }
        }
        Ok(())
    }
}
