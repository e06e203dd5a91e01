//! The orphan sweep: asks the catalog about stored projections, and deletes the dead ones.
//!
//! The group's index announces the death of a segment that has been live. So the periodic sweep
//! omits the records that an earlier one found live, unless the node may have missed an entry
//! (journal/background-cost.md).

use crate::checkpoint::{DEFERRED_SWEEP_TIME, SweepMark, wait_until_due};
use crate::collector::{DELETION_BATCH_SIZE, delete_confirmed_dead, select_dead};
use crate::context::{NodeContext, QUERY_BATCH_SIZE};
use crate::erasure_sweeps::UnknownSegments;
use crate::error::MaintenanceError;
use coravel_protocol::query::{GetRemovalCoverage, Verdict};
use coravel_store::{LogPosition, StoreError};
use coravel_types::{GroupId, SegmentId};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::{Duration, SystemTime};
use tokio::time::sleep;

/// Limits the periodic sweep's load on the disk and on the catalog.
const BATCH_DELAY: Duration = Duration::from_millis(100);
const RETRY_DELAY: Duration = Duration::from_secs(5);
/// Each group is swept whole at least once in this many sweeps.
const ROTATION_SWEEP_COUNT: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum SweepScope {
    AllRecords,
    /// The records that no sweep has found live, and those of the rotation's next groups.
    Changes,
}

struct Sweep<'a> {
    context: &'a NodeContext,
    batch_delay: Duration,
    /// The records that await their verdicts.
    batch: Vec<(SegmentId, LogPosition)>,
    dead: Vec<SegmentId>,
    /// By group, the first record that was not live, or else the end of the listing.
    next_starts: BTreeMap<GroupId, LogPosition>,
    deleted_count: u64,
    /// False once it could not list a group or delete a projection.
    is_complete: bool,
    /// `None` if no erasure awaits the sweep.
    unknown_segments: Option<UnknownSegments>,
}

pub async fn sweep_periodically(context: &NodeContext) -> Infallible {
    let (state, interval) = (&context.checkpointer.state, context.config.sweep_interval);
    if state.lock().last_sweep_end == DEFERRED_SWEEP_TIME {
        context.wakeups.sweep.notify_one();
    }
    loop {
        let last_end = state.lock().last_sweep_end;
        tokio::select! {
            () = wait_until_due(last_end, interval) => {}
            () = context.wakeups.sweep.notified() => {
                context.erasure_sweeps.lock().is_running = true;
                state.lock().last_sweep_end = DEFERRED_SWEEP_TIME;
                context.write_checkpoint().await;
            }
        }
        // While the node was down or cut off, the catalog may have trimmed dead entries.
        let age = state.lock().last_sweep_end.elapsed();
        let scope = match age {
            Ok(age) if age <= interval => SweepScope::Changes,
            _ => SweepScope::AllRecords,
        };
        context.erasure_sweeps.lock().is_running = scope == SweepScope::AllRecords;
        let result = sweep_orphans(context, scope, BATCH_DELAY).await;
        context.erasure_sweeps.lock().is_running = false;
        match result {
            Ok(_) => state.lock().last_sweep_end = SystemTime::now(),
            Err(error) => {
                tracing::warn!(%error, "the orphan sweep failed");
                sleep(RETRY_DELAY).await;
            }
        }
    }
}

/// Deletes the projections in `scope` whose verdict is "dead", and returns their number. It pauses
/// for `batch_delay` after each `QUERY_BATCH_SIZE` projections.
pub async fn sweep_orphans(
    context: &NodeContext,
    scope: SweepScope,
    batch_delay: Duration,
) -> Result<u64, MaintenanceError> {
    let (state, started_at) = (&context.checkpointer.state, SystemTime::now());
    let mut catalog_unix_ms = None;
    if scope == SweepScope::AllRecords {
        let coverage = context
            .view
            .get_catalog()
            .run_query(GetRemovalCoverage {})
            .await;
        catalog_unix_ms = coverage.ok().and_then(|coverage| coverage.catalog_unix_ms);
    }
    let current_cause = context.erasure_sweeps.lock().get_current_cause();
    let erasure_cause = current_cause.filter(|_| scope == SweepScope::AllRecords);
    let mut sweep = Sweep {
        context,
        batch_delay,
        batch: Vec::new(),
        dead: Vec::new(),
        next_starts: BTreeMap::new(),
        deleted_count: 0,
        is_complete: true,
        unknown_segments: erasure_cause.map(|_| UnknownSegments::new()),
    };
    let mut last_whole_group = state.lock().get_sweep_progress().last_whole_group;
    let mut groups = Vec::from_iter(context.maintenance_store.list_groups());
    let first_index = groups.partition_point(|group| *group <= last_whole_group);
    groups.rotate_left(first_index);
    let min_whole_count = groups.len().div_ceil(ROTATION_SWEEP_COUNT);
    let (mut marks, mut listed_count) = (Vec::new(), 0);
    for (index, group) in groups.into_iter().enumerate() {
        // One query costs the catalog little more than none, so the rotation fills at least that.
        let is_rotation_due = index < min_whole_count || listed_count < QUERY_BATCH_SIZE;
        if is_rotation_due {
            last_whole_group = group;
        }
        let mark = prepare_mark(context, group);
        let is_whole = scope == SweepScope::AllRecords || is_rotation_due;
        let start = mark.filter(|_| !is_whole);
        let start = start.map(SweepMark::get_position).unwrap_or_default();
        listed_count += sweep.sweep_group(group, start).await?;
        marks.extend(mark.map(|mark| (group, mark)));
    }
    sweep.check_batch().await?;
    sweep.delete_dead().await?;
    if let Some(cause) = erasure_cause {
        let unknown = sweep.unknown_segments.filter(|_| sweep.is_complete);
        context.erasure_sweeps.lock().record_sweep(cause, unknown);
    }
    let mut state = state.lock();
    let progress = state.get_sweep_progress();
    if scope == SweepScope::AllRecords && sweep.is_complete {
        progress.last_full_sweep_start = Some(started_at);
        progress.last_full_sweep_catalog_ms = catalog_unix_ms;
    }
    progress.last_whole_group = last_whole_group;
    for (group, mark) in marks {
        // A mark that was cleared during the sweep stays so.
        if let Some(current) = progress
            .marks
            .get_mut(&group)
            .filter(|current| **current == mark)
        {
            *current = mark.with_position(sweep.next_starts.remove(&group).unwrap_or_default());
        }
    }
    context.metrics.sweep_passes.inc();
    Ok(sweep.deleted_count)
}

/// Returns the group's mark, which starts anew with each assignment and catalog incarnation. A
/// group that the node does not own has none, because the node does not follow its index.
fn prepare_mark(context: &NodeContext, group: GroupId) -> Option<SweepMark> {
    let (map, id) = (context.view.get_map(), context.id);
    let slot = context.view.get_certified_slot(id.operator).ok();
    let assignment = slot.and_then(|slot| map.get_assignment(group, slot));
    let mut state = context.checkpointer.state.lock();
    let marks = &mut state.get_sweep_progress().marks;
    let previous = marks.remove(&group);
    let epoch = assignment
        .filter(|assignment| assignment.owner == id)?
        .epoch;
    let initial = SweepMark::new(map.version.incarnation, epoch);
    let is_current = |mark: &SweepMark| mark.with_position(LogPosition::default()) == initial;
    let mark = previous.filter(is_current).unwrap_or(initial);
    marks.insert(group, mark);
    Some(mark)
}

impl Sweep<'_> {
    /// Returns the number of listed projections. The last of them may remain in `batch`.
    async fn sweep_group(
        &mut self,
        group: GroupId,
        start: LogPosition,
    ) -> Result<usize, MaintenanceError> {
        let store = &self.context.maintenance_store;
        let listing = match store.list_segments_from(group, start).await {
            Ok(listing) => listing,
            Err(error) => {
                tracing::error!(%group, %error, "the orphan sweep failed to list a group, and skips it");
                self.is_complete = false;
                return Ok(0);
            }
        };
        self.next_starts.insert(group, listing.end);
        for &record in &listing.segments {
            self.batch.push(record);
            if self.batch.len() >= QUERY_BATCH_SIZE {
                self.check_batch().await?;
                sleep(self.batch_delay).await;
            }
            if self.dead.len() >= DELETION_BATCH_SIZE {
                self.delete_dead().await?;
            }
        }
        Ok(listing.segments.len())
    }

    async fn check_batch(&mut self) -> Result<(), MaintenanceError> {
        let (segments, positions): (Vec<_>, Vec<_>) = self.batch.drain(..).unzip();
        let verdicts = self.context.fetch_verdicts(&segments).await?;
        self.context
            .metrics
            .swept_projections
            .inc_by(segments.len() as u64);
        self.dead.extend(select_dead(&verdicts));
        for ((segment, verdict), position) in verdicts.into_iter().zip(positions) {
            if let (Verdict::Unknown, Some(unknown)) = (verdict, &mut self.unknown_segments) {
                unknown.entry(segment.hospital).or_default().insert(segment);
            }
            // That includes a dead one, whose deletion may fail or be refused.
            if !matches!(verdict, Verdict::Live(_)) {
                let start = self.next_starts.entry(segment.group).or_default();
                *start = position.min(*start);
            }
        }
        Ok(())
    }

    async fn delete_dead(&mut self) -> Result<(), MaintenanceError> {
        let dead = std::mem::take(&mut self.dead);
        let deleted_count = delete_confirmed_dead(self.context, &dead, "orphan").await?;
        self.deleted_count += deleted_count;
        if deleted_count < dead.len() as u64 {
            // The collector may have deleted the others since the listing.
            for segment in dead {
                let reader = self
                    .context
                    .maintenance_store
                    .open_projection(segment)
                    .await;
                self.is_complete &= matches!(reader, Err(StoreError::NotFound));
            }
        }
        Ok(())
    }
}
