//! The end marker of a log: an index before which every entry has been durable.
//!
//! It is raised after the entries are synced and lowered before they are removed, so a crash never
//! leaves it beyond the log's end. An unreadable entry before it is therefore damage.

use super::record::{create_directory, replace_file};
use crate::error::{PathContext, ReplicaError};
use rustix::io::Errno;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

pub const MAGIC: &[u8] = b"CVREND02";
/// Sorts before the log files, so that a copy in name order reads the marker before the entries.
const FILE_NAME: &str = "0.end";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoredEnd {
    Index(u64),
    Absent,
    Damaged,
    Unreadable,
}

pub fn get_marker_path(directory: &Path) -> PathBuf {
    directory.join(FILE_NAME)
}

/// The result has a fixed size within one sector, so that it can be overwritten in place.
fn encode_marker(end_index: u64) -> Vec<u8> {
    let mut bytes = [MAGIC, &end_index.to_le_bytes()].concat();
    bytes.extend(crc_fast::crc32_iscsi(&bytes).to_le_bytes());
    bytes
}

/// Returns whether the marker's checksum is valid for this release's `MAGIC`, whatever precedes it.
///
/// No checksum covers the version of the other files. So a later release must raise the version of
/// this one first, and a higher version beside a current marker is damage.
pub fn has_current_marker(directory: &Path) -> bool {
    let bytes = fs::read(get_marker_path(directory)).unwrap_or_default();
    let body = bytes.get(MAGIC.len()..).unwrap_or_default();
    body.first_chunk()
        .is_some_and(|index| encode_marker(u64::from_le_bytes(*index))[MAGIC.len()..] == *body)
}

pub fn is_media_error(error: &io::Error) -> bool {
    Errno::from_io_error(error) == Some(Errno::IO)
}

pub fn read_marker(directory: &Path) -> Result<StoredEnd, ReplicaError> {
    let path = get_marker_path(directory);
    let bytes = match fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(StoredEnd::Absent),
        Err(error) if is_media_error(&error) => return Ok(StoredEnd::Unreadable),
        result => result.with_path(&path)?,
    };
    Ok(bytes
        .strip_prefix(MAGIC)
        .and_then(<[u8]>::first_chunk)
        .map(|index_bytes| u64::from_le_bytes(*index_bytes))
        .filter(|&end_index| encode_marker(end_index) == bytes)
        .map_or(StoredEnd::Damaged, StoredEnd::Index))
}

/// Makes the marker of `directory` durable. It may run concurrently with an append.
pub fn sync_marker(directory: &Path) -> Result<(), ReplicaError> {
    let path = get_marker_path(directory);
    let file = File::open(&path).with_path(&path)?;
    file.sync_data().with_sync_path(&path)
}

pub struct MarkerWriter {
    file: File,
    path: PathBuf,
}

impl MarkerWriter {
    /// Durably replaces the marker of `directory`, and creates the directory if it is absent.
    pub fn create(directory: &Path, end_index: u64) -> Result<Self, ReplicaError> {
        create_directory(directory)?;
        let path = get_marker_path(directory);
        replace_file(&path, &encode_marker(end_index))?;
        let file = File::options().write(true).open(&path).with_path(&path)?;
        Ok(Self { file, path })
    }

    /// Does not sync: after a power failure the marker may have its previous, lower value.
    pub fn raise_end(&self, end_index: u64) -> Result<(), ReplicaError> {
        self.file
            .write_all_at(&encode_marker(end_index), 0)
            .with_path(&self.path)
    }
}
