//! The store's background work: loading, erasure, compaction and migration.

use crate::group::Group;
use crate::volume::MAX_REPLAY_COUNT;
use crate::{ProjectionStore, StoreError};
use coravel_runtime::Backoff;
use coravel_types::{GroupId, SegmentId};
use futures::{StreamExt, stream};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// Deletions within this time share their erasure's syncs.
const RECLAIM_DELAY: Duration = Duration::from_secs(1);
/// After this time a failed pass is repeated, and low space is noticed.
const RECLAIM_INTERVAL: Duration = Duration::from_secs(60);
const READ_RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(60));

impl ProjectionStore {
    /// Loads every group, and then reclaims the space of dead records whenever there are any.
    pub async fn run_maintenance(&self) -> Infallible {
        self.load_groups().await;
        tokio::join!(self.retry_failed_reads(), self.reclaim_periodically()).1
    }

    /// Returns when every group is loaded and needs no further scan of its quarantine.
    async fn retry_failed_reads(&self) {
        let (mut groups, mut retry_index) = (self.list_group_states(), 0);
        while !groups.is_empty() {
            for group in std::mem::take(&mut groups) {
                let is_finished = group.load().await.is_ok()
                    && matches!(group.rescan_quarantine_if_due(self.class).await, Ok(true));
                groups.extend((!is_finished).then_some(group));
            }
            READ_RETRY_BACKOFF.wait_before_retry(&mut retry_index).await;
        }
    }

    async fn reclaim_periodically(&self) -> Infallible {
        loop {
            if let Err(error) = self.reclaim_space().await {
                tracing::warn!(%error, "cannot reclaim the space of dead records");
                sleep(RECLAIM_INTERVAL / 10).await;
            }
            let wakeup = self.get_volume().reclaim_wakeup.notified();
            drop(timeout(RECLAIM_INTERVAL, wakeup).await);
            sleep(RECLAIM_DELAY).await;
        }
    }

    /// A group that fails to load logs its error, and is tried again by its next request.
    pub async fn load_groups(&self) {
        async fn load_group(group: Arc<Group>) {
            drop(group.load().await);
        }
        let loads = stream::iter(self.list_group_states()).map(load_group);
        loads.buffer_unordered(MAX_REPLAY_COUNT).count().await;
    }

    /// Erases every dead record and compacts extents. An error in one group does not stop the
    /// others.
    pub async fn reclaim_space(&self) -> Result<(), StoreError> {
        let mut result = Ok(());
        for group in self.list_group_states() {
            let reclaim = async {
                group.load().await?;
                group.reclaim_space().await
            };
            result = result.and(reclaim.await);
        }
        result
    }

    /// Lets `reclaim_space` erase the blocks of `group` that a recovery found outside of any
    /// record, after adopting those that now read as intact records. The rest may be what remains
    /// of a projection, so the caller must know that the group lacks none (I13).
    pub async fn release_quarantine(&self, group: GroupId) -> Result<(), StoreError> {
        self.load_group(group)
            .await?
            .release_quarantine(self.class)
            .await
    }

    /// Returns the groups that have files of format 1.
    pub fn list_unmigrated_groups(&self) -> Vec<GroupId> {
        let groups = self.list_group_states().into_iter();
        groups
            .filter(|group| group.has_format1_files())
            .map(|group| group.id)
            .collect()
    }

    /// Moves the format 1 files of those of `segments` that are in `group` into its extents, in
    /// that order. It may use the reserve.
    pub async fn migrate_projections(
        &self,
        group: GroupId,
        mut segments: Vec<SegmentId>,
    ) -> Result<(), StoreError> {
        segments.retain(|segment| segment.group == group);
        self.load_group(group).await?.migrate_files(&segments).await
    }

    /// Migrates the group's other files. It stays unmigrated if one of them is unreadable.
    pub async fn finish_migration(&self, group: GroupId) -> Result<(), StoreError> {
        self.load_group(group).await?.finish_migration().await
    }
}
