//! Answers queries from one view.

pub(crate) mod ambiguous_dates;
mod controller;
mod erasure;
mod group_index;
mod lifecycle;
mod listing;
mod live_segments;
mod lookup;
mod names;
pub(crate) mod processes;
pub(crate) mod repair_ages;
mod segments;
mod versions;

pub use controller::TimeQueue;

use crate::error::RequestResult;
use crate::keys::Key;
use crate::records::{BucketRecord, ObjectRecord};
use crate::tables::{BUCKETS, SETTINGS};
use crate::validation::{check_not_revoked, require_gateway, require_node, validate_setting_name};
use crate::view::View;
use coravel_protocol::command::{Refusal, SettingName};
use coravel_protocol::query::*;
use coravel_types::{CommitIndex, HospitalId, Identity, NameKeyId};
use minicbor::bytes::ByteVec;

/// Encodes `response`, whose type `query` selects.
fn encode_response<Q: TypedQuery>(_query: &Q, response: Q::Response) -> ByteVec {
    Q::encode_response(&response)
}

impl View {
    pub fn run_query(&self, caller: Identity, query: &Query) -> RequestResult<ByteVec> {
        check_not_revoked(&self.state.map, caller)?;
        let (query, name_key_id) = query.split_name_key();
        self.check_query_key_form(caller, query, name_key_id)?;
        let get_hospital = || require_gateway(caller).map(|gateway| gateway.hospital);
        Ok(match query {
            Query::GetPosition(query) => {
                let position = self.state.header.get_position();
                let map_version = self.state.map.version;
                encode_response(
                    query,
                    PositionResponse {
                        position,
                        map_version,
                        unix_ms: self.state.unix_ms,
                        wall_clock_ms: None,
                    },
                )
            }
            Query::ListBuckets(query) => {
                encode_response(query, self.list_buckets(get_hospital()?)?)
            }
            Query::GetBucket(query) => {
                let record = self.tables.require_bucket(get_hospital()?, &query.bucket)?;
                encode_response(query, build_bucket_entry(query.bucket.clone(), record))
            }
            Query::LookupObject(query) => {
                let (bucket, record) = self.require_object(get_hospital()?, query, name_key_id)?;
                encode_response(
                    query,
                    self.lookup_object(get_hospital()?, &bucket, record, query)?,
                )
            }
            Query::ListObjects(query) => {
                encode_response(query, self.list_objects(get_hospital()?, query)?)
            }
            Query::ListVersions(query) => {
                encode_response(query, self.list_versions(get_hospital()?, query)?)
            }
            Query::ListKeyPeriods(query) => {
                encode_response(query, self.list_key_periods(get_hospital()?, query)?)
            }
            Query::ListLifecycles(query) => {
                encode_response(query, self.list_lifecycles(get_hospital()?)?)
            }
            Query::ListUploads(query) => {
                encode_response(query, self.list_uploads(get_hospital()?, query)?)
            }
            Query::ListParts(query) => {
                encode_response(query, self.list_parts(get_hospital()?, query)?)
            }
            Query::GetSetting(query) => {
                encode_response(query, self.get_setting(get_hospital()?, &query.name)?)
            }
            Query::GetSettingDigest(query) => {
                let setting = self.get_setting(get_hospital()?, &query.name)?;
                encode_response(query, setting.as_ref().map(Setting::compute_digest))
            }
            Query::SampleSegments(query) => {
                encode_response(query, self.sample_segments(get_hospital()?, query)?)
            }
            Query::ListGroupChanges(query) => {
                require_node(caller)?;
                encode_response(query, self.list_group_changes(query)?)
            }
            Query::GetRepairAges(query) => {
                let ages = self.get_repair_ages(require_node(caller)?, &query.indexes)?;
                encode_response(query, ages)
            }
            Query::ListEvents(query) => encode_response(query, self.list_events(caller, query)?),
            Query::GetUsage(query) => {
                encode_response(query, self.tables.get_usage(get_hospital()?)?)
            }
            Query::ListRemovals(query) => {
                encode_response(query, self.list_removals(get_hospital()?, query)?)
            }
            Query::GetRemovalCoverage(query) => {
                encode_response(query, self.get_removal_coverage(caller)?)
            }
            Query::ListErasureRequests(query) => {
                encode_response(query, self.list_erasure_requests(caller)?)
            }
            Query::SealedQuery(_) => {
                let reason = "a SealedQuery contains another".into();
                return Err(Refusal::InvalidRequest { reason }.into());
            }
            Query::GetNameKey(query) => {
                let record = self.tables.require_bucket(get_hospital()?, &query.bucket)?;
                encode_response(query, self.tables.find_name_key(&record)?)
            }
            Query::ScanSealedKeys(query) => {
                encode_response(query, self.scan_sealed_keys(get_hospital()?, query)?)
            }
            Query::ReadSealedKeys(query) => {
                encode_response(query, self.read_sealed_keys(get_hospital()?, query)?)
            }
            Query::GetProcess(query) => encode_response(query, self.get_process(caller)?),
            Query::GetVerdicts(query) => {
                encode_response(query, self.get_verdicts(caller, &query.segments)?)
            }
        })
    }

    fn list_buckets(&self, hospital: HospitalId) -> RequestResult<Vec<BucketEntry>> {
        let rows = self
            .tables
            .list_rows(BUCKETS, &Key::from_integer(hospital.0), usize::MAX)?;
        let entries = rows.into_iter().map(|(key, record)| {
            let bucket = BUCKETS.decode_key(&key, |key| key.read_name())?;
            Ok(build_bucket_entry(bucket, record))
        });
        entries.collect()
    }

    pub fn run_bounded_query(
        &self,
        caller: Identity,
        query: &Query,
        max_segment_count: usize,
    ) -> RequestResult<Option<ByteVec>> {
        let (Query::LookupObject(lookup), name_key_id) = query.split_name_key() else {
            return self.run_query(caller, query).map(Some);
        };
        check_not_revoked(&self.state.map, caller)?;
        let hospital = require_gateway(caller)?.hospital;
        let (bucket, record) = self.require_object(hospital, lookup, name_key_id)?;
        if record.segments.len() > max_segment_count
            && lookup.cached_version != Some(record.summary.version)
        {
            return Ok(None);
        }
        Ok(Some(encode_response(
            lookup,
            self.lookup_object(hospital, &bucket, record, lookup)?,
        )))
    }

    fn require_object(
        &self,
        hospital: HospitalId,
        query: &LookupObject,
        name_key_id: Option<NameKeyId>,
    ) -> RequestResult<(BucketRecord, ObjectRecord)> {
        let bucket = self.tables.require_bucket(hospital, &query.name.bucket)?;
        bucket.check_key_form(name_key_id)?;
        let (key, selector) = (&query.name.key, query.version);
        let record = self.tables.require_object_version(&bucket, key, selector)?;
        Ok((bucket, record))
    }

    fn lookup_object(
        &self,
        hospital: HospitalId,
        bucket: &BucketRecord,
        record: ObjectRecord,
        query: &LookupObject,
    ) -> RequestResult<LookupResponse> {
        let state = bucket.versioning.map(|_| record.build_state());
        let dates = self.find_ambiguous_dates(hospital, bucket, &record)?;
        let is_cached = query.cached_version == Some(record.summary.version);
        let max_count = query.max_segment_count;
        let is_too_large =
            !is_cached && max_count.is_some_and(|count| record.segments.len() > count as usize);
        let manifest = (!is_cached && !is_too_large)
            .then(|| self.tables.load_manifest(record.summary, &record.segments))
            .transpose()?;
        Ok(LookupResponse {
            manifest,
            state,
            is_manifest_too_large: is_too_large.then_some(true),
            sealed_tags: record.sealed_tags,
            tags_revision: record.tags_start,
            is_date_weak: record.is_date_weak,
            is_date_shared: record.is_date_shared.or(dates.is_shared.then_some(true)),
            lost_until_unix_ms: dates.lost_until_unix_ms,
            map_version: self.state.map.version,
        })
    }

    fn get_setting(
        &self,
        hospital: HospitalId,
        name: &SettingName,
    ) -> RequestResult<Option<Setting>> {
        validate_setting_name(name)?;
        if let Some(bucket) = &name.bucket {
            self.tables.require_bucket(hospital, bucket)?;
        }
        Ok(self
            .tables
            .get(SETTINGS, &Key::for_setting(hospital, name))?)
    }
}

fn build_bucket_entry(bucket: String, record: BucketRecord) -> BucketEntry {
    BucketEntry {
        bucket,
        created_unix_ms: record.created_unix_ms,
        versioning: record.versioning,
        sealed_names: record.sealed_names,
        created_at: Some(CommitIndex(record.number.0)),
    }
}
