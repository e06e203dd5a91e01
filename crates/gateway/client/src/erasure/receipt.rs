//! The receipt of an erasure: what the catalog and every node have confirmed, and what is outstanding.

use super::lost_writes::Holders;
use super::{ErasureSelection, Inventory, LockedVersion};
use crate::health::{SlotNode, TransferError, limit_transfer};
use crate::{Client, ClientError, Result};
use coravel_protocol::erasure::{LostProjections, MAX_ERASED_SEGMENT_COUNT};
use coravel_protocol::node::NodeRequest;
use coravel_protocol::query::{GetPosition, Verdict};
use coravel_rpc::NodeError;
use coravel_types::{ClusterMap, Identity, NodeId, SegmentId};
use futures::{StreamExt, stream};
use serde::Serialize;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

/// A node overwrites and syncs at the priority of maintenance.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_mins(5);
/// A spinning disk reads the headers of about 100,000 projections in this time.
const LISTING_TIMEOUT: Duration = Duration::from_mins(20);
const MAX_CONCURRENT_NODES: usize = 64;

#[derive(Clone, Debug, Default, Serialize)]
pub struct ErasureReceipt {
    /// The segments that the catalog lists for the selected keys, outside of their remaining versions.
    pub segment_count: u64,
    /// Those of them that every node but `revoked_nodes` has confirmed to be erased.
    pub erased_segment_count: u64,
    pub confirmed_nodes: Vec<String>,
    /// No process can connect to these, so nothing is known about their disks.
    pub revoked_nodes: Vec<String>,
    /// The erasure is complete if and only if this is empty.
    pub outstanding: Vec<Outstanding>,
    /// The segments of the selected keys that nodes keep for salvage, each with its key.
    #[serde(skip)]
    pub(super) lost_segments: Vec<(String, SegmentId)>,
    /// The unselected keys that have such segments, and are under a selected key.
    #[serde(skip)]
    pub(super) lost_child_keys: BTreeSet<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Outstanding {
    /// The erasure leaves every version and upload of this key.
    Locked {
        key: String,
        versions: Vec<LockedVersion>,
    },
    /// The key has been written again, a restore has returned it, or its erasure has not run.
    Present {
        key: String,
        version_count: usize,
        upload_count: usize,
    },
    GracePeriod {
        segment_count: u64,
    },
    /// Writes whose commits a restore or a rollback of the catalog has lost or may have lost, and parts
    /// from before it.
    KeptForSalvage {
        segment_count: u64,
    },
    /// The same in a bucket that has or may have had Object Lock. No request covers them.
    UnknownLock {
        segment_count: u64,
    },
    /// Data of any key that was deleted before the upgrade is still in its grace period.
    DeletedBeforeUpgrade,
    UnconfirmedNode {
        node: String,
        reason: String,
    },
    /// A gateway still has a lease from before a rollback, or before an election that it has not
    /// confirmed, which hides its lost writes.
    LeaseBeforeRollback,
    /// Lost writes of the hospital whose keys cannot be read.
    UnidentifiedWrites {
        segment_count: u64,
    },
    /// The caller adds it if the bucket or a selected name may be mistyped.
    UnmatchedName {
        reason: String,
    },
    /// The caller adds it if its gateway has not purged its cache.
    UnconfirmedCache {
        reason: String,
    },
}

impl ErasureReceipt {
    /// Yields the selected keys of which nodes keep a write that the catalog has lost.
    pub fn list_lost_keys(&self) -> impl Iterator<Item = &String> {
        self.lost_segments.iter().map(|(key, _)| key)
    }

    pub fn list_lost_segments(&self) -> impl Iterator<Item = SegmentId> {
        self.lost_segments.iter().map(|&(_, segment)| segment)
    }
}

fn format_node_name(map: &ClusterMap, node: NodeId) -> String {
    match map.membership.operators.get(&node.operator) {
        Some(operator) => format!("{}.{}", operator.name, node.index),
        None => node.to_string(),
    }
}

fn list_remaining_keys(inventory: &Inventory) -> impl Iterator<Item = Outstanding> {
    inventory.keys.iter().filter_map(|(key, contents)| {
        let (version_count, upload_count) = (contents.versions.len(), contents.uploads.len());
        if !contents.locks.is_empty() {
            let versions = contents.locks.clone();
            return Some(Outstanding::Locked {
                key: key.clone(),
                versions,
            });
        }
        (version_count + upload_count > 0).then(|| Outstanding::Present {
            key: key.clone(),
            version_count,
            upload_count,
        })
    })
}

impl Client {
    /// Asks the nodes to erase the dead segments of `inventory`. It deletes nothing else.
    pub async fn collect_erasure_receipt(
        &self,
        selection: &ErasureSelection,
        inventory: &Inventory,
    ) -> Result<ErasureReceipt> {
        let segments = inventory.list_removed_segments();
        let (mut dead, mut unknown, mut retained_count) = (Vec::new(), BTreeSet::new(), 0);
        for (&segment, verdict) in segments.iter().zip(self.fetch_verdicts(&segments).await?) {
            match verdict {
                Verdict::Dead => dead.push(segment),
                Verdict::Live(_) | Verdict::Retained => retained_count += 1,
                Verdict::Unknown => drop(unknown.insert(segment)),
            }
        }
        let mut outstanding = Vec::from_iter(list_remaining_keys(inventory));
        if retained_count > 0 {
            outstanding.push(Outstanding::GracePeriod {
                segment_count: retained_count,
            });
        }
        if inventory.coverage.has_unlisted_grace_periods {
            outstanding.push(Outstanding::DeletedBeforeUpgrade);
        }
        if inventory.coverage.has_rollback_leases {
            outstanding.push(Outstanding::LeaseBeforeRollback);
        }
        let mut receipt = ErasureReceipt {
            segment_count: segments.len() as u64,
            outstanding,
            ..ErasureReceipt::default()
        };
        if receipt.outstanding.is_empty()
            || !dead.is_empty()
            || inventory.coverage.sweep_cause.is_some()
        {
            let holders = self.add_node_confirmations(&dead, &mut receipt).await?;
            let lost = self.identify_lost_writes(selection, holders).await;
            if lost.unreadable_count > 0 {
                receipt.outstanding.push(Outstanding::UnidentifiedWrites {
                    segment_count: lost.unreadable_count,
                });
            }
            unknown.extend(lost.selected.iter().map(|(_, segment)| segment));
            receipt.lost_segments = lost.selected;
            receipt.lost_child_keys = lost.child_keys;
        }
        if !unknown.is_empty() {
            let segment_count = unknown.len() as u64;
            receipt.outstanding.push(if inventory.may_have_lost_locks {
                Outstanding::UnknownLock { segment_count }
            } else {
                Outstanding::KeptForSalvage { segment_count }
            });
        }
        Ok(receipt)
    }

    /// Asks every node that has had a slot. The map does not show who stores a segment: a released
    /// owner keeps those in their grace period, and the others until it runs again. Returns the
    /// hospital's lost writes.
    async fn add_node_confirmations(
        &self,
        dead: &[SegmentId],
        receipt: &mut ErasureReceipt,
    ) -> Result<Holders> {
        let map = self.fetch_current_map().await?;
        let nodes = map
            .nodes
            .keys()
            .filter(|node| map.get_grant(node.operator).is_some());
        let (revoked, nodes): (Vec<NodeId>, Vec<_>) =
            nodes.partition(|&&node| map.is_revoked(Identity::Node(node)));
        receipt.revoked_nodes =
            Vec::from_iter(revoked.into_iter().map(|node| format_node_name(&map, node)));
        let requests = stream::iter(&nodes).map(|&node| self.request_confirmation(node, dead));
        let replies: Vec<_> = requests.buffered(MAX_CONCURRENT_NODES).collect().await;
        if replies.iter().all(std::result::Result::is_ok) {
            receipt.erased_segment_count = dead.len() as u64;
        }
        let listings = replies.iter().flatten().map(|(_, lost)| lost);
        let newly_dead = self.find_dead_segments(listings).await?;
        let mut holders = Holders::new();
        for (node, reply) in nodes.into_iter().zip(replies) {
            let node = format_node_name(&map, node);
            match reply {
                // Without the nodes that answered later, too few would have it to identify it.
                Ok((_, lost))
                    if lost
                        .projections
                        .iter()
                        .any(|(segment, _)| newly_dead.contains(segment)) =>
                {
                    let reason = "it answered before an approved erasure took effect".into();
                    receipt
                        .outstanding
                        .push(Outstanding::UnconfirmedNode { node, reason });
                }
                Ok((target, lost)) => {
                    receipt.confirmed_nodes.push(node);
                    for (segment, geometry) in lost.projections {
                        holders.entry(segment).or_default().push((target, geometry));
                    }
                }
                Err(error) => {
                    let reason = error.to_string();
                    receipt
                        .outstanding
                        .push(Outstanding::UnconfirmedNode { node, reason });
                }
            }
        }
        Ok(holders)
    }

    async fn find_dead_segments(
        &self,
        listings: impl Iterator<Item = &LostProjections>,
    ) -> Result<BTreeSet<SegmentId>> {
        let listed = listings
            .flat_map(|lost| &lost.projections)
            .map(|&(segment, _)| segment);
        // The catalog refuses a query that names another hospital's segment.
        let segments = Vec::from_iter(BTreeSet::from_iter(
            listed.filter(|segment| segment.hospital == self.0.hospital),
        ));
        let verdicts = self.fetch_verdicts(&segments).await?;
        let pairs = segments.into_iter().zip(verdicts);
        Ok(pairs
            .filter_map(|(segment, verdict)| (verdict == Verdict::Dead).then_some(segment))
            .collect())
    }

    /// Unlike `refresh_map`, it fails instead of returning a map that may lack a node.
    async fn fetch_current_map(&self) -> Result<Arc<ClusterMap>> {
        let version = self.run_query(GetPosition {}).await?.map_version;
        let map = self.0.monitor.get_view().wait_for_version(version).await;
        map.map_err(|_| ClientError::CatalogUnavailable {
            reason: "it has not sent the current cluster map".into(),
        })
    }

    /// Returns all the node's lost projections, once it has erased `dead`.
    async fn request_confirmation(
        &self,
        node: NodeId,
        dead: &[SegmentId],
    ) -> Result<(SlotNode, LostProjections), TransferError> {
        let monitor = &self.0.monitor;
        let slot = monitor.get_view().get_certified_slot(node.operator);
        let target = SlotNode {
            slot: slot.map_err(NodeError::from)?,
            node,
        };
        for batch in dead.chunks(MAX_ERASED_SEGMENT_COUNT) {
            let segments = batch.to_vec();
            let request = NodeRequest::EraseProjections { segments };
            monitor
                .call_node::<()>(target, &request, CONFIRMATION_TIMEOUT)
                .await?;
        }
        // One timeout for all pages, so that a node cannot send them without end.
        let list_pages = async {
            let mut lost = LostProjections::default();
            loop {
                let request = NodeRequest::ConfirmSweep {
                    after: lost.next_cursor,
                };
                let page: LostProjections = monitor
                    .call_node(target, &request, CONFIRMATION_TIMEOUT)
                    .await?;
                lost.projections.extend(page.projections);
                lost.next_cursor = page.next_cursor;
                if lost.next_cursor.is_none() {
                    return Ok((target, lost));
                }
            }
        };
        limit_transfer(LISTING_TIMEOUT, list_pages).await
    }
}
