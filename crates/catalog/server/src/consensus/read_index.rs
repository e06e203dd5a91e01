//! Obtains one read index: from a quorum on the leader, and from the leader elsewhere.
//!
//! openraft confirms leadership with a heartbeat to every member, through both Raft cores. This
//! round asks only as many voters as a quorum needs, and they answer from their stored vote.

use super::network::Permission;
use crate::error::{RequestError, build_unavailable};
use crate::internal::{Connection, PeerRequest, RaftMessage};
use crate::replica::{RaftView, Replica};
use coravel_catalog_raft::types::{LogId, ReplicaId, Vote};
use coravel_protocol::catalog::CatalogFailure;
use coravel_types::CatalogHostId;
use futures::{StreamExt, stream::FuturesUnordered};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

/// The other voters are asked too after twice the previous round's duration plus this delay.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(1);
const MAX_HEDGE_DELAY: Duration = Duration::from_millis(100);
/// Every voter is asked once in this many rounds, so that the choice follows the fastest ones.
const FULL_ROUND_INTERVAL: u64 = 256;

/// Succeeds if this replica has granted no vote after `leader_vote`. A vote is durable before it
/// counts, a candidate's own included.
pub fn check_vote(replica: &Replica, leader_vote: &Vote) -> Result<(), CatalogFailure> {
    let granted = replica.log.get_record().vote.map(|vote| vote.leader_id);
    if granted > Some(leader_vote.leader_id) {
        return Err(CatalogFailure::NotLeader { leader: None });
    }
    Permission::Replication(leader_vote.leader_id).check_rule(&replica.restart.borrow())
}

#[derive(Clone, Copy)]
pub struct ReadIndex {
    /// Covers every entry that committed before the round.
    pub index: u64,
    /// The entry at `index`, if this replica has appended it and has led ever since.
    pub own_entry: Option<LogId>,
}

#[derive(Default)]
pub struct ReadIndexSource {
    connections: BTreeMap<CatalogHostId, Connection>,
    /// The voters that completed the previous quorum.
    preferred: BTreeSet<ReplicaId>,
    previous_duration: Duration,
    round_count: u64,
}

impl ReadIndexSource {
    pub async fn fetch_read_index(
        &mut self,
        replica: &Replica,
        view: &RaftView,
    ) -> Result<ReadIndex, RequestError> {
        if !view.is_leader {
            let leader = view
                .leader
                .ok_or(CatalogFailure::NotLeader { leader: None })?;
            let mut connection = self.take_connection(replica, leader.host);
            let index = connection
                .send_request(&replica.wrap_request(PeerRequest::GetReadIndex))
                .await?;
            self.connections.insert(leader.host, connection);
            return Ok(ReadIndex {
                index,
                own_entry: None,
            });
        }
        let state = replica.raft.with_raft_state(|state| {
            (
                *state.vote_ref(),
                state.local_committed().copied(),
                state.membership_state.effective().clone(),
            )
        });
        let (vote, committed, membership) = state.await.map_err(build_unavailable)?;
        // Only a commit of its own term shows a leader what its predecessors committed.
        let committed = committed.filter(|log_id| {
            log_id.leader_id == vote.leader_id && vote.leader_id.node_id == replica.id
        });
        let committed = committed.ok_or(CatalogFailure::NotLeader { leader: None })?;
        self.confirm_leadership(replica, vote, membership.membership().get_joint_config())
            .await?;
        check_vote(replica, &vote)?;
        Ok(ReadIndex {
            index: committed.index,
            own_entry: Some(committed),
        })
    }

    fn take_connection(&mut self, replica: &Replica, host: CatalogHostId) -> Connection {
        self.connections
            .remove(&host)
            .unwrap_or_else(|| Connection::new(replica.dialer.clone(), host))
    }

    async fn confirm_leadership(
        &mut self,
        replica: &Replica,
        vote: Vote,
        voter_sets: &[BTreeSet<ReplicaId>],
    ) -> Result<(), RequestError> {
        let start = Instant::now();
        let hedge_time =
            start + (self.previous_duration * 2 + MIN_HEDGE_DELAY).min(MAX_HEDGE_DELAY);
        self.round_count += 1;
        let others: BTreeSet<_> = voter_sets
            .iter()
            .flatten()
            .copied()
            .filter(|&id| id != replica.id)
            .collect();
        let is_full_round = self.round_count.is_multiple_of(FULL_ROUND_INTERVAL);
        let (mut due, mut spare): (Vec<_>, Vec<_>) = others
            .into_iter()
            .partition(|id| is_full_round || self.preferred.contains(id));
        let mut confirmed = BTreeSet::from([replica.id]);
        let mut calls = FuturesUnordered::new();
        while !is_quorum(voter_sets, |id| confirmed.contains(id)) {
            for target in due.drain(..) {
                let mut connection = self.take_connection(replica, target.host);
                let message = RaftMessage::ConfirmLeader(vote);
                let request = replica.wrap_request(PeerRequest::Raft { target, message });
                calls.push(async move {
                    (
                        target,
                        connection.send_request::<()>(&request).await,
                        connection,
                    )
                });
            }
            let reply = if spare.is_empty() {
                calls.next().await
            } else {
                timeout_at(hedge_time, calls.next()).await.unwrap_or(None)
            };
            match reply {
                Some((target, Ok(()), connection)) => {
                    confirmed.insert(target);
                    self.connections.insert(target.host, connection);
                }
                None if spare.is_empty() => {
                    return Err(build_unavailable("no quorum confirmed the leader").into());
                }
                _ => due.append(&mut spare),
            }
        }
        (self.preferred, self.previous_duration) = (confirmed, start.elapsed());
        Ok(())
    }
}

/// Returns whether `is_counted` accepts a majority of every voter set.
pub fn is_quorum(
    voter_sets: &[BTreeSet<ReplicaId>],
    is_counted: impl Fn(&ReplicaId) -> bool,
) -> bool {
    let has_majority = |voters: &BTreeSet<ReplicaId>| {
        voters.iter().filter(|id| is_counted(id)).count() > voters.len() / 2
    };
    voter_sets.iter().all(has_majority)
}
