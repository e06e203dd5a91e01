//! The last mutations that the catalog has acknowledged to a gateway. No other process may know of
//! them, so only these positions reveal that a restore or a rollback has lost its last second.

use coravel_protocol::catalog::MAX_POSITION_COUNT;
use coravel_protocol::history::BranchPosition;
use coravel_runtime::{UnsyncedRecord, run_blocking};
use coravel_types::tagged::{decode_value, encode_value};
use coravel_types::{CatalogIncarnation, CommitIndex};
use parking_lot::Mutex;
use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

/// After a slower write of the record, no mutation waits until that write ends.
const WRITE_TIMEOUT: Duration = Duration::from_millis(100);
/// Likewise for its fsync.
const SYNC_TIMEOUT: Duration = Duration::from_secs(1);
const OPEN_RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Default)]
struct PositionList {
    /// The greatest position of each branch, oldest first.
    positions: Vec<BranchPosition>,
    version: u64,
}

impl PositionList {
    fn add_position(&mut self, position: BranchPosition) {
        let get_key = |position: &BranchPosition| (position.incarnation, position.branch);
        let positions = &mut self.positions;
        match positions
            .iter_mut()
            .find(|known| get_key(known) == get_key(&position))
        {
            Some(known) => known.index = known.index.max(position.index),
            None => positions.push(position),
        }
        positions.drain(..positions.len().saturating_sub(MAX_POSITION_COUNT));
        self.version += 1;
    }
}

#[derive(Default)]
pub struct Acknowledgements {
    list: watch::Sender<PositionList>,
    /// The `version` that the record has. `None` if there is no record, or its write is stalled.
    written_version: watch::Sender<Option<u64>>,
    /// The `version` that is durable. `None` if there is no record, or its fsync is stalled.
    synced_version: watch::Sender<Option<u64>>,
    has_record: AtomicBool,
    /// The record was absent or damaged, and no leader has been told. Until then it is not written.
    is_record_new: AtomicBool,
    is_settlement_deferred: AtomicBool,
}

/// Returns whether `progress` has reached `version`. After `limit` it marks `progress` as stalled.
async fn wait_for_version(
    progress: &watch::Sender<Option<u64>>,
    version: u64,
    limit: Duration,
) -> bool {
    let mut receiver = progress.subscribe();
    let wait = receiver.wait_for(|reached| reached.is_none_or(|reached| reached >= version));
    if timeout(limit, wait).await.is_err() {
        progress
            .send_if_modified(|reached| reached.take_if(|reached| *reached < version).is_some());
    }
    progress.borrow().is_some()
}

impl Acknowledgements {
    /// Returns whether `open_record` has added the positions of earlier runs.
    pub(crate) fn has_record(&self) -> bool {
        self.has_record.load(Ordering::Acquire)
    }

    pub(crate) fn is_record_new(&self) -> bool {
        self.is_record_new.load(Ordering::Acquire)
    }

    /// Call it once a leader has the report that the record is new.
    pub(crate) fn mark_record_reported(&self) {
        self.is_record_new.store(false, Ordering::Release);
        self.list.send_modify(|list| list.version += 1);
    }

    /// Declares that this process uploads nothing, and calls `settle_mutations` at its end.
    pub fn defer_settlement(&self) {
        self.is_settlement_deferred.store(true, Ordering::Release);
    }

    pub(crate) fn is_settlement_deferred(&self) -> bool {
        self.is_settlement_deferred.load(Ordering::Acquire)
    }

    pub(crate) fn list_positions(&self) -> Vec<BranchPosition> {
        self.list.borrow().positions.clone()
    }

    /// Returns the greatest index of `incarnation` that has no branch, or 0.
    pub(crate) fn get_lower_bound(&self, incarnation: CatalogIncarnation) -> CommitIndex {
        let list = self.list.borrow();
        let mut positions = list.positions.iter();
        let position = positions
            .find(|position| position.incarnation == incarnation && position.branch.is_none());
        position.map(|position| position.index).unwrap_or_default()
    }

    /// Returns once `position` survives a power loss, unless the record's disk is stalled.
    pub(crate) async fn record_position(&self, position: BranchPosition) {
        let version = self.add_position(position);
        if wait_for_version(&self.written_version, version, WRITE_TIMEOUT).await {
            wait_for_version(&self.synced_version, version, SYNC_TIMEOUT).await;
        }
    }

    fn add_position(&self, position: BranchPosition) -> u64 {
        let mut version = 0;
        self.list.send_modify(|list| {
            list.add_position(position);
            version = list.version;
        });
        version
    }

    /// Inserts `positions` before those of this run, so that they are the first to be dropped.
    fn add_earlier_positions(&self, positions: Vec<BranchPosition>) {
        self.list.send_modify(|list| {
            let later = std::mem::take(&mut list.positions);
            for position in positions.into_iter().chain(later) {
                list.add_position(position);
            }
        });
    }

    /// Keeps only the last of the `included` positions of each incarnation, which implies the others.
    pub(crate) fn remove_implied_positions(&self, included: &[BranchPosition]) {
        let is_implied = |position: &BranchPosition| {
            included.contains(position)
                && included.iter().any(|other| {
                    other.incarnation == position.incarnation && other.index > position.index
                })
        };
        self.list.send_if_modified(|list| {
            list.positions
                .extract_if(.., |position| is_implied(position))
                .count()
                > 0
        });
    }

    /// Adds the positions of the record at `path`, and returns a future that keeps it current and
    /// never ends. Earlier mutations have not waited for the record.
    pub async fn open_record(
        self: Arc<Self>,
        path: PathBuf,
    ) -> io::Result<impl Future<Output = ()>> {
        let open = move || -> io::Result<_> {
            let result = UnsyncedRecord::open(&path)?;
            File::open(std::path::absolute(path)?.with_file_name(""))?.sync_all()?;
            Ok(result)
        };
        let (record, payload) = run_blocking(open).await??;
        let positions: Vec<BranchPosition> = match &payload[..] {
            [] => Vec::new(),
            payload => decode_value(payload).map_err(io::Error::other)?,
        };
        self.is_record_new
            .store(payload.is_empty(), Ordering::Release);
        self.add_earlier_positions(positions);
        self.has_record.store(true, Ordering::Release);
        let version = Some(self.list.borrow().version);
        self.written_version.send_replace(version);
        self.synced_version.send_replace(version);
        let writer = Arc::new(RecordWriter {
            acknowledgements: self,
            record,
            is_write_failing: Mutex::new(false),
            is_sync_failing: Mutex::new(false),
        });
        Ok(writer.store_changes())
    }

    /// Repeats a failed `open_record` until it succeeds, and keeps the record current. Never returns.
    pub async fn retry_open_record(self: Arc<Self>, path: PathBuf) {
        loop {
            sleep(OPEN_RETRY_DELAY).await;
            if let Ok(writer) = self.clone().open_record(path.clone()).await {
                tracing::info!(?path, "opened the record of acknowledged mutations");
                writer.await;
            }
        }
    }
}

/// Each mutex is held during its operation.
struct RecordWriter {
    acknowledgements: Arc<Acknowledgements>,
    record: UnsyncedRecord,
    is_write_failing: Mutex<bool>,
    is_sync_failing: Mutex<bool>,
}

impl RecordWriter {
    /// One job writes and syncs, which saves two thread wakeups per mutation. A second job writes
    /// the changes that arrive during a slow fsync, so that they survive the end of the process.
    async fn store_changes(self: Arc<Self>) {
        let mut receiver = self.acknowledgements.list.subscribe();
        receiver.mark_changed();
        let receiver = tokio::sync::Mutex::new(receiver);
        let run_jobs = async || {
            loop {
                drop(receiver.lock().await.changed().await);
                let writer = self.clone();
                let job = move || {
                    writer.write_positions();
                    writer.sync_positions();
                };
                drop(run_blocking(job).await);
            }
        };
        tokio::join!(run_jobs(), run_jobs());
    }

    fn write_positions(&self) {
        let mut is_failing = self.is_write_failing.lock();
        let PositionList { positions, version } = self.acknowledgements.list.borrow().clone();
        if positions.is_empty() && self.acknowledgements.is_record_new() {
            return;
        }
        let result = self.record.write_payload(&encode_value(&positions));
        if let (Err(error), false) = (&result, *is_failing) {
            tracing::error!(%error, "cannot record the last acknowledged mutation");
        }
        *is_failing = result.is_err();
        self.acknowledgements
            .written_version
            .send_replace(Some(version));
    }

    /// Returns at once during another job's fsync. That job then syncs again.
    fn sync_positions(&self) {
        let Acknowledgements {
            written_version,
            synced_version,
            ..
        } = &*self.acknowledgements;
        loop {
            let (written, synced) = (*written_version.borrow(), *synced_version.borrow());
            if written <= synced {
                return;
            }
            let Some(mut is_failing) = self.is_sync_failing.try_lock() else {
                return;
            };
            let result = self.record.sync_payload();
            if let (Err(error), false) = (&result, *is_failing) {
                tracing::warn!(%error, "cannot sync the record of the last acknowledged mutation");
            }
            *is_failing = result.is_err();
            synced_version.send_replace(written);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coravel_protocol::history::BranchId;

    fn build_position(branch: u64, index: u64) -> BranchPosition {
        BranchPosition {
            incarnation: CatalogIncarnation(1),
            index: CommitIndex(index),
            branch: Some(BranchId(branch)),
        }
    }

    #[test]
    fn lost_position_outlasts_any_number_of_included_branches() {
        let acknowledgements = Acknowledgements::default();
        let lost = build_position(1, 50);
        acknowledgements.add_position(lost);
        for number in 2..100 {
            acknowledgements.add_position(build_position(number, number));
            acknowledgements.remove_implied_positions(&acknowledgements.list_positions()[1..]);
        }
        let expected = [lost, build_position(99, 99)];
        assert_eq!(acknowledgements.list_positions(), expected);
    }

    #[test]
    fn record_that_opens_late_displaces_no_position_of_this_run() {
        let acknowledgements = Acknowledgements::default();
        let latest = build_position(99, 99);
        acknowledgements.add_position(latest);
        let earlier = Vec::from_iter(
            (0..MAX_POSITION_COUNT as u64).map(|index| build_position(index, index)),
        );
        acknowledgements.add_earlier_positions(earlier.clone());
        assert_eq!(
            acknowledgements.list_positions(),
            [&earlier[1..], &[latest]].concat()
        );
    }

    #[tokio::test]
    async fn record_without_a_position_is_new_until_it_has_been_reported() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("record");
        for (expected, is_reported) in [(true, false), (true, true), (false, false)] {
            let acknowledgements = Arc::new(Acknowledgements::default());
            drop(
                acknowledgements
                    .clone()
                    .open_record(path.clone())
                    .await
                    .unwrap(),
            );
            assert_eq!(acknowledgements.is_record_new(), expected);
            if is_reported {
                acknowledgements.mark_record_reported();
            }
            let writer = RecordWriter {
                acknowledgements,
                record: UnsyncedRecord::open(&path).unwrap().0,
                is_write_failing: Mutex::new(false),
                is_sync_failing: Mutex::new(false),
            };
            writer.write_positions();
        }
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_record_delays_one_mutation() {
        let acknowledgements = Acknowledgements::default();
        acknowledgements.written_version.send_replace(Some(0));
        let start = tokio::time::Instant::now();
        for index in 1..4 {
            acknowledgements
                .record_position(build_position(1, index))
                .await;
        }
        assert_eq!(start.elapsed(), WRITE_TIMEOUT);
    }
}
