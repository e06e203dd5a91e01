//! Frees the projections of uploads that broke off, long before the next sweep would.

use crate::collector::{delete_confirmed_dead, select_dead};
use crate::context::NodeContext;
use crate::error::MaintenanceError;
use coravel_protocol::query::Verdict;
use coravel_types::SegmentId;
use std::convert::Infallible;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const POLL_INTERVAL: Duration = Duration::from_secs(2);

pub async fn collect_abandoned_uploads(context: &NodeContext) -> Infallible {
    loop {
        sleep(POLL_INTERVAL).await;
        if let Err(error) = check_due_segments(context).await {
            tracing::debug!(%error, "cannot check the uncommitted segments");
        }
    }
}

/// Returns the verdicts of `segments`, and adds the unknown ones to those that a receipt lists.
pub async fn classify_uploads(
    context: &NodeContext,
    segments: &[SegmentId],
) -> Result<Vec<(SegmentId, Verdict)>, MaintenanceError> {
    let verdicts = context.fetch_verdicts(segments).await?;
    let unknown = verdicts
        .iter()
        .filter(|(_, verdict)| *verdict == Verdict::Unknown);
    let unknown = Vec::from_iter(unknown.map(|&(segment, _)| segment));
    context.erasure_sweeps.lock().add_unknown_uploads(&unknown);
    Ok(verdicts)
}

async fn check_due_segments(context: &NodeContext) -> Result<(), MaintenanceError> {
    let segments = context.uncommitted.take_due_segments(Instant::now());
    let mut verdicts = classify_uploads(context, &segments).await?;
    verdicts.retain(|(_, verdict)| *verdict != Verdict::Retained);
    delete_confirmed_dead(context, &select_dead(&verdicts), "orphan").await?;
    context
        .uncommitted
        .remove_segments(verdicts.iter().map(|(segment, _)| *segment));
    Ok(())
}
