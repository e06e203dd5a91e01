//! The snapshots and logs that a restore can combine, and the entries that they are known to cover.

use super::generation::{Generation, get_log_path, get_snapshot_path, list_generations};
use coravel_catalog_raft::storage::{EntryRange, LogExtent, LogFiles};
use coravel_catalog_raft::{PathContext, ReplicaError};
use std::cmp::Reverse;
use std::fs;
use std::path::{Path, PathBuf};

const REPLAY_BATCH_BYTES: u64 = 4 << 20;

pub struct SnapshotSource {
    pub path: PathBuf,
    /// The first log index that the snapshot lacks; 0 for a backup file, which has no log.
    pub next_index: u64,
}

#[derive(Default)]
pub struct Sources {
    /// Those that the logs extend furthest are first, and among them the latest.
    pub snapshots: Vec<SnapshotSource>,
    logs: Vec<LogFiles>,
    /// Every entry before this index is known to have been archived.
    end_index: u64,
    /// Whether damage hides how far some host's archive reached.
    is_end_unknown: bool,
    /// One description for each damaged file.
    pub damage: Vec<String>,
}

impl Sources {
    pub fn open(paths: &[PathBuf]) -> Result<Self, ReplicaError> {
        let mut sources = Self::default();
        match paths {
            [path] if !path.is_dir() => {
                fs::metadata(path).with_path(path)?;
                sources.snapshots.push(SnapshotSource {
                    path: path.clone(),
                    next_index: 0,
                });
            }
            _ => {
                let generations = find_latest_incarnation(paths)?;
                for (index, generation) in generations.iter().enumerate() {
                    let has_successor = generations[index + 1..]
                        .iter()
                        .any(|later| later.path.parent() == generation.path.parent());
                    sources.add_generation(generation, has_successor);
                }
                sources.check_logs_agree()?;
            }
        }
        let mut snapshots = std::mem::take(&mut sources.snapshots);
        snapshots.sort_by_cached_key(|snapshot| {
            let end_index = sources.find_readable_end(snapshot.next_index);
            Reverse((end_index, snapshot.next_index))
        });
        Ok(Self {
            snapshots,
            ..sources
        })
    }

    /// The host's next generation bounds what a log with an unknown end can have held.
    fn add_generation(&mut self, generation: &Generation, has_successor: bool) {
        self.snapshots.push(SnapshotSource {
            path: get_snapshot_path(&generation.path),
            next_index: generation.next_index,
        });
        self.end_index = self.end_index.max(generation.next_index);
        let (log, damage) = match generation.open_log() {
            Ok(result) => result,
            Err(error) => {
                self.is_end_unknown |= !has_successor;
                return self.damage.push(error.to_string());
            }
        };
        let indexes = log.get_indexes();
        self.end_index = self.end_index.max(indexes.end);
        if indexes.start > generation.next_index {
            let path = get_log_path(&generation.path);
            let reason = format!(
                "it starts at entry {}, expected entry {}",
                indexes.start, generation.next_index
            );
            let error = ReplicaError::from_corruption(&path, reason);
            self.damage.push(error.to_string());
        }
        for damage in damage {
            match damage.lost_entries.end_index {
                Some(end_index) => self.end_index = self.end_index.max(end_index),
                None => self.is_end_unknown |= !has_successor,
            }
            let error = ReplicaError::from_corruption(&damage.path, damage.reason);
            self.damage.push(error.to_string());
        }
        self.logs.push(log);
    }

    /// Refuses archives of different catalogs, by the last entry that each pair of logs shares.
    fn check_logs_agree(&self) -> Result<(), ReplicaError> {
        for (log_index, first) in self.logs.iter().enumerate() {
            for second in &self.logs[..log_index] {
                let end_index = first.get_indexes().end.min(second.get_indexes().end);
                let index = end_index.saturating_sub(1);
                if let (Some(first_entry), Some(second_entry)) =
                    (first.read_entry(index)?, second.read_entry(index)?)
                    && first_entry != second_entry
                {
                    let reason = format!(
                        "its entry {index} differs from that of {}",
                        second.get_directory().display()
                    );
                    return Err(ReplicaError::from_corruption(first.get_directory(), reason));
                }
            }
        }
        Ok(())
    }

    /// Returns the first index from `next_index` on that no log can supply.
    pub fn find_readable_end(&self, mut next_index: u64) -> u64 {
        while let Some(end_index) = (self.logs.iter()).find_map(|log| log.find_file_end(next_index))
        {
            next_index = end_index;
        }
        next_index
    }

    /// Returns what a restore that ends before `next_index` loses.
    pub fn find_lost_entries(&self, next_index: u64) -> Option<EntryRange> {
        (next_index < self.end_index || self.is_end_unknown).then_some(EntryRange {
            first_index: next_index,
            end_index: (!self.is_end_unknown).then_some(self.end_index),
        })
    }

    /// Locates consecutive entries from `next_index` on in any log.
    pub fn locate_entries(&self, next_index: u64) -> Result<Option<LogExtent>, ReplicaError> {
        let locate = |log: &LogFiles| log.locate_entries(next_index..u64::MAX, REPLAY_BATCH_BYTES);
        let mut extents = self.logs.iter().filter_map(|log| locate(log).transpose());
        extents.next().transpose()
    }
}

/// Returns the generations under `paths` that share the latest one's Raft group, oldest first.
fn find_latest_incarnation(paths: &[PathBuf]) -> Result<Vec<Generation>, ReplicaError> {
    let mut generations = Vec::new();
    for path in paths {
        let mut found = find_generations(path)?;
        found.retain(|generation| !generation.is_abandoned());
        if found.is_empty() {
            return Err(ReplicaError::NoBackup { path: path.clone() });
        }
        generations.extend(found);
    }
    generations.sort_by_key(|generation| generation.created_unix_ms);
    let group = generations.last().map(|latest| latest.group);
    generations.retain(|generation| Some(generation.group) == group);
    Ok(generations)
}

/// `path` is a generation, a host's archive, or a directory of hosts' archives.
fn find_generations(path: &Path) -> Result<Vec<Generation>, ReplicaError> {
    let path = &fs::canonicalize(path).with_path(path)?;
    if let Some(generation) = Generation::parse_path(path.clone()) {
        return Ok(vec![generation]);
    }
    if get_snapshot_path(path).is_file() {
        return Ok(vec![Generation::from_renamed_directory(path)?]);
    }
    let mut generations = list_generations(path)?;
    for entry in fs::read_dir(path).with_path(path)? {
        let entry = entry.with_path(path)?;
        if entry.file_name().to_string_lossy().starts_with("host-") && entry.path().is_dir() {
            generations.extend(list_generations(&entry.path())?);
        }
    }
    Ok(generations)
}
