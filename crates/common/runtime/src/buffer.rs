//! Aligned message buffers.

use crate::buffer_pool::Region;
use bytes::Bytes;
use std::fmt;
use std::ops::{Deref, DerefMut};

pub(crate) const ALIGNMENT: usize = 64;

/// Bytes that start on a 64-byte boundary. Large buffers return to a pool when dropped.
pub struct Buffer {
    storage: Storage,
    size: usize,
}

enum Storage {
    Heap { bytes: Vec<u8>, offset: usize },
    Pooled(Region),
}

impl Buffer {
    /// Returns `size` bytes with arbitrary contents: possibly those of an earlier buffer.
    pub fn allocate(size: usize) -> Self {
        let storage = Region::take(size).map(Storage::Pooled).unwrap_or_else(|| {
            let bytes = vec![0; size + ALIGNMENT - 1];
            let offset = bytes.as_ptr().addr().wrapping_neg() % ALIGNMENT;
            Storage::Heap { bytes, offset }
        });
        Self { storage, size }
    }

    pub fn copy_from_bytes(bytes: &[u8]) -> Self {
        let mut buffer = Self::allocate(bytes.len());
        buffer.copy_from_slice(bytes);
        buffer
    }

    /// Keeps at most the first `size` bytes.
    pub fn truncate(&mut self, size: usize) {
        self.size = self.size.min(size);
    }

    /// Converts without a copy. The memory returns to the pool with the last clone.
    pub fn into_bytes(self) -> Bytes {
        Bytes::from_owner(self)
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match &self.storage {
            Storage::Heap { bytes, offset } => &bytes[*offset..][..self.size],
            Storage::Pooled(region) => &region.get_bytes()[..self.size],
        }
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        match &mut self.storage {
            Storage::Heap { bytes, offset } => &mut bytes[*offset..][..self.size],
            Storage::Pooled(region) => &mut region.get_bytes_mut()[..self.size],
        }
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl AsMut<[u8]> for Buffer {
    fn as_mut(&mut self) -> &mut [u8] {
        self
    }
}

impl fmt::Debug for Buffer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Buffer({} bytes)", self.size)
    }
}
