//! The replicated catalog: Raft, the restart rule, backup and restore.
//!
//! `run_catalog` runs one replica. `consensus` connects openraft to the other replicas under the
//! restart rule of `coravel-catalog-raft`, and `service` answers clients from the state
//! machine of `coravel-catalog-state`.

mod admin;
mod backup;
mod clock;
mod config;
mod consensus;
mod date_clock;
mod error;
mod integrity;
mod internal;
mod lease;
mod metrics;
mod pending_keys;
mod proposal_scheduler;
mod replica;
mod run;
mod service;
mod storage;
mod ticket_queue;

pub use admin::CatalogAdmin;
pub use backup::{RestoreOptions, RestoreSummary, restore_data_dir};
pub use config::{ArchiveConfig, CatalogConfig, ReplicationConfig, StorageConfig};
pub use coravel_catalog_raft::ReplicaError;
pub use coravel_catalog_raft::storage::initialize_data_dir;
pub use error::RequestError;
pub use internal::ReplicaDescription;
pub use run::run_catalog;
