//! Computes the cluster's status on the leader.

use super::leadership::{Leadership, confirm_leadership, get_leadership};
use super::lost_writes::add_loss_problems;
use crate::consensus::list_replicas;
use crate::lease::get_lease_status;
use crate::replica::{Replica, STALL_TIMEOUT};
use coravel_protocol::catalog::CatalogFailure;
use coravel_protocol::scope::StatusScope;
use coravel_protocol::status::{
    AffectedObjectCursor, AffectedObjectPage, CatalogStatus, ClusterStatus,
};
use coravel_runtime::read_wall_clock_ms;
use coravel_types::Identity;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::time::sleep;

const REPORT_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A new leader delays the status for at most this long, until the nodes have found it. They
/// need over 3 s to abandon a report stream to a silent leader.
const FIRST_REPORTS_TIMEOUT: Duration = Duration::from_secs(4);

/// Returns the leadership once a quorum has confirmed it, and its monitor knows which nodes are up.
async fn get_informed_leadership(replica: &Replica) -> Result<Arc<Leadership>, CatalogFailure> {
    let leadership = get_leadership(replica)?;
    while leadership.started_at.elapsed() < FIRST_REPORTS_TIMEOUT
        && !(leadership.monitor.lock().await).has_all_reports(&replica.state)
    {
        sleep(REPORT_POLL_INTERVAL).await;
    }
    confirm_leadership(replica, &leadership).await?;
    Ok(leadership)
}

pub async fn list_affected_objects(
    replica: &Replica,
    cursor: AffectedObjectCursor,
) -> Result<AffectedObjectPage, CatalogFailure> {
    let leadership = get_informed_leadership(replica).await?;
    let list = leadership.run_confirmed_read(replica, move |monitor, state| {
        monitor.list_affected_objects(state, cursor, Instant::now())
    });
    list.await
}

pub async fn compute_status(
    replica: &Replica,
    scope: StatusScope,
) -> Result<ClusterStatus, CatalogFailure> {
    let leadership = get_informed_leadership(replica).await?;
    let members = list_replicas(replica);
    let mut replicas: Vec<_> = members
        .iter()
        .map(|(id, member)| member.to_status(id.host))
        .collect();
    let member_hosts: BTreeSet<_> = members.keys().map(|id| id.host).collect();
    for &host in replica.state.get_map().membership.catalog_addresses.keys() {
        if !member_hosts.contains(&host) {
            let lag = replica
                .log
                .get_last_log_id()
                .map_or(0, |log_id| log_id.index + 1);
            replicas.push(coravel_protocol::status::ReplicaStatus {
                host,
                is_voter: false,
                is_up: false,
                lag,
            });
        }
    }
    let catalog = CatalogStatus {
        leader: replica.id.host,
        commit_index: replica.state.get_position().index,
        replicas,
        is_full: replica.disk_space.is_quorum_low(),
        backup_age_seconds: replica.archive.get_catalog_age().map(|age| age.as_secs()),
    };
    let lease_problem = get_lease_status(replica).await?.problem;
    let missing_lease = lease_problem
        .is_some()
        .then(|| leadership.lease.build_missing_lease(replica));
    let computation = leadership.run_confirmed_read(replica, move |monitor, state| {
        monitor.observe_lease(missing_lease, Instant::now());
        monitor.compute_status(state, catalog, scope, Instant::now(), read_wall_clock_ms())
    });
    let mut status = computation.await?;
    convert_maintenance_ends(replica, &leadership, &mut status);
    status.writable &= !status.catalog.is_full;
    if replica.health.commit_stalled.is_set() {
        status.writable = false;
        let description = format!(
            "no quorum has stored a log entry within {STALL_TIMEOUT:?}: check the disks of the \
             replicas that are not ready"
        );
        status
            .processes
            .add_problem(Identity::Catalog(replica.id.host), description);
    }
    if let Some(description) = lease_problem {
        status
            .processes
            .add_problem(Identity::Catalog(replica.id.host), description);
    }
    if let Some(description) = replica.clocks.describe_problem() {
        status
            .processes
            .add_problem(Identity::Catalog(replica.id.host), description);
    }
    add_loss_problems(replica, &leadership, &mut status).await?;
    Ok(status)
}

/// Replaces the maintenance time of each end with the wall clock's.
fn convert_maintenance_ends(
    replica: &Replica,
    leadership: &Leadership,
    status: &mut ClusterStatus,
) {
    let view = replica.state.get_view();
    let now_ms = view.convert_to_maintenance_time(leadership.clock.get_unix_ms());
    let (wall_clock_ms, nodes) = (read_wall_clock_ms(), status.nodes.iter_mut());
    for end_unix_ms in nodes.filter_map(|node| node.maintenance_end_unix_ms.as_mut()) {
        *end_unix_ms = wall_clock_ms + end_unix_ms.saturating_sub(now_ms);
    }
}
