//! The memory of cached stripes, in blocks of one size.
//!
//! `malloc` returns a freed block to the arena of the thread that allocated it, where other threads
//! do not reuse it. Each arena could so grow to the cache's size. The pool never frees a block, and
//! allocates one only if none is unused.

use coravel_runtime::PlaintextBuffer;
use parking_lot::Mutex;
use std::sync::Arc;

/// Small, because an object of a few KiB has a key stripe and a data stripe.
const BLOCK_SIZE: usize = 1 << 10;
/// The allocator's header, and a pointer in the stripe and in the free list.
const BLOCK_OVERHEAD: usize = 32;
/// An estimate of the memory that indexes one stripe.
const STRIPE_OVERHEAD: usize = 256;

type Block = Box<[u8; BLOCK_SIZE]>;

/// Clones share the unused blocks.
#[derive(Clone, Default)]
pub(super) struct BlockPool(Arc<Mutex<Vec<Block>>>);

/// Dropping it returns its blocks to the pool.
pub(super) struct StoredStripe {
    pool: BlockPool,
    blocks: Vec<Block>,
    size: usize,
}

/// Returns the memory that a stored stripe of `size` bytes occupies.
pub(super) fn compute_memory_size(size: usize) -> u64 {
    (size.div_ceil(BLOCK_SIZE) * (BLOCK_SIZE + BLOCK_OVERHEAD) + STRIPE_OVERHEAD) as u64
}

impl BlockPool {
    pub fn store_stripe(&self, bytes: &[u8]) -> StoredStripe {
        let block_count = bytes.len().div_ceil(BLOCK_SIZE);
        let mut blocks = Vec::with_capacity(block_count);
        {
            let mut unused = self.0.lock();
            let start = unused.len().saturating_sub(block_count);
            blocks.extend(unused.drain(start..));
        }
        blocks.resize_with(block_count, || Box::new([0; BLOCK_SIZE]));
        for (block, chunk) in blocks.iter_mut().zip(bytes.chunks(BLOCK_SIZE)) {
            block[..chunk.len()].copy_from_slice(chunk);
        }
        StoredStripe {
            pool: self.clone(),
            blocks,
            size: bytes.len(),
        }
    }
}

impl StoredStripe {
    pub fn get_memory_size(&self) -> u64 {
        compute_memory_size(self.size)
    }

    /// Returns a copy that can be decrypted in place.
    pub fn copy_bytes(&self) -> PlaintextBuffer {
        let mut bytes = PlaintextBuffer::allocate(self.size);
        for (chunk, block) in bytes.chunks_mut(BLOCK_SIZE).zip(&self.blocks) {
            chunk.copy_from_slice(&block[..chunk.len()]);
        }
        bytes
    }
}

impl Drop for StoredStripe {
    fn drop(&mut self) {
        self.pool.0.lock().append(&mut self.blocks);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stripes_of_any_size_and_thread_reuse_the_blocks_of_dropped_ones() {
        let pool = BlockPool::default();
        drop(pool.store_stripe(&[0xff; 5 * BLOCK_SIZE]));
        for size in [0, 1, BLOCK_SIZE, BLOCK_SIZE + 1, 5 * BLOCK_SIZE] {
            let expected = Vec::from_iter((0..size).map(|index| (index % 251) as u8));
            let store_stripe = || pool.store_stripe(&expected);
            let stripe = std::thread::scope(|scope| scope.spawn(store_stripe).join().unwrap());
            assert_eq!(stripe.copy_bytes()[..], expected);
            assert_eq!(pool.0.lock().len() + stripe.blocks.len(), 5, "size={size}");
        }
    }
}
