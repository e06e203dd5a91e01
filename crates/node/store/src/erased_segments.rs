//! The segments whose erasure the node has confirmed, which a write in progress must not store again.

use coravel_types::SegmentId;
use parking_lot::Mutex;
use std::collections::{HashSet, VecDeque};
use std::time::Duration;
use tokio::time::Instant;

/// Exceeds the duration of an upload or repair of one segment. A restart ends them all.
const RETENTION: Duration = Duration::from_hours(1);
/// About 30 MB. Beyond it the oldest leave first, and a sweep finds a copy that arrives later.
const MAX_SEGMENT_COUNT: usize = 262_144;

#[derive(Default)]
pub struct ErasedSegments(Mutex<State>);

#[derive(Default)]
struct State {
    segments: HashSet<SegmentId>,
    /// `segments` with their expiry times, oldest first.
    queue: VecDeque<(Instant, SegmentId)>,
}

impl State {
    fn remove_expired_segments(&mut self) {
        while let Some(&(expiry, segment)) = self.queue.front()
            && (self.queue.len() > MAX_SEGMENT_COUNT || expiry <= Instant::now())
        {
            self.queue.pop_front();
            self.segments.remove(&segment);
        }
    }
}

impl ErasedSegments {
    pub fn add_segments(&self, segments: &[SegmentId]) {
        let (mut state, expiry) = (self.0.lock(), Instant::now() + RETENTION);
        for &segment in segments {
            if state.segments.insert(segment) {
                state.queue.push_back((expiry, segment));
            }
        }
        state.remove_expired_segments();
    }

    pub fn contains_segment(&self, segment: SegmentId) -> bool {
        let mut state = self.0.lock();
        state.remove_expired_segments();
        state.segments.contains(&segment)
    }
}
