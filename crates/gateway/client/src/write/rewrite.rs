//! Stores segments of an uncommitted version again, under new IDs.

use super::segment_writer::{SegmentWriter, StoredSegment};
use super::version_writer::{VersionSegments, join_task};
use crate::admission::get_current_tenant;
use crate::{Client, Result};
use coravel_protocol::command::Acknowledgement;
use coravel_types::{ClusterMap, WRITE_QUORUM};
use futures::stream::{self, StreamExt};
use std::pin::pin;
use std::time::Duration;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

const MAX_CONCURRENT_REWRITE_COUNT: usize = 8;
const CONFIRMATION_INTERVAL: Duration = Duration::from_millis(50);

/// Applies the catalog's rule for a commit (I10) to `map`.
pub(super) fn has_quorum(stored: &StoredSegment, map: &ClusterMap) -> bool {
    let group = stored.segment.descriptor.id.group;
    let is_current = |acknowledgement: &Acknowledgement| {
        let record = map.nodes.get(&acknowledgement.node);
        super::list_owners(map, group).any(|owner| owner.node == acknowledgement.node)
            && record.is_some_and(|record| {
                record.registration.disk_incarnation == acknowledgement.disk_incarnation
            })
    };
    let acknowledgements = stored.progress.list_acknowledgements().into_iter();
    acknowledgements.filter(is_current).count() >= WRITE_QUORUM
}

impl VersionSegments {
    /// Replaces the segments at `indexes`. If it is cancelled, the finished ones stay replaced.
    pub async fn rewrite_segments(&mut self, indexes: &[usize]) -> Result<()> {
        let (client, tenant) = (self.client.clone(), get_current_tenant());
        // The write's own share covers one rewrite.
        let reserve_memory = |_| {
            let pool = &client.0.admission.memory.borrowed;
            pool.try_reserve(&tenant, 2 * client.0.config.segment_size)
                .ok()
        };
        let max_count = indexes.len().min(MAX_CONCURRENT_REWRITE_COUNT);
        let reservations = Vec::from_iter((1..max_count).map_while(reserve_memory));
        let mut rewrites = Vec::new();
        for &index in indexes {
            let (source, record) = (self.stored[index].clone(), self.build_record(index));
            let (client, tenant, lease) = (client.clone(), tenant.clone(), self.lease.clone());
            let rewrite = async move {
                client.0.metrics.segment_retries.inc();
                // The plaintext has been released, so it is read back from the nodes.
                let mut reader = source.open_reader(&client)?;
                let mut writer =
                    SegmentWriter::start_for_tenant(client, tenant, lease, &record).await?;
                while let Some(chunk) = reader.read_chunk().await? {
                    writer.write_bytes(&chunk, |_| {}).await?;
                }
                writer.finish(record).await
            };
            let rewrite = Box::pin(rewrite);
            rewrites.push(async move {
                (
                    index,
                    join_task(AbortOnDropHandle::new(tokio::spawn(rewrite))).await,
                )
            });
        }
        let mut results = stream::iter(rewrites).buffer_unordered(1 + reservations.len());
        while let Some((index, result)) = results.next().await {
            self.stored[index] = result?;
        }
        Ok(())
    }

    /// Like `rewrite_segments`, for segments that lack a quorum, but ends early once their owners
    /// confirm them. So a paused node delays the write by its pause at most.
    pub async fn rewrite_unless_confirmed(&mut self, indexes: &[usize]) -> Result<()> {
        let segments = indexes.iter().map(|&index| self.stored[index].clone());
        let confirmation = pin!(wait_for_quorums(self.client.clone(), segments.collect()));
        tokio::select! {
            biased;
            result = self.rewrite_segments(indexes) => result,
            () = confirmation => Ok(()),
        }
    }
}

async fn wait_for_quorums(client: Client, mut segments: Vec<StoredSegment>) {
    loop {
        client.confirm_old_acknowledgements(&mut segments).await;
        let map = client.0.monitor.get_view().get_map();
        if segments.iter().all(|stored| has_quorum(stored, &map)) {
            return;
        }
        sleep(CONFIRMATION_INTERVAL).await;
    }
}
