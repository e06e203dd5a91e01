//! Schedules a node's repairs: what to restore, when and from whom. `coravel-chain` runs them.
//!
//! [`scheduler`] makes every decision, without I/O. [`Repairer`] carries them out.

mod batch_task;
mod config;
mod metrics;
mod repairer;
pub mod scheduler;
mod stripe_io;
mod stripe_repair;
mod stripe_search;
mod verification;

pub use config::RepairConfig;
pub use repairer::{RepairHandle, RepairHost, Repairer};
