//! The `[node.repair]` configuration section.

use coravel_chain::ChainConfig;
use serde::{Deserialize, Serialize};
use std::num::{NonZeroU32, NonZeroU64};
use std::time::Duration;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RepairConfig {
    /// Repairs that this node runs at once as the target, at background priority.
    pub max_in_flight: NonZeroU32,
    /// Shared equally by `max_in_flight` repairs as the receive window of their links.
    pub max_in_flight_bytes: u64,
    /// Repairs that this node serves at once as a helper, per priority. It answers "busy" to more.
    pub max_helper_streams: NonZeroU32,
    /// Limit on the bytes that this node sends for other nodes' repairs. 0 means no limit.
    pub max_helper_bytes_per_second: u64,
    /// Up to this rate, repairs run at foreground priority, so that reads cannot starve them.
    pub min_bytes_per_second: NonZeroU64,
    /// Limit on restored bytes, except for segments with only four projections. 0 means no limit.
    pub max_bytes_per_second: u64,
    /// Above `min_bytes_per_second`, repair slows down while foreground reads see more queueing
    /// delay than this. 0 turns that off.
    #[serde(with = "humantime_serde")]
    pub target_read_delay: Duration,
    /// A party that sends no frame, keepalives included, for this long counts as paused.
    #[serde(with = "humantime_serde")]
    pub silence_timeout: Duration,
    /// A helper that sends keepalives but no data for this long fails the attempt.
    #[serde(with = "humantime_serde")]
    pub stall_timeout: Duration,
}

impl Default for RepairConfig {
    fn default() -> Self {
        Self {
            max_in_flight: const { NonZeroU32::new(32).unwrap() },
            max_in_flight_bytes: 16 << 20,
            max_helper_streams: const { NonZeroU32::new(512).unwrap() },
            max_helper_bytes_per_second: 0,
            // 500 TB in 24 hours is 35 MB/s on each of 166 nodes.
            min_bytes_per_second: const { NonZeroU64::new(40_000_000).unwrap() },
            max_bytes_per_second: 0,
            target_read_delay: Duration::from_millis(3),
            silence_timeout: Duration::from_secs(1),
            stall_timeout: Duration::from_secs(20),
        }
    }
}

impl RepairConfig {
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
