//! The database's tables, with typed access to their stored and buffered rows.

use crate::error::{StateError, StateResult};
use crate::group_summary::GroupSummary;
use crate::keys::{Key, KeyReader};
use crate::records::*;
use crate::row_ranges::{is_recording_reads, record_read};
use crate::state_hash::RunningHashes;
use crate::write_buffer::{KeyBounds, RawRow, WriteBuffer, convert_stored_rows};
use coravel_protocol::command::Refusal;
use coravel_protocol::events::Event;
use coravel_protocol::process::ProcessRecord;
use coravel_protocol::query::Setting;
use coravel_protocol::ticket::TicketTime;
use coravel_protocol::usage::HospitalUsage;
use coravel_protocol::versions::KeyPeriod;
use coravel_types::tagged::{self, DecodeError};
use coravel_types::{CommitIndex, HospitalId, MapDelta, SegmentId};
use minicbor::{Decode, Decoder, Encode, bytes::ByteVec};
use redb::{ReadOnlyTable, ReadTransaction, ReadableTable, ReadableTableMetadata, TableDefinition};
use std::ops::{Bound, Deref};
use std::{iter, marker::PhantomData, sync::Arc};

pub(crate) type RawBytes = &'static [u8];

/// A value that can be read from a table.
pub(crate) trait Row: for<'bytes> Decode<'bytes, ()> {}
impl<V: for<'bytes> Decode<'bytes, ()>> Row for V {}

/// Field 0 of a row, decoded without reading the other fields.
pub(crate) struct FirstField<V>(pub V);

impl<'bytes, V: Decode<'bytes, ()>> Decode<'bytes, ()> for FirstField<V> {
    fn decode(decoder: &mut Decoder<'bytes>, _: &mut ()) -> Result<Self, DecodeError> {
        decoder.array()?;
        decoder.decode().map(Self)
    }
}

/// A row of which only the key is read.
pub(crate) struct IgnoredValue;

impl<'bytes> Decode<'bytes, ()> for IgnoredValue {
    fn decode(_: &mut Decoder<'bytes>, _: &mut ()) -> Result<Self, DecodeError> {
        Ok(Self)
    }
}

/// A table whose values are tagged encodings of `V`.
pub(crate) struct Table<V> {
    index: usize,
    value_type: PhantomData<fn() -> V>,
}

impl<V> Clone for Table<V> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<V> Copy for Table<V> {}

impl<V> Table<V> {
    pub const fn new(index: usize) -> Self {
        Self {
            index,
            value_type: PhantomData,
        }
    }

    /// Returns the same table with values decoded as `U`, such as a `FirstField`.
    pub const fn with_value_type<U>(self) -> Table<U> {
        Table::new(self.index)
    }

    pub fn get_index(self) -> usize {
        self.index
    }

    pub fn build_corruption_error(self, reason: impl ToString) -> StateError {
        StateError::Corrupt {
            table: TABLE_NAMES[self.index],
            reason: reason.to_string(),
        }
    }

    pub fn decode_key<T>(
        self,
        key: &Key,
        read_fields: impl FnOnce(&mut KeyReader) -> Option<T>,
    ) -> StateResult<T> {
        read_fields(&mut KeyReader(key.as_bytes()))
            .ok_or_else(|| self.build_corruption_error("a key is malformed"))
    }
}

impl<V: Row> Table<V> {
    pub fn decode_value(self, bytes: &[u8]) -> StateResult<V> {
        minicbor::decode(bytes).map_err(|error| self.build_corruption_error(error))
    }
}

macro_rules! define_tables {
    ($($(#[$documentation:meta])* $index:literal $name:ident: $value:ty;)*) => {
        $($(#[$documentation])* pub(crate) const $name: Table<$value> = Table::new($index);)*
        /// In table order, which is part of the snapshot format.
        pub(crate) const TABLE_NAMES: &[&str] = &[$(stringify!($name)),*];
    };
}

define_tables! {
    /// The format version, the `Header`, the Raft metadata, the catalog's time and the `Lineage`.
    0 META: ();
    /// Sequence number. The first delta applies to the empty map.
    1 MAP_DELTAS: MapDelta;
    /// Group.
    2 GROUP_SUMMARIES: GroupSummary;
    /// Lease ID.
    3 LEASE_NUMBERS: LeaseNumber;
    /// Lease number.
    4 LEASES: LeaseRecord;
    /// Lease number.
    5 OPEN_LEASES: OpenLease;
    /// Lease number, sequence.
    6 OUTCOMES: Result<MutationRecord, Refusal>;
    /// Hospital, bucket name.
    7 BUCKETS: BucketRecord;
    /// Hospital, bucket name, setting name.
    8 SETTINGS: Setting;
    /// Bucket number, key.
    9 OBJECTS: ObjectRecord;
    /// Bucket number, key, upload ID.
    10 UPLOADS: UploadRecord;
    /// The upload's `created_at`, part number.
    11 PARTS: PartRecord;
    /// Hospital, index of the `PutObject` or `CreateUpload`.
    12 NAMES: NameRecord;
    /// Lease number, counter, group.
    13 SEGMENTS: SegmentRecord;
    /// Group, commit index, lease number, counter.
    14 GROUP_INDEX: IndexRecord;
    /// Kind, then the deleted object, deleted bucket, released owner, setting or expired lease.
    15 MARKERS: MarkerRecord;
    /// Time, key in `SEGMENTS`.
    16 GRACE_QUEUE: ();
    /// Time, key in `SEGMENTS`. The value is the index of the segment's dead entry.
    17 DEAD_QUEUE: CommitIndex;
    /// Time, key in `MARKERS`. The value is the marker's `recorded_at`.
    18 MARKER_QUEUE: CommitIndex;
    /// Time, key in `UPLOADS`.
    19 UPLOAD_QUEUE: HospitalId;
    /// Operator, node index, segment ID.
    20 FINDINGS: ();
    /// Role, party, index.
    21 PROCESSES: ProcessRecord;
    /// Former key in `NAMES`, chunk index, `is_kept`. Empty below feature level 5.
    22 SUPERSEDE_QUEUE: UnnamedSegments;
    /// Bucket number, key, complement of the position. Every version but the current objects.
    23 VERSIONS: ObjectRecord;
    /// Bucket number, key, and the ticket of a unique name. The null and promoted rows of `VERSIONS`.
    24 VERSION_POSITIONS: TicketTime;
    /// Partition, sequence number. The value has the index of the command that logged the event.
    25 EVENTS: (CommitIndex, Event);
    /// Hospital. Empty below feature level 8.
    26 USAGE: HospitalUsage;
    /// Bucket number, hash of the key, commit index. Empty below feature level 9.
    27 KEY_PERIODS: KeyPeriod;
    /// Time, key in `KEY_PERIODS`.
    28 KEY_PERIOD_QUEUE: ();
    /// Bucket number and commit index, or a key in `KEY_PERIODS`; then a sequence number.
    /// Or 0, hospital, name and number of a deleted bucket.
    /// Empty below feature level 9, like the next five tables.
    29 REMOVALS: RemovalRecord;
    /// Time, key in `REMOVALS`.
    30 REMOVAL_QUEUE: ();
    /// Hospital, erasure ID.
    31 ERASURES: ErasureRecord;
    /// Hospital, erasure ID, chunk index.
    32 ERASURE_SEGMENTS: Vec<SegmentId>;
    /// Time, or 0 once it is approved, and key in `ERASURES`.
    33 ERASURE_QUEUE: ();
    /// Segment ID. The erased segments of leases that a restore or a rollback has lost.
    34 ERASED_SEGMENTS: ();
    /// Bucket number. The copies of a sealed bucket's name key.
    35 NAME_KEYS: Vec<ByteVec>;
}

/// The rows of `MARKERS` under `Key::for_feed_entry`.
pub(crate) const FEED: Table<FeedRecord> = MARKERS.with_value_type();

pub(crate) fn get_definition(name: &str) -> TableDefinition<'_, RawBytes, RawBytes> {
    TableDefinition::new(name)
}

/// Returns the keys from `start` inclusive to `end` exclusive, which are none if `end` is lower.
pub(crate) fn build_bounds<'a>(start: &'a [u8], end: &'a [u8]) -> KeyBounds<'a> {
    (Bound::Included(start.min(end)), Bound::Excluded(end))
}

/// Returns the least key above `key`.
fn build_next_key(key: &Key) -> Key {
    key.clone().add_bytes(&[0])
}

/// Every table of one read transaction, and the later changes.
#[derive(Clone)]
pub(crate) struct Tables {
    stored: Arc<[ReadOnlyTable<RawBytes, RawBytes>]>,
    pub buffer: WriteBuffer,
}

/// Each write changes the buffer of `tables`, and updates `hashes`.
pub(crate) struct WriteTables {
    pub tables: Tables,
    pub hashes: RunningHashes,
}

impl Deref for WriteTables {
    type Target = Tables;

    fn deref(&self) -> &Tables {
        &self.tables
    }
}

impl Tables {
    pub fn open(transaction: &ReadTransaction) -> StateResult<Self> {
        let tables = TABLE_NAMES
            .iter()
            .map(|name| transaction.open_table(get_definition(name)));
        Ok(Self {
            stored: tables.collect::<Result<_, _>>()?,
            buffer: WriteBuffer::default(),
        })
    }

    /// Ignores the buffer.
    pub fn count_stored_rows(&self) -> StateResult<u64> {
        let row_counts = self.stored.iter().map(ReadableTableMetadata::len);
        Ok(row_counts.sum::<Result<_, _>>()?)
    }

    fn read_value<T>(
        &self,
        table_index: usize,
        key: &[u8],
        read: impl FnOnce(Option<&[u8]>) -> T,
    ) -> StateResult<T> {
        if let Some(value) = self.buffer.find_change(table_index, key) {
            return Ok(read(value));
        }
        let row = self.stored[table_index].get(key)?;
        Ok(read(row.as_ref().map(|row| row.value())))
    }

    /// The start of `bounds` must not exceed their end.
    pub fn scan_raw_rows<'a>(
        &'a self,
        table_index: usize,
        bounds: KeyBounds,
    ) -> StateResult<impl Iterator<Item = StateResult<RawRow<'a>>> + use<'a>> {
        let stored_rows = convert_stored_rows(self.stored[table_index].range(bounds)?);
        Ok(self.buffer.merge_rows(table_index, bounds, stored_rows))
    }

    pub fn get<V: Row>(&self, table: Table<V>, key: &Key) -> StateResult<Option<V>> {
        if is_recording_reads() {
            record_read(table.index, key, &build_next_key(key));
        }
        self.read_value(table.index, key.as_bytes(), |value| {
            value.map(|value| table.decode_value(value)).transpose()
        })?
    }

    /// Returns a row that another row refers to.
    pub fn get_required<V: Row>(&self, table: Table<V>, key: &Key) -> StateResult<V> {
        self.get(table, key)?
            .ok_or_else(|| table.build_corruption_error("a referenced row is absent"))
    }

    /// Yields the rows from `start` inclusive to `end` exclusive.
    pub fn scan_range<'a, V: Row>(
        &'a self,
        table: Table<V>,
        start: &Key,
        end: &Key,
    ) -> StateResult<impl Iterator<Item = StateResult<(Key, V)>> + use<'a, V>> {
        let rows =
            self.scan_raw_rows(table.index, build_bounds(start.as_bytes(), end.as_bytes()))?;
        let mut rows = rows.map(move |row| {
            let row = row?;
            let value = table.decode_value(row.get_value())?;
            Ok((Key::from_bytes(row.get_key()), value))
        });
        let bounds = is_recording_reads().then(|| (start.clone(), end.clone()));
        Ok(iter::from_fn(move || {
            let row: Option<StateResult<(Key, V)>> = rows.next();
            match (&bounds, &row) {
                (Some((start, _)), Some(Ok((key, _)))) => {
                    record_read(table.index, start, &build_next_key(key))
                }
                (Some((start, end)), None) => record_read(table.index, start, end),
                _ => {}
            }
            row
        }))
    }

    /// Returns up to `max_count` rows whose keys continue `prefix` with integers or text.
    pub fn list_rows<V: Row>(
        &self,
        table: Table<V>,
        prefix: &Key,
        max_count: usize,
    ) -> StateResult<Vec<(Key, V)>> {
        let rows = self.scan_range(table, prefix, &prefix.to_prefix_end())?;
        rows.take(max_count).collect()
    }

    /// Returns all rows of a table whose size is bounded.
    pub fn list_all_rows<V: Row>(&self, table: Table<V>) -> StateResult<Vec<(Key, V)>> {
        self.list_rows(table, &Key::default(), usize::MAX)
    }
}

impl WriteTables {
    pub fn insert<V: Encode<()>>(
        &mut self,
        table: Table<V>,
        key: &Key,
        value: &V,
    ) -> StateResult<()> {
        let value = tagged::encode_value(value).into();
        self.write_row(table.index, key.as_bytes(), Some(value))
    }

    pub fn remove<V>(&mut self, table: Table<V>, key: &Key) -> StateResult<()> {
        self.write_row(table.index, key.as_bytes(), None)
    }

    /// Removes the rows that `list_rows` returns without a limit.
    pub fn remove_rows<V>(&mut self, table: Table<V>, prefix: &Key) -> StateResult<()> {
        let (tables, end) = (self.tables.clone(), prefix.to_prefix_end());
        let bounds = build_bounds(prefix.as_bytes(), end.as_bytes());
        for row in tables.scan_raw_rows(table.index, bounds)? {
            self.write_row(table.index, row?.get_key(), None)?;
        }
        Ok(())
    }

    fn write_row(
        &mut self,
        table_index: usize,
        key: &[u8],
        value: Option<Box<[u8]>>,
    ) -> StateResult<()> {
        let Self { tables, hashes } = self;
        let is_changed = tables.read_value(table_index, key, |old_value| {
            hashes.record_write(table_index, key, old_value, value.as_deref());
            old_value != value.as_deref()
        })?;
        if is_changed {
            tables.buffer.add_change(table_index, key, value);
        }
        Ok(())
    }
}
