//! What the node remembers across restarts: watermarks, held groups and maintenance progress.

use crate::context::{NodeContext, TaskHandle};
use crate::planner::Planner;
use coravel_protocol::query::IndexCursor;
use coravel_store::{ProjectionStore, StoreError};
use coravel_types::{CatalogIncarnation, CommitIndex, GroupId, Revocation};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::{Duration, SystemTime};
use tokio::time::{sleep, timeout};

const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(30);
/// Changes within this time of a checkpoint share the next one.
const MIN_CHECKPOINT_INTERVAL: Duration = Duration::from_millis(100);
/// Spreads the overdue maintenance of nodes that start together.
const MAX_OVERDUE_DELAY: Duration = Duration::from_mins(10);

#[derive(Serialize, Deserialize)]
enum VersionedState {
    Version1(NodeState),
    /// With the fields that `NodeState` skips.
    Version2(NodeState, CatalogFacts),
}

/// What the node has learned about the catalog, and applies before it has a map.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogFacts {
    /// Those of the last map.
    pub revocations: BTreeSet<Revocation>,
    /// An incarnation that has lost commits. Its verdicts and releases delete nothing.
    pub rolled_back_incarnation: Option<CatalogIncarnation>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeState {
    /// Every group that the node has owned, with its last assignment.
    pub groups: BTreeMap<GroupId, GroupRecord>,
    pub last_sweep_end: SystemTime,
    pub last_scrub_end: SystemTime,
    /// Where the background scrub resumes, if one is in progress.
    pub scrub_position: Option<ScrubPosition>,
    #[serde(skip)]
    pub catalog: CatalogFacts,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupRecord {
    pub incarnation: CatalogIncarnation,
    pub epoch: CommitIndex,
    /// 0 once the node no longer owns the group.
    pub watermark: CommitIndex,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScrubPosition {
    pub incarnation: CatalogIncarnation,
    pub group: GroupId,
    pub cursor: IndexCursor,
}

impl NodeState {
    fn clear_watermarks(&mut self) {
        for record in self.groups.values_mut() {
            record.watermark = CommitIndex(0);
        }
    }

    /// Returns the watermark of exactly this assignment, or 0.
    pub fn get_watermark(
        &self,
        incarnation: CatalogIncarnation,
        group: GroupId,
        epoch: CommitIndex,
    ) -> CommitIndex {
        (self.groups.get(&group))
            .filter(|record| (record.incarnation, record.epoch) == (incarnation, epoch))
            .map_or(CommitIndex(0), |record| record.watermark)
    }

    /// Returns whether this state claims a projection that `newer` does not.
    fn exceeds_watermarks(&self, newer: &Self) -> bool {
        self.groups.iter().any(|(group, record)| {
            record.watermark > newer.get_watermark(record.incarnation, *group, record.epoch)
        })
    }
}

pub struct Checkpointer {
    pub state: Mutex<NodeState>,
    /// Groups with damage that the planner does not know yet. Their saved watermarks are 0.
    pub damaged_groups: Mutex<BTreeSet<GroupId>>,
    /// The last state that was written. It is locked during a write.
    written_state: tokio::sync::Mutex<NodeState>,
}

impl Checkpointer {
    pub async fn load_checkpoint(store: &ProjectionStore) -> Result<Self, StoreError> {
        let stored = store.read_checkpoint().await?.and_then(|checkpoint| {
            let mut state = match postcard::from_bytes(&checkpoint.payload).ok()? {
                VersionedState::Version1(state) => state,
                VersionedState::Version2(state, catalog) => NodeState { catalog, ..state },
            };
            if checkpoint.is_copy {
                tracing::warn!("the data directory is a copy; reconciling every group from 0");
                state.clear_watermarks();
            }
            Some(state)
        });
        let state = stored.unwrap_or_else(|| NodeState {
            groups: BTreeMap::new(),
            last_sweep_end: SystemTime::now(),
            last_scrub_end: SystemTime::now(),
            scrub_position: None,
            catalog: CatalogFacts::default(),
        });
        Ok(Self {
            written_state: state.clone().into(),
            state: state.into(),
            damaged_groups: Mutex::default(),
        })
    }

    /// Copies the planner's watermarks, which cover only durable projections, into the state.
    pub fn record_watermarks(&self, context: &NodeContext) {
        let planner = context.planner.lock();
        if planner.get_slot().is_some() {
            self.copy_watermarks(&planner);
        }
        let mut damaged_groups = context.store.list_damaged_groups();
        damaged_groups.extend(self.damaged_groups.lock().iter());
        for group in damaged_groups {
            self.clear_watermark(group);
        }
    }

    fn copy_watermarks(&self, planner: &Planner<TaskHandle>) {
        let incarnation = planner.get_map_version().incarnation;
        let mut state = self.state.lock();
        state.clear_watermarks();
        state
            .groups
            .extend(planner.list_owned_groups().map(|progress| {
                let record = GroupRecord {
                    incarnation,
                    epoch: progress.epoch,
                    watermark: progress.complete_through,
                };
                (progress.group, record)
            }));
    }

    /// Returns whether `revocations` differ from the recorded ones.
    pub fn record_revocations(&self, revocations: &BTreeSet<Revocation>) -> bool {
        let recorded = &mut self.state.lock().catalog.revocations;
        std::mem::replace(recorded, revocations.clone()) != *revocations
    }

    pub fn clear_watermark(&self, group: GroupId) {
        if let Some(record) = self.state.lock().groups.get_mut(&group) {
            record.watermark = CommitIndex(0);
        }
    }

    /// Writes the state if it has changed.
    pub async fn write_checkpoint(&self, context: &NodeContext) {
        let mut written_state = self.written_state.lock().await;
        let state = self.state.lock().clone();
        if state == *written_state {
            return;
        }
        let payload = postcard::to_stdvec(&VersionedState::Version2(
            state.clone(),
            state.catalog.clone(),
        ))
        .expect("the state's times are after 1970");
        let Err(error) = context.store.write_checkpoint(payload).await else {
            *written_state = state;
            return;
        };
        tracing::warn!(%error, "cannot write the checkpoint");
        // A watermark that is too high must not survive, also on a full disk.
        if written_state.exceeds_watermarks(&state) {
            match context.store.delete_checkpoint().await {
                Ok(()) => written_state.groups.clear(),
                Err(error) => tracing::error!(%error, "cannot delete the outdated checkpoint"),
            }
        }
    }
}

/// Writes periodically, and at once when a watermark decreases or the owned groups change.
pub async fn write_checkpoints(context: &NodeContext) -> Infallible {
    loop {
        let interval = CHECKPOINT_INTERVAL.mul_f32(rand::random_range(0.5..1.0));
        drop(timeout(interval, context.wakeups.checkpoint.notified()).await);
        context.checkpointer.record_watermarks(context);
        context.checkpointer.write_checkpoint(context).await;
        sleep(MIN_CHECKPOINT_INTERVAL).await;
    }
}

/// Waits until about `interval` after `last_end`. A wrong clock adds at most `interval`.
pub async fn wait_until_due(last_end: SystemTime, interval: Duration) {
    let remaining = interval.saturating_sub(last_end.elapsed().unwrap_or_default());
    let delay = match remaining.is_zero() {
        true => interval.min(MAX_OVERDUE_DELAY).mul_f64(rand::random()),
        false => remaining.mul_f64(rand::random_range(0.5..1.0)),
    };
    sleep(delay).await;
}

#[cfg(test)]
mod tests {
    use super::*;
    use coravel_types::OperatorId;

    /// An unreadable checkpoint is discarded without an error, so the format fixture cannot fail
    /// on one.
    #[test]
    fn encoding_is_frozen() {
        let record = GroupRecord {
            incarnation: CatalogIncarnation(3),
            epoch: CommitIndex(4),
            watermark: CommitIndex(5),
        };
        let state = NodeState {
            groups: [(GroupId(2), record)].into(),
            last_sweep_end: SystemTime::UNIX_EPOCH + Duration::from_secs(6),
            last_scrub_end: SystemTime::UNIX_EPOCH + Duration::from_secs(7),
            scrub_position: None,
            catalog: CatalogFacts::default(),
        };
        let facts = CatalogFacts {
            revocations: [Revocation::Operator(OperatorId(8))].into(),
            rolled_back_incarnation: Some(CatalogIncarnation(9)),
        };
        assert_eq!(
            postcard::to_stdvec(&VersionedState::Version2(state, facts)).unwrap(),
            [1, 1, 2, 3, 4, 5, 6, 0, 7, 0, 0, 1, 1, 8, 1, 9]
        );
    }
}
