//! Checkpoints the state machine, and purges the log behind the checkpoint.

use super::{membership::list_replicas, network::SnapshotCounter};
use crate::integrity::Quarantine;
use crate::internal::{HostProbe, PeerRequest};
use crate::replica::Replica;
use coravel_catalog_raft::ReplicaError;
use coravel_catalog_state::Durability;
use coravel_runtime::{Priority, run_blocking};
use futures::future::join_all;
use openraft::LogIdOptionExt;
use openraft::async_runtime::watch::WatchReceiver;
use std::collections::BTreeMap;
use std::sync::Arc;
use tokio::time::{sleep, timeout};

/// The retained log takes at most the size of the file system divided by this.
const MAX_RETAINED_LOG_DIVISOR: u64 = 16;

/// Returns once everything applied before the call is durable, or Raft has stopped. It then records
/// the last entry outside the state file, whose damage must not hide a lost commit (I18).
pub async fn write_checkpoint(replica: &Replica) {
    let commit = replica.get_last_commit();
    let applied = replica.raft.metrics().borrow_watched().last_applied;
    let mut progress = replica.raft.watch_snapshot_progress();
    // A trigger is ignored while an earlier checkpoint is in progress.
    while progress.get() < applied {
        if replica.raft.trigger().snapshot().await.is_err() || progress.changed().await.is_err() {
            return;
        }
    }
    let quarantine = Quarantine::for_replica(&replica.config.data_dir, replica.id);
    let record_commit = move || {
        if quarantine.find_last_commit() != Some(commit) {
            quarantine.record_last_commit(commit, Durability::Immediate);
        }
    };
    drop(run_blocking(record_commit).await);
}

pub async fn run_compaction(
    replica: Arc<Replica>,
    snapshots: Arc<SnapshotCounter>,
) -> Result<(), ReplicaError> {
    let config = &replica.config.storage;
    let disk_size_bytes = replica.directory.measure_space()?.size_bytes;
    let max_retained_bytes = disk_size_bytes / MAX_RETAINED_LOG_DIVISOR;
    // Probes tell the directories of two catalogs apart by the incarnation in the state file.
    if !replica.is_started() {
        drop(
            replica
                .applied
                .clone()
                .wait_for(|_| replica.is_started())
                .await,
        );
        let index = replica.applied.borrow().map(|log_id| log_id.index);
        let metrics = replica.raft.wait(None);
        drop(
            metrics
                .applied_index_at_least(index, "the first incarnation")
                .await,
        );
        write_checkpoint(&replica).await;
    }
    let mut is_refilling = false;
    loop {
        // The jitter keeps a quorum from flushing at the same time.
        let interval = config
            .checkpoint_interval
            .mul_f32(rand::random_range(0.75..1.0));
        // A purge may wait for a silent replica, which must not delay the checkpoint.
        let ((), result) = tokio::join!(
            sleep(interval),
            purge_log(&replica, &snapshots, max_retained_bytes, &mut is_refilling)
        );
        result?;
        write_checkpoint(&replica).await;
    }
}

/// Returns half of the space above the reserve that is free or holds the log. Commands are refused
/// before the free space reaches the reserve, so a log that may take all of it is never purged.
fn compute_log_allowance(log_bytes: u64, free_bytes: u64, reserved_bytes: u64) -> u64 {
    (log_bytes + free_bytes).saturating_sub(reserved_bytes) / 2
}

/// `is_refilling` holds from a snapshot transfer until its receiver is within `max_log_bytes` of the
/// end of the log. Only the free space limits the log then, or the receiver would need another snapshot.
async fn purge_log(
    replica: &Replica,
    snapshots: &SnapshotCounter,
    max_retained_bytes: u64,
    is_refilling: &mut bool,
) -> Result<(), ReplicaError> {
    let retained_bytes = max_retained_bytes.min(replica.config.storage.retained_log_bytes);
    let max_log_bytes = replica.config.storage.max_log_bytes;
    let free_bytes = replica.directory.measure_space()?.free_bytes;
    let reserved_bytes = replica.disk_space.get_local_report().reserved_bytes;
    let inspection = replica.log.inspect_files(move |files| {
        let max_bytes =
            compute_log_allowance(files.get_size(), free_bytes, reserved_bytes).max(retained_bytes);
        (
            files.get_size(),
            files.find_suffix_start(max_bytes),
            files.find_suffix_start(max_bytes.min(max_log_bytes)),
            files.find_suffix_start(max_retained_bytes),
            files.find_suffix_start(retained_bytes),
        )
    });
    let (size_bytes, min_refill_start, min_start, min_retained_start, mut start) =
        inspection.await?;
    replica.metrics.log_bytes.set(size_bytes as i64);
    let purged = replica.raft.metrics().borrow_watched().purged;
    if start > min_start.max(purged.next_index()) && !replica.disk_space.is_low() {
        start = start.min(fetch_min_next_index(replica).await.max(min_retained_start));
    }
    let replica_index = find_first_needed_index(replica, snapshots);
    *is_refilling = snapshots.has_transfers() || (*is_refilling && replica_index < min_start);
    let mut start = start.min(replica_index);
    if !replica.disk_space.is_low() {
        start = start.min(replica.archive.get_next_index());
    }
    start = start.max(min_start);
    if *is_refilling {
        start = start.min(replica_index.max(min_refill_start));
    }
    if let Some(last_purged_index) = start.checked_sub(1) {
        // openraft limits the purge to the checkpoint.
        let _ = replica.raft.trigger().purge_log(last_purged_index).await;
    }
    Ok(())
}

/// Returns the first index that some active replica lacks, or that some voter has not applied. A
/// silent voter counts as empty. A follower keeps the log from there, because it may lead next: if
/// two replicas need a snapshot and a third fails, no majority confirms that snapshot's state hash.
/// A rollback can make any replica the second.
async fn fetch_min_next_index(replica: &Replica) -> u64 {
    let promise = Default::default();
    let request = &replica.wrap_request(PeerRequest::Probe { promise });
    let hosts = replica.dialer.list_hosts().into_iter();
    let calls = hosts.filter(|&host| host != replica.id.host).map(|host| {
        let call = replica
            .dialer
            .call_host::<HostProbe>(host, Priority::Foreground, request);
        timeout(replica.config.replication.election_timeout, call)
    });
    let replies = join_all(calls).await.into_iter().flatten().flatten();
    let probes = Vec::from_iter(replies.map(|(probe, _)| probe));
    // A log may end with entries that a leader replaces, so the applied index counts.
    let get_index = |probe: &HostProbe| match &probe.history {
        Some(history) => history.last_index,
        None => probe.reply.last_log_id.index().unwrap_or(0),
    };
    let mut indexes = BTreeMap::from_iter(probes.iter().map(|probe| (probe.id, get_index(probe))));
    indexes.insert(replica.id, u64::MAX);
    let membership = replica.get_view().membership;
    let voter_ids = membership.voter_ids();
    let active_replies = probes
        .iter()
        .map(|probe| &probe.reply)
        .filter(|reply| reply.is_active);
    active_replies
        .map(|reply| reply.last_log_id.next_index())
        .chain(voter_ids.map(|id| indexes.get(&id).copied().unwrap_or(0)))
        .fold(u64::MAX, u64::min)
}

/// A replica that receives a snapshot needs the log from the start of the transfer. Without it, a
/// large snapshot would be followed by another, indefinitely.
fn find_first_needed_index(replica: &Replica, snapshots: &SnapshotCounter) -> u64 {
    if replica.disk_space.is_low() {
        return u64::MAX;
    }
    if snapshots.has_transfers() {
        return 0;
    }
    let members = list_replicas(replica)
        .into_values()
        .filter(|member| member.is_up);
    members
        .map(|member| member.next_index)
        .fold(u64::MAX, u64::min)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn log_leaves_half_of_the_space_above_the_reserve() {
        for log_bytes in [0, 20, 46] {
            assert_eq!(compute_log_allowance(log_bytes, 62 - log_bytes, 16), 23);
        }
        assert_eq!(compute_log_allowance(4, 8, 16), 0);
    }
}
