//! Removes the cached segments of deleted and overwritten objects.
//!
//! The sweep asks the catalog about what the cache holds. It needs no event, so it also covers
//! deletions through other gateways, and those that preceded this process.

use super::StripeCache;
use coravel_protocol::query::{GetVerdicts, Verdict};
use coravel_rpc::ClusterView;
use coravel_types::{CatalogIncarnation, HospitalId, SegmentId};
use parking_lot::Mutex;
use std::io;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

const SWEEP_INTERVAL: Duration = Duration::from_secs(10);
/// With `BATCH_INTERVAL`, this limits a tier's sweep to about 0.3% of a catalog core and 50 kB/s.
const BATCH_SIZE: usize = 1000;
const BATCH_INTERVAL: Duration = Duration::from_secs(2);

/// The catalog's incarnation at the start of each tier's last complete sweep.
#[derive(Default)]
pub(super) struct SweepHistory {
    memory: Mutex<Option<CatalogIncarnation>>,
    disk: Mutex<Option<CatalogIncarnation>>,
    /// Held by `finish_first_sweep`, so that repeated calls share one sweep.
    first_sweep: tokio::sync::Mutex<()>,
}

pub(super) struct Sweeper {
    pub cache: Arc<StripeCache>,
    pub view: ClusterView,
    pub hospital: HospitalId,
}

impl Sweeper {
    /// Never returns. The tiers are independent, so that a hung disk does not delay the memory.
    pub async fn run_sweeps(self) {
        tokio::join!(
            repeat_sweep(|| self.sweep_memory()),
            repeat_sweep(|| self.sweep_disk()),
            self.watch_incarnation(),
        );
    }

    /// A restore of the catalog can make a purged segment live again.
    async fn watch_incarnation(&self) {
        let mut maps = self.view.subscribe_map();
        loop {
            let incarnation = maps.borrow().version.incarnation;
            let change = maps.wait_for(|map| map.version.incarnation != incarnation);
            if change.await.is_err() {
                return;
            }
            self.cache.state.lock().purged.clear_segments();
        }
    }

    fn get_incarnation(&self) -> Option<CatalogIncarnation> {
        Some(self.view.get_map().version.incarnation)
    }

    pub async fn finish_first_sweep(&self) -> io::Result<()> {
        let sweeps = &self.cache.sweeps;
        let _guard = sweeps.first_sweep.lock().await;
        if *sweeps.memory.lock() != self.get_incarnation() {
            self.sweep_memory().await?;
        }
        if *sweeps.disk.lock() != self.get_incarnation() {
            self.sweep_disk().await?;
        }
        Ok(())
    }

    pub async fn sweep_memory(&self) -> io::Result<()> {
        let incarnation = self.get_incarnation();
        let segments = self.cache.state.lock().memory.list_segments();
        let purge_batch = |batch: Vec<_>| {
            self.cache.purge_memory(&batch);
            std::future::ready(Ok(()))
        };
        self.sweep_segments(segments, purge_batch).await?;
        *self.cache.sweeps.memory.lock() = incarnation;
        Ok(())
    }

    pub async fn sweep_disk(&self) -> io::Result<()> {
        let Some(disk) = &self.cache.disk else {
            return Ok(());
        };
        let incarnation = self.get_incarnation();
        let purge_batch = |batch: Vec<_>| async move { self.cache.purge_segments(&batch).await };
        self.sweep_segments(disk.list_segments().await?, purge_batch)
            .await?;
        *self.cache.sweeps.disk.lock() = incarnation;
        Ok(())
    }

    /// Tries every batch, and returns the first error.
    async fn sweep_segments<F: Future<Output = io::Result<()>>>(
        &self,
        mut segments: Vec<SegmentId>,
        purge_batch: impl Fn(Vec<SegmentId>) -> F,
    ) -> io::Result<()> {
        // In a fixed order, the checks of one segment are one sweep apart.
        segments.sort_unstable();
        let mut result = Ok(());
        for (index, batch) in segments.chunks(BATCH_SIZE).enumerate() {
            if index > 0 {
                sleep(BATCH_INTERVAL).await;
            }
            result = result.and(match self.find_deleted_segments(batch).await {
                Ok(deleted) if deleted.is_empty() => Ok(()),
                Ok(deleted) => purge_batch(deleted).await,
                Err(error) => Err(error),
            });
        }
        result
    }

    /// A segment in its grace period is deleted too: no lookup returns it.
    async fn find_deleted_segments(&self, batch: &[SegmentId]) -> io::Result<Vec<SegmentId>> {
        // The catalog refuses a query that names another hospital's segment.
        let (segments, mut deleted): (Vec<_>, Vec<_>) = batch
            .iter()
            .partition(|segment| segment.hospital == self.hospital);
        let query = GetVerdicts {
            segments: segments.clone(),
        };
        let verdicts = self.view.get_catalog().run_query(query).await;
        for (segment, verdict) in segments
            .into_iter()
            .zip(verdicts.map_err(io::Error::other)?)
        {
            if !matches!(verdict, Verdict::Live(_)) {
                deleted.push(segment);
            }
        }
        Ok(deleted)
    }
}

async fn repeat_sweep<F: Future<Output = io::Result<()>>>(sweep: impl Fn() -> F) {
    loop {
        if let Err(error) = sweep().await {
            tracing::warn!(%error, "cannot remove deleted segments from the cache");
        }
        sleep(SWEEP_INTERVAL).await;
    }
}
