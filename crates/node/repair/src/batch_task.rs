//! Runs one batch, and turns its results into the scheduler's events and into metrics.

use crate::repairer::{RepairContext, RepairHost};
use crate::scheduler::{AttemptFailure, BatchId, BatchPlan, RepairEvent, RepairMethod};
use crate::stripe_io::ChainIo;
use crate::stripe_repair::restore_by_stripes;
use crate::stripe_search::restore_by_search;
use coravel_chain::{
    AdmissionCallback, BatchError, BatchEvent, GaugeGuard, ItemOutcome, ReceiveCallback, Source,
};
use coravel_protocol::node::HelperFault;
use coravel_protocol::query::LiveSegment;
use coravel_types::{BatchItem, SegmentId};
use futures::StreamExt;
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use tokio_util::sync::CancellationToken;

/// What the driver shares with a batch's task.
#[derive(Default)]
pub(crate) struct BatchControl {
    received_bytes: AtomicU64,
    is_throttled: AtomicBool,
    rate_limit_lifted: CancellationToken,
    buffer_granted: CancellationToken,
}

impl BatchControl {
    pub fn build_progress_event(&self, batch: BatchId) -> RepairEvent {
        let received_bytes = self.received_bytes.load(Ordering::Relaxed);
        RepairEvent::BatchProgressed {
            batch,
            received_bytes,
            is_throttled: self.is_throttled.load(Ordering::Relaxed),
        }
    }

    pub fn disable_rate_limit(&self) {
        self.rate_limit_lifted.cancel();
    }

    pub fn grant_buffer(&self) {
        self.buffer_granted.cancel();
    }
}

/// The batch's part of the gauges.
struct BatchGauges {
    unfinished_count: usize,
    in_flight: GaugeGuard,
    /// `Some` from the first block on.
    receiving: Option<GaugeGuard>,
    uncommitted_size: u64,
    uncommitted: GaugeGuard,
}

struct BatchTask {
    context: Arc<RepairContext>,
    plan: BatchPlan,
    control: Arc<BatchControl>,
    gauges: Mutex<BatchGauges>,
}

pub(crate) async fn run_batch_task(
    context: Arc<RepairContext>,
    host: Arc<impl RepairHost>,
    plan: BatchPlan,
    control: Arc<BatchControl>,
) {
    let (metrics, batch, count) = (&context.metrics, plan.id, plan.segments.len());
    let gauges = Mutex::new(BatchGauges {
        unfinished_count: count,
        in_flight: GaugeGuard::new(&metrics.in_flight, count as i64),
        receiving: None,
        uncommitted_size: 0,
        uncommitted: GaugeGuard::new(&metrics.uncommitted_bytes, 0),
    });
    let task = Arc::new(BatchTask {
        context: context.clone(),
        plan,
        control,
        gauges,
    });
    let failure = task.restore_segments(&*host).await.err().map(|error| {
        tracing::debug!(%error, method = ?task.plan.method, "a batch failed");
        match error {
            BatchError::Source(fault) => AttemptFailure::Source(fault),
            _ => AttemptFailure::Local,
        }
    });
    match failure {
        Some(failure) => metrics.count_attempts(
            get_outcome_label(failure),
            task.gauges.lock().unfinished_count,
        ),
        None if task.control.received_bytes.load(Ordering::Relaxed) == 0 => {}
        None => context.send_event(task.control.build_progress_event(batch)),
    }
    context.send_event(RepairEvent::BatchFinished { batch, failure });
}

fn get_outcome_label(failure: AttemptFailure) -> &'static str {
    match failure {
        AttemptFailure::Source(fault) => match fault.fault {
            HelperFault::Unreachable => "unreachable",
            HelperFault::Busy => "busy",
            HelperFault::NoProjection => "no_projection",
            HelperFault::Refused => "refused",
        },
        AttemptFailure::MissingStripe => "no_projection",
        AttemptFailure::DigestMismatch | AttemptFailure::Undecided => "digest_mismatch",
        AttemptFailure::Local => "local_error",
    }
}

impl BatchTask {
    async fn restore_segments(self: &Arc<Self>, host: &impl RepairHost) -> Result<(), BatchError> {
        let BatchPlan {
            method,
            segments,
            slot,
            class,
            ..
        } = &self.plan;
        // An upload may have arrived since the segment was listed.
        let missing = host.find_missing(*slot, segments.clone(), *class).await?;
        if missing.len() < segments.len() {
            let missing: BTreeSet<_> = missing
                .iter()
                .map(|segment| segment.descriptor.id)
                .collect();
            let ids = segments.iter().map(|segment| segment.descriptor.id);
            ids.filter(|id| !missing.contains(id))
                .for_each(|id| self.finish_item(id, 0, Ok(())));
        }
        let missing = self.fail_unstorable_segments(host, missing);
        let Some(first) = missing.first() else {
            return Ok(());
        };
        let io = ChainIo {
            context: &self.context,
            segment: first.descriptor,
            class: *class,
            build_callback: &|| self.build_callback(),
        };
        if !matches!(method, RepairMethod::WholeProjections(_)) {
            // Stripes may come from the target's own disk.
            self.wait_for_buffer().await;
        }
        match method {
            RepairMethod::WholeProjections(source) => {
                let items = missing
                    .iter()
                    .map(|segment| BatchItem::from_segment(segment.descriptor));
                let chain = &self.context.chain;
                let mut events = pin!(chain.run_batch(
                    *source,
                    items.collect(),
                    *class,
                    Some(self.build_admission_callback()),
                    self.build_callback()
                ));
                while let Some(event) = events.next().await {
                    match event {
                        BatchEvent::ItemFinished { index, outcome } => {
                            self.record_outcome(&missing[index], Some(outcome))
                        }
                        BatchEvent::Aborted(error) => return Err(error),
                    }
                }
            }
            RepairMethod::Stripes(sources) => {
                let repair = restore_by_stripes(&io, first.descriptor, *slot, sources, None);
                self.record_outcome(first, repair.await?);
            }
            RepairMethod::StripeSearch(sources) => {
                let repair = restore_by_search(&io, first.descriptor, *slot, sources);
                self.record_outcome(first, Some(repair.await?));
            }
        }
        Ok(())
    }

    /// Returns those of `segments` that the disk has space for. The helpers would read and send the
    /// others before the target could discard them.
    fn fail_unstorable_segments(
        &self,
        host: &impl RepairHost,
        segments: Vec<LiveSegment>,
    ) -> Vec<LiveSegment> {
        if host.has_space(self.plan.slot, &segments) {
            return segments;
        }
        let mut storable = Vec::new();
        for segment in segments {
            storable.push(segment);
            if !host.has_space(self.plan.slot, &storable) {
                storable.pop();
                self.context
                    .metrics
                    .count_attempts(get_outcome_label(AttemptFailure::Local), 1);
                self.finish_item(segment.descriptor.id, 0, Err(AttemptFailure::Local));
            }
        }
        storable
    }

    /// `outcome` is `None` if a repair by stripes found no source for one of them.
    fn record_outcome(&self, segment: &LiveSegment, outcome: Option<ItemOutcome>) {
        let (metrics, id, method) = (
            &self.context.metrics,
            segment.descriptor.id,
            &self.plan.method,
        );
        let size = segment
            .descriptor
            .geometry
            .get_projection_size(self.plan.slot) as u64;
        let result = match outcome {
            Some(ItemOutcome::Stored) => Ok(()),
            Some(ItemOutcome::Failed(fault)) => Err(AttemptFailure::Source(fault)),
            Some(outcome @ (ItemOutcome::DigestMismatch | ItemOutcome::Undecided)) => {
                tracing::warn!(segment = %id, ?method, "discarded a repair with the wrong digest");
                let sources = match method {
                    RepairMethod::WholeProjections(source) => std::slice::from_ref(source),
                    RepairMethod::Stripes(sources) | RepairMethod::StripeSearch(sources) => sources,
                };
                for &node in sources.iter().flat_map(Source::list_nodes) {
                    self.context.verifications.add_request(node, id);
                }
                Err(match outcome {
                    ItemOutcome::Undecided => AttemptFailure::Undecided,
                    _ => AttemptFailure::DigestMismatch,
                })
            }
            Some(ItemOutcome::Received(_)) => unreachable!("the item was a whole projection"),
            None => Err(AttemptFailure::MissingStripe),
        };
        let label = match (result, method) {
            (Err(failure), _) => get_outcome_label(failure),
            (Ok(()), RepairMethod::WholeProjections(Source::PreviousOwner(_))) => "copied",
            (Ok(()), _) => "restored",
        };
        let stored_size = if result.is_ok() { size } else { 0 };
        metrics.count_attempts(label, 1);
        metrics.restored_bytes.inc_by(stored_size);
        self.finish_item(id, stored_size, result);
    }

    fn finish_item(
        &self,
        segment: SegmentId,
        stored_size: u64,
        result: Result<(), AttemptFailure>,
    ) {
        let mut gauges = self.gauges.lock();
        gauges.unfinished_count -= 1;
        gauges.in_flight.add_amount(-1);
        if let Some(receiving) = &mut gauges.receiving {
            receiving.add_amount(-1);
        }
        let committed_size = stored_size.min(gauges.uncommitted_size);
        gauges.uncommitted_size -= committed_size;
        gauges.uncommitted.add_amount(-(committed_size as i64));
        let batch = self.plan.id;
        self.context.send_event(RepairEvent::ItemFinished {
            batch,
            segment,
            result,
        });
    }

    fn build_admission_callback(&self) -> AdmissionCallback {
        let (context, batch) = (self.context.clone(), self.plan.id);
        Box::new(move |delays| context.send_event(RepairEvent::BatchAdmitted { batch, delays }))
    }

    fn build_callback(self: &Arc<Self>) -> ReceiveCallback {
        let task = self.clone();
        Box::new(move |size| {
            task.record_received_bytes(size);
            let task = task.clone();
            Box::pin(async move {
                task.wait_for_rate_limit(size).await;
                task.wait_for_buffer().await;
            })
        })
    }

    async fn wait_for_rate_limit(&self, size: u64) {
        if self.plan.is_rate_limited
            && let Some(limiter) = &self.context.rate_limiter
        {
            let lifted = &self.control.rate_limit_lifted;
            self.control.is_throttled.store(true, Ordering::Relaxed);
            lifted
                .run_until_cancelled(limiter.acquire_bytes(size))
                .await;
            self.control.is_throttled.store(false, Ordering::Relaxed);
        }
    }

    async fn wait_for_buffer(&self) {
        if !self.control.buffer_granted.is_cancelled() {
            self.context
                .send_event(RepairEvent::BufferRequested(self.plan.id));
            self.control.buffer_granted.cancelled().await;
        }
    }

    fn record_received_bytes(&self, size: u64) {
        let (metrics, mut gauges) = (&self.context.metrics, self.gauges.lock());
        let count = gauges.unfinished_count as i64;
        gauges
            .receiving
            .get_or_insert_with(|| GaugeGuard::new(&metrics.receiving, count));
        gauges.uncommitted_size += size;
        gauges.uncommitted.add_amount(size as i64);
        metrics.received_bytes.inc_by(size);
        self.control
            .received_bytes
            .fetch_add(size, Ordering::Relaxed);
    }
}
