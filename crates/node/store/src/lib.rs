//! Durable, write-once storage of projections on one disk.
//!
//! Each projection is one file in the directory of its placement group. The store keeps no state
//! per projection in memory and lists no directory at startup. `docs/node.md` describes the format.

mod batch;
mod damage;
mod data_directory;
mod disk;
mod error;
mod format;
mod group;
mod io_budget;
mod io_pool;
mod listing;
mod offline;
mod reader;
mod record;
mod store;
#[cfg(feature = "test-support")]
pub mod testing;
mod writer;

pub use batch::{BatchReader, RecordBuffer, VerifiedRecord};
pub use damage::DamageReports;
pub use data_directory::Checkpoint;
pub use disk::DiskStatus;
pub use error::{Corruption, StoreError};
pub use listing::SegmentListing;
pub use offline::OfflineProjection;
pub use reader::ProjectionReader;
pub use store::{Presence, ProjectionStore, StoreConfig};
pub use writer::ProjectionWriter;
