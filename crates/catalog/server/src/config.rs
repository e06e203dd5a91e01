//! The `[catalog]` section of a replica's configuration.

use coravel_catalog_controller::MonitorConfig;
use coravel_catalog_raft::ReplicaError;
use serde::{Deserialize, Serialize};
use std::{net::SocketAddr, path::PathBuf, time::Duration};

const MIN_ELECTION_TIMEOUT: Duration = Duration::from_millis(50);
const DEFAULT_LEASE_DURATION: Duration = Duration::from_secs(60);
const MIN_LEASE_DURATION: Duration = Duration::from_secs(2);
const MAX_LEASE_DURATION: Duration = Duration::from_hours(24);

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CatalogConfig {
    pub data_dir: PathBuf,
    pub listen_address: SocketAddr,
    #[serde(default)]
    pub replication: ReplicationConfig,
    #[serde(default)]
    pub storage: StorageConfig,
    #[serde(default)]
    pub archive: ArchiveConfig,
    #[serde(default)]
    pub monitor: MonitorConfig,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ReplicationConfig {
    /// The leader's silence that starts an election. Heartbeats are ten times as frequent.
    #[serde(with = "humantime_serde")]
    pub election_timeout: Duration,
    /// How long the catalog serves without a quorum of the nodes, and about how long a restore waits.
    /// A change takes effect at the next restore or restart of the whole catalog.
    #[serde(with = "humantime_serde", skip_serializing_if = "is_default_lease")]
    pub lease_duration: Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StorageConfig {
    /// The page cache of the state machine.
    pub cache_size_bytes: usize,
    /// How often the state machine is made durable. A restart replays the log from there.
    #[serde(with = "humantime_serde")]
    pub checkpoint_interval: Duration,
    /// Log kept behind the checkpoint, so that a replica that was down needs no snapshot.
    pub retained_log_bytes: u64,
    /// The size up to which the log grows for a replica that is catching up, or for the archive.
    pub max_log_bytes: u64,
    /// Free space kept for reads and deletions. By default 1 GiB, or less on a file system below 20 GiB.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reserved_bytes: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ArchiveConfig {
    /// Where snapshots and the log are archived. Nothing is archived without it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub directory: Option<PathBuf>,
    /// How often committed entries are archived: the most that a restore loses.
    #[serde(with = "humantime_serde")]
    pub log_interval: Duration,
    #[serde(with = "humantime_serde")]
    pub snapshot_interval: Duration,
    /// Snapshots kept, each with the log that follows it.
    pub snapshot_count: usize,
}

impl Default for ReplicationConfig {
    fn default() -> Self {
        Self {
            election_timeout: Duration::from_millis(500),
            lease_duration: DEFAULT_LEASE_DURATION,
        }
    }
}

impl Default for StorageConfig {
    fn default() -> Self {
        Self {
            cache_size_bytes: 1 << 30,
            checkpoint_interval: Duration::from_secs(2),
            retained_log_bytes: 64 << 20,
            max_log_bytes: 8 << 30,
            reserved_bytes: None,
        }
    }
}

impl Default for ArchiveConfig {
    fn default() -> Self {
        Self {
            directory: None,
            log_interval: Duration::from_secs(1),
            snapshot_interval: Duration::from_secs(24 * 60 * 60),
            snapshot_count: 2,
        }
    }
}

impl CatalogConfig {
    pub fn new(data_dir: PathBuf, listen_address: SocketAddr) -> Self {
        Self {
            data_dir,
            listen_address,
            replication: ReplicationConfig::default(),
            storage: StorageConfig::default(),
            archive: ArchiveConfig::default(),
            monitor: MonitorConfig::default(),
        }
    }

    pub(crate) fn validate_settings(&self) -> Result<(), ReplicaError> {
        let min_interval = Duration::from_millis(1);
        let Self {
            replication,
            storage,
            archive,
            ..
        } = self;
        let timeout = replication.election_timeout;
        check_minimum(
            "replication.election_timeout",
            timeout,
            MIN_ELECTION_TIMEOUT,
        )?;
        let lease_duration = replication.lease_duration;
        if !(MIN_LEASE_DURATION..=MAX_LEASE_DURATION).contains(&lease_duration) {
            let reason = format!(
                "replication.lease_duration is {lease_duration:?}, expected {MIN_LEASE_DURATION:?} \
                 to {MAX_LEASE_DURATION:?}"
            );
            return Err(ReplicaError::InvalidConfig { reason });
        }
        check_minimum(
            "storage.checkpoint_interval",
            storage.checkpoint_interval,
            min_interval,
        )?;
        check_minimum(
            "storage.max_log_bytes",
            storage.max_log_bytes,
            storage.retained_log_bytes,
        )?;
        check_minimum("archive.log_interval", archive.log_interval, min_interval)?;
        check_minimum(
            "archive.snapshot_interval",
            archive.snapshot_interval,
            archive.log_interval,
        )?;
        check_minimum("archive.snapshot_count", archive.snapshot_count, 1)
    }
}

/// Release 0.6.0 refuses the key, so a generated file has it only if it differs.
fn is_default_lease(duration: &Duration) -> bool {
    *duration == DEFAULT_LEASE_DURATION
}

fn check_minimum<T: PartialOrd + std::fmt::Debug>(
    key: &str,
    value: T,
    minimum: T,
) -> Result<(), ReplicaError> {
    if value >= minimum {
        return Ok(());
    }
    Err(ReplicaError::InvalidConfig {
        reason: format!("{key} is {value:?}, expected at least {minimum:?}"),
    })
}
