//! Reads the generations from before feature level 7, whose records have no hash chain.

mod histories;
mod logs;

pub use logs::check_logs_agree;

use super::generation::Generation;
use super::selection::ArchivedIncarnation;
use coravel_catalog_raft::ReplicaError;
use coravel_types::CatalogIncarnation;
use histories::{read_history, split_histories};
use logs::{build_sources, exclude_foreign_entries};
use std::collections::BTreeMap;

/// Adds the histories of `generations` to `incarnations`, which holds those with a hash chain.
pub fn add_histories(
    generations: BTreeMap<Option<CatalogIncarnation>, Vec<Generation>>,
    incarnations: &mut Vec<ArchivedIncarnation>,
) -> Result<(), ReplicaError> {
    for ((_, is_diverged), mut generations) in separate_diverged_generations(generations)? {
        exclude_foreign_entries(&mut generations);
        let get_date = |set: &[Generation]| {
            set.iter()
                .map(|generation| generation.created_unix_ms)
                .max()
        };
        let last_unix_ms = get_date(&generations);
        let sets = split_histories(generations);
        // Renamed generations have no date, so no other set's date may outrank them.
        let are_dated = sets.iter().all(|set| get_date(set) > Some(0));
        for generations in sets {
            let created_unix_ms = get_date(&generations)
                .filter(|_| are_dated)
                .or(last_unix_ms);
            let has_successor = !is_diverged
                && generations
                    .iter()
                    .any(|generation| generation.has_chained_successor);
            let sources = build_sources(generations);
            let incarnation = ArchivedIncarnation {
                history: sources.read_history()?,
                sources,
                created_unix_ms: created_unix_ms.unwrap_or_default(),
                is_chained: false,
                is_diverged,
            };
            merge_history(incarnation, has_successor, incarnations);
        }
    }
    Ok(())
}

/// A history that spans the finalization has generations of both kinds, and the longer part is
/// restored. Without a branch, only a host's sequence of generations (`has_successor`) links them.
fn merge_history(
    mut unchained: ArchivedIncarnation,
    has_successor: bool,
    incarnations: &mut Vec<ArchivedIncarnation>,
) {
    let is_prefix = |first: &ArchivedIncarnation, second: &ArchivedIncarnation| {
        first
            .history
            .as_ref()
            .zip(second.history.as_ref())
            .is_some_and(|(first, second)| {
                first.end.incarnation == second.end.incarnation
                    && (first.has_branch() || has_successor)
                    && first.is_prefix_of(second)
            })
    };
    let mut is_included = false;
    for chained in incarnations
        .iter_mut()
        .filter(|incarnation| incarnation.is_chained)
    {
        if is_prefix(&unchained, chained) {
            chained.sources.end.add_end(&unchained.sources.end);
            is_included = true;
        }
    }
    if is_included {
        return;
    }
    let shorter = incarnations.extract_if(.., |incarnation| {
        incarnation.is_chained && is_prefix(incarnation, &unchained)
    });
    for chained in Vec::from_iter(shorter) {
        unchained.sources.end.add_end(&chained.sources.end);
        unchained.created_unix_ms = unchained.created_unix_ms.max(chained.created_unix_ms);
    }
    incarnations.push(unchained);
}

/// By incarnation and `Generation::is_diverged`.
type GenerationGroups = BTreeMap<(Option<CatalogIncarnation>, bool), Vec<Generation>>;

fn separate_diverged_generations(
    generations: BTreeMap<Option<CatalogIncarnation>, Vec<Generation>>,
) -> Result<GenerationGroups, ReplicaError> {
    let mut groups = GenerationGroups::new();
    for (incarnation, generations) in generations {
        for generation in generations {
            let is_diverged = match generation.is_diverged() {
                // The restore reports an unreadable generation as damage.
                Err(_) if generation.read_summary().is_err() => false,
                result => result?,
            };
            let group = groups.entry((incarnation, is_diverged)).or_default();
            group.push(generation);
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
    let is_unrestored = |generation: &Generation| {
        generation
            .read_summary()
            .is_ok_and(|summary| !summary.is_restored)
    };
    let unrestored_groups = groups
        .iter()
        .filter(|(_, generations)| generations.iter().any(is_unrestored));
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
            .filter_map(|generation| Some((generation, generation.read_end().ok()??)));
        let end = ends.max_by_key(|(_, (log_id, _))| log_id.index);
        end.is_some_and(|(last, end)| {
            // The end of a snapshot has only a log ID, which a rollback reuses.
            let has_same_branch = |other| {
                let [last, other] = [last, other].map(read_history);
                last.zip(other)
                    .is_none_or(|(last, other)| last.is_prefix_of(&other))
            };
            second.iter().any(|generation| {
                generation.contains_end(&end).unwrap_or(false) && has_same_branch(generation)
            })
        })
    };
    let marked = diverged.clone();
    unmarked.sort_by(|first, second| first.path.cmp(&second.path));
    for archive in std::mem::take(unmarked).chunk_by(Generation::is_in_archive_of) {
        let is_diverged = !marked
            .iter()
            .any(|generation| generation.is_in_archive_of(&archive[0]))
            && (ends_within(archive, &marked) || ends_within(&marked, archive));
        if is_diverged {
            diverged.extend_from_slice(archive)
        } else {
            unmarked.extend_from_slice(archive)
        }
    }
}
