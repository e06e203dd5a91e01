//! Deletes the groups that the node has been released from (I9).
//!
//! The release is one replica's word, and the new owner may have skipped a segment on another's. So
//! a live projection is deleted only once the new owner has confirmed that it stores it.
//!
//! At feature level 6, a restored map may name an owner that has since given its group away. So the
//! node also offers each other group that it stores without being its source, and deletes nothing
//! of those.

use crate::checkpoint::GroupRecord;
use crate::collector::{delete_confirmed_dead, delete_projections, select_dead};
use crate::context::{NodeContext, QUERY_BATCH_SIZE};
use crate::error::MaintenanceError;
use crate::settlement::settle_map;
use coravel_protocol::head::has_catalog_lease;
use coravel_protocol::node::{NodeRequest, StoredProjections};
use coravel_protocol::query::Verdict;
use coravel_rpc::{NodeClient, NodeError, Urgency};
use coravel_runtime::Backoff;
use coravel_transport::StreamOptions;
use coravel_types::{
    Assignment, CatalogIncarnation, ClusterMap, CommitIndex, GroupId, MapVersion, NodeId,
    ProjectionHeader, SegmentId, Slot,
};
use futures::StreamExt;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;
use tokio::time::timeout;

/// Released groups are listed again this often, for uploads that committed after the release.
const RECHECK_INTERVAL: Duration = Duration::from_hours(1);
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_secs(30));
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(30);
/// Bounds the listings in memory. Fewer silent owners than this delay no other owner's groups.
const MAX_CONCURRENT_OWNERS: usize = 16;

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
        && map
            .get_assignment(group, slot)
            .is_some_and(|current| current.epoch > record.epoch)
        && map.list_sources(group, slot).all(|source| source != node)
}

/// Returns the record of a stored group that a lost checkpoint listed. If the catalog has never been
/// restored, only the incarnation of `map` can have assigned it.
/// Otherwise the record permits only a release by a move that follows the node's first map of it.
fn infer_group_record(context: &NodeContext, map: &ClusterMap) -> Option<GroupRecord> {
    let endpoint = context.view.get_endpoint();
    let is_only_incarnation = endpoint.get_superseded_incarnations().is_empty();
    let epoch = if is_only_incarnation {
        CommitIndex(0)
    } else {
        let first = context.safety_record.get_first_map_version();
        first
            .filter(|version| version.incarnation == map.version.incarnation)?
            .index
    };
    Some(GroupRecord {
        incarnation: map.version.incarnation,
        epoch,
        watermark: CommitIndex(0),
    })
}

/// Returns the assignment after which `map` can release the node from `group`. A catalog with a lease
/// has every settled assignment, also after a restore, so any of its maps can.
fn find_group_record(
    context: &NodeContext,
    map: &ClusterMap,
    group: GroupId,
) -> Option<GroupRecord> {
    if has_catalog_lease(map.membership.feature_level) {
        return Some(GroupRecord {
            incarnation: map.version.incarnation,
            epoch: CommitIndex(0),
            watermark: CommitIndex(0),
        });
    }
    let record = context
        .checkpointer
        .state
        .lock()
        .groups
        .get(&group)
        .copied();
    record.or_else(|| infer_group_record(context, map))
}

/// Returns the stored groups that `map` neither assigns to the node nor releases it from.
pub fn list_unassigned_groups(context: &NodeContext, map: &ClusterMap) -> Vec<GroupId> {
    let Some(slot) = context.store.get_slot() else {
        return Vec::new();
    };
    let is_unassigned = |&group: &GroupId| {
        let record = find_group_record(context, map, group);
        map.list_sources(group, slot)
            .all(|source| source != context.id)
            && !record.is_some_and(|record| is_released(map, context.id, slot, group, record))
    };
    let groups = context.maintenance_store.list_groups();
    groups.into_iter().filter(is_unassigned).collect()
}

/// For each group whose live projections its owner has confirmed, the assignment of that owner, and
/// whether the group was released.
type ConfirmedGroups = BTreeMap<GroupId, (CatalogIncarnation, Assignment, bool)>;

pub async fn release_groups_on_map_changes(context: &NodeContext) -> Infallible {
    let mut maps = context.view.subscribe_map();
    let mut confirmed_groups = ConfirmedGroups::new();
    let mut retry_index = 0;
    loop {
        let incarnation = maps.borrow().version.incarnation;
        if !release_groups(context, &mut confirmed_groups).await {
            tokio::select! {
                () = RETRY_BACKOFF.wait_before_retry(&mut retry_index) => {}
                _ = maps.wait_for(|map| map.version.incarnation != incarnation) => retry_index = 0,
            }
            continue;
        }
        retry_index = 0;
        if timeout(RECHECK_INTERVAL, maps.changed()).await.is_err() {
            confirmed_groups.clear();
        }
    }
}

/// Releases or offers each group of which the node is no source, unless it is in
/// `confirmed_groups`, and adds it to those. Returns false if any needs another attempt.
async fn release_groups(context: &NodeContext, confirmed_groups: &mut ConfirmedGroups) -> bool {
    let Some(slot) = context.store.get_slot() else {
        return true;
    };
    let map = context.view.get_map();
    let incarnation = map.version.incarnation;
    let mut releases: Vec<_> = context
        .maintenance_store
        .list_groups()
        .into_iter()
        .filter(|&group| {
            map.list_sources(group, slot)
                .all(|source| source != context.id)
        })
        .filter_map(|group| {
            let successor = map.get_assignment(group, slot)?;
            let record = find_group_record(context, &map, group);
            Some(GroupHandover {
                context,
                slot,
                group,
                record: record.filter(|&record| is_released(&map, context.id, slot, group, record)),
                successor,
                map_version: map.version,
            })
        })
        .collect();
    drop(map);
    let get_assignment =
        |release: &GroupHandover| (incarnation, release.successor, release.record.is_some());
    releases
        .retain(|release| confirmed_groups.get(&release.group) != Some(&get_assignment(release)));
    let offered_count = releases
        .iter()
        .filter(|release| release.record.is_none())
        .count();
    context.offers.lock().group_count = offered_count as u32;
    // First, because each request to an owner that is down can take `CONFIRMATION_TIMEOUT`.
    let mut offered_bytes = Vec::new();
    for offer in &releases {
        match offer.sum_live_bytes().await {
            Ok(size_bytes) => offered_bytes.push((offer.group, size_bytes)),
            Err(error) => {
                tracing::debug!(group = %offer.group, %error, "cannot measure an offered group")
            }
        }
    }
    context.offers.lock().live_bytes = offered_bytes;
    let mut releases_by_owner = BTreeMap::<_, Vec<_>>::new();
    for release in &releases {
        let owner = release.successor.owner;
        releases_by_owner.entry(owner).or_default().push(release);
    }
    let transfers = Vec::from_iter(releases_by_owner.into_values().map(transfer_groups));
    let transferred = futures::stream::iter(transfers).buffer_unordered(MAX_CONCURRENT_OWNERS);
    let transferred = transferred.concat().await;
    for release in &transferred {
        confirmed_groups.insert(release.group, get_assignment(release));
    }
    transferred.len() == releases.len()
}

/// Transfers the groups of one owner in turn, until that owner does not answer. Returns the
/// releases that are complete.
async fn transfer_groups<'a>(releases: Vec<&'a GroupHandover<'a>>) -> Vec<&'a GroupHandover<'a>> {
    let (mut transferred, mut last_failure) = (Vec::new(), None);
    for &release in &releases {
        let (context, group) = (release.context, release.group);
        // A request to a replaced owner could time out, and would delay the next pass.
        if context.view.get_map().get_assignment(group, release.slot) != Some(release.successor) {
            continue;
        }
        let Err(error) = release.transfer_projections().await else {
            transferred.push(release);
            let is_offer = release.record.is_none();
            let mut offers = context.offers.lock();
            offers.group_count -= u32::from(is_offer);
            offers.live_bytes.retain(|&(offered, _)| offered != group);
            continue;
        };
        let is_unreachable = matches!(
            error,
            MaintenanceError::ConfirmationTimeout(_)
                | MaintenanceError::Node(NodeError::Transport(_))
        );
        last_failure = Some((group, release.successor.owner, error));
        if is_unreachable {
            break;
        }
    }
    if let Some((group, owner, error)) = last_failure {
        let group_count = releases.len() - transferred.len();
        tracing::warn!(group_count, %group, %owner, %error, "keeping released groups; retrying");
    }
    transferred
}

struct GroupHandover<'a> {
    context: &'a NodeContext,
    slot: Slot,
    group: GroupId,
    /// `None` if the map does not release the node, which then keeps the group.
    record: Option<GroupRecord>,
    /// A confirmation counts under this assignment only. Otherwise two nodes that exchange a group
    /// could each delete on the word of the other.
    successor: Assignment,
    /// The map that has the release. It is settled before the first deletion.
    map_version: MapVersion,
}

impl GroupHandover<'_> {
    async fn sum_live_bytes(&self) -> Result<u64, MaintenanceError> {
        let (context, group) = (self.context, self.group);
        let listing = context.maintenance_store.list_segments(group).await?;
        let mut size_bytes = 0;
        for segments in listing.chunks(QUERY_BATCH_SIZE) {
            for (_, verdict) in context.fetch_verdicts(segments).await? {
                if let Verdict::Live(live) = verdict {
                    size_bytes += live.descriptor.geometry.get_projection_size(self.slot) as u64;
                }
            }
        }
        Ok(size_bytes)
    }

    /// The new owner copies only live segments. A retained one stays: it may still be needed by a
    /// read or a backup, or be committed with this node's acknowledgement if the group returns.
    async fn transfer_projections(&self) -> Result<(), MaintenanceError> {
        let (context, group) = (self.context, self.group);
        let listing = context.maintenance_store.list_segments(group).await?;
        let (mut deleted_count, mut unconfirmed_count) = (0, 0);
        for segments in listing.chunks(QUERY_BATCH_SIZE) {
            let verdicts = context.fetch_verdicts(segments).await?;
            if self.record.is_some() {
                deleted_count +=
                    delete_confirmed_dead(context, &select_dead(&verdicts), "orphan").await?;
            }
            let live: Vec<_> = verdicts
                .iter()
                .filter_map(|(_, verdict)| match verdict {
                    Verdict::Live(live) => Some(live.descriptor.to_header(self.slot)),
                    _ => None,
                })
                .collect();
            if !live.is_empty() {
                let confirmed = self.request_confirmation(&live).await?;
                unconfirmed_count += live.len() - confirmed.len();
                deleted_count += self.delete_if_released(confirmed).await?;
            }
        }
        if deleted_count > 0 {
            tracing::info!(%group, deleted_count, "deleted a released group");
        }
        match unconfirmed_count {
            0 if self.record.is_none() => Ok(()),
            0 => Ok(context.maintenance_store.release_quarantine(group).await?),
            count => Err(MaintenanceError::Unconfirmed { count }),
        }
    }

    /// Returns the segments that the new owner stores. It starts to restore the others.
    async fn request_confirmation(
        &self,
        headers: &[ProjectionHeader],
    ) -> Result<Vec<SegmentId>, MaintenanceError> {
        let view = &self.context.view;
        let request = NodeRequest::ConfirmProjections {
            group: self.group,
            epoch: self.successor.epoch,
            headers: headers.to_vec(),
            map_version: view.get_map().version,
        };
        let nodes = NodeClient::new(view.clone());
        let call = nodes.call_node(
            self.successor.owner,
            self.slot,
            &request,
            StreamOptions::default(),
        );
        let reply: StoredProjections = timeout(CONFIRMATION_TIMEOUT, call)
            .await
            .map_err(|_| MaintenanceError::ConfirmationTimeout(CONFIRMATION_TIMEOUT))??;
        let confirmed = headers.iter().zip(reply.is_stored);
        Ok(confirmed
            .filter_map(|(header, is_stored)| is_stored.then_some(header.segment))
            .collect())
    }

    async fn delete_if_released(&self, segments: Vec<SegmentId>) -> Result<u64, MaintenanceError> {
        let Self {
            context,
            slot,
            group,
            record,
            successor,
            map_version,
        } = *self;
        let Some(record) = record else {
            return Ok(0);
        };
        if context.has_catalog_lease().await? && !context.safety_record.is_map_settled(map_version)
        {
            settle_map(context, Urgency::Background).await?;
        }
        context.wait_for_current_map().await?;
        context
            .release_fence
            .0
            .send_if_modified(|fenced| fenced.insert(group));
        let map = context.view.get_map();
        let is_unchanged = is_released(&map, context.id, slot, group, record)
            && map.get_assignment(group, slot) == Some(successor);
        drop(map);
        let result = if is_unchanged {
            delete_projections(context, segments, "released").await
        } else {
            Err(MaintenanceError::StaleMap)
        };
        context
            .release_fence
            .0
            .send_if_modified(|fenced| fenced.remove(&group));
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coravel_types::{OperatorId, SLOT_COUNT};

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
