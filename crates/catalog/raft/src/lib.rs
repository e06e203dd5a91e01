//! What openraft needs from one replica, without a network: its types, its data directory, and the
//! rules by which a restarted replica may vote again and a state is trusted.

mod error;
pub mod restart;
pub mod storage;
pub mod types;
pub mod verdict;

pub use error::{PathContext, ReplicaError};
