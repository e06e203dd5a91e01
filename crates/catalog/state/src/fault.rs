//! Faults after which a replica's files must not be used again.

use crate::StateError;
use std::sync::{Arc, OnceLock};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StorageFault {
    #[error("the stored state is corrupt: {0}")]
    Corrupt(String),
    /// The kernel may have marked pages clean that it never wrote, so reads prove nothing.
    #[error("fsync failed: {0}")]
    SyncFailed(String),
}

/// Keeps the first fault. redb reports it to one caller only, and `PreviousIo` to the others.
#[derive(Clone, Debug, Default)]
pub struct FaultLatch {
    fault: Arc<OnceLock<StorageFault>>,
    unreadable_offset: Arc<OnceLock<u64>>,
}

impl FaultLatch {
    /// Returns `fault`.
    pub fn record_fault(&self, fault: StorageFault) -> StorageFault {
        self.fault.get_or_init(|| fault.clone());
        fault
    }

    pub fn check_faults(&self) -> Result<(), StateError> {
        self.get_fault().map_or(Ok(()), |fault| Err(fault.into()))
    }

    /// Returns the fault that caused `error`, if there is one, and otherwise `error`.
    pub(crate) fn resolve_error(&self, error: StateError) -> StateError {
        if let StateError::Database(error) = &error
            && let redb::Error::Corrupted(reason) = &**error
        {
            self.record_fault(StorageFault::Corrupt(reason.clone()));
        }
        self.get_fault().map_or(error, StateError::Fault)
    }

    pub fn get_fault(&self) -> Option<StorageFault> {
        self.fault.get().cloned()
    }

    pub(crate) fn record_unreadable_page(&self, offset: u64) {
        self.unreadable_offset.get_or_init(|| offset);
    }

    /// Returns a fault if the read of a page has failed with `EIO`. `get_fault` omits it, because
    /// the opening of a file is retried after that error.
    pub fn get_media_fault(&self) -> Option<StorageFault> {
        let offset = self.unreadable_offset.get()?;
        Some(StorageFault::Corrupt(format!(
            "the device cannot read the page at offset {offset} of the state file"
        )))
    }
}
