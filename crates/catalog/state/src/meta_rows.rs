//! The single rows of the `META` table that several modules use.

use crate::keys::KeyReader;
use crate::records::Header;
use crate::state_hash::StateHash;
use crate::tables::{META, Table};
use minicbor::bytes::ByteVec;

/// Version of the database and snapshot formats.
pub const FORMAT_VERSION: u32 = 2;

pub(crate) const VERSION_ROW: (Table<u32>, u8) = (META.with_value_type(), 0);
pub(crate) const HEADER_ROW: (Table<Header>, u8) = (META.with_value_type(), 1);
pub(crate) const RAFT_METADATA_ROW: (Table<ByteVec>, u8) = (META.with_value_type(), 2);
pub(crate) const TIME_ROW: (Table<u64>, u8) = (META.with_value_type(), 3);
pub(crate) const STATE_HASH_ROW: (Table<StateHash>, u8) = (META.with_value_type(), 4);

/// Returns whether the state hash omits a row.
pub(crate) fn is_local_row(table_index: usize, key: &[u8]) -> bool {
    let local_keys = [VERSION_ROW.1, RAFT_METADATA_ROW.1, STATE_HASH_ROW.1];
    table_index == META.get_index()
        && KeyReader(key)
            .read_integer()
            .is_some_and(|number| local_keys.contains(&number))
}
