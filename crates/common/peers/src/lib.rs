//! What a process has observed of the storage nodes: speed, latency and reachability.
//!
//! The table performs no I/O and reads no clock. Its contents guide scheduling and prove nothing,
//! so every entry expires.

mod latency;
mod speed;
mod table;

pub use latency::Latency;
pub use speed::TransferSample;
pub use table::{PeerTable, Reachability};

/// A peer that is avoided for its speed gives no samples, so it is measured again after this long.
const ESTIMATE_LIFETIME: std::time::Duration = std::time::Duration::from_secs(30);
