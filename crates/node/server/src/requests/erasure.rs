//! Gives a hospital the node's part of an erasure receipt.

use super::authorization::deny_request;
use super::{RequestError, report_unavailable};
use crate::collector::{delete_confirmed_dead, select_dead};
use crate::context::NodeContext;
use crate::error::MaintenanceError;
use crate::uncommitted::classify_uploads;
use coravel_protocol::erasure::{
    LostProjections, MAX_ERASED_SEGMENT_COUNT, MAX_LOST_PROJECTION_COUNT, MAX_SWEEP_AGE,
    RemovalCoverage,
};
use coravel_protocol::node::NodeFailure;
use coravel_protocol::query::{GetRemovalCoverage, Verdict};
use coravel_store::StoreError;
use coravel_types::{HospitalId, SegmentId};
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// A request waits this long for a sweep of all records, so a small disk confirms the first one.
const SWEEP_TIMEOUT: Duration = Duration::from_secs(10);
const SWEEP_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The request is no evidence (I13), so this deletes only what the collector would.
pub async fn erase_projections(
    context: &NodeContext,
    mut segments: Vec<SegmentId>,
) -> Result<(), RequestError> {
    let count = segments.len();
    if count > MAX_ERASED_SEGMENT_COUNT {
        let reason =
            format!("segment count must be at most {MAX_ERASED_SEGMENT_COUNT}, got {count}");
        return Err(NodeFailure::InvalidRequest { reason }.into());
    }
    context.wait_for_current_map().await?;
    retain_storable_segments(context, &mut segments);
    for (segment, verdict) in context.fetch_verdicts(&segments).await? {
        if verdict != Verdict::Dead {
            return Err(deny_request(format!("segment {segment} is not dead")).into());
        }
    }
    let store = &context.maintenance_store;
    store.refuse_segments(&segments);
    // The usual case after a grace period needs no settled verdict.
    if store.confirm_erasure(&segments).await?.is_none() {
        return Ok(());
    }
    delete_confirmed_dead(context, &segments, "dead").await?;
    match store.confirm_erasure(&segments).await? {
        None => Ok(()),
        Some(obstacle) => Err(report_unavailable(obstacle).into()),
    }
}

/// Keeps the segments of the groups that the disk has, or that a write in progress can create.
fn retain_storable_segments(context: &NodeContext, segments: &mut Vec<SegmentId>) {
    let (map, stored_groups) = (context.view.get_map(), context.store.list_groups());
    let slot = context.view.get_certified_slot(context.id.operator).ok();
    segments.retain(|segment| {
        let is_source = |slot| {
            map.list_sources(segment.group, slot)
                .any(|node| node == context.id)
        };
        stored_groups.contains(&segment.group) || slot.is_some_and(is_source)
    });
}

/// Returns a page of the projections of `hospital` that the node keeps for salvage.
pub async fn confirm_sweep(
    context: &NodeContext,
    hospital: HospitalId,
    after: Option<SegmentId>,
) -> Result<LostProjections, RequestError> {
    let query = context.view.get_catalog().run_query(GetRemovalCoverage {});
    let coverage = query.await.map_err(MaintenanceError::from)?;
    if coverage.sweep_cause.is_some() && after.is_none() {
        classify_uploads(context, &context.uncommitted.list_segments(hospital)).await?;
    }
    let Some(segments) = find_sweep_result(context, coverage, hospital, after).await else {
        let reason = "it is checking its whole disk for data that was deleted earlier";
        return Err(report_unavailable(reason).into());
    };
    let store = &context.maintenance_store;
    if after.is_none() {
        store.erase_dead_records().await?;
    }
    let is_full = segments.len() == MAX_LOST_PROJECTION_COUNT;
    let mut page = LostProjections {
        projections: Vec::new(),
        next_cursor: segments.last().copied().filter(|_| is_full),
    };
    // No index announces the erasure of a segment whose lease is lost.
    let verdicts = context.fetch_verdicts(&segments).await?;
    erase_projections(context, select_dead(&verdicts)).await?;
    for (segment, _) in verdicts
        .into_iter()
        .filter(|(_, verdict)| *verdict != Verdict::Dead)
    {
        match store.open_projection(segment).await {
            Err(StoreError::NotFound) => {}
            reader => page.projections.push((
                segment,
                reader.ok().map(|reader| reader.get_header().geometry),
            )),
        }
    }
    Ok(page)
}

/// A periodic sweep omits records, so it does not show that the node has missed no dead entry. The
/// node's own clock may have stood still while it was down, so the catalog's time must agree.
fn has_recent_full_sweep(context: &NodeContext, catalog_unix_ms: Option<u64>) -> bool {
    let mut state = context.checkpointer.state.lock();
    let progress = state.get_sweep_progress();
    let age = progress
        .last_full_sweep_start
        .and_then(|start| start.elapsed().ok());
    let catalog_age = catalog_unix_ms.map_or(age, |now_ms| {
        let age_ms = now_ms.saturating_sub(progress.last_full_sweep_catalog_ms?);
        Some(Duration::from_millis(age_ms))
    });
    [age, catalog_age]
        .iter()
        .all(|age| age.is_some_and(|age| age <= MAX_SWEEP_AGE))
}

/// Starts a sweep of all records unless the last one is recent and follows the sweep cause. Returns `None`
/// until that has ended.
async fn find_sweep_result(
    context: &NodeContext,
    coverage: RemovalCoverage,
    hospital: HospitalId,
    after: Option<SegmentId>,
) -> Option<Vec<SegmentId>> {
    let (cause, catalog_unix_ms) = (coverage.sweep_cause, coverage.catalog_unix_ms);
    let is_overdue = !has_recent_full_sweep(context, catalog_unix_ms);
    let list_segments = || {
        cause.map_or(Some(Vec::new()), |cause| {
            let sweeps = context.erasure_sweeps.lock();
            sweeps.list_unknown_segments(cause, hospital, after)
        })
    };
    {
        let mut sweeps = context.erasure_sweeps.lock();
        if sweeps.request_sweep(cause) || (is_overdue && !sweeps.is_running) {
            context.wakeups.sweep.notify_one();
        }
    }
    list_segments()?;
    let wait_for_sweep = async {
        while !has_recent_full_sweep(context, catalog_unix_ms) {
            sleep(SWEEP_POLL_INTERVAL).await;
        }
    };
    timeout(SWEEP_TIMEOUT, wait_for_sweep).await.ok()?;
    // That sweep has replaced the list.
    list_segments()
}
