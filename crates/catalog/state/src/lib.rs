//! The catalog's deterministic state machine, placement and cluster monitor.
//!
//! The crate has no socket, no consensus and no clock: time enters as a field of a [`LogCommand`]
//! or as an argument of a [`Monitor`] method. `docs/catalog-format.md` describes the stored format.

mod apply;
mod branches;
mod epoch_record;
mod error;
mod events;
mod fault;
mod format1;
mod group_summary;
mod keys;
mod limits;
mod lineage;
mod log_command;
mod machine;
mod maintenance;
mod map_store;
mod monitor;
mod placement;
mod planner;
mod query;
mod records;
mod rollbacks;
mod row_ranges;
mod snapshot;
mod state_file;
mod state_hash;
mod tables;
#[cfg(feature = "test-support")]
pub mod tampering;
mod validation;

pub use apply::MAX_CLOCK_SKEW_MS;
pub use branches::Branches;
pub use epoch_record::{EpochRecord, HeadState};
pub use error::StateError;
pub use events::describe_action;
pub use fault::{FaultLatch, StorageFault};
pub use format1::Format1Command;
pub use limits::Limits;
pub use lineage::Lineage;
pub use log_command::{InternalCommand, LogCommand, MapChange, Release};
pub use machine::{Durability, FORMAT_VERSION, RowTracker, StateMachine};
pub use maintenance::{MaintenanceTurn, MaintenanceTurns};
pub use monitor::{Monitor, MonitorConfig, ReportStreamId};
pub use planner::{ClusterHealth, PlanOutcome, RegistrationPlan, is_planned_command};
pub use row_ranges::{RowHashes, RowRanges};
pub use snapshot::{Snapshot, SnapshotSummary, has_snapshot_magic, verify_snapshot};
pub use state_file::check_file_version;
pub use state_hash::StateHash;
pub use validation::{validate_command, validate_ticket_request};
