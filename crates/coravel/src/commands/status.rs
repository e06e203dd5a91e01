//! `coravel status`.

use super::admin::AdminArguments;
use crate::terminal::{ProgressBar, format_bytes, print_diagnostic, print_line};
use anyhow::Result;
use clap::Args;
use coravel_protocol::status::{CatalogStatus, ClusterStatus, NodeStatus, OperatorStatus};
use std::io::{self, IsTerminal, Write};
use std::time::Duration;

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
    #[command(flatten)]
    admin: AdminArguments,
}

impl StatusArguments {
    pub async fn run_command(self) -> Result<()> {
        let administrator = self.admin.create_administrator()?;
        if !self.watch {
            let status = administrator.get_status().await?;
            return Ok(print_line(self.format_status(&status)?)?);
        }
        let mut bar = ProgressBar::default();
        loop {
            let result = administrator.get_status().await;
            if !self.json && io::stdout().is_terminal() {
                write!(io::stdout(), "{CLEAR_SCREEN}").and_then(|()| io::stdout().flush())?;
            }
            match result {
                Ok(status) => {
                    print_line(self.format_status(&status)?)?;
                    if !self.json {
                        print_line(format_args!("\n{}\n", bar.format_progress(&status.repair)))?;
                    }
                }
                Err(error) => print_diagnostic(format_args!("error: {error}")),
            }
            tokio::time::sleep(WATCH_INTERVAL).await;
        }
    }

    fn format_status(&self, status: &ClusterStatus) -> Result<String> {
        if self.json {
            return Ok(serde_json::to_string(status)?);
        }
        let mut sections = vec![format_summary(status), format_operators(&status.operators)];
        if self.nodes {
            sections.push(format_nodes(&status.nodes));
        }
        if status.repair.unrecoverable_count > 0 {
            sections.push(format_unrecoverable(status));
        }
        Ok(sections.join("\n\n"))
    }
}

fn format_summary(status: &ClusterStatus) -> String {
    let repair = &status.repair;
    let writes = if status.writable {
        "accepted"
    } else {
        "REFUSED"
    };
    let redundancy = match status.full_redundancy {
        true => "full: every segment is on six operators",
        false => "DEGRADED or not yet known",
    };
    let objects = format!(
        "{} in {} segments",
        status.object_count, status.segment_count
    );
    let repair = format!(
        "{} pending ({}), {} in flight, {}/s",
        repair.pending_count,
        format_bytes(repair.pending_bytes),
        repair.in_flight_count,
        format_bytes(repair.bytes_per_second),
    );
    format_table([
        ["Writes:".to_owned(), writes.to_owned()],
        ["Redundancy:".to_owned(), redundancy.to_owned()],
        ["Objects:".to_owned(), objects],
        ["Repair:".to_owned(), repair],
        ["Catalog:".to_owned(), format_catalog(&status.catalog)],
    ])
}

fn format_catalog(catalog: &CatalogStatus) -> String {
    let mut text = format!(
        "leader {}, {} replicas",
        catalog.leader,
        catalog.replicas.len()
    );
    for replica in &catalog.replicas {
        match (replica.is_up, replica.is_voter) {
            (false, _) => text += &format!("; {} is DOWN", replica.host),
            (true, false) => text += &format!("; {} is catching up", replica.host),
            (true, true) => {}
        }
    }
    text
}

fn format_operators(operators: &[OperatorStatus]) -> String {
    let header = ["OPERATOR", "SLOT", "NODES UP", "AUDIT FAILURES", "STATE"].map(String::from);
    let rows = operators.iter().map(|operator| {
        let state = match operator {
            OperatorStatus { replaced: true, .. } => "replaced",
            OperatorStatus { slot: None, .. } => "standby",
            OperatorStatus {
                reachable: false, ..
            } => "UNREACHABLE",
            OperatorStatus {
                rebuilding: true, ..
            } => "rebuilding",
            _ => "active",
        };
        [
            operator.name.escape_debug().to_string(),
            operator
                .slot
                .map_or("-".to_owned(), |slot| slot.to_string()),
            format!("{}/{}", operator.up_node_count, operator.node_count),
            operator.audit_failure_count.to_string(),
            state.to_owned(),
        ]
    });
    format_table([header].into_iter().chain(rows))
}

fn format_nodes(nodes: &[NodeStatus]) -> String {
    let header = [
        "NODE",
        "STATE",
        "DISK",
        "GROUPS",
        "UNRELEASED",
        "USED",
        "FREE",
    ]
    .map(String::from);
    let rows = nodes.iter().map(|node| {
        [
            node.id.to_string(),
            format!("{:?}", node.state).to_lowercase(),
            (node.disk_health).map_or("DOWN".to_owned(), |it| format!("{it:?}").to_lowercase()),
            node.group_count.to_string(),
            node.unreleased_group_count.to_string(),
            format_bytes(node.used_bytes),
            format_bytes(node.free_bytes),
        ]
    });
    format_table([header].into_iter().chain(rows))
}

fn format_unrecoverable(status: &ClusterStatus) -> String {
    let count = status.repair.unrecoverable_count;
    let mut text = format!("{count} projections have fewer than four usable helpers, in:");
    for object in &status.unrecoverable_objects {
        let name = format!("s3://{}/{}", object.bucket, object.key);
        text += &format!("\n  hospital {}: {name:?}", object.hospital);
    }
    text
}

fn format_table<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> String {
    let rows: Vec<_> = rows.into_iter().collect();
    let widths: [usize; N] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].len()).max().unwrap_or(0));
    let lines = rows.iter().map(|row| {
        let cells = (row.iter().zip(widths)).map(|(cell, width)| format!("{cell:width$}  "));
        cells.collect::<String>().trim_end().to_owned()
    });
    lines.collect::<Vec<_>>().join("\n")
}
