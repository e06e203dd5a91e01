//! Finds the keys of writes whose commits the catalog has lost, from their recovery records.

use super::ErasureSelection;
use crate::Client;
use crate::health::{SlotNode, TransferError, limit_transfer};
use crate::read::ProjectionStream;
use bytes::Bytes;
use coravel_segment::{RecoveryRecord, SegmentDecoder};
use coravel_types::{Digest, Geometry, ROW_COUNT, SegmentDescriptor, SegmentId, Slot, SlotSet};
use futures::{StreamExt, future::join_all, stream};
use std::collections::{BTreeMap, BTreeSet};

const MAX_CONCURRENT_SEGMENTS: usize = 32;

/// The nodes that store each segment, with the geometry that they state.
pub(super) type Holders = BTreeMap<SegmentId, Vec<(SlotNode, Option<Geometry>)>>;

#[derive(Default)]
pub(super) struct LostWrites {
    /// The segments of the selected keys.
    pub selected: Vec<(String, SegmentId)>,
    /// The unselected keys that are under a selected one.
    pub child_keys: BTreeSet<String>,
    /// Segments in four slots or more whose record did not decode.
    pub unreadable_count: u64,
}

impl Client {
    /// Omits the segments in fewer than four slots, which nobody can decode.
    pub(super) async fn identify_lost_writes(
        &self,
        selection: &ErasureSelection,
        mut holders: Holders,
    ) -> LostWrites {
        holders.retain(|_, nodes| {
            SlotSet::from_iter(nodes.iter().map(|(target, _)| target.slot)).count_slots()
                >= ROW_COUNT
        });
        let mut records =
            stream::iter(holders)
                .map(|(segment, nodes)| async move {
                    (segment, self.read_record(segment, &nodes).await)
                })
                .buffered(MAX_CONCURRENT_SEGMENTS);
        let mut lost = LostWrites::default();
        while let Some((segment, record)) = records.next().await {
            match record {
                Some(record) if record.bucket != selection.bucket => {}
                Some(record) if selection.filter.matches_key(&record.key) => {
                    lost.selected.push((record.key, segment));
                }
                Some(record) if selection.filter.has_parent_of(&record.key) => {
                    lost.child_keys.insert(record.key);
                }
                Some(_) => {}
                None => lost.unreadable_count += 1,
            }
        }
        lost
    }

    /// Uses the geometry that most nodes state. The key stripe authenticates it.
    async fn read_record(
        &self,
        id: SegmentId,
        nodes: &[(SlotNode, Option<Geometry>)],
    ) -> Option<RecoveryRecord> {
        let geometries = || nodes.iter().filter_map(|(_, geometry)| *geometry);
        let geometry = geometries()
            .max_by_key(|&geometry| geometries().filter(|&other| other == geometry).count())?;
        let descriptor = SegmentDescriptor {
            id,
            geometry,
            digest_root: Digest([0; _]),
        };
        let reads = nodes.iter().map(|&(target, _)| {
            limit_transfer(
                self.0.config.stall_timeout,
                self.read_outer_blocks(target, descriptor),
            )
        });
        let blocks = BTreeMap::from_iter(join_all(reads).await.into_iter().flatten());
        let select_blocks = |index: usize| {
            Vec::from_iter(blocks.iter().map(|(&slot, pair)| (slot, &pair[index][..])))
        };
        let decoder =
            SegmentDecoder::new(&self.get_keyring(), id, geometry, &select_blocks(0)).ok()?;
        decoder.decode_record(&select_blocks(1)).ok()
    }

    /// Returns the node's blocks of the key stripe and of the record stripe.
    async fn read_outer_blocks(
        &self,
        target: SlotNode,
        descriptor: SegmentDescriptor,
    ) -> Result<(Slot, [Bytes; 2]), TransferError> {
        let (monitor, stripe_indexes) = (
            &self.0.monitor,
            [0, descriptor.geometry.get_record_stripe()],
        );
        let ranges = stripe_indexes.map(|index| index..index + 1).into();
        let mut stream =
            ProjectionStream::open(monitor, target, descriptor, ranges, monitor.get_options())
                .await?;
        let mut blocks = [Bytes::new(), Bytes::new()];
        for (block, stripe_index) in blocks.iter_mut().zip(stripe_indexes) {
            (_, *block) = stream
                .receive_block()
                .await?
                .ok_or(TransferError::Truncated { stripe_index })?;
        }
        Ok((target.slot, blocks))
    }
}
