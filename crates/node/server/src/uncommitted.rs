//! Frees the projections of uploads that broke off, long before the next sweep would.

use crate::collector::{delete_confirmed_dead, select_dead};
use crate::context::NodeContext;
use crate::error::MaintenanceError;
use coravel_protocol::query::Verdict;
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

async fn check_due_segments(context: &NodeContext) -> Result<(), MaintenanceError> {
    let segments = context.uncommitted.take_due_segments(Instant::now());
    let mut verdicts = context.fetch_verdicts(&segments).await?;
    verdicts.retain(|(_, verdict)| *verdict != Verdict::Retained);
    delete_confirmed_dead(context, &select_dead(&verdicts), "orphan").await?;
    context
        .uncommitted
        .remove_segments(verdicts.iter().map(|(segment, _)| *segment));
    Ok(())
}
