//! Whether a process can serve, and why not.

use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use tokio::sync::watch;

/// What a problem concerns. A process has at most one problem of each kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ProblemKind {
    Certificate,
    /// The issuer has not renewed a certificate that is due.
    Renewal,
    /// The catalog does not have the process's release yet.
    Registration,
    /// The catalog refuses a node's record, as for a change of its host.
    RefusedNode,
    /// A node cannot report, or a gateway cannot read its access keys.
    Catalog,
    /// A gateway's keyring lacks a key with which its hospital seals.
    Keyring,
    AuditLog,
    FailedDisk,
    FullDisk,
    /// A node cannot write the head that renews the catalog's lease.
    HeadStore,
    UnreachableNodes,
    /// A gateway does not apply the lifecycle rules of a bucket.
    Lifecycle,
}

impl ProblemKind {
    /// A process that still serves reads stays ready.
    fn allows_readiness(self) -> bool {
        matches!(
            self,
            Self::Lifecycle
                | Self::Renewal
                | Self::FullDisk
                | Self::HeadStore
                | Self::UnreachableNodes
        )
    }
}

/// The value that `/health/ready` reports. Initially false.
#[derive(Clone, Debug, Default)]
pub struct Readiness(Arc<State>);

#[derive(Debug, Default)]
struct State {
    is_role_ready: AtomicBool,
    problems: Mutex<BTreeMap<ProblemKind, String>>,
    changes: watch::Sender<()>,
}

impl Readiness {
    pub fn set_ready(&self, is_ready: bool) {
        self.0.is_role_ready.store(is_ready, Ordering::Release);
    }

    pub fn is_ready(&self) -> bool {
        self.0.is_role_ready.load(Ordering::Acquire)
            && self
                .0
                .problems
                .lock()
                .keys()
                .all(|kind| kind.allows_readiness())
    }

    /// Sets or clears the problem of `kind`.
    pub fn set_problem(&self, kind: ProblemKind, description: Option<String>) {
        let mut problems = self.0.problems.lock();
        if problems.get(&kind) == description.as_ref() {
            return;
        }
        match description {
            Some(description) => problems.insert(kind, description),
            None => problems.remove(&kind),
        };
        self.0.changes.send_replace(());
    }

    /// Returns a receiver that changes with `list_problems`.
    pub(crate) fn subscribe_problems(&self) -> watch::Receiver<()> {
        self.0.changes.subscribe()
    }

    pub fn list_problems(&self) -> Vec<String> {
        self.0.problems.lock().values().cloned().collect()
    }
}
