//! The blocks of one projection, as one node sends them.

use crate::health::{NodeMonitor, Observation, SlotNode, TransferError};
use bytes::Bytes;
use coravel_protocol::node::NodeRequest;
use coravel_rpc::receive_reply;
use coravel_transport::{Stream, StreamOptions};
use coravel_types::{ProjectionDigests, ProjectionHeader, SegmentDescriptor};
use std::collections::VecDeque;
use std::ops::Range;
use tokio::time::Instant;

/// Block sizes come from the authenticated geometry, never from the node.
pub(crate) struct ProjectionStream {
    stream: Stream,
    header: ProjectionHeader,
    /// As the node states them.
    digests: ProjectionDigests,
    /// The stripes that have not been returned. No range is empty.
    remaining: VecDeque<Range<usize>>,
    /// The blocks of the last data message that have not been returned.
    message: Bytes,
}

impl ProjectionStream {
    /// Requests the non-empty ranges `stripes` and waits for the node's reply.
    pub async fn open(
        monitor: &NodeMonitor,
        target: SlotNode,
        descriptor: SegmentDescriptor,
        stripes: Vec<Range<usize>>,
        options: StreamOptions,
    ) -> Result<Self, TransferError> {
        let header = descriptor.to_header(target.slot);
        let request = NodeRequest::ReadProjection {
            header,
            stripes: stripes
                .iter()
                .map(|range| range.start as u16..range.end as u16)
                .collect(),
            map_version: monitor.get_view().get_map().version,
        };
        let started_at = Instant::now();
        let mut stream = monitor.send_request(target, &request, options).await?;
        let digests = receive_reply(&mut stream).await?;
        monitor.record_observation(target, Observation::Answered(started_at.elapsed()));
        Ok(Self {
            stream,
            header,
            digests,
            remaining: stripes.into(),
            message: Bytes::new(),
        })
    }

    pub fn get_digests(&self) -> ProjectionDigests {
        self.digests
    }

    /// Returns the next stripe index and its block, or `None` after the last requested one.
    pub async fn receive_block(&mut self) -> Result<Option<(usize, Bytes)>, TransferError> {
        let Some(range) = self.remaining.front_mut() else {
            return Ok(None);
        };
        let (stripe_index, ProjectionHeader { slot, geometry, .. }) = (range.start, self.header);
        if self.message.is_empty() {
            let message = self.stream.receive_bytes().await?;
            let message = message.ok_or(TransferError::Truncated { stripe_index })?;
            let size = message.len();
            geometry
                .find_stripes(slot, stripe_index, size)
                .filter(|stripes| stripes.end <= range.end)
                .ok_or(TransferError::WrongSize { size, stripe_index })?;
            self.message = message.into_bytes();
        }
        range.start += 1;
        if range.start == range.end {
            self.remaining.pop_front();
        }
        let block = self
            .message
            .split_to(geometry.get_block_size(slot, stripe_index));
        Ok(Some((stripe_index, block)))
    }
}
