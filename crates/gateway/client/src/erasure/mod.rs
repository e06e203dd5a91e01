//! The erasure of a patient's data (docs/operations/erasure.md).
//!
//! An erasure has no state of its own. Each step starts from an inventory of what the catalog has
//! now, so it can be repeated after a crash or a restore of the catalog.

mod inventory;
mod lost_writes;
mod receipt;

pub use inventory::{ErasureSelection, Inventory, KeyContents, KeyFilter, LockedVersion};
pub use receipt::{ErasureReceipt, Outstanding};

use crate::{Client, ClientError, Result};
use coravel_protocol::command::Command;
use coravel_protocol::erasure::{
    ErasureCommand, ErasureRequest, ErasureState, MAX_CHUNK_SEGMENT_COUNT,
    MAX_ERASED_SEGMENT_COUNT, hash_erasure_chunk,
};
use coravel_protocol::lock_digests::LOCK_DIGEST_LEVEL;
use coravel_protocol::query::{GetRemovalCoverage, GetVerdicts, ListErasureRequests, Verdict};
use coravel_protocol::versions::{Deletion, VersionOperation, VersionOutcome};
use coravel_types::{ErasureId, FeatureLevel, SegmentId};
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// The catalog supersedes 16,384 queued segments of large deletions per second.
const SUPERSESSION_TIMEOUT: Duration = Duration::from_mins(5);
const SUPERSESSION_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Returns the removed segments and the lost writes of the keys without a lock, in ascending order.
fn list_unlocked_segments(inventory: &Inventory, receipt: &ErasureReceipt) -> Vec<SegmentId> {
    let removed = inventory.keys.iter().flat_map(|(key, contents)| {
        contents
            .removed_segments
            .iter()
            .map(move |segment| (key, segment))
    });
    let lost = receipt
        .lost_segments
        .iter()
        .filter(|_| !inventory.may_have_lost_locks)
        .map(|(key, segment)| (key, segment));
    let is_unlocked = |key: &String| {
        inventory
            .keys
            .get(key)
            .is_none_or(|contents| contents.locks.is_empty())
    };
    let mut segments = Vec::from_iter(
        removed
            .chain(lost)
            .filter_map(|(key, &segment)| is_unlocked(key).then_some(segment)),
    );
    segments.sort_unstable();
    segments.dedup();
    segments
}

fn hash_segments(segments: &[SegmentId]) -> Option<ErasureId> {
    let chunks = segments.chunks(MAX_CHUNK_SEGMENT_COUNT);
    chunks.fold(None, |hash, chunk| Some(hash_erasure_chunk(hash, chunk)))
}

impl Client {
    async fn run_erasure_command(&self, command: ErasureCommand) -> Result<()> {
        let catalog = self.0.monitor.get_view().get_catalog();
        Ok(catalog.run_command(Command::Erasure(command)).await?)
    }

    /// Logs the event that must precede the deletions of an erasure. It has no name.
    pub async fn announce_erasure(&self, version_count: u64, upload_count: u64) -> Result<()> {
        let command = ErasureCommand::Announce {
            version_count,
            upload_count,
        };
        self.run_erasure_command(command).await
    }

    /// Like `delete_versions`, but leaves each key whole for which a lock prevents a deletion. Below
    /// feature level 10 it skips only the locked versions.
    pub async fn erase_versions(
        &self,
        bucket: &str,
        deletions: Vec<Deletion>,
    ) -> Result<VersionOutcome> {
        let level = self.refresh_map().await?.membership.feature_level;
        let expected_count = deletions.len();
        let operation = VersionOperation::DeleteVersions {
            bucket: bucket.into(),
            deletions,
            keeps_locked_keys: (level >= FeatureLevel::GUARDED_ERASURE).then_some(true),
        };
        self.run_deletions(operation, expected_count).await
    }

    /// Returns one verdict for each of `segments`.
    async fn fetch_verdicts(&self, segments: &[SegmentId]) -> Result<Vec<Verdict>> {
        let mut verdicts = Vec::new();
        for batch in segments.chunks(MAX_ERASED_SEGMENT_COUNT) {
            let segments = batch.to_vec();
            verdicts.extend(self.run_query(GetVerdicts { segments }).await?);
        }
        if verdicts.len() != segments.len() {
            let reason = format!(
                "it sent {} verdicts for {} segments",
                verdicts.len(),
                segments.len()
            );
            return Err(ClientError::CatalogUnavailable { reason });
        }
        Ok(verdicts)
    }

    /// Asks the Trust to end the grace period of what the keys of `inventory` have lost, and the
    /// retention of the lost writes in `receipt`, unless they have or may have a lock. Returns `None` if
    /// no request is needed. The same segments give the same request.
    pub async fn request_immediate_erasure(
        &self,
        inventory: &Inventory,
        receipt: &ErasureReceipt,
    ) -> Result<Option<ErasureRequest>> {
        let mut segments = list_unlocked_segments(inventory, receipt);
        let mut verdicts = self.wait_for_supersession(&segments).await?;
        if inventory.may_have_lost_locks {
            let pairs = segments.into_iter().zip(verdicts);
            (segments, verdicts) = pairs
                .filter(|(_, verdict)| *verdict != Verdict::Unknown)
                .unzip();
        }
        let hash = hash_segments(&segments);
        let Some(erasure) =
            hash.filter(|_| verdicts.iter().any(|verdict| *verdict != Verdict::Dead))
        else {
            return Ok(None);
        };
        if let Some(request) = self.find_submitted_request(erasure).await? {
            return Ok(Some(request));
        }
        for (chunk_index, chunk) in (0..).zip(segments.chunks(MAX_CHUNK_SEGMENT_COUNT)) {
            let command = ErasureCommand::AddSegments {
                erasure,
                chunk_index,
                segments: chunk.to_vec(),
            };
            self.run_erasure_command(command).await?;
        }
        self.run_erasure_command(ErasureCommand::Submit { erasure })
            .await?;
        self.find_submitted_request(erasure).await
    }

    /// Returns whether a request covers the lost writes in `receipt`. While the catalog applies a
    /// request of several chunks, the remaining segments no longer have its hash. So any such request
    /// counts, and so does a lost write that has become dead since the receipt.
    pub async fn has_erasure_request(
        &self,
        inventory: &Inventory,
        receipt: &ErasureReceipt,
    ) -> Result<bool> {
        let id = hash_segments(&list_unlocked_segments(inventory, receipt));
        let has_request = self.list_erasure_requests().await?.iter().any(|request| {
            Some(request.id) == id
                || (request.state == ErasureState::Approved
                    && request.segment_count > MAX_CHUNK_SEGMENT_COUNT as u64
                    && request.has_chunks != Some(false))
        });
        let lost = Vec::from_iter(receipt.lost_segments.iter().map(|&(_, segment)| segment));
        Ok(has_request || self.fetch_verdicts(&lost).await?.contains(&Verdict::Dead))
    }

    /// States that the hospital has set again the locks that a restore has lost, which ends the
    /// protection of its older data. Returns whether the catalog had recorded such a loss.
    pub async fn confirm_locks(&self) -> Result<bool> {
        self.require_feature_level("lock confirmations", LOCK_DIGEST_LEVEL)
            .await?;
        let Some(lost_at) = self.run_query(GetRemovalCoverage {}).await?.locks_lost_at else {
            return Ok(false);
        };
        let catalog = self.0.monitor.get_view().get_catalog();
        catalog
            .run_command(Command::ConfirmLocks { lost_at })
            .await?;
        Ok(true)
    }

    /// Returns the hospital's requests that await an approval or have had one recently.
    async fn list_erasure_requests(&self) -> Result<Vec<ErasureRequest>> {
        let mut requests = self.run_query(ListErasureRequests {}).await?;
        requests.retain(|request| request.state != ErasureState::Open);
        Ok(requests)
    }

    async fn find_submitted_request(&self, id: ErasureId) -> Result<Option<ErasureRequest>> {
        let mut requests = self.list_erasure_requests().await?.into_iter();
        Ok(requests.find(|request| request.id == id))
    }

    /// Returns the verdicts once none is "live", or at the timeout.
    async fn wait_for_supersession(&self, segments: &[SegmentId]) -> Result<Vec<Verdict>> {
        let deadline = Instant::now() + SUPERSESSION_TIMEOUT;
        loop {
            let verdicts = self.fetch_verdicts(segments).await?;
            let is_queued = verdicts
                .iter()
                .any(|verdict| matches!(verdict, Verdict::Live(_)));
            if !is_queued || Instant::now() >= deadline {
                return Ok(verdicts);
            }
            sleep(SUPERSESSION_POLL_INTERVAL).await;
        }
    }
}
