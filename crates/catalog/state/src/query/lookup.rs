//! Point reads that commands and queries share.

use crate::error::{RequestResult, StateResult};
use crate::keys::Key;
use crate::records::{
    BucketRecord, LeaseNumber, LeaseRecord, LiveRecord, MutationRecord, SegmentKey, SegmentRecord,
};
use crate::tables::{BUCKETS, LEASE_NUMBERS, LEASES, OUTCOMES, SEGMENTS, Tables};
use coravel_protocol::command::{Refusal, RequestId};
use coravel_protocol::query::LiveSegment;
use coravel_types::{
    HospitalId, LeaseId, Manifest, ManifestSegment, ManifestSummary, SegmentDescriptor, SegmentId,
};

/// The last lease that was read. Consecutive segments usually share it.
#[derive(Default)]
pub(crate) struct LeaseCache(Option<(LeaseNumber, LeaseRecord)>);

impl LiveRecord {
    pub fn to_live_segment(self, id: SegmentId) -> LiveSegment {
        LiveSegment {
            descriptor: SegmentDescriptor {
                id,
                geometry: self.geometry,
                digest_root: self.digest_root,
            },
            committed_at: self.committed_at,
            acknowledged_slots: self.acknowledged_slots,
        }
    }
}

impl Tables {
    pub fn require_bucket(
        &self,
        hospital: HospitalId,
        bucket: &str,
    ) -> RequestResult<BucketRecord> {
        let record = self.get(BUCKETS, &Key::for_bucket(hospital, bucket))?;
        Ok(record.ok_or(Refusal::NoSuchBucket)?)
    }

    pub fn find_lease_number(&self, id: LeaseId) -> StateResult<Option<LeaseNumber>> {
        self.get(LEASE_NUMBERS, &Key::from_bytes(&id.0))
    }

    pub fn find_mutation_record(&self, id: RequestId) -> StateResult<Option<MutationRecord>> {
        let Some(lease) = self.find_lease_number(id.lease)? else {
            return Ok(None);
        };
        let outcome = self.get(OUTCOMES, &Key::for_outcome(lease, id.sequence))?;
        Ok(outcome.and_then(Result::ok))
    }

    /// Returns `None` if no lease of this catalog can have written the segment.
    pub fn find_segment_key(&self, id: SegmentId) -> StateResult<Option<SegmentKey>> {
        let Some(lease) = self.find_lease_number(id.lease)? else {
            return Ok(None);
        };
        let key = SegmentKey {
            lease,
            counter: id.counter,
            group: id.group,
        };
        Ok((self.get_segment_id(key, &mut LeaseCache::default())? == id).then_some(key))
    }

    pub fn get_segment_id(
        &self,
        key: SegmentKey,
        cache: &mut LeaseCache,
    ) -> StateResult<SegmentId> {
        let lease = match cache.0 {
            Some((number, lease)) if number == key.lease => lease,
            _ => self.get_required(LEASES, &Key::from_integer(key.lease.0))?,
        };
        cache.0 = Some((key.lease, lease));
        Ok(SegmentId {
            group: key.group,
            shard: 0,
            hospital: lease.gateway.hospital,
            lease: lease.id,
            counter: key.counter,
        })
    }

    /// Returns the record of a segment that an object, a part or a live index entry refers to.
    pub fn get_live_record(&self, key: SegmentKey) -> StateResult<LiveRecord> {
        match self.get_required(SEGMENTS, &Key::for_segment(key))? {
            SegmentRecord::Live(record) => Ok(record),
            _ => Err(SEGMENTS.build_corruption_error(format!("{key:?} is in use but not live"))),
        }
    }

    pub fn load_manifest_segments(&self, keys: &[SegmentKey]) -> StateResult<Vec<ManifestSegment>> {
        let mut cache = LeaseCache::default();
        let segments = keys.iter().map(|&key| {
            let record = self.get_live_record(key)?;
            let id = self.get_segment_id(key, &mut cache)?;
            Ok(ManifestSegment {
                descriptor: record.to_live_segment(id).descriptor,
                data_size: record.data_size,
            })
        });
        segments.collect()
    }

    pub fn load_manifest(
        &self,
        summary: ManifestSummary,
        keys: &[SegmentKey],
    ) -> StateResult<Manifest> {
        let segments = self.load_manifest_segments(keys)?;
        Ok(Manifest { summary, segments })
    }
}
