//! Dates a version at its commit, and flags a date that does not identify it.

use super::order::RequestOrder;
use super::{ApplyTransaction, Request};
use crate::error::StateResult;
use crate::records::{ObjectRecord, VersionTimes};
use coravel_types::ManifestSummary;

/// The resolution of `Last-Modified` and of the date conditions.
pub(super) const HTTP_DATE_RESOLUTION_MS: u64 = 1000;
/// The documented limit of a day. A version that is dated further ahead does not date its successors.
pub const MAX_CLOCK_SKEW_MS: u64 = 86_400_000;

impl Request {
    /// Returns `summary` with the latest of its sealed date, the leader's date and that of `last`.
    pub(super) fn date_summary(
        &self,
        summary: &ManifestSummary,
        last: Option<VersionTimes>,
    ) -> ManifestSummary {
        let max_unix_ms = self.proposed_unix_ms.saturating_add(MAX_CLOCK_SKEW_MS);
        let date_unix_ms = last
            .map(|last| last.modified_unix_ms)
            .filter(|unix_ms| (self.proposed_unix_ms..=max_unix_ms).contains(unix_ms))
            .unwrap_or(self.proposed_unix_ms);
        let offset_ms = date_unix_ms.saturating_sub(summary.modified_unix_ms);
        ManifestSummary {
            date_offset_ms: (self.get_ticket_time().is_some() && offset_ms > 0)
                .then_some(offset_ms),
            ..summary.clone()
        }
    }
}

impl ApplyTransaction {
    /// Fills the fields of `record` that relate its date to that of the key's `last` version.
    pub(super) fn flag_version_date(
        &self,
        request: &Request,
        last: Option<VersionTimes>,
        record: &mut ObjectRecord,
    ) -> StateResult<()> {
        let rules = self.get_rules();
        record.committed_unix_ms = (rules.compares_version_dates
            && request.get_ticket_time().is_none())
        .then_some(request.proposed_unix_ms);
        record.committed_at = rules.flags_weak_dates.then(|| self.get_index());
        if let Some(last) = last
            && rules.flags_weak_dates
            && last.modified_unix_ms / HTTP_DATE_RESOLUTION_MS
                == record.summary.get_date_unix_ms() / HTTP_DATE_RESOLUTION_MS
        {
            let is_weak = self.has_weak_date(request, last, &record.summary)?;
            record.is_date_weak = is_weak.then_some(true);
            record.is_date_shared = rules.flags_shared_dates.then_some(true);
        }
        Ok(())
    }

    /// Returns whether the key's last version, whose second a new version shares, may have been
    /// current for a second or more. Only sequential commits of one leader exclude that.
    fn has_weak_date(
        &self,
        request: &Request,
        last: VersionTimes,
        summary: &ManifestSummary,
    ) -> StateResult<bool> {
        let Some(last_index) = last.committed_at else {
            return Ok(true);
        };
        let is_concurrent = match &request.order {
            RequestOrder::Ticket(_) => summary.modified_unix_ms < last.modified_unix_ms,
            RequestOrder::Index(order) => order.get_index() < last_index,
        };
        let indexes = last_index..self.get_index();
        Ok(is_concurrent
            || last.is_date_weak == Some(true)
            || self.tables.read_branches()?.has_start_within(indexes))
    }
}
