//! A directory of the operating system.

mod page_cache;
mod threads;

pub(crate) use threads::ThreadPool;

use crate::backend::{FileHandle, FileSystem, PageCache};
use crate::file::copy_to_blocks;
use crate::{BLOCK_SIZE, DirectoryEntry, Metadata, Space};
use bytes::Bytes;
use page_cache::BufferedFile;
use rustix::fs::{FallocateFlags, OFlags, SeekFrom, fallocate, fcntl_setfl, fstatvfs, seek};
use rustix::io::{Errno, pread, pwritev, retry_on_intr};
use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, ErrorKind, IoSlice};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// Reported for a tmpfs without a size limit.
const UNLIMITED_BYTES: u64 = u64::MAX >> 16;
/// The unit of `st_blocks`.
const STAT_BLOCK_SIZE: u64 = 512;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Access {
    ReadOnly,
    ReadWrite,
}

pub(crate) struct RealFileSystem {
    root_path: PathBuf,
    /// Holds the lock.
    root: Arc<File>,
    access: Access,
}

impl RealFileSystem {
    pub fn open(root_path: &Path, access: Access) -> io::Result<Self> {
        let root_path = std::path::absolute(root_path)?;
        if access == Access::ReadWrite {
            create_directories(&root_path)?;
        }
        let root = Arc::new(File::open(&root_path)?);
        if access == Access::ReadWrite {
            root.try_lock().map_err(|error| match error {
                TryLockError::WouldBlock => {
                    io::Error::new(ErrorKind::WouldBlock, "another process has locked it")
                }
                TryLockError::Error(error) => error,
            })?;
        }
        Ok(Self {
            root_path,
            root,
            access,
        })
    }

    fn resolve_for_change(&self, path: &Path) -> io::Result<PathBuf> {
        match self.access {
            Access::ReadOnly => Err(Errno::ROFS.into()),
            Access::ReadWrite => Ok(self.root_path.join(path)),
        }
    }

    fn create_handle(&self, file: File) -> io::Result<Arc<dyn FileHandle>> {
        let metadata = file.metadata()?;
        if metadata.is_dir() {
            return Err(Errno::ISDIR.into());
        }
        match fcntl_setfl(&file, OFlags::DIRECT) {
            // A file system without direct I/O gets the same requests through the page cache.
            Ok(()) | Err(Errno::INVAL) => {}
            Err(error) => return Err(error.into()),
        }
        Ok(Arc::new(RealFile {
            buffered_file: BufferedFile::reopen_file(&file).ok(),
            file,
            inode: metadata.ino(),
            _lock: self.root.clone(),
        }))
    }
}

impl FileSystem for RealFileSystem {
    fn create_directory(&self, path: &Path) -> io::Result<()> {
        DirBuilder::new()
            .mode(0o700)
            .create(self.resolve_for_change(path)?)
    }

    fn remove_directory(&self, path: &Path) -> io::Result<()> {
        fs::remove_dir(self.resolve_for_change(path)?)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        File::open(self.root_path.join(path))?.sync_all()
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<DirectoryEntry>> {
        let mut entries = Vec::new();
        for entry in fs::read_dir(self.root_path.join(path))? {
            let entry = entry?;
            entries.push(DirectoryEntry {
                name: entry.file_name().to_string_lossy().into_owned(),
                is_directory: entry.file_type()?.is_dir(),
            });
        }
        entries.sort_unstable();
        Ok(entries)
    }

    fn create_file(&self, path: &Path) -> io::Result<Arc<dyn FileHandle>> {
        let mut options = File::options();
        options.read(true).write(true).create_new(true).mode(0o600);
        self.create_handle(options.open(self.resolve_for_change(path)?)?)
    }

    fn create_unnamed_file(&self) -> io::Result<Arc<dyn FileHandle>> {
        self.create_handle(tempfile::tempfile_in(
            self.resolve_for_change(Path::new(""))?,
        )?)
    }

    fn open_file(&self, path: &Path) -> io::Result<Arc<dyn FileHandle>> {
        let path = self.root_path.join(path);
        let open = |is_writable| File::options().read(true).write(is_writable).open(&path);
        // A file system that was remounted read-only after an error still serves reads.
        let file = match open(self.access == Access::ReadWrite) {
            Err(error) if error.kind() == ErrorKind::ReadOnlyFilesystem => open(false)?,
            result => result?,
        };
        self.create_handle(file)
    }

    fn rename(&self, source: &Path, destination: &Path) -> io::Result<()> {
        fs::rename(
            self.resolve_for_change(source)?,
            self.resolve_for_change(destination)?,
        )
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(self.resolve_for_change(path)?)
    }

    fn get_metadata(&self, path: &Path) -> io::Result<Metadata> {
        fs::metadata(self.root_path.join(path)).map(convert_metadata)
    }

    fn get_space(&self) -> io::Result<Space> {
        let status = fstatvfs(&self.root)?;
        let (total_bytes, available_bytes) = match status.f_blocks {
            0 => (UNLIMITED_BYTES, UNLIMITED_BYTES),
            block_count => (
                block_count * status.f_frsize,
                status.f_bavail * status.f_frsize,
            ),
        };
        let has_free_inode = status.f_files == 0 || status.f_ffree > 0;
        Ok(Space {
            total_bytes,
            available_bytes: if has_free_inode { available_bytes } else { 0 },
        })
    }
}

struct RealFile {
    file: File,
    /// Without it, every read goes to the medium.
    buffered_file: Option<BufferedFile>,
    inode: u64,
    /// No other process may open the disk while a write to this file can still take effect.
    _lock: Arc<File>,
}

impl RealFile {
    fn change_allocation(&self, flags: FallocateFlags, range: &Range<u64>) -> Result<(), Errno> {
        retry_on_intr(|| fallocate(&self.file, flags, range.start, range.end - range.start))
    }

    /// Overwrites the blocks of `range` that lie within the file.
    fn write_zeros(&self, range: Range<u64>) -> io::Result<()> {
        const STEP_SIZE: usize = 1 << 20;
        let size = self.file.metadata()?.len();
        let end = range.end.min(size.next_multiple_of(BLOCK_SIZE));
        let zeros = copy_to_blocks(&[vec![0; STEP_SIZE]]);
        for offset in (range.start..end).step_by(STEP_SIZE) {
            self.write_blocks(
                offset,
                &[zeros.slice(..STEP_SIZE.min((end - offset) as usize))],
            )?;
        }
        if end > size {
            self.set_size(size)?;
        }
        Ok(())
    }
}

impl FileHandle for RealFile {
    fn get_inode(&self) -> u64 {
        self.inode
    }

    fn read_blocks(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let mut total_size = 0;
        while total_size < buffer.len() {
            let position = offset + total_size as u64;
            let size = retry_on_intr(|| pread(&self.file, &mut buffer[total_size..], position))?;
            total_size += size;
            if size == 0 || !(size as u64).is_multiple_of(BLOCK_SIZE) {
                break;
            }
        }
        Ok(total_size)
    }

    fn write_blocks(&self, mut offset: u64, parts: &[Bytes]) -> io::Result<()> {
        let mut slices: Vec<_> = parts.iter().map(|part| IoSlice::new(part)).collect();
        let mut slices = &mut slices[..];
        while !slices.is_empty() {
            // rustix passes at most IOV_MAX slices.
            let size = retry_on_intr(|| pwritev(&self.file, slices, offset))?;
            if size == 0 {
                return Err(ErrorKind::WriteZero.into());
            }
            IoSlice::advance_slices(&mut slices, size);
            offset += size as u64;
        }
        Ok(())
    }

    fn preallocate(&self, range: Range<u64>) -> io::Result<()> {
        match self.change_allocation(FallocateFlags::empty(), &range) {
            Err(Errno::OPNOTSUPP) => self.set_size(range.end.max(self.file.metadata()?.len())),
            result => Ok(result?),
        }
    }

    fn punch_hole(&self, range: Range<u64>) -> io::Result<()> {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        match self.change_allocation(flags, &range) {
            Err(Errno::OPNOTSUPP) => self.write_zeros(range),
            result => Ok(result?),
        }
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.file.set_len(size)
    }

    fn find_data(&self, offset: u64) -> io::Result<Option<Range<u64>>> {
        let range = seek(&self.file, SeekFrom::Data(offset))
            .and_then(|start| Ok(start..seek(&self.file, SeekFrom::Hole(start))?));
        match range {
            Err(Errno::NXIO) => Ok(None),
            result => Ok(Some(result?)),
        }
    }

    fn sync_data(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    fn get_metadata(&self) -> io::Result<Metadata> {
        self.file.metadata().map(convert_metadata)
    }

    fn get_page_cache(&self) -> Option<&(dyn PageCache + 'static)> {
        Some(self.buffered_file.as_ref()?)
    }
}

fn convert_metadata(metadata: fs::Metadata) -> Metadata {
    Metadata {
        size: metadata.len(),
        allocated_size: metadata.blocks() * STAT_BLOCK_SIZE,
        is_directory: metadata.is_dir(),
        mode: metadata.mode() & 0o7777,
        device: metadata.dev(),
        inode: metadata.ino(),
        created: metadata.created().ok(),
    }
}

/// Creates the absolute `path` and its missing ancestors durably.
fn create_directories(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else {
        return Ok(());
    };
    create_directories(parent)?;
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    File::open(parent)?.sync_all()
}
