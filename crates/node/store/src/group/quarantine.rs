//! Scans quarantined blocks again, because the read error that hid their records may have ended.

use super::scan::{ExtentScanner, Finding};
use super::{Group, GroupWriter};
use crate::StoreError;
use crate::data_directory::allow_absence;
use crate::index_format::Entry;
use crate::location::{Location, Position, Span};
use coravel_types::{SegmentId, WorkClass};
use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

/// After read errors for this long, only a start and `release_quarantine` scan the blocks again.
/// A spinning disk serves nothing for seconds while it tries a bad sector.
const PERIODIC_RESCAN_DURATION: Duration = Duration::from_hours(24);

impl Group {
    /// Scans the quarantine unless this process has read all of it. Returns false if another
    /// scan is due.
    pub async fn rescan_quarantine_if_due(
        self: &Arc<Self>,
        class: WorkClass,
    ) -> Result<bool, StoreError> {
        if self.view.read().unreadable_since.is_none() {
            return Ok(true);
        }
        let unreadable_since = self.rescan_quarantine(class).await?;
        Ok(unreadable_since.is_none_or(|since| since.elapsed() >= PERIODIC_RESCAN_DURATION))
    }

    /// Lets the erasure take the quarantined blocks that still hold no intact record, unless one
    /// is unreadable: the others may be the remainder of its record.
    pub async fn release_quarantine(self: &Arc<Self>, class: WorkClass) -> Result<(), StoreError> {
        if self.rescan_quarantine(class).await?.is_some() {
            return Ok(());
        }
        let release = async |mut writer: GroupWriter| {
            let spans = writer.log.quarantined.clone();
            writer.record_entries(spans.into_iter().map(Entry::Dead));
            Ok(())
        };
        self.run_exclusively(class, release).await
    }

    pub fn has_quarantine(&self) -> bool {
        self.view.read().has_quarantine
    }

    /// Adopts the intact records in the quarantine, and returns the new `View::unreadable_since`.
    /// Appends can run between the spans.
    async fn rescan_quarantine(
        self: &Arc<Self>,
        class: WorkClass,
    ) -> Result<Option<Instant>, StoreError> {
        let (mut start, mut has_bad_sector) = (Unbounded, false);
        loop {
            let rescan_next = async move |mut writer: GroupWriter| {
                let next_span = writer.log.quarantined.range((start, Unbounded)).next();
                let Some(span) = next_span.copied() else {
                    return Ok(None);
                };
                Ok(Some((span, writer.rescan_span(span).await?)))
            };
            let Some((span, is_readable)) = self.run_exclusively(class, rescan_next).await? else {
                break;
            };
            start = Excluded(span);
            has_bad_sector |= !is_readable;
        }
        Ok(self.update_view(|view| {
            let since = view.unreadable_since.unwrap_or_else(Instant::now);
            view.unreadable_since = has_bad_sector.then_some(since);
            view.unreadable_since
        }))
    }
}

impl GroupWriter {
    /// Scans the quarantine of a group that is being loaded, up to its first unreadable block. The
    /// index does not tell such a block from a torn append.
    pub(super) async fn check_quarantine(&mut self) {
        for span in self.log.quarantined.clone() {
            if !matches!(self.rescan_span(span).await, Ok(true)) {
                let now = Instant::now();
                return self
                    .group
                    .update_view(|view| view.unreadable_since = Some(now));
            }
        }
    }

    /// Adopts the intact records that start in `span`. Returns false if one may remain in it.
    async fn rescan_span(&mut self, span: Span) -> Result<bool, StoreError> {
        let (group, class) = (self.group.clone(), self.get_class());
        let extent = allow_absence(group.open_extent(class, span.get_sequence()).await)?;
        let Some((name, file)) = extent else {
            return Ok(true);
        };
        let mut scanner = ExtentScanner::new(&group, file, name, class, Position::default());
        let findings = scanner
            .scan_extent(span.get_range(), &BTreeSet::new())
            .await?;
        let mut is_finished = !scanner.has_bad_sector;
        for (span, finding) in findings {
            if let Finding::Record {
                segment,
                is_intact: true,
                ..
            } = finding
                && segment.group == group.id
            {
                let is_damaged = !scanner.is_durable(span);
                if is_damaged && group.has_copy(class, segment).await? {
                    is_finished = false;
                } else {
                    self.adopt_record(segment, Location { span, is_damaged });
                }
            }
        }
        Ok(is_finished)
    }

    fn adopt_record(&mut self, segment: SegmentId, location: Location) {
        let span = location.span;
        let (log, sequence, range) = (&mut *self.log, span.get_sequence(), span.get_range());
        let is_overlapping = |other: &Span| {
            other.get_range().start < range.end && range.start < other.get_range().end
        };
        let bounds = Span::get_extent_bounds(sequence);
        let remainders: Vec<_> = log
            .quarantined
            .extract_if(bounds, is_overlapping)
            .map(Span::get_range)
            .flat_map(|other| [other.start..range.start, range.end..other.end])
            .filter_map(|remainder| Span::new(sequence, remainder))
            .collect();
        log.quarantined.extend(remainders);
        // No kind of entry ends a quarantine without an erasure, so the index must be rewritten.
        log.index_end = None;
        // A scan skips blocks of zeros, so the record can end beyond the tail.
        let end = Position {
            sequence,
            offset: range.end,
        };
        if log.tail < end {
            (log.tail, log.open_extent) = (end, None);
        }
        let entry = match self.group.get_location(segment) {
            Some(current) if !current.is_damaged && current.span > span => Entry::Dead(span),
            _ => Entry::Put(segment, location),
        };
        self.record_entries([entry]);
    }
}
