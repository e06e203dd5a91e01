//! Asynchronous access to a node's disk, real or simulated.
//!
//! A [`Disk`] is one directory tree. Every request names its `WorkClass`. Changes are durable only
//! after `sync_data` (contents and size) or `sync_directory` (names). A power loss keeps an
//! arbitrary subset of the other changes, and may tear a write at any 512-byte boundary.
//!
//! Concurrent requests complete in any order. A change whose future is dropped may still take
//! effect, at any later time.

mod backend;
mod cached_reads;
mod disk;
mod file;
mod metrics;
mod real;
mod scheduler;
mod simulated;

pub use backend::{DirectoryEntry, Metadata, Space};
pub use disk::Disk;
pub use file::DiskFile;
pub use metrics::DiskMetrics;
pub use simulated::{
    DeviceCounters, DeviceTiming, Fault, Mount, SimulatedDisk, SimulatedDiskConfig,
};

/// The alignment of writes, in the file and in memory.
pub const BLOCK_SIZE: u64 = 4096;
/// Repair and maintenance transfers are split into requests of this size. It is the largest that
/// Linux sends to most devices unsplit (`max_sectors_kb`).
pub const BACKGROUND_REQUEST_SIZE: u64 = 1280 << 10;
