//! The segments that gateways have stored and that the node has not seen committed.

use coravel_transport::{FairQuota, QuotaPermit};
use coravel_types::{HospitalId, Identity, SegmentId};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::time::Duration;
use tokio::time::Instant;

/// Further segments are left to the sweep, like those above `MAX_AGE`.
const MAX_SEGMENT_COUNT: usize = 32_768;
const MAX_AGE: Duration = Duration::from_hours(2);
/// A segment is checked after this delay, and again whenever its age has grown by a quarter.
const MIN_CHECK_DELAY: Duration = Duration::from_secs(4);

struct Entry {
    stored_at: Instant,
    check_at: Instant,
    _permit: QuotaPermit,
}

pub struct UncommittedSegments {
    quota: FairQuota,
    entries: Mutex<HashMap<SegmentId, Entry>>,
}

impl Default for UncommittedSegments {
    fn default() -> Self {
        Self {
            quota: FairQuota::new(MAX_SEGMENT_COUNT),
            entries: Mutex::default(),
        }
    }
}

impl UncommittedSegments {
    pub fn add_segment(&self, gateway: Identity, segment: SegmentId) {
        if let Some(_permit) = self.quota.try_acquire(gateway, 1) {
            let stored_at = Instant::now();
            let check_at = stored_at + MIN_CHECK_DELAY;
            let entry = Entry {
                stored_at,
                check_at,
                _permit,
            };
            self.entries.lock().insert(segment, entry);
        }
    }

    pub fn remove_segments(&self, segments: impl Iterator<Item = SegmentId>) {
        let mut entries = self.entries.lock();
        segments.for_each(|segment| drop(entries.remove(&segment)));
    }

    pub fn list_segments(&self, hospital: HospitalId) -> Vec<SegmentId> {
        let entries = self.entries.lock();
        let segments = entries.keys().copied();
        segments
            .filter(|segment| segment.hospital == hospital)
            .collect()
    }

    /// Returns the segments that are due, and schedules their next check.
    pub fn take_due_segments(&self, now: Instant) -> Vec<SegmentId> {
        let mut due_segments = Vec::new();
        self.entries.lock().retain(|segment, entry| {
            let age = now - entry.stored_at;
            if entry.check_at <= now {
                entry.check_at = now + MIN_CHECK_DELAY.max(age / 4);
                due_segments.push(*segment);
            }
            age < MAX_AGE
        });
        due_segments
    }
}
