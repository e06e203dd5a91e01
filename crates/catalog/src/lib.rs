//! The replicated catalog: Raft, the restart rule, backup and restore.
//!
//! `run_catalog` runs one replica. `storage` is its data directory, `consensus` connects openraft
//! to the other replicas under the rule in `restart`, and `service` answers clients from the state
//! machine of `coravel-catalog-state`.

mod admin;
mod backup;
mod clock;
mod config;
mod consensus;
mod error;
mod internal;
mod metrics;
mod raft_types;
mod replica;
mod restart;
mod run;
mod service;
mod storage;

pub use admin::CatalogAdmin;
pub use backup::{RestoreSummary, restore_data_dir};
pub use config::{ArchiveConfig, CatalogConfig, ReplicationConfig, StorageConfig};
pub use error::{ReplicaError, RequestError};
pub use internal::ReplicaDescription;
pub use run::run_catalog;
pub use storage::initialize_data_dir;
