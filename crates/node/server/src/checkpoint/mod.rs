//! What the node remembers across restarts: watermarks, held groups and maintenance progress.
//! All of it can be recomputed, so an unusable checkpoint is discarded.

mod format1;

use crate::pending_repair::PendingRepair;
use crate::planner::Planner;
use crate::safety_record::SafetyState;
use coravel_protocol::query::IndexCursor;
use coravel_protocol::status::MAX_SEEN_INCARNATION_COUNT;
use coravel_store::{LogPosition, ProjectionStore, StoreError};
use coravel_types::tagged::{append_value, decode_value};
use coravel_types::{CatalogIncarnation, CommitIndex, GroupId};
use minicbor::{Decode, Encode};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};
use tokio::time::sleep;

/// Spreads the overdue maintenance of nodes that start together.
const MAX_OVERDUE_DELAY: Duration = Duration::from_mins(10);
/// The first byte of the payload. In format 1 that byte is 0 or 1.
const FORMAT_VERSION: u8 = 2;
/// As `last_sweep_end`, records across a restart that deletions are pending.
pub const DEFERRED_SWEEP_TIME: SystemTime = SystemTime::UNIX_EPOCH;

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct NodeState {
    /// Every group that the node has owned, with its last assignment.
    #[n(0)]
    pub groups: BTreeMap<GroupId, GroupRecord>,
    #[n(1)]
    pub last_sweep_end: SystemTime,
    #[n(2)]
    pub last_scrub_end: SystemTime,
    /// Where the background scrub resumes, if one is in progress.
    #[n(3)]
    pub scrub_position: Option<ScrubPosition>,
    /// The highest commit index seen in each incarnation, oldest first. It reveals the commits that
    /// a restore has lost.
    #[cbor(n(4), default)]
    pub seen_indexes: Vec<(CatalogIncarnation, CommitIndex)>,
    #[n(5)]
    pub sweep_progress: Option<SweepProgress>,
}

/// What the next orphan sweep may omit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct SweepProgress {
    /// The rotation of the groups that are swept whole continues after this one.
    #[n(0)]
    pub last_whole_group: GroupId,
    #[n(1)]
    pub marks: BTreeMap<GroupId, SweepMark>,
    /// The start of the last sweep that listed every record, and deleted every dead one.
    #[n(2)]
    pub last_full_sweep_start: Option<SystemTime>,
    /// The catalog's time at that start, if it was known.
    #[n(3)]
    pub last_full_sweep_catalog_ms: Option<u64>,
}

/// A position in a group's log. Every record before it has been live during this assignment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct SweepMark {
    #[n(0)]
    incarnation: CatalogIncarnation,
    #[n(1)]
    epoch: CommitIndex,
    #[n(2)]
    sequence: u32,
    #[n(3)]
    offset: u64,
}

impl SweepMark {
    pub fn new(incarnation: CatalogIncarnation, epoch: CommitIndex) -> Self {
        Self {
            incarnation,
            epoch,
            sequence: 0,
            offset: 0,
        }
    }

    pub fn get_position(self) -> LogPosition {
        let (sequence, offset) = (self.sequence, self.offset);
        LogPosition { sequence, offset }
    }

    pub fn with_position(self, LogPosition { sequence, offset }: LogPosition) -> Self {
        Self {
            sequence,
            offset,
            ..self
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct GroupRecord {
    #[n(0)]
    pub incarnation: CatalogIncarnation,
    #[n(1)]
    pub epoch: CommitIndex,
    /// 0 once the node no longer owns the group.
    #[n(2)]
    pub watermark: CommitIndex,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct ScrubPosition {
    #[n(0)]
    pub incarnation: CatalogIncarnation,
    #[n(1)]
    pub group: GroupId,
    #[n(2)]
    pub cursor: IndexCursor,
}

fn encode_payload(state: &NodeState) -> Vec<u8> {
    let mut payload = vec![FORMAT_VERSION];
    append_value(state, &mut payload);
    payload
}

/// Only format 1 has safety facts.
fn decode_payload(payload: &[u8]) -> Result<(NodeState, SafetyState), Box<dyn std::error::Error>> {
    match payload {
        [FORMAT_VERSION, body @ ..] => Ok((decode_value(body)?, SafetyState::default())),
        _ => Ok(format1::decode_payload(payload)?),
    }
}

impl NodeState {
    pub fn record_seen_index(&mut self, incarnation: CatalogIncarnation, index: CommitIndex) {
        let seen_indexes = &mut self.seen_indexes;
        match seen_indexes.iter_mut().find(|seen| seen.0 == incarnation) {
            Some(seen) => seen.1 = seen.1.max(index),
            None => seen_indexes.push((incarnation, index)),
        }
        seen_indexes.drain(
            ..seen_indexes
                .len()
                .saturating_sub(MAX_SEEN_INCARNATION_COUNT),
        );
    }

    pub fn get_sweep_progress(&mut self) -> &mut SweepProgress {
        self.sweep_progress.get_or_insert_default()
    }

    fn clear_watermarks(&mut self) {
        for record in self.groups.values_mut() {
            record.watermark = CommitIndex(0);
        }
    }

    /// Returns the watermark of exactly this assignment, or 0.
    pub fn get_watermark(
        &self,
        incarnation: CatalogIncarnation,
        group: GroupId,
        epoch: CommitIndex,
    ) -> CommitIndex {
        self.groups
            .get(&group)
            .filter(|record| (record.incarnation, record.epoch) == (incarnation, epoch))
            .map_or(CommitIndex(0), |record| record.watermark)
    }

    /// Returns whether this state claims a projection that `newer` does not.
    fn exceeds_watermarks(&self, newer: &Self) -> bool {
        self.groups.iter().any(|(group, record)| {
            record.watermark > newer.get_watermark(record.incarnation, *group, record.epoch)
        })
    }
}

pub struct Checkpointer {
    pub state: Mutex<NodeState>,
    /// Groups with damage that the planner does not know yet. Their saved watermarks are 0.
    pub damaged_groups: Mutex<BTreeSet<GroupId>>,
    /// The last state that was written. It is locked during a write.
    written_state: tokio::sync::Mutex<NodeState>,
}

impl Checkpointer {
    /// Also returns the safety state that must reach the safety record before the next checkpoint.
    pub async fn load_checkpoint(
        store: &ProjectionStore,
    ) -> Result<(Self, SafetyState), StoreError> {
        let stored = store.read_checkpoint().await?.and_then(|checkpoint| {
            let (mut state, safety_state) = decode_payload(&checkpoint.payload)
                .inspect_err(|error| tracing::warn!(%error, "ignoring the checkpoint"))
                .ok()?;
            if checkpoint.is_copy {
                tracing::warn!("the data directory is a copy; reconciling every group from 0");
                state.clear_watermarks();
                state.sweep_progress = None;
                // The copy of an extent that was being written may lack any of its blocks.
                state.scrub_position = Some(ScrubPosition::default());
            }
            Some((state, safety_state))
        });
        let (state, safety_state) = stored.unwrap_or_else(|| {
            let state = NodeState {
                seen_indexes: Vec::new(),
                groups: BTreeMap::new(),
                last_sweep_end: SystemTime::now(),
                last_scrub_end: SystemTime::now(),
                scrub_position: None,
                sweep_progress: None,
            };
            (state, SafetyState::default())
        });
        let checkpointer = Self {
            written_state: state.clone().into(),
            state: state.into(),
            damaged_groups: Mutex::default(),
        };
        Ok((checkpointer, safety_state))
    }

    /// Copies the planner's watermarks, which cover only durable projections, into the state.
    pub fn record_watermarks(
        &self,
        planner: &Mutex<Planner<PendingRepair>>,
        store: &ProjectionStore,
    ) {
        let planner = planner.lock();
        if planner.get_slot().is_some() {
            self.copy_watermarks(&planner);
            if planner.has_listed_all_groups() {
                store.finish_copy_check();
            }
        }
        let mut damaged_groups = store.list_damaged_groups();
        damaged_groups.extend(self.damaged_groups.lock().iter());
        for group in damaged_groups {
            self.clear_watermark(group);
        }
    }

    fn copy_watermarks(&self, planner: &Planner<PendingRepair>) {
        let incarnation = planner.get_map_version().incarnation;
        let mut state = self.state.lock();
        state.clear_watermarks();
        state
            .groups
            .extend(planner.list_owned_groups().map(|progress| {
                let record = GroupRecord {
                    incarnation,
                    epoch: progress.epoch,
                    watermark: progress.complete_through,
                };
                (progress.group, record)
            }));
    }

    pub fn limit_watermarks(&self, max_index: CommitIndex) {
        for record in self.state.lock().groups.values_mut() {
            record.watermark = record.watermark.min(max_index);
        }
    }

    /// Makes the next orphan sweep check the whole group.
    pub fn clear_sweep_mark(&self, group: GroupId) {
        if let Some(progress) = &mut self.state.lock().sweep_progress {
            progress.marks.remove(&group);
        }
    }

    /// For a damaged group. One that has lost its index has adopted its deleted records again.
    pub fn clear_watermark(&self, group: GroupId) {
        self.clear_sweep_mark(group);
        if let Some(record) = self.state.lock().groups.get_mut(&group) {
            record.watermark = CommitIndex(0);
        }
    }

    /// Writes the state if it has changed. `has_pending_deletions` is called after the state has been
    /// copied, so that it covers every deletion that the copy's watermarks have passed.
    pub async fn write_state(
        &self,
        store: &ProjectionStore,
        has_pending_deletions: impl FnOnce() -> bool,
    ) {
        let mut written_state = self.written_state.lock().await;
        let mut state = self.state.lock().clone();
        if has_pending_deletions() {
            state.last_sweep_end = DEFERRED_SWEEP_TIME;
        }
        if state == *written_state {
            return;
        }
        let payload = encode_payload(&state);
        let Err(error) = store.write_checkpoint(payload).await else {
            *written_state = state;
            return;
        };
        tracing::warn!(%error, "cannot write the checkpoint");
        // A watermark that is too high must not survive, also on a full disk.
        if written_state.exceeds_watermarks(&state) {
            match store.delete_checkpoint().await {
                Ok(()) => written_state.groups.clear(),
                Err(error) => tracing::error!(%error, "cannot delete the outdated checkpoint"),
            }
        }
    }
}

/// Waits until about `interval` after `last_end`. A wrong clock adds at most `interval`.
pub async fn wait_until_due(last_end: SystemTime, interval: Duration) {
    let remaining = interval.saturating_sub(last_end.elapsed().unwrap_or_default());
    let delay = if remaining.is_zero() {
        interval.min(MAX_OVERDUE_DELAY).mul_f64(rand::random())
    } else {
        remaining.mul_f64(rand::random_range(0.5..1.0))
    };
    sleep(delay).await;
}

#[cfg(test)]
mod tests {
    use super::*;
    use coravel_types::{GatewayId, HospitalId, Identity, OperatorId, Revocation};

    /// An unreadable checkpoint is discarded without an error, so the format fixture cannot fail
    /// on one.
    #[test]
    fn every_format_decodes() {
        let record = GroupRecord {
            incarnation: CatalogIncarnation(3),
            epoch: CommitIndex(4),
            watermark: CommitIndex(5),
        };
        let state = NodeState {
            seen_indexes: Vec::new(),
            groups: [(GroupId(2), record)].into(),
            last_sweep_end: SystemTime::UNIX_EPOCH + Duration::from_secs(6),
            last_scrub_end: SystemTime::UNIX_EPOCH + Duration::from_secs(7),
            scrub_position: None,
            sweep_progress: None,
        };
        let check_payload = |payload: &[u8], state: &NodeState, facts: &SafetyState| {
            assert_eq!(
                decode_payload(payload).unwrap(),
                (state.clone(), facts.clone())
            );
        };
        let mut facts = SafetyState::default();
        let tagged = [2, 0x83, 0xa1, 2, 0x83, 3, 4, 5, 0x82, 6, 0, 0x82, 7, 0];
        check_payload(&tagged, &state, &facts);
        let mut extended_state = state.clone();
        for index in [9, 8] {
            extended_state.record_seen_index(CatalogIncarnation(3), CommitIndex(index));
        }
        let extended = [&[2, 0x85], &tagged[2..], &[0xf6, 0x81, 0x82, 3, 9]].concat();
        assert_eq!(encode_payload(&extended_state), extended);
        check_payload(&extended, &extended_state, &facts);
        check_payload(&[0, 1, 2, 3, 4, 5, 6, 0, 7, 0, 0], &state, &facts);

        facts.revocations.unsigned = [Revocation::Operator(OperatorId(8))].into();
        facts.rolled_back_incarnation = Some(CatalogIncarnation(9));
        check_payload(
            &[1, 1, 2, 3, 4, 5, 6, 0, 7, 0, 0, 1, 1, 8, 1, 9],
            &state,
            &facts,
        );

        let gateway = GatewayId {
            hospital: HospitalId(3),
            index: 4,
        };
        facts.revocations.unsigned = [Revocation::Identity(Identity::Gateway(gateway))].into();
        let mut position = ScrubPosition::default();
        position.cursor.complete_through = CommitIndex(10);
        let state = NodeState {
            seen_indexes: Vec::new(),
            scrub_position: Some(position),
            ..state
        };
        let payload = [
            &[1, 1, 2, 3, 4, 5, 6, 0, 7, 0][..],
            &[1, 0, 0, 10, 1, 11, 2, 0, 3],
            &[0xff; 16],
            &[12, 1, 0, 2, 3, 4, 1, 9],
        ];
        check_payload(&payload.concat(), &state, &facts);
    }
}
