//! The continuous archive, and the restore of a catalog from it or from a backup file.
//!
//! A backup file is an export of the state machine. An archive is a directory of *generations*,
//! each a directory with such a file and the committed log entries that follow it.

mod age;
mod archiver;
mod chain_graph;
mod chained;
mod generation;
mod history;
mod restore;
mod selection;
mod snapshot_writer;
mod sources;
mod unchained;

pub use age::{ArchiveState, track_backup_age};
pub use archiver::run_archiver;
pub use restore::{RestoreOptions, RestoreSummary, restore_data_dir};
