//! Finds the projections that the store lacks, and starts their repair.

use crate::context::NodeContext;
use crate::pending_repair::PendingRepair;
use coravel_protocol::gaps::CopyState;
use coravel_protocol::query::LiveSegment;
use coravel_runtime::Priority;
use coravel_store::{Presence, ProjectionStore, StoreError};
use coravel_types::Slot;
use std::sync::Arc;
use std::time::Duration;

/// How long a repair waits for an upload of its segment that is still arriving.
pub const UPLOAD_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns those of `segments` that are not stored durably.
pub async fn find_missing(
    store: &ProjectionStore,
    slot: Slot,
    segments: Vec<LiveSegment>,
) -> Result<Vec<LiveSegment>, StoreError> {
    let missing = stat_missing(store, slot, segments).await?;
    Ok(missing.map(|(segment, _)| segment).collect())
}

/// Like `find_missing`, with the state of each copy.
pub async fn stat_missing(
    store: &ProjectionStore,
    slot: Slot,
    segments: Vec<LiveSegment>,
) -> Result<impl Iterator<Item = (LiveSegment, CopyState)> + use<>, StoreError> {
    let mut presences = Vec::new();
    if !segments.is_empty() {
        let headers = segments
            .iter()
            .map(|segment| segment.descriptor.to_header(slot));
        presences = store.stat_projections(headers.collect()).await?;
    }
    let segments = segments.into_iter().zip(presences);
    Ok(segments.filter_map(|(segment, presence)| match presence {
        Presence::Stored => None,
        Presence::Absent => Some((segment, CopyState::Absent)),
        Presence::Damaged => Some((segment, CopyState::Suspect)),
    }))
}

pub fn add_damaged_segment(context: &Arc<NodeContext>, segment: LiveSegment, copy: CopyState) {
    context.update_planner(|planner| {
        planner.add_damaged_segment(segment, copy, |segment| start_repair(context, segment));
        // The planner has no groups before the first map.
        let group = segment.descriptor.id.group;
        if planner.get_watermark(group).is_none() {
            context.checkpointer.clear_watermark(group);
        }
    });
}

pub fn start_repair(context: &NodeContext, segment: LiveSegment) -> PendingRepair {
    let (id, repairer) = (segment.descriptor.id, &context.repairer);
    let upload = context.uploads.watch_upload(id);
    let delay = upload.as_ref().map_or(Duration::ZERO, |_| UPLOAD_TIMEOUT);
    PendingRepair {
        _repair: repairer.start_repair(segment, delay),
        _upload_watch: upload.map(|upload| {
            let repairer = repairer.clone();
            context.spawn_task(Priority::Foreground, async move {
                upload.await;
                repairer.end_delay(id);
            })
        }),
    }
}
