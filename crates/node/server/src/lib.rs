//! The storage node: serves, reconciles, collects and scrubs projections.
//!
//! [`run_node`] serves requests (`requests`) and runs one task for each of these jobs:
//! `registration`, `reconciler` (whose decisions are in `planner`), `checkpoint_writer`, `reporter`, `heads`,
//! `settlement`, `disk_monitor`, `collector`, `release`, `uncommitted` and `scrub`.
//! `docs/internals/node.md` describes them.

mod checkpoint;
mod checkpoint_writer;
mod collector;
mod config;
mod context;
mod disk_monitor;
mod erasure_sweeps;
mod error;
mod heads;
mod metrics;
mod migration;
mod missing_projections;
mod mount_check;
mod pending_repair;
mod planner;
mod reconciler;
mod registration;
mod release;
mod repair_deadline;
mod reporter;
mod requests;
mod safety_record;
mod scrub;
mod scrub_pacer;
mod service;
mod settlement;
mod sweep;
mod uncommitted;
mod uploads;

pub use config::NodeConfig;
pub use coravel_repair::RepairConfig;
pub use error::NodeRunError;
pub use registration::read_host_name;
pub use service::run_node;
