//! One replica's lease, without I/O or clocks.

use minicbor::{Decode, Encode};
use std::time::{Duration, Instant};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LeaseDeadline {
    /// The restart rule's epoch in which the lease was granted. It is void in any other.
    restart_epoch: u32,
    deadline: Option<Instant>,
    /// The restart epoch and the revision of the epoch record under which the leader found a lost
    /// head. The replica refuses requests until either changes. Without a record the revision is 0.
    lost_revision: Option<(u32, u64)>,
    /// See `restore_gate`. It is never reset.
    pub is_gate_open: bool,
}

/// A `LeaseDeadline` on its way to another replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct LeaseTransfer {
    #[n(0)]
    restart_epoch: u32,
    #[n(1)]
    remaining_ms: u64,
    #[n(2)]
    lost_revision: Option<(u32, u64)>,
    /// Release 0.7.0 omits it.
    #[cbor(n(3), default)]
    is_gate_open: bool,
}

impl LeaseDeadline {
    /// Returns whether the replica has a lease or needs none. `get_record` returns the revision of its
    /// epoch record and whether that requires a lease; it is not called in ordinary operation.
    pub fn may_serve(
        &self,
        restart_epoch: u32,
        now: Instant,
        get_record: impl FnOnce() -> (u64, bool),
    ) -> bool {
        let is_valid = self.restart_epoch == restart_epoch && self.deadline > Some(now);
        if is_valid && self.lost_revision.is_none() {
            return true;
        }
        let (revision, is_enforced) = get_record();
        self.lost_revision < Some((restart_epoch, revision)) && (is_valid || !is_enforced)
    }

    pub fn get_remaining_time(&self, now: Instant) -> Duration {
        self.deadline
            .map_or(Duration::ZERO, |deadline| deadline - now)
    }

    pub fn extend_deadline(&mut self, restart_epoch: u32, deadline: Instant) {
        (self.restart_epoch, self.deadline) =
            (self.restart_epoch, self.deadline).max((restart_epoch, Some(deadline)));
    }

    pub fn record_lost_head(&mut self, restart_epoch: u32, revision: u64) {
        self.lost_revision = self.lost_revision.max(Some((restart_epoch, revision)));
    }

    pub fn build_transfer(&self, now: Instant) -> LeaseTransfer {
        LeaseTransfer {
            restart_epoch: self.restart_epoch,
            remaining_ms: self.get_remaining_time(now).as_millis() as u64,
            lost_revision: self.lost_revision,
            is_gate_open: self.is_gate_open,
        }
    }

    /// The remainder counts from `requested_at`, so a delayed reply does not prolong the lease.
    pub fn handle_transfer(&mut self, transfer: LeaseTransfer, requested_at: Instant) {
        self.lost_revision = self.lost_revision.max(transfer.lost_revision);
        self.is_gate_open |= transfer.is_gate_open;
        if transfer.remaining_ms > 0 {
            let deadline = requested_at + Duration::from_millis(transfer.remaining_ms);
            self.extend_deadline(transfer.restart_epoch, deadline);
        }
    }
}
