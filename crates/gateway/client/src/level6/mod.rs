//! The order and the dates of mutations until `upgrade finalize`, as release 0.6.0 assigns them.
//!
//! The gateway estimates a mutation's position and date, and the catalog corrects the estimates.
//! From feature level 7 the catalog refuses such a mutation with `StaleTicket`, and the caller
//! continues with a ticket. A release that does not run at level 6 needs nothing in this module.

mod mutation;
mod ordering;
mod positions;
mod slow_clock;
mod version;

pub(crate) use version::{EstimatedOrdering, TransferEstimator};

#[derive(Default)]
pub(crate) struct EstimatorState {
    positions: positions::PositionHistory,
    slow_clock_check: slow_clock::SlowClockCheck,
}
