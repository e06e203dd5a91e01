//! Refuses new data before the replicas' disks are full, so that reads and deletions continue.
//!
//! A read needs a leader, and a leader needs a quorum that can append to its log.

use crate::internal::PeerRequest;
use crate::replica::Replica;
use coravel_catalog_raft::ReplicaError;
use coravel_catalog_raft::storage::FileSystemSpace;
use coravel_protocol::command::{Command, Operation, Refusal};
use coravel_runtime::Priority;
use futures::future::join_all;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::{sleep, timeout};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const MAX_DEFAULT_RESERVED_BYTES: u64 = 1 << 30;
/// On a smaller file system, the default reserve is its size divided by this.
const DEFAULT_RESERVE_DIVISOR: u64 = 20;

#[derive(Default)]
pub struct DiskSpace {
    /// Whether this replica's free space is below its reserve.
    is_low: AtomicBool,
    /// Whether every quorum of reachable voters includes one that is low.
    is_quorum_low: AtomicBool,
}

impl DiskSpace {
    pub fn is_low(&self) -> bool {
        self.is_low.load(Relaxed)
    }

    pub fn is_quorum_low(&self) -> bool {
        self.is_quorum_low.load(Relaxed)
    }

    /// Settings stay writable, because deleting an access key writes one.
    pub fn check_command(&self, command: &Command) -> Result<(), Refusal> {
        let adds_data = matches!(command, Command::Mutate(mutation) if matches!(
            mutation.operation,
            Operation::CreateBucket { .. }
                | Operation::PutObject { .. }
                | Operation::SetTags { .. }
                | Operation::CreateUpload { .. }
                | Operation::PutPart { .. }
        ));
        if adds_data && self.is_quorum_low() {
            return Err(Refusal::CatalogFull);
        }
        Ok(())
    }
}

pub async fn watch_disk_space(replica: Arc<Replica>) -> Result<(), ReplicaError> {
    loop {
        measure_local_disk(&replica);
        let is_quorum_low = poll_voters(&replica).await;
        (replica.disk_space.is_quorum_low).store(is_quorum_low, Relaxed);
        replica.metrics.is_full.set(is_quorum_low.into());
        sleep(CHECK_INTERVAL).await;
    }
}

fn measure_local_disk(replica: &Replica) {
    let path = &replica.config.data_dir;
    let Ok(FileSystemSpace {
        free_bytes,
        size_bytes,
    }) = replica.directory.measure_space()
    else {
        return;
    };
    replica.metrics.disk_free_bytes.set(free_bytes as i64);
    replica.metrics.disk_size_bytes.set(size_bytes as i64);
    let default_bytes = MAX_DEFAULT_RESERVED_BYTES.min(size_bytes / DEFAULT_RESERVE_DIVISOR);
    let reserved_bytes = (replica.config.storage.reserved_bytes).unwrap_or(default_bytes);
    let is_low = free_bytes < reserved_bytes;
    if !replica.disk_space.is_low.swap(is_low, Relaxed) && is_low {
        tracing::warn!(
            ?path,
            free_bytes,
            reserved_bytes,
            "the catalog's disk is almost full"
        );
    }
}

/// Every replica polls, so that a new leader knows the result at once.
async fn poll_voters(replica: &Replica) -> bool {
    let membership = replica.get_view().membership;
    let hosts: BTreeSet<_> = membership.voter_ids().map(|id| id.host).collect();
    let request = &replica.wrap_request(PeerRequest::IsDiskLow);
    let poll_host = async |&host| {
        if host == replica.id.host {
            return Some(replica.disk_space.is_low());
        }
        let call = replica
            .dialer
            .call_host(host, Priority::Foreground, request);
        Some(timeout(CHECK_INTERVAL, call).await.ok()?.ok()?.0)
    };
    let replies = join_all(hosts.iter().map(poll_host)).await;
    let spacious_count = replies
        .iter()
        .filter(|reply| **reply == Some(false))
        .count();
    replies.contains(&Some(true)) && spacious_count <= hosts.len() / 2
}
