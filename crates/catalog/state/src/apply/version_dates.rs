//! Dates a version at its commit, and flags a date that does not identify it.

use super::objects::KeyChange;
use super::order::RequestOrder;
use super::{ApplyTransaction, Request};
use crate::branches::MAX_BRANCH_COUNT;
use crate::error::StateResult;
use crate::keys::Key;
use crate::query::ambiguous_dates::{HTTP_DATE_RESOLUTION_MS, LOSS_BOUNDS_ROW, LossBounds};
use crate::records::{BucketRecord, ObjectRecord, VersionTimes};
use coravel_protocol::command::Refusal;
use coravel_types::ManifestSummary;

/// The documented limit of a day. A version that is dated further ahead does not date its successors.
pub const MAX_CLOCK_SKEW_MS: u64 = 86_400_000;
/// A listing dates an undone delete marker a millisecond before a version, so that date stays unused.
const VERSION_SPACING_MS: u64 = 2;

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

impl KeyChange<'_> {
    /// Refuses a change whose version would be the first with a date in a future second. That bounds
    /// a busy key's lead over the date clock.
    pub fn check_unused_date(&self, request: &Request) -> Result<(), Refusal> {
        let delay_ms = HTTP_DATE_RESOLUTION_MS - request.proposed_unix_ms % HTTP_DATE_RESOLUTION_MS;
        let end_unix_ms = request.proposed_unix_ms.saturating_add(delay_ms);
        let last_dates = end_unix_ms - VERSION_SPACING_MS..end_unix_ms;
        if self
            .latest_unix_ms
            .is_some_and(|unix_ms| last_dates.contains(&unix_ms))
        {
            return Err(Refusal::DatesExhausted { delay_ms });
        }
        Ok(())
    }

    /// Returns `summary` with the date of the key's next version. Clients tell versions apart by their
    /// milliseconds.
    pub fn date_version(&self, request: &Request, summary: &ManifestSummary) -> ManifestSummary {
        let mut summary = request.date_summary(summary, self.last_times);
        let max_unix_ms = request.proposed_unix_ms.saturating_add(MAX_CLOCK_SKEW_MS);
        if let Some(latest_unix_ms) = self.latest_unix_ms.filter(|&unix_ms| unix_ms < max_unix_ms)
            // A listing shows a whole second a millisecond later.
            && let listed_unix_ms =
                latest_unix_ms + u64::from(latest_unix_ms.is_multiple_of(HTTP_DATE_RESOLUTION_MS))
            && let next_unix_ms = listed_unix_ms + VERSION_SPACING_MS
            && next_unix_ms > summary.get_date_unix_ms()
        {
            summary.date_offset_ms = Some(next_unix_ms - summary.modified_unix_ms);
        }
        summary
    }
}

impl ApplyTransaction {
    fn edit_loss_bounds(&mut self, edit: impl FnOnce(&mut LossBounds)) -> StateResult<()> {
        if !self.get_rules().records_shared_seconds {
            return Ok(());
        }
        let mut bounds = self.tables.read_loss_bounds()?;
        edit(&mut bounds);
        let (table, key) = LOSS_BOUNDS_ROW;
        self.tables.insert(table, &Key::from_integer(key), &bounds)
    }

    /// Call it when a branch starts, which is where a restore or a rollback loses commits.
    pub(super) fn record_branch_second(&mut self) -> StateResult<()> {
        let Some(unix_ms) = self.state.header.last_date_unix_ms else {
            return Ok(());
        };
        self.edit_loss_bounds(|bounds| {
            let seconds = &mut bounds.branch_seconds;
            seconds.insert(unix_ms / HTTP_DATE_RESOLUTION_MS);
            if seconds.len() > MAX_BRANCH_COUNT {
                seconds.pop_first();
            }
        })
    }

    /// Call it at a restore, and at the report of a rollback.
    pub(super) fn mark_undated_loss(&mut self) {
        self.state.header.is_loss_undated = self.get_rules().records_shared_seconds.then_some(true);
    }

    /// Call it for every mutation. The first after a loss has the first date on which a majority of
    /// the clocks agrees, and at which an old catalog can no longer serve.
    pub(super) fn date_last_loss(&mut self, request: &Request) -> StateResult<()> {
        if self.state.header.is_loss_undated.take().is_none() {
            return Ok(());
        }
        let index = self.get_index();
        self.edit_loss_bounds(|bounds| {
            bounds.end_dates.insert(index, request.proposed_unix_ms);
            if bounds.end_dates.len() > MAX_BRANCH_COUNT {
                bounds.end_dates.pop_first();
            }
        })
    }

    /// Returns the `version_times` of the marker of `bucket`, which `request` deletes. A plain bucket
    /// needs none, unless it passes on those of a sealed one: the markers of its keys have their dates.
    pub(super) fn build_deleted_bucket_times(
        &self,
        request: &Request,
        bucket: &BucketRecord,
    ) -> Option<VersionTimes> {
        let has_unmatched_markers =
            bucket.sealed_names.is_some() || bucket.shares_second(request.proposed_unix_ms);
        (has_unmatched_markers && self.get_rules().records_shared_seconds).then(|| VersionTimes {
            modified_unix_ms: request.proposed_unix_ms,
            ..VersionTimes::default()
        })
    }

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
