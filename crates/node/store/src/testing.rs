//! Finds, reads and damages stored projections from outside a node, which may be running.
//!
//! Tests use this module in place of paths, so that they do not depend on the disk format. It reads
//! no index: a deleted projection exists until it has been erased.

use crate::data_directory::PROJECTIONS_DIRECTORY;
use crate::group::{INDEX_NAME, format_format1_path, format_group_directory};
use crate::index_format::{Entry, encode_frame};
use crate::location::{Location, Position, Span};
use crate::record::{ExtentName, PREFIX_SIZE};
use crate::{OfflineLocation, StoreLimits};
use coravel_types::{GroupId, SegmentId};
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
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
    offset: u64,
    bytes: Vec<u8>,
}

/// Returns the projections on the disk, sorted by segment. Files that vanish are skipped.
pub fn list_projections(data_dir: &Path) -> Vec<StoredProjection> {
    let directories = list_paths(&data_dir.join(PROJECTIONS_DIRECTORY));
    let locations = directories
        .iter()
        .flat_map(|directory| list_locations(directory));
    let segments: BTreeSet<_> = locations.map(|location| location.segment).collect();
    segments
        .into_iter()
        .map(|segment| StoredProjection::new(data_dir, segment))
        .collect()
}

/// Writes the index of a new group whose records of `record_size` bytes are holes, so that a start
/// with any number of projections can be measured.
pub fn create_sparse_group(
    data_dir: &Path,
    group: GroupId,
    segments: impl Iterator<Item = SegmentId>,
    record_size: u64,
) -> io::Result<()> {
    let directory = data_dir.join(format_group_directory(group));
    fs::create_dir(&directory)?;
    let records_per_extent = StoreLimits::default().max_extent_size / record_size;
    let (mut entries, mut tail) = (Vec::new(), Position::default());
    for (index, segment) in (0..).zip(segments) {
        if index % records_per_extent == 0 {
            tail = Position {
                sequence: tail.sequence + 1,
                offset: 0,
            };
            let name = ExtentName {
                sequence: tail.sequence,
                salt: rand::random(),
            };
            File::create(directory.join(name.to_string()))?
                .set_len(records_per_extent * record_size)?;
        }
        let span = Span::new(tail.sequence, tail.offset..tail.offset + record_size);
        let span = span.ok_or(ErrorKind::InvalidInput)?;
        entries.push(Entry::Put(
            segment,
            Location {
                span,
                is_damaged: false,
            },
        ));
        tail.offset += record_size;
    }
    let file = File::create(directory.join(INDEX_NAME))?;
    file.write_all_at(&encode_frame(group, 0, &entries, tail), 0)?;
    file.sync_all()
}

fn list_paths(directory: &Path) -> BTreeSet<PathBuf> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries.map(|entry| entry.path()).collect()
}

/// Returns the locations in the order in which they were written.
fn list_locations(directory: &Path) -> Vec<OfflineLocation> {
    // A compaction may move a record to an extent that did not exist at the start.
    loop {
        let paths = list_paths(directory);
        let files = paths
            .iter()
            .flat_map(|path| OfflineLocation::find_in_file(path));
        let locations = files.flatten().collect();
        if list_paths(directory).is_subset(&paths) {
            return locations;
        }
    }
}

impl StoredProjection {
    pub fn new(data_dir: &Path, segment: SegmentId) -> Self {
        Self {
            data_dir: data_dir.to_owned(),
            segment,
        }
    }

    pub fn exists(&self) -> bool {
        self.find_location().is_ok()
    }

    /// Returns the path of the file that contains the projection, and possibly others.
    pub fn find_file(&self) -> io::Result<PathBuf> {
        Ok(self.find_location()?.path.into())
    }

    /// Returns the newest copy.
    fn find_location(&self) -> io::Result<OfflineLocation> {
        let format1_path = self.data_dir.join(format_format1_path(self.segment));
        let mut locations = OfflineLocation::find_in_file(&format1_path).unwrap_or_default();
        let directory = self
            .data_dir
            .join(format_group_directory(self.segment.group));
        locations.extend(list_locations(&directory));
        let newest = locations
            .into_iter()
            .rfind(|location| location.segment == self.segment);
        newest.ok_or_else(|| io::Error::new(ErrorKind::NotFound, format!("{self:?} is absent")))
    }

    /// Returns the metadata and the blocks, which are equal on every disk that stores them.
    pub fn read_contents(&self) -> io::Result<Vec<u8>> {
        let location = self.find_location()?;
        read_range(location.path.as_ref(), location.offset, location.size)
    }

    /// Changes the result of `read_contents` in place. `change` may shorten it, which in an extent
    /// replaces the rest with zeros.
    pub fn change_contents(&self, change: impl FnOnce(&mut Vec<u8>)) -> io::Result<()> {
        let OfflineLocation {
            path, offset, size, ..
        } = self.find_location()?;
        let mut contents = read_range(path.as_ref(), offset, size)?;
        change(&mut contents);
        let file = File::options().write(true).open(path)?;
        if offset == 0 {
            file.set_len(contents.len() as u64)?;
        } else {
            contents.resize(size as usize, 0);
        }
        file.write_all_at(&contents, offset)
    }

    /// Inverts one bit in the middle of the projection.
    pub fn flip_bit(&self) -> io::Result<()> {
        self.change_contents(|contents| {
            let middle = contents.len() / 2;
            contents[middle] ^= 1;
        })
    }

    /// Destroys the projection without the node's knowledge: it zeros a record with its prefix.
    pub fn remove(&self) -> io::Result<RemovedProjection> {
        let location = self.find_location()?;
        let path = PathBuf::from(location.path);
        let offset = location.offset.saturating_sub(PREFIX_SIZE as u64);
        let bytes = read_range(&path, offset, location.offset + location.size - offset)?;
        if location.offset == 0 {
            fs::remove_file(&path)?;
        } else {
            let file = File::options().write(true).open(&path)?;
            file.write_all_at(&vec![0; bytes.len()], offset)?;
        }
        Ok(RemovedProjection {
            path,
            offset,
            bytes,
        })
    }
}

impl RemovedProjection {
    /// Undoes the removal.
    pub fn restore(self) -> io::Result<()> {
        let mut options = File::options();
        let file = options
            .write(true)
            .create(true)
            .truncate(false)
            .open(self.path)?;
        file.write_all_at(&self.bytes, self.offset)
    }
}

/// A record that is being written may end beyond its file, and then reads as zeros.
fn read_range(path: &Path, offset: u64, size: u64) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; size as usize];
    match File::open(path)?.read_exact_at(&mut bytes, offset) {
        Err(error) if error.kind() != ErrorKind::UnexpectedEof => Err(error),
        _ => Ok(bytes),
    }
}
