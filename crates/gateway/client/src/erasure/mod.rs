//! The erasure of a patient's data (docs/erasure.md).
//!
//! An erasure has no state of its own. Each step starts from an inventory of what the catalog has
//! now, so it can be repeated after a crash or a restore of the catalog.

mod inventory;
mod receipt;

pub use inventory::{ErasureSelection, Inventory, KeyContents, KeyFilter, LockedVersion};
pub use receipt::{ErasureReceipt, Outstanding};

use crate::{Client, ClientError, Result};
use coravel_protocol::command::{Command, Refusal};
use coravel_protocol::erasure::{
    ErasureCommand, ErasureRequest, MAX_CHUNK_SEGMENT_COUNT, MAX_ERASED_SEGMENT_COUNT,
    hash_erasure_chunk,
};
use coravel_protocol::query::{GetVerdicts, ListErasureRequests, Verdict};
use coravel_types::SegmentId;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// The catalog supersedes 16,384 queued segments of large deletions per second.
const SUPERSESSION_TIMEOUT: Duration = Duration::from_mins(5);
const SUPERSESSION_POLL_INTERVAL: Duration = Duration::from_millis(250);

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

    /// Asks the Trust to end the grace period of what the keys of `inventory` have lost, except the
    /// keys with a lock. Returns `None` if none is needed. The same segments give the same request.
    pub async fn request_immediate_erasure(
        &self,
        inventory: &Inventory,
    ) -> Result<Option<ErasureRequest>> {
        let unlocked = inventory
            .keys
            .values()
            .filter(|contents| contents.locks.is_empty());
        let mut segments = Vec::from_iter(
            unlocked
                .flat_map(|contents| &contents.removed_segments)
                .copied(),
        );
        segments.sort_unstable();
        let verdicts = self.wait_for_supersession(&segments).await?;
        let chunks = || segments.chunks(MAX_CHUNK_SEGMENT_COUNT);
        let hash = chunks().fold(None, |hash, chunk| Some(hash_erasure_chunk(hash, chunk)));
        let Some(erasure) =
            hash.filter(|_| verdicts.iter().any(|verdict| *verdict != Verdict::Dead))
        else {
            return Ok(None);
        };
        for (chunk_index, chunk) in (0..).zip(chunks()) {
            let command = ErasureCommand::AddSegments {
                erasure,
                chunk_index,
                segments: chunk.to_vec(),
            };
            self.run_erasure_command(command).await?;
        }
        self.run_erasure_command(ErasureCommand::Submit { erasure })
            .await?;
        let requests = self.run_query(ListErasureRequests {}).await?;
        let request = requests.into_iter().find(|request| request.id == erasure);
        request
            .map(Some)
            .ok_or(ClientError::Refused(Refusal::Conflict))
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
