//! Decides which of the gateways' reads enter the page cache.
//!
//! Loading pages costs more CPU time than a direct read, and most projections are read once. So
//! only a read that has recently missed before is admitted (journal/page-cache.md).

use coravel_types::SegmentId;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// With full segments, these misses read 17 GB, which exceeds a node's share of most machines' memory.
const REMEMBERED_MISS_COUNT: usize = 4096;

/// The hashes of recent misses. Each replaces the one that has the same index.
pub(crate) struct CacheAdmission(Box<[AtomicU64]>);

impl Default for CacheAdmission {
    fn default() -> Self {
        Self(
            (0..REMEMBERED_MISS_COUNT)
                .map(|_| AtomicU64::new(0))
                .collect(),
        )
    }
}

impl CacheAdmission {
    /// Records a miss at `offset` in the copy of `segment`. Returns whether to load the cache.
    pub fn record_miss(&self, segment: SegmentId, offset: u64) -> bool {
        let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one((segment, offset));
        self.0[hash as usize % self.0.len()].swap(hash, Relaxed) == hash
    }
}
