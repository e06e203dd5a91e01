//! Decides when to start an election, and hands leadership over at shutdown or on a slow disk.
//!
//! openraft's own timer knows neither the restart rule nor the disk: on a disk that takes longer
//! to store a vote than the timeout, it would start election after election.

use super::membership::list_replicas;
use crate::internal::{HostProbe, PeerRequest};
use crate::replica::Replica;
use coravel_catalog_raft::ReplicaError;
use coravel_catalog_raft::restart::Epoch;
use coravel_catalog_raft::storage::WriterThreads;
use coravel_catalog_raft::types::{LeaderId, Vote};
use coravel_types::CatalogHostId;
use futures::future::join_all;
use openraft::LogIdOptionExt;
use openraft::async_runtime::watch::WatchReceiver;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until, timeout};

/// The votes and entries that an election stores in sequence before its first commit.
const VOTE_WRITES_PER_ELECTION: u32 = 4;
/// The timeout doubles after each failed election, up to this many times.
const MAX_BACKOFF_EXPONENT: u32 = 3;
/// Ten checks take one election timeout. Checks are counted instead of time, so that a pause of
/// this process is not a stall.
const MAX_STALLED_CHECK_COUNT: u32 = 20;
/// A replica hands over this many times at the shortest stall, as when only its own disk is faulty.
const PROMPT_HANDOVER_COUNT: u32 = 2;
/// Each further handover needs twice the stall, up to this many times. That bounds the leader
/// changes when every replica's disk is slow.
const MAX_HANDOVER_BACKOFF_EXPONENT: u32 = 3;
const HANDOVER_BACKOFF_RESET_INTERVAL: Duration = Duration::from_secs(300);
/// A replaced host that is elected again leads for this many election timeouts, in case no other can.
const REPLACEMENT_CHECK_FACTOR: u32 = 4;

/// Returns how long `vote` stands without word from a leader.
fn sample_timeout(replica: &Replica, vote: &Vote, failure_count: u32) -> Duration {
    let timeout = replica.config.replication.election_timeout;
    if vote.is_committed() {
        return timeout.mul_f32(rand::random_range(1.0..1.25));
    }
    if vote.leader_id == Epoch::from_term(vote.leader_id.term).get_first_leader_id() {
        return timeout.mul_f32(rand::random_range(0.02..0.25));
    }
    let backoff = timeout * (1 << failure_count.min(MAX_BACKOFF_EXPONENT));
    // Each new election would queue another vote on a slow voter.
    let quorum_latency = replica.disk_space.get_quorum_latency();
    backoff.mul_f32(rand::random_range(0.5..1.0))
        + replica.log.get_record_latency().max(quorum_latency) * VOTE_WRITES_PER_ELECTION
}

pub async fn run_election_timer(replica: Arc<Replica>) -> Result<(), ReplicaError> {
    let mut views = replica.view.subscribe();
    let mut vote = views.borrow().vote;
    let mut failure_count = 0;
    let mut timeout = sample_timeout(&replica, &vote, failure_count);
    let mut deadline = Instant::now() + timeout;
    loop {
        tokio::select! {
            () = sleep_until(deadline) => {}
            _ = views.changed() => {}
        }
        // The view lacks a vote that is still being stored.
        let state = replica
            .raft
            .with_raft_state(|state| *state.vote_ref())
            .await;
        let Ok(current_vote) = state else {
            return std::future::pending().await; // `follow_raft_state` reports the cause.
        };
        let now = Instant::now();
        if current_vote != vote {
            let has_failed = !vote.is_committed()
                && !current_vote.is_committed()
                && current_vote.leader_id.term == vote.leader_id.term + 1;
            failure_count = if current_vote.is_committed() {
                0
            } else {
                failure_count + u32::from(has_failed)
            };
            vote = current_vote;
            timeout = sample_timeout(&replica, &vote, failure_count);
            deadline = now + timeout;
        }
        deadline = deadline.max(*replica.health.last_contact.lock() + timeout);
        if now >= deadline {
            start_pre_vote(&replica, &vote).await;
            let election_timeout = replica.config.replication.election_timeout;
            deadline = now + election_timeout.mul_f32(rand::random_range(0.15..0.3));
        }
    }
}

async fn start_pre_vote(replica: &Replica, vote: &Vote) {
    let candidate = LeaderId {
        term: vote.leader_id.term + 1,
        node_id: replica.id,
    };
    let is_permitted = replica
        .restart
        .borrow()
        .permits_vote(&candidate, replica.log.get_last_log_id());
    if is_permitted && !replica.view.borrow().is_leader {
        let _ = replica.raft.trigger().elect(true).await;
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum StallAction {
    Wait,
    /// Half of the stall has passed. A voter that is ahead now applies at least twice as fast.
    ListFasterHosts,
    HandOver,
}

#[derive(Default)]
struct StallDetector {
    stalled_check_count: u32,
    /// The result of the last `StallAction::ListFasterHosts`.
    faster_hosts: BTreeSet<CatalogHostId>,
    /// Recent handovers, and the time of the last.
    handovers: Option<(u32, Instant)>,
}

impl StallDetector {
    fn record_check(&mut self, is_stalled: bool, now: Instant) -> StallAction {
        self.stalled_check_count = if is_stalled {
            self.stalled_check_count + 1
        } else {
            0
        };
        let ordinal = self.count_recent_handovers(now) + 1;
        let exponent = ordinal
            .saturating_sub(PROMPT_HANDOVER_COUNT)
            .min(MAX_HANDOVER_BACKOFF_EXPONENT);
        let max_count = MAX_STALLED_CHECK_COUNT << exponent;
        if self.stalled_check_count == max_count / 2 {
            return StallAction::ListFasterHosts;
        }
        if self.stalled_check_count < max_count {
            return StallAction::Wait;
        }
        self.stalled_check_count = 0;
        if self.faster_hosts.is_empty() {
            return StallAction::Wait;
        }
        self.handovers = Some((ordinal, now));
        StallAction::HandOver
    }

    fn count_recent_handovers(&self, now: Instant) -> u32 {
        self.handovers
            .filter(|(_, time)| now - *time < HANDOVER_BACKOFF_RESET_INTERVAL)
            .map_or(0, |(count, _)| count)
    }
}

/// Hands leadership over when committed entries wait for the state machine, as they do behind a
/// checkpoint on a slow disk. Heartbeats need no disk, so no follower would start an election.
/// The successor must have applied more, because a load or a fault that all share would stall it too.
pub async fn watch_apply_progress(
    replica: Arc<Replica>,
    writer_threads: WriterThreads,
) -> Result<(), ReplicaError> {
    let election_timeout = replica.config.replication.election_timeout;
    let (mut previous_index, mut detector) = (None, StallDetector::default());
    loop {
        sleep(election_timeout / 10).await;
        let committed = replica.raft.metrics().borrow_watched().local_committed;
        let applied_index = replica.applied.borrow().index();
        let is_stalled = replica.view.borrow().is_leader
            && applied_index == previous_index
            && applied_index < committed.index();
        previous_index = applied_index;
        // The gateways' requests take the leader's CPU time, and would follow it to its successor.
        if is_stalled && writer_threads.has_runnable_thread() {
            continue;
        }
        match detector.record_check(is_stalled, Instant::now()) {
            StallAction::Wait => {}
            StallAction::ListFasterHosts => {
                detector.faster_hosts = list_faster_hosts(&replica).await;
            }
            StallAction::HandOver => {
                tracing::warn!(
                    applied_index,
                    "the state machine is stalled, probably by its disk; transferring leadership"
                );
                let is_faster = |host| detector.faster_hosts.contains(&host);
                let transfer = transfer_leadership_among(&replica, is_faster);
                let _ = timeout(election_timeout, transfer).await;
            }
        }
    }
}

/// Returns the voters that have applied an entry which this replica has not, when their replies arrive.
async fn list_faster_hosts(replica: &Replica) -> BTreeSet<CatalogHostId> {
    let fetch_applied_index = async |host| {
        let promise = Epoch::default();
        let probe = replica.poll_host::<HostProbe>(host, PeerRequest::Probe { promise });
        Some((host, probe.await?.history?.last_index))
    };
    let mut hosts = replica.list_voter_hosts();
    hosts.remove(&replica.id.host);
    let replies = join_all(hosts.into_iter().map(fetch_applied_index)).await;
    let own_index = replica.applied.borrow().index();
    let replies = replies.into_iter().flatten();
    replies
        .filter_map(|(host, index)| (Some(index) > own_index).then_some(host))
        .collect()
}

/// Hands leadership over once the cluster map lacks this host. It votes until its successor does, but
/// a process that starts meanwhile may not know its address.
pub async fn watch_host_replacement(replica: &Replica) {
    let election_timeout = replica.config.replication.election_timeout;
    let is_listed = |host| {
        replica
            .state
            .get_map()
            .membership
            .catalog_addresses
            .contains_key(&host)
    };
    loop {
        sleep(election_timeout * REPLACEMENT_CHECK_FACTOR).await;
        if !is_listed(replica.id.host) {
            let _ = timeout(
                election_timeout,
                transfer_leadership_among(replica, is_listed),
            )
            .await;
        }
    }
}

/// If this replica leads, returns once the most up-to-date other voter has taken over.
pub async fn transfer_leadership(replica: &Replica) {
    transfer_leadership_among(replica, |_| true).await;
}

/// Like `transfer_leadership`, to a voter whose host `is_candidate` accepts.
pub async fn transfer_leadership_among(
    replica: &Replica,
    is_candidate: impl Fn(CatalogHostId) -> bool,
) {
    let successor = list_replicas(replica)
        .into_iter()
        .filter(|(id, status)| *id != replica.id && status.is_voter && status.is_up)
        .filter(|(id, _)| is_candidate(id.host))
        // With a fixed order, two unusable replicas would hand over to each other.
        .min_by_key(|(_, status)| (status.lag, rand::random::<u32>()));
    if let Some((successor, _)) = successor
        && replica
            .raft
            .trigger()
            .transfer_leader(successor)
            .await
            .is_ok()
    {
        let mut views = replica.view.subscribe();
        let _ = views
            .wait_for(|view| view.leader.is_some_and(|id| id != replica.id))
            .await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn second_stall_is_as_short_as_the_first_and_later_ones_back_off() {
        let (mut detector, start) = (StallDetector::default(), Instant::now());
        detector.faster_hosts.insert(CatalogHostId(1));
        let mut count_checks = |now| {
            (1..)
                .find(|_| detector.record_check(true, now) == StallAction::HandOver)
                .unwrap()
        };
        let counts = [start; 6].map(&mut count_checks);
        assert_eq!(counts, [20, 20, 40, 80, 160, 160]);
        assert_eq!(count_checks(start + HANDOVER_BACKOFF_RESET_INTERVAL), 20);
    }

    #[test]
    fn stalled_leader_stays_until_another_voter_is_faster() {
        let (mut detector, now) = (StallDetector::default(), Instant::now());
        let list_actions = |detector: &mut StallDetector, check_count| {
            let actions = (0..check_count).map(|_| detector.record_check(true, now));
            Vec::from_iter(actions.filter(|&action| action != StallAction::Wait))
        };
        let actions = list_actions(&mut detector, 110);
        assert_eq!(actions, [StallAction::ListFasterHosts; 6]);
        detector.faster_hosts.insert(CatalogHostId(1));
        assert_eq!(list_actions(&mut detector, 10), [StallAction::HandOver]);
    }
}
