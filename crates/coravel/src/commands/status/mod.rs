//! `coravel status`.

mod affected_objects;
mod summary;
mod tables;

use super::admin::PartyArguments;
use super::sealed_names::open_status_keys;
use crate::terminal::{ProgressBar, print_diagnostic, print_line};
use affected_objects::{format_unrecoverable, print_affected_objects};
use anyhow::{Result, ensure};
use clap::Args;
use coravel_admin::Administrator;
use coravel_protocol::status::ClusterStatus;
use coravel_types::Identity;
use std::io::{self, IsTerminal, Write};
use std::time::Duration;
use summary::format_summary;
use tables::*;

/// The fields that the catalog sets to 0 for a scope without totals.
const TOTAL_FIELDS: [&str; 7] = [
    "noncurrent_version_count",
    "object_count",
    "repair",
    "segment_count",
    "segments_by_reachable_projections",
    "unreadable_segment_count",
    "unverified_segment_count",
];
const WATCH_INTERVAL: Duration = Duration::from_millis(500);
const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

#[derive(Args)]
pub struct StatusArguments {
    /// Print one JSON object per line
    #[arg(long)]
    json: bool,
    /// Refresh until interrupted, with a progress bar and a time estimate for repairs
    #[arg(long)]
    watch: bool,
    /// Also list every node
    #[arg(long)]
    nodes: bool,
    /// Only list every object that is unrecoverable, or not verified to be readable
    #[arg(long, conflicts_with_all = ["watch", "nodes"])]
    unrecoverable: bool,
    #[command(flatten)]
    party: PartyArguments,
}

impl StatusArguments {
    pub async fn run_command(self) -> Result<()> {
        let administrator = self.party.create_administrator()?;
        if self.unrecoverable {
            ensure!(
                administrator.get_catalog().get_endpoint().get_identity() == Identity::Admin,
                "--unrecoverable needs the Trust's admin configuration"
            );
            return print_affected_objects(&administrator, self.json).await;
        } else if !self.watch {
            let status = self.fetch_status(&administrator).await?;
            return Ok(print_line(self.format_status(&status)?)?);
        }
        let mut bar = ProgressBar::default();
        loop {
            let result = self.fetch_status(&administrator).await;
            if !self.json && io::stdout().is_terminal() {
                write!(io::stdout(), "{CLEAR_SCREEN}").and_then(|()| io::stdout().flush())?;
            }
            match result {
                Ok(status) => {
                    print_line(self.format_status(&status)?)?;
                    if !self.json && status.processes.scope.includes_totals() {
                        print_line(format_args!("\n{}\n", bar.format_progress(&status.repair)))?;
                    }
                }
                Err(error) => print_diagnostic(format_args!("error: {error}")),
            }
            tokio::time::sleep(WATCH_INTERVAL).await;
        }
    }

    async fn fetch_status(&self, administrator: &Administrator) -> Result<ClusterStatus> {
        let mut status = administrator.get_status().await?;
        open_status_keys(self.party.config.clone(), &mut status.unrecoverable_objects).await;
        Ok(status)
    }

    fn format_status(&self, status: &ClusterStatus) -> Result<String> {
        if self.json {
            return format_json(status);
        }
        let mut sections = vec![format_summary(status), format_operators(status)];
        sections.extend(format_losses(status));
        sections.extend(format_usage(status));
        sections.extend(format_maintenance(&status.nodes));
        sections.push(format_releases(&status.processes.releases));
        if status.processes.problem_count > 0 {
            sections.push(format_problems(&status.processes));
        }
        if self.nodes {
            sections.push(format_nodes(status));
        }
        let affected_count = status.repair.unrecoverable_count + status.unverified_segment_count;
        if !status.lacks_lease && (affected_count > 0 || !status.unrecoverable_objects.is_empty()) {
            sections.push(format_unrecoverable(status));
        }
        Ok(sections.join("\n\n"))
    }
}

fn format_json(status: &ClusterStatus) -> Result<String> {
    if status.processes.scope.includes_totals() {
        return Ok(serde_json::to_string(status)?);
    }
    let mut object: serde_json::Map<_, _> = serde_json::from_value(serde_json::to_value(status)?)?;
    object.retain(|field, _| !TOTAL_FIELDS.contains(&field.as_str()));
    Ok(serde_json::to_string(&object)?)
}
