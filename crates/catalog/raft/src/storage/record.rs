//! Checksummed records and durable file operations.

use crate::error::{PathContext, ReplicaError};
use crate::types::{StoredValue, decode_value, encode_value};
use std::fs::{DirBuilder, File};
use std::io::{Read, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use tempfile::NamedTempFile;

/// The payload's size and the CRC-32C of that size and the payload, both little-endian `u32`.
pub const HEADER_SIZE: usize = 8;

/// What a record's checksum covers besides the record. The default covers nothing.
#[derive(Clone, Copy, Default)]
pub struct RecordPosition {
    /// The number in the name of the file. Without one, `offset` is not covered either.
    pub salt: Option<u64>,
    pub offset: u64,
}

impl RecordPosition {
    pub fn add_offset(self, byte_count: usize) -> Self {
        let offset = self.offset + byte_count as u64;
        Self { offset, ..self }
    }
}

fn compute_checksum(position: RecordPosition, size_bytes: &[u8], payload: &[u8]) -> [u8; 4] {
    let mut digest = crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc32Iscsi);
    if let Some(salt) = position.salt {
        digest.update([salt, position.offset].map(u64::to_le_bytes).as_flattened());
    }
    digest.update(size_bytes);
    digest.update(payload);
    (digest.finalize() as u32).to_le_bytes()
}

/// `start` is the position of the first byte of `output`.
pub fn append_record(output: &mut Vec<u8>, start: RecordPosition, value: &impl StoredValue) {
    let (payload, position) = (encode_value(value), start.add_offset(output.len()));
    let size = u32::try_from(payload.len()).expect("a record is smaller than a message");
    output.extend(size.to_le_bytes());
    output.extend(compute_checksum(position, &size.to_le_bytes(), &payload));
    output.extend(payload);
}

/// Returns the first record's payload and the remainder, unless it is incomplete or damaged.
pub fn split_record(bytes: &[u8], position: RecordPosition) -> Option<(&[u8], &[u8])> {
    let (header, remainder) = bytes.split_first_chunk::<HEADER_SIZE>()?;
    let (size_bytes, checksum) = header.split_first_chunk::<4>()?;
    let size = u32::from_le_bytes(*size_bytes) as usize;
    let (payload, remainder) = remainder.split_at_checked(size)?;
    // No payload is empty, and zeros would match the checksum of one at some position.
    (size > 0 && compute_checksum(position, size_bytes, payload) == checksum)
        .then_some((payload, remainder))
}

/// Decodes the first record of `bytes`, which were read from `path`, and returns the remainder.
pub fn decode_record<'a, T: StoredValue>(
    bytes: &'a [u8],
    position: RecordPosition,
    path: &Path,
) -> Result<(T, &'a [u8]), ReplicaError> {
    let (payload, remainder) = split_record(bytes, position)
        .ok_or_else(|| ReplicaError::from_corruption(path, "a record fails its checksum"))?;
    // The checksum is valid, so these are the bytes that were written.
    let value =
        decode_value(payload).map_err(|error| ReplicaError::from_unknown_format(path, error))?;
    Ok((value, remainder))
}

/// Returns what follows the format marker `magic` in the contents of `path`.
pub fn strip_magic<'a>(
    bytes: &'a [u8],
    magic: &[u8],
    path: &Path,
) -> Result<&'a [u8], ReplicaError> {
    bytes.strip_prefix(magic).ok_or_else(|| {
        let reason = format!("expected the format marker {}", magic.escape_ascii());
        ReplicaError::from_corruption(path, reason)
    })
}

/// Fails if the file at `path` starts with a later version of the format marker `magic`, whose last
/// two bytes are a decimal version. An absent or damaged file passes.
pub fn check_magic_version(path: &Path, magic: &[u8]) -> Result<(), ReplicaError> {
    let mut actual = vec![0; magic.len()];
    if File::open(path)
        .and_then(|mut file| file.read_exact(&mut actual))
        .is_err()
    {
        return Ok(());
    }
    let version = actual.strip_prefix(&magic[..magic.len() - 2]);
    if version.is_some_and(|digits| digits.iter().all(u8::is_ascii_digit)) && *actual > *magic {
        let (actual, expected) = (actual.escape_ascii(), magic.escape_ascii());
        let reason = format!("its format marker is {actual}, expected at most {expected}");
        return Err(ReplicaError::from_unknown_format(path, reason));
    }
    Ok(())
}

/// Makes the next read of `path` come from the device, except for pages that are not written yet.
pub fn evict_cached_pages(path: &Path) -> Result<(), ReplicaError> {
    let file = File::open(path).with_path(path)?;
    let result = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
    result.map_err(std::io::Error::from).with_path(path)
}

pub fn sync_directory(path: &Path) -> Result<(), ReplicaError> {
    let file = File::open(path).with_path(path)?;
    file.sync_all().with_sync_path(path)
}

fn get_parent(path: &Path) -> &Path {
    let parent = path
        .parent()
        .filter(|parent| !parent.as_os_str().is_empty());
    parent.unwrap_or(Path::new("."))
}

/// Durably creates `path` and its missing ancestors with mode 0700.
pub fn create_directory(path: &Path) -> Result<(), ReplicaError> {
    if path.is_dir() {
        return Ok(());
    }
    create_directory(get_parent(path))?;
    DirBuilder::new()
        .mode(0o700)
        .recursive(true)
        .create(path)
        .with_path(path)?;
    sync_directory(get_parent(path))
}

/// A file of mode 0600 that replaces its destination only when it is complete and durable.
pub struct PendingFile {
    file: NamedTempFile,
    destination: PathBuf,
}

impl PendingFile {
    pub fn create(destination: &Path) -> Result<Self, ReplicaError> {
        let directory = get_parent(destination);
        Ok(Self {
            file: NamedTempFile::new_in(directory).with_path(directory)?,
            destination: destination.to_owned(),
        })
    }

    pub fn get_file(&self) -> &File {
        self.file.as_file()
    }

    pub fn commit(self) -> Result<(), ReplicaError> {
        let path = &self.destination;
        self.get_file().sync_all().with_sync_path(path)?;
        self.file
            .persist(path)
            .map_err(|error| error.error)
            .with_path(path)?;
        sync_directory(get_parent(path))
    }
}

/// Atomically and durably replaces the contents of `path`.
pub fn replace_file(path: &Path, contents: &[u8]) -> Result<(), ReplicaError> {
    let file = PendingFile::create(path)?;
    file.get_file().write_all(contents).with_path(path)?;
    file.commit()
}
