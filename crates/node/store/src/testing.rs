//! Finds, reads and damages stored projections from outside a node, which may be running.
//!
//! Tests use this module in place of paths, so that they do not depend on the disk format.

use crate::OfflineProjection;
use crate::group::format_projection_path;
use coravel_types::SegmentId;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

/// The projection of one segment in one data directory, whether or not it exists.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredProjection {
    data_dir: PathBuf,
    pub segment: SegmentId,
}

/// What `StoredProjection::remove` has removed.
pub struct RemovedProjection {
    path: PathBuf,
    bytes: Vec<u8>,
}

/// Returns the projections on the disk, sorted by segment. Files that vanish are skipped.
pub fn list_projections(data_dir: &Path) -> Vec<StoredProjection> {
    let list_paths = |path: PathBuf| {
        let entries = fs::read_dir(path).into_iter().flatten().flatten();
        entries.map(|entry| entry.path())
    };
    let mut projections: Vec<_> = (list_paths(data_dir.join("projections")).flat_map(list_paths))
        .filter_map(|path| OfflineProjection::parse_segment_id(&path))
        .map(|segment| StoredProjection::new(data_dir, segment))
        .collect();
    projections.sort_by_key(|projection| projection.segment);
    projections
}

impl StoredProjection {
    pub fn new(data_dir: &Path, segment: SegmentId) -> Self {
        Self {
            data_dir: data_dir.to_owned(),
            segment,
        }
    }

    pub fn exists(&self) -> bool {
        self.find_file().is_ok()
    }

    /// Returns the path of the file that contains the projection, and possibly others.
    pub fn find_file(&self) -> io::Result<PathBuf> {
        let path = (self.data_dir.join("projections")).join(format_projection_path(self.segment));
        fs::symlink_metadata(&path).map(|_| path)
    }

    /// Returns the metadata and the blocks, which are equal on every disk that stores them.
    pub fn read_contents(&self) -> io::Result<Vec<u8>> {
        fs::read(self.find_file()?)
    }

    /// Changes the result of `read_contents` in place. `change` may shorten it.
    pub fn change_contents(&self, change: impl FnOnce(&mut Vec<u8>)) -> io::Result<()> {
        let mut contents = self.read_contents()?;
        change(&mut contents);
        let file = File::options().write(true).open(self.find_file()?)?;
        file.write_all_at(&contents, 0)?;
        file.set_len(contents.len() as u64)
    }

    /// Inverts one bit in the middle of the projection.
    pub fn flip_bit(&self) -> io::Result<()> {
        self.change_contents(|contents| {
            let middle = contents.len() / 2;
            contents[middle] ^= 1;
        })
    }

    /// Destroys the projection without the node's knowledge.
    pub fn remove(&self) -> io::Result<RemovedProjection> {
        let (path, bytes) = (self.find_file()?, self.read_contents()?);
        fs::remove_file(&path)?;
        Ok(RemovedProjection { path, bytes })
    }
}

impl RemovedProjection {
    /// Undoes the removal.
    pub fn restore(self) -> io::Result<()> {
        let temporary_path = self.path.with_extension("restored");
        fs::write(&temporary_path, self.bytes)?;
        fs::rename(temporary_path, self.path)
    }
}
