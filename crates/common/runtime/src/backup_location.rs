//! Whether a location can hold a backup.

use std::os::unix::fs::MetadataExt;
use std::{fs, io, path::Path};

const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;

/// Returns why a copy at `copy_path` is no backup of `original_path`, or `None` if it is one.
/// Both paths must exist.
pub fn find_backup_defect(
    original_path: &Path,
    copy_path: &Path,
) -> io::Result<Option<&'static str>> {
    if fs::metadata(original_path)?.dev() == fs::metadata(copy_path)?.dev() {
        return Ok(Some("is on the same file system as the original"));
    }
    let is_volatile = rustix::fs::statfs(copy_path)?.f_type == TMPFS_MAGIC;
    Ok(is_volatile.then_some("is on a tmpfs, which a reboot empties"))
}
