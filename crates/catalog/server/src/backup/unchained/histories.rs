//! Separates the generations of one incarnation into the histories that a rollback has left.

use super::logs::build_sources;
use crate::backup::generation::{Generation, GenerationEnd};
use crate::backup::history::ArchivedHistory;

/// Returns `None` if the files are unreadable, which the restore reports.
pub fn read_history(generation: &Generation) -> Option<ArchivedHistory> {
    build_sources(vec![generation.clone()])
        .read_history()
        .ok()?
}

/// Returns the generations of each history that no other one extends. A generation from before a
/// rollback's target, or an unreadable one, is in several.
pub fn split_histories(generations: Vec<Generation>) -> Vec<Vec<Generation>> {
    let histories = Vec::from_iter(generations.iter().map(read_history));
    let mut candidates = Vec::from_iter(histories.iter().flatten());
    candidates.sort_by_key(|history| history.end.index);
    let mut groups = Vec::new();
    while let Some(longest) = candidates.pop() {
        candidates.retain(|history| !history.is_prefix_of(longest));
        let members = generations.iter().zip(&histories).filter(|(_, history)| {
            history
                .as_ref()
                .is_none_or(|history| history.is_prefix_of(longest))
        });
        groups.extend(split_unlinked_generations(members));
    }
    if groups.is_empty() {
        groups.push(generations);
    }
    groups
}

/// A generation, with what can show that it shares its history with another.
struct LinkableGeneration<'a> {
    generation: &'a Generation,
    end: Option<GenerationEnd>,
    has_branch: bool,
    is_intact: bool,
}

impl LinkableGeneration<'_> {
    fn contains_end_of(&self, other: &Self) -> bool {
        other
            .end
            .as_ref()
            .is_some_and(|end| self.generation.contains_end(end).unwrap_or(false))
    }

    fn is_linked_to(&self, other: &Self) -> bool {
        let (first, second) = (self.generation, other.generation);
        let time_order = first.created_unix_ms.cmp(&second.created_unix_ms);
        let is_in_sequence = first.path.parent() == second.path.parent()
            // A renamed generation has no time.
            && first.created_unix_ms.min(second.created_unix_ms) > 0
            && time_order.is_ne()
            && time_order != second.next_index.cmp(&first.next_index);
        (self.has_branch && other.has_branch)
            || is_in_sequence
            || self.contains_end_of(other)
            || other.contains_end_of(self)
    }
}

/// Commits from before feature level 5 have no branch, so only overlapping logs, or one host's
/// sequence of generations, show that they belong to one history. Returns the sets of `members`
/// that such links connect. Damage can hide a link, so a set without an intact generation joins the
/// most recent one.
fn split_unlinked_generations<'a>(
    members: impl Iterator<Item = (&'a Generation, &'a Option<ArchivedHistory>)>,
) -> Vec<Vec<Generation>> {
    let members = Vec::from_iter(members);
    if members
        .iter()
        .flat_map(|member| member.1)
        .all(ArchivedHistory::has_branch)
    {
        return vec![members.iter().map(|member| member.0.clone()).collect()];
    }
    let mut sets = Vec::<Vec<LinkableGeneration>>::new();
    for (generation, history) in members {
        let member = LinkableGeneration {
            generation,
            end: generation.read_end().ok().flatten(),
            has_branch: history.as_ref().is_some_and(ArchivedHistory::has_branch),
            is_intact: history.is_some()
                && generation
                    .open_log()
                    .is_ok_and(|(_, damage)| damage.is_empty()),
        };
        let linked_sets = sets.extract_if(.., |set| {
            set.iter().any(|other| other.is_linked_to(&member))
        });
        let mut set = Vec::from_iter(linked_sets.flatten());
        set.push(member);
        sets.push(set);
    }
    let damaged_sets = sets.extract_if(.., |set| set.iter().all(|member| !member.is_intact));
    let mut last_set = Vec::from_iter(damaged_sets.flatten());
    sets.sort_by_key(|set| {
        set.iter()
            .map(|member| member.generation.created_unix_ms)
            .max()
    });
    last_set.extend(sets.pop().into_iter().flatten());
    sets.push(last_set);
    let list_generations = |set: &Vec<LinkableGeneration>| {
        set.iter().map(|member| member.generation.clone()).collect()
    };
    sets.iter().map(list_generations).collect()
}
