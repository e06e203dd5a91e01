//! The hash by which replicas compare their states: the sum of the hashes of all replicated rows.
//!
//! A sum does not depend on the order of writes, and a write updates it without reading other
//! rows. It detects accidents, and does not resist forgery.

use crate::error::StateResult;
use crate::keys::Key;
use crate::meta_rows::is_local_row;
use crate::row_ranges::RowChange;
use crate::tables::{TABLE_NAMES, Tables};
use coravel_types::CommitIndex;
use minicbor::encode::{self, Write};
use minicbor::{Decode, Decoder, Encode, Encoder, bytes::ByteArray, decode};
use std::collections::VecDeque;
use std::fmt;
use std::ops::Bound;
use twox_hash::{XxHash3_64, XxHash3_128};

/// A peer that asks about an older command has to compare again later.
const MAX_HISTORY_LENGTH: usize = 1 << 16;
/// A scrub step ends at either limit, because it delays the next batch.
const MAX_SCRUB_STEP_ROW_COUNT: usize = 512;
const MAX_SCRUB_STEP_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct StateHash(pub u128);

impl StateHash {
    pub(crate) fn from_row(table_index: usize, key: &[u8], value: &[u8]) -> Self {
        if is_local_row(table_index, key) {
            return Self::default();
        }
        let seed = XxHash3_64::oneshot_with_seed(table_index as u64, key);
        Self(XxHash3_128::oneshot_with_seed(seed, value))
    }

    pub(crate) fn add_hash(&mut self, other: Self) {
        self.0 = self.0.wrapping_add(other.0);
    }
}

impl fmt::Debug for StateHash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", self.0)
    }
}

impl<C> Encode<C> for StateHash {
    fn encode<W: Write>(
        &self,
        encoder: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), encode::Error<W::Error>> {
        encoder.bytes(&self.0.to_le_bytes())?.ok()
    }
}

impl<C> Decode<'_, C> for StateHash {
    fn decode(decoder: &mut Decoder<'_>, _: &mut C) -> Result<Self, decode::Error> {
        let bytes: ByteArray<16> = decoder.decode()?;
        Ok(Self(u128::from_le_bytes(bytes.into())))
    }
}

/// A recomputation of the hash from the stored rows. It advances in steps between batches, so it
/// keeps no transaction open, and a write to a row that it has passed adjusts its sum.
#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct Scrub {
    /// With `next_key`, the least position that `sum` does not cover.
    table_index: usize,
    next_key: Vec<u8>,
    sum: StateHash,
}

impl Scrub {
    /// Returns the hash of all rows once the scrub has passed them.
    pub fn get_result(&self) -> Option<StateHash> {
        (self.table_index == TABLE_NAMES.len()).then_some(self.sum)
    }

    /// Returns about how many calls of `add_next_rows` cover all rows, if they have their usual size.
    pub fn estimate_step_count(tables: &Tables) -> StateResult<u64> {
        Ok(tables.count_stored_rows()? / MAX_SCRUB_STEP_ROW_COUNT as u64)
    }

    pub fn add_next_rows(&mut self, tables: &Tables) -> StateResult<()> {
        let (mut row_count, mut size_bytes) = (0, 0);
        while self.table_index < TABLE_NAMES.len() {
            let start = std::mem::take(&mut self.next_key);
            let bounds = (Bound::Included(&start[..]), Bound::Unbounded);
            for row in tables.scan_raw_rows(self.table_index, bounds)? {
                let row = row?;
                let (key, value) = (row.get_key(), row.get_value());
                if row_count >= MAX_SCRUB_STEP_ROW_COUNT || size_bytes >= MAX_SCRUB_STEP_BYTES {
                    self.next_key = key.to_vec();
                    return Ok(());
                }
                let row_hash = StateHash::from_row(self.table_index, key, value);
                self.sum.add_hash(row_hash);
                row_count += 1;
                size_bytes += value.len();
            }
            self.table_index += 1;
        }
        Ok(())
    }
}

/// The sums that follow every write.
#[derive(Default)]
pub(crate) struct RunningHashes {
    pub state_hash: StateHash,
    pub scrub: Scrub,
    /// The bytes that the writes have added to the rows, less those that they have removed.
    pub growth_bytes: i64,
    /// The writes of the current command, while a `RowTracker` exists.
    pub changes: Option<Vec<RowChange>>,
}

impl RunningHashes {
    pub fn record_write(
        &mut self,
        table_index: usize,
        key: &[u8],
        old_value: Option<&[u8]>,
        new_value: Option<&[u8]>,
    ) {
        let [old_hash, new_hash] = [old_value, new_value]
            .map(|value| value.map_or(0, |value| StateHash::from_row(table_index, key, value).0));
        let difference = StateHash(new_hash.wrapping_sub(old_hash));
        self.state_hash.add_hash(difference);
        let [old_size, new_size] =
            [old_value, new_value].map(|value| value.map_or(0, |value| key.len() + value.len()));
        self.growth_bytes += new_size as i64 - old_size as i64;
        if (table_index, key) < (self.scrub.table_index, &self.scrub.next_key[..]) {
            self.scrub.sum.add_hash(difference);
        }
        if let Some(changes) = &mut self.changes {
            changes.push((table_index, Key::from_bytes(key), difference));
        }
    }
}

/// The state hash after each of the latest commands.
pub(crate) struct HashHistory {
    last_index: CommitIndex,
    /// The latest first.
    hashes: VecDeque<StateHash>,
}

impl HashHistory {
    pub fn new((last_index, hash): (CommitIndex, StateHash)) -> Self {
        let hashes = [hash].into();
        Self { last_index, hashes }
    }

    pub fn append_hash(&mut self, hash: StateHash) {
        self.last_index.0 += 1;
        self.hashes.truncate(MAX_HISTORY_LENGTH - 1);
        self.hashes.push_front(hash);
    }

    pub fn get_last_hash(&self) -> StateHash {
        self.hashes[0]
    }

    pub fn find_hash(&self, index: CommitIndex) -> Option<StateHash> {
        let age = self.last_index.0.checked_sub(index.0)?;
        self.hashes.get(usize::try_from(age).ok()?).copied()
    }
}
