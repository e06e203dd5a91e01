//! The slots from which small segments of each group were read lately. No I/O and no clock.
//!
//! A study's instances lie together in one group, and a hard disk reads all of them for any two.
//! Taking them from the same four slots saves the work of the other disks (journal/hard-disks.md).

use coravel_types::{GroupId, SlotSet};
use std::collections::VecDeque;
use std::time::Duration;
use tokio::time::Instant;

/// A node reads a larger projection without its neighbours.
const MAX_REQUEST_SIZE: usize = 512 << 10;
/// From the first read, after which the slots are ranked anew.
const LIFETIME: Duration = Duration::from_secs(1);
const MAX_GROUP_COUNT: usize = 64;

/// The oldest entry is first.
#[derive(Default)]
pub(crate) struct RecentSources(VecDeque<(GroupId, SlotSet, Instant)>);

impl RecentSources {
    /// Returns the slots to prefer for a request of `size` bytes.
    pub(super) fn get_slots(&self, group: GroupId, size: usize, now: Instant) -> SlotSet {
        self.0
            .iter()
            .find(|entry| size <= MAX_REQUEST_SIZE && entry.0 == group && now < entry.2 + LIFETIME)
            .map_or_else(SlotSet::default, |entry| entry.1)
    }

    /// Keeps the slots of an earlier read until they expire.
    pub(super) fn record_slots(
        &mut self,
        group: GroupId,
        size: usize,
        slots: SlotSet,
        now: Instant,
    ) {
        if size > MAX_REQUEST_SIZE || self.get_slots(group, size, now).count_slots() > 0 {
            return;
        }
        if self.0.len() == MAX_GROUP_COUNT {
            self.0.pop_front();
        }
        self.0.push_back((group, slots, now));
    }
}
