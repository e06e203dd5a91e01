//! Deletes the groups that the node has been released from (I9).
//!
//! The release is one replica's word, and the new owner may have skipped a segment on another's. So
//! a live projection is deleted only once the new owner has confirmed that it stores it.
//! A catalog with a lease has every settled assignment, also after a restore, so any of its maps can
//! release the node.

use crate::collector::{delete_confirmed_dead, delete_projections, select_dead};
use crate::context::{NodeContext, QUERY_BATCH_SIZE};
use crate::error::MaintenanceError;
use crate::settlement::settle_map;
use coravel_protocol::node::{NodeRequest, StoredProjections};
use coravel_protocol::query::Verdict;
use coravel_rpc::{NodeClient, NodeError, Urgency};
use coravel_runtime::Backoff;
use coravel_transport::StreamOptions;
use coravel_types::{
    Assignment, CatalogIncarnation, ClusterMap, GroupId, MapVersion, NodeId, ProjectionHeader,
    SegmentId, Slot,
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

fn is_released(map: &ClusterMap, node: NodeId, slot: Slot, group: GroupId) -> bool {
    map.list_sources(group, slot).all(|source| source != node)
}

/// Returns whether an earlier incarnation than `current` may have assigned `group` to the node. After
/// a restore that has adopted no map, the node may then store the only copy.
fn precedes_restore(context: &NodeContext, current: CatalogIncarnation, group: GroupId) -> bool {
    match context.checkpointer.state.lock().groups.get(&group) {
        Some(record) => record.incarnation != current,
        None => !(context.view.get_endpoint().get_superseded_incarnations()).is_empty(),
    }
}

/// For each group whose live projections its owner has confirmed, the assignment of that owner.
type ConfirmedGroups = BTreeMap<GroupId, (CatalogIncarnation, Assignment)>;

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

/// Releases each group of which the node is no source, unless it is in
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
        .filter(|&group| is_released(&map, context.id, slot, group))
        .filter_map(|group| {
            let successor = map.get_assignment(group, slot)?;
            Some(GroupHandover {
                context,
                slot,
                group,
                precedes_restore: precedes_restore(context, incarnation, group),
                successor,
                map_version: map.version,
            })
        })
        .collect();
    drop(map);
    let get_assignment = |release: &GroupHandover| (incarnation, release.successor);
    releases
        .retain(|release| confirmed_groups.get(&release.group) != Some(&get_assignment(release)));
    let offered_count = releases
        .iter()
        .filter(|release| release.precedes_restore)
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
            let is_offer = release.precedes_restore;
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
    precedes_restore: bool,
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
            deleted_count +=
                delete_confirmed_dead(context, &select_dead(&verdicts), "orphan").await?;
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
            successor,
            map_version,
            ..
        } = *self;
        if !context.safety_record.is_map_settled(map_version) {
            settle_map(context, Urgency::Background).await?;
        }
        context.wait_for_current_map().await?;
        context
            .release_fence
            .0
            .send_if_modified(|fenced| fenced.insert(group));
        let map = context.view.get_map();
        let is_unchanged = map.version.incarnation == map_version.incarnation
            && is_released(&map, context.id, slot, group)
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
