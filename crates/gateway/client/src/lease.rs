//! Upload leases: opened ahead of need, renewed, rotated, and closed when no write uses them.

use crate::{ClientError, Result};
use coravel_protocol::command::{Command, MAX_ABANDONED_SEGMENT_COUNT, Refusal, RequestId};
use coravel_protocol::query::{GetPosition, GetRemovalCoverage};
use coravel_rpc::{CatalogError, ClusterView, Urgency};
use coravel_types::{CatalogIncarnation, CommitIndex, GroupId, HospitalId, LeaseId, SegmentId};
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

const RENEWAL_INTERVAL: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// Abandoned segments that the catalog was not told of are collected only after their lease closes.
const MAX_LEASE_AGE: Duration = Duration::from_secs(300);
/// The catalog trims no tombstone that is younger than its oldest open lease.
const MAX_UNUSED_LEASE_AGE: Duration = Duration::from_hours(1);
/// The catalog keeps each request's outcome until its lease closes.
const MAX_REQUEST_COUNT: u64 = 20_000;
/// Further abandoned segments are freed when their lease closes.
const MAX_QUEUED_SEGMENT_COUNT: usize = 65_536;
const ACQUISITION_TIMEOUT: Duration = Duration::from_secs(5);
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

/// Issues segment IDs and request IDs. It stays open while any write holds a reference.
pub(crate) struct Lease {
    id: LeaseId,
    hospital: HospitalId,
    incarnation: CatalogIncarnation,
    opened_at: Instant,
    segment_count: AtomicU32,
    request_count: AtomicU64,
    is_invalid: AtomicBool,
    /// While it is open, the catalog cannot tell its lost writes from its running ones.
    precedes_rollback: AtomicBool,
    /// Stored segments that no write will commit, until the catalog has declared them dead.
    abandoned_segments: Mutex<Vec<(GroupId, u32)>>,
}

impl Lease {
    fn new(hospital: HospitalId, incarnation: CatalogIncarnation) -> Self {
        Self {
            id: LeaseId(rand::random()),
            hospital,
            incarnation,
            opened_at: Instant::now(),
            segment_count: AtomicU32::new(0),
            request_count: AtomicU64::new(0),
            is_invalid: AtomicBool::new(false),
            precedes_rollback: AtomicBool::new(false),
            abandoned_segments: Mutex::default(),
        }
    }

    pub fn get_id(&self) -> LeaseId {
        self.id
    }

    pub fn allocate_segment_id(&self, group: GroupId) -> SegmentId {
        // Rotation keeps the counter far below its limit. Wrapping would violate I3.
        let counter = self
            .segment_count
            .fetch_update(Relaxed, Relaxed, |count| count.checked_add(1));
        let counter = counter.expect("a lease issues fewer than 2^32 segment IDs");
        self.build_segment_id(group, counter)
    }

    fn build_segment_id(&self, group: GroupId, counter: u32) -> SegmentId {
        SegmentId {
            group,
            shard: 0,
            hospital: self.hospital,
            lease: self.id,
            counter,
        }
    }

    pub fn allocate_request_id(&self) -> RequestId {
        RequestId {
            lease: self.id,
            sequence: self.request_count.fetch_add(1, Relaxed),
        }
    }

    pub fn is_valid(&self) -> bool {
        !self.is_invalid.load(Relaxed)
    }

    fn build_opening(&self) -> Command {
        Command::RenewLease {
            lease: self.id,
            incarnation: self.incarnation,
        }
    }

    fn needs_rotation(&self) -> bool {
        let request_count = self.request_count.load(Relaxed);
        let is_used = request_count > 0 || self.segment_count.load(Relaxed) > 0;
        let max_age = if is_used {
            MAX_LEASE_AGE
        } else {
            MAX_UNUSED_LEASE_AGE
        };
        request_count >= MAX_REQUEST_COUNT
            || self.opened_at.elapsed() >= max_age
            || self.precedes_rollback.load(Relaxed)
    }
}

/// One write's use of a lease. Dropping it abandons the segments that the write has not committed.
/// That is safe after an unknown outcome too, because the catalog skips a committed segment.
pub(crate) struct WriteLease {
    lease: Arc<Lease>,
    uncommitted_segments: Mutex<BTreeSet<(GroupId, u32)>>,
}

impl WriteLease {
    pub fn new(lease: Arc<Lease>) -> Arc<Self> {
        Arc::new(Self {
            lease,
            uncommitted_segments: Mutex::default(),
        })
    }

    /// Must precede the message that lets a node store `segment`.
    pub fn record_stored_segment(&self, segment: SegmentId) {
        let mut uncommitted = self.uncommitted_segments.lock();
        uncommitted.insert((segment.group, segment.counter));
    }

    pub fn record_commit(&self, segments: impl Iterator<Item = SegmentId>) {
        let mut uncommitted = self.uncommitted_segments.lock();
        for segment in segments {
            uncommitted.remove(&(segment.group, segment.counter));
        }
    }
}

impl Deref for WriteLease {
    type Target = Lease;

    fn deref(&self) -> &Lease {
        &self.lease
    }
}

impl Drop for WriteLease {
    fn drop(&mut self) {
        let segments = std::mem::take(self.uncommitted_segments.get_mut());
        let mut queue = self.lease.abandoned_segments.lock();
        let free_count = MAX_QUEUED_SEGMENT_COUNT - queue.len();
        queue.extend(segments.into_iter().take(free_count));
    }
}

pub(crate) struct LeaseManager {
    view: ClusterView,
    hospital: HospitalId,
    current: watch::Sender<Option<Arc<Lease>>>,
    /// Wakes `maintain_leases` before the next renewal is due.
    maintenance_wakeup: Notify,
    /// Set by the first write, so that a client that only reads opens no lease.
    first_use: CancellationToken,
}

impl LeaseManager {
    pub fn new(view: ClusterView, hospital: HospitalId) -> Self {
        Self {
            view,
            hospital,
            current: watch::Sender::new(None),
            maintenance_wakeup: Notify::new(),
            first_use: CancellationToken::new(),
        }
    }

    /// Returns the open lease for new writes.
    pub async fn acquire_lease(&self) -> Result<Arc<Lease>> {
        if let Some(lease) = self
            .current
            .borrow()
            .as_ref()
            .filter(|lease| lease.is_valid())
        {
            return Ok(lease.clone());
        }
        self.first_use.cancel();
        let mut receiver = self.current.subscribe();
        let arrival =
            receiver.wait_for(|lease| lease.as_ref().is_some_and(|lease| lease.is_valid()));
        let lease = coravel_runtime::run_with_timeout(ACQUISITION_TIMEOUT, arrival)
            .await
            .and_then(Result::ok);
        lease
            .and_then(|lease| lease.clone())
            .ok_or_else(|| ClientError::CatalogUnavailable {
                reason: format!("no upload lease opened within {ACQUISITION_TIMEOUT:?}"),
            })
    }

    /// Records that the catalog no longer accepts `lease`, and starts to open another.
    pub fn invalidate_lease(&self, lease: &Lease) {
        if !lease.is_invalid.swap(true, Relaxed) {
            self.maintenance_wakeup.notify_one();
        }
    }

    /// Maintains the leases until `shutdown`, then closes them.
    pub async fn maintain_leases(&self, shutdown: CancellationToken) {
        let (mut leases, mut rollback_index) = (Vec::new(), None);
        let maintenance = async {
            self.first_use.cancelled().await;
            loop {
                let delay = match self.update_leases(&mut leases).await {
                    Ok(()) if self.detect_rollback(&leases, &mut rollback_index).await => {
                        RETRY_DELAY
                    }
                    Ok(()) => RENEWAL_INTERVAL,
                    Err(error) => {
                        tracing::warn!(%error, "cannot open or renew an upload lease");
                        RETRY_DELAY
                    }
                };
                tokio::select! {
                    () = sleep(delay) => {}
                    () = self.maintenance_wakeup.notified() => {}
                }
            }
        };
        shutdown.run_until_cancelled(maintenance).await;
        self.current.send_replace(None);
        let closures =
            futures::future::join_all(leases.iter().map(|lease| self.close_lease(lease)));
        // The catalog closes a lease by itself when its renewals stop.
        let _ = timeout(CLOSE_TIMEOUT, closures).await;
    }

    /// Returns whether the catalog has a report of a rollback other than `known_index`, which a lease of
    /// the hospital precedes. It then makes `leases` due for rotation, because erasures wait for that.
    async fn detect_rollback(
        &self,
        leases: &[Arc<Lease>],
        known_index: &mut Option<CommitIndex>,
    ) -> bool {
        let query = self.view.get_catalog().run_query(GetRemovalCoverage {});
        let Ok(Ok(coverage)) = timeout(RETRY_DELAY, query).await else {
            return false;
        };
        let index = coverage.sweep_cause.and_then(|cause| cause.rollback_index);
        let is_new = std::mem::replace(known_index, index) != index && coverage.has_rollback_leases;
        for lease in leases {
            lease.precedes_rollback.fetch_or(is_new, Relaxed);
        }
        is_new
    }

    async fn update_leases(&self, leases: &mut Vec<Arc<Lease>>) -> Result<(), CatalogError> {
        let catalog = self.view.get_catalog();
        let position = catalog.run_query(GetPosition {}).await?.position;
        let incarnation = position.incarnation;
        for lease in leases
            .iter()
            .filter(|lease| lease.incarnation != incarnation)
        {
            lease.is_invalid.store(true, Relaxed);
        }
        leases.retain(|lease| lease.incarnation == incarnation);
        for index in (0..leases.len()).rev() {
            // `leases` holds one reference; `current` and running writes hold the others. Closing
            // an expired lease ends the retention of its segments.
            if Arc::strong_count(&leases[index]) == 1 {
                self.close_lease(&leases[index]).await?;
                leases.remove(index);
            } else if leases[index].is_valid() {
                self.renew_lease(&leases[index]).await?;
            }
        }
        let is_usable = |lease: &Arc<Lease>| lease.is_valid() && !lease.needs_rotation();
        if !self.current.borrow().as_ref().is_some_and(is_usable) {
            if leases.is_empty() {
                catalog.settle_registration().await?;
            }
            let lease = Arc::new(Lease::new(self.hospital, incarnation));
            self.run_lease_command(&lease, lease.build_opening())
                .await?;
            leases.push(lease.clone());
            self.settle_opening(&lease).await?;
            self.current.send_replace(Some(lease));
        }
        for lease in leases.iter() {
            // A full catalog refuses the command, and must not shorten the renewal interval.
            if let Err(error) = self.report_abandoned_segments(lease).await {
                tracing::debug!(%error, "cannot report abandoned segments");
            }
        }
        Ok(())
    }

    /// Invalidates a new `lease` if the catalog has lost its opening.
    async fn settle_opening(&self, lease: &Lease) -> Result<(), CatalogError> {
        // Writes continue under a lease that is only due for rotation.
        let urgency = match &*self.current.borrow() {
            Some(current) if current.is_valid() => Urgency::Background,
            _ => Urgency::Immediate,
        };
        let segment = lease.build_segment_id(GroupId(0), 0);
        if !self
            .view
            .get_catalog()
            .settle_lease(segment, urgency)
            .await?
        {
            self.invalidate_lease(lease);
        }
        Ok(())
    }

    /// Sends one command, so that no backlog delays a renewal. For an expired lease, even an empty
    /// one retains the segments of running writes. A renewal could open it in a rolled-back catalog.
    async fn report_abandoned_segments(&self, lease: &Lease) -> Result<(), CatalogError> {
        let segments: Vec<_> = lease
            .abandoned_segments
            .lock()
            .iter()
            .copied()
            .take(MAX_ABANDONED_SEGMENT_COUNT)
            .collect();
        let count = segments.len();
        if count > 0 || !lease.is_valid() {
            let command = Command::AbandonSegments {
                lease: lease.id,
                segments,
            };
            self.run_lease_command(lease, command).await?;
            lease.abandoned_segments.lock().drain(..count);
        }
        Ok(())
    }

    pub async fn renew_lease(&self, lease: &Lease) -> Result<(), CatalogError> {
        let mut command = Command::RenewOpenLease { lease: lease.id };
        if self.view.get_map().membership.feature_level < command.get_feature_level() {
            command = lease.build_opening();
        }
        self.run_lease_command(lease, command).await
    }

    async fn close_lease(&self, lease: &Lease) -> Result<(), CatalogError> {
        self.run_lease_command(lease, Command::CloseLease { lease: lease.id })
            .await?;
        lease.is_invalid.store(true, Relaxed);
        Ok(())
    }

    async fn run_lease_command(&self, lease: &Lease, command: Command) -> Result<(), CatalogError> {
        match self.view.get_catalog().run_command(command).await {
            Err(CatalogError::Refused(Refusal::LeaseClosed | Refusal::WrongIncarnation)) => {
                self.invalidate_lease(lease);
                Ok(())
            }
            result => result,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::advance;

    #[tokio::test(start_paused = true)]
    async fn every_lease_is_rotated_in_bounded_time() {
        let [busy, used, unused] =
            [(); 3].map(|()| Lease::new(HospitalId(1), CatalogIncarnation(1)));
        let list_due_rotations = || [&busy, &used, &unused].map(Lease::needs_rotation);
        for _ in 0..MAX_REQUEST_COUNT {
            busy.allocate_request_id();
        }
        used.allocate_segment_id(GroupId(0));
        assert_eq!(list_due_rotations(), [true, false, false]);
        advance(MAX_LEASE_AGE).await;
        assert_eq!(list_due_rotations(), [true, true, false]);
        advance(MAX_UNUSED_LEASE_AGE).await;
        assert_eq!(list_due_rotations(), [true; 3]);
    }

    #[test]
    fn write_abandons_only_its_uncommitted_segments_and_rotates_no_lease() {
        let lease = Arc::new(Lease::new(HospitalId(1), CatalogIncarnation(1)));
        let write = WriteLease::new(lease.clone());
        let [retried, committed] = [3, 4].map(|group| lease.allocate_segment_id(GroupId(group)));
        write.record_stored_segment(retried);
        write.record_stored_segment(committed);
        write.record_commit([committed].into_iter());
        assert_eq!(*lease.abandoned_segments.lock(), []);
        drop(write);
        assert_eq!(*lease.abandoned_segments.lock(), [(GroupId(3), 0)]);
        assert!(!lease.needs_rotation());
    }
}
