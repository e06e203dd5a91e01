//! The handle of a repair that the planner has started.

use coravel_repair::RepairHandle;
use tokio_util::task::AbortOnDropHandle;

/// Dropping it cancels the repair.
pub struct PendingRepair {
    pub _repair: RepairHandle,
    pub _upload_watch: Option<AbortOnDropHandle<()>>,
}
