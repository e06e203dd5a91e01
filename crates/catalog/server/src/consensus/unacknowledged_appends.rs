//! Ends two waits of a probing replica with an append that it acknowledges to nobody.
//!
//! - No epoch starts without an entry that only a stalled follower has. The replica copies it.
//! - No fresh entry commits while voters await a snapshot, which needs this replica's state hash.
//!   The replica applies the committed entries of its own log.

use crate::internal::PeerRequest;
use crate::replica::Replica;
use coravel_catalog_raft::restart::{Phase, ProbeRound};
use coravel_catalog_raft::types::{LogId, TypeConfig, Vote};
use coravel_runtime::Priority;
use coravel_types::{CatalogHostId, CatalogIncarnation, tagged::Named};
use openraft::raft::AppendEntriesRequest;
use std::time::Duration;
use tokio::time::timeout;

type Append = AppendEntriesRequest<TypeConfig>;

const FETCH_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns a message that a leader could have sent to a replica whose log ends at `last_log_id`.
/// It reads no disk.
pub fn build_unacknowledged_append(
    replica: &Replica,
    incarnation: CatalogIncarnation,
    last_log_id: LogId,
) -> Option<Append> {
    // The caller's checkpoint may precede the first incarnation. It has then compared their logs.
    let incarnations = [replica.history.borrow().incarnation, Default::default()];
    if !replica.is_active() || !incarnations.contains(&incarnation) {
        return None;
    }
    // In this order, the view's leader has the applied entry.
    let applied = *replica.applied.borrow();
    let view = replica.get_view();
    if view.is_leader {
        return (applied?.leader_id <= view.vote.leader_id).then_some(Append {
            vote: view.vote,
            prev_log_id: applied,
            entries: Vec::new(),
            leader_commit: applied,
        });
    }
    if !replica.is_log_stalled() {
        return None;
    }
    let (entries, last_synced) = replica.log.read_cached_suffix(last_log_id)?;
    Some(Append {
        vote: Vote::new_committed(last_synced.leader_id.term, last_synced.leader_id.node_id),
        prev_log_id: Some(last_log_id),
        entries,
        leader_commit: None,
    })
}

/// Copies entries from one of `reporters` if no log of `round` has the required entry.
pub async fn copy_required_entries(
    replica: &Replica,
    round: &ProbeRound,
    reporters: &[CatalogHostId],
) {
    let required = replica.restart.borrow().get_required_log_id();
    if round.values().all(|reply| reply.last_log_id < required) {
        for &host in reporters {
            if round.keys().all(|id| id.host != host) {
                fetch_unacknowledged_append(replica, host).await;
            }
        }
    }
}

/// After a failure, the next probe round retries.
pub async fn fetch_unacknowledged_append(replica: &Replica, host: CatalogHostId) {
    let is_probing = replica.restart.borrow().get_phase() == Phase::Probing;
    let Some(last_log_id) = replica.log.get_last_log_id().filter(|_| is_probing) else {
        return;
    };
    let incarnation = replica.history.borrow().incarnation;
    let request = replica.wrap_request(PeerRequest::GetUnacknowledgedAppend {
        incarnation,
        last_log_id,
    });
    let call =
        replica
            .dialer
            .call_host::<Named<Option<Append>>>(host, Priority::Foreground, &request);
    let Ok(Ok((Named(Some(mut append)), _))) = timeout(FETCH_TIMEOUT, call).await else {
        return;
    };
    let (previous, is_empty) = (append.prev_log_id, append.entries.is_empty());
    // It must truncate nothing, and openraft takes the commit index even of a rejected append.
    let vote_if_applicable = replica.raft.with_raft_state(move |state| {
        let is_applicable = previous
            .is_some_and(|log_id| state.log_ids.get(log_id.index) == previous)
            && (is_empty || state.log_ids.last() == previous.as_ref());
        is_applicable.then_some(state.vote_ref().leader_id)
    });
    let Ok(Some(vote)) = vote_if_applicable.await else {
        return;
    };
    let (entry_count, commit) = (append.entries.len(), append.leader_commit);
    let is_copy = !is_empty && commit.is_none();
    let Some(leader) =
        replica
            .restart
            .borrow()
            .select_append_leader(append.vote.leader_id, vote, is_copy)
    else {
        return;
    };
    append.vote = Vote::new_committed(leader.term, leader.node_id);
    if let Ok(Ok(_)) = replica.raft.append_entries(append).await {
        tracing::info!(%host, entry_count, ?commit, "the replica stored an append without acknowledging it");
    }
}
