//! Consecutive log entries in a directory of append-only files.
//!
//! A file is named after its first index, and holds a format marker and one record per entry.
//! Every file but the last is complete and durable, and the end marker says how much of the last is.

use super::chain::{ChainHash, LogRecord};
use super::log_end::{MarkerWriter, sync_marker};
use super::log_scan::{EntryRange, LogDamage, LogFile, scan_log};
use super::record::{
    RecordPosition, append_record, decode_record, evict_cached_pages, replace_file, sync_directory,
};
use crate::error::{PathContext, ReplicaError};
use crate::types::{Entry, StoredValue, decode_value};
use std::collections::VecDeque;
use std::fs::{self, File, OpenOptions};
use std::io::ErrorKind;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

/// The size at which the next file starts.
const FILE_SIZE_BYTES: u64 = 8 << 20;
/// A purge removes whole files, so one takes at most the size of the file system divided by this.
const MAX_FILE_SIZE_DIVISOR: u64 = 64;

/// Appends wait for a scrub step.
const SCRUB_STEP_BYTES: u64 = 256 << 10;

/// Records that can be read without access to the `LogFiles`.
pub struct LogExtent {
    file: File,
    path: PathBuf,
    first_index: u64,
    start: RecordPosition,
    end_offset: u64,
}

impl LogExtent {
    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn read_entries(&self) -> Result<Vec<Entry>, ReplicaError> {
        let records = self.read_records()?.into_iter();
        Ok(records.map(|record| record.entry).collect())
    }

    pub fn read_records(&self) -> Result<Vec<LogRecord>, ReplicaError> {
        let mut bytes = vec![0; (self.end_offset - self.start.offset) as usize];
        self.file
            .read_exact_at(&mut bytes, self.start.offset)
            .with_path(&self.path)?;
        let mut remainder = &bytes[..];
        let mut records = Vec::new();
        while !remainder.is_empty() {
            let record: LogRecord;
            let position = self.start.add_offset(bytes.len() - remainder.len());
            (record, remainder) = decode_record(remainder, position, &self.path)?;
            let actual = record.entry.log_id.index;
            let expected = self.first_index + records.len() as u64;
            if actual != expected {
                let reason = format!("found entry {actual}, expected entry {expected}");
                return Err(ReplicaError::from_corruption(&self.path, reason));
            }
            records.push(record);
        }
        Ok(records)
    }
}

pub struct LogFiles {
    directory: PathBuf,
    files: VecDeque<LogFile>,
    max_file_size_bytes: u64,
    /// The last file, opened by the first write.
    writer: Option<File>,
    /// Created by the first write.
    marker: Option<MarkerWriter>,
    /// The salt of new files.
    salt: Option<u64>,
    /// `LogScan::marked_end` when the log was opened.
    initial_marked_end: Option<u64>,
}

impl LogFiles {
    /// Reads the files of `directory`, and changes nothing. Any damage is an error.
    pub fn open(directory: &Path) -> Result<Self, ReplicaError> {
        let scan = scan_log(directory, false, &mut |_, _| true)?;
        match scan.damage.into_iter().next() {
            Some(damage) => Err(damage.into()),
            None => Ok(Self::new(directory, scan.files, scan.marked_end)),
        }
    }

    /// Returns the readable entries, and the damage in index order. A damaged log has gaps, and
    /// must not be written. `needs_marker` is false if the log may be of format version 1.
    ///
    /// An entry at another index than its own is damage, and so is one that `is_own_entry` refuses.
    /// That function gets each file's entries up to its first damage, in index order.
    pub fn open_damaged(
        directory: &Path,
        needs_marker: bool,
        mut is_own_entry: impl FnMut(&Entry) -> bool,
    ) -> Result<(Self, Vec<LogDamage>), ReplicaError> {
        // A read names an unknown format.
        let mut is_own_record = |index, payload: &[u8]| {
            let entry = decode_value::<Entry>(payload).ok();
            entry.is_none_or(|entry| entry.log_id.index == index && is_own_entry(&entry))
        };
        let mut scan = scan_log(directory, needs_marker, &mut is_own_record)?;
        scan.index_records_after_damage();
        Ok((
            Self::new(directory, scan.files, scan.marked_end),
            scan.damage,
        ))
    }

    /// Stops reading the files, other than the first, that start at or after the end marker, and
    /// returns their entries as damage. The log must not be written afterwards.
    ///
    /// An incremental copy keeps the files that a rollback of its source has removed, and nothing in
    /// such a file shows that it continues another history.
    pub fn exclude_unmarked_files(&mut self) -> Option<LogDamage> {
        let marked_end = self.initial_marked_end?;
        let marked_count = self
            .files
            .partition_point(|file| file.first_index < marked_end);
        let mut excluded = self
            .files
            .split_off(marked_count.max(1).min(self.files.len()));
        excluded.retain(|file| file.get_next_index() > file.first_index);
        let (first, last) = excluded.front().zip(excluded.back())?;
        Some(LogDamage {
            path: first.path.clone(),
            reason: "it starts beyond the end marker, so it may be from before a rollback",
            lost_entries: EntryRange {
                first_index: first.first_index,
                end_index: Some(last.get_next_index()),
            },
        })
    }

    fn new(directory: &Path, files: VecDeque<LogFile>, initial_marked_end: Option<u64>) -> Self {
        Self {
            initial_marked_end,
            directory: directory.to_owned(),
            salt: files.back().and_then(|file| file.salt),
            files,
            max_file_size_bytes: FILE_SIZE_BYTES,
            writer: None,
            marker: None,
        }
    }

    /// Binds the checksums of a log without files to `salt` and to their offsets. Any other log keeps
    /// its format.
    pub fn set_initial_salt(&mut self, salt: u64) {
        if self.files.is_empty() {
            self.salt = Some(salt);
        }
    }

    pub fn limit_file_size(&mut self, file_system_size_bytes: u64) {
        self.max_file_size_bytes =
            FILE_SIZE_BYTES.min(file_system_size_bytes / MAX_FILE_SIZE_DIVISOR);
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Returns the file that holds entry `index`.
    fn find_file(&self, index: u64) -> Option<&LogFile> {
        let earlier_count = self.files.partition_point(|file| file.first_index <= index);
        let file = &self.files[earlier_count.checked_sub(1)?];
        (index < file.get_next_index()).then_some(file)
    }

    /// If entry `index` is readable, returns the index after the last entry of its file.
    pub fn find_file_end(&self, index: u64) -> Option<u64> {
        self.find_file(index).map(LogFile::get_next_index)
    }

    /// Fails if a file has been removed or truncated.
    pub fn check_file_sizes(&self) -> Result<(), ReplicaError> {
        for file in &self.files {
            let actual = fs::metadata(&file.path).with_path(&file.path)?.len();
            let expected = file.get_size();
            if actual < expected {
                let reason = format!("it has {actual} bytes, expected {expected}");
                return Err(ReplicaError::from_corruption(&file.path, reason));
            }
        }
        Ok(())
    }

    pub fn get_indexes(&self) -> Range<u64> {
        match (self.files.front(), self.files.back()) {
            (Some(first), Some(last)) => first.first_index..last.get_next_index(),
            _ => 0..0,
        }
    }

    /// Returns the indexes of the readable entries, in ascending ranges.
    pub fn list_readable_ranges(&self) -> impl Iterator<Item = Range<u64>> {
        self.files
            .iter()
            .map(|file| file.first_index..file.get_next_index())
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
        let (Some(file), false) = (self.find_file(indexes.start), indexes.is_empty()) else {
            return Ok(None);
        };
        let end_index = indexes.end.min(file.get_next_index());
        let offsets = &file.offsets
            [(indexes.start - file.first_index) as usize..=(end_index - file.first_index) as usize];
        let boundary_count = offsets.partition_point(|offset| offset - offsets[0] <= max_bytes);
        Ok(Some(LogExtent {
            file: File::open(&file.path).with_path(&file.path)?,
            path: file.path.clone(),
            first_index: indexes.start,
            start: file.get_position(offsets[0]),
            end_offset: offsets[boundary_count.max(2) - 1],
        }))
    }

    pub fn read_entry(&self, index: u64) -> Result<Option<Entry>, ReplicaError> {
        match self.locate_entries(index..index + 1, 0)? {
            Some(extent) => Ok(extent.read_entries()?.pop()),
            None => Ok(None),
        }
    }

    /// Verifies the first few entries of `indexes` that the log has, as the device returns them.
    /// Returns the index after them, or `None` if there are none.
    pub fn scrub_entries(&self, indexes: Range<u64>) -> Result<Option<u64>, ReplicaError> {
        let start = indexes.start.max(self.get_indexes().start);
        let read_step = || {
            let Some(extent) = self.locate_entries(start..indexes.end, SCRUB_STEP_BYTES)? else {
                return Ok(None);
            };
            evict_cached_pages(&extent.path)?;
            Ok(Some(start + extent.read_entries()?.len() as u64))
        };
        read_step().map_err(|error| self.diagnose_error(error))
    }

    /// Replaces the `error` of a read with the damage that explains it, if there is any.
    pub fn diagnose_error(&self, error: ReplicaError) -> ReplicaError {
        // A data directory that was moved or unmounted is not damaged.
        if !self.directory.parent().is_some_and(Path::is_dir) {
            return error;
        }
        let damage = scan_log(&self.directory, true, &mut |_, _| true)
            .map(|scan| scan.damage.into_iter().next());
        match (damage, error) {
            (Ok(Some(damage)), _) => damage.into(),
            (_, ReplicaError::Io { path, error }) if error.kind() == ErrorKind::NotFound => {
                ReplicaError::from_corruption(&path, "it is missing")
            }
            (_, error) => error,
        }
    }

    /// Durably appends consecutive `entries`, which follow the last entry if there is one.
    pub fn append_entries(&mut self, entries: &[Entry]) -> Result<(), ReplicaError> {
        entries.first().map_or(Ok(()), |first| {
            self.append_records(first.log_id.index, entries)
        })
    }

    /// Like `append_entries`, and stores the chain's value before each entry. `hash` is that before
    /// the first. Returns the value after the last.
    pub fn append_chained_entries(
        &mut self,
        entries: &[Entry],
        mut hash: ChainHash,
    ) -> Result<ChainHash, ReplicaError> {
        let records = Vec::from_iter(entries.iter().map(|entry| {
            let previous_hash = Some(hash);
            hash = hash.add_entry(entry);
            LogRecord {
                entry: entry.clone(),
                previous_hash,
            }
        }));
        if let Some(first) = entries.first() {
            self.append_records(first.log_id.index, &records)?;
        }
        Ok(hash)
    }

    fn append_records(
        &mut self,
        first_index: u64,
        records: &[impl StoredValue],
    ) -> Result<(), ReplicaError> {
        let expected = self
            .files
            .back()
            .map_or(first_index, LogFile::get_next_index);
        if first_index != expected {
            let reason = format!("appending entry {first_index}, expected entry {expected}");
            return Err(ReplicaError::from_corruption(&self.directory, reason));
        }
        if self.marker.is_none() {
            self.sync_entries()?;
        }
        if self
            .files
            .back()
            .is_none_or(|file| file.is_version_1 || file.get_size() >= self.max_file_size_bytes)
        {
            self.start_file(first_index)?;
        }
        let writer = self.take_writer()?;
        let file = self.files.back_mut().expect("the log has a file");
        let mut bytes = Vec::new();
        let mut offsets = Vec::with_capacity(records.len());
        for record in records {
            append_record(&mut bytes, file.get_end_position(), record);
            offsets.push(file.get_size() + bytes.len() as u64);
        }
        writer
            .write_all_at(&bytes, file.get_size())
            .with_path(&file.path)?;
        writer.sync_data().with_sync_path(&file.path)?;
        file.offsets.extend(offsets);
        self.writer = Some(writer);
        let marker = self.marker.as_ref().expect("the marker was created");
        marker.raise_end(file.get_next_index())
    }

    /// Makes the end marker durable, which an append does not.
    pub fn sync_end_marker(&self) -> Result<(), ReplicaError> {
        sync_marker(&self.directory)
    }

    fn replace_marker(&mut self, end_index: u64) -> Result<(), ReplicaError> {
        self.marker = Some(MarkerWriter::create(&self.directory, end_index)?);
        Ok(())
    }

    /// Makes the indexed entries durable. An earlier process may have written them without a sync.
    pub fn sync_entries(&mut self) -> Result<(), ReplicaError> {
        if !self.files.is_empty() {
            self.writer = Some(self.take_writer()?);
        }
        self.replace_marker(self.get_indexes().end)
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
        writer.sync_data().with_sync_path(&file.path)?;
        Ok(writer)
    }

    fn start_file(&mut self, first_index: u64) -> Result<(), ReplicaError> {
        self.writer = None;
        let file = LogFile::from_directory(&self.directory, first_index, self.salt);
        replace_file(&file.path, file.get_magic())?;
        // The new file has replaced an empty one of format version 1.
        self.files.pop_back_if(|last| last.path == file.path);
        self.files.push_back(file);
        Ok(())
    }

    /// Durably removes the entries from `index` on.
    pub fn truncate_from(&mut self, index: u64) -> Result<(), ReplicaError> {
        let indexes = self.get_indexes();
        let is_emptied = index <= indexes.start;
        self.replace_marker(if is_emptied {
            0
        } else {
            index.min(indexes.end)
        })?;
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
        if kept_count == 0 {
            self.replace_marker(0)?;
        }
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::{LeaderId, LogId};

    fn append_blanks(log: &mut LogFiles, term: u64, indexes: Range<u64>) {
        let entries = Vec::from_iter(indexes.map(|index| {
            let node_id = Default::default();
            let log_id = LogId::new(LeaderId { term, node_id }, index);
            let payload = openraft::EntryPayload::Blank;
            Entry { log_id, payload }
        }));
        log.append_entries(&entries).unwrap();
    }

    #[test]
    fn reopened_log_keeps_its_file_and_its_salt() {
        for salt in [None, Some(1)] {
            let directory = tempfile::tempdir().unwrap();
            for (new_salt, indexes) in [(salt, 0..3), (Some(2), 3..6)] {
                let mut log = LogFiles::open(directory.path()).unwrap();
                new_salt.inspect(|&salt| log.set_initial_salt(salt));
                assert_eq!(log.salt, salt);
                append_blanks(&mut log, 1, indexes);
            }
            let log = LogFiles::open(directory.path()).unwrap();
            assert_eq!((log.files.len(), log.salt), (1, salt));
            assert!((0..6).all(|index| log.read_entry(index).unwrap().is_some()));
        }
    }

    #[test]
    fn records_with_another_salt_are_damage() {
        let [(directory, path), (_other, foreign_path)] = [1, 2].map(|salt| {
            let directory = tempfile::tempdir().unwrap();
            let mut log = LogFiles::open(directory.path()).unwrap();
            log.set_initial_salt(salt);
            append_blanks(&mut log, 1, 3..6);
            (directory, log.files[0].path.clone())
        });
        fs::copy(foreign_path, path).unwrap();
        let error = LogFiles::open(directory.path())
            .map(drop)
            .unwrap_err()
            .to_string();
        assert!(
            error.contains("checksum; lost: log entries 3 to 5"),
            "{error}"
        );
    }

    #[test]
    fn stale_file_inside_another_hides_and_adds_no_entry() {
        for stale_end_index in [4, 9] {
            let [copy, current] = [(); 2].map(|()| tempfile::tempdir().unwrap());
            let mut log = LogFiles::open(copy.path()).unwrap();
            append_blanks(&mut log, 1, 0..2);
            log.start_file(2).unwrap();
            append_blanks(&mut log, 1, 2..stale_end_index);
            append_blanks(&mut LogFiles::open(current.path()).unwrap(), 2, 0..6);
            for entry in fs::read_dir(current.path()).unwrap().map(Result::unwrap) {
                fs::copy(entry.path(), copy.path().join(entry.file_name())).unwrap();
            }
            let (log, damage) = LogFiles::open_damaged(copy.path(), true, |_| true).unwrap();
            let entries = (0..9).filter_map(|index| log.read_entry(index).unwrap());
            let terms = Vec::from_iter(entries.map(|entry| entry.log_id.leader_id.term));
            assert_eq!((terms, damage.len()), (vec![2; 6], 1));
        }
    }
}
