//! Durable, write-once storage of projections on one disk.
//!
//! Each placement group appends its projections as records to extent files, and keeps an index
//! that can be rebuilt from them. `docs/internals/store.md` describes the rules that make it
//! safe against crashes.

mod batch;
mod cache_admission;
mod checksum;
mod config;
mod damage;
mod data_directory;
mod erased_segments;
mod erasure;
mod error;
mod file_cache;
mod format;
mod group;
mod index_format;
mod location;
mod maintenance;
mod neighbor_cache;
mod offline;
mod reader;
mod record;
mod record_buffer;
mod small_file;
mod store;
#[cfg(feature = "test-support")]
pub mod testing;
mod volume;
mod writer;

pub use batch::BatchReader;
pub use config::{StoreConfig, StoreLimits};
pub use damage::DamageReports;
pub use data_directory::Checkpoint;
pub use erasure::ErasureObstacle;
pub use error::{Corruption, StoreError};
pub use location::Position as LogPosition;
pub use offline::{OfflineLocation, OfflineProjection};
pub use reader::{Blocks, ProjectionReader};
pub use record_buffer::{RecordBuffer, VerifiedRecord};
pub use store::{Presence, ProjectionStore, SegmentListing};
pub use volume::DiskStatus;
pub use writer::ProjectionWriter;
