//! Finds the generations under a restore's paths, and selects the incarnation to restore.

use super::generation::{Generation, PENDING_NAME, get_log_path, get_snapshot_path, read_summary};
use super::history::{ArchivedHistory, split_histories};
use super::sources::{Sources, exclude_foreign_entries};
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
    history: Option<ArchivedHistory>,
    created_unix_ms: u64,
    /// Whether the incarnation lost commits of these generations, and then reused their indexes.
    is_diverged: bool,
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
        let branch = (self.history.as_ref()).map(|it| it.branches.get_last_branch());
        let started_unix_ms = branch.unwrap_or_default().started_unix_ms;
        (self.created_unix_ms.max(started_unix_ms), started_unix_ms)
    }

    pub fn describe_commits(&self) -> String {
        let snapshot = self.sources.snapshots.first();
        let path = snapshot.and_then(|it| it.path.parent());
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
        let is_log_file = (directory.parent())
            .and_then(|it| Generation::parse_path(it.into()))
            .is_some_and(|it| directory == get_log_path(&it.path));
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
        let omitted =
            (self.files.iter()).filter(|(_, it)| !it.is_included_in(&lineage, branches, recency));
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

/// Returns the incarnations and the backup files under `paths`. The last incarnation is the most
/// recent of those that no other one includes.
pub fn list_incarnations(
    paths: &[PathBuf],
) -> Result<(Vec<ArchivedIncarnation>, BackupFiles), ReplicaError> {
    let (mut incarnations, mut backup_files) = (Vec::new(), BackupFiles::default());
    for ((_, is_diverged), mut generations) in group_generations(paths, &mut backup_files)? {
        exclude_foreign_entries(&mut generations);
        let get_date = |set: &[Generation]| set.iter().map(|it| it.created_unix_ms).max();
        let last_unix_ms = get_date(&generations);
        let sets = split_histories(generations);
        // Renamed generations have no date, so no other set's date may outrank them.
        let are_dated = sets.iter().all(|set| get_date(set) > Some(0));
        for generations in sets {
            let created_unix_ms = get_date(&generations)
                .filter(|_| are_dated)
                .or(last_unix_ms);
            let sources = Sources::from_generations(generations);
            incarnations.push(ArchivedIncarnation {
                history: sources.read_history()?,
                sources,
                created_unix_ms: created_unix_ms.unwrap_or_default(),
                is_diverged,
            });
        }
    }
    let histories = Vec::from_iter(
        incarnations
            .iter()
            .filter_map(|it| Some((it.history.clone()?, it.get_recency()))),
    );
    incarnations.sort_by_key(|incarnation| {
        let is_included = (histories.iter())
            .any(|(it, recency)| incarnation.is_included_in(&it.lineage, &it.branches, *recency));
        (
            incarnation.history.is_some(),
            !is_included,
            incarnation.get_recency(),
            incarnation.history.as_ref().map(|it| it.end.index),
        )
    });
    Ok((incarnations, backup_files))
}

/// By incarnation and `Generation::is_diverged`.
type GenerationGroups = BTreeMap<(Option<CatalogIncarnation>, bool), Vec<Generation>>;

fn group_generations(
    paths: &[PathBuf],
    backup_files: &mut BackupFiles,
) -> Result<GenerationGroups, ReplicaError> {
    let mut groups = GenerationGroups::new();
    for path in paths {
        let canonical_path = fs::canonicalize(path).with_path(path)?;
        let generations = find_generations(&canonical_path, backup_files)?;
        if generations.is_empty() {
            let mut file_paths = backup_files.files.keys();
            return Err(
                match file_paths.find(|it| it.starts_with(&canonical_path)) {
                    Some(path) => ReplicaError::BackupFileAmongPaths { path: path.clone() },
                    None => ReplicaError::NoBackup { path: path.clone() },
                },
            );
        }
        for generation in generations {
            let is_diverged = match generation.is_diverged() {
                // The restore reports an unreadable generation as damage.
                Err(_) if generation.read_summary().is_err() => false,
                result => result?,
            };
            let key = (generation.read_incarnation(), is_diverged);
            let group = groups.entry(key).or_default();
            if group.iter().all(|other| other.path != generation.path) {
                group.push(generation);
            }
        }
    }
    for incarnation in Vec::from_iter(groups.keys().filter(|key| key.1).map(|key| key.0)) {
        let mut unmarked = groups.remove(&(incarnation, false)).unwrap_or_default();
        move_diverged_archives(
            &mut unmarked,
            groups.entry((incarnation, true)).or_default(),
        );
        if !unmarked.is_empty() {
            groups.insert((incarnation, false), unmarked);
        }
    }
    // A name without an incarnation is that of a catalog that has never been restored.
    let is_unrestored = |it: &Generation| it.read_summary().is_ok_and(|it| !it.is_restored);
    let unrestored_groups = groups.iter().filter(|(_, it)| it.iter().any(is_unrestored));
    if let [key] = Vec::from_iter(unrestored_groups.map(|(key, _)| *key))[..]
        && let Some(unidentified) = groups.remove(&(None, key.1))
    {
        groups.entry(key).or_default().extend(unidentified);
    }
    Ok(groups)
}

/// A host that has not run since a rollback has marked nothing. Its archive belongs to `diverged`
/// if either ends within the other. The restore reports the files that are unreadable here.
fn move_diverged_archives(unmarked: &mut Vec<Generation>, diverged: &mut Vec<Generation>) {
    let ends_within = |first: &[Generation], second: &[Generation]| {
        let ends = first
            .iter()
            .filter_map(|it| Some((it, it.read_end().ok()??)));
        let end = ends.max_by_key(|(_, (log_id, _))| log_id.index);
        end.is_some_and(|(last, end)| {
            // The end of a snapshot has only a log ID, which a rollback reuses.
            let has_same_branch = |other| {
                let [last, other] = [last, other].map(ArchivedHistory::read_generation);
                (last.zip(other)).is_none_or(|(last, other)| last.is_prefix_of(&other))
            };
            (second.iter()).any(|it| it.contains_end(&end).unwrap_or(false) && has_same_branch(it))
        })
    };
    let marked = diverged.clone();
    unmarked.sort_by(|first, second| first.path.cmp(&second.path));
    let is_same_archive =
        |first: &Generation, second: &Generation| first.path.parent() == second.path.parent();
    for archive in std::mem::take(unmarked).chunk_by(is_same_archive) {
        let is_diverged = !marked.iter().any(|it| is_same_archive(it, &archive[0]))
            && (ends_within(archive, &marked) || ends_within(&marked, archive));
        match is_diverged {
            true => diverged.extend_from_slice(archive),
            false => unmarked.extend_from_slice(archive),
        }
    }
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
    for entry in entries.filter_entry(|it| it.depth() == 0 || it.file_name() != "lost+found") {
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
                let generation = (path.parent()).and_then(|it| Generation::parse_path(it.into()));
                let is_generation_listing = error.path().is_none()
                    && Generation::parse_path(path.clone()).is_some_and(|it| !it.is_version_1);
                // Another generation may replace what is unreadable inside this one.
                if is_generation_listing
                    || generation.is_some_and(|it| path == get_log_path(&it.path))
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
            generations.extend(Some(generation).filter(|it| !it.is_abandoned()));
        } else if get_snapshot_path(&path).is_file()
            && (path == root || !path.ends_with(PENDING_NAME))
        {
            generations.push(Generation::from_renamed_directory(&path)?);
        }
    }
    Ok(generations)
}
