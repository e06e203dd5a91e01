//! Restores one projection at a time, through as many attempts as it takes.

use crate::admission::Admission;
use crate::config::RepairConfig;
use crate::helper_permits::HelperPermits;
use crate::link::Blame;
use crate::map_waiter::MapWaiter;
use crate::mask::{MaskKeys, Masks};
use crate::metrics::RepairMetrics;
use crate::plan::{CertifiedPlan, PlanError};
use crate::progress::AttemptProgress;
use crate::selection::{AttemptHistory, Rank, Selection, Source};
use crate::suspects::Suspects;
use crate::target::{Attempt, AttemptError};
use crate::throttle::{ReadLatency, Throttle, watch_sources};
use coravel_protocol::node::{ForegroundLoad, HelperFault, TermRequest};
use coravel_protocol::query::LiveSegment;
use coravel_rpc::{CertificationError, NodeClient};
use coravel_runtime::Priority;
use coravel_service::MetricsRegistry;
use coravel_store::{ProjectionStore, StoreError};
use coravel_transport::Stream;
use coravel_types::{ClusterMap, GroupId, Identity, NodeId, Slot};
use parking_lot::Mutex;
use std::collections::HashMap;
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

#[derive(Debug, thiserror::Error)]
pub enum RepairError {
    #[error("fewer than four helpers can serve the segment")]
    NoHelpers,
    #[error("{MAX_ATTEMPT_COUNT} attempts failed")]
    AttemptsExhausted,
    #[error(transparent)]
    Uncertified(#[from] CertificationError),
    #[error(transparent)]
    Plan(#[from] PlanError),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("the node is shutting down")]
    Cancelled,
}

/// What the helper side and the target side share.
pub(crate) struct RepairContext {
    pub node: NodeId,
    pub config: RepairConfig,
    pub store: ProjectionStore,
    pub nodes: NodeClient,
    /// Changes after failures that a Byzantine helper can cause, so that the next call for a
    /// segment starts with another subset, and in time with the one that omits that helper.
    order_seed: AtomicU16,
    pub metrics: RepairMetrics,
    pub admission: Admission,
    /// Indexed by priority.
    pub helper_permits: [HelperPermits; 2],
    pub map_waiter: MapWaiter,
    /// The released node that last offered its projections of a group.
    offered_sources: Mutex<HashMap<GroupId, NodeId>>,
    pub throttle: Throttle,
    pub read_latency: Mutex<ReadLatency>,
    pub suspects: Arc<Suspects>,
    mask_keys: MaskKeys,
}

impl RepairContext {
    pub fn derive_masks(&self, plan: &CertifiedPlan, position: usize) -> Result<Masks, PlanError> {
        let credentials = self.nodes.get_view().get_endpoint().get_credentials();
        self.mask_keys.derive_masks(&credentials, plan, position)
    }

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

/// One node's repair service, as a helper and as a target.
#[derive(Clone)]
pub struct Repairer(Arc<RepairContext>);

impl Repairer {
    /// # Panics
    /// If the endpoint of `nodes` does not have a node's identity.
    pub fn new(
        config: RepairConfig,
        store: ProjectionStore,
        nodes: NodeClient,
        registry: &MetricsRegistry,
    ) -> Self {
        let identity = nodes.get_view().get_endpoint().get_identity();
        let Identity::Node(node) = identity else {
            panic!("repair needs a node's credentials, got those of {identity}");
        };
        let helper_stream_count = config.max_helper_streams.get() as usize;
        Self(Arc::new(RepairContext {
            node,
            order_seed: AtomicU16::new(0),
            store,
            metrics: RepairMetrics::register_metrics(registry),
            admission: Admission::new(&config),
            helper_permits: [helper_stream_count; 2].map(HelperPermits::new),
            map_waiter: MapWaiter::new(nodes.get_view().clone()),
            offered_sources: Mutex::default(),
            suspects: Arc::new(Suspects::new(nodes.clone(), config.silence_timeout)),
            throttle: Throttle::default(),
            read_latency: Mutex::default(),
            mask_keys: MaskKeys::default(),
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
        let is_repair_running = self.0.metrics.is_repair_running();
        (self.0.read_latency.lock()).record_read(latency, is_repair_running, Instant::now());
    }

    pub fn get_foreground_load(&self) -> ForegroundLoad {
        self.0.read_latency.lock().compute_load(Instant::now())
    }

    /// Lets repairs in `group` copy from `node`, which the map no longer lists as a source.
    pub fn add_offered_source(&self, group: GroupId, node: NodeId) {
        self.0.offered_sources.lock().insert(group, node);
    }

    /// Serves `NodeRequest::ComputeTerm`.
    pub async fn serve_term_request(&self, stream: Stream, request: TermRequest) {
        crate::helper::serve_request(&self.0, stream, request).await;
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
            let attempt = Attempt {
                context: context.clone(),
                segment: segment.descriptor,
                slot,
                priority,
                progress: AttemptProgress::new(context.clone(), segment, slot, priority),
            };
            let guards = (permit, context.metrics.track_attempt());
            watch_sources(context, source.list_nodes());
            let task = view
                .get_endpoint()
                .get_executors()
                .spawn(priority, async move {
                    let _guards = guards;
                    attempt.restore_from(source).await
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
            match result.map_err(|_| RepairError::Cancelled)? {
                Ok(()) => {
                    self.record_success(&history, source, priority, size);
                    return Ok(());
                }
                Err(error) => {
                    self.record_failure(&segment, &mut history, source, error)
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
        let exponent = if is_recovery_recent {
            0
        } else {
            attempt_count.min(16)
        };
        let delay = (MIN_RETRY_DELAY * (1 << exponent)).min(MAX_RETRY_DELAY);
        let backoff = sleep(delay.mul_f32(rand::random_range(0.75..1.0)));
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
        error: AttemptError,
    ) -> Result<(), RepairError> {
        let RepairContext {
            metrics, suspects, ..
        } = &*self.0;
        let Blame { node, fault } = match error {
            AttemptError::Store(error) => return Err(error.into()),
            AttemptError::Plan(PlanError::MaskKey { peer, .. }) => Blame {
                node: peer,
                fault: HelperFault::Refused,
            },
            AttemptError::Plan(error) => return Err(error.into()),
            AttemptError::DigestMismatch => {
                let segment = segment.descriptor.id;
                tracing::warn!(%segment, ?source, "discarded a repair with the wrong digest");
                metrics.count_attempt("digest_mismatch");
                history.mismatches.push(source);
                return Ok(());
            }
            AttemptError::Helper(blame) => blame,
        };
        match fault {
            HelperFault::Unreachable => {
                metrics.count_attempt("unreachable");
                suspects.mark_unreachable(node);
                if !source.is_sender(node) {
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
                history.exclude_node(source, node);
            }
            HelperFault::Refused => {
                metrics.count_attempt("refused");
                suspects.avoid_node(node, REFUSAL_AVOIDANCE);
                history.exclude_node(source, node);
            }
        }
        Ok(())
    }
}
