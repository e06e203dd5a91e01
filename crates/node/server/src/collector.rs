//! Garbage collection: dead index entries, the orphan sweep and the release of groups. All delete
//! on positive evidence only (I9, I13).

use crate::checkpoint::{GroupRecord, wait_until_due};
use crate::context::{NodeContext, QUERY_BATCH_SIZE};
use crate::error::MaintenanceError;
use coravel_protocol::query::{GetVerdicts, Verdict};
use coravel_types::{ClusterMap, GroupId, NodeId, SegmentId, Slot};
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::{Duration, SystemTime};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

/// Limits the periodic sweep's load on the disk and on the catalog.
const SWEEP_BATCH_DELAY: Duration = Duration::from_millis(100);
const RETRY_DELAY: Duration = Duration::from_secs(5);
/// Released groups are listed again this often, for uploads that committed after the release.
const RELEASE_RECHECK_INTERVAL: Duration = Duration::from_hours(1);

/// Orders the deletion of a released group before a new assignment of that group.
///
/// The collector sets the fence, then checks the map, deletes and clears the fence. A task that
/// has seen the group assigned waits for the fence before it relies on a stored file. So either
/// the collector sees the assignment, or the task sees the deletion.
#[derive(Default)]
pub struct ReleaseFence(watch::Sender<Option<GroupId>>);

impl ReleaseFence {
    pub async fn wait_for_deletion(&self, group: GroupId) {
        if *self.0.borrow() == Some(group) {
            drop(
                self.0
                    .subscribe()
                    .wait_for(|fenced| *fenced != Some(group))
                    .await,
            );
        }
    }
}

pub async fn sweep_periodically(context: &NodeContext) -> Infallible {
    loop {
        let last_end = context.checkpointer.state.lock().last_sweep_end;
        wait_until_due(last_end, context.config.sweep_interval).await;
        match sweep_orphans(context, SWEEP_BATCH_DELAY).await {
            Ok(_) => context.checkpointer.state.lock().last_sweep_end = SystemTime::now(),
            Err(error) => {
                tracing::warn!(%error, "the orphan sweep failed");
                sleep(RETRY_DELAY).await;
            }
        }
    }
}

/// Lists the disk, deletes the projections whose verdict is "dead", and returns their number.
/// It pauses for `batch_delay` after each `QUERY_BATCH_SIZE` projections.
pub async fn sweep_orphans(
    context: &NodeContext,
    batch_delay: Duration,
) -> Result<u64, MaintenanceError> {
    let mut deleted_count = 0;
    let mut batch = Vec::new();
    for group in context.background_store.list_groups().await? {
        let mut listing = context.background_store.list_segments(group).await?;
        while let Some(segments) = listing.read_batch(QUERY_BATCH_SIZE).await? {
            batch.extend(segments);
            if batch.len() >= QUERY_BATCH_SIZE {
                deleted_count += delete_orphans(context, &std::mem::take(&mut batch)).await?;
                sleep(batch_delay).await;
            }
        }
    }
    Ok(deleted_count + delete_orphans(context, &batch).await?)
}

async fn delete_orphans(
    context: &NodeContext,
    segments: &[SegmentId],
) -> Result<u64, MaintenanceError> {
    let dead = filter_by_verdict(context, segments, |verdict| verdict == Verdict::Dead).await?;
    delete_confirmed_dead(context, &dead, "orphan").await
}

/// Deletes those of `candidates` that two catalog replicas declare dead. redb verifies no checksum
/// when it reads, and one altered bit can turn a replica's record of a live segment into "dead".
pub async fn delete_confirmed_dead(
    context: &NodeContext,
    candidates: &[SegmentId],
    reason: &'static str,
) -> Result<u64, MaintenanceError> {
    let mut deleted_count = 0;
    for batch in candidates.chunks(QUERY_BATCH_SIZE) {
        let query = GetVerdicts {
            segments: batch.to_vec(),
        };
        let responses = context.view.get_catalog().run_query_twice(query).await?;
        let mut dead = Vec::new();
        for (index, &segment) in batch.iter().enumerate() {
            let verdicts = responses.each_ref().map(|verdicts| verdicts.get(index));
            if verdicts == [Some(&Verdict::Dead); 2] {
                dead.push(segment);
            } else {
                tracing::error!(%segment, ?verdicts, "the catalog contradicts itself about a dead segment");
            }
        }
        deleted_count += context.delete_projections(dead, reason).await?;
    }
    Ok(deleted_count)
}

async fn filter_by_verdict(
    context: &NodeContext,
    segments: &[SegmentId],
    is_selected: fn(Verdict) -> bool,
) -> Result<Vec<SegmentId>, MaintenanceError> {
    let verdicts = context.fetch_verdicts(segments).await?.into_iter();
    Ok(
        (verdicts.filter_map(|(segment, verdict)| is_selected(verdict).then_some(segment)))
            .collect(),
    )
}

/// Returns whether `map` releases `node` from a group that it owned under `record`.
///
/// A map that was restored from a backup may not know that the node has the only copy, so only
/// the incarnation that assigned the group can release it.
fn is_released(
    map: &ClusterMap,
    node: NodeId,
    slot: Slot,
    group: GroupId,
    record: GroupRecord,
) -> bool {
    map.version.incarnation == record.incarnation
        && (map.get_assignment(group, slot)).is_some_and(|current| current.epoch > record.epoch)
        && map.list_sources(group, slot).all(|source| source != node)
}

pub async fn release_groups_on_map_changes(context: &NodeContext) -> Infallible {
    let mut maps = context.view.subscribe_map();
    let mut emptied = BTreeSet::new();
    loop {
        if let Err(error) = release_groups(context, &mut emptied).await {
            tracing::warn!(%error, "cannot delete a released group; retrying");
            sleep(RETRY_DELAY).await;
        } else if timeout(RELEASE_RECHECK_INTERVAL, maps.changed())
            .await
            .is_err()
        {
            emptied.clear();
        }
    }
}

/// Empties the released groups that are not in `emptied`, and adds them to it.
async fn release_groups(
    context: &NodeContext,
    emptied: &mut BTreeSet<GroupId>,
) -> Result<(), MaintenanceError> {
    let Some(slot) = context.store.get_slot() else {
        return Ok(());
    };
    let map = context.view.get_map();
    let mut released = context.checkpointer.state.lock().groups.clone();
    released.retain(|group, record| is_released(&map, context.id, slot, *group, *record));
    drop(map);
    emptied.retain(|group| released.contains_key(group));
    for (group, record) in released {
        if !emptied.contains(&group)
            && delete_released_projections(context, slot, group, record).await?
        {
            emptied.insert(group);
        }
    }
    Ok(())
}

/// Returns false if the node turned out not to be released.
async fn delete_released_projections(
    context: &NodeContext,
    slot: Slot,
    group: GroupId,
    record: GroupRecord,
) -> Result<bool, MaintenanceError> {
    let mut listing = context.background_store.list_segments(group).await?;
    let mut deleted_count = 0;
    while let Some(segments) = listing.read_batch(QUERY_BATCH_SIZE).await? {
        // The new owner copies only live segments. A retained one may still be needed by a read
        // or a backup, or be committed with this node's acknowledgement if the group returns.
        let is_releasable = |verdict| matches!(verdict, Verdict::Live(_) | Verdict::Dead);
        let releasable = filter_by_verdict(context, &segments, is_releasable).await?;
        context.wait_for_current_map().await?;
        context.release_fence.0.send_replace(Some(group));
        let result = match is_released(&context.view.get_map(), context.id, slot, group, record) {
            true => Some(context.delete_projections(releasable, "released").await),
            false => None,
        };
        context.release_fence.0.send_replace(None);
        match result {
            Some(count) => deleted_count += count?,
            None => return Ok(false),
        }
    }
    if deleted_count > 0 {
        tracing::info!(%group, deleted_count, "deleted a released group");
    }
    Ok(true)
}

#[cfg(test)]
mod tests {
    use super::*;
    use coravel_types::{Assignment, CatalogIncarnation, CommitIndex, OperatorId, SLOT_COUNT};

    #[test]
    fn only_a_later_assignment_of_the_same_incarnation_releases() {
        let [node, successor] = [0, 1].map(|index| NodeId {
            operator: OperatorId(1),
            index,
        });
        let (slot, group) = (Slot::ALL[1], GroupId(0));
        let record = GroupRecord {
            incarnation: CatalogIncarnation(7),
            epoch: CommitIndex(10),
            watermark: CommitIndex(0),
        };
        let check_map = |incarnation, assignment: Option<(NodeId, u64)>, previous: &[NodeId]| {
            let mut map = ClusterMap::default();
            map.version.incarnation = CatalogIncarnation(incarnation);
            map.groups.extend(assignment.map(|(owner, epoch)| {
                let epoch = CommitIndex(epoch);
                [Assignment { owner, epoch }; SLOT_COUNT]
            }));
            map.previous_owners.insert((group, slot), previous.to_vec());
            is_released(&map, node, slot, group, record)
        };
        assert!(check_map(7, Some((successor, 11)), &[]));
        assert!(
            !check_map(7, Some((successor, 11)), &[node]),
            "previous owner"
        );
        assert!(!check_map(7, Some((node, 12)), &[]), "assigned again");
        assert!(!check_map(7, Some((successor, 9)), &[]), "stale map");
        assert!(!check_map(7, None, &[]), "no placement");
        assert!(!check_map(8, Some((successor, 11)), &[]), "restored backup");
    }
}
