//! A small record that survives a crash during a write, damage to one copy and a full disk.
//!
//! Each of the two copies is a preallocated file that is overwritten in place: magic number,
//! format version, sequence number, payload size, payload, CRC-64/NVME and padding. A write
//! updates both, one after the other, so that the loss of either copy never undoes it.

use crate::private_file::{self, ExistingFile};
use bytes::Buf;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

const MAGIC: [u8; 8] = *b"CORAVELD";
const FORMAT_VERSION: u16 = 1;
/// A copy has at least this size, and twice the size of its content if the disk has free space.
const MIN_FILE_SIZE: usize = 64 << 10;

/// All methods block. The caller ensures that only one process writes the record.
#[derive(Debug)]
pub struct DurableRecord {
    /// The first copy is written first. The second is intact.
    paths: [PathBuf; 2],
    content: Content,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Content {
    sequence: u64,
    payload: Vec<u8>,
}

impl DurableRecord {
    /// Opens the files `path.0` and `path.1`, and restores a copy that is absent, damaged or old.
    /// If neither exists, creates them with an empty payload. Fails with `InvalidData` if a copy
    /// exists and none is intact, and with `Unsupported` for another format version.
    pub fn open(path: &Path) -> io::Result<Self> {
        let (mut record, intact_count) = Self::read_copies(path)?;
        if intact_count == 0 {
            for _ in 0..2 {
                write_copy(&record.paths, &record.content)?;
                record.paths.reverse();
            }
        } else if intact_count == 1 {
            // An old copy is the normal result of `write_single_copy`.
            if read_copy(&record.paths[0]).is_err() {
                tracing::warn!(path = %record.paths[0].display(), "restoring a record's copy");
            }
            if let Err(error) = write_copy(&record.paths, &record.content) {
                tracing::error!(%error, "cannot restore a record's copy");
            }
        }
        Ok(record)
    }

    /// Replaces a record for which `open` fails with `InvalidData`, for a caller that still knows
    /// its `payload`.
    pub fn rewrite(path: &Path, payload: &[u8]) -> io::Result<()> {
        let (paths, content) = (list_copy_paths(path), Content::default());
        Self { paths, content }.write_payload(payload)
    }

    /// Returns the payload that `open` would find, and writes nothing.
    pub fn read_payload(path: &Path) -> io::Result<Vec<u8>> {
        Ok(Self::read_copies(path)?.0.content.payload)
    }

    /// Also returns the number of copies that have the content.
    fn read_copies(path: &Path) -> io::Result<(Self, usize)> {
        let mut paths = list_copy_paths(path);
        let mut copies = paths.each_ref().map(|path| read_copy(path));
        let get_sequence = |copy: &io::Result<Content>| Some(copy.as_ref().ok()?.sequence);
        if get_sequence(&copies[0]) > get_sequence(&copies[1]) {
            paths.reverse();
            copies.reverse();
        }
        let is_absent = |error: &io::Error| error.kind() == ErrorKind::NotFound;
        let (intact_count, content) = match copies {
            [Err(error), _] | [_, Err(error)] if error.kind() == ErrorKind::Unsupported => {
                return Err(error);
            }
            [Ok(older), Ok(newer)] if older == newer => (2, newer),
            [_, Ok(newer)] => (1, newer),
            [Err(first), Err(second)] if is_absent(&first) && is_absent(&second) => {
                (0, Content::default())
            }
            [first, Err(second)] => {
                let first = first.expect_err("an intact copy is sorted last");
                let message = format!("no copy of the record is intact: {first}; {second}");
                return Err(io::Error::new(ErrorKind::InvalidData, message));
            }
        };
        Ok((Self { paths, content }, intact_count))
    }

    /// Returns the last payload that reached a copy. It is empty before the first write.
    pub fn get_payload(&self) -> &[u8] {
        &self.content.payload
    }

    /// Replaces the payload durably. After an error or a crash the record has the old or the new
    /// payload.
    pub fn write_payload(&mut self, payload: &[u8]) -> io::Result<()> {
        self.write_single_copy(payload)?;
        write_copy(&self.paths, &self.content)
    }

    /// Like `write_payload` with one fsync, but the loss of that copy restores the previous payload.
    pub fn write_single_copy(&mut self, payload: &[u8]) -> io::Result<()> {
        let content = Content {
            sequence: self.content.sequence + 1,
            payload: payload.to_vec(),
        };
        write_copy(&self.paths, &content)?;
        self.content = content;
        self.paths.reverse();
        Ok(())
    }
}

/// One copy in the format of a `DurableRecord`, which a crash during a write destroys. All methods
/// block.
pub struct PaddedFile(PathBuf);

impl PaddedFile {
    pub fn new(path: PathBuf) -> Self {
        Self(path)
    }

    pub fn read_payload(&self) -> io::Result<Vec<u8>> {
        Ok(read_copy(&self.0)?.payload)
    }

    /// Like `read_payload` without its copies, for a caller that verifies the payload itself.
    pub fn read_unverified_payload(&self) -> io::Result<Vec<u8>> {
        let mut file = private_file::open_file(&self.0, File::options().read(true))?;
        let mut header = encode_header(0, 0);
        file.read_exact(&mut header)?;
        let size = u64::from_be_bytes(*header.last_chunk().expect("the header ends with the size"));
        let mut payload = vec![0; size.min(file.metadata()?.len()) as usize];
        file.read_exact(&mut payload).map(|()| payload)
    }

    /// Replaces the payload durably.
    pub fn write_payload(&self, payload: &[u8]) -> io::Result<()> {
        let Ok(file) = private_file::open_file(&self.0, File::options().write(true)) else {
            let (sequence, payload) = (0, payload.to_vec());
            return write_copy(
                &[self.0.clone(), self.0.clone()],
                &Content { sequence, payload },
            );
        };
        // The payload can be megabytes, so it is not copied.
        let header = encode_header(0, payload.len());
        let mut checksum = crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc64Nvme);
        checksum.update(&header);
        checksum.update(payload);
        let parts = [&header, payload, &checksum.finalize().to_be_bytes()];
        let padded_size = compute_padded_size(parts.iter().map(|part| part.len()).sum());
        overwrite_file(&file, &parts, padded_size)
            .map_err(|error| add_path_to_error(&self.0, error))
    }

    /// Creates and pads the file as a write of `payload_size` bytes would, if the disk has space.
    pub fn reserve_space(&self, payload_size: usize) {
        let file = private_file::open_file(&self.0, File::options().create(true).write(true));
        let result = file.and_then(|file| pad_file(&file, compute_padded_size(payload_size)));
        if let Err(error) = result {
            tracing::debug!(path = %self.0.display(), %error, "cannot reserve space");
        }
    }
}

/// One copy in the format of a `DurableRecord`, for a payload whose writes share their fsyncs.
/// A write survives a crash of the process, and after `sync_payload` a power loss. All methods block.
pub struct UnsyncedRecord(File);

impl UnsyncedRecord {
    /// Opens or creates the file, and also returns its payload, which is empty if it is damaged.
    pub fn open(path: &Path) -> io::Result<(Self, Vec<u8>)> {
        let file = private_file::open_file(path, File::options().create(true).write(true))?;
        Ok((Self(file), Self::read_payload(path)))
    }

    /// Returns the payload that `open` would find, and creates nothing.
    pub fn read_payload(path: &Path) -> Vec<u8> {
        read_copy(path).unwrap_or_default().payload
    }

    pub fn write_payload(&self, payload: &[u8]) -> io::Result<()> {
        let (sequence, payload) = (0, payload.to_vec());
        self.0
            .write_all_at(&encode_content(&Content { sequence, payload }), 0)
    }

    pub fn sync_payload(&self) -> io::Result<()> {
        self.0.sync_data()
    }
}

fn list_copy_paths(path: &Path) -> [PathBuf; 2] {
    ["0", "1"].map(|extension| path.with_added_extension(extension))
}

fn compute_checksum(bytes: &[u8]) -> u64 {
    crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, bytes)
}

fn add_path_to_error(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

fn encode_header(sequence: u64, payload_size: usize) -> Vec<u8> {
    let mut bytes = MAGIC.to_vec();
    bytes.extend(FORMAT_VERSION.to_be_bytes());
    bytes.extend(sequence.to_be_bytes());
    bytes.extend((payload_size as u64).to_be_bytes());
    bytes
}

fn encode_content(content: &Content) -> Vec<u8> {
    let mut bytes = encode_header(content.sequence, content.payload.len());
    bytes.extend(&content.payload);
    bytes.extend(compute_checksum(&bytes).to_be_bytes());
    bytes
}

/// Returns the format version and the content, or `None` if the checksum does not match.
fn decode_content(bytes: &[u8]) -> Option<(u16, Content)> {
    let mut input = bytes.strip_prefix(&MAGIC)?;
    let (version, sequence) = (input.try_get_u16().ok()?, input.try_get_u64().ok()?);
    let payload_size = input.try_get_u64().ok()?.try_into().ok()?;
    let payload = input.split_off(..payload_size)?.to_vec();
    let checksum = compute_checksum(&bytes[..bytes.len() - input.len()]);
    (input.try_get_u64() == Ok(checksum)).then_some((version, Content { sequence, payload }))
}

fn read_copy(path: &Path) -> io::Result<Content> {
    let mut bytes = Vec::new();
    let file = private_file::open_file(path, File::options().read(true));
    let result = file.and_then(|mut file| file.read_to_end(&mut bytes));
    let result = result.and_then(|_| match decode_content(&bytes) {
        Some((FORMAT_VERSION, content)) => Ok(content),
        Some((version, _)) => Err(io::Error::new(
            ErrorKind::Unsupported,
            format!("format version {version}, expected {FORMAT_VERSION}"),
        )),
        None => Err(io::Error::other("the checksum does not match")),
    });
    result.map_err(|error| add_path_to_error(path, error))
}

/// Writes the first copy. If that creates it, it gets the owner of the second, also under root.
fn write_copy([path, other_path]: &[PathBuf; 2], content: &Content) -> io::Result<()> {
    let mut bytes = encode_content(content);
    let padded_size = compute_padded_size(bytes.len());
    let result = match private_file::open_file(path, File::options().write(true)) {
        Ok(file) => overwrite_file(&file, &[&bytes], padded_size),
        Err(error) if error.kind() == ErrorKind::NotFound => {
            bytes.resize(padded_size, 0);
            let owner = fs::symlink_metadata(other_path)
                .ok()
                .map(|metadata| metadata.uid());
            private_file::write_owned_file(path, &bytes, ExistingFile::Refuse, owner)
        }
        Err(error) => Err(error),
    };
    result.map_err(|error| add_path_to_error(path, error))
}

fn compute_padded_size(content_size: usize) -> usize {
    (2 * content_size).max(1).next_multiple_of(MIN_FILE_SIZE)
}

fn overwrite_file(file: &File, parts: &[&[u8]], padded_size: usize) -> io::Result<()> {
    let mut offset = 0;
    for part in parts {
        file.write_all_at(part, offset)?;
        offset += part.len() as u64;
    }
    file.sync_data()?;
    // The padding serves later writes, so a full disk does not fail this one.
    drop(pad_file(file, padded_size));
    Ok(())
}

fn pad_file(file: &File, padded_size: usize) -> io::Result<()> {
    let file_size = file.metadata()?.len();
    if let padding_size @ 1.. = padded_size.saturating_sub(file_size as usize) {
        file.write_all_at(&vec![0; padding_size], file_size)?;
        file.sync_data()?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use tempfile::TempDir;

    fn create_record(payload: &[u8]) -> (TempDir, PathBuf, [PathBuf; 2]) {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("facts");
        let mut record = DurableRecord::open(&path).unwrap();
        assert_eq!(record.get_payload(), b"");
        record.write_payload(payload).unwrap();
        let copies = ["facts.0", "facts.1"].map(|name| directory.path().join(name));
        (directory, path, copies)
    }

    fn flip_bit(path: &Path, offset: usize) {
        let mut bytes = fs::read(path).unwrap();
        bytes[offset] ^= 1;
        fs::write(path, bytes).unwrap();
    }

    fn read_payload(path: &Path) -> Vec<u8> {
        DurableRecord::open(path).unwrap().get_payload().to_vec()
    }

    #[test]
    fn damage_to_either_copy_loses_nothing_and_is_repaired() {
        let (_directory, path, copies) = create_record(b"revoked");
        for offset in 0..41 {
            for copy in &copies {
                flip_bit(copy, offset);
                assert_eq!(read_payload(&path), b"revoked", "offset={offset}");
            }
        }
        for copy in &copies {
            fs::remove_file(copy).unwrap();
            assert_eq!(read_payload(&path), b"revoked");
        }
    }

    #[test]
    fn loss_of_both_copies_is_an_error() {
        let (_directory, path, copies) = create_record(b"revoked");
        flip_bit(&copies[0], 30);
        fs::remove_file(&copies[1]).unwrap();
        let error = DurableRecord::open(&path).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::InvalidData);
        assert!(error.to_string().contains("facts.0: the checksum"));
    }

    #[test]
    fn symbolic_link_is_not_followed() {
        let (directory, path, copies) = create_record(b"old");
        let target = directory.path().join("target");
        fs::write(&target, "unrelated").unwrap();
        fs::remove_file(&copies[0]).unwrap();
        std::os::unix::fs::symlink(&target, &copies[0]).unwrap();
        let mut record = DurableRecord::open(&path).unwrap();
        assert_eq!(record.get_payload(), b"old");
        let error = record.write_payload(b"new").unwrap_err();
        assert!(error.to_string().contains("facts.0: expected a regular"));
        assert_eq!(fs::read(&target).unwrap(), b"unrelated");
    }

    #[test]
    fn write_that_reached_one_copy_is_completed() {
        for stale_index in 0..2 {
            let (_directory, path, copies) = create_record(b"old");
            let stale_bytes = fs::read(&copies[stale_index]).unwrap();
            let mut record = DurableRecord::open(&path).unwrap();
            record.write_payload(b"new").unwrap();
            fs::write(&copies[stale_index], stale_bytes).unwrap();
            assert_eq!(read_payload(&path), b"new");
            flip_bit(&copies[1 - stale_index], 0);
            assert_eq!(read_payload(&path), b"new");
        }
    }

    #[test]
    fn write_allocates_no_inode_or_block_and_padding_grows_ahead() {
        let (_directory, path, copies) = create_record(&[1; MIN_FILE_SIZE]);
        let list_allocations = || {
            let metadata = copies.each_ref().map(|copy| fs::metadata(copy).unwrap());
            metadata.map(|metadata| (metadata.ino(), metadata.blocks()))
        };
        let allocations = list_allocations();
        let payload = [2; MIN_FILE_SIZE * 5 / 4];
        let mut record = DurableRecord::open(&path).unwrap();
        record.write_payload(&payload).unwrap();
        assert_eq!(list_allocations(), allocations);
        assert_eq!(read_payload(&path), payload);
    }
}
