//! The client's tunables.

use crate::{ClientError, Result};
use coravel_types::{COLUMN_SIZE, MAX_COLUMN_COUNT, MAX_DATA_STRIPE_COUNT, MIN_COLUMN_COUNT};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use std::fmt::Debug;
use std::ops::RangeInclusive;
use std::time::Duration;

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClientConfig {
    /// The most object bytes in one segment.
    pub segment_size: usize,
    /// Object bytes per stripe; a multiple of 256.
    pub stripe_data_size: usize,
    /// The `removed_` fields are ignored, so that a file of release 0.2.0 still loads.
    #[serde(rename = "placement", skip_serializing)]
    pub removed_placement: IgnoredAny,
    #[serde(rename = "read_memory_bytes", skip_serializing)]
    pub removed_read_memory_bytes: IgnoredAny,
    #[serde(rename = "write_memory_bytes", skip_serializing)]
    pub removed_write_memory_bytes: IgnoredAny,
    #[serde(rename = "memory_timeout", skip_serializing)]
    pub removed_memory_timeout: IgnoredAny,
    /// Bounds the buffers of all reads and writes.
    pub memory_bytes: usize,
    pub manifest_cache_bytes: usize,
    /// A node that sends no frame for this long fails its transfers.
    #[serde(with = "humantime_serde")]
    pub silence_timeout: Duration,
    /// A transfer fails if its nodes stay connected but make no progress for this long.
    #[serde(with = "humantime_serde")]
    pub stall_timeout: Duration,
    #[serde(rename = "hedge", skip_serializing)]
    pub removed_hedge: IgnoredAny,
    #[serde(rename = "min_read_window_bytes", skip_serializing)]
    pub removed_min_read_window: IgnoredAny,
    #[serde(rename = "max_read_window_bytes", skip_serializing)]
    pub removed_max_read_window: IgnoredAny,
    pub audit: AuditConfig,
}

/// The scheduled check of sampled projections against their digests.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AuditConfig {
    #[serde(with = "humantime_serde")]
    pub interval: Duration,
    /// Segments whose six projections are read per interval. 0 turns the audit off.
    pub segment_count: u16,
}

impl Default for ClientConfig {
    fn default() -> Self {
        Self {
            segment_size: 16 * MIB,
            stripe_data_size: 256 * KIB,
            removed_placement: IgnoredAny,
            removed_read_memory_bytes: IgnoredAny,
            removed_write_memory_bytes: IgnoredAny,
            removed_memory_timeout: IgnoredAny,
            memory_bytes: 6144 * MIB,
            manifest_cache_bytes: 64 * MIB,
            silence_timeout: Duration::from_secs(3),
            stall_timeout: Duration::from_secs(20),
            removed_hedge: IgnoredAny,
            removed_min_read_window: IgnoredAny,
            removed_max_read_window: IgnoredAny,
            audit: AuditConfig::default(),
        }
    }
}

impl Default for AuditConfig {
    fn default() -> Self {
        Self {
            interval: Duration::from_secs(60),
            segment_count: 4,
        }
    }
}

impl ClientConfig {
    /// Returns an error that names the first key whose value is outside its limits.
    pub fn check_limits(&self) -> Result<()> {
        let stripe_size = self.stripe_data_size;
        let stripe_sizes = MIN_COLUMN_COUNT * COLUMN_SIZE..=(MAX_COLUMN_COUNT - 1) * COLUMN_SIZE;
        check_range("stripe_data_size", stripe_size, stripe_sizes)?;
        if !stripe_size.is_multiple_of(COLUMN_SIZE) {
            return Err(ClientError::InvalidConfig {
                key: "stripe_data_size",
                expected: format!("a multiple of {COLUMN_SIZE}"),
                value: stripe_size.to_string(),
            });
        }
        let segment_sizes = stripe_size..=stripe_size * MAX_DATA_STRIPE_COUNT;
        check_range("segment_size", self.segment_size, segment_sizes)?;
        check_range("memory_bytes", self.memory_bytes, 16 * MIB..=MIB * MIB)?;
        let durations = Duration::from_millis(1)..=Duration::from_secs(30 * 86_400);
        for (key, duration) in [
            ("silence_timeout", self.silence_timeout),
            ("stall_timeout", self.stall_timeout),
            ("audit.interval", self.audit.interval),
        ] {
            check_range(key, duration, durations.clone())?;
        }
        Ok(())
    }
}

fn check_range<T: PartialOrd + Debug>(
    key: &'static str,
    value: T,
    limits: RangeInclusive<T>,
) -> Result<()> {
    if limits.contains(&value) {
        Ok(())
    } else {
        Err(ClientError::InvalidConfig {
            key,
            expected: format!("in {limits:?}"),
            value: format!("{value:?}"),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_errors_name_the_key_and_value() {
        ClientConfig::default().check_limits().unwrap();
        for (stripe_data_size, expected_text) in [
            (100, "stripe_data_size must be in 2048..=524032, got 100"),
            (4097, "stripe_data_size must be a multiple of 256, got 4097"),
            (4096, "segment_size must be in 4096..=4194304, got 16777216"),
        ] {
            let config = ClientConfig {
                stripe_data_size,
                ..ClientConfig::default()
            };
            let message = config.check_limits().unwrap_err().to_string();
            assert!(message.contains(expected_text), "{message}");
        }
    }
}
