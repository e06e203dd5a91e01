//! Delays what follows irreversibly from the cluster map until that map is settled: the first
//! write to a newly assigned group, and the deletion of a released one. A restored catalog then
//! knows every node that stores a group.

use crate::context::NodeContext;
use crate::error::MaintenanceError;
use coravel_protocol::query::GetPosition;
use coravel_rpc::Urgency;
use coravel_types::{ClusterMap, CommitIndex, GroupId, MapVersion, Slot};
use std::convert::Infallible;
use std::time::Duration;
use tokio::time::{sleep, timeout};

const RETRY_DELAY: Duration = Duration::from_millis(250);
/// Bounds the wait of an upload or a repair.
const ASSIGNMENT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug, thiserror::Error)]
#[error("the assignment of group {0} was not settled within {ASSIGNMENT_TIMEOUT:?}")]
pub struct UnsettledAssignment(GroupId);

/// Returns once the node's current map is settled, and the node has a map that includes every
/// change before this call.
pub async fn settle_map(context: &NodeContext, urgency: Urgency) -> Result<(), MaintenanceError> {
    let version = context.view.get_map().version;
    let catalog = context.view.get_catalog();
    let settled = catalog
        .run_settled_query(GetPosition {}, urgency)
        .await?
        .map_version;
    // Otherwise the node's map is from commits that the catalog has lost.
    if !settled.includes_version(version) || context.view.wait_for_version(settled).await.is_err() {
        return Err(MaintenanceError::StaleMap);
    }
    context.safety_record.record_settled_map(settled);
    context.wakeups.checkpoint.notify_one();
    Ok(())
}

/// Returns the version of `map` that must be settled before a write under an assignment's `epoch`.
fn get_required_version(map: &ClusterMap, epoch: Option<CommitIndex>) -> Option<MapVersion> {
    Some(MapVersion {
        index: epoch?,
        ..map.version
    })
}

/// Precedes each write to `group`. It returns at once except after a new assignment.
pub async fn wait_for_settled_assignment(
    context: &NodeContext,
    group: GroupId,
    slot: Slot,
) -> Result<(), UnsettledAssignment> {
    let map = context.view.get_map();
    let epoch = map
        .get_assignment(group, slot)
        .map(|assignment| assignment.epoch);
    let Some(version) = get_required_version(&map, epoch) else {
        return Ok(());
    };
    drop(map);
    if context.safety_record.is_map_settled(version) {
        return Ok(());
    }
    let settlement = context.safety_record.wait_for_settled_map(version);
    Box::pin(timeout(ASSIGNMENT_TIMEOUT, settlement))
        .await
        .map_err(|_| UnsettledAssignment(group))
}

/// Settles each map that gives the node a group, without waiting for a write.
pub async fn settle_assignments(context: &NodeContext) -> Infallible {
    let mut maps = context.view.subscribe_map();
    loop {
        let map = maps.borrow_and_update().clone();
        let slot = context.view.get_certified_slot(context.id.operator).ok();
        let epochs = map.list_groups().filter_map(|(group, assignments)| {
            let is_source = map
                .list_sources(group, slot?)
                .any(|source| source == context.id);
            is_source.then_some(assignments[slot?.to_index()].epoch)
        });
        let version = get_required_version(&map, epochs.max());
        drop(map);
        if version.is_none_or(|version| context.safety_record.is_map_settled(version)) {
            // The sender lives as long as `context.view`.
            drop(maps.changed().await);
        } else if let Err(error) = settle_map(context, Urgency::Immediate).await {
            tracing::debug!(%error, "cannot settle the node's assignments; retrying");
            sleep(RETRY_DELAY).await;
        }
    }
}
