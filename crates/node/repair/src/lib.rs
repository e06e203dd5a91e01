//! Schedules a node's repairs: what to restore, when and from whom. `coravel-chain` runs them.

mod admission;
mod config;
#[cfg(test)]
mod fixtures;
mod metrics;
mod progress;
mod repairer;
mod selection;
mod suspects;
mod throttle;

pub use config::RepairConfig;
pub use repairer::{RepairError, Repairer};
