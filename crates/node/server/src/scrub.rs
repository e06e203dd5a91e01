//! Verifies the stored projections against the catalog's index and digests.

use crate::checkpoint::{ScrubPosition, wait_until_due};
use crate::context::NodeContext;
use crate::error::MaintenanceError;
use crate::missing_projections::{add_damaged_segment, find_missing};
use crate::planner::Planner;
use crate::scrub_pacer::ScrubPacer;
use crate::sweep::{SweepScope, sweep_orphans};
use coravel_protocol::command::CatalogPosition;
use coravel_protocol::gaps::CopyState;
use coravel_protocol::node::ScrubSummary;
use coravel_protocol::query::{IndexCursor, IndexEntry, ListGroupChanges, LiveSegment, Verdict};
use coravel_store::{Presence, ProjectionReader, StoreError};
use coravel_types::{
    BatchItem, DiskHealth, GroupId, MapVersion, SegmentDescriptor, SegmentId, Slot, WorkClass,
};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use tokio::time::{Instant, sleep, sleep_until, timeout};

const PAGE_SIZE: u32 = 128;
/// A page of small projections takes few requests, and a default segment's takes one.
const READ_AHEAD_SIZE: usize = 4608 << 10;
const RETRY_DELAY: Duration = Duration::from_secs(5);
/// Damaged segments beyond this number count as unrepaired while the node has any backlog.
const MAX_TRACKED_DAMAGE_COUNT: usize = 16_384;
/// A requested scrub stops waiting after this long without a restored byte, once each of its
/// remaining repairs has failed. A repair that other work starves has not failed.
const REPAIR_STALL_TIMEOUT: Duration = Duration::from_secs(10);
const REVERIFICATION_INTERVAL: Duration = Duration::from_secs(5);
/// Applies while new copies await their first verification.
const MIN_REVERIFICATION_INTERVAL: Duration = Duration::from_millis(250);
/// A spinning disk serves nothing for seconds while it tries a bad sector.
const MAX_REVERIFICATION_DELAY: Duration = Duration::from_mins(10);
const HEALTH_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const REPAIR_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// One pass over the owned groups, in ascending order.
struct Scrub<'a> {
    context: &'a Arc<NodeContext>,
    /// `None` at the end.
    position: Option<ScrubPosition>,
    /// `None` in a scrub without a rate limit.
    pacer: Option<ScrubPacer>,
    summary: ScrubSummary,
    damaged: Vec<LiveSegment>,
    /// The number of damaged projections at the current group's start, if this pass has seen it.
    earlier_damaged_count: Option<u64>,
    /// The catalog's position at the first page of the current group. Later commits are left to
    /// the next pass, so that writes cannot prolong this one.
    group_end: Option<(GroupId, CatalogPosition)>,
}

/// Runs the rate-limited scrub, which resumes after a restart.
pub async fn scrub_periodically(context: &Arc<NodeContext>) -> Infallible {
    let state = &context.checkpointer.state;
    loop {
        let (last_end, saved_position) = {
            let state = state.lock();
            (state.last_scrub_end, state.scrub_position)
        };
        if saved_position.is_none() {
            wait_until_due(last_end, context.config.scrub_interval).await;
        }
        let pacer = ScrubPacer::new(&context.config, Instant::now());
        let mut scrub = Scrub::new(context, saved_position.unwrap_or_default(), Some(pacer));
        while scrub.position.is_some() {
            if let Err(error) = scrub.scrub_page().await {
                tracing::debug!(%error, "a step of the background scrub failed; retrying");
                sleep(RETRY_DELAY).await;
            }
            state.lock().scrub_position = scrub.position;
        }
        state.lock().last_scrub_end = SystemTime::now();
        context.metrics.scrub_passes.inc();
        tracing::info!(summary = ?scrub.summary, "the background scrub ended");
    }
}

/// Scrubs and sweeps the whole disk without a rate limit, and waits for the repairs. Fails when
/// the disk does, because a stalled one may never answer.
pub async fn run_full_scrub(context: Arc<NodeContext>) -> Result<ScrubSummary, MaintenanceError> {
    let mut scrub = pin!(scrub_and_sweep(context.clone()));
    while context.get_disk_status().health != DiskHealth::Failed {
        if let Ok(result) = timeout(HEALTH_CHECK_INTERVAL, &mut scrub).await {
            return result;
        }
    }
    Err(MaintenanceError::FailedDisk)
}

async fn scrub_and_sweep(context: Arc<NodeContext>) -> Result<ScrubSummary, MaintenanceError> {
    context.wait_for_current_map().await?;
    context.update_planner(Planner::clear_expected_attempts);
    let mut scrub = Scrub::new(&context, ScrubPosition::default(), None);
    while scrub.position.is_some() {
        scrub.scrub_page().await?;
    }
    scrub.summary.deleted_count +=
        sweep_orphans(&context, SweepScope::AllRecords, Duration::ZERO).await?;
    let unrepaired_count = scrub.wait_for_repairs().await?;
    scrub.summary.unrepaired_count += unrepaired_count;
    context.metrics.scrub_passes.inc();
    tracing::info!(summary = ?scrub.summary, "the requested scrub ended");
    Ok(scrub.summary)
}

/// Schedules a repair if the projection of `segment` is absent or wrong.
pub async fn check_projection(
    context: &Arc<NodeContext>,
    segment: SegmentId,
) -> Result<(), MaintenanceError> {
    if !check_stored_projection(context, segment).await? {
        context.store.report_damage(segment);
    }
    Ok(())
}

/// Schedules a repair if the projection of `segment` is wrong. Returns false, and does nothing, if
/// it is absent or already has a damage mark.
pub async fn check_stored_projection(
    context: &Arc<NodeContext>,
    segment: SegmentId,
) -> Result<bool, MaintenanceError> {
    let store = &context.maintenance_store;
    let is_stored = store.stat_segments(vec![segment]).await? == [Presence::Stored];
    if is_stored
        && let [(_, Verdict::Live(live))] = context.fetch_verdicts(&[segment]).await?[..]
        && let Some(copy) = verify_projection(context, live.descriptor).await?
    {
        add_damaged_segment(context, live, copy);
    }
    Ok(is_stored)
}

/// The failed verifications of one copy.
struct VerificationFailures {
    first_failure_at: Instant,
    retry_at: Instant,
}

/// Ends the repairs that lack helpers and whose local copy is intact: its read errors have ended, a
/// full disk refused its rewrite during recovery, or a scrub has cleared its damage mark. Records
/// the state of the other copies.
pub async fn reverify_unrecoverable_segments(context: &NodeContext) -> Infallible {
    let mut failures = BTreeMap::new();
    loop {
        let wakeup = context.wakeups.verification.notified();
        drop(
            timeout(
                REVERIFICATION_INTERVAL - MIN_REVERIFICATION_INTERVAL,
                wakeup,
            )
            .await,
        );
        sleep(MIN_REVERIFICATION_INTERVAL).await;
        if let Err(error) = run_reverification_pass(context, &mut failures).await {
            tracing::debug!(%error, "cannot verify the copies of unrecoverable segments");
        }
    }
}

/// The delay after each of a copy's `failures` doubles, up to `MAX_REVERIFICATION_DELAY`.
async fn run_reverification_pass(
    context: &NodeContext,
    failures: &mut BTreeMap<SegmentId, VerificationFailures>,
) -> Result<(), MaintenanceError> {
    let store = &context.maintenance_store;
    let copies = context.planner.lock().list_copies_to_verify();
    failures.retain(|segment, _| copies.contains_key(segment));
    let record_copy = |segment, copy| {
        context.update_planner(|planner| planner.record_verification(segment, copy))
    };
    let Some(slot) = store.get_slot().filter(|_| !copies.is_empty()) else {
        context.update_planner(Planner::rotate_parked_segments);
        return Ok(());
    };
    let presences = store
        .stat_segments(copies.keys().copied().collect())
        .await?;
    let mut candidates = Vec::new();
    for ((segment, copy), presence) in copies.into_iter().zip(presences) {
        let is_delayed = copy != CopyState::Suspect
            && failures
                .get(&segment)
                .is_some_and(|failure| failure.retry_at > Instant::now());
        match presence {
            Presence::Absent => record_copy(segment, CopyState::Absent),
            Presence::Damaged if is_delayed => {}
            Presence::Damaged | Presence::Stored => candidates.push(segment),
        }
    }
    for (segment, verdict) in context.fetch_verdicts(&candidates).await? {
        let Verdict::Live(live) = verdict else {
            continue;
        };
        let copy = match verify_projection(context, live.descriptor).await {
            Ok(Some(copy)) => copy,
            Ok(None) => {
                if find_missing(store, slot, vec![live]).await?.is_empty() {
                    context.update_planner(|planner| planner.remove_pending(segment));
                }
                continue;
            }
            Err(StoreError::Io(_)) => CopyState::Damaged,
            Err(error) => return Err(error.into()),
        };
        record_copy(segment, copy);
        let now = Instant::now();
        let first_failure_at = failures
            .get(&segment)
            .map_or(now, |failure| failure.first_failure_at);
        // An intact copy is rewritten as soon as the disk has space.
        let delay = match copy {
            CopyState::Undurable => Duration::ZERO,
            _ => (now - first_failure_at).min(MAX_REVERIFICATION_DELAY),
        };
        let retry_at = now + delay.max(REVERIFICATION_INTERVAL - MIN_REVERIFICATION_INTERVAL);
        failures.insert(
            segment,
            VerificationFailures {
                first_failure_at,
                retry_at,
            },
        );
    }
    context.update_planner(Planner::rotate_parked_segments);
    Ok(())
}

/// Returns `None` if the projection is durable and matches `descriptor`.
async fn verify_projection(
    context: &NodeContext,
    descriptor: SegmentDescriptor,
) -> Result<Option<CopyState>, StoreError> {
    let reader = context.maintenance_store.open_projection(descriptor.id);
    verify_opened_projection(reader.await, descriptor).await
}

/// Like `verify_projection`, with the result of opening it.
async fn verify_opened_projection(
    reader: Result<ProjectionReader, StoreError>,
    descriptor: SegmentDescriptor,
) -> Result<Option<CopyState>, StoreError> {
    match async { reader?.verify_digest(descriptor).await }.await {
        Ok(()) => Ok(None),
        Err(StoreError::NotFound) => Ok(Some(CopyState::Absent)),
        // The only write is the one that clears the damage mark of a verified copy.
        Err(StoreError::DiskFull) => Ok(Some(CopyState::Undurable)),
        Err(error) if error.is_damage() => Ok(Some(CopyState::Damaged)),
        Err(error) => Err(error),
    }
}

impl<'a> Scrub<'a> {
    fn new(
        context: &'a Arc<NodeContext>,
        position: ScrubPosition,
        pacer: Option<ScrubPacer>,
    ) -> Self {
        Self {
            context,
            position: Some(position),
            pacer,
            summary: ScrubSummary::default(),
            damaged: Vec::new(),
            earlier_damaged_count: None,
            group_end: None,
        }
    }

    /// Returns the slot and the first position of an owned group from `self.position` on.
    fn find_position(&self) -> Result<Option<(Slot, ScrubPosition)>, MaintenanceError> {
        let (map, id) = (self.context.view.get_map(), self.context.id);
        if map.version == MapVersion::default() {
            return Err(MaintenanceError::StaleMap);
        }
        let slot = self.context.view.get_certified_slot(id.operator).ok();
        let Some((slot, saved)) = slot.zip(self.position) else {
            return Ok(None);
        };
        let incarnation = map.version.incarnation;
        let mut later_groups = map
            .list_groups()
            .skip_while(|&(group, _)| group < saved.group);
        let owned = later_groups.find(|(_, assignments)| assignments[slot.to_index()].owner == id);
        Ok(owned.map(|(group, _)| {
            let cursor = if (saved.incarnation, saved.group) == (incarnation, group) {
                saved.cursor
            } else {
                IndexCursor::default()
            };
            (
                slot,
                ScrubPosition {
                    incarnation,
                    group,
                    cursor,
                },
            )
        }))
    }

    /// Checks one page of the index and advances the position.
    async fn scrub_page(&mut self) -> Result<(), MaintenanceError> {
        let Some((slot, position)) = self.find_position()? else {
            self.position = None;
            return Ok(());
        };
        let query = ListGroupChanges {
            incarnation: position.incarnation,
            cursors: vec![(position.group, position.cursor)],
            max_count: PAGE_SIZE,
        };
        let mut changes = self.context.view.get_catalog().run_query(query).await?;
        if changes.position.incarnation != position.incarnation {
            return Err(MaintenanceError::StaleMap);
        }
        if position.cursor == IndexCursor::default() {
            self.earlier_damaged_count = Some(self.summary.damaged_count);
        }
        self.context.store.close_extents(position.group);
        let mut page = changes.pages.pop();
        let group_end = self.group_end.filter(|(group, end)| {
            (*group, end.incarnation) == (position.group, position.incarnation)
        });
        let (_, end) = *self
            .group_end
            .insert(group_end.unwrap_or((position.group, changes.position)));
        if let Some(page) = &mut page {
            page.is_truncated &= page.next_cursor.complete_through < end.index;
        }
        let entries = page.iter().flat_map(|page| &page.entries);
        let segments = Vec::from_iter(entries.filter_map(|entry| match *entry {
            IndexEntry::Live(segment) => Some(segment),
            IndexEntry::Dead(_) => None,
        }));
        self.scrub_segments(slot, &segments).await?;
        let is_group_intact = page.as_ref().is_some_and(|page| !page.is_truncated)
            && self.earlier_damaged_count == Some(self.summary.damaged_count);
        if is_group_intact && !self.context.is_catalog_rolled_back() {
            // The store logs an error, and the next pass tries again.
            let store = &self.context.maintenance_store;
            drop(store.release_quarantine(position.group).await);
        }
        self.position = match page.filter(|page| page.is_truncated) {
            Some(page) => Some(ScrubPosition {
                cursor: page.next_cursor,
                ..position
            }),
            None => position.group.0.checked_add(1).map(|next| ScrubPosition {
                group: GroupId(next),
                ..ScrubPosition::default()
            }),
        };
        Ok(())
    }

    /// Reads neighbouring records together, because a seek for each would take most of a
    /// spinning disk's time.
    async fn scrub_segments(
        &mut self,
        slot: Slot,
        segments: &[LiveSegment],
    ) -> Result<(), StoreError> {
        let store = &self.context.maintenance_store;
        let to_item = |segment: &LiveSegment| BatchItem::from_segment(segment.descriptor);
        let items = Vec::from_iter(segments.iter().map(to_item));
        let mut readers = store.read_batch(&items, WorkClass::Maintenance, READ_AHEAD_SIZE);
        for &segment in segments {
            let reader = readers.open_next().await.expect("each item has a reader");
            self.scrub_segment(slot, segment, reader).await?;
        }
        Ok(())
    }

    async fn scrub_segment(
        &mut self,
        slot: Slot,
        segment: LiveSegment,
        reader: Result<ProjectionReader, StoreError>,
    ) -> Result<(), StoreError> {
        let size = segment.descriptor.geometry.get_projection_size(slot) as u64;
        self.summary.checked_count += 1;
        let mut result = verify_opened_projection(reader, segment.descriptor).await;
        // Beside an unreadable quarantined block, the read of an absent segment is an I/O error.
        if matches!(result, Err(StoreError::Io(_))) {
            let missing = find_missing(&self.context.maintenance_store, slot, vec![segment]).await;
            if missing.is_ok_and(|segments| !segments.is_empty()) {
                result = Ok(Some(CopyState::Damaged));
            }
        }
        match result {
            Ok(None) => {
                self.summary.checked_bytes += size;
                self.context.metrics.scrubbed_bytes.inc_by(size);
            }
            Ok(Some(copy)) => {
                add_damaged_segment(self.context, segment, copy);
                self.summary.damaged_count += 1;
                // Only a scrub without a rate limit waits for its repairs.
                if self.pacer.is_none() && self.damaged.len() < MAX_TRACKED_DAMAGE_COUNT {
                    self.context
                        .update_planner(|planner| planner.expect_attempt(segment.descriptor.id));
                    self.damaged.push(segment);
                }
            }
            // One extent with wrong permissions must not stop the pass. The store logs the error.
            Err(StoreError::Io(_)) => {
                self.summary.damaged_count += 1;
                self.summary.unrepaired_count += 1;
            }
            Err(error) => return Err(error),
        }
        if let Some(pacer) = &mut self.pacer {
            let used_bytes = self.context.store.get_status().used_bytes;
            sleep_until(pacer.schedule_next(size, used_bytes, Instant::now())).await;
        }
        Ok(())
    }

    /// Returns the number of damaged projections that were not restored.
    async fn wait_for_repairs(&mut self) -> Result<u64, StoreError> {
        let context = self.context;
        let untracked_count =
            self.summary.damaged_count - self.summary.unrepaired_count - self.damaged.len() as u64;
        let mut unattempted = self.damaged.clone();
        context.update_planner(|planner| {
            unattempted.retain(|segment| planner.awaits_attempt(segment));
            planner.request_attempts(&unattempted);
        });
        self.request_retries(&unattempted);
        while self.awaits_any_attempt() {
            sleep(REPAIR_POLL_INTERVAL).await;
        }
        // Other nodes may have restored their projections since the failures.
        self.request_retries(&self.damaged);
        let mut progress = (context.repairer.get_restored_bytes(), Instant::now());
        let untracked_backlog = loop {
            let backlog_count = self.remove_restored_segments().min(untracked_count);
            let restored_bytes = context.repairer.get_restored_bytes();
            if restored_bytes != progress.0 {
                progress = (restored_bytes, Instant::now());
            }
            let is_done = self.damaged.is_empty() && backlog_count == 0;
            if is_done || progress.1.elapsed() > REPAIR_STALL_TIMEOUT {
                break backlog_count;
            }
            sleep(REPAIR_POLL_INTERVAL).await;
        };
        let mut remaining = std::mem::take(&mut self.damaged);
        if let Some(slot) = context.store.get_slot() {
            remaining = find_missing(&context.maintenance_store, slot, remaining).await?;
        }
        Ok(remaining.len() as u64 + untracked_backlog)
    }

    /// A parked repair's backoff can be as long as `REPAIR_STALL_TIMEOUT`.
    fn request_retries(&self, segments: &[LiveSegment]) {
        for segment in segments {
            self.context.repairer.request_retry(segment.descriptor.id);
        }
    }

    fn awaits_any_attempt(&self) -> bool {
        let planner = self.context.planner.lock();
        self.damaged
            .iter()
            .any(|segment| planner.awaits_attempt(segment))
    }

    /// Removes the segments that the node no longer lacks from `damaged`. Returns its backlog.
    fn remove_restored_segments(&mut self) -> u64 {
        let planner = self.context.planner.lock();
        self.damaged
            .retain(|segment| planner.lacks_segment(segment));
        planner.summarize_backlog().pending_count
    }
}
