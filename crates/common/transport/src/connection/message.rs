//! Reassembly of one incoming message.

use coravel_gcm::TAG_SIZE;
use coravel_runtime::Buffer;

/// A message's buffer is at most this multiple of the chunks announced so far, so a peer cannot
/// reserve memory by announcing large messages and sending little of them.
const MAX_GROWTH_FACTOR: usize = 8;
const MIN_LARGE_SIZE: usize = 64 << 10;

pub(super) struct PartialMessage {
    /// Has `TAG_SIZE` spare bytes, for the tag or the content type that follows a record's data.
    buffer: Buffer,
    size: usize,
    received_size: usize,
}

impl PartialMessage {
    pub fn new(size: usize, chunk_size: usize) -> Self {
        Self {
            buffer: Buffer::allocate(size.min(chunk_size * MAX_GROWTH_FACTOR) + TAG_SIZE),
            size,
            received_size: 0,
        }
    }

    pub fn reserve_chunk(&mut self, chunk_size: usize) {
        let required_size = self.received_size + chunk_size;
        if required_size + TAG_SIZE > self.buffer.len() {
            let mut larger = Self::new(self.size, required_size);
            larger.append_bytes(&self.buffer[..self.received_size]);
            *self = larger;
        }
    }

    pub fn is_large(&self) -> bool {
        self.size >= MIN_LARGE_SIZE
    }

    pub fn get_missing_size(&self) -> usize {
        self.size - self.received_size
    }

    pub fn get_capacity(&self) -> usize {
        self.buffer.len()
    }

    pub fn get_spare_bytes(&mut self) -> &mut [u8] {
        &mut self.buffer[self.received_size..]
    }

    /// Counts the first `size` spare bytes as received.
    pub fn advance(&mut self, size: usize) {
        self.received_size += size;
    }

    pub fn append_bytes(&mut self, bytes: &[u8]) {
        self.get_spare_bytes()[..bytes.len()].copy_from_slice(bytes);
        self.advance(bytes.len());
    }

    pub fn into_buffer(mut self) -> Buffer {
        self.buffer.truncate(self.size);
        self.buffer
    }
}
