//! The continuous archive, and the restore of a catalog from it or from a backup file.
//!
//! A backup file is an export of the state machine. An archive is a directory of *generations*,
//! each a directory with such a file and the committed log entries that follow it.

mod archiver;
mod generation;
mod restore;

pub use archiver::run_archiver;
pub use restore::{RestoreSummary, restore_data_dir};
