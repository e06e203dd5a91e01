//! Garbage collection of dead index entries and orphans, on positive evidence only (I13).

use crate::checkpoint::wait_until_due;
use crate::context::{NodeContext, QUERY_BATCH_SIZE};
use crate::error::MaintenanceError;
use crate::reconciler::handle_rollback;
use coravel_protocol::query::{GetVerdicts, Verdict};
use coravel_rpc::NodeClient;
use coravel_service::{ProblemKind, Readiness};
use coravel_store::StoreError;
use coravel_types::{FeatureLevel, GroupId, Identity, SegmentId};
use std::convert::Infallible;
use std::time::{Duration, SystemTime};
use tokio::time::{Instant, sleep};

/// Limits the periodic sweep's load on the disk and on the catalog.
const SWEEP_BATCH_DELAY: Duration = Duration::from_millis(100);
const RETRY_DELAY: Duration = Duration::from_secs(5);
const HISTORY_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// As `last_sweep_end`, records across a restart that deletions are pending.
pub const DEFERRED_SWEEP_TIME: SystemTime = SystemTime::UNIX_EPOCH;
const MAX_PENDING_DELETION_COUNT: usize = 65_536;
const INCARNATION_CHECK_TIMEOUT: Duration = Duration::from_secs(10);
/// Deletions within this time share one confirmation of the incarnation.
const INCARNATION_CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// Records a rollback unless the catalog still has the last commit that the node has seen.
pub async fn check_commit_history(context: &NodeContext) -> Result<(), MaintenanceError> {
    let record = &context.safety_record;
    let seen_position = record.get_seen_position();
    // A node without a map does not know the level, and may have seen a commit before its restart.
    if seen_position.is_some() && context.view.get_map().version == Default::default() {
        context.wait_for_current_map().await?;
    }
    if context.view.get_map().membership.feature_level < FeatureLevel::STRICT_ORDERING {
        return Ok(());
    }
    let history = context.view.get_catalog().get_commit_history().await?;
    if seen_position.is_some_and(|position| history.has_lost_position(position)) {
        handle_rollback(context, history.incarnation);
    }
    record.replace_seen_position(seen_position, history.get_last_position());
    Ok(())
}

/// Keeps the seen commit recent, and durable once it follows one of the node's own segments.
pub async fn follow_commit_history(context: &NodeContext) -> Infallible {
    let mut recorded_count = 0;
    loop {
        let listed_count = context.metrics.listed_segments.get();
        match check_commit_history(context).await {
            Ok(()) if listed_count != recorded_count => {
                context.safety_record.write_changes().await;
                recorded_count = listed_count;
            }
            Ok(()) => {}
            Err(error) => tracing::debug!(%error, "cannot check the catalog's history"),
        }
        sleep(HISTORY_CHECK_INTERVAL).await;
    }
}

/// Returns whether other operators' nodes know of no restore that supersedes this node's catalog.
async fn confirm_incarnation(context: &NodeContext) -> bool {
    let mut last_check = context.last_incarnation_check.lock().await;
    let start = Instant::now();
    if let Some((_, is_confirmed)) = last_check.filter(|&(expiry, _)| start < expiry) {
        return is_confirmed;
    }
    // A node without a map knows neither the feature level nor the other nodes.
    if context.view.get_map().version == Default::default()
        && context.wait_for_current_map().await.is_err()
    {
        return false;
    }
    let nodes = NodeClient::new(context.view.clone());
    let reports = &mut *context.restore_reports.lock().await;
    let is_confirmed =
        (nodes.confirm_incarnation(context.id, INCARNATION_CHECK_TIMEOUT, reports)).await;
    let validity = match is_confirmed {
        true => INCARNATION_CHECK_INTERVAL,
        // Timeouts then delay a caller for at most half of the time.
        false => start.elapsed(),
    };
    *last_check = Some((Instant::now() + validity, is_confirmed));
    is_confirmed
}

async fn wait_for_confirmed_incarnation(context: &NodeContext, readiness: &Readiness) {
    while !confirm_incarnation(context).await {
        let reports = context.restore_reports.lock().await;
        let names = reports
            .list_witnesses()
            .map(|it| Identity::Node(it).to_string());
        let witnesses = Vec::from_iter(names).join(", ");
        drop(reports);
        let problem = (!witnesses.is_empty()).then(|| {
            format!("it deletes nothing: according to {witnesses}, a restore has superseded this catalog")
        });
        tracing::warn!(
            problem,
            "keeping dead projections until nodes of three other operators confirm the \
             catalog's incarnation, and none disputes it"
        );
        readiness.set_problem(ProblemKind::UnconfirmedCatalog, problem);
        sleep(RETRY_DELAY).await;
    }
    readiness.set_problem(ProblemKind::UnconfirmedCatalog, None);
}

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
        let batch = Vec::from_iter(pending.lock().iter().take(QUERY_BATCH_SIZE).copied());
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
    let mut batch = Vec::new();
    for group in context.maintenance_store.list_groups() {
        let listing = context.maintenance_store.list_segments(group).await;
        let listing = listing.inspect_err(|error| log_listing_error(group, error));
        for segment in listing.unwrap_or_default() {
            batch.push(segment);
            if batch.len() >= QUERY_BATCH_SIZE {
                deleted_count += delete_orphans(context, &std::mem::take(&mut batch)).await?;
                sleep(batch_delay).await;
            }
        }
    }
    Ok(deleted_count + delete_orphans(context, &batch).await?)
}

fn log_listing_error(group: GroupId, error: &StoreError) {
    tracing::error!(%group, %error, "the orphan sweep failed to list a group, and skips it");
}

async fn delete_orphans(
    context: &NodeContext,
    segments: &[SegmentId],
) -> Result<u64, MaintenanceError> {
    let dead = select_dead(&context.fetch_verdicts(segments).await?);
    delete_confirmed_dead(context, &dead, "orphan").await
}

/// Deletes those of `candidates` that two catalog replicas declare dead, so that the corruption of
/// one deletes nothing (I16). If their incarnation is unconfirmed, a sweep follows its confirmation.
pub async fn delete_confirmed_dead(
    context: &NodeContext,
    candidates: &[SegmentId],
    reason: &'static str,
) -> Result<u64, MaintenanceError> {
    let mut deleted_count = 0;
    for batch in candidates.chunks(QUERY_BATCH_SIZE) {
        if !confirm_incarnation(context).await {
            context.wakeups.sweep.notify_one();
            break;
        }
        let query = GetVerdicts {
            segments: batch.to_vec(),
        };
        let responses = context.view.get_catalog().run_query_twice(query).await?;
        let mut dead = Vec::new();
        for (index, &segment) in batch.iter().enumerate() {
            let verdicts = responses.each_ref().map(|verdicts| verdicts.get(index));
            if verdicts == [Some(&Verdict::Dead); 2] {
                dead.push(segment);
            } else if verdicts.into_iter().any(contradicts_dead_verdict) {
                tracing::error!(%segment, ?verdicts, "the catalog contradicts itself about a dead segment");
            } else {
                tracing::info!(%segment, ?verdicts, "keeping a dead segment that has become unknown");
            }
        }
        deleted_count += context.delete_projections(dead, reason).await?;
    }
    Ok(deleted_count)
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
