//! Private repair: plans, masks and the helper chain.
//!
//! The target of a repair picks four helpers and asks the last one, which asks its predecessor,
//! and so on. Bytes stream back along the chain. Each helper adds its term and its masks, and the
//! masks cancel at the target, which learns its own projection and nothing else.

mod admission;
mod config;
mod failure;
#[cfg(test)]
mod fixtures;
mod helper;
mod helper_permits;
mod keystream;
mod link;
mod map_waiter;
mod mask;
mod metrics;
mod plan;
mod progress;
mod repairer;
mod selection;
mod suspects;
mod target;
mod throttle;

pub use config::RepairConfig;
pub use failure::convert_store_error;
pub use map_waiter::MapWaiter;
pub use mask::{MaskKeys, Masks};
pub use plan::{CertifiedPlan, PlanError};
pub use repairer::{RepairError, Repairer};
