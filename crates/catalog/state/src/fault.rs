//! Faults after which a replica's files must not be used again.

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
pub struct FaultLatch(Arc<OnceLock<StorageFault>>);

impl FaultLatch {
    /// Returns `fault`.
    pub fn record_fault(&self, fault: StorageFault) -> StorageFault {
        self.0.get_or_init(|| fault.clone());
        fault
    }

    pub fn get_fault(&self) -> Option<StorageFault> {
        self.0.get().cloned()
    }
}
