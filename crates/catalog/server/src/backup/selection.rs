//! Finds the generations under a restore's paths, and selects the incarnation to restore.

use super::chained::link_generations;
use super::generation::{Generation, PENDING_NAME, get_log_path, get_snapshot_path, read_summary};
use super::history::ArchivedHistory;
use super::sources::Sources;
use super::unchained;
use coravel_catalog_raft::{PathContext, ReplicaError};
use coravel_catalog_state::{Branches, Lineage, has_snapshot_magic};
use coravel_protocol::command::CatalogPosition;
use coravel_types::CatalogIncarnation;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use walkdir::WalkDir;

/// The Unix times in milliseconds of the last generation or branch, and of the last branch.
pub type Recency = (u64, u64);

/// One history of an incarnation.
pub struct ArchivedIncarnation {
    pub sources: Sources,
    /// `None` if every snapshot is unreadable.
    pub history: Option<ArchivedHistory>,
    /// The time of its latest generation.
    pub created_unix_ms: u64,
    /// Whether a hash chain links the entries of `sources`.
    pub is_chained: bool,
    /// Whether the incarnation lost commits of these generations, and then reused their indexes.
    pub is_diverged: bool,
}

impl ArchivedIncarnation {
    /// `recency` is that of the history with `lineage` and `branches`. Its accepted loss does not
    /// cover an incarnation that ran later, as after a restore that was undone.
    pub fn is_included_in(&self, lineage: &Lineage, branches: &Branches, recency: Recency) -> bool {
        self.history.as_ref().is_some_and(|history| {
            let end = history.end;
            if lineage.is_loss_accepted(end.incarnation) {
                return !history.has_commands_after_restore() || self.get_recency() <= recency;
            }
            let has_index = match self.is_diverged {
                false => lineage.includes_position(end),
                // These generations were restored.
                true => lineage.get_last_index(end.incarnation) == end.index,
            };
            has_index && !history.conflicts_with_branches(branches)
        })
    }

    /// A history that follows a rollback may have no generation of its own, but has a new leader.
    pub fn get_recency(&self) -> Recency {
        let branch = self
            .history
            .as_ref()
            .map(|history| history.branches.get_last_branch());
        let started_unix_ms = branch.unwrap_or_default().started_unix_ms;
        (self.created_unix_ms.max(started_unix_ms), started_unix_ms)
    }

    pub fn describe_commits(&self) -> String {
        let snapshot = self.sources.snapshots.first();
        let path = snapshot.and_then(|snapshot| snapshot.path.parent());
        let path = path.expect("an incarnation has a generation").display();
        match self.history.as_ref().map(|history| history.end) {
            Some(CatalogPosition { incarnation, index }) => {
                format!("incarnation {incarnation} through commit index {index}, in {path}")
            }
            None => format!("unknown commits, in {path}, whose snapshot is unreadable"),
        }
    }
}

/// The backup files inside a restore's directories. They are compared with its result, not restored.
#[derive(Default)]
pub struct BackupFiles {
    files: BTreeMap<PathBuf, ArchivedIncarnation>,
    /// One description for each file that is unreadable, and so may be a backup.
    pub damage: BTreeSet<String>,
}

impl BackupFiles {
    /// Ignores a file of an archive, and any other that is no backup.
    fn add_file(&mut self, path: &Path) {
        let directory = path.parent().unwrap_or(path);
        let is_log_file = directory
            .parent()
            .and_then(|parent| Generation::parse_path(parent.into()))
            .is_some_and(|generation| directory == get_log_path(&generation.path));
        if is_log_file || directory.ends_with(PENDING_NAME) || path == get_snapshot_path(directory)
        {
            return;
        }
        let summary = match fs::File::open(path).and_then(has_snapshot_magic) {
            Ok(false) => return,
            Err(error) if error.kind() == ErrorKind::NotFound => return,
            result => result.with_path(path).and_then(|_| read_summary(path)),
        };
        match summary {
            Ok(summary) => {
                let file = ArchivedIncarnation {
                    sources: Sources::default(),
                    history: Some(ArchivedHistory::from_summary(summary)),
                    created_unix_ms: 0,
                    is_chained: false,
                    is_diverged: false,
                };
                self.files.insert(path.to_owned(), file);
            }
            Err(error) => drop(self.damage.insert(error.to_string())),
        }
    }

    /// Describes each file with commits that the history that ends at `position` lacks.
    pub fn list_omissions(
        &self,
        position: CatalogPosition,
        lineage: &Lineage,
        branches: &Branches,
        recency: Recency,
    ) -> Vec<String> {
        let mut lineage = lineage.clone();
        lineage.add_position(position);
        let omitted = self
            .files
            .iter()
            .filter(|(_, file)| !file.is_included_in(&lineage, branches, recency));
        Vec::from_iter(omitted.filter_map(|(path, file)| {
            let CatalogPosition { incarnation, index } = file.history.as_ref()?.end;
            Some(format!(
                "incarnation {incarnation} through commit index {index}, in the backup file {}, \
                 which is restored only as the sole --from path",
                path.display()
            ))
        }))
    }
}

/// Returns the incarnations and the backup files under `paths`. Of those that no other one includes,
/// the last has the highest lease epoch, and then is the most recent.
pub fn list_incarnations(
    paths: &[PathBuf],
) -> Result<(Vec<ArchivedIncarnation>, BackupFiles), ReplicaError> {
    let (mut incarnations, mut backup_files) = (Vec::new(), BackupFiles::default());
    let mut groups = group_generations(paths, &mut backup_files)?;
    for generations in groups.values_mut() {
        incarnations.extend(take_linked_histories(generations)?);
    }
    unchained::add_histories(groups, &mut incarnations)?;
    let histories =
        Vec::from_iter(incarnations.iter().filter_map(|incarnation| {
            Some((incarnation.history.clone()?, incarnation.get_recency()))
        }));
    let latest = histories.iter().max_by_key(|(_, recency)| recency);
    incarnations.sort_by_key(|incarnation| {
        let is_included = histories.iter().any(|(history, recency)| {
            incarnation.is_included_in(&history.lineage, &history.branches, *recency)
        });
        // An archive can also hold the generations of a removed cluster.
        let epoch_counter = incarnation
            .history
            .as_ref()
            .zip(latest)
            .filter(|(history, (latest, _))| history.is_related_to(latest))
            .map(|(history, _)| history.epoch_counter);
        (
            incarnation.history.is_some(),
            !is_included,
            epoch_counter,
            incarnation.get_recency(),
            incarnation
                .history
                .as_ref()
                .map(|history| history.end.index),
        )
    });
    Ok((incarnations, backup_files))
}

/// Removes the generations with a hash chain, and returns their histories. If none of their snapshots
/// is intact they stay, because a generation from before the finalization may replace it.
fn take_linked_histories(
    generations: &mut Vec<Generation>,
) -> Result<Vec<ArchivedIncarnation>, ReplicaError> {
    let is_unchained =
        |generation: &Generation| matches!(generation.read_chain_start(), Ok((_, None)));
    let (mut unchained, chained): (Vec<_>, Vec<_>) =
        generations.iter().cloned().partition(is_unchained);
    if !chained
        .iter()
        .any(|generation| generation.read_chain_start().is_ok())
    {
        return Ok(Vec::new());
    }
    let histories = link_generations(&chained)?;
    if !histories.is_empty() {
        for generation in &mut unchained {
            generation.has_chained_successor = chained.iter().any(|later| {
                later.is_in_archive_of(generation) && later.next_index >= generation.next_index
            });
        }
        *generations = unchained;
    }
    Ok(histories)
}

/// Returns each generation under `paths` once, by incarnation.
fn group_generations(
    paths: &[PathBuf],
    backup_files: &mut BackupFiles,
) -> Result<BTreeMap<Option<CatalogIncarnation>, Vec<Generation>>, ReplicaError> {
    let mut groups = BTreeMap::<_, Vec<Generation>>::new();
    for path in paths {
        let canonical_path = fs::canonicalize(path).with_path(path)?;
        let generations = find_generations(&canonical_path, backup_files)?;
        if generations.is_empty() {
            let mut file_paths = backup_files.files.keys();
            return Err(
                match file_paths.find(|file_path| file_path.starts_with(&canonical_path)) {
                    Some(path) => ReplicaError::BackupFileAmongPaths { path: path.clone() },
                    None => ReplicaError::NoBackup { path: path.clone() },
                },
            );
        }
        for generation in generations {
            let group = groups.entry(generation.read_incarnation()).or_default();
            if group.iter().all(|other| other.path != generation.path) {
                group.push(generation);
            }
        }
    }
    Ok(groups)
}

/// Searches every directory under `root`, whatever its name.
fn find_generations(
    root: &Path,
    backup_files: &mut BackupFiles,
) -> Result<Vec<Generation>, ReplicaError> {
    let mut generations = Vec::new();
    let entries = WalkDir::new(root).follow_links(true).into_iter();
    // The directory that is being listed at each depth. An error of `readdir` has no path.
    let mut ancestors = Vec::new();
    for entry in
        entries.filter_entry(|entry| entry.depth() == 0 || entry.file_name() != "lost+found")
    {
        let path = match entry {
            Ok(entry) if entry.file_type().is_dir() => {
                ancestors.truncate(entry.depth());
                ancestors.push(entry.path().to_owned());
                entry.into_path()
            }
            Ok(entry) if entry.file_type().is_file() => {
                backup_files.add_file(entry.path());
                continue;
            }
            Ok(_) => continue,
            Err(error) => {
                let listed_path = ancestors.get(error.depth().saturating_sub(1));
                let path = error.path().or(listed_path.map(PathBuf::as_path));
                let path = path.unwrap_or(root).to_owned();
                let generation = path
                    .parent()
                    .and_then(|parent| Generation::parse_path(parent.into()));
                let is_generation_listing = error.path().is_none()
                    && Generation::parse_path(path.clone())
                        .is_some_and(|generation| !generation.is_version_1);
                // Another generation may replace what is unreadable inside this one.
                if is_generation_listing
                    || generation.is_some_and(|generation| path == get_log_path(&generation.path))
                {
                    continue;
                }
                match error.into_io_error() {
                    Some(error) if error.kind() != ErrorKind::NotFound || path.is_symlink() => {
                        return Err(error).with_path(&path);
                    }
                    // A cycle of symbolic links, or a directory that a running archiver has renamed.
                    _ => continue,
                }
            }
        };
        if let Some(generation) = Generation::parse_path(path.clone()) {
            generations.extend(Some(generation).filter(|generation| !generation.is_abandoned()));
        } else if get_snapshot_path(&path).is_file()
            && (path == root || !path.ends_with(PENDING_NAME))
        {
            generations.push(Generation::from_renamed_directory(&path)?);
        }
    }
    Ok(generations)
}
