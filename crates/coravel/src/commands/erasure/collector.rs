//! Collects receipts until one is complete, and keeps the request for an immediate erasure current.

use crate::terminal::print_diagnostic;
use anyhow::Result;
use coravel_client::{Client, ErasureReceipt, ErasureSelection, Outstanding};
use coravel_protocol::erasure::{ErasureRequest, ErasureState};
use coravel_runtime::{Backoff, read_wall_clock_ms};
use coravel_s3::{GatewayConfig, purge_cache};
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::time::{Instant, timeout};

const POLL_BACKOFF: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_secs(60));

pub struct ReceiptCollector<'a> {
    pub client: &'a Client,
    pub selection: &'a ErasureSelection,
    pub config: GatewayConfig,
    pub is_immediate: bool,
    /// The selected keys of which the catalog or a node has had anything during this run.
    pub known_keys: BTreeSet<String>,
    /// The request that the last receipt waits for.
    pub immediate_request: Option<ErasureRequest>,
    /// Whether this run or an earlier one has made a request for the lost writes of these keys.
    pub has_request: bool,
}

impl ReceiptCollector<'_> {
    /// Returns whether `item` can end without a further command of the hospital.
    pub fn is_temporary(&self, item: &Outstanding) -> bool {
        match item {
            Outstanding::GracePeriod { .. }
            | Outstanding::DeletedBeforeUpgrade
            | Outstanding::LeaseBeforeRollback
            | Outstanding::UnconfirmedCache { .. }
            | Outstanding::UnconfirmedNode { .. } => true,
            Outstanding::KeptForSalvage { .. } => self.has_request,
            Outstanding::Locked { .. }
            | Outstanding::Present { .. }
            | Outstanding::UnknownLock { .. }
            | Outstanding::UnmatchedName { .. }
            | Outstanding::UnidentifiedWrites { .. } => false,
        }
    }

    /// Returns the last receipt, with the wall clock at its start. An outage of the catalog is an
    /// error only at the end of `max_duration`.
    pub async fn wait_for_receipt(
        &mut self,
        max_duration: Duration,
    ) -> Result<(u64, ErasureReceipt)> {
        let (started_at, mut retry_index, mut printed_id) = (Instant::now(), 0, None);
        loop {
            let start_unix_ms = read_wall_clock_ms();
            let result = self.collect_receipt().await;
            let can_change = result.as_ref().map_or(true, |receipt| {
                receipt
                    .outstanding
                    .iter()
                    .any(|item| self.is_temporary(item))
            });
            let remaining = max_duration.saturating_sub(started_at.elapsed());
            if !can_change || remaining.is_zero() {
                return Ok((start_unix_ms, result?));
            }
            if let Err(error) = result {
                print_diagnostic(format_args!("warning: {error:#}; retrying"));
            }
            if let Some(ErasureRequest {
                id,
                state: ErasureState::Submitted,
                ..
            }) = self.immediate_request
                && printed_id.replace(id) != Some(id)
            {
                print_diagnostic(format_args!(
                    "waiting for the Trust to run: coravel hospital erasure approve {id}"
                ));
            }
            drop(timeout(remaining, POLL_BACKOFF.wait_before_retry(&mut retry_index)).await);
        }
    }

    async fn collect_receipt(&mut self) -> Result<ErasureReceipt> {
        let inventory = self.client.list_inventory(self.selection).await?;
        let mut receipt = self
            .client
            .collect_erasure_receipt(self.selection, &inventory)
            .await?;
        self.known_keys.extend(receipt.list_lost_keys().cloned());
        let mut segments = inventory.list_removed_segments();
        segments.extend(receipt.list_lost_segments());
        if let Err(error) = purge_cache(&self.config, segments).await {
            let reason = error.to_string();
            receipt
                .outstanding
                .push(Outstanding::UnconfirmedCache { reason });
        }
        if self.is_immediate {
            self.immediate_request = self
                .client
                .request_immediate_erasure(&inventory, &receipt)
                .await?;
        }
        self.has_request = self
            .client
            .has_erasure_request(&inventory, &receipt)
            .await?;
        Ok(receipt)
    }
}
