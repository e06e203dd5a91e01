//! The names and contents of an archive's generations.

use coravel_catalog_raft::storage::{LogDamage, LogFiles};
use coravel_catalog_raft::types::RaftGroupId;
use coravel_catalog_raft::{PathContext, ReplicaError};
use std::fs;
use std::path::{Path, PathBuf};

const SNAPSHOT_NAME: &str = "snapshot";
const LOG_NAME: &str = "log";
const VERSION_SUFFIX: &str = ".v2";

/// The directory `UNIX_MS-GROUP-NEXT_INDEX.v2`. In format version 1 the name has no suffix.
#[derive(Clone, Debug)]
pub struct Generation {
    pub path: PathBuf,
    pub created_unix_ms: u64,
    pub group: RaftGroupId,
    /// The first log index that the snapshot lacks.
    pub next_index: u64,
    /// A later version gets its name only when it has a snapshot and a log with an end marker.
    pub is_version_1: bool,
}

impl Generation {
    pub fn new(
        archive_path: &Path,
        created_unix_ms: u64,
        group: RaftGroupId,
        next_index: u64,
    ) -> Self {
        let name = format!("{created_unix_ms}-{group}-{next_index}{VERSION_SUFFIX}");
        Self {
            path: archive_path.join(name),
            is_version_1: false,
            created_unix_ms,
            group,
            next_index,
        }
    }

    pub fn parse_path(path: PathBuf) -> Option<Self> {
        let name = path.file_name()?.to_str()?;
        let stem = name.strip_suffix(VERSION_SUFFIX);
        let (time, remainder) = stem.unwrap_or(name).split_once('-')?;
        let (group, next_index) = remainder.split_once('-')?;
        Some(Self {
            created_unix_ms: time.parse().ok()?,
            group: RaftGroupId(u64::from_str_radix(group, 16).ok()?),
            next_index: next_index.parse().ok()?,
            is_version_1: stem.is_none(),
            path,
        })
    }

    /// Describes a copy whose name does not parse. Its log determines `next_index`.
    pub fn from_renamed_directory(path: &Path) -> Result<Self, ReplicaError> {
        let (log, _) = LogFiles::open_damaged(&get_log_path(path), false)?;
        Ok(Self {
            path: path.to_owned(),
            created_unix_ms: 0,
            group: RaftGroupId(0),
            next_index: log.get_indexes().start,
            is_version_1: true,
        })
    }

    pub fn has_snapshot(&self) -> bool {
        get_snapshot_path(&self.path).is_file()
    }

    /// Returns whether format version 1 created the directory and never finished its snapshot.
    pub fn is_abandoned(&self) -> bool {
        self.is_version_1 && !self.has_snapshot() && !get_log_path(&self.path).exists()
    }

    pub fn open_log(&self) -> Result<(LogFiles, Vec<LogDamage>), ReplicaError> {
        LogFiles::open_damaged(&get_log_path(&self.path), !self.is_version_1)
    }
}

pub fn get_snapshot_path(generation_path: &Path) -> PathBuf {
    generation_path.join(SNAPSHOT_NAME)
}

pub fn get_log_path(generation_path: &Path) -> PathBuf {
    generation_path.join(LOG_NAME)
}

/// Returns the generations of one host's archive, oldest first.
pub fn list_generations(archive_path: &Path) -> Result<Vec<Generation>, ReplicaError> {
    let mut generations = Vec::new();
    for entry in fs::read_dir(archive_path).with_path(archive_path)? {
        generations.extend(Generation::parse_path(
            entry.with_path(archive_path)?.path(),
        ));
    }
    generations.sort_by_key(|generation| generation.created_unix_ms);
    Ok(generations)
}
