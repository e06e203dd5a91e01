//! Streaming export and import of every table.
//!
//! A snapshot is `MAGIC`, the format version and frames. A frame is a table index, a payload size,
//! the payload and the BLAKE3 hash of the stream up to there, earlier hashes excluded. A payload is
//! rows in key order, each a size-prefixed key and value. Integers are little-endian `u32`s.

use crate::branches::BRANCHES_ROW;
use crate::branches::Branches;
use crate::epoch_record::{EPOCH_ROW, EpochRecord};
use crate::error::{StateError, StateResult};
use crate::fault::FaultLatch;
use crate::format1;
use crate::keys::Key;
use crate::lineage::LINEAGE_ROW;
use crate::lineage::Lineage;
use crate::meta_rows::{FORMAT_VERSION, HEADER_ROW, RAFT_METADATA_ROW};
use crate::state_hash::StateHash;
use crate::tables::{META, TABLE_NAMES, get_definition};
use crate::transaction::{Durability, begin_transaction};
use crate::view::View;
use crate::write_buffer::RawRow;
use coravel_protocol::command::CatalogPosition;
use coravel_types::CommitIndex;
use redb::Database;
use std::io::{Read, Write};
use std::ops::Bound;
use std::sync::Arc;

const MAGIC: [u8; 16] = *b"coravel catalog\n";
/// The table index of the last frame, which is empty.
const END_TABLE_INDEX: u32 = u32::MAX;
/// A frame ends after the row that reaches this size.
const TARGET_FRAME_SIZE: usize = 1 << 20;
/// Exceeds `TARGET_FRAME_SIZE` plus the largest row, which is a whole cluster map.
const MAX_FRAME_SIZE: u32 = 256 << 20;
/// Bounds the memory of an import's transaction.
const FRAMES_PER_TRANSACTION: usize = 256;

/// One state of the state machine. Later batches and imports do not affect it.
#[derive(Clone)]
pub struct Snapshot {
    view: Arc<View>,
    raft_metadata: Option<Vec<u8>>,
    faults: FaultLatch,
}

impl Snapshot {
    pub(crate) fn new(view: Arc<View>, faults: FaultLatch) -> StateResult<Self> {
        let raft_metadata = view.get_raft_metadata()?;
        Ok(Self {
            view,
            raft_metadata,
            faults,
        })
    }

    pub fn get_raft_metadata(&self) -> Option<&[u8]> {
        self.raft_metadata.as_deref()
    }

    pub fn get_position(&self) -> CatalogPosition {
        self.view.state.header.get_position()
    }

    pub fn get_state_hash(&self) -> (CommitIndex, StateHash) {
        self.view.get_state_hash()
    }

    /// Writes the snapshot. Equal states give equal bytes. It fails before the last frame unless
    /// the written rows have the state hash.
    pub fn export_to_writer(&self, writer: impl Write) -> Result<(), StateError> {
        let check_hash = |hash| self.view.check_rows_hash(hash, &self.faults);
        let tables = (0..TABLE_NAMES.len()).map(|index| {
            self.view
                .tables
                .scan_raw_rows(index, (Bound::Unbounded, Bound::Unbounded))
        });
        export_tables(tables, FORMAT_VERSION, writer, check_hash)
            .map_err(|error| self.faults.resolve_error(error))
    }
}

/// What the first frame of an exported snapshot says about it.
#[derive(Clone, Debug)]
pub struct SnapshotSummary {
    pub is_format1: bool,
    pub position: CatalogPosition,
    /// Whether the incarnation was started by a restore.
    pub is_restored: bool,
    /// The incarnation's first commit.
    pub started_at: CommitIndex,
    pub lineage: Lineage,
    pub branches: Branches,
    pub epoch_record: Option<EpochRecord>,
    pub raft_metadata: Option<Vec<u8>>,
}

impl SnapshotSummary {
    /// Reads and verifies only the first frame, which holds the whole table `META`.
    pub fn read_from(reader: impl Read) -> Result<Self, StateError> {
        let (mut stream, mut payload) = (HashedStream::new(reader), Vec::new());
        let is_format1 = stream.read_preamble()?;
        let table_index = stream.read_frame(&mut payload)?;
        let (mut header, mut lineage, mut raft_metadata) = (None, None, None);
        let (mut branches, mut epoch_record) = (Branches::default(), None);
        let mut rows = payload.as_slice();
        while table_index as usize == META.get_index() && !rows.is_empty() {
            let (key, value) = (take_field(&mut rows)?, take_field(&mut rows)?);
            let upgraded = is_format1
                .then(|| format1::rows::upgrade_value(table_index, key, value))
                .transpose()?;
            let value = upgraded.as_deref().unwrap_or(value);
            let is_row = |row: u8| key == Key::from_integer(row).as_bytes();
            if is_row(HEADER_ROW.1) {
                header = Some(HEADER_ROW.0.decode_value(value)?);
            } else if is_row(LINEAGE_ROW.1) {
                lineage = Some(LINEAGE_ROW.0.decode_value(value)?);
            } else if is_row(BRANCHES_ROW.1) {
                branches = BRANCHES_ROW.0.decode_value(value)?;
            } else if is_row(EPOCH_ROW.1) {
                epoch_record = Some(EPOCH_ROW.0.decode_value(value)?);
            } else if is_row(RAFT_METADATA_ROW.1) {
                raft_metadata = Some(RAFT_METADATA_ROW.0.decode_value(value)?.into());
            }
        }
        let header = header.ok_or_else(|| build_snapshot_error("it has no header row"))?;
        Ok(Self {
            is_format1,
            position: header.get_position(),
            is_restored: header.is_restored(),
            started_at: header.incarnation_started_at,
            lineage: lineage.unwrap_or_else(|| Lineage::from_header(&header)),
            branches,
            epoch_record,
            raft_metadata,
        })
    }
}

/// Returns whether `reader` starts like a snapshot.
pub fn has_snapshot_magic(reader: impl Read) -> std::io::Result<bool> {
    let mut bytes = Vec::new();
    reader.take(MAGIC.len() as u64).read_to_end(&mut bytes)?;
    Ok(bytes == MAGIC)
}

/// Verifies every frame. An export writes the last one only if its rows have the state hash.
pub fn verify_snapshot(reader: impl Read) -> Result<(), StateError> {
    let (mut stream, mut payload) = (HashedStream::new(reader), Vec::new());
    stream.read_preamble()?;
    while stream.read_frame(&mut payload)? != END_TABLE_INDEX {}
    Ok(())
}

pub(crate) fn export_tables<'a>(
    tables: impl Iterator<Item = StateResult<impl Iterator<Item = StateResult<RawRow<'a>>>>>,
    version: u32,
    writer: impl Write,
    check_hash: impl FnOnce(StateHash) -> StateResult<()>,
) -> StateResult<()> {
    let mut rows_hash = StateHash::default();
    let mut stream = HashedStream::new(writer);
    stream.write_bytes(&MAGIC)?;
    stream.write_bytes(&version.to_le_bytes())?;
    let mut payload = Vec::new();
    for (table_index, table) in (0..).zip(tables) {
        for row in table? {
            let row = row?;
            let row_offset = payload.len();
            for field in [row.get_key(), row.get_value()] {
                payload.extend_from_slice(&(field.len() as u32).to_le_bytes());
                payload.extend_from_slice(field);
            }
            let mut copy = &payload[row_offset..];
            let (key, value) = (take_field(&mut copy)?, take_field(&mut copy)?);
            rows_hash.add_hash(StateHash::from_row(table_index as usize, key, value));
            if payload.len() >= TARGET_FRAME_SIZE {
                stream.write_frame(table_index, &mut payload)?;
            }
        }
        if !payload.is_empty() {
            stream.write_frame(table_index, &mut payload)?;
        }
    }
    check_hash(rows_hash)?;
    stream.write_frame(END_TABLE_INDEX, &mut payload)?;
    Ok(stream.stream.flush()?)
}

/// Fills an empty database, upgrades the rows of an older format, and returns the hash of the rows.
/// Reads nothing after the last frame.
pub(crate) fn import_tables(database: &Database, reader: impl Read) -> StateResult<StateHash> {
    let mut rows_hash = StateHash::default();
    let mut stream = HashedStream::new(reader);
    let is_format1 = stream.read_preamble()?;
    let mut payload = Vec::new();
    loop {
        let transaction = begin_transaction(database, Durability::Immediate)?;
        for _ in 0..FRAMES_PER_TRANSACTION {
            let table_index = stream.read_frame(&mut payload)?;
            if table_index == END_TABLE_INDEX {
                transaction.commit()?;
                return Ok(rows_hash);
            }
            let name = TABLE_NAMES.get(table_index as usize).ok_or_else(|| {
                build_snapshot_error(format!("table index {table_index} is unknown"))
            })?;
            let mut table = transaction.open_table(get_definition(name))?;
            let mut cursor = table.upper_bound_mut(Bound::<&[u8]>::Unbounded)?;
            let mut rows = payload.as_slice();
            while !rows.is_empty() {
                let (key, value) = (take_field(&mut rows)?, take_field(&mut rows)?);
                let upgraded = is_format1
                    .then(|| format1::rows::upgrade_value(table_index, key, value))
                    .transpose()?;
                let value = upgraded.as_deref().unwrap_or(value);
                rows_hash.add_hash(StateHash::from_row(table_index as usize, key, value));
                cursor.insert_before(key, value)?;
            }
            cursor.close()?;
        }
        transaction.commit()?;
    }
}

fn take_field<'a>(rows: &mut &'a [u8]) -> StateResult<&'a [u8]> {
    let (field, rest) = rows
        .split_first_chunk()
        .and_then(|(size, rest)| rest.split_at_checked(u32::from_le_bytes(*size) as usize))
        .ok_or_else(|| build_snapshot_error("a row exceeds its frame"))?;
    *rows = rest;
    Ok(field)
}

fn build_snapshot_error(reason: impl Into<String>) -> StateError {
    StateError::InvalidSnapshot {
        reason: reason.into(),
    }
}

struct HashedStream<S> {
    stream: S,
    hasher: blake3::Hasher,
}

impl<S> HashedStream<S> {
    fn new(stream: S) -> Self {
        Self {
            stream,
            hasher: blake3::Hasher::new(),
        }
    }
}

impl<W: Write> HashedStream<W> {
    fn write_bytes(&mut self, bytes: &[u8]) -> StateResult<()> {
        self.hasher.update(bytes);
        Ok(self.stream.write_all(bytes)?)
    }

    /// Writes and clears `payload`.
    fn write_frame(&mut self, table_index: u32, payload: &mut Vec<u8>) -> StateResult<()> {
        self.write_bytes(&table_index.to_le_bytes())?;
        self.write_bytes(&(payload.len() as u32).to_le_bytes())?;
        self.write_bytes(payload)?;
        payload.clear();
        Ok(self.stream.write_all(self.hasher.finalize().as_bytes())?)
    }
}

impl<R: Read> HashedStream<R> {
    /// Returns whether the snapshot has format version 1.
    fn read_preamble(&mut self) -> StateResult<bool> {
        if self.read_array()? != MAGIC {
            return Err(build_snapshot_error("the magic number is wrong"));
        }
        match u32::from_le_bytes(self.read_array()?) {
            FORMAT_VERSION => Ok(false),
            format1::VERSION => Ok(true),
            version => Err(StateError::FormatVersion(version)),
        }
    }

    fn read_array<const SIZE: usize>(&mut self) -> StateResult<[u8; SIZE]> {
        let mut bytes = [0; SIZE];
        self.read_unhashed(&mut bytes)?;
        self.hasher.update(&bytes);
        Ok(bytes)
    }

    fn read_unhashed(&mut self, bytes: &mut [u8]) -> StateResult<()> {
        self.stream
            .read_exact(bytes)
            .map_err(|error| match error.kind() {
                std::io::ErrorKind::UnexpectedEof => {
                    build_snapshot_error(format!("it is truncated: {error}"))
                }
                _ => error.into(),
            })
    }

    /// Reads a verified payload and returns its table index.
    fn read_frame(&mut self, payload: &mut Vec<u8>) -> StateResult<u32> {
        let offset = self.hasher.count();
        let table_index = u32::from_le_bytes(self.read_array()?);
        let size = u32::from_le_bytes(self.read_array()?);
        if size > MAX_FRAME_SIZE {
            let reason = format!("frame size must be at most {MAX_FRAME_SIZE}, got {size}");
            return Err(build_snapshot_error(reason));
        }
        payload.resize(size as usize, 0);
        self.read_unhashed(payload)?;
        self.hasher.update(payload);
        let mut hash = [0; blake3::OUT_LEN];
        self.read_unhashed(&mut hash)?;
        if self.hasher.finalize() != hash {
            let reason = format!("the frame after {offset} bytes of data has a wrong checksum");
            return Err(build_snapshot_error(reason));
        }
        Ok(table_index)
    }
}
