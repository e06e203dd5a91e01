//! Checks a replica's lease, and obtains it from the other replicas.

use super::deadline::{LeaseDeadline, LeaseTransfer};
use super::restore_gate::recover_gate;
use crate::error::build_unavailable;
use crate::internal::PeerRequest;
use crate::replica::Replica;
use coravel_catalog_raft::{ReplicaError, restart::Epoch};
use coravel_catalog_state::EpochRecord;
use coravel_protocol::catalog::CatalogFailure;
use futures::future::join_all;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::time::{sleep, timeout};

const TRANSFER_INTERVAL: Duration = Duration::from_millis(250);
/// The interval while the replica refuses requests.
const URGENT_TRANSFER_INTERVAL: Duration = Duration::from_millis(25);
/// Covers the round that follows an election or the first enforcement.
const LEASE_TIMEOUT: Duration = Duration::from_millis(500);

pub(super) fn get_restart_epoch(replica: &Replica) -> u32 {
    Epoch::from_term(replica.view.borrow().vote.leader_id.term).0
}

/// A restored catalog must fence the nodes even if its backup needed no lease, because the earlier
/// incarnation may have settled heads since.
fn requires_lease(replica: &Replica, record: &EpochRecord) -> bool {
    record.is_enforced || record.incarnation != replica.state.get_position().incarnation
}

pub fn is_lease_enforced(replica: &Replica) -> bool {
    replica
        .state
        .get_epoch_record()
        .is_some_and(|record| requires_lease(replica, &record))
}

/// Returns whether the replica has a lease or needs none.
pub fn may_serve(replica: &Replica) -> bool {
    let lease = *replica.lease.borrow();
    lease.may_serve(get_restart_epoch(replica), Instant::now(), || {
        let record = replica.state.get_epoch_record();
        record.map_or((0, false), |record| {
            (record.revision, requires_lease(replica, &record))
        })
    })
}

/// Fails unless `may_serve` holds now or soon.
pub async fn wait_for_lease(replica: &Replica) -> Result<(), CatalogFailure> {
    if may_serve(replica) {
        return Ok(());
    }
    replica.check_active()?;
    if wait_for_lease_change(replica, || may_serve(replica)).await {
        return Ok(());
    }
    Err(build_unavailable(
        "the catalog has no lease from the nodes; `coravel status` has the cause",
    ))
}

/// Returns whether `condition` holds within `LEASE_TIMEOUT`.
pub(super) async fn wait_for_lease_change(replica: &Replica, condition: impl Fn() -> bool) -> bool {
    let mut changes = replica.lease.subscribe();
    let change = async move { while !condition() && changes.changed().await.is_ok() {} };
    Box::pin(timeout(LEASE_TIMEOUT, change)).await.is_ok()
}

pub(super) fn update_lease(replica: &Replica, update: impl FnOnce(&mut LeaseDeadline)) {
    replica.lease.send_if_modified(|lease| {
        let previous = *lease;
        update(lease);
        *lease != previous
    });
}

pub fn build_transfer(replica: &Replica) -> LeaseTransfer {
    replica.lease.borrow().build_transfer(Instant::now())
}

/// A follower copies the leader's lease. A leader without one, as after its own restart, asks the
/// other voters.
pub async fn follow_lease(replica: Arc<Replica>) -> Result<(), ReplicaError> {
    loop {
        recover_gate(&replica).await?;
        let view = replica.get_view();
        let mut hosts = if view.is_leader && !may_serve(&replica) {
            replica.list_voter_hosts()
        } else {
            view.leader.iter().map(|leader| leader.host).collect()
        };
        hosts.remove(&replica.id.host);
        let copy_lease = async |host| {
            let requested_at = Instant::now();
            if let Some(transfer) = replica.poll_host(host, PeerRequest::GetLease).await {
                update_lease(&replica, |lease| {
                    lease.handle_transfer(transfer, requested_at)
                });
            }
        };
        join_all(hosts.into_iter().map(copy_lease)).await;
        let remaining_time = replica.lease.borrow().get_remaining_time(Instant::now());
        replica
            .metrics
            .lease_remaining_seconds
            .set(remaining_time.as_secs() as i64);
        let start = Instant::now();
        loop {
            sleep(URGENT_TRANSFER_INTERVAL).await;
            if start.elapsed() >= TRANSFER_INTERVAL || !may_serve(&replica) {
                break;
            }
        }
    }
}
