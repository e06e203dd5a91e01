//! `coravel object erase` (docs/operations/erasure.md).

mod approval;
mod collector;
mod confirmation;
mod deletion;
mod report;
mod selection_check;

pub use approval::ApprovalCommand;
pub use confirmation::confirm_locks;

use super::cache::parse_prefix_url;
use super::gateway::{GatewayArguments, finish_client};
use super::key_file::read_key_file;
use crate::terminal::print_line;
use crate::timestamp::format_unix_seconds;
use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use collector::ReceiptCollector;
use coravel_client::{Client, ErasureReceipt, ErasureSelection, Inventory, KeyFilter, Outstanding};
use coravel_s3::{AuditedAction, CommandAudit};
use coravel_types::MAX_OBJECT_KEY_SIZE;
use deletion::{Deleter, DeletionCounts};
use report::{NOT_COVERED, PlanReport, ReceiptReport, list_unmatched};
use selection_check::SelectionCheck;
use serde::Serialize;
use std::fmt::{self, Display};
use std::path::PathBuf;
use std::time::Duration;

#[derive(Args)]
pub struct EraseArguments {
    /// One key, or the start of the keys for --prefix and --keys-from
    #[arg(value_name = "s3://BUCKET/KEY", value_parser = parse_prefix_url)]
    location: (String, String),
    /// Erase every key that starts with KEY, which must end with '/'
    #[arg(long, conflicts_with = "keys_from")]
    prefix: bool,
    /// Accept a prefix that does not end with '/'. An empty one selects the whole bucket
    #[arg(long, requires = "prefix")]
    force: bool,
    /// Erase the keys in this file: one per line, each appended to KEY
    #[arg(long, value_name = "FILE")]
    keys_from: Option<PathBuf>,
    /// List what would be erased, and change nothing
    #[arg(long, conflicts_with_all = ["receipt_only", "wait"])]
    dry_run: bool,
    /// Delete no version or upload, and only collect the receipt of an earlier run
    #[arg(long)]
    receipt_only: bool,
    /// Accept a name of which the catalog has no record any more, and a key that has other keys under it
    #[arg(long)]
    exact_names: bool,
    /// Ask the Trust to end the grace period
    #[arg(long)]
    immediate: bool,
    /// Wait this long for a complete receipt, such as 25h
    #[arg(long, value_name = "DURATION", value_parser = coravel_admin::parse_duration)]
    wait: Option<Duration>,
    /// Print one JSON document
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    gateway: GatewayArguments,
}

/// Everything is deleted, and only time, the Trust or a node's return is missing.
#[derive(Debug)]
pub struct ErasurePending;

impl Display for ErasurePending {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(
            "the erasure is not complete yet; repeat the command later with --receipt-only",
        )
    }
}

impl std::error::Error for ErasurePending {}

fn build_action(operation: &'static str, selection: &ErasureSelection) -> AuditedAction {
    let mut action = AuditedAction {
        operation,
        bucket: selection.bucket.clone(),
        ..AuditedAction::default()
    };
    match &selection.filter {
        KeyFilter::Prefix(prefix) => action.prefix = Some(prefix.clone()),
        KeyFilter::Keys(keys) => action
            .keys
            .extend(keys.iter().map(|key| (key.clone(), None))),
    }
    action
}

fn check_lost_locks(inventory: &Inventory) -> Result<()> {
    ensure!(
        !inventory.has_unconfirmed_locks(),
        "a restore of the catalog has lost locks of this hospital, so nothing is erased: set them \
         again, and run `coravel object confirm-locks`"
    );
    Ok(())
}

fn check_locks(inventory: &Inventory) -> Result<()> {
    let locked_count = inventory
        .keys
        .values()
        .filter(|contents| !contents.locks.is_empty())
        .count();
    ensure!(
        locked_count == 0,
        "{locked_count} keys have a retention or a legal hold, and are not erased"
    );
    Ok(())
}

impl EraseArguments {
    pub async fn run_command(self) -> Result<()> {
        let selection = self.build_selection()?;
        let client = self.gateway.start_client().await?;
        let result = if self.dry_run {
            self.print_plan(&client, &selection).await
        } else {
            self.run_audited_erasure(&client, &selection).await
        };
        let is_deleted = result
            .as_ref()
            .err()
            .is_none_or(|error| error.is::<ErasurePending>());
        finish_client(&client, is_deleted && !self.dry_run && !self.receipt_only).await?;
        result
    }

    fn build_selection(&self) -> Result<ErasureSelection> {
        let (bucket, key) = self.location.clone();
        ensure!(
            key.len() <= MAX_OBJECT_KEY_SIZE,
            "KEY has {} bytes, and the limit is {MAX_OBJECT_KEY_SIZE}",
            key.len()
        );
        let filter = if let Some(path) = &self.keys_from {
            KeyFilter::Keys(read_key_file(path, &key)?.into_iter().collect())
        } else if self.prefix {
            ensure!(
                self.force || key.ends_with('/'),
                "the prefix {key:?} does not end with '/', so it also selects keys such as {:?}; \
                 add --force if that is intended",
                format!("{key}0/scan")
            );
            KeyFilter::Prefix(key)
        } else {
            ensure!(
                !key.is_empty(),
                "expected s3://BUCKET/KEY, --prefix or --keys-from"
            );
            KeyFilter::Keys([key].into())
        };
        Ok(ErasureSelection { bucket, filter })
    }

    fn print_report(&self, report: &(impl Display + Serialize)) -> Result<()> {
        if self.json {
            return Ok(print_line(serde_json::to_string_pretty(report)?)?);
        }
        Ok(print_line(report)?)
    }

    fn build_check<'a>(
        &'a self,
        client: &'a Client,
        selection: &'a ErasureSelection,
    ) -> SelectionCheck<'a> {
        SelectionCheck {
            client,
            selection,
            key_start: if self.keys_from.is_some() {
                &self.location.1
            } else {
                ""
            },
            has_exact_names: self.exact_names,
        }
    }

    async fn print_plan(&self, client: &Client, selection: &ErasureSelection) -> Result<()> {
        let inventory = client.list_inventory(selection).await?;
        check_lost_locks(&inventory)?;
        let known_keys = inventory.keys.keys().cloned().collect();
        let unmatched = list_unmatched(&selection.filter, &known_keys);
        self.print_report(&PlanReport::new(&selection.bucket, &inventory, unmatched))?;
        let (check, receipt) = (
            self.build_check(client, selection),
            ErasureReceipt::default(),
        );
        if let Some(reason) = check
            .find_problem(&inventory, &known_keys, &receipt)
            .await?
        {
            bail!(reason);
        }
        check_locks(&inventory)
    }

    async fn run_audited_erasure(
        &self,
        client: &Client,
        selection: &ErasureSelection,
    ) -> Result<()> {
        let audit = self.gateway.open_audit_log()?;
        let operation = match (self.immediate, self.receipt_only) {
            (true, _) => "EraseImmediately",
            (false, true) => "CollectErasureReceipt",
            (false, false) => "Erase",
        };
        let erase = |action| async { (action, self.run_erasure(client, &audit, selection).await) };
        let result = audit
            .run_action(build_action(operation, selection), erase)
            .await;
        audit.close_log().await?;
        result?
    }

    async fn run_erasure(
        &self,
        client: &Client,
        audit: &CommandAudit,
        selection: &ErasureSelection,
    ) -> Result<()> {
        let inventory = client.list_inventory(selection).await?;
        check_lost_locks(&inventory)?;
        let mut deleted = DeletionCounts::default();
        if !self.receipt_only {
            let bucket = &selection.bucket;
            let deletion = Deleter {
                client,
                audit,
                bucket,
            }
            .delete_inventory(&inventory)
            .await;
            deleted = deletion.context("the erasure was interrupted; repeat the command")?;
        }
        let mut collector = ReceiptCollector {
            client,
            selection,
            config: self.gateway.read_config()?,
            is_immediate: self.immediate,
            known_keys: inventory.keys.keys().cloned().collect(),
            immediate_request: None,
            has_request: false,
        };
        let (start_unix_ms, mut receipt) = collector
            .wait_for_receipt(self.wait.unwrap_or_default())
            .await?;
        let unmatched = list_unmatched(&selection.filter, &collector.known_keys);
        let problem = self
            .build_check(client, selection)
            .find_problem(&inventory, &collector.known_keys, &receipt)
            .await?;
        let unmatched_name = problem
            .clone()
            .map(|reason| Outstanding::UnmatchedName { reason });
        receipt.outstanding.extend(unmatched_name);
        let is_complete = receipt.outstanding.is_empty();
        let is_pending = receipt
            .outstanding
            .iter()
            .all(|item| collector.is_temporary(item));
        self.print_report(&ReceiptReport {
            selection,
            time: format_unix_seconds(start_unix_ms / 1000),
            is_complete,
            deleted,
            unmatched,
            immediate_request: collector.immediate_request.map(Into::into),
            receipt,
            not_covered: NOT_COVERED,
        })?;
        if let Some(reason) = problem {
            bail!(reason);
        }
        check_locks(&inventory)?;
        ensure!(
            is_pending,
            "the erasure is not complete, and waiting will not complete it"
        );
        ensure!(is_complete, ErasurePending);
        Ok(())
    }
}
