//! Tells a gateway or a released node which projections are stored.

use super::RequestError;
use crate::context::NodeContext;
use crate::missing_projections::add_damaged_segment;
use coravel_protocol::gaps::CopyState;
use coravel_protocol::node::StoredProjections;
use coravel_protocol::query::Verdict;
use coravel_store::Presence;
use coravel_types::{GroupId, NodeId, ProjectionHeader, SegmentId};
use std::sync::Arc;

/// Segments per disk job.
const STAT_BATCH_SIZE: usize = 256;

pub async fn stat_projections(
    context: &NodeContext,
    segments: &[SegmentId],
) -> Result<StoredProjections, RequestError> {
    for segment in segments {
        context.release_fence.wait_for_deletion(segment.group).await;
    }
    let mut presences = Vec::with_capacity(segments.len());
    for batch in segments.chunks(STAT_BATCH_SIZE) {
        presences.extend(context.store.stat_segments(batch.to_vec()).await?);
    }
    Ok(build_reply(context, &presences))
}

/// Also schedules the repair of each live projection that is missing, with `caller` as a source.
pub async fn confirm_projections(
    context: &Arc<NodeContext>,
    caller: NodeId,
    group: GroupId,
    headers: &[ProjectionHeader],
) -> Result<StoredProjections, RequestError> {
    context.release_fence.wait_for_deletion(group).await;
    let presences = context
        .maintenance_store
        .stat_projections(headers.to_vec())
        .await?;
    let reply = build_reply(context, &presences);
    let missing: Vec<_> = headers
        .iter()
        .zip(&reply.is_stored)
        .filter_map(|(header, is_stored)| (!is_stored).then_some(header.segment))
        .collect();
    for (segment, verdict) in context.fetch_verdicts(&missing).await? {
        if let Verdict::Live(live) = verdict {
            tracing::debug!(%segment, %caller, "a released node has a projection that this one lacks");
            context.repairer.add_offered_source(group, caller);
            add_damaged_segment(context, live, CopyState::Suspect);
        }
    }
    Ok(reply)
}

fn build_reply(context: &NodeContext, presences: &[Presence]) -> StoredProjections {
    StoredProjections {
        disk_incarnation: context.store.get_disk_incarnation(),
        is_stored: presences
            .iter()
            .map(|presence| *presence == Presence::Stored)
            .collect(),
    }
}
