//! The catalog's deterministic state machine.
//!
//! The crate has no socket, no consensus and no clock: time enters as a field of a [`LogCommand`].
//!
//! `docs/reference/catalog-format.md` describes the stored format.

mod apply;
mod branches;
mod discard_reads;
mod epoch_record;
mod error;
mod events;
mod fault;
mod format1;
mod group_summary;
mod history_reads;
mod keys;
mod limits;
mod lineage;
mod log_command;
mod lost_locks;
mod machine;
mod maintenance;
mod map_store;
pub mod membership;
mod meta_rows;
mod protection_reads;
mod query;
mod records;
mod restarts;
mod rollbacks;
mod row_ranges;
mod snapshot;
mod space_reads;
mod state_file;
mod state_hash;
mod tables;
#[cfg(feature = "test-support")]
pub mod tampering;
mod transaction;
mod validation;
mod view;
mod write_buffer;

pub use apply::{KEY_PERIOD_RETENTION, MAX_CLOCK_SKEW_MS};
pub use branches::Branches;
pub use discard_reads::DiscardList;
pub use epoch_record::{EpochRecord, HeadState};
pub use error::{Failure, RequestResult, StateError, StateResult, extract_outcome};
pub use events::describe_action;
pub use fault::{FaultLatch, StorageFault};
pub use format1::Format1Command;
pub use group_summary::{GroupSummaries, GroupSummary};
pub use limits::Limits;
pub use lineage::Lineage;
pub use log_command::{InternalCommand, LogCommand, MapChange, OwnerRelease};
pub use machine::{RowTracker, StateMachine};
pub use maintenance::{MaintenanceTurn, MaintenanceTurns, list_stopping_nodes};
pub use map_store::find_held_slot;
pub use meta_rows::FORMAT_VERSION;
pub use query::TimeQueue;
pub use records::Header;
pub use rollbacks::UnclosedLease;
pub use row_ranges::{RowHashes, RowRanges};
pub use snapshot::{Snapshot, SnapshotSummary, has_snapshot_magic, verify_snapshot};
pub use state_file::check_file_version;
pub use state_hash::StateHash;
pub use transaction::Durability;
pub use validation::{
    build_denial, check_not_revoked, require_node, validate_command, validate_ticket_request,
};
pub use view::{CachedState, View};
