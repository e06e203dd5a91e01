//! Empties a corrupt data directory, once the other replicas can spare it.

use super::Quarantine;
use crate::internal::{Dialer, HostProbe, InternalRequest, PeerRequest};
use coravel_catalog_raft::ReplicaError;
use coravel_catalog_raft::restart::{Epoch, ProbeRound, find_leader, has_active_quorum};
use coravel_catalog_raft::storage::{DataDir, ReplicaRecord, run_blocking};
use coravel_catalog_state::StorageFault;
use coravel_runtime::Priority;
use futures::future::join_all;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

const PROBE_INTERVAL: Duration = Duration::from_millis(250);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// Waits until the other voters have a quorum and a leader, and so every committed command.
/// A replica in quarantine does not listen, so it never counts for another.
pub async fn wait_for_healthy_quorum(dialer: &Dialer, record: &ReplicaRecord, reason: &str) {
    let mut warning_time = Instant::now();
    loop {
        let round = probe_other_hosts(dialer, record).await;
        let epoch = record.promised_epoch;
        if has_active_quorum(&round, epoch) && find_leader(&round, epoch).is_some() {
            return;
        }
        if Instant::now() >= warning_time {
            warning_time += WARNING_INTERVAL;
            let hosts: Vec<_> = round.keys().map(|id| id.host.0).collect();
            tracing::error!(reason, answering_hosts = ?hosts, "the data directory is corrupt; its refill waits for a quorum of the other replicas");
        }
        sleep(PROBE_INTERVAL).await;
    }
}

async fn probe_other_hosts(dialer: &Dialer, record: &ReplicaRecord) -> ProbeRound {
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
        (probe.id.host == host).then_some((probe.id, probe.reply))
    };
    let mut hosts = dialer.list_hosts();
    hosts.retain(|&host| host != record.id.host);
    let replies = join_all(hosts.into_iter().map(probe_host)).await;
    replies.into_iter().flatten().collect()
}

/// The replica then joins as a learner under a new Raft ID (I14). The marker makes the next start
/// finish an interrupted removal.
pub async fn empty_directory(
    directory: DataDir,
    quarantine: Quarantine,
    reason: String,
) -> Result<(), ReplicaError> {
    tracing::error!(
        reason,
        "the data directory is corrupt; emptying it for a refill"
    );
    run_blocking(move || {
        quarantine.record_fault(StorageFault::Corrupt(reason));
        directory.remove_contents()?;
        quarantine.remove_corruption_markers();
        Ok::<_, ReplicaError>(())
    })
    .await
}
