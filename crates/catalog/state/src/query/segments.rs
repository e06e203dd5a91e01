//! Verdicts (I13), audit samples, and the way from a segment to its object's name.

use super::lookup::LeaseCache;
use crate::error::{RequestResult, StateResult};
use crate::keys::Key;
use crate::records::{LiveRecord, NameRecord, SegmentKey, SegmentRecord};
use crate::tables::{BUCKETS, ERASED_SEGMENTS, NAMES, SEGMENTS, SUPERSEDE_QUEUE};
use crate::validation::{build_denial, check_range, require_gateway};
use crate::view::View;
use coravel_protocol::query::{LiveSegment, SampleSegments, Verdict};
use coravel_protocol::status::AffectedObject;
use coravel_types::{CommitIndex, HospitalId, Identity, SegmentId};
use std::collections::BTreeMap;

const MAX_VERDICT_COUNT: usize = 65_536;
/// A larger `max_count` is reduced to this.
const MAX_SAMPLE_COUNT: u16 = 1024;
/// A draw chooses among this many names after a random commit index, so that the first name after
/// a long gap in the indexes is not chosen much more often than the others.
const SAMPLE_WINDOW_SIZE: usize = 16;

impl View {
    pub(super) fn get_verdicts(
        &self,
        caller: Identity,
        segments: &[SegmentId],
    ) -> RequestResult<Vec<Verdict>> {
        check_range("segment count", segments.len(), 0..=MAX_VERDICT_COUNT)?;
        if !matches!(caller, Identity::Node(_)) {
            let hospital = require_gateway(caller)?.hospital;
            if let Some(id) = segments.iter().find(|id| id.hospital != hospital) {
                let reason = format!("segment {id} does not belong to hospital {hospital}");
                return Err(build_denial(reason).into());
            }
        }
        segments
            .iter()
            .map(|&id| Ok(self.get_verdict(id)?))
            .collect()
    }

    fn get_verdict(&self, id: SegmentId) -> StateResult<Verdict> {
        let Some(key) = self.tables.find_segment_key(id)? else {
            let erasure = self
                .tables
                .get(ERASED_SEGMENTS, &Key::from_bytes(&id.to_bytes()))?;
            return Ok(erasure.map_or(Verdict::Unknown, |()| Verdict::Dead));
        };
        Ok(match self.tables.get(SEGMENTS, &Key::for_segment(key))? {
            Some(SegmentRecord::Live(record)) => Verdict::Live(record.to_live_segment(id)),
            Some(SegmentRecord::Retained | SegmentRecord::Charged(_)) => Verdict::Retained,
            Some(SegmentRecord::Dead) => Verdict::Dead,
            Some(SegmentRecord::Unknown) => Verdict::Unknown,
            None => self.tables.get_default_verdict(&self.state, key.lease)?,
        })
    }

    pub(crate) fn find_live_record(&self, id: SegmentId) -> StateResult<Option<LiveRecord>> {
        let Some(key) = self.tables.find_segment_key(id)? else {
            return Ok(None);
        };
        Ok(match self.tables.get(SEGMENTS, &Key::for_segment(key))? {
            Some(SegmentRecord::Live(record)) => Some(record),
            _ => None,
        })
    }

    /// Returns the name that a live segment refers to, or `None` if the segment is in `SUPERSEDE_QUEUE`.
    pub(super) fn find_name(
        &self,
        hospital: HospitalId,
        named_at: CommitIndex,
    ) -> StateResult<Option<NameRecord>> {
        let key = Key::for_name(hospital, named_at);
        let name = self.tables.get(NAMES, &key)?;
        if name.is_none() && self.tables.list_rows(SUPERSEDE_QUEUE, &key, 1)?.is_empty() {
            return Err(NAMES.build_corruption_error("the name of a live segment is absent"));
        }
        Ok(name)
    }

    /// Returns the object or upload that a live segment belongs to.
    pub fn find_object_name(&self, id: SegmentId) -> StateResult<Option<AffectedObject>> {
        let Some(record) = self.find_live_record(id)? else {
            return Ok(None);
        };
        let hospital = id.hospital;
        let named_at = CommitIndex(record.committed_at.0 - record.name_distance);
        let Some(name) = self.find_name(hospital, named_at)? else {
            return Ok(None);
        };
        let buckets = self
            .tables
            .list_rows(BUCKETS, &Key::from_integer(hospital.0), usize::MAX)?;
        let (bucket_key, bucket) = buckets
            .iter()
            .find(|(_, bucket)| bucket.number == name.bucket)
            .ok_or_else(|| NAMES.build_corruption_error("a name refers to an absent bucket"))?;
        Ok(Some(AffectedObject {
            hospital,
            bucket: BUCKETS.decode_key(bucket_key, |key| key.read_name())?,
            key: name.key,
            is_key_sealed: bucket.sealed_names.is_some(),
            version_id: name.version.map(|version| version.to_string()),
            is_upload: self.find_modification_time(id)?.is_none(),
        }))
    }

    pub(super) fn sample_segments(
        &self,
        hospital: HospitalId,
        query: &SampleSegments,
    ) -> StateResult<Vec<LiveSegment>> {
        let mut hasher = blake3::Hasher::new();
        let mut output = hasher.update(&query.seed.to_be_bytes()).finalize_xof();
        let mut draw_below = |bound: u64| {
            let mut bytes = [0; 8];
            output.fill(&mut bytes);
            u64::from_be_bytes(bytes) % bound.max(1)
        };
        let max_count = usize::from(query.max_count.min(MAX_SAMPLE_COUNT));
        let mut samples = BTreeMap::new();
        let mut cache = LeaseCache::default();
        // Some draws repeat a segment or meet an unfinished upload.
        for _ in 0..4 * max_count {
            if let Some(key) = self.sample_segment(hospital, &mut draw_below)? {
                let id = self.tables.get_segment_id(key, &mut cache)?;
                samples.insert(id, self.tables.get_live_record(key)?.to_live_segment(id));
            }
            if samples.len() == max_count {
                break;
            }
        }
        Ok(samples.into_values().collect())
    }

    fn sample_segment(
        &self,
        hospital: HospitalId,
        draw_below: &mut impl FnMut(u64) -> u64,
    ) -> StateResult<Option<SegmentKey>> {
        let prefix = Key::from_integer(hospital.0);
        let start = Key::for_name(
            hospital,
            CommitIndex(draw_below(self.state.header.index.0 + 1)),
        );
        let later_names = self
            .tables
            .scan_range(NAMES, &start, &prefix.to_prefix_end())?;
        let names = later_names.chain(self.tables.scan_range(NAMES, &prefix, &start)?);
        let window: Vec<_> = names.take(SAMPLE_WINDOW_SIZE).collect::<StateResult<_>>()?;
        let Some((_, name)) = window.get(draw_below(window.len() as u64) as usize) else {
            return Ok(None);
        };
        let object = self.tables.find_named_version(name)?;
        let segments = object.map_or(Vec::new(), |object| object.segments);
        Ok(segments
            .get(draw_below(segments.len() as u64) as usize)
            .copied())
    }
}
