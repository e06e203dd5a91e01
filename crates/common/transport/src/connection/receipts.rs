//! Keeps the buffers of spliced chunks until the peer's process has read them.
//!
//! TCP's acknowledgement does not suffice: within a host, the peer's receive queue references the
//! sender's pages. Both ends count the chunks that `needs_receipt`, and `Receipt` frames carry the
//! receiver's count. A missing receipt only makes the sender copy.

use crate::ProtocolViolation;
use crate::frame::Frame;
use coravel_runtime::CiphertextBuffer;
use std::collections::VecDeque;
use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use tokio::sync::OwnedSemaphorePermit;

/// Part of the protocol. A chunk up to this size is always copied.
pub(super) const MAX_UNCOUNTED_SIZE: usize = 128 << 10;
/// A receipt accompanies other frames, and is sent by itself for this many chunks.
const MAX_PENDING_COUNT: u32 = 24;
const MAX_CONNECTION_CHUNK_COUNT: usize = 64;

pub(super) fn needs_receipt(chunk_size: usize) -> bool {
    chunk_size > MAX_UNCOUNTED_SIZE
}

/// The sealed records of one chunk.
pub(super) struct SplicedChunk {
    buffer: CiphertextBuffer,
    /// The offset of the first record.
    start: usize,
    has_receipt: AtomicBool,
    /// Of the endpoint's `SpliceBudget`.
    _permit: OwnedSemaphorePermit,
}

impl SplicedChunk {
    pub fn new(buffer: CiphertextBuffer, start: usize, permit: OwnedSemaphorePermit) -> Arc<Self> {
        Arc::new(Self {
            buffer,
            start,
            has_receipt: AtomicBool::new(false),
            _permit: permit,
        })
    }
}

impl Deref for SplicedChunk {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.buffer[self.start..]
    }
}

impl Drop for SplicedChunk {
    fn drop(&mut self) {
        if *self.has_receipt.get_mut() {
            self.buffer.recycle_buffer();
        }
    }
}

/// Both directions of one connection.
#[derive(Default)]
pub(super) struct Receipts {
    /// Chunks that this end has read, and has not reported.
    pending_count: u32,
    sent_count: u64,
    confirmed_count: u64,
    /// The spliced ones among the unconfirmed chunks, with their indexes.
    chunks: VecDeque<(u64, Arc<SplicedChunk>)>,
}

impl Receipts {
    pub fn can_add_chunk(&self) -> bool {
        self.chunks.len() < MAX_CONNECTION_CHUNK_COUNT
    }

    /// Call before the chunk is written. `chunk` is `None` if it is copied.
    pub fn record_sent_chunk(&mut self, chunk: Option<Arc<SplicedChunk>>) {
        self.chunks
            .extend(chunk.map(|chunk| (self.sent_count, chunk)));
        self.sent_count += 1;
    }

    pub fn handle_receipt(&mut self, chunk_count: u32) -> Result<(), ProtocolViolation> {
        let confirmed_count = self.confirmed_count + u64::from(chunk_count);
        if confirmed_count > self.sent_count {
            return Err(ProtocolViolation::UnexpectedReceipt(chunk_count));
        }
        self.confirmed_count = confirmed_count;
        while let Some((_, chunk)) = self
            .chunks
            .pop_front_if(|(index, _)| *index < confirmed_count)
        {
            chunk.has_receipt.store(true, Ordering::Relaxed);
        }
        Ok(())
    }

    /// Returns whether a receipt is due by itself.
    pub fn record_read_chunk(&mut self) -> bool {
        self.pending_count += 1;
        self.pending_count >= MAX_PENDING_COUNT
    }

    pub fn take_receipt(&mut self) -> Option<Frame> {
        (self.pending_count > 0).then(|| Frame::Receipt(std::mem::take(&mut self.pending_count)))
    }

    /// Unmaps the unconfirmed chunks, which the peer can then still read.
    pub fn release_chunks(&mut self) {
        self.chunks.clear();
    }

    #[cfg(test)]
    pub fn get_chunk_count(&self) -> usize {
        self.chunks.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::link::SpliceBudget;

    fn create_chunk() -> Arc<SplicedChunk> {
        let buffer = CiphertextBuffer::allocate(MAX_UNCOUNTED_SIZE).unwrap();
        let permit = SpliceBudget::default().try_acquire_permit().unwrap();
        SplicedChunk::new(buffer, 0, permit)
    }

    #[test]
    fn receipt_releases_only_the_counted_chunks_and_an_excess_is_refused() {
        let mut receipts = Receipts::default();
        for is_spliced in [false, true, false, true] {
            receipts.record_sent_chunk(is_spliced.then(create_chunk));
        }
        for (chunk_count, expected_count) in [(1, 2), (2, 1)] {
            receipts.handle_receipt(chunk_count).unwrap();
            assert_eq!(receipts.get_chunk_count(), expected_count);
        }
        assert_eq!(
            receipts.handle_receipt(2),
            Err(ProtocolViolation::UnexpectedReceipt(2))
        );
        assert_eq!(receipts.get_chunk_count(), 1);
    }

    #[test]
    fn peer_that_sends_no_receipt_holds_a_bounded_number_of_chunks() {
        let mut receipts = Receipts::default();
        while receipts.can_add_chunk() {
            receipts.record_sent_chunk(Some(create_chunk()));
        }
        assert_eq!(receipts.get_chunk_count(), MAX_CONNECTION_CHUNK_COUNT);
    }
}
