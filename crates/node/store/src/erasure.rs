//! Confirms that deleted projections have left the disk, for the receipt of an erasure.

use crate::{ProjectionStore, StoreError};
use coravel_types::{GroupId, SegmentId};

/// Why the disk may still hold an erased projection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ErasureObstacle {
    #[error("segment {0} is still stored")]
    Stored(SegmentId),
    #[error("group {0} has quarantined blocks, which a scrub of the node can release")]
    Quarantine(GroupId),
}

impl ProjectionStore {
    /// Discards the writes of `segments` that have not started to commit, for the next hour.
    pub fn refuse_segments(&self, segments: &[SegmentId]) {
        self.get_volume().erased_segments.add_segments(segments);
    }

    /// Overwrites the deleted records in the groups of `segments` durably. It deletes nothing.
    /// Returns `None` if no block of the disk can hold one of `segments`.
    pub async fn confirm_erasure(
        &self,
        segments: &[SegmentId],
    ) -> Result<Option<ErasureObstacle>, StoreError> {
        self.get_volume().check_not_failed()?;
        let mut segments = segments.to_vec();
        segments.sort_unstable();
        for batch in segments.chunk_by(|first, second| first.group == second.group) {
            let group = self.load_group(batch[0].group).await?;
            if let Some(obstacle) = group
                .find_erasure_obstacle(self.class, batch.to_vec())
                .await?
            {
                return Ok(Some(obstacle));
            }
            group.erase_dead_spans(self.class).await?;
        }
        Ok(None)
    }

    /// Overwrites every deleted record durably.
    pub async fn erase_dead_records(&self) -> Result<(), StoreError> {
        for group in self.list_groups() {
            self.load_group(group)
                .await?
                .erase_dead_spans(self.class)
                .await?;
        }
        Ok(())
    }
}
