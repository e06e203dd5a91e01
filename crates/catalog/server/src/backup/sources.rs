//! The snapshots and logs of one history, and the entries that they are known to cover.

use super::generation::{Generation, read_summary};
use super::history::ArchivedHistory;
use coravel_catalog_raft::storage::{EntryRange, LogExtent, LogFiles};
use coravel_catalog_raft::{PathContext, ReplicaError};
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

pub const REPLAY_BATCH_BYTES: u64 = 4 << 20;

#[derive(Clone)]
pub struct SnapshotSource {
    pub path: PathBuf,
    /// The first log index that the snapshot lacks; 0 for a backup file, which has no log.
    pub next_index: u64,
}

/// The readable entries of `files` within `indexes`.
#[derive(Clone)]
pub struct LogRange {
    pub files: Arc<LogFiles>,
    pub indexes: Range<u64>,
}

impl LogRange {
    pub fn from_files(files: Arc<LogFiles>) -> Self {
        let indexes = files.get_indexes();
        Self { files, indexes }
    }
}

/// How far archives have reached, whether or not their entries are still readable.
#[derive(Clone, Default)]
pub struct ArchivedEnd {
    /// Every entry before this index is known to have been archived.
    index: u64,
    /// Whether damage hides how far some host's archive reached.
    is_unknown: bool,
    /// One description for each damaged file.
    pub damage: Vec<String>,
}

impl ArchivedEnd {
    pub fn add_end(&mut self, other: &Self) {
        self.index = self.index.max(other.index);
        self.is_unknown |= other.is_unknown;
        self.damage.extend_from_slice(&other.damage);
    }

    /// Returns what a restore that ends before `next_index` loses.
    pub fn find_lost_entries(&self, next_index: u64) -> Option<EntryRange> {
        (next_index < self.index || self.is_unknown).then_some(EntryRange {
            first_index: next_index,
            end_index: (!self.is_unknown).then_some(self.index),
        })
    }
}

pub struct OpenedLog {
    /// `None` if the directory is unreadable.
    pub files: Option<Arc<LogFiles>>,
    pub end: ArchivedEnd,
}

/// Returns `generations`, which must be of one incarnation, in index order with their logs.
pub fn open_logs(mut generations: Vec<Generation>) -> Vec<(Generation, OpenedLog)> {
    generations.sort_by_key(|generation| (generation.next_index, generation.created_unix_ms));
    Vec::from_iter(generations.iter().enumerate().map(|(index, generation)| {
        let has_successor = generation.has_chained_successor
            || generations[index + 1..]
                .iter()
                .any(|later| later.is_in_archive_of(generation));
        (generation.clone(), open_log(generation, has_successor))
    }))
}

/// The host's next generation bounds what a log with an unknown end can have held.
fn open_log(generation: &Generation, has_successor: bool) -> OpenedLog {
    let mut end = ArchivedEnd {
        index: generation.next_index,
        ..ArchivedEnd::default()
    };
    let (log, damage) = match generation.open_marked_log() {
        Ok(result) => result,
        Err(error) => {
            end.is_unknown = !has_successor;
            end.damage.push(error.to_string());
            return OpenedLog { files: None, end };
        }
    };
    end.index = end.index.max(log.get_indexes().end);
    if let Err(error) = generation.check_log_start(&log) {
        end.damage.push(error.to_string());
    }
    for damage in damage {
        match damage.lost_entries.end_index {
            Some(end_index) => end.index = end.index.max(end_index),
            None => end.is_unknown |= !has_successor,
        }
        let error = ReplicaError::from_corruption(&damage.path, damage.reason);
        end.damage.push(error.to_string());
    }
    let files = Some(Arc::new(log));
    OpenedLog { files, end }
}

#[derive(Clone, Default)]
pub struct Sources {
    /// Those that the logs extend furthest are first, and among them the latest.
    pub snapshots: Vec<SnapshotSource>,
    pub logs: Vec<LogRange>,
    pub end: ArchivedEnd,
}

impl Sources {
    pub fn from_backup_file(path: &Path) -> Result<Self, ReplicaError> {
        fs::metadata(path).with_path(path)?;
        let snapshot = SnapshotSource {
            path: path.to_owned(),
            next_index: 0,
        };
        Ok(Self {
            snapshots: vec![snapshot],
            ..Self::default()
        })
    }

    /// Returns the history of the preferred snapshot and the first log index that it lacks, or `None`
    /// if no snapshot has a readable summary.
    pub fn read_snapshot_history(&self) -> Option<(ArchivedHistory, u64)> {
        self.snapshots.iter().find_map(|snapshot| {
            let summary = read_summary(&snapshot.path).ok()?;
            Some((ArchivedHistory::from_summary(summary), snapshot.next_index))
        })
    }

    /// Adds the consecutive readable entries at the start of `indexes` to `history`.
    pub fn extend_history(
        &self,
        history: &mut ArchivedHistory,
        mut indexes: Range<u64>,
    ) -> Result<(), ReplicaError> {
        while let Some(extent) = self.locate_entries(indexes.clone())? {
            for entry in extent.read_entries()? {
                indexes.start += 1;
                history.add_entry(&entry)?;
            }
        }
        Ok(())
    }

    /// Returns the history of the preferred snapshot and the logs after it.
    pub fn read_history(&self) -> Result<Option<ArchivedHistory>, ReplicaError> {
        let Some((mut history, next_index)) = self.read_snapshot_history() else {
            return Ok(None);
        };
        self.extend_history(&mut history, next_index..u64::MAX)?;
        Ok(Some(history))
    }

    /// Returns a log that can supply entry `index`, and the end of what one file of it can supply.
    fn find_log(&self, index: u64) -> Option<(&LogFiles, u64)> {
        let mut logs = self.logs.iter().filter(|log| log.indexes.contains(&index));
        logs.find_map(|log| {
            let end_index = log.files.find_file_end(index)?;
            Some((&*log.files, end_index.min(log.indexes.end)))
        })
    }

    /// Returns the first index from `next_index` on that no log can supply.
    pub fn find_readable_end(&self, mut next_index: u64) -> u64 {
        while let Some((_, end_index)) = self.find_log(next_index) {
            next_index = end_index;
        }
        next_index
    }

    /// Locates a prefix of `indexes` in any log.
    pub fn locate_entries(&self, indexes: Range<u64>) -> Result<Option<LogExtent>, ReplicaError> {
        let Some((log, end_index)) = self.find_log(indexes.start) else {
            return Ok(None);
        };
        log.locate_entries(
            indexes.start..indexes.end.min(end_index),
            REPLAY_BATCH_BYTES,
        )
    }
}
