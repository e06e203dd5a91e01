//! The directory of one placement group. All methods block.

use coravel_types::{GroupId, SegmentId};
use parking_lot::Mutex;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, RenameFlags};
use rustix::io::{Errno, Result};
use std::fs::File;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};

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

pub struct GroupDirectory {
    path: String,
    /// Counts links. It is locked during each link, so a thread that has seen a file reads a
    /// value that includes the file's link. It starts at 1 because an earlier process may have
    /// left links that are not durable.
    link_generation: Mutex<u64>,
    /// The last durable `link_generation`. It is locked during the sync.
    synced_generation: Mutex<u64>,
    /// Whether the directory's own entry may not be durable.
    needs_parent_sync: AtomicBool,
    /// An estimate, which each complete listing corrects.
    pub used_bytes: AtomicI64,
}

impl GroupDirectory {
    pub fn new(group: GroupId) -> Self {
        Self {
            path: format_group_path(group),
            link_generation: Mutex::new(1),
            synced_generation: Mutex::new(0),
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
        let _no_links = self.link_generation.lock();
        match rustix::fs::mkdirat(projections, &self.path, Mode::RWXU) {
            Ok(()) | Err(Errno::EXIST) => self.needs_parent_sync.store(true, Ordering::SeqCst),
            Err(errno) => return Err(errno),
        }
        Ok(())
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
        let mut generation = self.link_generation.lock();
        let replaced_size = match rename(RenameFlags::NOREPLACE) {
            Err(Errno::EXIST) if existing == ExistingFile::Keep => return Ok(None),
            Err(Errno::EXIST) => {
                let replaced = rustix::fs::statat(projections, &path, AtFlags::empty());
                rename(RenameFlags::empty())?;
                replaced.map_or(0, |status| status.st_size)
            }
            result => result.map(|()| 0)?,
        };
        *generation += 1;
        Ok(Some(replaced_size))
    }

    /// Makes every earlier link durable by calling `sync` on the directories that need it. One
    /// sync serves all callers that waited for it.
    pub fn sync_links<E: From<Errno>>(
        &self,
        projections: &File,
        sync: impl Fn(&File) -> std::result::Result<(), E>,
    ) -> std::result::Result<(), E> {
        let required_generation = *self.link_generation.lock();
        let mut synced_generation = self.synced_generation.lock();
        if *synced_generation >= required_generation {
            return Ok(());
        }
        let directory = File::from(open_directory(projections, &self.path)?);
        let generation = *self.link_generation.lock();
        sync(&directory)?;
        if self.needs_parent_sync.swap(false, Ordering::SeqCst) {
            sync(projections)?;
        }
        *synced_generation = generation;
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
    use std::cell::Cell;

    #[test]
    fn one_sync_covers_all_earlier_links_and_a_failed_sync_covers_none() {
        let directory = tempfile::tempdir().unwrap();
        let projections = File::open(directory.path()).unwrap();
        let group = GroupDirectory::new(GroupId(0));
        let link_segment = |counter| {
            let mut segment = SegmentId::from_bytes([0; _]);
            segment.counter = counter;
            let file = group.create_unnamed_file(&projections).unwrap();
            group
                .publish_file(&projections, &file, segment, ExistingFile::Keep)
                .unwrap();
        };
        let count_syncs = || {
            let sync_count = Cell::new(0);
            let sync = |_: &File| {
                sync_count.set(sync_count.get() + 1);
                Ok::<(), Errno>(())
            };
            group.sync_links(&projections, sync).unwrap();
            sync_count.get()
        };
        link_segment(1);
        link_segment(2);
        assert_eq!(count_syncs(), 2, "the directory and its parent");
        assert_eq!(count_syncs(), 0);
        link_segment(3);
        let failed_sync = group.sync_links(&projections, |_| Err(Errno::IO));
        assert_eq!(failed_sync, Err(Errno::IO));
        assert_eq!(count_syncs(), 1);
    }
}
