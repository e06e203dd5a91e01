//! The `[node.repair]` configuration section.

use coravel_chain::ChainConfig;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use std::num::{NonZeroU32, NonZeroU64};
use std::time::Duration;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RepairConfig {
    /// Batches that this node runs at once as the target.
    pub max_in_flight: NonZeroU32,
    /// Limit on the projection bytes that those batches hold, from their first message to their commit.
    pub max_buffer_bytes: u64,
    /// Shared equally by `max_in_flight` batches as the receive window of their links.
    pub max_in_flight_bytes: u64,
    /// Batches that this node serves at once as a helper, per priority. It answers "busy" to more.
    pub max_helper_streams: NonZeroU32,
    /// Limit on the bytes that this node sends for other nodes' repairs. 0 means no limit.
    pub max_helper_bytes_per_second: u64,
    /// Limit on restored bytes, except for segments with only four projections. 0 means no limit.
    pub max_bytes_per_second: u64,
    /// A party that sends no frame, keepalives included, for this long counts as paused.
    #[serde(with = "humantime_serde")]
    pub silence_timeout: Duration,
    /// A helper that sends keepalives but no data for this long fails the attempt.
    #[serde(with = "humantime_serde")]
    pub stall_timeout: Duration,
    /// Has no effect. A file of release 0.2 may have it.
    #[serde(skip_serializing)]
    pub min_bytes_per_second: Option<IgnoredAny>,
    /// Has no effect. A file of release 0.2 may have it.
    #[serde(skip_serializing)]
    pub target_read_delay: Option<IgnoredAny>,
}

impl Default for RepairConfig {
    fn default() -> Self {
        Self {
            max_in_flight: const { NonZeroU32::new(16).unwrap() },
            max_buffer_bytes: 128 << 20,
            max_in_flight_bytes: 48 << 20,
            max_helper_streams: const { NonZeroU32::new(512).unwrap() },
            max_helper_bytes_per_second: 0,
            max_bytes_per_second: 0,
            silence_timeout: Duration::from_secs(1),
            stall_timeout: Duration::from_secs(20),
            min_bytes_per_second: None,
            target_read_delay: None,
        }
    }
}

impl RepairConfig {
    pub(crate) fn warn_about_obsolete_keys(&self) {
        for (key, value) in [
            ("min_bytes_per_second", self.min_bytes_per_second),
            ("target_read_delay", self.target_read_delay),
        ] {
            if value.is_some() {
                tracing::warn!("node.repair.{key} has no effect, and can be removed");
            }
        }
    }

    pub fn to_chain_config(&self) -> ChainConfig {
        let window_size = self.max_in_flight_bytes / u64::from(self.max_in_flight.get());
        ChainConfig {
            window_size: u32::try_from(window_size).unwrap_or(u32::MAX),
            max_helper_streams: self.max_helper_streams.get() as usize,
            max_helper_bytes_per_second: NonZeroU64::new(self.max_helper_bytes_per_second),
            silence_timeout: self.silence_timeout,
            stall_timeout: self.stall_timeout,
        }
    }
}
