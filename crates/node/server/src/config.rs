//! The `[node]` configuration section.

use coravel_repair::RepairConfig;
use coravel_store::StoreConfig;
use coravel_types::HostAndPort;
use serde::de::{Error, IgnoredAny};
use serde::{Deserialize, Deserializer, Serialize};
use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::time::Duration;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// A directory on the node's own disk.
    pub data_dir: PathBuf,
    pub listen_address: SocketAddr,
    /// The `host:port` at which other processes reach the node. Default: `listen_address`.
    pub advertised_address: Option<HostAndPort>,
    /// The physical machine. Default: its host name.
    pub host: Option<String>,
    /// Limit on stored bytes, and the node's weight in placement. Default: the file system's size.
    pub capacity_bytes: Option<u64>,
    /// File system space that projections leave free.
    #[serde(default = "get_default_reserve_bytes")]
    pub reserve_bytes: u64,
    /// The `removed_` fields are ignored, so that a file of release 0.2.0 still loads.
    #[serde(default, rename = "max_io_threads", skip_serializing)]
    pub removed_max_io_threads: IgnoredAny,
    #[serde(default, rename = "max_concurrent_reads", skip_serializing)]
    pub removed_max_concurrent_reads: IgnoredAny,
    #[serde(default, rename = "max_concurrent_uploads", skip_serializing)]
    pub removed_max_concurrent_uploads: IgnoredAny,
    /// Bounds the buffers of uploads, and separately those of each priority's reads.
    #[serde(default = "get_default_transfer_memory_bytes")]
    pub transfer_memory_bytes: usize,
    /// How often the node looks for uploads that were never committed.
    #[serde(default = "get_default_sweep_interval", with = "humantime_serde")]
    pub sweep_interval: Duration,
    /// The time from the end of one background scrub to the start of the next.
    #[serde(default = "get_default_scrub_interval", with = "humantime_serde")]
    pub scrub_interval: Duration,
    /// The background scrub exceeds `scrub_bytes_per_second` to end within this time.
    #[serde(default = "get_default_max_scrub_duration", with = "humantime_serde")]
    pub max_scrub_duration: Duration,
    /// The least read rate of the background scrub.
    #[serde(default = "get_default_scrub_rate")]
    pub scrub_bytes_per_second: NonZeroU64,
    /// How long the node serves gateways without receiving the catalog's revocations.
    #[serde(
        default = "get_default_max_revocation_age",
        serialize_with = "humantime_serde::serialize",
        deserialize_with = "deserialize_max_revocation_age"
    )]
    pub max_revocation_age: Duration,
    #[serde(default)]
    pub repair: RepairConfig,
}

impl NodeConfig {
    /// Returns a configuration with the default of every other key.
    pub fn new(data_dir: PathBuf, listen_address: SocketAddr) -> Self {
        Self {
            data_dir,
            listen_address,
            advertised_address: None,
            host: None,
            capacity_bytes: None,
            reserve_bytes: get_default_reserve_bytes(),
            removed_max_io_threads: IgnoredAny,
            removed_max_concurrent_reads: IgnoredAny,
            removed_max_concurrent_uploads: IgnoredAny,
            transfer_memory_bytes: get_default_transfer_memory_bytes(),
            sweep_interval: get_default_sweep_interval(),
            scrub_interval: get_default_scrub_interval(),
            max_scrub_duration: get_default_max_scrub_duration(),
            scrub_bytes_per_second: get_default_scrub_rate(),
            max_revocation_age: get_default_max_revocation_age(),
            repair: RepairConfig::default(),
        }
    }
}

fn get_default_reserve_bytes() -> u64 {
    StoreConfig::DEFAULT_RESERVE_BYTES
}

fn get_default_transfer_memory_bytes() -> usize {
    1 << 30
}

fn get_default_sweep_interval() -> Duration {
    Duration::from_hours(24)
}

fn get_default_scrub_interval() -> Duration {
    Duration::from_hours(7 * 24)
}

fn get_default_max_scrub_duration() -> Duration {
    Duration::from_hours(21 * 24)
}

fn get_default_max_revocation_age() -> Duration {
    Duration::from_mins(10)
}

fn deserialize_max_revocation_age<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Duration, D::Error> {
    // A replica sends an update every second.
    const MIN_AGE: Duration = Duration::from_secs(3);
    let age = humantime_serde::deserialize(deserializer)?;
    if age < MIN_AGE {
        return Err(D::Error::custom(format!("expected at least {MIN_AGE:?}")));
    }
    Ok(age)
}

fn get_default_scrub_rate() -> NonZeroU64 {
    const { NonZeroU64::new(10_000_000).unwrap() }
}
