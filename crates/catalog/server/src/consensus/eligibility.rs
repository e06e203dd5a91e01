//! Keeps a replica that clients cannot connect to from leading.
//!
//! Connections between replicas outlive a certificate's expiry and a change of the clock, so such
//! a leader would keep its quorum. It cannot open the connection that a handover needs. So it sends
//! no Raft request, and the others elect a successor.
//!
//! A leader without a quorum is silent periodically, because its remaining followers refuse votes.

use crate::internal::PeerRequest;
use crate::replica::{Flag, Replica};
use coravel_catalog_raft::ReplicaError;
use coravel_runtime::read_wall_clock_ms;
use coravel_service::describe_expiry;
use futures::future::join_all;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Well below the day by which certificates are backdated.
const MAX_CLOCK_OFFSET_MS: u64 = 3_600_000;
/// A period lasts this many election timeouts, and as many writes of a vote.
const PERIOD_FACTOR: u32 = 4;
/// A voter answers a new leader only after storing its vote, on a disk whose latency is unknown.
const FIRST_COMMIT_PERIOD_COUNT: u128 = 15;

/// Decides whether the replica sends Raft requests.
pub async fn control_raft_requests(
    replica: Arc<Replica>,
    may_send: Flag,
) -> Result<(), ReplicaError> {
    let election_timeout = replica.config.replication.election_timeout;
    let (mut vote, mut voted_at) = (replica.get_view().vote, Instant::now());
    loop {
        let view = replica.get_view();
        if view.vote != vote {
            (vote, voted_at) = (view.vote, Instant::now());
        }
        let period = (election_timeout + replica.log.get_record_latency()) * PERIOD_FACTOR;
        let count_periods = |start: Instant| start.elapsed().as_micros() / period.as_micros();
        let last_contact = *replica.health.last_contact.lock();
        let role = if view.is_leader {
            let applied = *replica.applied.borrow();
            Role::Leader {
                has_committed: applied.is_some_and(|log_id| log_id.leader_id == vote.leader_id),
            }
        } else {
            Role::Follower
        };
        let start = if view.is_leader {
            last_contact.max(voted_at)
        } else {
            last_contact
        };
        let is_eligible = replica.health.eligible.is_set();
        may_send.set_value(permits_requests(role, is_eligible, count_periods(start)));
        sleep(election_timeout / 10).await;
    }
}

#[derive(Clone, Copy)]
enum Role {
    Follower,
    Leader { has_committed: bool },
}

/// `period_count` is the time without contact with a leader or a quorum. If nobody else is elected,
/// an ineligible replica may have the only sufficient log, and leads until a quorum has it.
fn permits_requests(role: Role, is_eligible: bool, period_count: u128) -> bool {
    match (role, period_count) {
        (Role::Follower, _) => is_eligible || period_count > 0,
        (
            Role::Leader {
                has_committed: false,
            },
            ..FIRST_COMMIT_PERIOD_COUNT,
        ) => true,
        (Role::Leader { .. }, 0) => is_eligible,
        (Role::Leader { .. }, _) => period_count.is_multiple_of(2),
    }
}

pub async fn track_eligibility(replica: Arc<Replica>) -> Result<(), ReplicaError> {
    loop {
        let problem = match describe_expiry(&replica.endpoint) {
            None => describe_clock_offset(&replica).await,
            expiry => expiry,
        };
        if problem.is_some() && replica.health.eligible.is_set() {
            tracing::error!(
                problem,
                "clients cannot use this replica, so it does not lead"
            );
        }
        replica.health.eligible.set_value(problem.is_none());
        sleep(CHECK_INTERVAL).await;
    }
}

async fn describe_clock_offset(replica: &Replica) -> Option<String> {
    let voter_hosts = replica.list_voter_hosts();
    let peers = voter_hosts.iter().filter(|&&host| host != replica.id.host);
    let replies =
        join_all(peers.map(|&host| replica.poll_host(host, PeerRequest::GetWallClock))).await;
    let peer_times: Vec<u64> = replies.into_iter().flatten().collect();
    let offset_ms = find_clock_offset(read_wall_clock_ms(), &peer_times)?;
    Some(format!(
        "its clock differs from the other voters' by {} s",
        offset_ms / 1000
    ))
}

/// Returns the offset if a majority of the answering voters, this one included, agrees on a time
/// that is far from `own_ms`. An ineligible replica still votes, so that majority can elect a leader.
fn find_clock_offset(own_ms: u64, peer_times_ms: &[u64]) -> Option<u64> {
    let voter_count = peer_times_ms.len() + 1;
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
    fn new_leader_waits_for_a_slow_voter_to_store_its_vote() {
        let role = Role::Leader {
            has_committed: false,
        };
        assert!((0..10).all(|period_count| permits_requests(role, true, period_count)));
        assert!((10..20).any(|period_count| !permits_requests(role, true, period_count)));
    }

    #[test]
    fn ineligible_replica_leads_only_to_replicate_its_log() {
        assert!(!permits_requests(Role::Follower, false, 0));
        assert!(permits_requests(Role::Follower, false, 1));
        for has_committed in [false, true] {
            let role = Role::Leader { has_committed };
            assert_eq!(permits_requests(role, false, 0), !has_committed);
        }
    }

    #[test]
    fn clock_is_wrong_only_if_a_majority_agrees_on_another_time() {
        const DAY_MS: u64 = 86_400_000;
        for (own_day, peer_days, expected_days) in [
            (7, &[10, 10, 10, 10][..], Some(3)),
            (12, &[10, 10, 12, 10], Some(2)),
            (10, &[10, 10, 7, 7], None),
            (7, &[10, 10], Some(3)),
            (10, &[10, 7], None),
            (7, &[10], None),
            (7, &[10, 10, 4, 4], None),
        ] {
            let peer_times: Vec<_> = peer_days.iter().map(|day| day * DAY_MS).collect();
            let offset_ms = find_clock_offset(own_day * DAY_MS, &peer_times);
            assert_eq!(offset_ms, expected_days.map(|days| days * DAY_MS));
        }
    }
}
