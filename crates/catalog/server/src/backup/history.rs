//! Separates the generations of one incarnation into the histories that a rollback has left.

use super::generation::Generation;
use super::sources::Sources;
use coravel_catalog_state::{Branches, Lineage};
use coravel_protocol::command::CatalogPosition;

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
        groups.push(Vec::from_iter(members.map(|it| it.0.clone())));
    }
    if groups.is_empty() {
        groups.push(generations);
    }
    groups
}
