//! Retires the files of a corrupt data directory, once the other replicas can refill it (I18).

use crate::error::{RequestError, build_unavailable};
use crate::internal::{Dialer, HostProbe, InternalRequest, PeerRequest};
use crate::replica::Replica;
use coravel_catalog_raft::ReplicaError;
use coravel_catalog_raft::restart::groups::has_host_majority;
use coravel_catalog_raft::restart::{Epoch, ProbeRound, find_leader, has_active_quorum};
use coravel_catalog_raft::storage::{DataDir, ReplicaRecord, run_blocking};
use coravel_catalog_raft::types::{ReplicaId, SnapshotMeta};
use coravel_runtime::Priority;
use coravel_types::{CatalogHostId, CatalogIncarnation};
use futures::future::join_all;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

const PROBE_INTERVAL: Duration = Duration::from_millis(250);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
/// A snapshot stores the export and the new state file, each at most as large as the old file. On a
/// file system with holes, the export shrinks while the new file grows.
pub const REFILL_SIZE_FACTOR: u64 = 2;

/// Waits until the other voters have a quorum, and a leader whose state hash is confirmed.
/// A replica that waits here does not listen, so it never counts for another. If `record`
/// names no group, `incarnation` excludes the replicas of other catalogs. Returns the leader's probe.
pub async fn wait_for_healthy_quorum(
    dialer: &Dialer,
    record: &ReplicaRecord,
    incarnation: Option<CatalogIncarnation>,
    reason: &str,
) -> HostProbe {
    let mut warning_time = Instant::now();
    loop {
        let mut probes = probe_other_hosts(dialer, record, incarnation).await;
        let round =
            ProbeRound::from_iter(probes.iter().map(|(&id, probe)| (id, probe.reply.clone())));
        let epoch = record.promised_epoch;
        if has_active_quorum(&round, epoch)
            && let Some(leader) = find_leader(&round, epoch)
        {
            // A directory without a group has never received an entry, and may not send this request.
            if record.group.is_none() || is_confirmed_leader(dialer, record, leader.host).await {
                return probes.remove(&leader).expect("the leader has answered");
            }
        }
        if Instant::now() >= warning_time {
            warning_time += WARNING_INTERVAL;
            let hosts: Vec<_> = round.keys().map(|id| id.host.0).collect();
            tracing::error!(reason, ?incarnation, answering_hosts = ?hosts, "the data directory is corrupt; its refill waits for a quorum of the other replicas of its catalog");
        }
        sleep(PROBE_INTERVAL).await;
    }
}

/// Returns whether `host` leads a quorum, and a majority of the voters has confirmed its state hash.
async fn is_confirmed_leader(dialer: &Dialer, record: &ReplicaRecord, host: CatalogHostId) -> bool {
    let (group, request) = (record.group, PeerRequest::GetReadIndex);
    let request = InternalRequest::Peer { group, request };
    let call = dialer.call_host::<u64>(host, Priority::Foreground, &request);
    matches!(timeout(PROBE_TIMEOUT, call).await, Ok(Ok(_)))
}

async fn probe_other_hosts(
    dialer: &Dialer,
    record: &ReplicaRecord,
    incarnation: Option<CatalogIncarnation>,
) -> BTreeMap<ReplicaId, HostProbe> {
    let request = &InternalRequest::Peer {
        group: record.group,
        request: PeerRequest::Probe {
            promise: Epoch::default(),
        },
    };
    let probe_host = async |host| {
        let call = dialer.call_host::<HostProbe>(host, Priority::Foreground, request);
        let (probe, _) = timeout(PROBE_TIMEOUT, call).await.ok()?.ok()?;
        dialer.add_addresses(&probe.addresses);
        if let Some(addresses) = &probe.voter_addresses {
            dialer.add_addresses(addresses);
        }
        let incarnations =
            incarnation.zip(probe.history.as_ref().map(|history| history.incarnation));
        let is_same_catalog = incarnations.is_none_or(|(own, other)| own == other);
        (probe.id.host == host && is_same_catalog).then_some((probe.id, probe))
    };
    let mut hosts = dialer.list_hosts();
    hosts.retain(|&host| host != record.id.host);
    let replies = join_all(hosts.into_iter().map(probe_host)).await;
    replies.into_iter().flatten().collect()
}

/// Returns whether a snapshot may not fit beside the retired files.
pub fn needs_retired_space(directory: &DataDir) -> Result<bool, ReplicaError> {
    let needed_bytes = directory.get_retired_state_size() * REFILL_SIZE_FACTOR;
    Ok(directory.measure_space()?.free_bytes < needed_bytes)
}

/// Deletes the retired files before the refill, once `leader` has shown that they are not the only
/// right copy (I18).
///
/// The restart rule admits its snapshot only after a quorum without this replica has committed a
/// fresh entry, so that quorum has every commit. `export` succeeds only if the leader has read every
/// row, and they have its state hash.
pub async fn free_retired_space(
    replica: &Replica,
    leader: CatalogHostId,
    meta: &SnapshotMeta,
    export: impl Future<Output = Result<(), RequestError>>,
) -> Result<(), RequestError> {
    let check_leader = async || {
        let voter_sets = meta.last_membership.membership().get_joint_config();
        if has_host_majority(voter_sets, replica.configured_addresses.len())
            && is_confirmed_leader(&replica.dialer, &replica.log.get_record(), leader).await
        {
            return Ok(());
        }
        let reason = "a snapshot does not fit beside the retired files, which stay until a majority of the hosts confirms the leader's state";
        tracing::error!(%leader, "{reason}");
        Err(build_unavailable(reason))
    };
    check_leader().await?;
    export.await?;
    check_leader().await?;
    tracing::warn!(%leader, "deleting the retired files to make space for the refill; the leader has exported a confirmed state");
    let directory = replica.directory.clone();
    Ok(run_blocking(move || directory.remove_retired_files()).await?)
}

/// Deletes the retired files once the replica is a voter again, and its state hash is confirmed.
pub async fn remove_retired_files(replica: Arc<Replica>) -> Result<(), ReplicaError> {
    while !replica.is_ready() {
        sleep(PROBE_INTERVAL).await;
    }
    let directory = replica.directory.clone();
    if let Err(error) = run_blocking(move || directory.remove_retired_files()).await {
        tracing::error!(%error, "cannot delete the files from before the refill");
    }
    std::future::pending().await
}
