//! Trims the feeds of sealed buckets while the catalog is full. A deletion appends its key to the
//! feed, so it would otherwise free no space until `tombstone_retention` has passed.

use super::Monitor;
use super::due_commands::MAX_CLEANUP_COMMAND_COUNT;
use coravel_catalog_state::{InternalCommand, StateError, StateMachine};
use coravel_types::{CommitIndex, FeatureLevel};
use std::time::{Duration, Instant};

/// A change is trimmed once the catalog has been full for this long after it. A gateway that lists
/// the bucket reads the feed every 3 s, so it needs no scan, and a shorter shortage causes none.
const MIN_FULL_DURATION: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct FeedTrimming {
    /// A commit index, and its time, since which the catalog has been full.
    full_since: Option<(CommitIndex, Instant)>,
    /// Stays until its changes are trimmed, so that more than the shortage is freed.
    through_index: Option<CommitIndex>,
}

impl Monitor {
    /// Returns the due `TrimFeeds` commands. `is_full` is whether the catalog refuses new data.
    pub fn poll_feed_commands(
        &mut self,
        machine: &StateMachine,
        is_full: bool,
        now: Instant,
    ) -> Result<Vec<InternalCommand>, StateError> {
        let (view, trimming) = (machine.get_view(), &mut self.feed_trimming);
        if is_full && view.state.map.membership.feature_level >= FeatureLevel::GUARDED_ERASURE {
            let current = (view.state.header.index, now);
            let (index, time) = *trimming.full_since.get_or_insert(current);
            if now.saturating_duration_since(time) >= MIN_FULL_DURATION {
                trimming.through_index = Some(index);
                trimming.full_since = Some(current);
            }
        } else {
            trimming.full_since = None;
        }
        let Some(through_index) = trimming.through_index else {
            return Ok(Vec::new());
        };
        let batch_size = view.state.header.limits.cleanup_batch_size;
        let changes =
            view.list_trimmable_changes(through_index, MAX_CLEANUP_COMMAND_COUNT * batch_size)?;
        if changes.is_empty() {
            trimming.through_index = None;
        }
        let commands = changes.chunks(batch_size).map(|batch| {
            let mut bucket_numbers = batch.to_vec();
            bucket_numbers.dedup();
            InternalCommand::TrimFeeds {
                bucket_numbers,
                through_index,
            }
        });
        Ok(commands.collect())
    }
}
