//! Asks the other voters for their state hash at a commit index, and answers them.

use super::verdict::{HashReply, Verdict, is_conclusive, judge_hash};
use crate::internal::{Dialer, InternalRequest, PeerRequest};
use coravel_catalog_raft::storage::LogStore;
use coravel_catalog_raft::types::{LogId, StoredMembership};
use coravel_catalog_state::{FaultLatch, StateHash, StateMachine, StorageFault};
use coravel_runtime::Priority;
use coravel_types::CommitIndex;
use futures::{StreamExt, stream::FuturesUnordered};
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::timeout;

/// How long a replica waits to apply the requested command before it answers `Behind`.
const APPLY_TIMEOUT: Duration = Duration::from_secs(1);
const REPLY_TIMEOUT: Duration = Duration::from_secs(2);

pub async fn answer_hash_request(
    state: &StateMachine,
    mut applied: watch::Receiver<Option<LogId>>,
    index: CommitIndex,
) -> HashReply {
    let is_applied = || state.get_position().index >= index;
    drop(timeout(APPLY_TIMEOUT, applied.wait_for(|_| is_applied())).await);
    if !is_applied() {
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
}

impl HashComparer {
    pub fn new(dialer: Dialer, log: LogStore, faults: FaultLatch) -> Self {
        Self {
            dialer,
            log,
            faults,
        }
    }

    /// Compares this replica's `hash` at `index` with those of the voters of `membership`. The
    /// verdict `Outvoted` is recorded as a fault, which stops the replica.
    pub async fn compare_hash(
        &self,
        (index, hash): (CommitIndex, StateHash),
        membership: &StoredMembership,
    ) -> Verdict {
        let record = self.log.get_record();
        let request = &InternalRequest::Peer {
            group: record.group,
            request: PeerRequest::GetStateHash { index },
        };
        let mut peers: BTreeSet<_> = membership.voter_ids().map(|id| id.host).collect();
        peers.remove(&record.id.host);
        let call_peer = |&host| {
            let call = self.dialer.call_host(host, Priority::Foreground, request);
            timeout(REPLY_TIMEOUT, call)
        };
        let mut calls: FuturesUnordered<_> = peers.iter().map(call_peer).collect();
        let mut replies = Vec::new();
        while !is_conclusive(hash, &replies, peers.len())
            && let Some(result) = calls.next().await
        {
            if let Ok(Ok((reply, _))) = result {
                replies.push(reply);
            }
        }
        let verdict = judge_hash(hash, &replies, peers.len());
        if verdict == Verdict::Outvoted {
            self.faults.record_fault(StorageFault::Corrupt(format!(
                "the state hash at commit index {index} is {hash:?}, but the other voters have {replies:?}"
            )));
        } else if (replies.iter())
            .any(|reply| matches!(reply, HashReply::Known(other) if *other != hash))
        {
            tracing::warn!(%index, ?hash, ?replies, ?verdict, "the voters' state hashes differ");
        }
        verdict
    }
}
