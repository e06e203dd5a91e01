//! The age of the continuous backup: the time since an archive last held every commit.
//!
//! Nothing here touches the archive's file system, so the age keeps growing while that is frozen.

use crate::internal::PeerRequest;
use crate::replica::Replica;
use coravel_catalog_raft::ReplicaError;
use coravel_runtime::Priority;
use coravel_types::CatalogHostId;
use futures::future::join_all;
use openraft::LogIdOptionExt;
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// An archive is stale when its age exceeds `archive.log_interval` by this much.
const STALE_MARGIN: Duration = Duration::from_secs(10);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// A time is `None` until this process has seen a current archive.
pub struct ArchiveState {
    /// The first log index that the archive lacks; `u64::MAX` without an archive.
    next_index: AtomicU64,
    local_time: Mutex<Option<Instant>>,
    peer_time: Mutex<Option<Instant>>,
    /// Why this replica's archive is no backup, even if it is current.
    defect: Mutex<Option<&'static str>>,
}

impl ArchiveState {
    pub fn new(has_archive: bool) -> Self {
        Self {
            next_index: AtomicU64::new(if has_archive { 0 } else { u64::MAX }),
            local_time: Mutex::default(),
            peer_time: Mutex::default(),
            defect: Mutex::default(),
        }
    }

    pub fn get_next_index(&self) -> u64 {
        self.next_index.load(Ordering::Relaxed)
    }

    pub(super) fn set_next_index(&self, index: u64) {
        self.next_index.store(index, Ordering::Relaxed);
    }

    /// Records that this replica's archive holds every entry that was applied at `time`.
    pub(super) fn set_local_time(&self, time: Instant) {
        *self.local_time.lock() = Some(time);
    }

    pub(super) fn set_defect(&self, defect: Option<&'static str>) {
        *self.defect.lock() = defect;
    }

    pub fn get_local_age(&self) -> Option<Duration> {
        self.local_time.lock().map(|time| time.elapsed())
    }

    /// Returns the age of the most recent archive of any replica.
    pub fn get_catalog_age(&self) -> Option<Duration> {
        let local_time = *self.local_time.lock();
        let time = local_time.max(*self.peer_time.lock());
        time.map(|time| time.elapsed())
    }
}

/// Polls the other replicas, sets the metrics, and logs a stale archive.
pub async fn track_backup_age(replica: Arc<Replica>) -> Result<(), ReplicaError> {
    let (config, metrics) = (&replica.config.archive, &replica.metrics);
    let start = Instant::now();
    let to_seconds = |age: Duration| age.as_secs() as i64;
    let mut warning_time: Option<Instant> = None;
    loop {
        sleep(POLL_INTERVAL).await;
        let hosts = replica.dialer.list_hosts().into_iter();
        let peers = hosts.filter(|&host| host != replica.id.host);
        join_all(peers.map(|host| poll_peer(&replica, host))).await;
        let catalog_age = replica.archive.get_catalog_age();
        metrics
            .backup_age_seconds
            .set(to_seconds(catalog_age.unwrap_or(start.elapsed())));
        let Some(directory) = &config.directory else {
            continue;
        };
        let age = replica.archive.get_local_age();
        let age = age.unwrap_or(start.elapsed());
        let next_index = replica.applied.borrow().next_index();
        let lag = next_index.saturating_sub(replica.archive.get_next_index());
        metrics.archive_age_seconds.set(to_seconds(age));
        metrics.archive_lag_entries.set(lag as i64);
        if age <= config.log_interval + STALE_MARGIN {
            if warning_time.take().is_some() {
                tracing::info!(?directory, "the catalog archive is current again");
            }
        } else if warning_time.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL) {
            warning_time = Some(Instant::now());
            let condition = replica.archive.defect.lock().unwrap_or("is stale");
            tracing::warn!(
                ?directory,
                age_seconds = age.as_secs(),
                lag_entries = lag,
                "the catalog archive {condition}"
            );
        }
    }
}

async fn poll_peer(replica: &Replica, host: CatalogHostId) {
    let request = replica.wrap_request(PeerRequest::GetArchiveAge);
    let request_time = Instant::now();
    let call = replica
        .dialer
        .call_host::<Option<u64>>(host, Priority::Foreground, &request);
    if let Ok(Ok((Some(age_ms), _))) = timeout(POLL_INTERVAL, call).await {
        let mut peer_time = replica.archive.peer_time.lock();
        *peer_time = peer_time.max(request_time.checked_sub(Duration::from_millis(age_ms)));
    }
}
