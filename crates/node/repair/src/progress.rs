//! Counts the blocks that one attempt receives, and applies the rate ceiling to them.

use crate::repairer::RepairContext;
use coravel_chain::GaugeGuard;
use coravel_protocol::query::LiveSegment;
use coravel_runtime::Priority;
use coravel_types::Slot;
use futures::future::BoxFuture;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::timeout;

/// Bounds the delay until a throttled attempt learns that the catalog reports a node as down.
const URGENCY_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Dropping it removes the attempt's bytes from the gauges.
pub(crate) struct AttemptProgress {
    context: Arc<RepairContext>,
    segment: LiveSegment,
    slot: Slot,
    priority: Priority,
    /// `Some` from the first block on.
    receiving: Option<GaugeGuard>,
    received_bytes: i64,
}

impl AttemptProgress {
    pub fn new(
        context: Arc<RepairContext>,
        segment: LiveSegment,
        slot: Slot,
        priority: Priority,
    ) -> Self {
        Self {
            context,
            segment,
            slot,
            priority,
            receiving: None,
            received_bytes: 0,
        }
    }

    /// Counts `size` received bytes. The result waits until they fit under the ceiling, or the
    /// segment becomes urgent.
    pub fn record_blocks(&mut self, size: u64) -> BoxFuture<'static, ()> {
        let metrics = &self.context.metrics;
        self.receiving
            .get_or_insert_with(|| metrics.track_receiving_attempt());
        self.received_bytes += size as i64;
        metrics.uncommitted_bytes.inc_by(size as i64);
        metrics.received_bytes.inc_by(size);
        (self.context.admission).record_received_bytes(self.priority, size);
        let (context, segment, slot) = (self.context.clone(), self.segment, self.slot);
        Box::pin(async move {
            if context.admission.is_rate_limited() {
                tokio::select! {
                    biased;
                    () = wait_until_urgent(&context, &segment, slot) => {}
                    () = context.admission.pace_bytes(size) => {}
                }
            }
        })
    }
}

async fn wait_until_urgent(context: &RepairContext, segment: &LiveSegment, slot: Slot) {
    let mut exclusions = context.suspects.subscribe_exclusions();
    while !context.is_segment_urgent(segment, slot) {
        drop(timeout(URGENCY_CHECK_INTERVAL, exclusions.changed()).await);
    }
}

impl Drop for AttemptProgress {
    fn drop(&mut self) {
        let metrics = &self.context.metrics;
        metrics.uncommitted_bytes.dec_by(self.received_bytes);
    }
}
