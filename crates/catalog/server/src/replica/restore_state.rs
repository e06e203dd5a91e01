//! What a replica needs to choose between its own incarnation and a restored one.

use coravel_types::CatalogHostId;
use parking_lot::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

pub struct RestoreState {
    last_commit_unix_ms: Mutex<Option<u64>>,
    superseding_host: Mutex<Option<CatalogHostId>>,
    is_confirmed: AtomicBool,
}

impl RestoreState {
    pub fn new(last_commit_unix_ms: Option<u64>) -> Self {
        Self {
            last_commit_unix_ms: last_commit_unix_ms.into(),
            superseding_host: Mutex::default(),
            is_confirmed: AtomicBool::default(),
        }
    }

    /// Returns this host's wall clock when it last applied an entry that a quorum had just committed.
    pub fn get_last_commit_unix_ms(&self) -> Option<u64> {
        *self.last_commit_unix_ms.lock()
    }

    pub fn record_commit(&self, unix_ms: u64) {
        *self.last_commit_unix_ms.lock() = Some(unix_ms);
    }

    /// Returns the host of a voter that has joined a restored catalog or revoked this replica, which
    /// then answers nothing.
    pub fn get_superseding_host(&self) -> Option<CatalogHostId> {
        *self.superseding_host.lock()
    }

    pub fn set_superseding_host(&self, host: Option<CatalogHostId>) {
        *self.superseding_host.lock() = host;
    }

    /// Returns whether an administrator has confirmed to this process that its restore is intended.
    pub fn is_confirmed(&self) -> bool {
        self.is_confirmed.load(Relaxed)
    }

    pub fn set_confirmed(&self, is_confirmed: bool) {
        self.is_confirmed.store(is_confirmed, Relaxed);
    }
}
