//! Counts each hospital's bytes and enforces its quota (journal/quotas.md).
//!
//! From feature level 8, a scan counts the existing segments in the order of their keys. A segment's
//! changes are counted once the scan has passed its key.

use super::objects::KeyChange;
use super::segments::SHORTEST_SLOT;
use super::{ApplyTransaction, Request};
use crate::error::{RequestResult, StateResult};
use crate::keys::Key;
use crate::records::{LeaseNumber, ObjectRecord, SegmentKey, SegmentRecord, UsageScan};
use crate::tables::{LEASES, SEGMENTS, Tables, USAGE};
use crate::view::View;
use coravel_protocol::usage::HospitalUsage;
use coravel_types::{FeatureLevel, Geometry, HospitalId};
use std::collections::BTreeMap;

/// The rows that one command reads. A change needs a new feature level.
const SCAN_BATCH_SIZE: usize = 2048;
/// The projections that decode a segment.
const DATA_PROJECTION_COUNT: u64 = 4;
/// About what a delete marker's rows take in the catalog, beside its key.
const MARKER_OVERHEAD_BYTES: u32 = 512;

/// What the current command adds to `stored_bytes` and to `grace_period_bytes`.
#[derive(Default)]
pub(super) struct UsageChange {
    stored_bytes: i64,
    grace_period_bytes: i64,
}

pub(super) type UsageChanges = BTreeMap<LeaseNumber, UsageChange>;

/// Uses the geometry, because only that determines what the nodes store.
pub(super) fn compute_charge(geometry: Geometry) -> u64 {
    DATA_PROJECTION_COUNT * geometry.get_projection_size(SHORTEST_SLOT) as u64
}

pub(super) fn compute_marker_charge(key: &str) -> u32 {
    MARKER_OVERHEAD_BYTES + key.len() as u32
}

impl Tables {
    pub fn get_usage(&self, hospital: HospitalId) -> StateResult<HospitalUsage> {
        let usage = self.get(USAGE, &Key::from_integer(hospital.0))?;
        Ok(usage.unwrap_or(HospitalUsage::new(hospital)))
    }
}

impl View {
    pub fn is_counting_usage(&self) -> bool {
        self.state.map.membership.feature_level >= FeatureLevel::VERSIONS_AND_NODE_MAPS
            && !matches!(self.state.header.usage_scan, Some(UsageScan::Complete))
    }
}

impl ApplyTransaction {
    pub(super) fn set_quota(
        &mut self,
        hospital: HospitalId,
        quota_bytes: Option<u64>,
    ) -> StateResult<()> {
        let usage = HospitalUsage {
            quota_bytes,
            ..self.tables.get_usage(hospital)?
        };
        self.tables
            .insert(USAGE, &Key::from_integer(hospital.0), &usage)
    }

    /// Refuses the `deletions` of keys if the markers of those without an object exceed the quota. The
    /// objects bound the number of the other markers.
    pub(super) fn check_marker_quota<'a>(
        &self,
        request: &Request,
        deletions: impl Iterator<Item = &'a KeyChange<'a>>,
    ) -> RequestResult<()> {
        let marker_bytes: u64 = deletions
            .filter(|change| !(change.latest.as_ref()).is_some_and(ObjectRecord::is_current_object))
            .filter_map(|change| change.marker_charge.map(u64::from))
            .sum();
        if marker_bytes > 0 {
            let usage = self.tables.get_usage(request.hospital)?;
            usage.check_quota(marker_bytes)?;
        }
        Ok(())
    }

    /// Ends every mutation of `lease`.
    pub(super) fn count_changed_markers(&mut self, lease: LeaseNumber) {
        let size_bytes = std::mem::take(&mut self.marker_bytes_change);
        if size_bytes != 0 {
            self.usage_changes.entry(lease).or_default().stored_bytes += size_bytes;
        }
    }

    /// Returns `None` if the scan has not passed `segment`.
    fn edit_usage(&mut self, segment: SegmentKey) -> Option<&mut UsageChange> {
        let is_counted = match self.state.header.usage_scan? {
            UsageScan::Through(last) => Key::for_segment(segment) <= Key::for_segment(last),
            UsageScan::Complete => true,
        };
        is_counted.then(|| self.usage_changes.entry(segment.lease).or_default())
    }

    pub(super) fn count_added_segment(&mut self, segment: SegmentKey, geometry: Geometry) {
        if let Some(change) = self.edit_usage(segment) {
            change.stored_bytes += compute_charge(geometry) as i64;
        }
    }

    pub(super) fn count_removed_segment(&mut self, segment: SegmentKey, geometry: Geometry) {
        if let Some(change) = self.edit_usage(segment) {
            change.stored_bytes -= compute_charge(geometry) as i64;
        }
    }

    /// Returns the row of a segment that starts its grace period.
    pub(super) fn count_retained_segment(
        &mut self,
        segment: SegmentKey,
        geometry: Geometry,
    ) -> SegmentRecord {
        let Some(change) = self.edit_usage(segment) else {
            return SegmentRecord::Retained;
        };
        let charge = compute_charge(geometry);
        change.grace_period_bytes += charge as i64;
        SegmentRecord::Charged(charge)
    }

    /// Call it before the row of a segment whose grace period has ended is replaced or removed.
    pub(super) fn count_released_segment(&mut self, segment: SegmentKey) -> StateResult<()> {
        let record = self.tables.get(SEGMENTS, &Key::for_segment(segment))?;
        if let (Some(SegmentRecord::Charged(charge)), Some(change)) =
            (record, self.edit_usage(segment))
        {
            change.grace_period_bytes -= charge as i64;
        }
        Ok(())
    }

    /// Counts the next rows. One that was retained before has no size, and stays uncounted.
    pub(super) fn continue_usage_scan(&mut self) -> RequestResult<()> {
        self.require_feature_level(FeatureLevel::VERSIONS_AND_NODE_MAPS)?;
        let start = match self.state.header.usage_scan {
            None => Key::default(),
            Some(UsageScan::Through(last)) => Key::for_segment(last).add_bytes(&[0]),
            Some(UsageScan::Complete) => return Ok(()),
        };
        let rows = self
            .tables
            .scan_range(SEGMENTS, &start, &Key::default().to_prefix_end())?;
        let rows: Vec<_> = rows.take(SCAN_BATCH_SIZE).collect::<StateResult<_>>()?;
        for (key, record) in &rows {
            let segment = SEGMENTS.decode_key(key, |key| key.read_segment())?;
            self.state.header.usage_scan = Some(UsageScan::Through(segment));
            if let SegmentRecord::Live(live) = record {
                self.count_added_segment(segment, live.geometry);
            }
        }
        if rows.len() < SCAN_BATCH_SIZE {
            self.state.header.usage_scan = Some(UsageScan::Complete);
        }
        Ok(())
    }

    /// Ends every command.
    pub(super) fn store_usage_changes(&mut self) -> StateResult<()> {
        while let Some((lease, change)) = self.usage_changes.pop_first() {
            let lease = self
                .tables
                .get_required(LEASES, &Key::from_integer(lease.0))?;
            let mut usage = self.tables.get_usage(lease.gateway.hospital)?;
            usage.stored_bytes = usage
                .stored_bytes
                .saturating_add_signed(change.stored_bytes);
            usage.grace_period_bytes = usage
                .grace_period_bytes
                .saturating_add_signed(change.grace_period_bytes);
            self.tables
                .insert(USAGE, &Key::from_integer(usage.hospital.0), &usage)?;
        }
        Ok(())
    }
}
