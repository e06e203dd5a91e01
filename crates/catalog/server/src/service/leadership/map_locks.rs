//! Orders the changes of the cluster map on the leader.

use crate::service::events::Caller;
use coravel_protocol::catalog::{CatalogFailure, CommandOutcome};
use coravel_protocol::command::Command;
use coravel_types::{Identity, OperatorId};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use tokio::sync::{Mutex, OwnedMutexGuard, oneshot};

/// Orders the changes of the map, each of which is planned on the result of the last.
#[derive(Default)]
pub struct MapLocks {
    /// Held from a plan until its command has applied.
    pub change: Mutex<()>,
    /// Taken before `change`, so that one operator's nodes have one position in its queue (I17).
    operators: parking_lot::Mutex<BTreeMap<OperatorId, Arc<Mutex<()>>>>,
    pub registrations: RegistrationQueues,
}

impl MapLocks {
    pub async fn lock_operator(&self, caller: Identity) -> Option<OwnedMutexGuard<()>> {
        let Identity::Node(node) = caller else {
            return None;
        };
        let lock = self
            .operators
            .lock()
            .entry(node.operator)
            .or_default()
            .clone();
        Some(lock.lock_owned().await)
    }
}

pub struct PendingRegistration {
    pub caller: Caller,
    pub command: Command,
    pub reply: oneshot::Sender<Result<CommandOutcome, CatalogFailure>>,
}

/// Only the holder of an operator's lock removes its entries. Each has a handler that awaits it.
#[derive(Default)]
pub struct RegistrationQueues(
    parking_lot::Mutex<BTreeMap<OperatorId, VecDeque<PendingRegistration>>>,
);

impl RegistrationQueues {
    pub fn update_queue<T>(
        &self,
        operator: OperatorId,
        update: impl FnOnce(&mut VecDeque<PendingRegistration>) -> T,
    ) -> T {
        update(self.0.lock().entry(operator).or_default())
    }
}
