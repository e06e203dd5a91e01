//! Private repair: plans, masks and the helper chain.
//!
//! The target of a repair picks four helpers and asks the last one, which asks its predecessor,
//! and so on. Bytes stream back along the chain. Each helper adds its term and its masks, and the
//! masks cancel at the target, which learns its own projection and nothing else. One chain
//! carries a batch of segments, each with its own checks, masks, digest and outcome.
//!
//! Privacy depends on this crate alone. `coravel-repair` decides what to restore, when and from
//! whom, and every party checks those decisions here.

mod batch;
mod chain;
mod config;
mod failure;
#[cfg(test)]
mod fixtures;
mod helper;
mod helper_permits;
mod inbound;
mod keystream;
mod layout;
mod load;
mod map_waiter;
mod mask;
mod metrics;
mod outbound;
mod own_blocks;
mod plan;
mod rate_limiter;
mod stall_timer;
mod target;

pub use batch::{
    AdmissionCallback, AttributedFault, BatchError, BatchEvent, ItemOutcome, MAX_BATCH_ITEM_COUNT,
    MAX_BATCH_SIZE, ReceiveCallback, ReceivedRange, Source,
};
pub use chain::Chain;
pub use config::ChainConfig;
pub use failure::convert_store_error;
pub use map_waiter::MapWaiter;
pub use metrics::GaugeGuard;
pub use plan::{HELPER_COUNT, PlanError};
pub use rate_limiter::RateLimiter;
