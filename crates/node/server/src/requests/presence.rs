//! Tells a gateway or a released node which projections are stored.

use super::RequestError;
use crate::context::NodeContext;
use crate::reconciler::add_damaged_segment;
use coravel_protocol::node::{MAX_DAMAGED_STRIPE_COUNT, ProjectionDamage, StoredProjections};
use coravel_protocol::query::Verdict;
use coravel_store::{Presence, StoreError};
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

pub async fn locate_damage(
    context: &NodeContext,
    segment: SegmentId,
) -> Result<ProjectionDamage, StoreError> {
    context.release_fence.wait_for_deletion(segment.group).await;
    let mut presence = context.store.stat_segments(vec![segment]).await?[0];
    let mut damage = ProjectionDamage::Total;
    if presence == Presence::Damaged {
        damage = match list_damaged_stripes(context, segment).await {
            Ok(stripes) if (1..=MAX_DAMAGED_STRIPE_COUNT).contains(&stripes.len()) => {
                ProjectionDamage::Stripes(stripes)
            }
            Ok(_) => ProjectionDamage::Unknown,
            Err(error) if error.is_damage() || matches!(error, StoreError::NotFound) => damage,
            Err(error) => return Err(error),
        };
        // A repair may have replaced the copy during the read.
        presence = context.store.stat_segments(vec![segment]).await?[0];
    }
    Ok(match presence {
        Presence::Stored => ProjectionDamage::Stripes(Vec::new()),
        Presence::Absent => ProjectionDamage::Total,
        Presence::Damaged => damage,
    })
}

async fn list_damaged_stripes(
    context: &NodeContext,
    segment: SegmentId,
) -> Result<Vec<u16>, StoreError> {
    let reader = context.maintenance_store.open_projection(segment).await?;
    let mut stripes = Vec::new();
    for stripe in 0..reader.get_header().geometry.get_stripe_count() {
        match reader.read_blocks(stripe..stripe + 1).await {
            Ok(_) => {}
            Err(error) if error.is_damage() => stripes.push(stripe as u16),
            Err(error) => return Err(error),
        }
    }
    Ok(stripes)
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
    let missing: Vec<_> = (headers.iter().zip(&reply.is_stored))
        .filter_map(|(header, is_stored)| (!is_stored).then_some(header.segment))
        .collect();
    for (segment, verdict) in context.fetch_verdicts(&missing).await? {
        if let Verdict::Live(live) = verdict {
            tracing::debug!(%segment, %caller, "a released node has a projection that this one lacks");
            context.repairer.add_offered_source(group, caller);
            add_damaged_segment(context, live);
        }
    }
    Ok(reply)
}

fn build_reply(context: &NodeContext, presences: &[Presence]) -> StoredProjections {
    StoredProjections {
        disk_incarnation: context.store.get_disk_incarnation(),
        is_stored: (presences
            .iter()
            .map(|presence| *presence == Presence::Stored))
        .collect(),
    }
}
