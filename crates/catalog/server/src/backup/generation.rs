//! The names and contents of an archive's generations.

use super::chain_graph::{ChainPosition, Run};
use super::sources::REPLAY_BATCH_BYTES;
use coravel_catalog_raft::storage::{
    AppliedState, ChainHash, LogDamage, LogFiles, PendingFile, evict_cached_pages,
};
use coravel_catalog_raft::types::{Entry, LogId, ReplicaId};
use coravel_catalog_raft::{PathContext, ReplicaError};
use coravel_catalog_state::{SnapshotSummary, verify_snapshot};
use coravel_types::CatalogIncarnation;
use openraft::{EntryPayload, LogIdOptionExt};
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::BufReader;
use std::path::{Path, PathBuf};

const SNAPSHOT_NAME: &str = "snapshot";
const LOG_NAME: &str = "log";
/// The directory of a generation until it is complete.
pub const PENDING_NAME: &str = "pending";
const VERSION_SUFFIX: &str = ".v2";
const INCARNATION_DIGIT_COUNT: usize = 16;
/// An empty file in each generation that was written before its catalog lost commits.
const DIVERGED_NAME: &str = "diverged";

/// A generation's last log ID, and that entry unless only the snapshot includes it.
pub type GenerationEnd = (LogId, Option<Entry>);

/// The directory `UNIX_MS-INCARNATION-NEXT_INDEX.v2`. In format version 1 the name has no suffix.
#[derive(Clone, Debug)]
pub struct Generation {
    pub path: PathBuf,
    pub created_unix_ms: u64,
    /// Release 0.2.0 and earlier write 0 for a catalog that has never been restored.
    pub named_incarnation: CatalogIncarnation,
    /// The first log index that the snapshot lacks.
    pub next_index: u64,
    /// A later version gets its name only when it has a snapshot and a log with an end marker.
    pub is_version_1: bool,
    /// The last entry that another generation has shown to belong to another log.
    pub last_foreign_index: Option<u64>,
    /// Whether this one has no hash chain, and its host has a later one with a chain.
    pub has_chained_successor: bool,
}

/// The replicas that can have led the log entry `next_index`. A restore gives every replica a random
/// ID, so the leader binds an entry to its incarnation, which a checksum without a salt does not.
struct KnownReplicas {
    ids: BTreeSet<ReplicaId>,
    next_index: u64,
}

impl KnownReplicas {
    /// Returns `None` if a hash chain binds the entries instead.
    fn from_summary(summary: &SnapshotSummary) -> Result<Option<Self>, ReplicaError> {
        let applied = AppliedState::decode(summary.raft_metadata.as_deref())?;
        let members = applied.membership.nodes().map(|(&id, _)| id);
        let leader = applied.last_applied.map(|log_id| log_id.leader_id.node_id);
        Ok(applied.chain_hash.is_none().then(|| Self {
            ids: members.chain(leader).collect(),
            next_index: applied.last_applied.next_index(),
        }))
    }

    /// Returns false if the leader of `entry` is unknown. A gap before it can hide a membership, so
    /// any leader passes then.
    fn check_entry(&mut self, entry: &Entry) -> bool {
        if entry.log_id.index != self.next_index {
            return true;
        }
        if !self.ids.contains(&entry.log_id.leader_id.node_id) {
            return false;
        }
        if let EntryPayload::Membership(membership) = &entry.payload {
            self.ids.extend(membership.nodes().map(|(&id, _)| id));
        }
        self.next_index += 1;
        true
    }
}

impl Generation {
    pub fn new(
        archive_path: &Path,
        created_unix_ms: u64,
        incarnation: CatalogIncarnation,
        next_index: u64,
    ) -> Self {
        let name = format!(
            "{created_unix_ms}-{:016x}-{next_index}{VERSION_SUFFIX}",
            incarnation.0
        );
        Self {
            path: archive_path.join(name),
            is_version_1: false,
            last_foreign_index: None,
            has_chained_successor: false,
            created_unix_ms,
            named_incarnation: incarnation,
            next_index,
        }
    }

    pub fn parse_path(path: PathBuf) -> Option<Self> {
        let name = path.file_name()?.to_str()?;
        let stem = name.strip_suffix(VERSION_SUFFIX);
        let (time, remainder) = stem.unwrap_or(name).split_once('-')?;
        let (incarnation, next_index) = remainder.split_once('-')?;
        if incarnation.len() != INCARNATION_DIGIT_COUNT {
            return None;
        }
        Some(Self {
            created_unix_ms: time.parse().ok()?,
            named_incarnation: CatalogIncarnation(u64::from_str_radix(incarnation, 16).ok()?),
            next_index: next_index.parse().ok()?,
            is_version_1: stem.is_none(),
            last_foreign_index: None,
            has_chained_successor: false,
            path,
        })
    }

    /// Describes a copy whose name does not parse, from its snapshot.
    pub fn from_renamed_directory(path: &Path) -> Result<Self, ReplicaError> {
        let summary = read_summary(&get_snapshot_path(path))?;
        Ok(Self {
            path: path.to_owned(),
            created_unix_ms: 0,
            named_incarnation: summary.position.incarnation,
            next_index: get_last_log_id(&summary)?.next_index(),
            is_version_1: summary.is_format1,
            last_foreign_index: None,
            has_chained_successor: false,
        })
    }

    pub fn read_summary(&self) -> Result<SnapshotSummary, ReplicaError> {
        read_summary(&get_snapshot_path(&self.path))
    }

    /// Returns the first log index that the snapshot lacks, and the chain's value there. A
    /// generation from before feature level 7 has no chain.
    pub fn read_chain_start(&self) -> Result<(u64, Option<ChainHash>), ReplicaError> {
        let applied = AppliedState::decode(self.read_summary()?.raft_metadata.as_deref())?;
        Ok((applied.last_applied.next_index(), applied.chain_hash))
    }

    /// Adds the runs of linked records in `log` to `runs`. Returns the chain's value after the last
    /// record, or an error if some record does not link to the snapshot or to its predecessor.
    pub fn scan_chain(
        &self,
        log: &LogFiles,
        runs: &mut Vec<Run>,
    ) -> Result<Option<ChainHash>, ReplicaError> {
        // The callers that need the snapshot report its damage.
        let mut end = self.read_chain_start().ok();
        let mut result = Ok(());
        for mut indexes in log.list_readable_ranges() {
            while let Some(extent) = log.locate_entries(indexes.clone(), REPLAY_BATCH_BYTES)? {
                for record in extent.read_records()? {
                    let (index, previous_hash) = (indexes.start, record.previous_hash);
                    if end.is_some_and(|end| end != (index, previous_hash)) {
                        let reason = format!("entry {index} does not link to the preceding one");
                        let error = ReplicaError::from_corruption(extent.get_path(), reason);
                        result = result.and(Err(error));
                    }
                    indexes.start += 1;
                    let hash = previous_hash.map(|hash| hash.add_entry(&record.entry));
                    end = Some((indexes.start, hash));
                    let Some((previous_hash, hash)) = previous_hash.zip(hash) else {
                        continue;
                    };
                    let position = ChainPosition::new(index, previous_hash);
                    let mut run = runs
                        .pop_if(|run| run.get_end() == position)
                        .unwrap_or_else(|| Run::from_position(position));
                    run.add_record(hash);
                    runs.push(run);
                }
            }
        }
        result.map(|()| end.and_then(|(_, hash)| hash))
    }

    /// Returns the chain's value after the intact `log`, or `None` if there is no chain.
    pub fn verify_chain(&self, log: &LogFiles) -> Result<Option<ChainHash>, ReplicaError> {
        match self.read_chain_start()? {
            (_, None) => Ok(None),
            (_, Some(_)) => self.scan_chain(log, &mut Vec::new()),
        }
    }

    pub fn is_in_archive_of(&self, other: &Self) -> bool {
        self.path.parent() == other.path.parent()
    }

    /// Returns `None` if the name has no incarnation and the snapshot is unreadable.
    pub fn read_incarnation(&self) -> Option<CatalogIncarnation> {
        match self.read_summary() {
            Ok(summary) => Some(summary.position.incarnation),
            Err(_) => Some(self.named_incarnation).filter(|incarnation| incarnation.0 != 0),
        }
    }

    pub fn has_snapshot(&self) -> bool {
        get_snapshot_path(&self.path).is_file()
    }

    /// Returns whether format version 1 created the directory and never finished its snapshot.
    pub fn is_abandoned(&self) -> bool {
        self.is_version_1 && !self.has_snapshot() && !get_log_path(&self.path).exists()
    }

    pub fn open_log(&self) -> Result<(LogFiles, Vec<LogDamage>), ReplicaError> {
        // The callers that need the snapshot report its damage.
        let mut replicas = self
            .read_summary()
            .and_then(|summary| KnownReplicas::from_summary(&summary))
            .unwrap_or_default();
        LogFiles::open_damaged(&get_log_path(&self.path), !self.is_version_1, |entry| {
            Some(entry.log_id.index) > self.last_foreign_index
                && replicas
                    .as_mut()
                    .is_none_or(|replicas| replicas.check_entry(entry))
        })
    }

    /// Like `open_log`, for a log that may be a copy.
    pub fn open_marked_log(&self) -> Result<(LogFiles, Vec<LogDamage>), ReplicaError> {
        let (mut log, mut damage) = self.open_log()?;
        damage.extend(log.exclude_unmarked_files());
        Ok((log, damage))
    }

    /// Reads the log from the device, and fails on any damage. The page cache can hold entries whose
    /// fsync has failed.
    pub fn open_intact_log(&self) -> Result<LogFiles, ReplicaError> {
        let path = get_log_path(&self.path);
        if path.try_exists().with_path(&path)? {
            for entry in fs::read_dir(&path).with_path(&path)? {
                let file_path = entry.with_path(&path)?.path();
                if file_path
                    .extension()
                    .is_some_and(|extension| extension == "log")
                {
                    evict_cached_pages(&file_path)?;
                }
            }
        }
        let (log, damage) = self.open_log()?;
        if let Some(damage) = damage.into_iter().next() {
            return Err(damage.into());
        }
        self.check_log_start(&log).map(|()| log)
    }

    /// Fails if `log` lacks the first entries after the snapshot.
    pub fn check_log_start(&self, log: &LogFiles) -> Result<(), ReplicaError> {
        let (actual, expected) = (log.get_indexes().start, self.next_index);
        if actual > expected {
            let reason = format!("it starts at entry {actual}, expected entry {expected}");
            return Err(ReplicaError::from_corruption(log.get_directory(), reason));
        }
        Ok(())
    }

    /// Verifies every file as the device returns it, and returns their total size.
    pub fn verify_files(&self) -> Result<u64, ReplicaError> {
        evict_cached_pages(&get_snapshot_path(&self.path))?;
        let snapshot_size = self.verify_snapshot_file()?;
        let log = self.open_intact_log()?;
        self.verify_chain(&log)?;
        Ok(snapshot_size + log.get_size())
    }

    /// Returns its size.
    pub fn verify_snapshot_file(&self) -> Result<u64, ReplicaError> {
        let path = get_snapshot_path(&self.path);
        let file = File::open(&path).with_path(&path)?;
        verify_snapshot(BufReader::new(&file))
            .map_err(|error| ReplicaError::from_corruption(&path, error))?;
        Ok(file.metadata().with_path(&path)?.len())
    }

    pub fn read_end(&self) -> Result<Option<GenerationEnd>, ReplicaError> {
        let snapshot_log_id = get_last_log_id(&self.read_summary()?)?;
        let (log, _) = self.open_log()?;
        let entry = log.read_entry(log.get_indexes().end.saturating_sub(1))?;
        let log_id = entry.as_ref().map(|entry| entry.log_id).or(snapshot_log_id);
        Ok(log_id.map(|log_id| (log_id, entry)))
    }

    /// Returns whether another generation's end is in the log, or is the end of the snapshot.
    pub fn contains_end(&self, (log_id, expected): &GenerationEnd) -> Result<bool, ReplicaError> {
        Ok(match self.open_log()?.0.read_entry(log_id.index)? {
            Some(entry) => {
                entry.log_id == *log_id
                    && expected.as_ref().is_none_or(|expected| *expected == entry)
            }
            None => get_last_log_id(&self.read_summary()?)? == Some(*log_id),
        })
    }

    pub fn mark_diverged(&self) -> Result<(), ReplicaError> {
        PendingFile::create(&self.path.join(DIVERGED_NAME))?.commit()
    }

    pub fn is_diverged(&self) -> Result<bool, ReplicaError> {
        let path = self.path.join(DIVERGED_NAME);
        path.try_exists().with_path(&path)
    }
}

pub fn read_summary(snapshot_path: &Path) -> Result<SnapshotSummary, ReplicaError> {
    SnapshotSummary::read_from(File::open(snapshot_path).with_path(snapshot_path)?)
        .map_err(|error| ReplicaError::from_corruption(snapshot_path, error))
}

/// Returns the last log entry that the snapshot includes.
pub fn get_last_log_id(summary: &SnapshotSummary) -> Result<Option<LogId>, ReplicaError> {
    Ok(AppliedState::decode(summary.raft_metadata.as_deref())?.last_applied)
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
