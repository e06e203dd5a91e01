//! The I/O of reconciliation: follows the map and the index, and runs the planner's repairs.

use crate::collector::queue_deletions;
use crate::context::{NodeContext, QUERY_BATCH_SIZE};
use crate::error::MaintenanceError;
use crate::missing_projections::{add_damaged_segment, find_missing, start_repair, stat_missing};
use crate::planner::{GroupRole, Listing, ListingScope, Planner, RepairFailure};
use crate::repair_deadline::update_deadline_rate;
use crate::scrub::reverify_unrecoverable_segments;
use crate::settlement::wait_for_settled_assignment;
use coravel_protocol::command::CatalogPosition;
use coravel_protocol::gaps::CopyState;
use coravel_protocol::query::{
    GetVerdicts, GroupChanges, GroupPage, IndexEntry, ListGroupChanges, LiveSegment, Verdict,
};
use coravel_repair::RepairHost;
use coravel_repair::scheduler::RepairOutcome;
use coravel_runtime::Backoff;
use coravel_store::{Presence, StoreError};
use coravel_types::{ClusterMap, CommitIndex, GroupId, SegmentId, Slot, WorkClass};
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout_at};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// While the window is full, a page that only extends the record waits this long after any listing.
/// Its segments are listed twice, which would slow repairs that keep up with the listings.
const LOOKAHEAD_DELAY: Duration = Duration::from_millis(50);
/// Between passes over the deferred segments.
const PASS_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(10));
const VERDICT_INTERVAL: Duration = Duration::from_secs(1);
/// Failures within this time share one query.
const VERDICT_BATCH_DELAY: Duration = Duration::from_millis(20);

/// Limits the queries about absent projections. It also lets an audit reach the catalog while the
/// node's watermark still covers the segment, so that the finding counts.
const ABSENCE_CHECK_DELAY: Duration = Duration::from_secs(2);

/// Returns only if the disk belongs to another slot.
pub async fn run_reconciler(context: &Arc<NodeContext>) -> StoreError {
    tokio::select! {
        error = watch_map(context) => error,
        never = run_repairs(context) => match never {},
        never = update_deadline_rate(context) => match never {},
        never = follow_index(context) => match never {},
        never = cancel_obsolete_repairs(context) => match never {},
        never = handle_damage(context) => match never {},
        never = handle_absences(context) => match never {},
        never = retry_deferred_segments(context) => match never {},
        never = reverify_unrecoverable_segments(context) => match never {},
    }
}

async fn run_repairs(context: &Arc<NodeContext>) -> Infallible {
    crate::registration::wait_until_host_is_accepted(context).await;
    context.repairer.run_repairs(context.clone()).await
}

async fn watch_map(context: &NodeContext) -> StoreError {
    let mut maps = context.view.subscribe_map();
    loop {
        let map = maps.borrow_and_update().clone();
        let slot = context.view.get_certified_slot(context.id.operator).ok();
        apply_map(context, &map, slot);
        let revocations = context.view.get_endpoint().get_permanent_revocations();
        let level = map.membership.feature_level;
        let is_new_level = context.safety_record.record_feature_level(level);
        if is_new_level {
            tracing::info!("the cluster has reached feature level {level}");
        }
        if context.safety_record.add_revocations(&revocations) || is_new_level {
            context.wakeups.checkpoint.notify_one();
        }
        drop(map);
        if let Some(slot) = slot {
            match context.store.bind_slot(slot).await {
                Ok(()) => {}
                Err(error @ StoreError::WrongSlot { .. }) => return error,
                // The first write tries again.
                Err(error) => tracing::warn!(%error, %slot, "cannot record the slot"),
            }
        }
        // The sender lives as long as `context.view`.
        drop(maps.changed().await);
    }
}

/// A linearizable read went backwards, so the catalog has lost commits, which takes two old disks.
/// It will reuse their indexes, and declare their segments dead when their leases close.
fn handle_rollback(context: &NodeContext, incarnation: coravel_types::CatalogIncarnation) {
    tracing::error!(
        %incarnation,
        "the catalog has lost commits; deleting nothing until it is restored from a backup"
    );
    context.update_planner(|planner| planner.discard_commits(coravel_types::CommitIndex(0)));
    context
        .safety_record
        .set_rolled_back_incarnation(incarnation);
    context.wakeups.checkpoint.notify_one();
}

fn apply_map(context: &NodeContext, map: &ClusterMap, slot: Option<Slot>) {
    let roles = map.list_groups().filter_map(|(group, assignments)| {
        let (slot, assignment) = slot.map(|slot| (slot, assignments[slot.to_index()]))?;
        let role = GroupRole {
            epoch: assignment.epoch,
            is_owner: assignment.owner == context.id,
        };
        let is_source = role.is_owner || map.get_previous_owners(group, slot).contains(&context.id);
        is_source.then_some((group, role))
    });
    let roles = roles.collect();
    context.update_planner(|planner| {
        let saved = context.checkpointer.state.lock();
        planner.apply_map(map.version, slot, &roles, |group, epoch| {
            saved.get_watermark(map.version.incarnation, group, epoch)
        });
    });
}

/// Once per `POLL_INTERVAL`, lists every group and one page of failed gaps. In between, fills the
/// window, and extends the records that are behind.
async fn follow_index(context: &Arc<NodeContext>) -> Infallible {
    let [mut next_poll, mut next_retry, mut next_lookahead] = [Instant::now(); 3];
    let mut is_failing = false;
    loop {
        let now = Instant::now();
        let has_capacity = context.planner.lock().has_capacity();
        let may_look_ahead = has_capacity || now >= next_lookahead;
        let scopes = [
            (ListingScope::AllGroups, now >= next_poll),
            (ListingScope::FailedGaps, now >= next_retry),
            (ListingScope::DueGaps, true),
            (ListingScope::GroupsBehind, may_look_ahead),
        ];
        let is_disk_slow = context.store.is_disk_slow();
        let planned = context.update_planner(|planner| {
            planner.set_disk_slow(is_disk_slow);
            let mut scopes = scopes.into_iter().filter(|&(_, is_due)| is_due);
            scopes.find_map(|(scope, _)| Some((scope, planner.plan_listing(scope)?)))
        });
        let Some((scope, listing)) = planned else {
            let wakeup = context.wakeups.listing.notified();
            if !may_look_ahead {
                drop(timeout_at(next_lookahead, wakeup).await);
            } else if now < next_poll {
                drop(timeout_at(next_poll, wakeup).await);
            } else {
                wakeup.await;
            }
            continue;
        };
        match run_listing(context, &listing).await {
            Ok(()) => is_failing = false,
            Err(error) => {
                context.update_planner(Planner::cancel_listing);
                if !std::mem::replace(&mut is_failing, true) {
                    tracing::warn!(%error, "cannot reconcile; retrying");
                }
                sleep(RETRY_DELAY).await;
            }
        }
        match scope {
            ListingScope::AllGroups => next_poll = Instant::now() + POLL_INTERVAL,
            ListingScope::FailedGaps => next_retry = Instant::now() + POLL_INTERVAL,
            ListingScope::GroupsBehind | ListingScope::DueGaps => {}
        }
        next_lookahead = Instant::now() + LOOKAHEAD_DELAY;
    }
}

/// Like `fetch_changes`, but continues each page that ends inside its first commit.
async fn fetch_whole_commits(
    context: &NodeContext,
    query: &ListGroupChanges,
) -> Result<GroupChanges, MaintenanceError> {
    let mut changes = fetch_changes(context, query.clone()).await?;
    let starts = BTreeMap::from_iter(query.cursors.iter().copied());
    loop {
        let is_partial = |page: &&mut GroupPage| {
            let end = page.next_cursor;
            let start = starts.get(&page.group).filter(|_| end.partial.is_some());
            start.is_some_and(|start| end.complete_through <= start.complete_through)
        };
        let pages = changes.pages.iter_mut().filter(is_partial);
        let mut pages = BTreeMap::from_iter(pages.map(|page| (page.group, page)));
        if pages.is_empty() {
            return Ok(changes);
        }
        let continuation = ListGroupChanges {
            cursors: pages
                .values()
                .map(|page| (page.group, page.next_cursor))
                .collect(),
            ..*query
        };
        for mut next in fetch_changes(context, continuation).await?.pages {
            if let Some(page) = pages.remove(&next.group) {
                page.entries.append(&mut next.entries);
                (page.next_cursor, page.is_truncated) = (next.next_cursor, next.is_truncated);
            }
        }
        if !pages.is_empty() {
            return Err(MaintenanceError::StaleMap);
        }
    }
}

/// Asks two replicas for the entries, so that one's wrong row moves no watermark past a segment.
async fn fetch_changes(
    context: &NodeContext,
    query: ListGroupChanges,
) -> Result<GroupChanges, MaintenanceError> {
    let catalog = context.view.get_catalog();
    let responses = catalog.run_query_twice_if(query, |changes| !changes.pages.is_empty());
    let (mut changes, second) = responses.await?;
    let Some(second) = second else {
        return Ok(changes);
    };
    if second.position.incarnation != changes.position.incarnation {
        return Err(MaintenanceError::StaleMap);
    }
    let mut others: BTreeMap<_, _> = second
        .pages
        .into_iter()
        .map(|page| (page.group, page))
        .collect();
    for page in &mut changes.pages {
        if let Some(other) = others.remove(&page.group) {
            merge_pages(page, other);
        }
    }
    Ok(changes)
}

/// Makes `page` end where the shorter of the two does, with the live segments of both up to there.
fn merge_pages(page: &mut GroupPage, mut other: GroupPage) {
    if other.is_truncated && other.next_cursor.complete_through < page.next_cursor.complete_through
    {
        std::mem::swap(page, &mut other);
    }
    let get_live = |entry: &IndexEntry| match *entry {
        IndexEntry::Live(segment) => Some(segment),
        IndexEntry::Dead(_) => None,
    };
    let listed: HashSet<_> = page
        .entries
        .iter()
        .filter_map(get_live)
        .map(|segment| segment.descriptor.id)
        .collect();
    let cursor = page.next_cursor;
    let last_index = cursor
        .partial
        .map_or(cursor.complete_through, |(index, _)| index);
    let omitted = other.entries.iter().filter_map(get_live).filter(|segment| {
        segment.committed_at <= last_index && !listed.contains(&segment.descriptor.id)
    });
    page.entries.extend(omitted.map(IndexEntry::Live));
}

async fn run_listing(
    context: &Arc<NodeContext>,
    listing: &Listing,
) -> Result<(), MaintenanceError> {
    let changes = fetch_whole_commits(context, &listing.query).await?;
    if changes.position.incarnation != listing.query.incarnation {
        return Err(MaintenanceError::StaleMap);
    }
    let CatalogPosition { incarnation, index } = changes.position;
    context
        .checkpointer
        .state
        .lock()
        .record_seen_index(incarnation, index);
    let mut cursors = listing.query.cursors.iter();
    if cursors.any(|(_, cursor)| cursor.complete_through > changes.position.index) {
        handle_rollback(context, incarnation);
        return Err(MaintenanceError::CatalogRolledBack);
    }
    let (mut live, mut dead) = (Vec::new(), Vec::new());
    for page in &changes.pages {
        context.release_fence.wait_for_deletion(page.group).await;
        for entry in &page.entries {
            match *entry {
                IndexEntry::Live(segment) => live.push(segment),
                IndexEntry::Dead(segment) => dead.push(segment),
            }
        }
    }
    context.metrics.listed_segments.inc_by(live.len() as u64);
    context
        .uncommitted
        .remove_segments(live.iter().map(|segment| segment.descriptor.id));
    let missing = stat_missing(&context.store, listing.slot, live).await?;
    let missing = missing
        .map(|(segment, copy)| (segment.descriptor.id, copy))
        .collect();
    context.update_planner(|planner| {
        planner.apply_listing(listing, &changes, missing, |segment| {
            start_repair(context, segment)
        });
        dead.retain(|segment| planner.get_watermark(segment.group).is_some());
        // Under the planner's lock, so that a checkpoint with the new watermarks sees them.
        queue_deletions(context, &dead);
    });
    Ok(())
}

impl RepairHost for NodeContext {
    async fn find_missing(
        &self,
        slot: Slot,
        segments: Vec<LiveSegment>,
        class: WorkClass,
    ) -> Result<Vec<LiveSegment>, StoreError> {
        if let Some(first) = segments.first() {
            let group = first.descriptor.id.group;
            let settlement = wait_for_settled_assignment(self, group, slot).await;
            settlement.map_err(|error| StoreError::Io(std::io::Error::other(error)))?;
            self.release_fence.wait_for_deletion(group).await;
        }
        find_missing(&self.store.with_class(class), slot, segments).await
    }

    fn has_space(&self, slot: Slot, segments: &[LiveSegment]) -> bool {
        let headers = segments
            .iter()
            .map(|segment| segment.descriptor.to_header(slot));
        self.store
            .check_record_space(&Vec::from_iter(headers))
            .is_ok()
    }

    fn set_urgent_groups(&self, groups: BTreeSet<GroupId>) {
        self.update_planner(|planner| planner.set_urgent_groups(groups));
    }

    fn is_disk_slow(&self) -> bool {
        self.store.is_disk_slow()
    }

    fn reset_failures(&self, group: GroupId) {
        self.update_planner(|planner| planner.reset_failures(group));
    }

    fn record_outcome(&self, segment: SegmentId, outcome: RepairOutcome) {
        self.update_planner(|planner| match outcome {
            RepairOutcome::Stored => planner.remove_pending(segment),
            RepairOutcome::Unrecoverable {
                has_source_failure,
                is_undecided,
            } => {
                if has_source_failure {
                    planner.set_undecided(segment, is_undecided);
                }
                planner.record_failure(segment, RepairFailure::Unrecoverable, has_source_failure)
            }
            RepairOutcome::Failed => planner.record_failure(segment, RepairFailure::Other, false),
        });
    }
}

/// Like `fetch_verdicts`, but a segment is live if either of two replicas says so. One replica's
/// wrong row must not end a repair (I16).
async fn fetch_repair_verdicts(
    context: &NodeContext,
    segments: &[SegmentId],
) -> Result<Vec<(SegmentId, Verdict)>, MaintenanceError> {
    let verdicts = context.fetch_verdicts(segments).await?.into_iter();
    let (mut live, mut others): (Vec<_>, Vec<_>) =
        verdicts.partition(|(_, verdict)| matches!(verdict, Verdict::Live(_)));
    for batch in others.chunks_mut(QUERY_BATCH_SIZE) {
        let segments = batch.iter().map(|(segment, _)| *segment).collect();
        let query = context
            .view
            .get_catalog()
            .run_query_twice(GetVerdicts { segments });
        for response in query.await? {
            for ((segment, verdict), other) in batch.iter_mut().zip(response) {
                if matches!(other, Verdict::Live(live) if live.descriptor.id == *segment) {
                    *verdict = other;
                }
            }
        }
    }
    live.append(&mut others);
    Ok(live)
}

/// Asks for the verdicts of failed and of long-pending segments, and cancels those not live.
async fn cancel_obsolete_repairs(context: &NodeContext) -> Infallible {
    let mut next_round = Instant::now();
    loop {
        let wakeup = context.wakeups.verdicts.notified();
        let has_pending = context.planner.lock().has_pending();
        if has_pending {
            drop(timeout_at(next_round, wakeup).await)
        } else {
            wakeup.await
        }
        sleep(VERDICT_BATCH_DELAY).await;
        let mut segments = context.update_planner(Planner::take_newly_parked);
        if Instant::now() >= next_round {
            next_round = Instant::now() + VERDICT_INTERVAL;
            segments.extend(context.update_planner(Planner::plan_verdict_round));
        }
        let incarnation = context.planner.lock().get_map_version().incarnation;
        match fetch_repair_verdicts(context, &segments).await {
            Ok(verdicts) => context.update_planner(|planner| {
                if planner.get_map_version().incarnation != incarnation {
                    return;
                }
                for (segment, verdict) in verdicts {
                    match verdict {
                        Verdict::Live(_) => {}
                        Verdict::Retained | Verdict::Dead => planner.remove_pending(segment),
                        // A discarded part from before a restore, or another incarnation's verdict.
                        Verdict::Unknown => planner.relist_segment(segment),
                    }
                }
            }),
            Err(error) => tracing::debug!(%error, "cannot check the pending segments"),
        }
    }
}

/// Lowers the watermarks for the damage that the store reports, and schedules its repair.
async fn handle_damage(context: &Arc<NodeContext>) -> Infallible {
    loop {
        context.store.wait_for_damage().await;
        let mut reports = context.store.take_damage_reports();
        // The verdicts can take seconds, and a restart meanwhile must not forget the damage.
        *context.checkpointer.damaged_groups.lock() = reports.list_groups();
        context.wakeups.checkpoint.notify_one();
        let segments: Vec<SegmentId> = reports.segments.into_iter().collect();
        match fetch_repair_verdicts(context, &segments).await {
            Ok(verdicts) => {
                for (_, verdict) in verdicts {
                    if let Verdict::Live(segment) = verdict {
                        add_damaged_segment(context, segment, CopyState::Suspect);
                    }
                }
            }
            // Without the commit indexes, no part of these groups is known to be complete.
            Err(_) => reports
                .groups
                .extend(segments.iter().map(|segment| segment.group)),
        }
        for group in reports.groups {
            context.update_planner(|planner| {
                planner.rewind_group(group);
                // The planner has no groups before the first map.
                context.checkpointer.clear_watermark(group);
            });
        }
        context.checkpointer.damaged_groups.lock().clear();
        context.wakeups.checkpoint.notify_one();
        sleep(VERDICT_BATCH_DELAY).await;
    }
}

/// Repairs the projections that were missing when a gateway or a helper's caller requested them.
async fn handle_absences(context: &Arc<NodeContext>) -> Infallible {
    loop {
        let segments = Vec::from_iter(context.store.take_absent_segments().await);
        sleep(ABSENCE_CHECK_DELAY).await;
        if let Err(error) = repair_covered_segments(context, segments).await {
            tracing::debug!(%error, "cannot check the absent projections");
        }
    }
}

/// A zeroed record is reported as damage. Other segments above the watermark are left to the
/// listing of the index.
async fn repair_covered_segments(
    context: &Arc<NodeContext>,
    mut segments: Vec<SegmentId>,
) -> Result<(), MaintenanceError> {
    let get_watermark = |segment: SegmentId| {
        let watermark = context.planner.lock().get_watermark(segment.group);
        watermark.unwrap_or_default()
    };
    let Some(slot) = context.store.get_slot() else {
        return Ok(());
    };
    let presences = context.store.stat_segments(segments.clone()).await?;
    for (segment, presence) in std::mem::take(&mut segments).into_iter().zip(presences) {
        match presence {
            Presence::Damaged => context.store.report_damage(segment),
            Presence::Absent | Presence::Stored => segments.push(segment),
        }
    }
    segments.retain(|&segment| get_watermark(segment) > CommitIndex(0));
    let verdicts = context.fetch_verdicts(&segments).await?.into_iter();
    let covered = verdicts.filter_map(|(segment, verdict)| match verdict {
        Verdict::Live(live) if live.committed_at <= get_watermark(segment) => Some(live),
        _ => None,
    });
    for (segment, copy) in stat_missing(&context.store, slot, covered.collect()).await? {
        add_damaged_segment(context, segment, copy);
    }
    Ok(())
}

async fn retry_deferred_segments(context: &NodeContext) -> Infallible {
    loop {
        context.wakeups.deferral.notified().await;
        let mut pass_index = 0;
        loop {
            PASS_BACKOFF.wait_before_retry(&mut pass_index).await;
            if !context.update_planner(Planner::retry_deferred) {
                break;
            }
        }
    }
}
