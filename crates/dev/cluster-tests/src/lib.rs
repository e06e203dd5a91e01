//! Fault injection and history checking on clusters of real processes.
//!
//! [`TestCluster`] is the fixture of every test in `tests/`. [`history`] records what S3 clients
//! send and receive and checks it against the promises, and [`nemesis`] injects seeded faults
//! meanwhile.

mod cluster;
pub mod disk;
pub mod nemesis;
mod network;
mod objects;
mod release;
mod stall_probe;

pub use cluster::{BUCKET, TestCluster, TestOptions};
pub use coravel_history::{
    self as history, SEGMENT_SIZE, STRIPE_SIZE, WAIT_TIMEOUT, generate_content, retry_until_ok,
    wait_until,
};
pub use network::{BlockedTraffic, Network};
pub use objects::Objects;
pub use release::ReleaseVersion;
pub use stall_probe::{RequestThreads, StallProbe, is_order_refusal};
