//! Serves the status to each party, and bounds the monitor's time that polling can take (I17).

use super::leadership::{compute_status, get_leadership};
use crate::error::build_unavailable;
use crate::replica::Replica;
use coravel_protocol::catalog::CatalogFailure;
use coravel_protocol::scope::StatusScope;
use coravel_protocol::status::ClusterStatus;
use coravel_types::{Identity, NodeId};
use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

const PAUSE_FACTOR: u32 = 4;
const MAX_PAUSE: Duration = Duration::from_millis(500);

/// Operators and hospitals are served one at a time. The Trust does not wait in this queue.
#[derive(Default)]
pub struct StatusQueue {
    /// Taken before `next_start`, so that each party has one position in that queue.
    parties: parking_lot::Mutex<HashMap<StatusScope, Arc<Mutex<()>>>>,
    next_start: Mutex<Option<Instant>>,
}

/// Returns the pause after a computation of `duration` for an operator or a hospital.
pub fn compute_party_pause(duration: Duration) -> Duration {
    MAX_PAUSE.min(duration * PAUSE_FACTOR)
}

pub async fn compute_party_status(
    replica: &Replica,
    caller: Identity,
) -> Result<ClusterStatus, CatalogFailure> {
    let scope = StatusScope::from_identity(caller);
    if scope == StatusScope::Trust {
        return compute_status(replica, scope).await;
    }
    let queue = &get_leadership(replica)?.status_queue;
    let party_lock = queue.parties.lock().entry(scope).or_default().clone();
    let _party_guard = party_lock.lock().await;
    let mut next_start = queue.next_start.lock().await;
    if let Some(time) = *next_start {
        sleep_until(time).await;
    }
    let start = Instant::now();
    let result = compute_status(replica, scope).await;
    *next_start = Some(Instant::now() + compute_party_pause(start.elapsed()));
    // Last, because the computation has brought the map up to date.
    if replica.state.get_map().is_revoked(caller) {
        return Err(build_unavailable(format!("{caller} is revoked")));
    }
    Ok(result?.restrict_to_scope())
}

/// A node that starts while the catalog has no lease receives no map, and so sends no report. Only
/// its stream of heads, which `connected_nodes` lists, shows that it runs.
pub fn apply_missing_lease(status: &mut ClusterStatus, connected_nodes: &BTreeSet<NodeId>) {
    (status.lacks_lease, status.readable, status.writable) = (true, false, false);
    let mut connected_operators = BTreeSet::new();
    for node in status
        .nodes
        .iter_mut()
        .filter(|node| node.disk_health.is_none())
    {
        node.is_awaiting_lease = connected_nodes.contains(&node.id);
        connected_operators.extend(node.is_awaiting_lease.then_some(node.id.operator));
    }
    for operator in &mut status.operators {
        operator.reachable |= operator
            .id
            .is_some_and(|id| connected_operators.contains(&id));
        operator.suggested_standby = None;
    }
    // Without the reports, no loss is known, and no replacement could commit.
    status.losses.clear();
}
