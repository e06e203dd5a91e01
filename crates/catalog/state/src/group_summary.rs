//! Per-group totals, held in memory so that polling an unchanged group reads no table.

use crate::error::StateResult;
use crate::tables::{GROUP_SUMMARIES, Tables};
use coravel_types::{CommitIndex, GroupId};
use minicbor::{Decode, Encode};
use std::sync::Arc;

const CHUNK_SIZE: usize = 64;

#[derive(Clone, Copy, Debug, Default, Encode, Decode)]
pub struct GroupSummary {
    #[n(0)]
    pub live_count: u64,
    /// The size of the live segments' slot 2 projections.
    #[n(1)]
    pub live_bytes: u64,
    /// No live segment was committed later. It is 0 while the group has none.
    #[n(2)]
    pub last_live_at: CommitIndex,
    /// No entry of the group's index is later.
    #[n(3)]
    pub last_entry_at: CommitIndex,
}

/// A copy-on-write array: a batch copies only the chunks that it changes.
#[derive(Clone, Default)]
pub struct GroupSummaries(Vec<Arc<[GroupSummary; CHUNK_SIZE]>>);

impl GroupSummaries {
    pub(crate) fn load(tables: &Tables) -> StateResult<Self> {
        let mut summaries = Self::default();
        for (key, summary) in tables.list_all_rows(GROUP_SUMMARIES)? {
            let group = GroupId(GROUP_SUMMARIES.decode_key(&key, |key| key.read_integer())?);
            *summaries.get_mut(group) = summary;
        }
        Ok(summaries)
    }

    pub fn get(&self, group: GroupId) -> GroupSummary {
        let index = usize::from(group.0);
        let chunk = self.0.get(index / CHUNK_SIZE);
        chunk.map_or_else(GroupSummary::default, |chunk| chunk[index % CHUNK_SIZE])
    }

    pub(crate) fn get_mut(&mut self, group: GroupId) -> &mut GroupSummary {
        let index = usize::from(group.0);
        while self.0.len() <= index / CHUNK_SIZE {
            self.0.push(Arc::new([GroupSummary::default(); CHUNK_SIZE]));
        }
        &mut Arc::make_mut(&mut self.0[index / CHUNK_SIZE])[index % CHUNK_SIZE]
    }
}
