//! The chain's part of the `[node.repair]` configuration section, which documents each field.

use std::num::NonZeroU64;
use std::time::Duration;

#[derive(Clone, Debug)]
pub struct ChainConfig {
    /// The receive window of this target's links. Its helpers use it too, within their memory.
    pub window_size: u32,
    pub max_helper_streams: usize,
    pub max_helper_bytes_per_second: Option<NonZeroU64>,
    pub silence_timeout: Duration,
    pub stall_timeout: Duration,
}
