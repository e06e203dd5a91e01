//! Derives the replica's view and readiness from openraft's metrics.

use crate::lease::may_serve;
use crate::replica::{RaftView, Replica, STALL_TIMEOUT};
use coravel_catalog_raft::ReplicaError;
use coravel_catalog_raft::types::Raft;
use coravel_service::{CancellationToken, Readiness};
use openraft::async_runtime::watch::WatchReceiver;
use openraft::{Instant as _, LogIdOptionExt};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// A replica without a leader for this many election timeouts is disconnected. One that takes as
/// long to apply a commit is not current.
const DISCONNECTION_TIMEOUT_FACTOR: u32 = 4;

pub fn read_view(raft: &Raft) -> RaftView {
    let receiver = raft.server_metrics();
    let metrics = receiver.borrow_watched();
    let is_leader = metrics.state.is_leader();
    RaftView {
        vote: metrics.vote,
        // A restarted leader's vote still names it.
        leader: metrics
            .current_leader
            .filter(|&id| is_leader || id != metrics.id),
        is_leader,
        membership: metrics.membership_config.clone(),
    }
}

/// Publishes the view until openraft stops, and returns the cause.
pub async fn follow_raft_state(replica: Arc<Replica>) -> Result<(), ReplicaError> {
    let mut receiver = replica.raft.server_metrics();
    loop {
        let view = read_view(&replica.raft);
        if *replica.view.borrow() != view {
            let previous = replica.view.send_replace(view.clone());
            if let Some(leader) = view
                .leader
                .filter(|_| (previous.leader, previous.vote) != (view.leader, view.vote))
            {
                replica.metrics.leader_changes.inc();
                tracing::info!(%leader, term = view.vote.leader_id.term, "catalog leader");
            }
        }
        if receiver.changed().await.is_err() {
            let state = replica
                .raft
                .metrics()
                .borrow_watched()
                .running_state
                .clone();
            let reason = state
                .err()
                .map_or("Raft has stopped".into(), |fatal| fatal.to_string());
            return Err(ReplicaError::Stopped { reason });
        }
    }
}

/// Measures how long a committed entry has waited to be applied.
struct ApplyDelay {
    /// The end of the committed entries at `since`.
    awaited_end: u64,
    since: Instant,
}

impl ApplyDelay {
    fn measure_delay(&mut self, replica: &Replica) -> Duration {
        let local_end = replica
            .raft
            .metrics()
            .borrow_watched()
            .local_committed
            .next_index();
        if replica.applied.borrow().next_index() >= self.awaited_end {
            self.awaited_end = local_end.max(replica.health.leader_commit_end.load(Relaxed));
            self.since = Instant::now();
        }
        self.since.elapsed()
    }
}

pub async fn track_readiness(
    replica: Arc<Replica>,
    readiness: Readiness,
    shutdown: CancellationToken,
) -> Result<(), ReplicaError> {
    let election_timeout = replica.config.replication.election_timeout;
    let mut restart = replica.restart.subscribe();
    let mut trust_changes = replica.health.trusted.subscribe_changes();
    let max_delay = election_timeout * DISCONNECTION_TIMEOUT_FACTOR;
    let mut apply_delay = ApplyDelay {
        awaited_end: 0,
        since: Instant::now(),
    };
    let (mut awaited_commit_end, mut awaited_since) = (0, Instant::now());
    // The election timer counts the start as a contact, but it is no evidence of a leader.
    let initial_contact = *replica.health.last_contact.lock();
    loop {
        let last_quorum_time = replica.raft.metrics().borrow_watched().last_quorum_acked;
        let view = replica.get_view();
        let silence = {
            let mut last_contact = replica.health.last_contact.lock();
            if let Some(time) =
                last_quorum_time.and_then(|time| Instant::now().checked_sub(time.elapsed()))
            {
                *last_contact = time.max(*last_contact);
            }
            // The only voter is a quorum, and has no heartbeat that would date its contact.
            if view.is_leader && view.membership.voter_ids().eq([replica.id]) {
                *last_contact = Instant::now();
            }
            (*last_contact > initial_contact).then(|| last_contact.elapsed())
        };
        let is_connected =
            replica.is_active() && silence.is_some_and(|silence| silence < max_delay);
        replica.health.connected.set_value(is_connected);
        // Without a quorum, a leader does not learn of its successor.
        let is_leader = view.is_leader && is_connected;
        replica.metrics.is_leader.set(is_leader.into());
        let is_trusted = *trust_changes.borrow_and_update();
        let is_applying = apply_delay.measure_delay(&replica) < max_delay;
        replica
            .health
            .current
            .set_value(is_connected && is_trusted && is_applying);
        let committed = replica.raft.metrics().borrow_watched().local_committed;
        let log_end = replica.log.get_last_log_id().next_index();
        if committed.next_index() >= awaited_commit_end.min(log_end) {
            (awaited_commit_end, awaited_since) = (log_end, Instant::now());
        }
        replica
            .health
            .commit_stalled
            .set_value(awaited_since.elapsed() > STALL_TIMEOUT);
        let is_ready = replica.is_ready() && may_serve(&replica) && !shutdown.is_cancelled();
        readiness.set_ready(is_ready);
        replica.metrics.is_ready.set(is_ready.into());
        replica
            .metrics
            .applied_log_index
            .set(replica.applied.borrow().index().unwrap_or(0) as i64);
        tokio::select! {
            () = sleep(election_timeout / 10) => {}
            _ = restart.changed() => {}
            _ = trust_changes.changed() => {}
        }
    }
}
