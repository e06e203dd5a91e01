//! `coravel object restore`.

use super::gateway::GatewayArguments;
use crate::terminal::print_line;
use anyhow::{Result, bail, ensure};
use clap::Args;
use coravel_client::{RestoreOutcome, RestoreRequest};
use std::time::{SystemTime, UNIX_EPOCH};

#[derive(Args)]
pub struct RestoreArguments {
    #[arg(value_name = "s3://BUCKET[/PREFIX]", value_parser = parse_prefix_url)]
    location: (String, String),
    /// The point in time, in UTC, such as 2030-01-31T08:00:00Z
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_rfc3339)]
    to: SystemTime,
    /// Keep the keys that were created or written again after being absent at that time
    #[arg(long)]
    keep_new_keys: bool,
    /// Print the changes without making them
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    gateway: GatewayArguments,
}

#[derive(Default)]
struct Summary {
    restored_count: u64,
    deleted_count: u64,
    unchanged_count: u64,
    failed_count: u64,
}

fn parse_prefix_url(url: &str) -> Result<(String, String), &'static str> {
    let path = url.strip_prefix("s3://").unwrap_or_default();
    let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
    let location = (!bucket.is_empty()).then(|| (bucket.into(), prefix.into()));
    location.ok_or("expected s3://BUCKET or s3://BUCKET/PREFIX")
}

impl Summary {
    /// Returns the line to print, unless the key is unchanged.
    fn record_outcome(&mut self, key: &str, outcome: RestoreOutcome) -> Option<String> {
        let reason = match outcome {
            RestoreOutcome::Unchanged => {
                self.unchanged_count += 1;
                return None;
            }
            RestoreOutcome::Restored(version) => {
                self.restored_count += 1;
                return Some(format!("restore {key:?} to version {version}"));
            }
            RestoreOutcome::Deleted => {
                self.deleted_count += 1;
                return Some(format!("delete {key:?}"));
            }
            RestoreOutcome::VersionMissing => {
                "its version of that time has been removed or replaced"
            }
            RestoreOutcome::Unauthentic => "its version of that time fails authentication",
            RestoreOutcome::ChangedConcurrently => "it was changed during the restore",
        };
        self.failed_count += 1;
        Some(format!("skip {key:?}: {reason}"))
    }
}

impl RestoreArguments {
    pub async fn run_command(self) -> Result<()> {
        ensure!(self.to <= SystemTime::now(), "--to is in the future");
        let (bucket, prefix) = self.location;
        let request = RestoreRequest {
            bucket,
            prefix,
            time_unix_ms: self.to.duration_since(UNIX_EPOCH)?.as_millis() as u64,
            keeps_new_keys: self.keep_new_keys,
            is_dry_run: self.dry_run,
        };
        let mut summary = Summary::default();
        let print_outcome = |key: &str, outcome| {
            // A closed output must not interrupt the restore. The summary reports it.
            drop(summary.record_outcome(key, outcome).map(print_line));
        };
        let client = self.gateway.start_client().await?;
        let result = client.restore_prefix(&request, print_outcome).await;
        client.shut_down().await;
        let Summary {
            restored_count,
            deleted_count,
            unchanged_count,
            failed_count,
        } = summary;
        if restored_count + deleted_count + unchanged_count + failed_count == 0 {
            result?;
            bail!(
                "the bucket has no version under the prefix {:?}",
                request.prefix
            );
        }
        let label = if self.dry_run { "Dry run" } else { "Keys" };
        print_line(format_args!(
            "{label}: {restored_count} restored, {deleted_count} deleted, {unchanged_count} \
             unchanged, {failed_count} skipped."
        ))?;
        result?;
        ensure!(failed_count == 0, "{failed_count} keys were skipped");
        Ok(())
    }
}
