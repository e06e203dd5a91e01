//! One node's part in the read of one range of stripes.
//!
//! Times are readings of the read's `WaitClock`, so a slow consumer makes no node look slow.

use super::hedging::Lag;
use super::projection_stream::ProjectionStream;
use super::subset_decoder::SourceBlocks;
use crate::health::{NodeMonitor, SlotNode, TransferError};
use bytes::Bytes;
use coravel_peers::TransferSample;
use coravel_transport::{MIN_BULK_SIZE, StreamOptions};
use coravel_types::{Geometry, SegmentDescriptor};
use futures::future::{BoxFuture, FutureExt};
use futures::stream::{self, BoxStream, StreamExt};
use std::collections::VecDeque;
use std::ops::Range;
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tokio::time::Instant;

/// Bounds the effect of an outage on a node's measured speed.
const MAX_SAMPLE_DURATION: Duration = Duration::from_secs(2);
/// Covers the reply, the key block and the framing.
const WINDOW_MARGIN: usize = 64 << 10;
/// Bounds the size of a request.
const MAX_SINGLE_STRIPE_COUNT: usize = 16;
/// A node with fewer open transfers has no queue that could explain a stall.
const MIN_QUEUED_TRANSFER_COUNT: u32 = 4;
/// A node sends one message of each transfer in turn. If the others have received this much each,
/// it is not the queue that delays a source.
const MAX_QUEUED_SIZE_PER_TRANSFER: u64 = 4 << 20;

enum Transfer {
    Opening(BoxFuture<'static, Result<ProjectionStream, TransferError>>),
    Receiving(BoxStream<'static, Result<(usize, Bytes), TransferError>>),
    /// The error has not been returned.
    Failed(TransferError),
    Ended,
}

pub(super) struct Source {
    pub target: SlotNode,
    /// When another source took over from this one.
    pub hedged_at: Option<Duration>,
    /// Whether this is a fifth source that is only being measured.
    pub is_exploration: bool,
    /// When this source last waited only for its turn among its node's transfers.
    pub queued_at: Option<Duration>,
    /// The node's `get_size_per_transfer` at this source's last block, and at `check_queue`.
    size_per_transfer: Range<u64>,
    transfer: Transfer,
    geometry: Geometry,
    /// The stripes whose blocks have not been received.
    missing_stripes: Range<usize>,
    key_block: Bytes,
    /// The blocks of the stripes directly before `missing_stripes`.
    blocks: VecDeque<Bytes>,
    received_size: usize,
    requested_at: Duration,
    replied_at: Option<Duration>,
    progressed_at: Duration,
    /// The time after the reply during which a block was needed from this source, and missing.
    transfer_time: Duration,
    pending_since: Option<Duration>,
    monitor: NodeMonitor,
}

impl Source {
    /// Requests the key stripe and `stripes`, `delay` after the first poll. A node fails a whole
    /// message for one corrupt block, so if it `has_failed`, the first stripes get a range each.
    pub fn new(
        monitor: NodeMonitor,
        target: SlotNode,
        descriptor: SegmentDescriptor,
        stripes: Range<usize>,
        has_failed: bool,
        delay: Duration,
        wait_time: Duration,
    ) -> Self {
        let ranges = match stripes.start {
            _ if has_failed => {
                let mut remaining = stripes.clone();
                let indexes =
                    std::iter::once(0).chain(remaining.by_ref().take(MAX_SINGLE_STRIPE_COUNT));
                let mut ranges: Vec<_> = indexes.map(|index| index..index + 1).collect();
                ranges.extend((!remaining.is_empty()).then_some(remaining));
                ranges
            }
            1 => std::iter::once(0..stripes.end).collect(),
            _ => vec![0..1, stripes.clone()],
        };
        let size = descriptor
            .geometry
            .get_range_size(target.slot, stripes.clone());
        let size_per_transfer = {
            let mut table = monitor.get_table().lock();
            table.add_open_transfers(target.node, 1);
            table.get_size_per_transfer(target.node)
        };
        let options = StreamOptions {
            // The range bounds the memory. Credit is due at half of the window, so none is sent.
            receive_window: u32::try_from(2 * size + WINDOW_MARGIN).unwrap_or(u32::MAX),
            is_bulk: size >= MIN_BULK_SIZE,
            ..monitor.get_options()
        };
        let opening_monitor = monitor.clone();
        let opening = async move {
            if !delay.is_zero() {
                tokio::time::sleep(delay).await;
            }
            ProjectionStream::open(&opening_monitor, target, descriptor, ranges, options).await
        };
        Self {
            target,
            hedged_at: None,
            is_exploration: false,
            queued_at: None,
            size_per_transfer: size_per_transfer..size_per_transfer,
            transfer: Transfer::Opening(opening.boxed()),
            geometry: descriptor.geometry,
            missing_stripes: stripes,
            key_block: Bytes::new(),
            blocks: VecDeque::new(),
            received_size: 0,
            requested_at: wait_time + delay,
            replied_at: None,
            progressed_at: wait_time + delay,
            transfer_time: Duration::ZERO,
            pending_since: None,
            monitor,
        }
    }

    /// Sends the request and receives its reply. Returns whether the source has failed.
    pub fn poll_reply(&mut self, context: &mut Context<'_>, wait_time: Duration) -> bool {
        if let Transfer::Opening(opening) = &mut self.transfer
            && let Poll::Ready(result) = opening.poll_unpin(context)
        {
            self.transfer = match result {
                Ok(projection) => {
                    (self.replied_at, self.progressed_at) = (Some(wait_time), wait_time);
                    let blocks = stream::try_unfold(projection, |mut projection| async {
                        let block = projection.receive_block().await?;
                        Ok(block.map(|block| (block, projection)))
                    });
                    Transfer::Receiving(blocks.boxed())
                }
                Err(error) => Transfer::Failed(error),
            };
        }
        matches!(self.transfer, Transfer::Failed(_)) && self.blocks.is_empty()
    }

    /// Receives the next block. The source must have a missing stripe. A failure is returned once
    /// the earlier blocks are discarded, since no other node may have them intact.
    pub fn poll_block(
        &mut self,
        context: &mut Context<'_>,
        wait_time: Duration,
    ) -> Poll<Result<(), TransferError>> {
        self.poll_reply(context, wait_time);
        let stripe_index = self.missing_stripes.start;
        let truncation = TransferError::Truncated { stripe_index };
        let (index, block) = match &mut self.transfer {
            Transfer::Opening(_) => return Poll::Pending,
            Transfer::Receiving(blocks) => {
                self.pending_since.get_or_insert(wait_time);
                match ready!(blocks.poll_next_unpin(context)).unwrap_or(Err(truncation)) {
                    Ok(block) => block,
                    Err(error) => {
                        self.transfer = Transfer::Failed(error);
                        return self.poll_block(context, wait_time);
                    }
                }
            }
            _ if !self.blocks.is_empty() => return Poll::Pending,
            transfer => match std::mem::replace(transfer, Transfer::Ended) {
                Transfer::Failed(error) => return Poll::Ready(Err(error)),
                _ => return Poll::Ready(Err(truncation)),
            },
        };
        self.transfer_time = self.get_transfer_time(wait_time);
        (self.progressed_at, self.pending_since) = (wait_time, None);
        if index == 0 {
            // The copy releases the data message that holds the key block.
            self.key_block = Bytes::copy_from_slice(&block);
            return Poll::Ready(Ok(()));
        }
        self.received_size += block.len();
        let table = self.monitor.get_table();
        let size = table
            .lock()
            .record_received_size(self.target.node, block.len());
        self.size_per_transfer = size..size;
        self.blocks.push_back(block);
        self.missing_stripes.start += 1;
        if self.missing_stripes.is_empty() {
            self.end_transfer(wait_time);
        }
        Poll::Ready(Ok(()))
    }

    /// Closes the stream, and records the node's latency and speed.
    pub fn end_transfer(&mut self, wait_time: Duration) {
        if let Transfer::Ended = std::mem::replace(&mut self.transfer, Transfer::Ended) {
            return;
        }
        let (node, now) = (self.target.node, Instant::now());
        let mut table = self.monitor.get_table().lock();
        let replied_at = self.replied_at.unwrap_or(wait_time);
        let latency = replied_at.saturating_sub(self.requested_at);
        // Without a reply, `latency` is a lower bound.
        let estimate = table
            .estimate_latency(node, now)
            .map(|estimate| estimate.mean);
        if self.replied_at.is_some() || Some(latency) > estimate {
            table.record_latency(node, latency, now);
        }
        if self.received_size > 0 {
            let sample = TransferSample {
                size: self.received_size as u64,
                duration: self.get_transfer_time(wait_time).min(MAX_SAMPLE_DURATION),
            };
            table.record_transfer(node, sample, now);
        }
    }

    /// Updates `queued_at` if the node has served this process's other transfers since the last call.
    pub fn check_queue(&mut self, wait_time: Duration) {
        let (node, table) = (self.target.node, self.monitor.get_table().lock());
        let size = table.get_size_per_transfer(node);
        if std::mem::replace(&mut self.size_per_transfer.end, size) < size
            && size - self.size_per_transfer.start <= MAX_QUEUED_SIZE_PER_TRANSFER
            && table.count_open_transfers(node) >= MIN_QUEUED_TRANSFER_COUNT
        {
            self.queued_at = Some(wait_time);
        }
    }

    fn get_transfer_time(&self, wait_time: Duration) -> Duration {
        self.transfer_time + (wait_time - self.pending_since.unwrap_or(wait_time))
    }

    pub fn get_missing_stripes(&self) -> Range<usize> {
        self.missing_stripes.clone()
    }

    pub fn get_missing_size(&self) -> usize {
        self.geometry
            .get_range_size(self.target.slot, self.get_missing_stripes())
    }

    /// Returns whether nothing has arrived since a hedge took over.
    pub fn is_silent(&self) -> bool {
        self.hedged_at >= Some(self.progressed_at)
    }

    pub fn get_lag(&self, timeout: Duration, wait_time: Duration) -> Lag {
        Lag {
            timeout,
            silence: wait_time.saturating_sub(self.progressed_at),
            transfer_time: self.get_transfer_time(wait_time),
            received_size: self.received_size,
            remaining_size: self.get_missing_size(),
        }
    }

    /// Frees the blocks before `stripe_index`.
    pub fn discard_blocks(&mut self, stripe_index: usize) {
        let kept_count = self.missing_stripes.start.saturating_sub(stripe_index);
        while self.blocks.len() > kept_count {
            self.blocks.pop_front();
        }
    }

    /// `stripe_index` must be at least the first requested stripe.
    pub fn has_block(&self, stripe_index: usize) -> bool {
        stripe_index < self.missing_stripes.start
    }

    pub fn get_blocks(&self, stripe_index: usize) -> Option<SourceBlocks<'_>> {
        let first_index = self.missing_stripes.start - self.blocks.len();
        Some(SourceBlocks {
            slot: self.target.slot,
            key_block: &self.key_block,
            block: self.blocks.get(stripe_index.checked_sub(first_index)?)?,
        })
    }
}

impl Drop for Source {
    fn drop(&mut self) {
        let table = self.monitor.get_table();
        table.lock().add_open_transfers(self.target.node, -1);
    }
}
