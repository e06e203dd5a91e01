//! What a peer learns about a failure of the store or of a check.

use crate::plan::PlanError;
use coravel_protocol::node::NodeFailure;
use coravel_store::StoreError;

pub(crate) fn refuse_plan(error: PlanError) -> NodeFailure {
    NodeFailure::PermissionDenied {
        reason: error.to_string(),
    }
}

/// An unreadable sector is a missing block to a repair, which then asks for the other stripes.
/// Gateways get `Unavailable`, because an audit takes `Corrupt` for a wrong projection.
pub(crate) fn convert_read_error(error: StoreError) -> NodeFailure {
    if error.is_media_error() {
        NodeFailure::Corrupt
    } else {
        convert_store_error(error)
    }
}

pub fn convert_store_error(error: StoreError) -> NodeFailure {
    match error {
        StoreError::NotFound => NodeFailure::NotFound,
        StoreError::Corrupt { .. } => NodeFailure::Corrupt,
        StoreError::DiskFull => NodeFailure::DiskFull,
        StoreError::WrongSlot { .. } => NodeFailure::PermissionDenied {
            reason: error.to_string(),
        },
        StoreError::Conflict { .. } | StoreError::InvalidArgument { .. } => {
            NodeFailure::InvalidRequest {
                reason: error.to_string(),
            }
        }
        StoreError::TooManyOpenFiles
        | StoreError::Io(_)
        | StoreError::DetachedExtent { .. }
        | StoreError::DiskFailed { .. }
        | StoreError::DataDirectory { .. } => NodeFailure::Unavailable {
            reason: error.to_string(),
        },
    }
}
