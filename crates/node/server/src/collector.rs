//! Garbage collection of dead index entries and orphans, on positive evidence only (I13).

use crate::checkpoint::wait_until_due;
use crate::context::{NodeContext, QUERY_BATCH_SIZE};
use crate::error::MaintenanceError;
use crate::restore_checks::{confirm_incarnation, wait_for_confirmed_incarnation};
use coravel_protocol::query::{GetVerdicts, Verdict};
use coravel_rpc::Urgency;
use coravel_service::Readiness;
use coravel_store::StoreError;
use coravel_types::{GroupId, SegmentId};
use futures::future::join_all;
use std::convert::Infallible;
use std::time::{Duration, SystemTime};
use tokio::time::sleep;

/// Limits the periodic sweep's load on the disk and on the catalog.
const SWEEP_BATCH_DELAY: Duration = Duration::from_millis(100);
const RETRY_DELAY: Duration = Duration::from_secs(5);
/// As `last_sweep_end`, records across a restart that deletions are pending.
pub const DEFERRED_SWEEP_TIME: SystemTime = SystemTime::UNIX_EPOCH;
const MAX_PENDING_DELETION_COUNT: usize = 65_536;
/// The verdicts of this many segments wait for the same head.
const DELETION_BATCH_SIZE: usize = 8 * QUERY_BATCH_SIZE;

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

pub async fn sweep_periodically(context: &NodeContext, readiness: &Readiness) -> Infallible {
    if context.checkpointer.state.lock().last_sweep_end == DEFERRED_SWEEP_TIME {
        context.wakeups.sweep.notify_one();
    }
    loop {
        let last_end = context.checkpointer.state.lock().last_sweep_end;
        tokio::select! {
            () = wait_until_due(last_end, context.config.sweep_interval) => {}
            () = context.wakeups.sweep.notified() => {
                context.checkpointer.state.lock().last_sweep_end = DEFERRED_SWEEP_TIME;
                context.checkpointer.write_checkpoint(context).await;
                wait_for_confirmed_incarnation(context, readiness).await;
            }
        }
        match sweep_orphans(context, SWEEP_BATCH_DELAY).await {
            Ok(_) => context.checkpointer.state.lock().last_sweep_end = SystemTime::now(),
            Err(error) => {
                tracing::warn!(%error, "the orphan sweep failed");
                sleep(RETRY_DELAY).await;
            }
        }
    }
}

/// Lists the disk, deletes the projections whose verdict is "dead", and returns their number.
/// It pauses for `batch_delay` after each `QUERY_BATCH_SIZE` projections.
pub async fn sweep_orphans(
    context: &NodeContext,
    batch_delay: Duration,
) -> Result<u64, MaintenanceError> {
    let mut deleted_count = 0;
    let (mut batch, mut dead) = (Vec::new(), Vec::new());
    for group in context.maintenance_store.list_groups() {
        let listing = context.maintenance_store.list_segments(group).await;
        let listing = listing.inspect_err(|error| log_listing_error(group, error));
        for segment in listing.unwrap_or_default() {
            batch.push(segment);
            if batch.len() >= QUERY_BATCH_SIZE {
                dead.extend(select_dead(&context.fetch_verdicts(&batch).await?));
                batch.clear();
                sleep(batch_delay).await;
            }
            if dead.len() >= DELETION_BATCH_SIZE {
                deleted_count += delete_confirmed_dead(context, &dead, "orphan").await?;
                dead.clear();
            }
        }
    }
    dead.extend(select_dead(&context.fetch_verdicts(&batch).await?));
    Ok(deleted_count + delete_confirmed_dead(context, &dead, "orphan").await?)
}

fn log_listing_error(group: GroupId, error: &StoreError) {
    tracing::error!(%group, %error, "the orphan sweep failed to list a group, and skips it");
}

/// Deletes those of `candidates` that two catalog replicas declare dead, so that the corruption of
/// one deletes nothing (I16). If their incarnation is unconfirmed, a sweep follows its confirmation.
pub async fn delete_confirmed_dead(
    context: &NodeContext,
    candidates: &[SegmentId],
    reason: &'static str,
) -> Result<u64, MaintenanceError> {
    let mut deleted_count = 0;
    for batch in candidates.chunks(DELETION_BATCH_SIZE) {
        if !confirm_incarnation(context).await {
            context.wakeups.sweep.notify_one();
            break;
        }
        let queries = (batch.chunks(QUERY_BATCH_SIZE)).map(|chunk| confirm_dead(context, chunk));
        let mut dead = Vec::new();
        for result in join_all(Vec::from_iter(queries)).await {
            dead.extend(result?);
        }
        deleted_count += context.delete_projections(dead, reason).await?;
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
    let (catalog, mut responses) = (context.view.get_catalog(), Vec::new());
    if context.has_catalog_lease().await? {
        responses.push((catalog.run_settled_query(query.clone(), Urgency::Background)).await?);
    }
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
