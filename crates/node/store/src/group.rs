//! The directory of one placement group. All methods block.

use coravel_types::{GroupId, SegmentId};
use parking_lot::Mutex;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, RenameFlags};
use rustix::io::{Errno, Result};
use std::fs::File;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering::SeqCst};

pub const FILE_MODE: Mode = Mode::RUSR.union(Mode::WUSR);
/// The sticky bit marks a file as damaged. It belongs to the inode, so it survives a restart and
/// disappears atomically with the file's replacement.
pub const DAMAGE_MARK: Mode = Mode::SVTX;
const TEMPORARY_PREFIX: &str = "temporary-";
/// Starts the name of each file that this process is committing.
static OWN_TEMPORARY_PREFIX: LazyLock<String> =
    LazyLock::new(|| format!("{TEMPORARY_PREFIX}{:016x}-", rand::random::<u64>()));

/// What a commit does if the segment already has a file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ExistingFile {
    Replace,
    Keep,
}

/// Returns whether `name` is a file that an earlier process left in the middle of a commit.
pub fn is_abandoned_name(name: &str) -> bool {
    name.starts_with(TEMPORARY_PREFIX) && !name.starts_with(&*OWN_TEMPORARY_PREFIX)
}

/// Returns the path of the group's directory, relative to the projections directory.
pub fn format_group_path(group: GroupId) -> String {
    format!("{:04x}", group.0)
}

pub fn format_projection_path(segment: SegmentId) -> String {
    format!("{:04x}/{segment}", segment.group.0)
}

pub fn parse_group_name(name: &str) -> Option<GroupId> {
    let group = GroupId(u16::from_str_radix(name, 16).ok()?);
    (format_group_path(group) == name).then_some(group)
}

pub fn open_directory(projections: &File, path: &str) -> Result<OwnedFd> {
    let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC;
    rustix::fs::openat(projections, path, flags, Mode::empty())
}

/// No lock is held around a system call on tmpfs, where network threads make these calls: a
/// preempted low-priority thread would stall foreground requests.
pub struct GroupDirectory {
    path: String,
    /// Commits that may have renamed their file and have not synced the directory.
    unsynced_commit_count: AtomicU64,
    started_sync_count: AtomicU64,
    /// The highest number among the successful syncs. While it is 0, an earlier process may have
    /// left names that are not durable.
    last_successful_sync: AtomicU64,
    /// Held during a sync, so that those who arrive meanwhile share the next. `None` on tmpfs.
    sync_lock: Option<Mutex<()>>,
    /// Whether the directory's own entry may not be durable.
    needs_parent_sync: AtomicBool,
    /// An estimate, which each complete listing corrects.
    pub used_bytes: AtomicI64,
}

impl GroupDirectory {
    pub fn new(group: GroupId, is_memory_backed: bool) -> Self {
        Self {
            path: format_group_path(group),
            unsynced_commit_count: AtomicU64::new(0),
            started_sync_count: AtomicU64::new(0),
            last_successful_sync: AtomicU64::new(0),
            sync_lock: (!is_memory_backed).then(Mutex::default),
            needs_parent_sync: AtomicBool::new(true),
            used_bytes: AtomicI64::new(0),
        }
    }

    /// Creates a file without a name, which the kernel frees after a drop or a crash.
    pub fn create_unnamed_file(&self, projections: &File) -> Result<File> {
        let flags = OFlags::WRONLY | OFlags::TMPFILE | OFlags::CLOEXEC;
        let open_file = || rustix::fs::openat(projections, &self.path, flags, FILE_MODE);
        let descriptor = match open_file() {
            Err(Errno::NOENT) => self
                .create_directory(projections)
                .and_then(|()| open_file()),
            result => result,
        };
        descriptor.map(File::from)
    }

    fn create_directory(&self, projections: &File) -> Result<()> {
        self.needs_parent_sync.store(true, SeqCst);
        match rustix::fs::mkdirat(projections, &self.path, Mode::RWXU) {
            Err(Errno::EXIST) => Ok(()),
            result => result,
        }
    }

    /// Runs `commit`, which publishes a file and then syncs the directory.
    pub fn track_commit<T>(&self, commit: impl FnOnce() -> T) -> T {
        self.unsynced_commit_count.fetch_add(1, SeqCst);
        let result = commit();
        self.unsynced_commit_count.fetch_sub(1, SeqCst);
        result
    }

    /// Returns whether a name that the caller has seen may not be durable.
    pub fn has_unsynced_names(&self) -> bool {
        // A sync that has started and not succeeded is in progress or has failed.
        self.unsynced_commit_count.load(SeqCst) > 0
            || self.last_successful_sync.load(SeqCst) < self.started_sync_count.load(SeqCst).max(1)
    }

    /// Syncs the unnamed `file`, then gives it the name of `segment`. Returns the size of the file
    /// that it replaced, which may be 0, or `None` if an existing file was kept.
    pub fn publish_file(
        &self,
        projections: &File,
        file: &File,
        segment: SegmentId,
        existing: ExistingFile,
    ) -> Result<Option<i64>> {
        let (prefix, suffix) = (&*OWN_TEMPORARY_PREFIX, rand::random::<u64>());
        let temporary_path = format!("{}/{prefix}{suffix:016x}", self.path);
        // The link precedes the fsync, so that the fsync covers the inode's link count. Without a
        // journal, ext4 does not write that count with the directory.
        link_descriptor(file, projections, &temporary_path)?;
        // After an error the file is deleted, so this fsync is never retried.
        let result = rustix::fs::fsync(file)
            .and_then(|()| self.rename_file(projections, &temporary_path, segment, existing));
        if !matches!(result, Ok(Some(_))) {
            // A listing by the next process deletes the file if this fails.
            let _ = rustix::fs::unlinkat(projections, &temporary_path, AtFlags::empty());
        }
        result
    }

    fn rename_file(
        &self,
        projections: &File,
        source: &str,
        segment: SegmentId,
        existing: ExistingFile,
    ) -> Result<Option<i64>> {
        let path = format_projection_path(segment);
        let rename =
            |flags| rustix::fs::renameat_with(projections, source, projections, &path, flags);
        match rename(RenameFlags::NOREPLACE) {
            Err(Errno::EXIST) if existing == ExistingFile::Keep => Ok(None),
            Err(Errno::EXIST) => {
                let replaced = rustix::fs::statat(projections, &path, AtFlags::empty());
                rename(RenameFlags::empty())?;
                Ok(Some(replaced.map_or(0, |status| status.st_size)))
            }
            result => result.map(|()| Some(0)),
        }
    }

    /// Makes every existing name durable by calling `sync` on the directories that need it. One
    /// sync serves all callers that arrived before it started.
    pub fn sync_names<E: From<Errno>>(
        &self,
        projections: &File,
        sync: impl Fn(&File) -> std::result::Result<(), E>,
    ) -> std::result::Result<(), E> {
        let earlier_sync_count = self.started_sync_count.load(SeqCst);
        let _guard = self.sync_lock.as_ref().map(Mutex::lock);
        if self.last_successful_sync.load(SeqCst) > earlier_sync_count {
            return Ok(());
        }
        let sync_number = self.started_sync_count.fetch_add(1, SeqCst) + 1;
        sync(&open_directory(projections, &self.path)?.into())?;
        if self.needs_parent_sync.swap(false, SeqCst) {
            sync(projections)?;
        }
        self.last_successful_sync.fetch_max(sync_number, SeqCst);
        Ok(())
    }
}

fn link_descriptor(file: &File, directory: &File, path: &str) -> Result<()> {
    match rustix::fs::linkat(file, "", directory, path, AtFlags::EMPTY_PATH) {
        // Before Linux 6.10, AT_EMPTY_PATH needs a capability.
        Err(Errno::NOENT) => {
            let source = format!("/proc/self/fd/{}", file.as_raw_fd());
            rustix::fs::linkat(CWD, source, directory, path, AtFlags::SYMLINK_FOLLOW)
        }
        result => result,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_group() -> (tempfile::TempDir, File, GroupDirectory) {
        let directory = tempfile::tempdir().unwrap();
        let projections = File::open(directory.path()).unwrap();
        let group = GroupDirectory::new(GroupId(0), false);
        group.create_directory(&projections).unwrap();
        (directory, projections, group)
    }

    #[test]
    fn names_are_unsynced_at_startup_during_a_commit_and_after_a_failed_sync() {
        let (_directory, projections, group) = create_group();
        assert!(group.has_unsynced_names());
        for result in [Ok(()), Err(Errno::IO), Ok(())] {
            assert_eq!(group.sync_names(&projections, |_| result), result);
            assert_eq!(group.has_unsynced_names(), result.is_err());
        }
        assert!(group.track_commit(|| group.has_unsynced_names()));
    }

    #[test]
    fn each_caller_is_covered_by_a_sync_that_started_after_its_rename() {
        let (_directory, projections, group) = create_group();
        let (rename_count, durable_count) = (AtomicU64::new(0), AtomicU64::new(0));
        let sync = |_: &File| {
            let covered_count = rename_count.load(SeqCst);
            std::thread::yield_now();
            durable_count.fetch_max(covered_count, SeqCst);
            Ok::<(), Errno>(())
        };
        let commit_repeatedly = || {
            for _ in 0..300 {
                let rename_number = rename_count.fetch_add(1, SeqCst) + 1;
                group.sync_names(&projections, sync).unwrap();
                assert!(durable_count.load(SeqCst) >= rename_number);
            }
        };
        std::thread::scope(|scope| (0..8).for_each(|_| drop(scope.spawn(commit_repeatedly))));
    }
}
