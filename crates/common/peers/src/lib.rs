//! What a process has observed of the storage nodes: speed and reachability.
//!
//! The table performs no I/O and reads no clock. Its contents guide scheduling and prove nothing,
//! so every entry expires.

mod speed;
mod table;

pub use speed::TransferSample;
pub use table::{PeerTable, Reachability};
