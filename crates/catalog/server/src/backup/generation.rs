//! The names and contents of an archive's generations.

use coravel_catalog_raft::types::RaftGroupId;
use coravel_catalog_raft::{PathContext, ReplicaError};
use std::fs;
use std::path::{Path, PathBuf};

const SNAPSHOT_NAME: &str = "snapshot";
const LOG_NAME: &str = "log";

/// The directory `UNIX_MS-GROUP-NEXT_INDEX`.
#[derive(Clone, Debug)]
pub struct Generation {
    pub path: PathBuf,
    pub created_unix_ms: u64,
    pub group: RaftGroupId,
    /// The first log index that the snapshot lacks.
    pub next_index: u64,
}

impl Generation {
    pub fn new(
        archive_path: &Path,
        created_unix_ms: u64,
        group: RaftGroupId,
        next_index: u64,
    ) -> Self {
        let path = archive_path.join(format!("{created_unix_ms}-{group}-{next_index}"));
        Self {
            path,
            created_unix_ms,
            group,
            next_index,
        }
    }

    fn parse_path(path: PathBuf) -> Option<Self> {
        let (time, remainder) = path.file_name()?.to_str()?.split_once('-')?;
        let (group, next_index) = remainder.split_once('-')?;
        Some(Self {
            created_unix_ms: time.parse().ok()?,
            group: RaftGroupId(u64::from_str_radix(group, 16).ok()?),
            next_index: next_index.parse().ok()?,
            path,
        })
    }

    pub fn is_complete(&self) -> bool {
        get_snapshot_path(&self.path).is_file()
    }
}

pub fn get_snapshot_path(generation_path: &Path) -> PathBuf {
    generation_path.join(SNAPSHOT_NAME)
}

pub fn get_log_path(generation_path: &Path) -> PathBuf {
    generation_path.join(LOG_NAME)
}

/// Returns the generations of one host's archive, oldest first, incomplete ones included.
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

pub fn find_latest_generation(archive_path: &Path) -> Result<Option<Generation>, ReplicaError> {
    Ok(list_generations(archive_path)?
        .into_iter()
        .rfind(Generation::is_complete))
}
