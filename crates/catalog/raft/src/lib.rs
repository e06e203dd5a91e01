//! What openraft needs from one replica, without a network: its types, its data directory, and the
//! rule by which a restarted replica may vote again.

mod error;
pub mod restart;
pub mod storage;
pub mod types;

pub use error::{PathContext, ReplicaError};
