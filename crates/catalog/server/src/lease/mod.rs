//! The catalog's lease, and the fence that precedes it after a restore or a restart.
//!
//! `tracker` and `deadline` hold the rules. `leader` runs them, `streams` connects them to the
//! nodes, and `holder` checks requests and passes the lease between replicas. `restore_gate`
//! covers a backup that precedes the first fence.

mod deadline;
mod holder;
mod leader;
mod lost_heads;
#[cfg(test)]
mod model;
mod placement;
mod restore_gate;
mod signatures;
mod streams;
mod tracker;

pub use deadline::LeaseDeadline;
pub use holder::{build_transfer, follow_lease, is_lease_enforced, may_serve, wait_for_lease};
pub use leader::{LeaderLease, get_lease_status, maintain_lease, wait_until_settled};
pub use lost_heads::accept_lost_head;
pub use restore_gate::{is_gate_closed, wait_for_open_gate};
pub use streams::serve_head_stream;
