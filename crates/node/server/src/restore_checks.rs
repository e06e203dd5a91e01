//! How a node detects a restored or rolled-back catalog at feature level 6. From level 7 on the
//! catalog's lease replaces this module, and each of its checks passes without a request.

use crate::context::NodeContext;
use crate::error::MaintenanceError;
use coravel_protocol::head::has_catalog_lease;
use coravel_rpc::NodeClient;
use coravel_service::{ProblemKind, Readiness};
use coravel_types::CommitIndex;
use coravel_types::Identity;
use std::convert::Infallible;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const RETRY_DELAY: Duration = Duration::from_secs(5);
const HISTORY_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const INCARNATION_CHECK_TIMEOUT: Duration = Duration::from_secs(10);
/// Deletions within this time share one confirmation of the incarnation.
const INCARNATION_CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// Records a rollback unless the catalog still has the last commit that the node has seen.
pub async fn check_commit_history(context: &NodeContext) -> Result<(), MaintenanceError> {
    let record = &context.safety_record;
    let seen_position = record.get_seen_position();
    if context.has_catalog_lease().await? {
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
        let mut maps = context.view.subscribe_map();
        let legacy_map = maps.wait_for(|map| !has_catalog_lease(map.membership.feature_level));
        // The sender lives as long as `context.view`.
        drop(legacy_map.await);
    }
}

/// Returns whether other operators' nodes know of no restore that supersedes this node's catalog.
pub async fn confirm_incarnation(context: &NodeContext) -> bool {
    match context.has_catalog_lease().await {
        Ok(false) => {}
        result => return result.is_ok(),
    }
    let mut last_check = context.restore_checks.last_check.lock().await;
    let start = Instant::now();
    if let Some((_, is_confirmed)) = last_check.filter(|&(expiry, _)| start < expiry) {
        return is_confirmed;
    }
    let nodes = NodeClient::new(context.view.clone());
    let reports = &mut *context.restore_checks.reports.lock().await;
    let is_confirmed = nodes
        .confirm_incarnation(context.id, INCARNATION_CHECK_TIMEOUT, reports)
        .await;
    let validity = if is_confirmed {
        INCARNATION_CHECK_INTERVAL
    } else {
        // Timeouts then delay a caller for at most half of the time.
        start.elapsed()
    };
    *last_check = Some((Instant::now() + validity, is_confirmed));
    is_confirmed
}

pub async fn wait_for_confirmed_incarnation(context: &NodeContext, readiness: &Readiness) {
    while !confirm_incarnation(context).await {
        let reports = context.restore_checks.reports.lock().await;
        let names = reports
            .list_witnesses()
            .map(|witness| Identity::Node(witness).to_string());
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

/// A linearizable read went backwards, so the catalog has lost commits, which takes two old disks.
/// It will reuse their indexes, and declare their segments dead when their leases close.
pub fn handle_rollback(context: &NodeContext, incarnation: coravel_types::CatalogIncarnation) {
    tracing::error!(
        %incarnation,
        "the catalog has lost commits; deleting nothing until it is restored from a backup"
    );
    context.update_planner(|planner| planner.discard_commits(CommitIndex(0)));
    context
        .safety_record
        .set_rolled_back_incarnation(incarnation);
    context.wakeups.checkpoint.notify_one();
}
