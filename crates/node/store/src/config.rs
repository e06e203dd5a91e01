//! The store's parameters.

use coravel_types::{ClusterId, NodeId};
use std::path::PathBuf;

#[derive(Clone, Debug)]
pub struct StoreConfig {
    pub data_dir: PathBuf,
    pub cluster: ClusterId,
    pub node: NodeId,
    /// Limit on the projections' total size. `None` is the file system's size less the reserve.
    pub capacity_bytes: Option<u64>,
    /// File system space that new projections leave free, up to a tenth of the file system.
    pub reserve_bytes: u64,
    pub limits: StoreLimits,
}

/// Limits that only tests change, with sizes in bytes. The disk format does not depend on them.
#[derive(Clone, Copy, Debug)]
pub struct StoreLimits {
    /// A commit that would end beyond this offset starts a new extent. At most 1 GiB.
    pub max_extent_size: u64,
    /// Smaller holes would fragment the file system's free space, so compaction reclaims them.
    pub min_hole_size: u64,
    /// What compaction, erasure and migration transfer while they hold a group's lock.
    pub step_size: u64,
    /// The memory of arriving uploads. Further uploads wait in temporary files.
    pub upload_buffer_size: usize,
    /// The memory that readers use for blocks that their callers have not requested yet.
    pub read_ahead_buffer_size: usize,
    /// The memory of the background batches that a slow disk reads whole.
    pub long_run_buffer_size: usize,
}

impl StoreConfig {
    pub const DEFAULT_RESERVE_BYTES: u64 = 256 << 20;

    pub fn new(data_dir: impl Into<PathBuf>, cluster: ClusterId, node: NodeId) -> Self {
        Self {
            data_dir: data_dir.into(),
            cluster,
            node,
            capacity_bytes: None,
            reserve_bytes: Self::DEFAULT_RESERVE_BYTES,
            limits: StoreLimits::default(),
        }
    }
}

impl Default for StoreLimits {
    fn default() -> Self {
        Self {
            max_extent_size: 1 << 30,
            min_hole_size: 1 << 20,
            step_size: 8 << 20,
            upload_buffer_size: 256 << 20,
            read_ahead_buffer_size: 128 << 20,
            long_run_buffer_size: 256 << 20,
        }
    }
}
