//! Serves the status to each party, and bounds the monitor's time that polling can take (I17).

use super::leadership::get_leadership;
use super::status::compute_status;
use crate::error::build_unavailable;
use crate::replica::Replica;
use coravel_protocol::catalog::CatalogFailure;
use coravel_protocol::scope::StatusScope;
use coravel_protocol::status::ClusterStatus;
use coravel_types::Identity;
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

const PAUSE_FACTOR: u32 = 4;
const MAX_PAUSE: Duration = Duration::from_millis(500);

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
