//! The sweeps that an erasure needs after an upgrade, a restore or a rollback of the catalog.

use coravel_protocol::erasure::{MAX_LOST_PROJECTION_COUNT, SweepCause};
use coravel_types::{HospitalId, SegmentId};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

/// For each hospital, its projections with the verdict "unknown".
pub type UnknownSegments = BTreeMap<HospitalId, BTreeSet<SegmentId>>;

#[derive(Default)]
pub struct ErasureSweeps {
    /// Whether the background task is sweeping all records.
    pub is_running: bool,
    requested: Option<SweepCause>,
    /// The last sweep that started after a request and covered every record.
    finished: Option<(SweepCause, UnknownSegments)>,
    /// The unknown segments that were stored since the last sweep ended. A running one may miss them.
    recent_segments: Vec<SegmentId>,
}

impl ErasureSweeps {
    /// Returns whether the caller must start a sweep, because none is pending for `cause`.
    pub fn request_sweep(&mut self, cause: Option<SweepCause>) -> bool {
        let is_finished = self.finished.as_ref().map(|sweep| sweep.0) == cause;
        cause.is_some() && !is_finished && std::mem::replace(&mut self.requested, cause) != cause
    }

    /// Call it before the sweep whose result goes to `record_sweep`. Every such sweep replaces the last
    /// result, because discarded parts become unknown without a new cause.
    pub fn get_current_cause(&self) -> Option<SweepCause> {
        self.requested
            .or(self.finished.as_ref().map(|sweep| sweep.0))
    }

    /// `unknown` is `None` if the sweep has skipped a record. The next request then starts another.
    pub fn record_sweep(&mut self, cause: SweepCause, unknown: Option<UnknownSegments>) {
        self.requested.take_if(|requested| *requested == cause);
        self.finished = unknown.map(|unknown| (cause, unknown));
        let recent_segments = std::mem::take(&mut self.recent_segments);
        self.extend_result(&recent_segments);
    }

    /// Adds uploads that are unknown, as those of a write that has continued across a restore are.
    pub fn add_unknown_uploads(&mut self, segments: &[SegmentId]) {
        if self.get_current_cause().is_some() {
            self.recent_segments.extend(segments);
            self.extend_result(segments);
        }
    }

    fn extend_result(&mut self, segments: &[SegmentId]) {
        if let Some((_, unknown)) = &mut self.finished {
            for &segment in segments {
                unknown.entry(segment.hospital).or_default().insert(segment);
            }
        }
    }

    /// Returns a page of the hospital's unknown segments, or `None` until a sweep for `cause` has finished.
    pub fn list_unknown_segments(
        &self,
        cause: SweepCause,
        hospital: HospitalId,
        after: Option<SegmentId>,
    ) -> Option<Vec<SegmentId>> {
        let (_, unknown) = self.finished.as_ref().filter(|sweep| sweep.0 == cause)?;
        let range = (after.map_or(Unbounded, Excluded), Unbounded);
        let segments = unknown
            .get(&hospital)
            .into_iter()
            .flat_map(|segments| segments.range(range));
        Some(segments.take(MAX_LOST_PROJECTION_COUNT).copied().collect())
    }
}

#[test]
fn later_sweep_replaces_the_result_of_the_same_cause() {
    let (mut sweeps, cause) = (ErasureSweeps::default(), SweepCause::default());
    assert_eq!(sweeps.get_current_cause(), None);
    assert!(sweeps.request_sweep(Some(cause)));
    sweeps.record_sweep(cause, Some(UnknownSegments::new()));
    assert!(!sweeps.request_sweep(Some(cause)));
    assert_eq!(sweeps.get_current_cause(), Some(cause));
}
