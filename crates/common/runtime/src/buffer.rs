//! Aligned buffers.

use crate::buffer_pool::{Pool, Region};
use bytes::Bytes;
use std::fmt;
use std::ops::{Deref, DerefMut};

pub(crate) const CACHE_LINE_SIZE: usize = 64;
pub(crate) const PAGE_SIZE: usize = 4096;

/// Bytes that another party may see. Large buffers return to a pool when dropped.
pub struct Buffer {
    storage: Storage,
    offset: usize,
    size: usize,
}

enum Storage {
    Heap(Vec<u8>),
    Pooled(Region),
}

impl Buffer {
    /// Returns `size` bytes on a 64-byte boundary, with arbitrary contents: possibly those of an
    /// earlier `Buffer`, but never those of a `PlaintextBuffer`.
    pub fn allocate(size: usize) -> Self {
        Self::allocate_from(Pool::Message, size)
    }

    /// Like `allocate`, but on a 4 KiB boundary, as direct I/O requires. Large buffers use huge
    /// pages.
    pub fn allocate_page_aligned(size: usize) -> Self {
        Self::allocate_from(Pool::Disk, size)
    }

    fn allocate_from(pool: Pool, size: usize) -> Self {
        let (storage, offset) = match Region::take(pool, size) {
            Some(region) => (Storage::Pooled(region), 0),
            None => {
                let bytes = vec![0; size + pool.get_alignment() - 1];
                let offset = bytes.as_ptr().addr().wrapping_neg() % pool.get_alignment();
                (Storage::Heap(bytes), offset)
            }
        };
        Self {
            storage,
            offset,
            size,
        }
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

    /// Removes at most the first `size` bytes. The rest does not move, so it loses its alignment.
    pub fn remove_prefix(&mut self, size: usize) {
        let size = size.min(self.size);
        self.offset += size;
        self.size -= size;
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
            Storage::Heap(bytes) => &bytes[self.offset..][..self.size],
            Storage::Pooled(region) => &region.get_bytes()[self.offset..][..self.size],
        }
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        match &mut self.storage {
            Storage::Heap(bytes) => &mut bytes[self.offset..][..self.size],
            Storage::Pooled(region) => &mut region.get_bytes_mut()[self.offset..][..self.size],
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

/// Bytes that only the hospital may see. Pools are not cleared, so these have their own: padding
/// or an unwritten part of a `Buffer` then cannot disclose them.
#[derive(Debug)]
pub struct PlaintextBuffer(Buffer);

impl PlaintextBuffer {
    /// Returns `size` bytes on a 64-byte boundary, with arbitrary contents: possibly the plaintext
    /// of another object.
    pub fn allocate(size: usize) -> Self {
        Self(Buffer::allocate_from(Pool::Plaintext, size))
    }

    pub fn copy_from_bytes(bytes: &[u8]) -> Self {
        let mut buffer = Self::allocate(bytes.len());
        buffer.copy_from_slice(bytes);
        buffer
    }

    /// Keeps at most the first `size` bytes.
    pub fn truncate(&mut self, size: usize) {
        self.0.truncate(size);
    }

    /// Converts without a copy. The memory returns to the pool with the last clone.
    pub fn into_bytes(self) -> Bytes {
        self.0.into_bytes()
    }
}

impl Deref for PlaintextBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl DerefMut for PlaintextBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.0
    }
}
