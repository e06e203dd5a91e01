//! The sweeps that an erasure needs after an upgrade, a restore or a rollback of the catalog.

use coravel_protocol::erasure::SweepCause;
use coravel_types::HospitalId;
use std::collections::BTreeMap;

/// For each hospital, its projections with the verdict "unknown".
pub type UnknownCounts = BTreeMap<HospitalId, u64>;

#[derive(Default)]
pub struct ErasureSweeps {
    requested: Option<SweepCause>,
    /// The last sweep that started after a request and covered every record.
    finished: Option<(SweepCause, UnknownCounts)>,
}

impl ErasureSweeps {
    /// Returns whether the caller must start a sweep, because none is pending for `cause`.
    pub fn request_sweep(&mut self, cause: Option<SweepCause>) -> bool {
        let is_finished = self.finished.as_ref().map(|sweep| sweep.0) == cause;
        cause.is_some() && !is_finished && std::mem::replace(&mut self.requested, cause) != cause
    }

    /// Call it before the sweep whose result goes to `record_sweep`.
    pub fn get_requested_cause(&self) -> Option<SweepCause> {
        self.requested
    }

    /// `counts` is `None` if the sweep has skipped a record. The next request then starts another.
    pub fn record_sweep(&mut self, cause: SweepCause, counts: Option<UnknownCounts>) {
        self.requested.take_if(|requested| *requested == cause);
        self.finished = counts.map(|counts| (cause, counts));
    }

    /// Returns `None` until a sweep for `cause` has finished.
    pub fn find_unknown_count(&self, cause: SweepCause, hospital: HospitalId) -> Option<u64> {
        let (_, counts) = self.finished.as_ref().filter(|sweep| sweep.0 == cause)?;
        Some(counts.get(&hospital).copied().unwrap_or(0))
    }
}
