//! Separates the generations of one incarnation into the histories that a rollback has left.

use super::generation::{Generation, GenerationEnd};
use super::sources::Sources;
use coravel_catalog_state::{Branches, Lineage};
use coravel_protocol::command::CatalogPosition;
use coravel_protocol::history::BranchId;

/// What a snapshot and the logs after it say about their commits.
#[derive(Clone)]
pub struct ArchivedHistory {
    /// That of the snapshot.
    pub lineage: Lineage,
    pub branches: Branches,
    /// The last readable commit.
    pub end: CatalogPosition,
}

impl ArchivedHistory {
    /// Returns `None` if the files are unreadable, which the restore reports.
    pub fn read_generation(generation: &Generation) -> Option<Self> {
        let sources = Sources::from_generations(vec![generation.clone()]);
        sources.read_history().ok()?
    }

    pub fn conflicts_with_branches(&self, branches: &Branches) -> bool {
        branches.conflicts_with_commit(self.branches.get_last_branch().id, self.end.index)
    }

    /// `other` must be of the same incarnation.
    pub fn is_prefix_of(&self, other: &Self) -> bool {
        self.end.index <= other.end.index && !self.conflicts_with_branches(&other.branches)
    }
}

/// Returns the generations of each history that no other one extends. A generation from before a
/// rollback's target, or an unreadable one, is in several.
pub fn split_histories(generations: Vec<Generation>) -> Vec<Vec<Generation>> {
    let histories = Vec::from_iter(generations.iter().map(ArchivedHistory::read_generation));
    let mut candidates = Vec::from_iter(histories.iter().flatten());
    candidates.sort_by_key(|history| history.end.index);
    let mut groups = Vec::new();
    while let Some(longest) = candidates.pop() {
        candidates.retain(|history| !history.is_prefix_of(longest));
        let members = (generations.iter().zip(&histories))
            .filter(|(_, history)| history.as_ref().is_none_or(|it| it.is_prefix_of(longest)));
        groups.extend(split_unlinked_generations(members));
    }
    if groups.is_empty() {
        groups.push(generations);
    }
    groups
}

/// An intact generation, with what can show that it shares its history with another.
struct LinkableGeneration<'a> {
    generation: &'a Generation,
    end: GenerationEnd,
    has_branch: bool,
}

impl LinkableGeneration<'_> {
    fn is_linked_to(&self, other: &Self) -> bool {
        let (own, others) = (self.generation, other.generation);
        let is_same_archive = own.path.parent() == others.path.parent()
            && (own.created_unix_ms.cmp(&others.created_unix_ms))
                != own.next_index.cmp(&others.next_index).reverse();
        (self.has_branch && other.has_branch)
            || is_same_archive
            || own.contains_end(&other.end).unwrap_or(false)
            || others.contains_end(&self.end).unwrap_or(false)
    }
}

/// Commits from before feature level 5 have no branch, so only overlapping logs, or one host's
/// sequence of generations, show that they belong to one history. Returns the sets of `members`
/// that such links connect. A damaged generation is in each set.
fn split_unlinked_generations<'a>(
    members: impl Iterator<Item = (&'a Generation, &'a Option<ArchivedHistory>)>,
) -> Vec<Vec<Generation>> {
    let members = Vec::from_iter(members);
    let has_branch = |it: &ArchivedHistory| it.branches.get_last_branch().id != BranchId::default();
    let (mut sets, mut damaged) = (Vec::<Vec<LinkableGeneration>>::new(), Vec::new());
    if members.iter().flat_map(|it| it.1).all(has_branch) {
        return vec![members.iter().map(|it| it.0.clone()).collect()];
    }
    for (generation, history) in members {
        let is_intact = (generation.open_log()).is_ok_and(|(_, damage)| damage.is_empty());
        let (true, Some(history), Ok(Some(end))) = (is_intact, history, generation.read_end())
        else {
            damaged.push(generation);
            continue;
        };
        let member = LinkableGeneration {
            generation,
            end,
            has_branch: has_branch(history),
        };
        let linked_sets = sets.extract_if(.., |set| set.iter().any(|it| it.is_linked_to(&member)));
        let mut set = Vec::from_iter(linked_sets.flatten());
        set.push(member);
        sets.push(set);
    }
    if sets.is_empty() {
        sets.push(Vec::new());
    }
    let list_generations = |set: &Vec<LinkableGeneration>| {
        let generations = set.iter().map(|it| it.generation);
        generations
            .chain(damaged.iter().copied())
            .cloned()
            .collect()
    };
    sets.iter().map(list_generations).collect()
}
