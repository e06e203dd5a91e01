//! Keeps a replica that clients cannot connect to from leading.
//!
//! Connections between replicas outlive a certificate's expiry and a change of the clock, so such
//! a leader would keep its quorum. It cannot open the connection that a handover needs. So it sends
//! no Raft request, and the others elect a successor.

use crate::internal::PeerRequest;
use crate::replica::{Replica, publish_flag};
use coravel_catalog_raft::ReplicaError;
use coravel_runtime::read_wall_clock_ms;
use coravel_service::describe_expiry;
use futures::future::join_all;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Well below the day by which certificates are backdated.
const MAX_CLOCK_OFFSET_MS: u64 = 3_600_000;

pub async fn track_eligibility(replica: Arc<Replica>) -> Result<(), ReplicaError> {
    loop {
        let problem = match describe_expiry(&replica.endpoint) {
            None => describe_clock_offset(&replica).await,
            expiry => expiry,
        };
        if problem.is_some() && *replica.is_eligible.borrow() {
            tracing::error!(
                problem,
                "clients cannot use this replica, so it does not lead"
            );
        }
        publish_flag(&replica.is_eligible, problem.is_none());
        sleep(CHECK_INTERVAL).await;
    }
}

async fn describe_clock_offset(replica: &Replica) -> Option<String> {
    let voter_hosts = replica.list_voter_hosts();
    let peers = voter_hosts.iter().filter(|&&host| host != replica.id.host);
    let replies =
        join_all(peers.map(|&host| replica.poll_host(host, PeerRequest::GetWallClock))).await;
    let peer_times: Vec<u64> = replies.into_iter().flatten().collect();
    let offset_ms = find_clock_offset(read_wall_clock_ms(), &peer_times, voter_hosts.len())?;
    Some(format!(
        "its clock differs from the other voters' by {} s",
        offset_ms / 1000
    ))
}

/// Returns the offset if a majority of the voters agrees on a time that is far from `own_ms`. That
/// majority can elect a leader, so clocks alone never leave the catalog without one.
fn find_clock_offset(own_ms: u64, peer_times_ms: &[u64], voter_count: usize) -> Option<u64> {
    let is_near = |first: u64, second: u64| first.abs_diff(second) <= MAX_CLOCK_OFFSET_MS;
    let mut far_times = peer_times_ms.to_vec();
    far_times.retain(|&time| !is_near(time, own_ms));
    far_times.sort_unstable();
    let mut majorities = far_times.windows(voter_count / 2 + 1);
    let majority = majorities.find(|times| is_near(times[0], times[times.len() - 1]))?;
    Some(own_ms.abs_diff(majority[0]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clock_is_wrong_only_if_a_majority_agrees_on_another_time() {
        const DAY_MS: u64 = 86_400_000;
        for (own_day, peer_days, expected_days) in [
            (7, &[10, 10, 10, 10][..], Some(3)),
            (12, &[10, 10, 12, 10], Some(2)),
            (10, &[10, 10, 7, 7], None),
            (7, &[10, 10], None),
            (7, &[10, 10, 4, 4], None),
        ] {
            let peer_times: Vec<_> = peer_days.iter().map(|day| day * DAY_MS).collect();
            let offset_ms = find_clock_offset(own_day * DAY_MS, &peer_times, 5);
            assert_eq!(offset_ms, expected_days.map(|days| days * DAY_MS));
        }
    }
}
