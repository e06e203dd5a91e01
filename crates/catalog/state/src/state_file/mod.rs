//! The state file: a redb database whose every page is verified when it is read.
//!
//! The file is two header blocks, then extents of one checksum block and 1,024 pages. redb's own
//! checksums are verified only by a scan of the whole file.
//!
//! A checksum is stored apart from its page and covers the page's index, so a lost or misdirected
//! write of either is a mismatch. A crash can also leave mismatches, but only in pages that the
//! durable commit does not reach: redb never overwrites those that it reaches, and a two-phase
//! commit syncs its pages before the header refers to them.

mod checksums;
mod device_scrub;
mod header;
#[cfg(test)]
mod tests;

use crate::error::{StateError, StateResult};
use crate::fault::{FaultLatch, StorageFault};
use checksums::{ChecksumTable, PAGES_PER_EXTENT, compute_checksum};
use header::{HEADER_BLOCK_COUNT, HeaderCopies, HeaderCopy, check_header_size, find_later_version};
use parking_lot::{RwLock, RwLockReadGuard};
use redb::backends::FileBackend;
use redb::{BackendError, Database, StorageBackend};
use rustix::io::Errno;
use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::ops::Bound;
use std::path::Path;
use std::sync::Arc;

pub use device_scrub::DeviceScrubber;

/// The size of redb's pages, and of every block of the file.
const BLOCK_SIZE: usize = 4096;
const BLOCKS_PER_EXTENT: u64 = PAGES_PER_EXTENT + 1;
const REDB_MAGIC: &[u8] = b"redb\x1a\n\xa9\r\n";

type BackendResult<T> = Result<T, BackendError>;

pub struct StateFile {
    pub database: Database,
    pub scrubber: DeviceScrubber,
}

/// Opens the state file at `path`, or creates an empty one. Every commit to it that is durable
/// must be a two-phase commit.
pub fn open_database(
    path: &Path,
    cache_size_bytes: usize,
    faults: &FaultLatch,
) -> StateResult<StateFile> {
    check_file_version(path)?;
    let mut options = File::options();
    let file = options.read(true).write(true).create(true).open(path)?;
    let backend = VerifiedBackend::new(FileBackend::new(file), faults.clone());
    let scrubber = DeviceScrubber::open(path, backend.integrity.clone())?;
    let mut builder = Database::builder();
    builder.set_cache_size(cache_size_bytes);
    let database = builder.create_with_backend(backend)?;
    Ok(StateFile { database, scrubber })
}

/// Fails if the state file at `path` has the format of a later release. It changes nothing.
pub fn check_file_version(path: &Path) -> Result<(), StateError> {
    let version = find_later_version(&read_header_blocks(path)?);
    version.map_or(Ok(()), |version| Err(StateError::FormatVersion(version)))
}

/// Returns whether `path` is a database without checksum blocks, as format version 1 stored it.
pub fn is_plain_redb_file(path: &Path) -> io::Result<bool> {
    Ok(read_header_blocks(path)?.starts_with(REDB_MAGIC))
}

/// Returns fewer bytes for a shorter file, and none for an absent one.
fn read_header_blocks(path: &Path) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    let size = HEADER_BLOCK_COUNT * BLOCK_SIZE as u64;
    match File::open(path).and_then(|file| file.take(size).read_to_end(&mut bytes)) {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
        _ => Ok(bytes),
    }
}

/// Returns the offset of the extent's checksum block.
fn get_extent_offset(extent_index: u64) -> u64 {
    (HEADER_BLOCK_COUNT + extent_index * BLOCKS_PER_EXTENT) * BLOCK_SIZE as u64
}

fn get_page_offset(page_index: u64) -> u64 {
    get_extent_offset(page_index / PAGES_PER_EXTENT)
        + (1 + page_index % PAGES_PER_EXTENT) * BLOCK_SIZE as u64
}

/// Returns the index of the first page of a request, which must consist of whole pages.
fn get_first_page_index(offset: u64, size: usize) -> io::Result<u64> {
    if offset.is_multiple_of(BLOCK_SIZE as u64) && size.is_multiple_of(BLOCK_SIZE) {
        return Ok(offset / BLOCK_SIZE as u64);
    }
    Err(io::Error::other(format!(
        "offset {offset} and size {size} must be multiples of {BLOCK_SIZE}"
    )))
}

/// What the file must contain. The backend shares it with the `DeviceScrubber`.
#[derive(Debug, Default)]
struct Integrity {
    header: HeaderCopies,
    checksums: ChecksumTable,
    faults: FaultLatch,
    /// Shared by writes, so that its exclusive holder sees a file that matches the other fields.
    write_lock: RwLock<()>,
}

#[derive(Debug)]
struct VerifiedBackend<B> {
    file: B,
    integrity: Arc<Integrity>,
}

impl<B: StorageBackend> VerifiedBackend<B> {
    fn new(file: B, faults: FaultLatch) -> Self {
        let integrity = Arc::new(Integrity {
            faults,
            ..Integrity::default()
        });
        Self { file, integrity }
    }

    fn report_fault(&self, fault: StorageFault) -> BackendError {
        BackendError::Other(Box::new(self.integrity.faults.record_fault(fault)))
    }

    fn report_corruption(&self, reason: String) -> BackendError {
        self.report_fault(StorageFault::Corrupt(reason))
    }

    fn read_header(&self) -> BackendResult<HeaderCopy> {
        let Some(copy) = self.integrity.header.read_header(&self.file)? else {
            let reason = "both headers of the state file fail their checksums";
            return Err(self.report_corruption(reason.into()));
        };
        // redb writes its magic number last, and refuses a file without it.
        if !copy.padded_header.starts_with(REDB_MAGIC) {
            let reason = "the creation of the state file was interrupted";
            return Err(self.report_corruption(reason.into()));
        }
        match self.file.len()? {
            file_size if file_size < copy.min_file_size => Err(self.report_truncation(file_size)),
            _ => Ok(copy),
        }
    }

    fn report_truncation(&self, file_size: u64) -> BackendError {
        self.report_corruption(format!("the state file is truncated to {file_size} bytes"))
    }

    fn sync_file(&self) -> BackendResult<()> {
        self.file.sync_data().map_err(|error| {
            self.report_fault(StorageFault::SyncFailed(format!("the state file: {error}")))
        })
    }

    fn read_page(&self, page_index: u64, page: &mut [u8]) -> BackendResult<()> {
        let offset = get_page_offset(page_index);
        self.file.read(offset, page)?;
        if self
            .integrity
            .checksums
            .get_checksum(&self.file, page_index)?
            != compute_checksum(page_index, page)
        {
            return Err(self.report_corruption(format!(
                "the page at offset {offset} of the state file fails its checksum"
            )));
        }
        Ok(())
    }
}

impl<B: StorageBackend> StorageBackend for VerifiedBackend<B> {
    fn len(&self) -> BackendResult<u64> {
        let file_size = self.file.len()?;
        let block_count = (file_size / BLOCK_SIZE as u64).saturating_sub(HEADER_BLOCK_COUNT);
        let page_count = block_count - block_count.div_ceil(BLOCKS_PER_EXTENT);
        if page_count == 0 && file_size > 0 {
            return Err(self.report_truncation(file_size));
        }
        Ok(page_count * BLOCK_SIZE as u64)
    }

    fn read(&self, offset: u64, output: &mut [u8]) -> BackendResult<()> {
        if offset == 0 {
            check_header_size(output.len())?;
            output.copy_from_slice(&self.read_header()?.padded_header[..output.len()]);
            return Ok(());
        }
        (get_first_page_index(offset, output.len())?..)
            .zip(output.chunks_mut(BLOCK_SIZE))
            .try_for_each(|(page_index, page)| {
                self.read_page(page_index, page).inspect_err(|error| {
                    if let BackendError::Io(error) = error
                        && Errno::from_io_error(error) == Some(Errno::IO)
                    {
                        self.integrity
                            .faults
                            .record_unreadable_page(get_page_offset(page_index));
                    }
                })
            })
    }

    fn write(&self, offset: u64, data: &[u8]) -> BackendResult<()> {
        let _guard = self.integrity.write_lock.read();
        if offset == 0 {
            // redb syncs a file that has grown before it writes a header.
            let header = &self.integrity.header;
            return header.write_header(&self.file, data, self.file.len()?);
        }
        let first_index = get_first_page_index(offset, data.len())?;
        for (page_index, page) in (first_index..).zip(data.chunks(BLOCK_SIZE)) {
            self.file.write(get_page_offset(page_index), page)?;
            let checksum = compute_checksum(page_index, page);
            self.integrity
                .checksums
                .set_checksum(&self.file, page_index, checksum)?;
        }
        Ok(())
    }

    fn set_len(&self, size: u64) -> BackendResult<()> {
        let page_count = get_first_page_index(size, 0)?;
        let last_offset = page_count.checked_sub(1).map(get_page_offset);
        let file_size = last_offset.map_or(0, |offset| offset + BLOCK_SIZE as u64);
        let mut guard = self.integrity.write_lock.read();
        let header = &self.integrity.header;
        if file_size < self.file.len()?
            && let Some(copy) = header.read_header(&self.file)?
        {
            header.write_header(&self.file, &copy.padded_header, file_size)?;
            RwLockReadGuard::unlocked(&mut guard, || self.sync_data())?;
        }
        self.integrity.checksums.discard_extents_beyond(page_count);
        self.file.set_len(file_size)
    }

    fn sync_data(&self) -> BackendResult<()> {
        let mut guard = self.integrity.write_lock.read();
        self.integrity.checksums.write_changed_blocks(&self.file)?;
        RwLockReadGuard::unlocked(&mut guard, || self.sync_file())?;
        if self.integrity.header.write_second_copy(&self.file)? {
            drop(guard);
            self.sync_file()?;
        }
        Ok(())
    }

    fn close(&self) -> BackendResult<()> {
        self.file.close()
    }

    fn try_lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> BackendResult<bool> {
        self.file.try_lock_range(start, end)
    }

    fn unlock_range(&self, start: Bound<u64>, end: Bound<u64>) -> BackendResult<()> {
        self.file.unlock_range(start, end)
    }

    fn query_lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> BackendResult<bool> {
        self.file.query_lock_range(start, end)
    }
}
