//! `coravel object restore`.

use super::gateway::{GatewayArguments, finish_client};
use crate::terminal::{format_seconds, print_diagnostic, print_line};
use anyhow::{Result, bail, ensure};
use clap::Args;
use coravel_client::{Client, Restore, RestoreOutcome, RestoreRequest};
use coravel_s3::{AuditedAction, CommandAudit};
use std::time::{Duration, UNIX_EPOCH};

const MIN_REPORTED_DATE_LEAD: Duration = Duration::from_secs(60);

#[derive(Args)]
pub struct RestoreArguments {
    #[arg(value_name = "s3://BUCKET[/PREFIX]", value_parser = parse_prefix_url)]
    location: (String, String),
    /// The point in time, in UTC, such as 2030-01-31T08:00:00.250Z. Without a fraction, it includes
    /// its whole second
    #[arg(long, value_name = "TIME", value_parser = parse_point_in_time)]
    to: u64,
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

/// Returns Unix milliseconds. `Last-Modified` omits them, and must select its version too.
fn parse_point_in_time(text: &str) -> Result<u64> {
    let time = humantime::parse_rfc3339(text)?;
    let unix_ms = time.duration_since(UNIX_EPOCH)?.as_millis() as u64;
    Ok(unix_ms + if text.contains('.') { 0 } else { 999 })
}

fn format_date(unix_ms: u64) -> impl std::fmt::Display {
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(unix_ms))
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
            RestoreOutcome::UpgradeRequired => {
                "it has a null version, and its delete marker needs `coravel upgrade finalize`"
            }
        };
        self.failed_count += 1;
        Some(format!("skip {key:?}: {reason}"))
    }
}

/// Returns the entry of an audit record, if `outcome` changes `key`.
fn describe_change(key: &str, outcome: RestoreOutcome) -> Option<(String, Option<String>)> {
    match outcome {
        RestoreOutcome::Restored(version) => Some((key.into(), Some(version.to_string()))),
        RestoreOutcome::Deleted => Some((key.into(), None)),
        _ => None,
    }
}

/// Returns `Restore::get_history_start`. Without `audit` it is a dry run.
async fn restore_keys(
    client: &Client,
    request: &RestoreRequest,
    audit: Option<&CommandAudit>,
    summary: &mut Summary,
) -> Result<Option<u64>> {
    let mut restore = Restore::start(client, request).await?;
    if let Some((start_unix_ms, end_unix_ms)) = restore.get_lost_period() {
        let later = end_unix_ms.map(|unix_ms| format!(", or from {} on", format_date(unix_ms)));
        bail!(
            "a restore or a rollback of the catalog may have lost the writes before that time, so \
             nothing is changed: choose a time up to {}{}",
            format_date(start_unix_ms),
            later.unwrap_or_default()
        );
    }
    if restore.get_date_lead() >= MIN_REPORTED_DATE_LEAD {
        print_diagnostic(format_args!(
            "Warning: --to is compared with the listed dates of versions, and the catalog's date \
             is {} ahead of this host's clock.",
            format_seconds(restore.get_date_lead().as_secs())
        ));
    }
    // A closed output must not interrupt the restore. The summary reports it.
    let mut print_outcome =
        |key: &str, outcome| drop(summary.record_outcome(key, outcome).map(print_line));
    while let Some(plans) = restore.plan_page().await? {
        let changes = plans
            .iter()
            .filter_map(|plan| describe_change(&plan.key, plan.outcome));
        let action = AuditedAction {
            operation: "RestoreObjects",
            bucket: request.bucket.clone(),
            prefix: Some(request.prefix.clone()),
            keys: changes.collect(),
            user_id: None,
        };
        let Some(audit) = audit.filter(|_| !action.keys.is_empty()) else {
            plans
                .iter()
                .for_each(|plan| print_outcome(&plan.key, plan.outcome));
            continue;
        };
        let run = audit.run_action(action, |mut action| async {
            let report_outcome = |key: &str, outcome| {
                if outcome == RestoreOutcome::ChangedConcurrently {
                    action.keys.retain(|(planned_key, _)| planned_key != key);
                }
                print_outcome(key, outcome);
            };
            let result = restore.apply_plans(&plans, report_outcome).await;
            (action, result)
        });
        run.await??;
    }
    Ok(restore.get_history_start())
}

fn check_history_start(start_unix_ms: Option<u64>, time_unix_ms: u64) -> Result<()> {
    let Some(start_unix_ms) = start_unix_ms else {
        bail!(
            "the result may be incomplete: until `coravel upgrade finalize`, the catalog does not \
             record the keys whose versions have all been removed"
        );
    };
    ensure!(
        start_unix_ms <= time_unix_ms,
        "the result may be incomplete: the catalog cannot name the keys that were deleted without \
         versioning, or lost all of their versions, before {}",
        format_date(start_unix_ms)
    );
    Ok(())
}

impl RestoreArguments {
    pub async fn run_command(self) -> Result<()> {
        let (bucket, prefix) = self.location;
        let request = RestoreRequest {
            bucket,
            prefix,
            time_unix_ms: self.to,
            keeps_new_keys: self.keep_new_keys,
        };
        let audit = (!self.dry_run)
            .then(|| self.gateway.open_audit_log())
            .transpose()?;
        let client = self.gateway.start_client().await?;
        let mut summary = Summary::default();
        let result = restore_keys(&client, &request, audit.as_ref(), &mut summary).await;
        let settlement = finish_client(&client, !self.dry_run && result.is_ok()).await;
        let audit_result = match audit {
            Some(audit) => audit.close_log().await,
            None => Ok(()),
        };
        settlement?;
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
        let completeness = check_history_start(result?, request.time_unix_ms);
        audit_result?;
        match completeness {
            Err(error) if failed_count > 0 => {
                bail!("{failed_count} keys were skipped, and {error}")
            }
            Ok(()) if failed_count > 0 => bail!("{failed_count} keys were skipped"),
            completeness => completeness,
        }
    }
}
