//! What archived files say about the history to which they belong.

use coravel_catalog_raft::ReplicaError;
use coravel_catalog_raft::types::Entry;
use coravel_catalog_state::{Branches, InternalCommand, Lineage, LogCommand, SnapshotSummary};
use coravel_protocol::command::{CatalogPosition, Command};
use coravel_protocol::history::BranchId;
use coravel_types::CommitIndex;
use openraft::EntryPayload;

/// What a snapshot and the logs after it say about their commits.
#[derive(Clone)]
pub struct ArchivedHistory {
    pub lineage: Lineage,
    pub branches: Branches,
    /// The last readable commit.
    pub end: CatalogPosition,
    /// The incarnation's first commit.
    pub started_at: CommitIndex,
    /// The counter of the last lease epoch, or 0.
    pub epoch_counter: u64,
    epoch_revision: u64,
}

impl ArchivedHistory {
    pub fn from_summary(summary: SnapshotSummary) -> Self {
        let epoch_record = summary.epoch_record.unwrap_or_default();
        Self {
            epoch_counter: epoch_record.epoch.counter,
            epoch_revision: epoch_record.revision,
            lineage: summary.lineage,
            branches: summary.branches,
            end: summary.position,
            started_at: summary.started_at,
        }
    }

    pub fn add_entry(&mut self, entry: &Entry) -> Result<(), ReplicaError> {
        let mut commands = Vec::new();
        if let EntryPayload::Normal(batch) = &entry.payload {
            batch
                .decode_commands(&mut commands)
                .map_err(ReplicaError::from_cause)?;
        }
        for command in commands {
            self.end.index.0 += 1;
            match command {
                LogCommand::Internal {
                    command: InternalCommand::StartBranch(branch),
                    ..
                } => self.branches.add_branch(self.end.index, branch),
                LogCommand::Internal {
                    command: InternalCommand::SetEpochRecord(record),
                    ..
                } if record.revision == self.epoch_revision + 1 => {
                    self.epoch_counter = record.epoch.counter;
                    self.epoch_revision = record.revision;
                }
                LogCommand::Client {
                    command: Command::AcceptLoss(incarnation),
                    ..
                } if incarnation.0 != 0 && incarnation != self.end.incarnation => {
                    self.lineage.accept_loss(incarnation);
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Returns whether the histories have a common ancestor, so that their epochs are comparable.
    pub fn is_related_to(&self, other: &Self) -> bool {
        let [own, other] = [self, other].map(|history| {
            let mut incarnations = history.lineage.list_incarnations();
            incarnations.insert(history.end.incarnation);
            incarnations
        });
        !own.is_disjoint(&other)
    }

    /// Commits from before feature level 5 have no branch.
    pub fn has_branch(&self) -> bool {
        self.branches.get_last_branch().id != BranchId::default()
    }

    /// Returns false for a restore that was abandoned before it served.
    pub fn has_commands_after_restore(&self) -> bool {
        self.end.index.0 >= self.started_at.0 + Lineage::RESTORE_COMMAND_COUNT
    }

    pub fn conflicts_with_branches(&self, branches: &Branches) -> bool {
        branches.conflicts_with_commit(self.branches.get_last_branch().id, self.end.index)
    }

    /// `other` must be of the same incarnation.
    pub fn is_prefix_of(&self, other: &Self) -> bool {
        self.end.index <= other.end.index && !self.conflicts_with_branches(&other.branches)
    }
}
