//! Uploads and reads of projections.

use super::admission::TransferPermit;
use super::authorization::deny_request;
use super::revocation_age::check_revocation_age;
use super::{IDLE_TIMEOUT, RequestError, report_unavailable, send_reply};
use crate::context::NodeContext;
use crate::settlement::wait_for_settled_assignment;
use coravel_chain::convert_store_error;
use coravel_protocol::node::{MAX_DATA_MESSAGE_SIZE, NodeFailure};
use coravel_store::Blocks;
use coravel_transport::{Stream, TransportError};
use coravel_types::{Identity, ProjectionHeader};
use std::ops::Range;
use tokio::time::timeout;

pub async fn receive_projection(
    context: &NodeContext,
    stream: &mut Stream,
    header: ProjectionHeader,
    mut permit: TransferPermit,
) -> Result<(), RequestError> {
    let peer = stream.get_peer();
    let _upload = context.uploads.track_upload(header.segment);
    let settlement = wait_for_settled_assignment(context, header.segment.group, header.slot);
    settlement.await.map_err(report_unavailable)?;
    context
        .release_fence
        .wait_for_deletion(header.segment.group)
        .await;
    let mut writer = context.store.create_projection(header).await?;
    permit.set_caller_bound(true);
    while !writer.is_complete() {
        let blocks = timeout(IDLE_TIMEOUT, stream.receive_bytes()).await??;
        let blocks = blocks.ok_or(TransportError::StreamClosed { peer })?;
        context.metrics.received_bytes.inc_by(blocks.len() as u64);
        writer.append_blocks(blocks).await?;
    }
    let digests = timeout(IDLE_TIMEOUT, stream.receive_message()).await??;
    permit.set_caller_bound(false);
    writer.commit_if_absent(digests).await?;
    context.uncommitted.add_segment(peer, header.segment);
    drop(permit);
    send_reply(stream, context.store.get_disk_incarnation()).await
}

pub async fn send_projection(
    context: &NodeContext,
    stream: &mut Stream,
    header: ProjectionHeader,
    ranges: &[Range<u16>],
    mut permit: TransferPermit,
) -> Result<(), RequestError> {
    let store = context.store.with_class(stream.get_class());
    let mut batches = split_ranges(header, ranges)?;
    let stripes = ranges
        .iter()
        .map(|range| usize::from(range.start)..usize::from(range.end));
    let reader = store.open_stripes(header, stripes).await?;
    // This also makes the stored slot equal to the slot that a calling node was checked against.
    if reader.get_header() != header {
        return Err(deny_request("the stored projection has another slot or geometry").into());
    }
    // An error in the first batch can still be the reply.
    let mut next_blocks = match batches.next() {
        Some(stripes) => Some(reader.read_blocks(stripes).await?),
        None => None,
    };
    permit.set_caller_bound(true);
    send_reply(stream, reader.get_digests()).await?;
    while let Some(blocks) = next_blocks.take() {
        check_revocation_age(context, stream.get_peer()).map_err(RequestError::Interrupted)?;
        if matches!(stream.get_peer(), Identity::Node(_)) {
            context
                .chain
                .acquire_helper_bytes(blocks.len() as u64)
                .await;
        }
        let size = blocks.len() as u64;
        match blocks {
            Blocks::Owned(buffer) => timeout(IDLE_TIMEOUT, stream.send_buffer(buffer)).await??,
            Blocks::Shared(bytes) => timeout(IDLE_TIMEOUT, stream.send_bytes(&bytes)).await??,
        }
        context.metrics.sent_bytes.inc_by(size);
        if let Some(stripes) = batches.next() {
            let result = reader.read_blocks(stripes).await;
            next_blocks = Some(
                result.map_err(|error| RequestError::Interrupted(convert_store_error(error)))?,
            );
        }
    }
    Ok(())
}

/// Validates `ranges`, and yields the stripes of each data message.
fn split_ranges(
    header: ProjectionHeader,
    ranges: &[Range<u16>],
) -> Result<impl Iterator<Item = Range<usize>> + Send, NodeFailure> {
    let ProjectionHeader { slot, geometry, .. } = header;
    let (range_count, stripe_count) = (ranges.len(), geometry.get_stripe_count());
    let ranges = ranges
        .iter()
        .map(|range| usize::from(range.start)..usize::from(range.end));
    let is_invalid = |range: &Range<usize>| range.start > range.end || range.end > stripe_count;
    let reason = match ranges.clone().find(is_invalid) {
        Some(range) => format!("stripes={range:?} is not a range in 0..{stripe_count}"),
        None if range_count > stripe_count => {
            format!("stripes has {range_count} ranges, more than the {stripe_count} stripes")
        }
        None => {
            let split =
                move |range| geometry.split_into_batches(slot, range, MAX_DATA_MESSAGE_SIZE);
            return Ok(ranges.flat_map(split));
        }
    };
    Err(NodeFailure::InvalidRequest { reason })
}
