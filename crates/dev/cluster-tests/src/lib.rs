//! Fault injection and history checking on clusters of real processes.
//!
//! [`TestCluster`] is the fixture of every test in `tests/`. [`history`] records what S3 clients
//! send and receive and checks it against the promises, and [`nemesis`] injects seeded faults
//! meanwhile.

mod cluster;
mod content;
pub mod disk;
pub mod history;
pub mod nemesis;
mod network;
mod objects;
mod release;
mod waiting;

pub use cluster::{BUCKET, SEGMENT_SIZE, STRIPE_SIZE, TestCluster, TestOptions};
pub use content::generate_content;
pub use network::{BlockedTraffic, Network};
pub use objects::Objects;
pub use release::Release;
pub use waiting::{WAIT_TIMEOUT, retry_until_ok, wait_until};
