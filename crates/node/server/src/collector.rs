//! Garbage collection of dead index entries and orphans, on positive evidence only (I13).

use crate::context::{NodeContext, QUERY_BATCH_SIZE};
use crate::error::MaintenanceError;
use coravel_protocol::query::{GetVerdicts, Verdict};
use coravel_rpc::Urgency;
use coravel_types::{MapVersion, SegmentId};
use futures::future::join_all;
use std::convert::Infallible;
use std::time::Duration;
use tokio::time::sleep;

const RETRY_DELAY: Duration = Duration::from_secs(5);
const MAX_PENDING_DELETION_COUNT: usize = 65_536;
/// The verdicts of this many segments wait for the same head.
pub const DELETION_BATCH_SIZE: usize = 8 * QUERY_BATCH_SIZE;

/// Queues `segments` for `run_pending_deletions`, or requests a sweep if they do not fit.
pub fn queue_deletions(context: &NodeContext, segments: &[SegmentId]) {
    let mut pending = context.pending_deletions.lock();
    if pending.len() + segments.len() > MAX_PENDING_DELETION_COUNT {
        context.wakeups.sweep.notify_one();
    } else if !segments.is_empty() {
        pending.extend(segments);
        context.wakeups.deletion.notify_one();
    }
}

/// Runs apart from the listing, so that repairs do not wait for maintenance I/O.
pub async fn run_pending_deletions(context: &NodeContext) -> Infallible {
    let pending = &context.pending_deletions;
    loop {
        let batch = Vec::from_iter(pending.lock().iter().take(DELETION_BATCH_SIZE).copied());
        if batch.is_empty() {
            context.wakeups.deletion.notified().await;
        } else if let Err(error) = delete_confirmed_dead(context, &batch, "dead").await {
            tracing::warn!(%error, "cannot delete dead projections; retrying");
            sleep(RETRY_DELAY).await;
        } else {
            pending.lock().drain(..batch.len());
        }
    }
}

/// Deletes those of `candidates` that two catalog replicas declare dead, so that the corruption of
/// one deletes nothing (I16).
pub async fn delete_confirmed_dead(
    context: &NodeContext,
    candidates: &[SegmentId],
    reason: &'static str,
) -> Result<u64, MaintenanceError> {
    let mut deleted_count = 0;
    for batch in candidates.chunks(DELETION_BATCH_SIZE) {
        let queries = batch
            .chunks(QUERY_BATCH_SIZE)
            .map(|chunk| confirm_dead(context, chunk));
        let mut dead = Vec::new();
        for result in join_all(Vec::from_iter(queries)).await {
            dead.extend(result?);
        }
        deleted_count += delete_projections(context, dead, reason).await?;
    }
    Ok(deleted_count)
}

/// Returns those of `segments` that are dead on two replicas, in a state that is settled.
async fn confirm_dead(
    context: &NodeContext,
    segments: &[SegmentId],
) -> Result<Vec<SegmentId>, MaintenanceError> {
    let query = GetVerdicts {
        segments: segments.to_vec(),
    };
    let catalog = context.view.get_catalog();
    let settled = catalog.run_settled_query(query.clone(), Urgency::Background);
    let mut responses = vec![settled.await?];
    responses.extend(catalog.run_query_twice(query).await?);
    let mut dead = Vec::new();
    for (index, &segment) in segments.iter().enumerate() {
        let verdicts = Vec::from_iter(responses.iter().map(|response| response.get(index)));
        if verdicts
            .iter()
            .all(|&verdict| verdict == Some(&Verdict::Dead))
        {
            dead.push(segment);
        } else if verdicts.iter().copied().any(contradicts_dead_verdict) {
            tracing::error!(%segment, ?verdicts, "the catalog contradicts itself about a dead segment");
        } else {
            tracing::info!(%segment, ?verdicts, "keeping a dead segment that has become unknown");
        }
    }
    Ok(dead)
}

/// Deletes projections, for a `reason` that I13 permits and that the caller has settled. Returns
/// the number that existed.
/// A group whose deletion fails is logged and skipped.
pub async fn delete_projections(
    context: &NodeContext,
    mut segments: Vec<SegmentId>,
    reason: &'static str,
) -> Result<u64, MaintenanceError> {
    if segments.is_empty() {
        return Ok(0);
    }
    if context.view.get_map().version == MapVersion::default() {
        context.wait_for_current_map().await?;
    }
    if context.is_catalog_rolled_back() {
        return Ok(0);
    }
    segments.sort_unstable();
    let mut total_count = 0;
    for batch in segments.chunk_by(|first, second| first.group == second.group) {
        match context
            .maintenance_store
            .delete_projections(batch.to_vec())
            .await
        {
            Ok(count) => {
                context.metrics.count_deletions(reason, count);
                total_count += count;
            }
            Err(error) => {
                tracing::error!(group = %batch[0].group, %error, "cannot delete projections");
                context.checkpointer.clear_sweep_mark(batch[0].group);
            }
        }
    }
    Ok(total_count)
}

/// Returns the candidates for `delete_confirmed_dead`.
pub fn select_dead(verdicts: &[(SegmentId, Verdict)]) -> Vec<SegmentId> {
    let dead = verdicts
        .iter()
        .filter(|(_, verdict)| *verdict == Verdict::Dead);
    dead.map(|(segment, _)| *segment).collect()
}

/// A dead segment from before a restore or a rollback becomes unknown when its row is trimmed.
fn contradicts_dead_verdict(later_verdict: Option<&Verdict>) -> bool {
    !matches!(later_verdict, Some(Verdict::Dead | Verdict::Unknown))
}

#[test]
fn trimmed_dead_segment_is_no_contradiction() {
    assert!(!contradicts_dead_verdict(Some(&Verdict::Unknown)));
    assert!(contradicts_dead_verdict(Some(&Verdict::Retained)));
}
