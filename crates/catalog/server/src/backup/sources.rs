//! The snapshots and logs of one incarnation, and the entries that they are known to cover.

use super::generation::{Generation, get_snapshot_path, read_summary};
use super::history::ArchivedHistory;
use coravel_catalog_raft::storage::{EntryRange, LogExtent, LogFiles};
use coravel_catalog_raft::{PathContext, ReplicaError};
use coravel_catalog_state::{InternalCommand, LogCommand};
use coravel_protocol::command::Command;
use openraft::EntryPayload;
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

    /// `generations` must be of one incarnation.
    pub fn from_generations(mut generations: Vec<Generation>) -> Self {
        let mut sources = Self::default();
        generations.sort_by_key(|generation| (generation.next_index, generation.created_unix_ms));
        for (index, generation) in generations.iter().enumerate() {
            let has_successor = generations[index + 1..]
                .iter()
                .any(|later| later.path.parent() == generation.path.parent());
            sources.add_generation(generation, has_successor);
        }
        let mut snapshots = std::mem::take(&mut sources.snapshots);
        snapshots.sort_by_cached_key(|snapshot| {
            let end_index = sources.find_readable_end(snapshot.next_index);
            Reverse((end_index, snapshot.next_index))
        });
        Self {
            snapshots,
            ..sources
        }
    }

    /// Returns the history of the preferred snapshot and the logs after it, or `None` if no
    /// snapshot has a readable summary.
    pub fn read_history(&self) -> Result<Option<ArchivedHistory>, ReplicaError> {
        let mut snapshots = self.snapshots.iter();
        let Some((summary, snapshot)) =
            snapshots.find_map(|it| Some((read_summary(&it.path).ok()?, it)))
        else {
            return Ok(None);
        };
        let mut history = ArchivedHistory::from_summary(summary);
        let (mut next_index, mut commands) = (snapshot.next_index, Vec::new());
        while let Some(extent) = self.locate_entries(next_index)? {
            for entry in extent.read_entries()? {
                next_index += 1;
                if let EntryPayload::Normal(batch) = entry.payload {
                    (batch.decode_commands(&mut commands)).map_err(ReplicaError::from_cause)?;
                }
                for command in commands.drain(..) {
                    history.end.index.0 += 1;
                    match command {
                        LogCommand::Internal {
                            command: InternalCommand::StartBranch(branch),
                            ..
                        } => {
                            history.branches.add_branch(history.end.index, branch);
                        }
                        LogCommand::Client {
                            command: Command::AcceptLoss(incarnation),
                            ..
                        } if incarnation.0 != 0 && incarnation != history.end.incarnation => {
                            history.lineage.accept_loss(incarnation);
                        }
                        _ => {}
                    }
                }
            }
        }
        Ok(Some(history))
    }

    /// The host's next generation bounds what a log with an unknown end can have held.
    fn add_generation(&mut self, generation: &Generation, has_successor: bool) {
        self.snapshots.push(SnapshotSource {
            path: get_snapshot_path(&generation.path),
            next_index: generation.next_index,
        });
        self.end_index = self.end_index.max(generation.next_index);
        let (log, damage) = match generation.open_marked_log() {
            Ok(result) => result,
            Err(error) => {
                self.is_end_unknown |= !has_successor;
                return self.damage.push(error.to_string());
            }
        };
        let indexes = log.get_indexes();
        self.end_index = self.end_index.max(indexes.end);
        if let Err(error) = generation.check_log_start(&log) {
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

    /// Refuses logs that differ in any entry that they share.
    pub fn check_logs_agree(&self) -> Result<(), ReplicaError> {
        for (log_index, log) in self.logs.iter().enumerate() {
            let others = &self.logs[..log_index];
            if let Some(index) = compare_logs(log, others)?.last_different_index
                && let Some(other) = find_log(others, index)
            {
                let other_path = other.get_directory().display();
                let reason = format!("its entry {index} differs from that of {other_path}");
                return Err(ReplicaError::from_corruption(log.get_directory(), reason));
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

#[derive(Default)]
struct LogComparison {
    last_different_index: Option<u64>,
    /// Counts only entries with commands. Two histories can repeat any other entry.
    last_equal_index: Option<u64>,
}

fn find_log(logs: &[LogFiles], index: u64) -> Option<&LogFiles> {
    logs.iter().find(|log| log.find_file_end(index).is_some())
}

/// Compares each entry of `log` with that of the first of `others` that has its index.
fn compare_logs(log: &LogFiles, others: &[LogFiles]) -> Result<LogComparison, ReplicaError> {
    let (mut comparison, mut indexes) = (LogComparison::default(), log.get_indexes());
    while let Some(first_index) = indexes.next() {
        let Some(other) = (log.find_file_end(first_index)).and(find_log(others, first_index))
        else {
            continue;
        };
        let read_batch = |log: &LogFiles| {
            let extent = log.locate_entries(first_index..u64::MAX, REPLAY_BATCH_BYTES)?;
            extent.map_or(Ok(Vec::new()), |it| it.read_entries())
        };
        for (entry, other_entry) in read_batch(log)?.into_iter().zip(read_batch(other)?) {
            let index = entry.log_id.index;
            if entry != other_entry {
                comparison.last_different_index = Some(index);
            } else if let EntryPayload::Normal(_) = entry.payload {
                comparison.last_equal_index = Some(index);
            }
            indexes.start = index + 1;
        }
    }
    Ok(comparison)
}

/// Sets `Generation::last_foreign_index`. A damaged log that has the same commands as an intact one
/// at some index is of that history, so its earlier entries that differ belong to another log.
pub fn exclude_foreign_entries(generations: &mut [Generation]) {
    let (mut intact_logs, mut damaged_logs) = (Vec::new(), Vec::new());
    for generation in generations {
        match generation.open_marked_log() {
            Ok((log, damage)) if damage.is_empty() => intact_logs.push(log),
            Ok((log, _)) => damaged_logs.push((generation, log)),
            // `Sources` reports the errors.
            Err(_) => {}
        }
    }
    for (generation, log) in damaged_logs {
        generation.last_foreign_index = (intact_logs.chunks(1))
            .filter_map(|intact_log| compare_logs(&log, intact_log).ok())
            .filter(|it| it.last_equal_index > it.last_different_index)
            .filter_map(|it| it.last_different_index)
            .max();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coravel_catalog_raft::types::{Entry, LeaderId, LogId};

    /// Compares two logs whose entries have `terms`, after the middle of the first is zeroed.
    fn assert_divergence(terms: [&[u64]; 2]) {
        let mut sources = Sources::default();
        let directories = terms.map(|terms| {
            let directory = tempfile::tempdir().unwrap();
            let entries = Vec::from_iter((0..).zip(terms).map(|(index, &term)| {
                let node_id = Default::default();
                let log_id = LogId::new(LeaderId { term, node_id }, index);
                let payload = EntryPayload::Blank;
                Entry { log_id, payload }
            }));
            let mut log = LogFiles::open(directory.path()).unwrap();
            log.append_entries(&entries).unwrap();
            directory
        });
        let path = directories[0].path().join(format!("{:020}.log", 0));
        let mut bytes = fs::read(&path).unwrap();
        let size = bytes.len();
        bytes[size / 3..size * 2 / 3].fill(0);
        fs::write(path, bytes).unwrap();
        for directory in &directories {
            let (log, _) = LogFiles::open_damaged(directory.path(), true, |_| true).unwrap();
            sources.logs.push(log);
        }
        let error = sources.check_logs_agree().unwrap_err().to_string();
        assert!(error.contains("differs from"), "{error}");
    }

    #[test]
    fn divergence_is_found_if_a_log_ends_inside_the_damage_of_another() {
        assert_divergence([&[1; 10], &[2; 6]]);
    }

    #[test]
    fn divergence_is_found_if_only_an_entry_before_the_damage_differs() {
        assert_divergence([&[1, 2, 2, 2, 2, 2, 2, 2, 2, 2], &[2; 10]]);
    }
}
