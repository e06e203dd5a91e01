//! Asks the voters for their state hash at a commit index, and answers them.

use crate::internal::{Connection, Dialer, HostProbe, InternalRequest, PeerRequest};
use coravel_catalog_raft::restart::Epoch;
use coravel_catalog_raft::storage::LogStore;
use coravel_catalog_raft::types::{LogId, ReplicaId, StoredMembership};
use coravel_catalog_raft::verdict::{HashReply, HashVote, HashVotes, Verdict, classify_hash};
use coravel_catalog_state::{FaultLatch, StateHash, StateMachine, StorageFault};
use coravel_types::{CatalogHostId, CommitIndex};
use futures::{StreamExt, stream::FuturesUnordered};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::timeout;

/// How long a replica waits to apply the requested command before it answers `Behind`.
const APPLY_TIMEOUT: Duration = Duration::from_secs(1);
const REPLY_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns whether `state` has applied the command at `index` within `APPLY_TIMEOUT`.
pub(super) async fn wait_for_index(
    state: &StateMachine,
    mut applied: watch::Receiver<Option<LogId>>,
    index: CommitIndex,
) -> bool {
    let is_applied = || state.get_position().index >= index;
    drop(timeout(APPLY_TIMEOUT, applied.wait_for(|_| is_applied())).await);
    is_applied()
}

pub async fn answer_hash_request(
    state: &StateMachine,
    applied: watch::Receiver<Option<LogId>>,
    index: CommitIndex,
) -> HashReply {
    if !wait_for_index(state, applied, index).await {
        return HashReply::Behind;
    }
    let hash = state.find_state_hash(index);
    hash.map_or(HashReply::Forgotten, HashReply::Known)
}

#[derive(Clone)]
pub struct HashComparer {
    dialer: Dialer,
    log: LogStore,
    faults: FaultLatch,
    /// From `confirm_disk` until a majority next confirms the hash.
    is_disk_confirmed: Arc<AtomicBool>,
}

impl HashComparer {
    pub fn new(dialer: Dialer, log: LogStore, faults: FaultLatch) -> Self {
        Self {
            dialer,
            log,
            faults,
            is_disk_confirmed: Arc::default(),
        }
    }

    /// Takes an administrator's assertion that this replica's state is right.
    pub fn confirm_disk(&self) {
        self.is_disk_confirmed.store(true, Relaxed);
    }

    /// Returns whether a state with `verdict` may replace another replica's. The copy gets a vote,
    /// so an unconfirmed one could turn a wrong minority into a majority.
    pub fn permits_snapshot(&self, verdict: Verdict) -> bool {
        verdict == Verdict::Confirmed
            || (verdict == Verdict::Unconfirmed && self.is_disk_confirmed.load(Relaxed))
    }

    /// Compares this replica's `hash` at `index` with those of the voters of `membership`. The
    /// verdict `Outvoted` is recorded as a fault, which stops the replica.
    pub async fn compare_hash(
        &self,
        (index, hash): (CommitIndex, StateHash),
        membership: &StoredMembership,
    ) -> Verdict {
        let own_id = self.log.get_record().id;
        let mut hosts: BTreeSet<_> = membership.voter_ids().map(|id| id.host).collect();
        hosts.remove(&own_id.host);
        let call_host = |host| timeout(REPLY_TIMEOUT, self.fetch_vote(host, index));
        let mut calls: FuturesUnordered<_> = hosts.into_iter().map(call_host).collect();
        let is_active = true;
        let mut votes = HashVotes::from([(own_id, HashVote { hash, is_active })]);
        let verdict = loop {
            let verdict = classify_hash(hash, &votes, membership.membership().get_joint_config());
            if matches!(verdict, Verdict::Confirmed | Verdict::Outvoted) {
                break verdict;
            }
            match calls.next().await {
                Some(result) => votes.extend(result.ok().flatten()),
                None => break verdict,
            }
        };
        let describe_votes = || {
            let hashes: Vec<_> = votes
                .iter()
                .map(|(id, vote)| (id.host.0, vote.hash))
                .collect();
            format!(
                "the state hash at commit index {index} is {hash:?}, but the hosts have {hashes:?}"
            )
        };
        match verdict {
            Verdict::Confirmed => self.is_disk_confirmed.store(false, Relaxed),
            Verdict::Outvoted => {
                self.faults
                    .record_fault(StorageFault::Corrupt(describe_votes()));
            }
            Verdict::Disputed => {
                let reason = describe_votes();
                tracing::error!(
                    reason,
                    "no majority of the voters has one state hash; not answering"
                );
            }
            Verdict::Unconfirmed => {}
        }
        verdict
    }

    /// The probe, on the same stream, tells a host's voter from the learner that replaces it.
    async fn fetch_vote(
        &self,
        host: CatalogHostId,
        index: CommitIndex,
    ) -> Option<(ReplicaId, HashVote)> {
        let group = self.log.get_record().group;
        let promise = Epoch::default();
        let [probe_request, hash_request] = [
            PeerRequest::Probe { promise },
            PeerRequest::GetStateHash { index },
        ]
        .map(|request| InternalRequest::Peer { group, request });
        let mut connection = Connection::new(self.dialer.clone(), host);
        let probe: HostProbe = connection.send_request(&probe_request).await.ok()?;
        let HashReply::Known(hash) = connection.send_request(&hash_request).await.ok()? else {
            return None;
        };
        let is_active = probe.reply.is_active;
        (probe.id.host == host).then_some((probe.id, HashVote { hash, is_active }))
    }
}
