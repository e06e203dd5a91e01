//! Asks nodes, just before a commit, whether they still store its projections (I10).

use super::list_owners;
use super::segment_writer::StoredSegment;
use super::silent_owners::wait_for_silent_owners;
use super::uncommitted_version::ConfirmedSegment;
use crate::health::SlotNode;
use crate::{Client, ClientError, Result};
use coravel_protocol::command::Acknowledgement;
use coravel_protocol::node::{NodeRequest, StoredProjections};
use coravel_types::{ManifestSegment, SegmentId, SlotSet, WRITE_QUORUM};
use futures::stream::{self, FuturesUnordered, Stream, StreamExt};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Well below the fastest restart of a node from an older copy of its disk, about 70 ms.
const MAX_ACKNOWLEDGEMENT_AGE: Duration = Duration::from_millis(20);
/// Segments per `StatProjections` request.
const STAT_BATCH_SIZE: usize = 1000;
/// A sixth transfer or a repair may supply a missing projection between rounds.
const CONFIRMATION_DELAYS: [Duration; 4] = [
    Duration::ZERO,
    Duration::from_millis(100),
    Duration::from_millis(400),
    Duration::from_millis(1500),
];
/// With more segments, six acknowledgements of each can exceed the catalog's `MAX_COMMAND_BYTES`.
const MAX_UNTRUNCATED_SEGMENT_COUNT: usize = 100_000;

/// For each node, the segments to ask about, with their indexes in the caller's list.
type StatRequests = BTreeMap<SlotNode, Vec<(usize, SegmentId)>>;

/// One node's answer about one segment.
struct StatReply {
    target: SlotNode,
    segment_index: usize,
    /// `None` if the node does not store the projection.
    acknowledgement: Option<Acknowledgement>,
}

fn truncate_acknowledgements(segments: &mut [ConfirmedSegment]) {
    if segments.len() > MAX_UNTRUNCATED_SEGMENT_COUNT {
        for (_, acknowledgements) in segments {
            acknowledgements.truncate(WRITE_QUORUM);
        }
    }
}

impl Client {
    /// Asks the nodes until every segment has five recent or confirmed acknowledgements of current
    /// owners. A segment with fewer keeps only those for the commit, because a restored disk can
    /// keep its incarnation, so that neither the catalog nor an unreachable node reveals the loss.
    pub(super) async fn confirm_old_acknowledgements(&self, segments: &mut [StoredSegment]) {
        let map = self.0.monitor.get_view().get_map();
        let is_owner = |target: SlotNode, id: SegmentId| {
            map.get_owner(id.group, target.slot) == Some(target.node)
        };
        let (mut requests, mut missing_counts) = (StatRequests::new(), BTreeMap::new());
        for (index, stored) in segments.iter_mut().enumerate() {
            let (id, progress) = (stored.segment.descriptor.id, &mut stored.progress);
            progress.unconfirmed_targets.clear();
            let transfers = progress.list_durable_transfers().into_iter();
            let (old, recent): (Vec<_>, Vec<_>) = transfers
                .filter(|&(target, ..)| is_owner(target, id))
                .partition(|(.., time)| time.elapsed() > MAX_ACKNOWLEDGEMENT_AGE);
            if recent.len() < WRITE_QUORUM {
                missing_counts.insert(index, WRITE_QUORUM - recent.len());
                for (target, ..) in old {
                    progress.unconfirmed_targets.push(target);
                    requests.entry(target).or_default().push((index, id));
                }
            }
        }
        let mut replies = self.stat_projections(&requests);
        while !missing_counts.is_empty() {
            let silence = async {
                let targets = missing_counts
                    .keys()
                    .flat_map(|&index| &segments[index].progress.unconfirmed_targets);
                let targets = Vec::from_iter(BTreeSet::from_iter(targets.copied()));
                // No reply is left to wait for once all of them are silent.
                let tolerated_count = targets.len().saturating_sub(1);
                wait_for_silent_owners(&self.0.monitor, &targets, tolerated_count).await;
            };
            let reply = tokio::select! {
                biased;
                reply = replies.next() => reply,
                () = silence => None,
            };
            let Some(reply) = reply else { break };
            let (index, target) = (reply.segment_index, reply.target);
            let progress = &mut segments[index].progress;
            progress
                .unconfirmed_targets
                .retain(|&other| other != target);
            if reply.acknowledgement.is_none() {
                progress.discard_acknowledgement(target);
            } else if let Some(count @ 2..) = missing_counts.remove(&index) {
                missing_counts.insert(index, count - 1);
            } else {
                // The quorum does not depend on the sixth node, whose reply is not awaited.
                progress.unconfirmed_targets.clear();
            }
        }
    }

    pub(crate) async fn confirm_segments(
        &self,
        segments: &[ManifestSegment],
    ) -> Result<Vec<ConfirmedSegment>> {
        let mut confirmed: Vec<ConfirmedSegment> = segments
            .iter()
            .map(|segment| (*segment, Vec::new()))
            .collect();
        for delay in CONFIRMATION_DELAYS {
            if !delay.is_zero() {
                tokio::time::sleep(delay).await;
            }
            if self.collect_confirmations(&mut confirmed).await? {
                return Ok(confirmed);
            }
        }
        match confirmed
            .iter()
            .find(|(_, acknowledgements)| acknowledgements.len() < WRITE_QUORUM)
        {
            None => Ok(confirmed),
            Some((segment, acknowledgements)) => Err(ClientError::NoWriteQuorum {
                segment: segment.descriptor.id,
                reason: format!(
                    "{} owners confirmed this segment of a part",
                    acknowledgements.len()
                ),
            }),
        }
    }

    /// Asks the sources of all `segments`, and returns true as soon as each has confirmations in five
    /// slots. The catalog accepts those of previous owners too.
    async fn collect_confirmations(&self, segments: &mut [ConfirmedSegment]) -> Result<bool> {
        let map = self.refresh_map().await?;
        let mut requests = StatRequests::new();
        for (index, (segment, acknowledgements)) in segments.iter_mut().enumerate() {
            acknowledgements.clear();
            let id = segment.descriptor.id;
            for owner in list_owners(&map, id.group) {
                for node in map.list_sources(id.group, owner.slot) {
                    requests
                        .entry(SlotNode { node, ..owner })
                        .or_default()
                        .push((index, id));
                }
            }
        }
        let mut replies = self.stat_projections(&requests);
        let mut confirmed_slots = vec![SlotSet::default(); segments.len()];
        let mut unconfirmed_count = segments.len();
        while unconfirmed_count > 0
            && let Some(reply) = replies.next().await
        {
            let slots = &mut confirmed_slots[reply.segment_index];
            if let Some(acknowledgement) = reply.acknowledgement
                && !slots.contains(reply.target.slot)
            {
                slots.insert(reply.target.slot);
                segments[reply.segment_index].1.push(acknowledgement);
                unconfirmed_count -= usize::from(slots.count_slots() == WRITE_QUORUM);
            }
        }
        truncate_acknowledgements(segments);
        Ok(unconfirmed_count == 0)
    }

    /// A node that fails or is unreachable contributes no reply.
    fn stat_projections<'a>(
        &'a self,
        requests: &'a StatRequests,
    ) -> impl Stream<Item = StatReply> + Unpin + 'a {
        let calls = FuturesUnordered::new();
        for (&target, segments) in requests {
            for batch in segments.chunks(STAT_BATCH_SIZE) {
                calls.push(self.stat_batch(target, batch));
            }
        }
        calls.flat_map(stream::iter)
    }

    async fn stat_batch(&self, target: SlotNode, batch: &[(usize, SegmentId)]) -> Vec<StatReply> {
        let segments = batch.iter().map(|(_, id)| *id).collect();
        let request = NodeRequest::StatProjections { segments };
        let call = self
            .0
            .monitor
            .call_node(target, &request, self.0.config.stall_timeout);
        let Ok(StoredProjections {
            disk_incarnation,
            is_stored,
        }) = call.await
        else {
            return Vec::new();
        };
        let acknowledgement = Acknowledgement {
            node: target.node,
            disk_incarnation,
        };
        let build_reply = |(&(segment_index, _), is_stored): (_, bool)| StatReply {
            target,
            segment_index,
            acknowledgement: is_stored.then_some(acknowledgement),
        };
        batch.iter().zip(is_stored).map(build_reply).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::build_node;
    use coravel_protocol::command::MAX_COMMAND_BYTES;
    use coravel_types::tagged::encode_value;
    use coravel_types::{
        Digest, DiskIncarnation, Geometry, MAX_SEGMENTS_PER_OBJECT, SLOT_COUNT, SegmentDescriptor,
    };

    #[test]
    fn largest_completion_fits_in_a_command_with_any_node_ids() {
        // Exceeds 10,000 part versions of 21 bytes, and attributes and tags of 64 KiB each.
        const OTHER_FIELD_BYTES: usize = 384 << 10;
        let segment = ManifestSegment {
            descriptor: SegmentDescriptor {
                id: SegmentId::from_bytes([0; _]),
                geometry: Geometry::try_from([2048, 1024, 2048, 2048]).unwrap(),
                digest_root: Digest([0; _]),
            },
            data_size: u32::MAX,
        };
        // The ID of an operator that has replaced another one is a hash.
        for node in [
            build_node(5, 256),
            build_node(99_999_999, 255),
            build_node(99_999_999, 256),
            build_node(u32::MAX, u32::MAX),
        ] {
            let disk_incarnation = DiskIncarnation(u64::MAX);
            let acknowledgements = vec![
                Acknowledgement {
                    node,
                    disk_incarnation
                };
                SLOT_COUNT
            ];
            for segment_count in [MAX_UNTRUNCATED_SEGMENT_COUNT, MAX_SEGMENTS_PER_OBJECT] {
                let mut confirmed = vec![(segment, acknowledgements.clone()); segment_count];
                truncate_acknowledgements(&mut confirmed);
                assert!(confirmed.iter().all(|entry| entry.1.len() >= WRITE_QUORUM));
                let manifest_fields: (Vec<_>, Vec<_>) = confirmed.into_iter().unzip();
                let size = encode_value(&manifest_fields).len() + OTHER_FIELD_BYTES;
                assert!(size <= MAX_COMMAND_BYTES, "{size} bytes with node {node}");
            }
        }
    }
}
