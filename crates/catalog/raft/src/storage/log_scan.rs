//! Indexes the files of a log directory, and distinguishes an interrupted append from damage.

use super::chain::LogRecord;
use super::log_end::{StoredEnd, get_marker_path, is_media_error, read_marker};
use super::record::{HEADER_SIZE, RecordPosition, check_magic_version, split_record};
use crate::error::{PathContext, ReplicaError};
use crate::types::decode_value;
use rustix::io::Errno;
use std::collections::VecDeque;
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::{fmt, fs};

pub const MAGIC: &[u8] = b"CVRLOG02";
/// A file with a salt in its name. Only archives have those.
const SALTED_MAGIC: &[u8] = b"CVRLOG03";
/// The records of `MAGIC`, in a log that may lack an end marker.
const VERSION_1_MAGIC: &[u8] = b"CVRLOG01";
const READ_ERROR_REASON: &str = "a read fails with an I/O error";
const FOREIGN_RECORD_REASON: &str = "a record belongs to another log";
const READ_BLOCK_SIZE: u64 = 4096;

/// Takes an index and the payload of the record at it, in index order. Returns false if the record
/// belongs to another log.
pub type RecordCheck<'a> = &'a mut dyn FnMut(u64, &[u8]) -> bool;

/// A file, or in a damaged one a run of consecutive intact records.
pub struct LogFile {
    pub path: PathBuf,
    pub first_index: u64,
    /// The offset of each intact record, then the end of the last one.
    pub offsets: Vec<u64>,
    pub is_version_1: bool,
    /// See `RecordPosition`. It is in the name, because a foreign block would replace it in a header.
    pub salt: Option<u64>,
}

impl LogFile {
    pub fn new(path: PathBuf, first_index: u64, salt: Option<u64>) -> Self {
        Self {
            path,
            first_index,
            offsets: vec![MAGIC.len() as u64],
            is_version_1: false,
            salt,
        }
    }

    /// Returns the file `INDEX.log` or `INDEX-SALT.log` of `directory`.
    pub fn from_directory(directory: &Path, first_index: u64, salt: Option<u64>) -> Self {
        let suffix = salt.map(|salt| format!("-{salt:016x}")).unwrap_or_default();
        Self::new(
            directory.join(format!("{first_index:020}{suffix}.log")),
            first_index,
            salt,
        )
    }

    fn parse_path(path: &Path) -> Option<Self> {
        let stem = path.file_name()?.to_str()?.strip_suffix(".log")?;
        let (index, salt) = match stem.split_once('-') {
            Some((index, salt)) => (
                index,
                Some(
                    u64::from_str_radix(salt, 16)
                        .ok()
                        .filter(|_| salt.len() == 16)?,
                ),
            ),
            None => (stem, None),
        };
        Some(Self::new(path.to_owned(), index.parse().ok()?, salt))
    }

    pub fn get_magic(&self) -> &'static [u8] {
        self.salt.map_or(MAGIC, |_| SALTED_MAGIC)
    }

    pub fn get_position(&self, offset: u64) -> RecordPosition {
        let salt = self.salt;
        RecordPosition { salt, offset }
    }

    pub fn get_end_position(&self) -> RecordPosition {
        self.get_position(self.get_size())
    }

    pub fn get_size(&self) -> u64 {
        self.offsets[self.offsets.len() - 1]
    }

    pub fn get_next_index(&self) -> u64 {
        self.first_index + self.offsets.len() as u64 - 1
    }
}

/// Log entries that were durable, or may have been.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EntryRange {
    pub first_index: u64,
    /// Exclusive. `None` if the end is unknown.
    pub end_index: Option<u64>,
}

impl fmt::Display for EntryRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let first_index = self.first_index;
        match self.end_index {
            None => write!(formatter, "any log entries from {first_index} on"),
            Some(end_index) if end_index <= first_index => write!(formatter, "no log entries"),
            Some(end_index) => write!(formatter, "log entries {first_index} to {}", end_index - 1),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogDamage {
    pub path: PathBuf,
    pub reason: &'static str,
    pub lost_entries: EntryRange,
}

impl From<LogDamage> for ReplicaError {
    fn from(damage: LogDamage) -> Self {
        // The error may be transient, so it is no evidence of corruption.
        if damage.reason == READ_ERROR_REASON {
            let (path, error) = (damage.path, Errno::IO.into());
            return Self::Io { path, error };
        }
        let reason = format!("{}; lost: {}", damage.reason, damage.lost_entries);
        Self::from_corruption(&damage.path, reason)
    }
}

pub struct LogScan {
    /// Where there is damage, a file ends before the next one starts.
    pub files: VecDeque<LogFile>,
    pub damage: Vec<LogDamage>,
    /// The index in the end marker, if that is intact.
    pub marked_end: Option<u64>,
}

impl LogScan {
    /// Adds intact records that follow the first damage in each file. Another archive may supply the
    /// entries in between.
    pub fn index_records_after_damage(&mut self) {
        for file in std::mem::take(&mut self.files) {
            let damage = self.damage.iter().find(|damage| damage.path == file.path);
            let runs = damage.and_then(|damage| find_runs(&file, damage));
            self.files.push_back(file);
            self.files.extend(runs.into_iter().flatten());
        }
    }
}

/// Returns the runs of consecutive records within the lost entries of `damage`, in index order.
///
/// A run may be a part of another log that a lost or misdirected write has left. The caller can
/// tell that from a hash chain. Without one, a run must end both at the end of `file` and at that
/// of its `damage`.
fn find_runs(file: &LogFile, damage: &LogDamage) -> Option<Vec<LogFile>> {
    let end_index = damage.lost_entries.end_index?;
    let (range_offset, bytes) = read_readable_suffix(&file.path, file.get_size())?;
    let get_offset = |remainder: &[u8]| range_offset + (bytes.len() - remainder.len()) as u64;
    let get_position = |remainder: &[u8]| file.get_position(get_offset(remainder));
    let (mut runs, mut remainder) = (Vec::<(LogFile, bool)>::new(), &bytes[..]);
    while damage.reason == FOREIGN_RECORD_REASON
        && let Some((_, following)) = split_record(remainder, get_position(remainder))
    {
        remainder = following;
    }
    while !remainder.is_empty() {
        let offset = get_offset(remainder);
        let record = split_record(remainder, get_position(remainder))
            .and_then(|(payload, following)| {
                Some((decode_value::<LogRecord>(payload).ok()?, following))
            })
            .filter(|(record, _)| record.entry.log_id.index > file.get_next_index());
        let Some((record, following)) = record else {
            remainder = &remainder[1..];
            continue;
        };
        let index = record.entry.log_id.index;
        let (mut run, is_chained) = runs
            .pop_if(|(run, _)| (run.get_next_index(), run.get_size()) == (index, offset))
            .unwrap_or_else(|| {
                let run = LogFile {
                    offsets: vec![offset],
                    ..LogFile::new(file.path.clone(), index, file.salt)
                };
                (run, record.previous_hash.is_some())
            });
        run.offsets.push(get_offset(following));
        runs.push((run, is_chained));
        remainder = following;
    }
    let mut selected = Vec::<LogFile>::new();
    for (run, is_chained) in runs.into_iter().rev() {
        let max_index = selected.last().map_or(end_index, |later| later.first_index);
        let is_last = (run.get_next_index(), run.get_size()) == (end_index, get_offset(&[]));
        if is_last || (is_chained && run.get_next_index() <= max_index) {
            selected.push(run);
        }
    }
    selected.reverse();
    Some(selected)
}

/// Returns the offset and the bytes that follow both `min_offset` and the last unreadable block.
fn read_readable_suffix(path: &Path, min_offset: u64) -> Option<(u64, Vec<u8>)> {
    let file = fs::File::open(path).ok()?;
    let (mut offset, mut blocks) = (file.metadata().ok()?.len(), Vec::new());
    while offset > min_offset {
        let start = min_offset.max((offset - 1) / READ_BLOCK_SIZE * READ_BLOCK_SIZE);
        let mut block = vec![0; (offset - start) as usize];
        if file.read_exact_at(&mut block, start).is_err() {
            break;
        }
        blocks.push(block);
        offset = start;
    }
    blocks.reverse();
    Some((offset, blocks.concat()))
}

/// What follows the intact records of a file.
#[derive(Clone, Copy, PartialEq, Eq)]
enum FileTail {
    Empty,
    /// The prefix of one record.
    Truncated,
    BadChecksum,
    BadMagic,
    ForeignRecord,
    Unreadable,
}

impl FileTail {
    fn from_bytes(bytes: &[u8], position: RecordPosition) -> Self {
        let Some((size_bytes, after_size)) = bytes.split_first_chunk::<4>() else {
            return if bytes.is_empty() {
                Self::Empty
            } else {
                Self::Truncated
            };
        };
        if HEADER_SIZE + u32::from_le_bytes(*size_bytes) as usize <= bytes.len() {
            return Self::BadChecksum;
        }
        // A damaged size field also points beyond the end, but its record is whole, or has successors.
        let actual_size = bytes.len().saturating_sub(HEADER_SIZE) as u32;
        let is_whole =
            split_record(&[&actual_size.to_le_bytes(), after_size].concat(), position).is_some();
        let has_record =
            |offset| split_record(&bytes[offset..], position.add_offset(offset)).is_some();
        if is_whole || (1..bytes.len()).any(has_record) {
            return Self::BadChecksum;
        }
        Self::Truncated
    }

    fn describe_damage(self) -> &'static str {
        match self {
            Self::Empty => "it is truncated, or the next log file is missing",
            Self::Truncated => "it is truncated",
            Self::BadChecksum => "a record fails its checksum",
            Self::BadMagic => "its format marker is unknown",
            Self::ForeignRecord => FOREIGN_RECORD_REASON,
            Self::Unreadable => READ_ERROR_REASON,
        }
    }
}

fn list_log_files(directory: &Path) -> Result<Vec<LogFile>, ReplicaError> {
    let mut files = Vec::new();
    if directory.try_exists().with_path(directory)? {
        for entry in fs::read_dir(directory).with_path(directory)? {
            let path = entry.with_path(directory)?.path();
            files.extend(LogFile::parse_path(&path));
        }
    }
    files.sort_by_key(|file| (file.first_index, file.salt));
    Ok(files)
}

/// Fails if a later release has written to the log in `directory`.
pub fn check_log_version(directory: &Path) -> Result<(), ReplicaError> {
    for file in list_log_files(directory)? {
        check_magic_version(&file.path, MAGIC)?;
    }
    check_magic_version(&get_marker_path(directory), super::log_end::MAGIC)
}

fn index_records(file: &mut LogFile, is_own_record: RecordCheck) -> Result<FileTail, ReplicaError> {
    let mut bytes = Vec::new();
    // The bytes before a bad sector stay in `bytes`.
    let result = fs::File::open(&file.path).and_then(|mut reader| reader.read_to_end(&mut bytes));
    let read_failure = match result {
        Err(error) if is_media_error(&error) => Some(FileTail::Unreadable),
        result => result.map(|_| None).with_path(&file.path)?,
    };
    file.is_version_1 = file.salt.is_none() && bytes.starts_with(VERSION_1_MAGIC);
    if !file.is_version_1 && !bytes.starts_with(file.get_magic()) {
        return Ok(read_failure.unwrap_or(FileTail::BadMagic));
    }
    let mut remainder = &bytes[MAGIC.len()..];
    while let Some((payload, following)) = split_record(remainder, file.get_end_position()) {
        if !is_own_record(file.get_next_index(), payload) {
            return Ok(FileTail::ForeignRecord);
        }
        remainder = following;
        file.offsets.push((bytes.len() - remainder.len()) as u64);
    }
    Ok(read_failure.unwrap_or_else(|| FileTail::from_bytes(remainder, file.get_end_position())))
}

/// Reads `directory` and changes nothing. Only a log of format version 1 may lack its end marker.
pub fn scan_log(
    directory: &Path,
    needs_marker: bool,
    is_own_record: RecordCheck,
) -> Result<LogScan, ReplicaError> {
    // The marker is read first, because another process may be appending.
    let stored_end = read_marker(directory)?;
    let files = list_log_files(directory)?;
    let mut damage = Vec::new();
    let mut add_damage = |path: &Path, reason, first_index, end_index| {
        damage.push(LogDamage {
            path: path.to_owned(),
            reason,
            lost_entries: EntryRange {
                first_index,
                end_index,
            },
        });
    };
    let marked_end = match stored_end {
        StoredEnd::Index(end_index) => Some(end_index),
        StoredEnd::Absent | StoredEnd::Damaged | StoredEnd::Unreadable => None,
    };
    let (mut unread_files, mut files) = (VecDeque::from(files), Vec::new());
    while let Some(mut file) = unread_files.pop_front() {
        let tail = index_records(&mut file, is_own_record)?;
        let next_index = file.get_next_index();
        // An incremental copy keeps the files that a rollback of its source has removed.
        while let Some(stale) = unread_files.pop_front_if(|file| file.first_index < next_index) {
            add_damage(
                &stale.path,
                "it starts inside the previous log file",
                next_index,
                Some(next_index),
            );
        }
        let successor_index = unread_files.front().map(|file| file.first_index);
        let is_intact = match (successor_index, marked_end) {
            _ if matches!(tail, FileTail::BadMagic | FileTail::Unreadable) => false,
            (Some(successor_index), _) => next_index == successor_index,
            (None, Some(end_index)) => next_index >= end_index,
            (None, None) => !matches!(tail, FileTail::BadChecksum | FileTail::ForeignRecord),
        };
        if !is_intact {
            let end_index = successor_index.or(marked_end);
            add_damage(&file.path, tail.describe_damage(), next_index, end_index);
        } else if tail != FileTail::Empty {
            tracing::info!(path = ?file.path, next_index, "ignoring an interrupted append");
        }
        files.push(file);
    }
    let next_index = files.last().map_or(0, LogFile::get_next_index);
    let marker_path = get_marker_path(directory);
    match stored_end {
        StoredEnd::Index(1..) if files.is_empty() => {
            add_damage(directory, "its log files are missing", 0, marked_end)
        }
        StoredEnd::Absent if needs_marker || files.iter().any(|file| !file.is_version_1) => {
            add_damage(&marker_path, "it is missing", next_index, None)
        }
        StoredEnd::Damaged => add_damage(&marker_path, "it fails its checksum", next_index, None),
        StoredEnd::Unreadable => add_damage(&marker_path, READ_ERROR_REASON, next_index, None),
        StoredEnd::Index(_) | StoredEnd::Absent => {}
    }
    Ok(LogScan {
        files: files.into(),
        damage,
        marked_end,
    })
}
