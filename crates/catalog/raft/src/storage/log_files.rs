//! Consecutive log entries in a directory of append-only files.
//!
//! A file is named after its first index, and holds a format marker and one record per entry.
//! Every file but the last is complete and durable.

use super::record::{
    append_record, create_directory, decode_record, replace_file, split_record, strip_magic,
    sync_directory,
};
use crate::error::{PathContext, ReplicaError};
use crate::types::Entry;
use std::collections::VecDeque;
use std::fs::{self, File, OpenOptions};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

const MAGIC: &[u8] = b"CVRLOG01";
/// The size at which the next file starts.
const FILE_SIZE_BYTES: u64 = 8 << 20;

struct LogFile {
    path: PathBuf,
    first_index: u64,
    /// The offset of each record, then the end of the last one.
    offsets: Vec<u64>,
}

impl LogFile {
    fn get_size(&self) -> u64 {
        self.offsets[self.offsets.len() - 1]
    }

    fn get_next_index(&self) -> u64 {
        self.first_index + self.offsets.len() as u64 - 1
    }

    /// Indexes the intact records. Only the last file may end in an interrupted write.
    fn scan_records(path: PathBuf, first_index: u64, is_last: bool) -> Result<Self, ReplicaError> {
        let bytes = fs::read(&path).with_path(&path)?;
        let mut remainder = strip_magic(&bytes, MAGIC, &path)?;
        let mut offsets = vec![MAGIC.len() as u64];
        while let Some((_, following)) = split_record(remainder) {
            remainder = following;
            offsets.push((bytes.len() - remainder.len()) as u64);
        }
        let file = Self {
            path,
            first_index,
            offsets,
        };
        if !remainder.is_empty() {
            let reason = format!("entry {} fails its checksum", file.get_next_index());
            if !is_last {
                return Err(ReplicaError::from_corruption(&file.path, reason));
            }
            let discarded_bytes = remainder.len();
            tracing::warn!(path = ?file.path, discarded_bytes, reason, "ignoring the end of the log");
        }
        Ok(file)
    }
}

/// Records that can be read without access to the `LogFiles`.
pub struct LogExtent {
    file: File,
    path: PathBuf,
    first_index: u64,
    bytes: Range<u64>,
}

impl LogExtent {
    pub fn read_entries(&self) -> Result<Vec<Entry>, ReplicaError> {
        let mut bytes = vec![0; (self.bytes.end - self.bytes.start) as usize];
        self.file
            .read_exact_at(&mut bytes, self.bytes.start)
            .with_path(&self.path)?;
        let mut remainder = &bytes[..];
        let mut entries = Vec::new();
        while !remainder.is_empty() {
            let entry: Entry;
            (entry, remainder) = decode_record(remainder, &self.path)?;
            let (actual, expected) = (entry.log_id.index, self.first_index + entries.len() as u64);
            if actual != expected {
                let reason = format!("found entry {actual}, expected entry {expected}");
                return Err(ReplicaError::from_corruption(&self.path, reason));
            }
            entries.push(entry);
        }
        Ok(entries)
    }
}

pub struct LogFiles {
    directory: PathBuf,
    files: VecDeque<LogFile>,
    /// The last file, opened by the first write.
    writer: Option<File>,
}

impl LogFiles {
    /// Reads the files of `directory`, and changes nothing.
    pub fn open(directory: &Path) -> Result<Self, ReplicaError> {
        let mut paths = Vec::new();
        if directory.try_exists().with_path(directory)? {
            for entry in fs::read_dir(directory).with_path(directory)? {
                let path = entry.with_path(directory)?.path();
                let name = path.file_name().and_then(|name| name.to_str());
                if let Some(Ok(index)) = name
                    .and_then(|name| name.strip_suffix(".log"))
                    .map(str::parse::<u64>)
                {
                    paths.push((index, path));
                }
            }
        }
        paths.sort();
        let file_count = paths.len();
        let mut files = VecDeque::<LogFile>::new();
        for (first_index, path) in paths {
            let expected = files.back().map_or(first_index, LogFile::get_next_index);
            if first_index != expected {
                let reason = format!("it starts at entry {first_index}, expected entry {expected}");
                return Err(ReplicaError::from_corruption(&path, reason));
            }
            files.push_back(LogFile::scan_records(
                path,
                first_index,
                files.len() + 1 == file_count,
            )?);
        }
        Ok(Self {
            directory: directory.to_owned(),
            files,
            writer: None,
        })
    }

    pub fn get_indexes(&self) -> Range<u64> {
        match (self.files.front(), self.files.back()) {
            (Some(first), Some(last)) => first.first_index..last.get_next_index(),
            _ => 0..0,
        }
    }

    pub fn get_size(&self) -> u64 {
        self.files.iter().map(LogFile::get_size).sum()
    }

    /// Returns the first index of the longest suffix of at most `size_bytes`.
    pub fn find_suffix_start(&self, size_bytes: u64) -> u64 {
        let mut remaining_bytes = size_bytes;
        for file in self.files.iter().rev() {
            if let Some(min_offset) = file.get_size().checked_sub(remaining_bytes) {
                return file.first_index
                    + file.offsets.partition_point(|&offset| offset < min_offset) as u64;
            }
            remaining_bytes -= file.get_size();
        }
        self.get_indexes().start
    }

    /// Locates a prefix of `indexes` that has at least one entry and otherwise at most `max_bytes`.
    pub fn locate_entries(
        &self,
        indexes: Range<u64>,
        max_bytes: u64,
    ) -> Result<Option<LogExtent>, ReplicaError> {
        if indexes.is_empty() || !self.get_indexes().contains(&indexes.start) {
            return Ok(None);
        }
        let file = &self.files[self
            .files
            .partition_point(|file| file.first_index <= indexes.start)
            - 1];
        let end_index = indexes.end.min(file.get_next_index());
        let offsets = &file.offsets
            [(indexes.start - file.first_index) as usize..=(end_index - file.first_index) as usize];
        let boundary_count = offsets.partition_point(|offset| offset - offsets[0] <= max_bytes);
        Ok(Some(LogExtent {
            file: File::open(&file.path).with_path(&file.path)?,
            path: file.path.clone(),
            first_index: indexes.start,
            bytes: offsets[0]..offsets[boundary_count.max(2) - 1],
        }))
    }

    pub fn read_entry(&self, index: u64) -> Result<Option<Entry>, ReplicaError> {
        match self.locate_entries(index..index + 1, 0)? {
            Some(extent) => Ok(extent.read_entries()?.pop()),
            None => Ok(None),
        }
    }

    /// Durably appends consecutive `entries`, which follow the last entry if there is one.
    pub fn append_entries(&mut self, entries: &[Entry]) -> Result<(), ReplicaError> {
        let Some(first_index) = entries.first().map(|entry| entry.log_id.index) else {
            return Ok(());
        };
        let expected = self
            .files
            .back()
            .map_or(first_index, LogFile::get_next_index);
        if first_index != expected {
            let reason = format!("appending entry {first_index}, expected entry {expected}");
            return Err(ReplicaError::from_corruption(&self.directory, reason));
        }
        if self
            .files
            .back()
            .is_none_or(|file| file.get_size() >= FILE_SIZE_BYTES)
        {
            self.start_file(first_index)?;
        }
        let writer = self.take_writer()?;
        let file = self.files.back_mut().expect("the log has a file");
        let mut bytes = Vec::new();
        let mut offsets = Vec::with_capacity(entries.len());
        for entry in entries {
            append_record(&mut bytes, entry);
            offsets.push(file.get_size() + bytes.len() as u64);
        }
        writer
            .write_all_at(&bytes, file.get_size())
            .with_path(&file.path)?;
        writer.sync_data().with_path(&file.path)?;
        file.offsets.extend(offsets);
        self.writer = Some(writer);
        Ok(())
    }

    /// Makes the indexed entries durable. An earlier process may have written them without a sync.
    pub fn sync_entries(&mut self) -> Result<(), ReplicaError> {
        if !self.files.is_empty() {
            self.writer = Some(self.take_writer()?);
        }
        Ok(())
    }

    /// Returns the last file, durably cut to its last indexed record.
    fn take_writer(&mut self) -> Result<File, ReplicaError> {
        if let Some(writer) = self.writer.take() {
            return Ok(writer);
        }
        let file = self.files.back().expect("the log has a file");
        let writer = OpenOptions::new()
            .write(true)
            .open(&file.path)
            .with_path(&file.path)?;
        writer.set_len(file.get_size()).with_path(&file.path)?;
        writer.sync_data().with_path(&file.path)?;
        Ok(writer)
    }

    fn start_file(&mut self, first_index: u64) -> Result<(), ReplicaError> {
        self.sync_entries()?;
        self.writer = None;
        create_directory(&self.directory)?;
        let path = self.directory.join(format!("{first_index:020}.log"));
        replace_file(&path, MAGIC)?;
        let offsets = vec![MAGIC.len() as u64];
        self.files.push_back(LogFile {
            path,
            first_index,
            offsets,
        });
        Ok(())
    }

    /// Durably removes the entries from `index` on.
    pub fn truncate_from(&mut self, index: u64) -> Result<(), ReplicaError> {
        self.writer = None;
        while let Some(file) = self.files.pop_back_if(|file| file.first_index >= index) {
            self.remove_file(&file)?;
        }
        if let Some(file) = self.files.back_mut() {
            file.offsets
                .truncate((index - file.first_index) as usize + 1);
        }
        self.sync_entries()
    }

    /// Removes the files that hold only entries before `index`. The last file stays unless `index`
    /// is beyond its end.
    pub fn purge_before(&mut self, index: u64) -> Result<(), ReplicaError> {
        let kept_count = usize::from(index <= self.get_indexes().end);
        while self.files.len() > kept_count
            && let Some(file) = self
                .files
                .pop_front_if(|file| file.get_next_index() <= index)
        {
            self.remove_file(&file)?;
        }
        if self.files.is_empty() {
            self.writer = None;
        }
        Ok(())
    }

    /// Each removal is durable before the next, so that a crash leaves no gap between files.
    fn remove_file(&self, file: &LogFile) -> Result<(), ReplicaError> {
        fs::remove_file(&file.path).with_path(&file.path)?;
        sync_directory(&self.directory)
    }
}
