//! For how long a node has lacked projections, from which it derives its repairs' deadline.
//!
//! The ages come from the replicated state, so neither a restart nor an election resets them.

use crate::error::{RequestResult, StateResult};
use crate::keys::Key;
use crate::map_store::find_held_slot;
use crate::tables::{META, Table, Tables, WriteTables};
use crate::validation::{MAX_GROUP_COUNT, check_range};
use crate::view::View;
use coravel_protocol::events::Loss;
use coravel_types::{CommitIndex, NodeId};
use std::time::Duration;

/// The first command of each interval that had one, with its catalog time, in ascending order.
const COMMIT_TIMES_ROW: (Table<Vec<(CommitIndex, u64)>>, u8) = (META.with_value_type(), 24);
/// Changing either of these needs a feature level. Together they cover more than a day.
const INTERVAL_MS: u64 = 15 * 60_000;
const MAX_SAMPLE_COUNT: usize = 100;

/// Returns whether a command at `unix_ms` is the first of its interval.
pub(crate) fn starts_commit_interval(previous_unix_ms: u64, unix_ms: u64) -> bool {
    previous_unix_ms / INTERVAL_MS < unix_ms / INTERVAL_MS
}

impl Tables {
    fn read_commit_times(&self) -> StateResult<Vec<(CommitIndex, u64)>> {
        let key = Key::from_integer(COMMIT_TIMES_ROW.1);
        Ok(self.get(COMMIT_TIMES_ROW.0, &key)?.unwrap_or_default())
    }
}

impl WriteTables {
    pub(crate) fn add_commit_time(&mut self, index: CommitIndex, unix_ms: u64) -> StateResult<()> {
        let mut samples = self.read_commit_times()?;
        samples.push((index, unix_ms));
        samples.drain(..samples.len().saturating_sub(MAX_SAMPLE_COUNT));
        let key = Key::from_integer(COMMIT_TIMES_ROW.1);
        self.insert(COMMIT_TIMES_ROW.0, &key, &samples)
    }
}

impl View {
    /// An age exceeds the true one by less than `INTERVAL_MS`. A command before the first sample
    /// has that sample's age.
    pub(crate) fn get_repair_ages(
        &self,
        node: NodeId,
        indexes: &[CommitIndex],
    ) -> RequestResult<Vec<Duration>> {
        check_range("index count", indexes.len(), 0..=MAX_GROUP_COUNT)?;
        let unix_ms = self.state.unix_ms.unwrap_or(0);
        let samples = self.tables.read_commit_times()?;
        let replaced_at = self.tables.find_disk_replacement(node)?;
        let min_age = self.find_slot_loss_age(node)?;
        let ages = indexes.iter().map(|&index| {
            let index = index.max(replaced_at.unwrap_or_default());
            let count = samples.partition_point(|sample| sample.0 <= index);
            let start_ms = samples.get(count.saturating_sub(1));
            let age_ms = start_ms.map_or(0, |sample| unix_ms.saturating_sub(sample.1));
            Duration::from_millis(age_ms).max(min_age.unwrap_or_default())
        });
        Ok(ages.collect())
    }

    /// While `node`'s operator is rebuilt, returns the time since the loss of its predecessor.
    fn find_slot_loss_age(&self, node: NodeId) -> StateResult<Option<Duration>> {
        let (map, header) = (&self.state.map, &self.state.header);
        let slot = find_held_slot(map, node.operator)
            .filter(|slot| header.rebuilding_operators[slot.to_index()] == Some(node.operator));
        let has_slot = |operator| {
            map.get_grant(operator)
                .is_some_and(|grant| Some(grant.slot) == slot)
        };
        let losses = self.tables.list_open_losses()?.into_iter();
        let start_times = losses.filter_map(|(loss, start_ms)| match loss {
            Loss::Operator { operator } if has_slot(operator) => Some(start_ms),
            _ => None,
        });
        let unix_ms = self.state.unix_ms.unwrap_or(0);
        let wall_clock_ms = unix_ms.saturating_add_signed(header.wall_clock_offset_ms.unwrap_or(0));
        let to_age = |start_ms| Duration::from_millis(wall_clock_ms.saturating_sub(start_ms));
        Ok(start_times.min().map(to_age))
    }
}
