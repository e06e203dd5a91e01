//! A Coravel cluster of real processes on one machine.
//!
//! Every process is configured and secured as in production, through `coravel-deployment`.
//! `coravel dev`, `coravel demo`, `coravel bench` and the fault tests are built on [`DevCluster`].

mod cluster;
mod description;
mod error;
mod options;
mod ports;
mod priority;
mod process;
mod process_config;
mod provisioning;
mod startup;
mod temporary;
mod waiting;

pub use cluster::DevCluster;
pub use coravel_admin::{ConfigOverride, Role};
pub use description::{ClusterDescription, ProcessDescription, S3Access};
pub use error::DevClusterError;
pub use options::ClusterOptions;
pub use process::ResourceUsage;
