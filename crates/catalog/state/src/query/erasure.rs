//! The removals of a bucket, what they do not cover, and the requests for an immediate erasure.

use super::lookup::LeaseCache;
use crate::error::{RequestResult, StateResult};
use crate::keys::Key;
use crate::records::LeaseNumber;
use crate::rollbacks::{PossibleLoss, records_confirmations};
use crate::tables::{BUCKETS, ERASURE_SEGMENTS, ERASURES, GRACE_QUEUE, REMOVALS, SUPERSEDE_QUEUE};
use crate::validation::{check_feature_level, require_gateway, validate_bucket};
use crate::view::View;
use coravel_protocol::erasure::{
    ERASURE_LEVEL, ErasureRequest, Removal, RemovalCoverage, RemovalPage, SweepCause,
};
use coravel_protocol::names::SealedNameKey;
use coravel_protocol::query::ListRemovals;
use coravel_types::{FeatureLevel, HospitalId, Identity};

/// A page ends after the row with which its rows have this many segments.
const MAX_PAGE_SEGMENT_COUNT: usize = 4096;

impl View {
    pub(super) fn list_removals(
        &self,
        hospital: HospitalId,
        query: &ListRemovals,
    ) -> RequestResult<RemovalPage> {
        check_feature_level(&self.state.map, ERASURE_LEVEL)?;
        validate_bucket(&query.bucket)?;
        let cursor = query.cursor.as_ref().map(|cursor| Key::from_bytes(cursor));
        let cursor = cursor.unwrap_or_default();
        let (mut page, mut segment_count) = (RemovalPage::default(), 0);
        let history = &self.state.lock_history;
        let bucket = self
            .tables
            .get(BUCKETS, &Key::for_bucket(hospital, &query.bucket))?;
        page.had_object_lock = history
            .may_have_locked_predecessor(
                hospital,
                &query.bucket,
                bucket.map(|record| record.number),
            )
            .then_some(true);
        let mut cache = LeaseCache::default();
        for (bucket_key, mut name_key) in self.list_bucket_prefixes(hospital, &query.bucket)? {
            let name_key_id = name_key.as_ref().map(|name_key| name_key.id);
            let (start, end) = ((&cursor).max(&bucket_key), bucket_key.to_prefix_end());
            for row in self.tables.scan_range(REMOVALS, start, &end)? {
                let (row_key, record) = row?;
                if segment_count >= MAX_PAGE_SEGMENT_COUNT {
                    page.next_cursor = Some(row_key.as_bytes().to_vec().into());
                    return Ok(page);
                }
                segment_count += record.segments.len();
                let keys = record.segments.iter();
                let segments = keys.map(|&key| self.tables.get_segment_id(key, &mut cache));
                page.removals.push(Removal {
                    segments: segments.collect::<StateResult<_>>()?,
                    key: self.tables.read_removed_key(&row_key, &record)?,
                    name_key_id,
                });
                page.name_keys.extend(name_key.take());
            }
        }
        Ok(page)
    }

    /// Returns, in ascending order, the prefix in `REMOVALS` and the name key of each bucket that
    /// has had this name.
    fn list_bucket_prefixes(
        &self,
        hospital: HospitalId,
        bucket: &str,
    ) -> StateResult<Vec<(Key, Option<SealedNameKey>)>> {
        let name_prefix = Key::for_deleted_buckets(hospital, bucket);
        let deleted = self.tables.list_rows(REMOVALS, &name_prefix, usize::MAX)?;
        let remove_name =
            |key: &Key| Key::from_bytes(&key.as_bytes()[name_prefix.as_bytes().len()..]);
        let deleted = deleted.into_iter();
        let mut prefixes =
            Vec::from_iter(deleted.map(|(key, row)| (remove_name(&key), row.name_key)));
        if let Some(record) = self
            .tables
            .get(BUCKETS, &Key::for_bucket(hospital, bucket))?
        {
            let prefix = Key::from_integer(record.number.0);
            prefixes.push((prefix, self.tables.find_name_key(&record)?));
        }
        Ok(prefixes)
    }

    pub(super) fn get_removal_coverage(&self, caller: Identity) -> RequestResult<RemovalCoverage> {
        check_feature_level(&self.state.map, ERASURE_LEVEL)?;
        let (tables, header) = (&self.tables, &self.state.header);
        let unlisted_time = tables.find_last_unlisted_time()?;
        let has_unlisted_grace_periods = match unlisted_time {
            Some(time) => {
                let queued = tables.list_rows(SUPERSEDE_QUEUE, &Key::default(), 1)?;
                queued.iter().any(|(_, row)| row.is_listed.is_none())
                    || !tables.list_due_entries(GRACE_QUEUE, time, 1)?.is_empty()
            }
            None => false,
        };
        let (mut hiding_hospitals, mut rollback_lease_count) = (Vec::new(), 0);
        let mut unconfirmed_lease_index = None;
        for unclosed in tables.list_unclosed_leases(&self.state)? {
            let loss = tables.find_possible_loss(&self.state, LeaseNumber(unclosed.opened_at.0))?;
            let is_unconfirmed =
                records_confirmations(&self.state) && unclosed.unconfirmed_election.is_some();
            if unclosed.expired_at.is_none() && (loss.is_some() || is_unconfirmed) {
                hiding_hospitals.push(unclosed.lease.gateway.hospital);
                rollback_lease_count += u32::from(loss.is_some());
            } else if loss == Some(PossibleLoss::UnconfirmedElection) && is_unconfirmed {
                unconfirmed_lease_index = unconfirmed_lease_index.max(unclosed.expired_at);
            }
        }
        let cause = SweepCause {
            rollback_lease_count,
            unconfirmed_lease_index,
            restored_incarnation: header.is_restored().then_some(header.incarnation),
            rollback_index: tables.read_rollback_reports()?.into_values().max(),
            // An earlier sweep would miss the segments whose grace periods have not ended.
            unlisted_through_unix_ms: unlisted_time.filter(|_| !has_unlisted_grace_periods),
        };
        let hospital = require_gateway(caller).ok().map(|gateway| gateway.hospital);
        let history = &self.state.lock_history;
        Ok(RemovalCoverage {
            has_unlisted_grace_periods,
            catalog_unix_ms: self.state.unix_ms,
            has_rollback_leases: hospital
                .is_some_and(|hospital| hiding_hospitals.contains(&hospital)),
            locks_lost_at: hospital.and_then(|hospital| history.find_unconfirmed_loss(hospital)),
            sweep_cause: (cause != SweepCause::default()).then_some(cause),
        })
    }

    pub(super) fn list_erasure_requests(
        &self,
        caller: Identity,
    ) -> RequestResult<Vec<ErasureRequest>> {
        check_feature_level(&self.state.map, ERASURE_LEVEL)?;
        let prefix = match caller {
            Identity::Admin => Key::default(),
            _ => Key::from_integer(require_gateway(caller)?.hospital.0),
        };
        let rows = self.tables.list_rows(ERASURES, &prefix, usize::MAX)?;
        let reports_chunks =
            self.state.map.membership.feature_level >= FeatureLevel::GUARDED_ERASURE;
        let requests = rows.into_iter().map(|(key, record)| {
            let chunks = self.tables.list_rows(ERASURE_SEGMENTS, &key, 1)?;
            Ok(ErasureRequest {
                has_chunks: reports_chunks.then_some(!chunks.is_empty()),
                ..record.request
            })
        });
        requests.collect()
    }
}
