//! Which dates in a request's condition may be those of a version that the catalog cannot see: one that
//! a restore or a rollback has lost, or one of a replaced bucket (journal/version-dates.md).

use crate::error::StateResult;
use crate::keys::Key;
use crate::records::{BucketRecord, ObjectRecord};
use crate::tables::{META, Table, Tables};
use crate::view::View;
use coravel_types::{CommitIndex, HospitalId};
use minicbor::{Decode, Encode};
use std::collections::{BTreeMap, BTreeSet};

/// The resolution of `Last-Modified` and of the date conditions.
pub(crate) const HTTP_DATE_RESOLUTION_MS: u64 = 1000;
/// Absent below feature level 10.
pub(crate) const LOSS_BOUNDS_ROW: (Table<LossBounds>, u8) = (META.with_value_type(), 60);

/// The dates at which a history that the catalog has lost may start and end.
#[derive(Default, Encode, Decode)]
pub(crate) struct LossBounds {
    /// The second of the last mutation before each recent branch.
    #[n(0)]
    pub branch_seconds: BTreeSet<u64>,
    /// The index and the date of the first mutation after each recent loss.
    #[n(1)]
    pub end_dates: BTreeMap<CommitIndex, u64>,
}

pub(super) struct AmbiguousDates {
    /// Whether such a version may have had the same `Last-Modified`.
    pub is_shared: bool,
    /// As in `LookupResponse`.
    pub lost_until_unix_ms: Option<u64>,
}

impl BucketRecord {
    /// Returns whether a version of the bucket's predecessor may have had the second of `unix_ms`.
    pub(crate) fn shares_second(&self, unix_ms: u64) -> bool {
        self.predecessor_unix_ms.is_some_and(|last_unix_ms| {
            last_unix_ms / HTTP_DATE_RESOLUTION_MS == unix_ms / HTTP_DATE_RESOLUTION_MS
        })
    }
}

impl Tables {
    pub(crate) fn read_loss_bounds(&self) -> StateResult<LossBounds> {
        let (table, key) = LOSS_BOUNDS_ROW;
        Ok(self
            .get(table, &Key::from_integer(key))?
            .unwrap_or_default())
    }
}

impl View {
    pub(super) fn find_ambiguous_dates(
        &self,
        hospital: HospitalId,
        bucket: &BucketRecord,
        record: &ObjectRecord,
    ) -> StateResult<AmbiguousDates> {
        let date_unix_ms = record.summary.get_date_unix_ms();
        let mut dates = AmbiguousDates {
            is_shared: bucket.shares_second(date_unix_ms),
            lost_until_unix_ms: None,
        };
        let header = &self.state.header;
        let lost_at = self.tables.find_last_possible_loss(header, hospital)?;
        if record.committed_at.unwrap_or(record.named_at) > lost_at {
            return Ok(dates);
        }
        let bounds = self.tables.read_loss_bounds()?;
        dates.is_shared |=
            (bounds.branch_seconds).contains(&(date_unix_ms / HTTP_DATE_RESOLUTION_MS));
        dates.lost_until_unix_ms =
            if let Some((_, &unix_ms)) = bounds.end_dates.range(lost_at..).next() {
                Some(unix_ms)
            } else if header.is_loss_undated.is_some() {
                Some(u64::MAX)
            } else if lost_at == header.incarnation_started_at {
                // A loss below feature level 10 has only the clock of one host.
                header.restored_unix_ms
            } else {
                let branch = self.tables.read_branches()?.find_branch_before(lost_at);
                branch.map(|branch| branch.started_unix_ms)
            };
        Ok(dates)
    }
}
