//! Requests for an immediate erasure: the only way to end a grace period early.
//!
//! A request's ID is the hash of its segments, so an approval covers exactly the segments that the
//! hospital's command has shown.

use super::ApplyTransaction;
use crate::error::{RequestResult, StateResult, ensure_valid};
use crate::keys::Key;
use crate::records::{ErasureRecord, SegmentKey, SegmentRecord};
use crate::tables::{ERASED_SEGMENTS, ERASURE_QUEUE, ERASURE_SEGMENTS, ERASURES, SEGMENTS};
use crate::validation::{build_denial, require_gateway};
use coravel_protocol::command::Refusal;
use coravel_protocol::erasure::{
    ERASURE_LEVEL, ErasureCommand, ErasureRequest, ErasureState, hash_erasure_chunk,
};
use coravel_protocol::events::{Action, Event, EventKind};
use coravel_protocol::query::Verdict;
use coravel_types::{ErasureId, HospitalId, Identity, SegmentId};

/// Changing either limit needs a feature level.
const MAX_REQUESTS_PER_HOSPITAL: usize = 1024;
const MAX_CHUNK_COUNT: u32 = 8192;
/// The time in `ERASURE_QUEUE` of an approved request, which is always due.
const APPROVED_TIME: u64 = 0;

impl ApplyTransaction {
    pub(super) fn apply_erasure_command(
        &mut self,
        caller: Identity,
        command: &ErasureCommand,
    ) -> RequestResult<()> {
        let get_hospital = || require_gateway(caller).map(|gateway| gateway.hospital);
        match *command {
            ErasureCommand::Announce {
                version_count,
                upload_count,
            } => {
                let action = Action::StartErasure {
                    hospital: get_hospital()?,
                    version_count,
                    upload_count,
                };
                self.record_gateway_action(caller, action)
            }
            ErasureCommand::AddSegments {
                erasure,
                chunk_index,
                ref segments,
            } => self.add_erasure_chunk(get_hospital()?, erasure, chunk_index, segments),
            ErasureCommand::Submit { erasure } => {
                self.submit_erasure(caller, get_hospital()?, erasure)
            }
            ErasureCommand::Approve { hospital, erasure } if caller == Identity::Admin => {
                self.approve_erasure(hospital, erasure)
            }
            ErasureCommand::Approve { .. } => {
                Err(build_denial(format!("{caller} is not an administrator")).into())
            }
        }
    }

    fn record_gateway_action(&mut self, gateway: Identity, action: Action) -> RequestResult<()> {
        let offset_ms = self.state.header.wall_clock_offset_ms.unwrap_or(0);
        self.record_events(&[Event {
            unix_ms: self.unix_ms.saturating_add_signed(offset_ms),
            actor: gateway,
            actor_key: None,
            kind: EventKind::Action(action),
        }])
    }

    fn add_erasure_chunk(
        &mut self,
        hospital: HospitalId,
        id: ErasureId,
        chunk_index: u32,
        segments: &[SegmentId],
    ) -> RequestResult<()> {
        self.require_confirmed_locks(hospital)?;
        let key = Key::for_erasure(hospital, id);
        let mut record = match self.tables.get(ERASURES, &key)? {
            Some(record) => record,
            None => self.build_erasure_record(hospital, id)?,
        };
        if chunk_index < record.chunk_count {
            return Ok(());
        }
        ensure_valid!(
            record.request.state == ErasureState::Open && chunk_index == record.chunk_count,
            "erasure {id} is closed, or chunk_index {chunk_index} is not its next one"
        );
        ensure_valid!(
            chunk_index < MAX_CHUNK_COUNT,
            "chunk_index must be below {MAX_CHUNK_COUNT}, got {chunk_index}"
        );
        let mut retained = Vec::new();
        for &segment in segments {
            if let Some(size_bytes) = self.check_erased_segment(hospital, segment)? {
                retained.push(segment);
                record.request.segment_count += 1;
                record.request.size_bytes += size_bytes;
            }
        }
        record.chunk_count += 1;
        record.hash = Some(hash_erasure_chunk(record.hash, segments));
        if chunk_index == 0 {
            self.queue_erasure(self.unix_ms.max(APPROVED_TIME + 1), &key)?;
        }
        let chunk_key = key.clone().add_integer(chunk_index);
        self.tables
            .insert(ERASURE_SEGMENTS, &chunk_key, &retained)?;
        Ok(self.tables.insert(ERASURES, &key, &record)?)
    }

    fn build_erasure_record(
        &self,
        hospital: HospitalId,
        id: ErasureId,
    ) -> RequestResult<ErasureRecord> {
        let prefix = Key::from_integer(hospital.0);
        let count = self.tables.list_rows(ERASURES, &prefix, usize::MAX)?.len();
        ensure_valid!(
            count < MAX_REQUESTS_PER_HOSPITAL,
            "hospital {hospital} already has {count} requests for an immediate erasure"
        );
        Ok(ErasureRecord {
            request: ErasureRequest {
                hospital,
                id,
                state: ErasureState::Open,
                segment_count: 0,
                size_bytes: 0,
                has_chunks: None,
            },
            chunk_count: 0,
            hash: None,
        })
    }

    /// Returns the charged bytes of `id`, unless it is dead, or under a lease that may still commit it.
    fn check_erased_segment(
        &self,
        hospital: HospitalId,
        id: SegmentId,
    ) -> RequestResult<Option<u64>> {
        if id.hospital != hospital {
            let reason = format!("segment {id} does not belong to hospital {hospital}");
            return Err(build_denial(reason).into());
        }
        let group_count = self.state.map.groups.len();
        ensure_valid!(
            usize::from(id.group.0) < group_count,
            "the group of segment {id} must be below {group_count}"
        );
        let Some(segment) = self.tables.find_segment_key(id)? else {
            return Ok(Some(0));
        };
        let size_bytes = match self.tables.get(SEGMENTS, &Key::for_segment(segment))? {
            Some(SegmentRecord::Live(_)) => {
                let reason = format!("segment {id} is live");
                return Err(Refusal::InvalidRequest { reason }.into());
            }
            Some(SegmentRecord::Charged(size_bytes)) => size_bytes,
            _ => 0,
        };
        Ok(self.is_segment_kept(segment)?.then_some(size_bytes))
    }

    /// Returns whether `segment` is in its grace period, or is kept for salvage.
    fn is_segment_kept(&self, segment: SegmentKey) -> StateResult<bool> {
        match self.tables.get(SEGMENTS, &Key::for_segment(segment))? {
            Some(row) => Ok(row.is_retained()),
            None => Ok(self.may_have_lost_completion(segment.lease)?
                || self
                    .tables
                    .get_default_verdict(&self.state, segment.lease)?
                    == Verdict::Unknown),
        }
    }

    fn require_erasure(&self, hospital: HospitalId, id: ErasureId) -> RequestResult<ErasureRecord> {
        let record = self.tables.get(ERASURES, &Key::for_erasure(hospital, id))?;
        Ok(record.ok_or_else(|| Refusal::InvalidRequest {
            reason: format!("hospital {hospital} has no request for erasure {id}"),
        })?)
    }

    fn submit_erasure(
        &mut self,
        caller: Identity,
        hospital: HospitalId,
        id: ErasureId,
    ) -> RequestResult<()> {
        let mut record = self.require_erasure(hospital, id)?;
        ensure_valid!(
            record.hash == Some(id),
            "erasure {id} is not the hash of its segments"
        );
        if record.request.state != ErasureState::Open {
            return Ok(());
        }
        record.request.state = ErasureState::Submitted;
        self.tables
            .insert(ERASURES, &Key::for_erasure(hospital, id), &record)?;
        let action = Action::RequestErasure {
            hospital,
            erasure: id,
            segment_count: record.request.segment_count,
            size_bytes: record.request.size_bytes,
        };
        self.record_gateway_action(caller, action)
    }

    fn approve_erasure(&mut self, hospital: HospitalId, id: ErasureId) -> RequestResult<()> {
        self.require_confirmed_locks(hospital)?;
        let mut record = self.require_erasure(hospital, id)?;
        ensure_valid!(
            record.request.state != ErasureState::Open,
            "hospital {hospital} has not submitted erasure {id}"
        );
        record.request.state = ErasureState::Approved;
        let key = Key::for_erasure(hospital, id);
        self.tables.insert(ERASURES, &key, &record)?;
        Ok(self.queue_erasure(APPROVED_TIME, &key)?)
    }

    fn queue_erasure(&mut self, unix_ms: u64, key: &Key) -> StateResult<()> {
        let queue_key = Key::from_integer(unix_ms).add_bytes(key.as_bytes());
        self.tables.insert(ERASURE_QUEUE, &queue_key, &())
    }

    /// Removes one chunk of the first request that is approved or expired, or the request itself
    /// if it is expired and has no chunk left. The segments of an approved chunk become dead.
    pub(super) fn continue_erasures(&mut self, through_unix_ms: u64) -> RequestResult<()> {
        self.require_feature_level(ERASURE_LEVEL)?;
        let Some(entry) = self
            .tables
            .list_due_entries(ERASURE_QUEUE, through_unix_ms, 1)?
            .pop()
        else {
            return Ok(());
        };
        let key = &entry.target_key;
        let mut record = self.tables.get_required(ERASURES, key)?;
        let Some((chunk_key, segments)) = self.tables.list_rows(ERASURE_SEGMENTS, key, 1)?.pop()
        else {
            if entry.unix_ms != APPROVED_TIME {
                self.tables.remove(ERASURES, key)?;
            }
            return Ok(self.tables.remove(ERASURE_QUEUE, &entry.queue_key)?);
        };
        self.tables.remove(ERASURE_SEGMENTS, &chunk_key)?;
        if record.request.state != ErasureState::Approved {
            // Without all its chunks, the request can be neither submitted nor approved.
            (record.request.state, record.hash) = (ErasureState::Open, None);
            return Ok(self.tables.insert(ERASURES, key, &record)?);
        }
        for id in segments {
            match self.tables.find_segment_key(id)? {
                None => {
                    self.tables
                        .insert(ERASED_SEGMENTS, &Key::from_bytes(&id.to_bytes()), &())?
                }
                Some(segment) if self.is_segment_kept(segment)? => {
                    self.count_released_segment(segment)?;
                    self.add_dead_segment(segment)?;
                }
                Some(_) => {}
            }
        }
        Ok(())
    }
}
