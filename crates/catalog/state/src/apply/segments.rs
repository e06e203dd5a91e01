//! Admits segments to the live index (I3, I10) and moves them to the grace queue.

use super::cleanup::PART_SUFFIX;
use super::usage::compute_charge;
use super::{ApplyTransaction, Request};
use crate::error::{RequestResult, StateResult, ensure_valid};
use crate::group_summary::GroupSummary;
use crate::keys::Key;
use crate::records::{
    IndexRecord, LeaseNumber, LiveRecord, SegmentKey, SegmentRecord, UnnamedSegments,
};
use crate::rollbacks::PossibleLoss;
use crate::tables::{GRACE_QUEUE, GROUP_INDEX, MARKERS, SEGMENTS, SUPERSEDE_QUEUE};
use crate::validation::build_denial;
use coravel_protocol::command::{Acknowledgement, Refusal, StoredManifest};
use coravel_types::{
    Assignment, CommitIndex, GroupId, Identity, ManifestSegment, NodeId, SegmentId, Slot, SlotSet,
    WRITE_QUORUM,
};

/// The slot whose projection sizes a group's `live_bytes` counts.
pub(super) const SHORTEST_SLOT: Slot = Slot::ALL[2];
/// From feature level 5, a command supersedes at most this many segments of objects and uploads, and
/// queues the others, because every read waits for it. A change needs a new feature level.
const MAX_SUPERSEDED_COUNT: usize = 4096;

/// A segment that has passed every check.
pub(super) struct NewSegment {
    key: SegmentKey,
    segment: ManifestSegment,
    acknowledged_slots: SlotSet,
}

impl ApplyTransaction {
    /// Checks the write quorum of every segment, and that those from `first_new_index` are new and fit
    /// the quota.
    pub(super) fn check_segments(
        &self,
        request: &Request,
        stored: &StoredManifest,
        first_new_index: usize,
    ) -> RequestResult<Vec<NewSegment>> {
        let segments = stored
            .manifest
            .segments
            .iter()
            .zip(&stored.acknowledgements);
        let mut new_segments = Vec::new();
        for (index, (&segment, acknowledgements)) in segments.enumerate() {
            let id = segment.descriptor.id;
            let new_key = (index >= first_new_index)
                .then(|| self.check_new_segment(request, id))
                .transpose()?;
            let acknowledged_slots =
                self.check_quorum(request, id, acknowledgements, new_key.is_none())?;
            new_segments.extend(new_key.map(|key| NewSegment {
                key,
                segment,
                acknowledged_slots,
            }));
        }
        let charges = new_segments
            .iter()
            .map(|new| compute_charge(new.segment.descriptor.geometry));
        self.tables
            .get_usage(request.hospital)?
            .check_quota(charges.sum())?;
        Ok(new_segments)
    }

    fn check_new_segment(&self, request: &Request, id: SegmentId) -> RequestResult<SegmentKey> {
        if id.hospital != request.hospital || id.lease != request.lease {
            let reason =
                format!("segment {id} does not belong to the request's hospital and lease");
            return Err(build_denial(reason).into());
        }
        ensure_valid!(id.shard == 0, "shard must be 0, got {}", id.shard);
        let key = SegmentKey {
            lease: request.lease_number,
            counter: id.counter,
            group: id.group,
        };
        let is_new = self.tables.get(SEGMENTS, &Key::for_segment(key))?.is_none();
        ensure_valid!(is_new, "segment {id} has already been committed");
        Ok(key)
    }

    /// A previous owner counts only if the segment `is_committed`, as that of a part is: its release
    /// does not wait until the new owner has copied a new segment.
    fn check_quorum(
        &self,
        request: &Request,
        segment: SegmentId,
        acknowledgements: &[Acknowledgement],
        is_committed: bool,
    ) -> RequestResult<SlotSet> {
        let map = &self.state.map;
        let has_acknowledged = |node: NodeId| {
            let acknowledgement = acknowledgements.iter().rfind(|item| item.node == node);
            acknowledgement
                .zip(map.nodes.get(&node))
                .is_some_and(|(acknowledgement, record)| {
                    record.registration.disk_incarnation == acknowledgement.disk_incarnation
                        && !map.is_revoked(Identity::Node(node))
                })
        };
        let accepts_previous_owners = is_committed && self.get_rules().counts_previous_owners;
        let mut slots = SlotSet::default();
        for slot in Slot::ALL {
            let Some(assignment) = map.get_assignment(segment.group, slot) else {
                break;
            };
            let mut previous_owners = map.get_previous_owners(segment.group, slot).iter().copied();
            if (has_acknowledged(assignment.owner)
                && !self.was_released_since(request.start, segment.group, assignment)?)
                || (accepts_previous_owners && previous_owners.any(has_acknowledged))
            {
                slots.insert(slot);
            }
        }
        if slots.count_slots() < WRITE_QUORUM {
            let count = slots.count_slots() as u8;
            return Err(Refusal::TooFewAcknowledgements { segment, count }.into());
        }
        Ok(slots)
    }

    /// An owner that lost the group, was released and regained it during the request may have
    /// deleted the projection that it acknowledged.
    fn was_released_since(
        &self,
        start: CommitIndex,
        group: GroupId,
        assignment: Assignment,
    ) -> StateResult<bool> {
        if assignment.epoch <= start {
            return Ok(false);
        }
        let key = Key::for_release_marker(group, assignment.owner);
        let marker = self.tables.get(MARKERS, &key)?;
        Ok(marker.is_some_and(|marker| marker.recorded_at > start))
    }

    pub(super) fn add_segments(
        &mut self,
        segments: Vec<NewSegment>,
        named_at: CommitIndex,
    ) -> StateResult<Vec<SegmentKey>> {
        let committed_at = self.get_index();
        for new in &segments {
            let descriptor = new.segment.descriptor;
            let record = SegmentRecord::Live(LiveRecord {
                geometry: descriptor.geometry,
                digest_root: descriptor.digest_root,
                data_size: new.segment.data_size,
                committed_at,
                name_distance: committed_at.0 - named_at.0,
                acknowledged_slots: new.acknowledged_slots,
            });
            self.tables
                .insert(SEGMENTS, &Key::for_segment(new.key), &record)?;
            self.add_index_entry(new.key, IndexRecord::Live)?;
            self.count_added_segment(new.key, descriptor.geometry);
            let summary = self.edit_summary(new.key.group);
            summary.live_count += 1;
            summary.live_bytes += descriptor.geometry.get_projection_size(SHORTEST_SLOT) as u64;
            summary.last_live_at = committed_at;
            self.state.header.segment_count += 1;
        }
        Ok(segments.iter().map(|new| new.key).collect())
    }

    pub(super) fn supersede_segments(&mut self, segments: &[SegmentKey]) -> StateResult<()> {
        segments
            .iter()
            .try_for_each(|&segment| self.start_grace_period(segment, &[]))
    }

    /// `name_key` starts with the key in `NAMES` of the object or upload that had the segments.
    pub(super) fn supersede_or_queue_segments(
        &mut self,
        name_key: &Key,
        unnamed: &UnnamedSegments,
    ) -> StateResult<()> {
        if self.superseded_count + unnamed.segments.len() <= MAX_SUPERSEDED_COUNT
            || !self.get_rules().queues_superseded_segments
        {
            return self.supersede_unnamed_segments(unnamed);
        }
        let batch_size = self.state.header.limits.cleanup_batch_size;
        for (chunk_index, chunk) in (0u32..).zip(unnamed.segments.chunks(batch_size)) {
            let key = name_key
                .clone()
                .add_integer(chunk_index)
                .add_integer(unnamed.is_kept);
            let row = UnnamedSegments {
                segments: chunk.to_vec(),
                ..*unnamed
            };
            self.tables.insert(SUPERSEDE_QUEUE, &key, &row)?;
        }
        Ok(())
    }

    pub(super) fn supersede_queued_segments(&mut self) -> StateResult<()> {
        let prefix = Key::default();
        while self.superseded_count < self.state.header.limits.cleanup_batch_size
            && let Some((key, row)) = self.tables.list_rows(SUPERSEDE_QUEUE, &prefix, 1)?.pop()
        {
            self.tables.remove(SUPERSEDE_QUEUE, &key)?;
            self.supersede_unnamed_segments(&row)?;
            if self.get_rules().records_removals && row.is_listed.is_none() {
                self.mark_unlisted_grace_period()?;
            }
        }
        Ok(())
    }

    fn supersede_unnamed_segments(&mut self, unnamed: &UnnamedSegments) -> StateResult<()> {
        self.superseded_count += unnamed.segments.len();
        let suffix = if unnamed.is_upload && self.get_rules().flags_discarded_parts {
            PART_SUFFIX
        } else {
            &[]
        };
        for &segment in &unnamed.segments {
            if unnamed.is_kept {
                self.make_segment_unknown(segment)?
            } else {
                self.start_grace_period(segment, suffix)?
            }
        }
        if unnamed.is_upload && !unnamed.is_kept {
            self.mark_unconfirmed_parts(&unnamed.segments)?;
        }
        Ok(())
    }

    /// `suffix` ends the key of the entry in `GRACE_QUEUE`.
    fn start_grace_period(&mut self, segment: SegmentKey, suffix: &[u8]) -> StateResult<()> {
        let live = self.remove_live_segment(segment)?;
        let record = self.count_retained_segment(segment, live.geometry);
        let key = Key::for_segment(segment);
        self.tables.insert(SEGMENTS, &key, &record)?;
        let queue_key = Key::from_integer(self.unix_ms).add_bytes(key.as_bytes());
        self.tables
            .insert(GRACE_QUEUE, &queue_key.add_bytes(suffix), &())
    }

    /// Supersedes the segments of a part. One from before a restore or a reported rollback may belong
    /// to an object whose completion was lost, so it becomes unknown instead, and nodes keep it for
    /// salvage (I13).
    pub(super) fn discard_part_segments(&mut self, segments: &[SegmentKey]) -> StateResult<()> {
        let mut retained = Vec::new();
        for &segment in segments {
            if self.may_have_lost_completion(segment.lease)? {
                self.make_segment_unknown(segment)?;
            } else if self.get_rules().flags_discarded_parts {
                self.start_grace_period(segment, PART_SUFFIX)?;
                retained.push(segment);
            } else {
                self.supersede_segments(&[segment])?;
            }
        }
        self.mark_unconfirmed_parts(&retained)
    }

    /// Call it when parts have started their grace period. An erasure must not take those for
    /// deleted whose completion a gateway may yet report as lost.
    fn mark_unconfirmed_parts(&mut self, segments: &[SegmentKey]) -> StateResult<()> {
        if segments.is_empty() || !self.get_rules().marks_unknown_parts {
            return Ok(());
        }
        let hospitals = self.tables.list_unconfirmed_hospitals(&self.state)?;
        let elections = self
            .tables
            .find_unconfirmed_elections(&self.state, &hospitals)?;
        for run in segments.chunk_by(|left, right| left.lease == right.lease) {
            // A report may have arrived while the parts were in `SUPERSEDE_QUEUE`.
            if self.tables.precedes_election(run[0].lease, &elections)?
                || self.may_have_lost_completion(run[0].lease)?
            {
                run.iter()
                    .try_for_each(|&segment| self.mark_unknown_part(segment))?;
            }
        }
        Ok(())
    }

    pub(super) fn mark_unknown_part(&mut self, segment: SegmentKey) -> StateResult<()> {
        self.count_released_segment(segment)?;
        self.tables.insert(
            SEGMENTS,
            &Key::for_segment(segment),
            &SegmentRecord::Unknown,
        )
    }

    /// Makes a segment unknown whose lease precedes a known loss. Without a row it counts as retained
    /// while that lease is open, and its removal is trimmed.
    pub(super) fn keep_part_for_salvage(&mut self, segment: SegmentKey) -> StateResult<()> {
        if self.get_rules().marks_unknown_parts {
            return self.mark_unknown_part(segment);
        }
        self.count_released_segment(segment)?;
        self.tables.remove(SEGMENTS, &Key::for_segment(segment))
    }

    pub(super) fn may_have_lost_completion(&self, lease: LeaseNumber) -> StateResult<bool> {
        Ok(match self.tables.find_possible_loss(&self.state, lease)? {
            Some(PossibleLoss::Rollback) => true,
            Some(PossibleLoss::Restore) => self.get_rules().keeps_parts_from_before_restore,
            // The part's grace period does not end before the report.
            Some(PossibleLoss::UnconfirmedElection) | None => false,
        })
    }

    fn make_segment_unknown(&mut self, segment: SegmentKey) -> StateResult<()> {
        self.remove_live_segment(segment)?;
        self.keep_part_for_salvage(segment)
    }

    /// Removes `segment` from its group's index and from the totals.
    fn remove_live_segment(&mut self, segment: SegmentKey) -> StateResult<LiveRecord> {
        let live = self.tables.get_live_record(segment)?;
        let index_key = Key::for_index_entry(live.committed_at, segment);
        self.tables.remove(GROUP_INDEX, &index_key)?;
        let summary = self.edit_summary(segment.group);
        summary.live_count -= 1;
        summary.live_bytes -= live.geometry.get_projection_size(SHORTEST_SLOT) as u64;
        if summary.live_count == 0 {
            summary.last_live_at = CommitIndex(0);
        }
        self.state.header.segment_count -= 1;
        self.count_removed_segment(segment, live.geometry);
        Ok(live)
    }

    pub(super) fn add_index_entry(
        &mut self,
        segment: SegmentKey,
        record: IndexRecord,
    ) -> StateResult<()> {
        let index = self.get_index();
        self.edit_summary(segment.group).last_entry_at = index;
        self.tables
            .insert(GROUP_INDEX, &Key::for_index_entry(index, segment), &record)
    }

    fn edit_summary(&mut self, group: GroupId) -> &mut GroupSummary {
        self.changed_groups.insert(group);
        self.state.groups.get_mut(group)
    }
}
