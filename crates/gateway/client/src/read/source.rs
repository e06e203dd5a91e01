//! One node's part in the read of one segment.

use super::projection_stream::ProjectionStream;
use super::subset_decoder::SourceBlocks;
use crate::health::{NodeMonitor, SlotNode, TransferError};
use bytes::Bytes;
use coravel_transport::StreamOptions;
use coravel_types::SegmentDescriptor;
use futures::TryFutureExt;
use futures::stream::{self, BoxStream, StreamExt};
use std::ops::Range;
use std::task::{Context, Poll, ready};
use std::time::Duration;

pub(super) struct Source {
    pub target: SlotNode,
    /// Whether a hedge has been started in place of this source.
    pub is_hedged: bool,
    /// The total time for which this was the only missing source.
    pub sole_lag: Duration,
    blocks: BoxStream<'static, Result<(usize, Bytes), TransferError>>,
    key_block: Bytes,
    latest_block: Option<(usize, Bytes)>,
    monitor: NodeMonitor,
}

impl Source {
    /// Requests the key stripe and `stripes`, `delay` after the first poll.
    pub fn new(
        monitor: NodeMonitor,
        target: SlotNode,
        descriptor: SegmentDescriptor,
        stripes: Range<usize>,
        options: StreamOptions,
        delay: Duration,
    ) -> Self {
        let ranges = match stripes.start {
            1 => std::iter::once(0..stripes.end).collect(),
            _ => vec![0..1, stripes],
        };
        monitor.get_table().lock().add_open_reads(target.node, 1);
        let opening_monitor = monitor.clone();
        let opening = async move {
            if !delay.is_zero() {
                tokio::time::sleep(delay).await;
            }
            let projection =
                ProjectionStream::open(&opening_monitor, target, descriptor, ranges, options)
                    .await?;
            Ok(stream::try_unfold(projection, |mut projection| async {
                Ok(projection
                    .receive_block()
                    .await?
                    .map(|block| (block, projection)))
            }))
        };
        Self {
            target,
            is_hedged: false,
            sole_lag: Duration::ZERO,
            blocks: opening.try_flatten_stream().boxed(),
            key_block: Bytes::new(),
            latest_block: None,
            monitor,
        }
    }

    /// Receives up to the block of `stripe_index`, and discards earlier data blocks.
    pub fn poll_block(
        &mut self,
        context: &mut Context<'_>,
        stripe_index: usize,
    ) -> Poll<Result<(), TransferError>> {
        while !self.has_block(stripe_index) {
            self.latest_block = None;
            match ready!(self.blocks.poll_next_unpin(context)).transpose()? {
                // The copy releases the data message that holds the key block.
                Some((0, block)) => self.key_block = Bytes::copy_from_slice(&block),
                Some(block) => self.latest_block = Some(block),
                None => return Poll::Ready(Err(TransferError::Truncated { stripe_index })),
            }
        }
        Poll::Ready(Ok(()))
    }

    pub fn has_block(&self, stripe_index: usize) -> bool {
        self.get_blocks(stripe_index).is_some()
    }

    pub fn get_blocks(&self, stripe_index: usize) -> Option<SourceBlocks<'_>> {
        let (_, block) = self
            .latest_block
            .as_ref()
            .filter(|(index, _)| *index == stripe_index)?;
        Some(SourceBlocks {
            slot: self.target.slot,
            key_block: &self.key_block,
            block,
        })
    }
}

impl Drop for Source {
    fn drop(&mut self) {
        self.monitor
            .get_table()
            .lock()
            .add_open_reads(self.target.node, -1);
    }
}
