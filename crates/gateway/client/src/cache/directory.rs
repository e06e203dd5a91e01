//! The cache's directory: one sparse file per segment, with each sealed stripe at a fixed offset.
//!
//! Writes are not synced and there is no index file, because a hole or a torn stripe fails
//! authentication. Every function blocks.

use super::segment_lru::SegmentLru;
use coravel_runtime::private_file::{create_directory, open_file};
use coravel_types::SegmentId;
use parking_lot::Mutex;
use rustix::io::Errno;
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

const FILE_SUFFIX: &str = ".stripes";
/// A file counts with its length, rounded up to this.
const BLOCK_SIZE: u64 = 4096;
/// The cache leaves a twentieth of its file system free, and at most this: the audit log may share it.
const MAX_RESERVED_SIZE: u64 = 1 << 30;

pub(super) type FileIndex = Arc<Mutex<SegmentLru<()>>>;

pub(super) struct CacheDirectory {
    path: PathBuf,
    /// Holds the lock. `None` while the directory cannot be opened.
    handle: Option<File>,
    mount_point: PathBuf,
    index: FileIndex,
    /// Returns the bytes that the cache may add, or the negative of those that it must free.
    measure_free_space: fn(&Path) -> io::Result<i64>,
}

pub(super) fn get_file_path(directory: &Path, segment: SegmentId) -> PathBuf {
    directory.join(hex::encode(segment.to_bytes()) + FILE_SUFFIX)
}

fn parse_file_name(entry: &fs::DirEntry) -> Option<SegmentId> {
    let bytes = hex::FromHex::from_hex(entry.file_name().to_str()?.strip_suffix(FILE_SUFFIX)?);
    bytes.ok().map(SegmentId::from_bytes)
}

fn measure_free_space(path: &Path) -> io::Result<i64> {
    let status = rustix::fs::statvfs(path)?;
    // A file system without a size reports no blocks.
    if status.f_blocks == 0 {
        return Ok(i64::MAX);
    }
    let get_size = |block_count: u64| block_count.saturating_mul(status.f_frsize).min(1 << 62);
    let reserved_size = (get_size(status.f_blocks) / 20).min(MAX_RESERVED_SIZE);
    Ok(get_size(status.f_bavail) as i64 - reserved_size as i64)
}

fn lock_directory(path: &Path) -> io::Result<File> {
    // The creation would report a directory on a failed disk as an existing file.
    path.try_exists()?;
    create_directory(path)?;
    let handle = File::open(path)?;
    handle.try_lock().map_err(|error| match error {
        TryLockError::WouldBlock => io::Error::other("another process has locked it"),
        TryLockError::Error(error) => error,
    })?;
    Ok(handle)
}

/// Returns the root of the file system that has `path`, or would have it. That of a failed one is
/// the first directory without a status.
fn find_mount_point(path: &Path) -> PathBuf {
    let find_device = |path: &Path| fs::metadata(path).map(|metadata| metadata.dev());
    let is_mount_point = |path: &&Path| match (find_device(path), path.parent().map(find_device)) {
        (Ok(device), Some(Ok(parent_device))) => device != parent_device,
        (Err(error), Some(Ok(_))) => is_disk_failure(&error),
        _ => false,
    };
    let mount_point = path.ancestors().find(is_mount_point);
    mount_point.unwrap_or(Path::new("")).to_owned()
}

/// Returns whether `error` comes from a failed device or file system, and not from a wrong setting.
fn is_disk_failure(error: &io::Error) -> bool {
    use Errno as E;
    matches!(
        Errno::from_io_error(error),
        Some(E::IO | E::BADMSG | E::UCLEAN | E::NXIO | E::NODEV | E::NOTCONN | E::STALE)
    )
}

impl CacheDirectory {
    /// Creates and locks the directory. The index is empty until `index_files`. On a failed disk,
    /// each later change tries again.
    pub fn open(path: PathBuf, capacity: u64) -> io::Result<Self> {
        Ok(Self {
            handle: match lock_directory(&path) {
                Err(error) if is_disk_failure(&error) => None,
                result => Some(result?),
            },
            mount_point: find_mount_point(&path),
            path,
            index: Arc::new(Mutex::new(SegmentLru::new(capacity))),
            measure_free_space,
        })
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn share_index(&self) -> FileIndex {
        self.index.clone()
    }

    /// The time of a file's last write stands for its last use. Other files are left alone.
    pub fn index_files(&self) -> io::Result<()> {
        let describe_file = |entry: fs::DirEntry| {
            let segment = parse_file_name(&entry)?;
            let metadata = entry.metadata().ok()?;
            Some((metadata.modified().ok()?, segment, metadata.len()))
        };
        let mut files = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            files.extend(describe_file(entry?));
        }
        files.sort_unstable();
        let mut result = Ok(());
        for (_, segment, size) in files {
            result = result.and(self.reserve_space(segment, size).map(drop));
        }
        result
    }

    /// Creates, locks and indexes the directory again if it has been deleted or replaced, or has failed.
    fn reopen_if_replaced(&mut self) -> io::Result<()> {
        let get_identity = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
        if let Some(Ok(expected)) = self.handle.as_ref().map(File::metadata)
            && fs::metadata(&self.path).is_ok_and(|it| get_identity(it) == get_identity(expected))
        {
            return Ok(());
        }
        self.index.lock().clear_segments();
        // An open handle would keep a failed disk from being unmounted.
        if let Some(handle) = self.handle.take() {
            // A new mount may hide the old directory, which no sweep would then reach.
            let entries = fs::read_dir(format!("/proc/self/fd/{}", handle.as_raw_fd()));
            for entry in entries.into_iter().flatten().map_while(Result::ok) {
                if parse_file_name(&entry).is_some() {
                    drop(fs::remove_file(entry.path()));
                }
            }
        }
        // The next mount would hide files in the parent file system from every sweep.
        if !find_mount_point(&self.path).starts_with(&self.mount_point) {
            let mount_point = self.mount_point.display();
            return Err(io::Error::other(format!("{mount_point} is not mounted")));
        }
        self.handle = Some(lock_directory(&self.path)?);
        tracing::warn!(directory = %self.path.display(), "the cache directory was deleted, replaced or unusable");
        self.index_files()
    }

    /// Lists the files and not the index, which lacks a file whose removal has failed. Also frees
    /// the reserve of a file system that another program has filled.
    pub fn list_segments(&mut self) -> io::Result<Vec<SegmentId>> {
        self.reopen_if_replaced()?;
        // The listing must succeed even if this cannot.
        drop(self.free_space(0));
        let entries = fs::read_dir(&self.path)?;
        entries
            .filter_map(|entry| entry.map(|entry| parse_file_name(&entry)).transpose())
            .collect()
    }

    /// Returns the total size that the files can reach with the current free space.
    pub fn get_usable_capacity(&self) -> io::Result<u64> {
        let free_size = (self.measure_free_space)(&self.path)?;
        let index = self.index.lock();
        let size = index.get_total_size().saturating_add_signed(free_size);
        Ok(size.min(index.get_capacity()))
    }

    /// Evicts files until that of `segment` can have `size` bytes. Returns whether it can.
    fn reserve_space(&self, segment: SegmentId, size: u64) -> io::Result<bool> {
        let evicted = {
            let mut index = self.index.lock();
            let previous_size = index.remove_segment(segment).map_or(0, |((), size)| size);
            let size = size.next_multiple_of(BLOCK_SIZE).max(previous_size);
            index.insert_segment(segment, (), size)
        };
        self.remove_files(&evicted)?;
        Ok(!evicted.contains(&segment))
    }

    /// Removes the least recently used files, and returns whether they had at least `size` bytes.
    fn evict_files(&self, size: u64) -> io::Result<bool> {
        let (evicted, evicted_size) = self.index.lock().evict_segments(size);
        self.remove_files(&evicted)?;
        Ok(evicted_size >= size)
    }

    /// Evicts files until the file system has `size` free bytes besides the reserve.
    fn free_space(&self, size: u64) -> io::Result<()> {
        let missing_size = (size as i64).saturating_sub((self.measure_free_space)(&self.path)?);
        if self.evict_files(missing_size.max(0) as u64)? {
            Ok(())
        } else {
            Err(ErrorKind::StorageFull.into())
        }
    }

    pub fn write_stripe(
        &mut self,
        segment: SegmentId,
        offset: u64,
        sealed: &[u8],
    ) -> io::Result<()> {
        self.reopen_if_replaced()?;
        let size = sealed.len() as u64;
        self.free_space(size)?;
        let write_file = || {
            if !self.reserve_space(segment, offset + size)? {
                return Ok(());
            }
            let path = get_file_path(&self.path, segment);
            open_file(&path, File::options().write(true).create(true))?.write_all_at(sealed, offset)
        };
        match write_file() {
            // The free space shows neither a quota nor a lack of inodes.
            Err(error)
                if matches!(
                    error.kind(),
                    ErrorKind::StorageFull | ErrorKind::QuotaExceeded
                ) =>
            {
                self.evict_files(size)?;
                write_file()
            }
            result => result,
        }
    }

    /// Tries every file, and returns the last error.
    fn remove_files(&self, segments: &[SegmentId]) -> io::Result<()> {
        let mut result = Ok(());
        for &segment in segments {
            self.index.lock().remove_segment(segment);
            if let Err(error) = fs::remove_file(get_file_path(&self.path, segment))
                && error.kind() != ErrorKind::NotFound
            {
                result = Err(error);
            }
        }
        result
    }

    pub fn remove_files_durably(&mut self, segments: &[SegmentId]) -> io::Result<()> {
        // A failed eviction of other files must not prevent the removal.
        let reopening = self.reopen_if_replaced();
        match &self.handle {
            Some(handle) => self.remove_files(segments).and(handle.sync_all()),
            None => reopening,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STRIPE: [u8; BLOCK_SIZE as usize] = [1; _];

    fn build_id(byte: u8) -> SegmentId {
        SegmentId::from_bytes([byte; SegmentId::SIZE])
    }

    fn list_sorted_segments(directory: &mut CacheDirectory) -> Vec<SegmentId> {
        let mut segments = directory.list_segments().unwrap();
        segments.sort();
        segments
    }

    #[test]
    fn full_file_system_evicts_the_least_recently_used_files() {
        let parent = tempfile::tempdir().unwrap();
        let mut directory = CacheDirectory::open(parent.path().into(), 1 << 30).unwrap();
        directory.measure_free_space = |path| {
            let sizes = fs::read_dir(path)?.map(|entry| entry.unwrap().metadata().unwrap().len());
            Ok(3 * BLOCK_SIZE as i64 - sizes.sum::<u64>() as i64)
        };
        for byte in 0..5 {
            directory.write_stripe(build_id(byte), 0, &STRIPE).unwrap();
            assert_eq!(directory.get_usable_capacity().unwrap(), 3 * BLOCK_SIZE);
        }
        assert_eq!(
            list_sorted_segments(&mut directory),
            [2, 3, 4].map(build_id)
        );

        let other_file = parent.path().join("other");
        fs::write(&other_file, STRIPE.repeat(2)).unwrap();
        assert_eq!(list_sorted_segments(&mut directory), [build_id(4)]);
        fs::write(&other_file, STRIPE.repeat(3)).unwrap();
        let error = directory.write_stripe(build_id(5), 0, &STRIPE).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::StorageFull);
    }

    #[test]
    fn replaced_directory_is_emptied() {
        let parent = tempfile::tempdir().unwrap();
        let [path, old_path] = ["cache", "old"].map(|name| parent.path().join(name));
        let mut directory = CacheDirectory::open(path.clone(), 1 << 30).unwrap();
        directory.write_stripe(build_id(0), 0, &STRIPE).unwrap();
        fs::rename(&path, &old_path).unwrap();
        assert_eq!(list_sorted_segments(&mut directory), []);
        assert_eq!(fs::read_dir(old_path).unwrap().count(), 0);
    }

    #[test]
    fn deleted_directory_is_created_and_locked_again() {
        let parent = tempfile::tempdir().unwrap();
        let path = parent.path().join("cache");
        let mut directory = CacheDirectory::open(path.clone(), 1 << 30).unwrap();
        directory.write_stripe(build_id(0), 0, &STRIPE).unwrap();
        fs::remove_dir_all(&path).unwrap();
        directory.write_stripe(build_id(1), 0, &STRIPE).unwrap();
        assert_eq!(list_sorted_segments(&mut directory), [build_id(1)]);
        assert_eq!(directory.index.lock().list_segments(), [build_id(1)]);
        assert!(CacheDirectory::open(path, 0).is_err());
    }
}
