//! One node's part in private repair, as a helper and as a target.

use crate::batch::{
    AdmissionCallback, BatchError, BatchEvent, ItemOutcome, ReceiveCallback, ReceivedRange, Source,
};
use crate::config::ChainConfig;
use crate::helper_permits::HelperPermits;
use crate::load::HelperLoad;
use crate::map_waiter::MapWaiter;
use crate::mask::{MaskKeys, Masks};
use crate::metrics::HelperMetrics;
use crate::plan::{CertifiedPlan, PlanError};
use crate::rate_limiter::RateLimiter;
use crate::target::{Attempt, commit_ranges, read_stored_stripe};
use coravel_protocol::node::{BatchRequest, DelayReport};
use coravel_rpc::NodeClient;
use coravel_runtime::Executors;
use coravel_service::MetricsRegistry;
use coravel_store::{ProjectionStore, StoreError};
use coravel_transport::Stream;
use coravel_types::{BatchItem, Identity, NodeId, SegmentDescriptor, Slot, WorkClass};
use futures::{StreamExt, stream};
use std::sync::Arc;
use tokio_util::task::AbortOnDropHandle;

/// What the helper side and the target side share.
pub(crate) struct ChainContext {
    pub node: NodeId,
    pub config: ChainConfig,
    pub store: ProjectionStore,
    pub nodes: NodeClient,
    pub metrics: HelperMetrics,
    pub helper_permits: HelperPermits,
    pub helper_load: HelperLoad,
    pub map_waiter: MapWaiter,
    helper_rate_limiter: Option<RateLimiter>,
    mask_keys: MaskKeys,
}

impl ChainContext {
    pub fn get_own_slot(&self) -> Result<Slot, PlanError> {
        Ok(self
            .nodes
            .get_view()
            .get_certified_slot(self.node.operator)?)
    }

    pub fn derive_masks(&self, plan: &CertifiedPlan, position: usize) -> Result<Masks, PlanError> {
        let credentials = self.nodes.get_view().get_endpoint().get_credentials();
        self.mask_keys.derive_masks(&credentials, plan, position)
    }

    pub fn sign_report(
        &self,
        plan: &CertifiedPlan,
        position: usize,
        delay_ms: u32,
    ) -> Result<DelayReport, PlanError> {
        let credentials = self.nodes.get_view().get_endpoint().get_credentials();
        self.mask_keys
            .sign_report(&credentials, plan, position, delay_ms)
    }

    pub fn verify_reports(
        &self,
        plan: &CertifiedPlan,
        reports: &[DelayReport],
    ) -> Vec<(NodeId, DelayReport)> {
        let credentials = self.nodes.get_view().get_endpoint().get_credentials();
        self.mask_keys.verify_reports(&credentials, plan, reports)
    }

    pub fn get_executors(&self) -> &Executors {
        self.nodes.get_view().get_endpoint().get_executors()
    }

    pub async fn acquire_helper_bytes(&self, size: u64) {
        if let Some(limiter) = &self.helper_rate_limiter {
            limiter.acquire_bytes(size).await;
        }
    }
}

#[derive(Clone)]
pub struct Chain(Arc<ChainContext>);

impl Chain {
    /// # Panics
    /// If the endpoint of `nodes` does not have a node's identity.
    pub fn new(
        config: ChainConfig,
        store: ProjectionStore,
        nodes: NodeClient,
        registry: &MetricsRegistry,
    ) -> Self {
        let endpoint = nodes.get_view().get_endpoint().clone();
        let identity = endpoint.get_identity();
        let Identity::Node(node) = identity else {
            panic!("repair needs a node's credentials, got those of {identity}");
        };
        Self(Arc::new(ChainContext {
            node,
            store,
            metrics: HelperMetrics::register_metrics(registry),
            helper_permits: HelperPermits::new(config.max_helper_streams),
            helper_load: HelperLoad::new(move || endpoint.get_saturated_rate()),
            map_waiter: MapWaiter::new(nodes.get_view().clone()),
            helper_rate_limiter: config.max_helper_bytes_per_second.map(RateLimiter::new),
            mask_keys: MaskKeys::default(),
            nodes,
            config,
        }))
    }

    pub fn get_node(&self) -> NodeId {
        self.0.node
    }

    pub fn count_helper_streams(&self) -> u64 {
        self.0.metrics.streams.get().max(0) as u64
    }

    /// Serves `NodeRequest::RepairBatch`. The caller is not trusted, so its choice of a connection
    /// raises the batch to `WorkClass::PriorityRepair` at most (I17).
    pub async fn serve_batch_request(&self, mut stream: Stream, request: BatchRequest) {
        let (context, requested_class) = (self.0.clone(), stream.get_class());
        stream.set_class(requested_class.max(WorkClass::PriorityRepair));
        let serve = async move { crate::helper::serve_request(&context, stream, request).await };
        if requested_class == WorkClass::Read {
            let executors = self.0.get_executors();
            let task = executors.spawn(WorkClass::PriorityRepair, serve);
            drop(AbortOnDropHandle::new(task).await);
        } else {
            serve.await;
        }
    }

    /// Waits until `size` more bytes for another node fit under `max_helper_bytes_per_second`.
    pub async fn acquire_helper_bytes(&self, size: u64) {
        self.0.acquire_helper_bytes(size).await;
    }

    /// Makes one attempt to restore `items` from `source`: no retry, no choice of helpers, no rate.
    ///
    /// The items are of one placement group, within `MAX_BATCH_ITEM_COUNT` and `MAX_BATCH_SIZE`. A
    /// segment may appear several times, with disjoint ranges. Poll the stream on the executor of
    /// `class`. Dropping it cancels the attempt at every hop.
    pub fn run_batch(
        &self,
        source: Source,
        items: Vec<BatchItem>,
        class: WorkClass,
        on_admission: Option<AdmissionCallback>,
        on_receive: ReceiveCallback,
    ) -> impl futures::Stream<Item = BatchEvent> + Send + use<> {
        let attempt = Attempt {
            context: self.0.clone(),
            source,
            class,
            on_admission,
            on_receive,
        };
        stream::once(attempt.restore_items(items)).flat_map(stream::iter)
    }

    /// Reads one block of this node's own copy, for `commit_ranges`. Returns `None` if the block
    /// is absent or damaged.
    pub async fn read_stored_stripe(
        &self,
        segment: SegmentDescriptor,
        stripe: u16,
        class: WorkClass,
    ) -> Result<Option<ReceivedRange>, BatchError> {
        match read_stored_stripe(&self.0, segment, stripe, class).await {
            Err(BatchError::Store(StoreError::NotFound)) => Ok(None),
            Err(BatchError::Store(error)) if error.is_damage() => Ok(None),
            result => result,
        }
    }

    /// Stores the projection that `ranges` cover in any order, if it has the writer's digest.
    /// Returns `Stored` or `DigestMismatch`.
    pub async fn commit_ranges(
        &self,
        segment: SegmentDescriptor,
        ranges: Vec<ReceivedRange>,
        class: WorkClass,
    ) -> Result<ItemOutcome, BatchError> {
        commit_ranges(&self.0, segment, ranges, class).await
    }
}
