//! `coravel status`.

use super::admin::AdminArguments;
use crate::terminal::{ProgressBar, format_bytes, print_diagnostic, print_line};
use anyhow::Result;
use clap::Args;
use coravel_admin::Administrator;
use coravel_protocol::process::{ProcessSummary, ReleaseStatus};
use coravel_protocol::status::{
    AffectedObject, AffectedObjectCursor, CatalogStatus, ClusterStatus, NodeStatus, OperatorStatus,
};
use coravel_types::{DiskHealth, NodeId, ROW_COUNT};
use serde::Serialize;
use std::collections::BTreeSet;
use std::io::{self, IsTerminal, Write};
use std::time::Duration;

const WATCH_INTERVAL: Duration = Duration::from_millis(500);
/// Nodes list new commits and report once a second each, so a healthy cluster lags up to 2 s.
const NORMAL_REDUNDANCY_LAG: Duration = Duration::from_secs(5);
const MAX_NAMED_NODE_COUNT: usize = 8;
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
    admin: AdminArguments,
}

impl StatusArguments {
    pub async fn run_command(self) -> Result<()> {
        let administrator = self.admin.create_administrator()?;
        if self.unrecoverable {
            return print_affected_objects(&administrator, self.json).await;
        } else if !self.watch {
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
        sections.push(format_releases(&status.processes.releases));
        if status.processes.problem_count > 0 {
            sections.push(format_problems(&status.processes));
        }
        if self.nodes {
            sections.push(format_nodes(&status.nodes));
        }
        if status.repair.unrecoverable_count > 0 || !status.readable {
            sections.push(format_unrecoverable(status));
        }
        Ok(sections.join("\n\n"))
    }
}

#[derive(Serialize)]
struct ListedObject<'a> {
    #[serde(flatten)]
    object: &'a AffectedObject,
    unverified: bool,
}

/// Holds one page in memory.
async fn print_affected_objects(administrator: &Administrator, is_json: bool) -> Result<()> {
    let mut next_cursor = Some(AffectedObjectCursor::default());
    let mut unverified_count = 0;
    let mut offering_nodes = BTreeSet::new();
    let mut nodes_with_unnamed_failures = BTreeSet::<NodeId>::new();
    while let Some(cursor) = next_cursor {
        let page = (administrator.get_catalog().list_affected_objects(cursor)).await?;
        next_cursor = page.next_cursor;
        nodes_with_unnamed_failures.extend(&page.nodes_with_unnamed_failures);
        if !page.objects.is_empty() {
            offering_nodes.extend(page.offering_nodes);
        }
        for (index, object) in page.objects.iter().enumerate() {
            let unverified = (page.unverified_segments.get(index)).is_some_and(|it| !it.is_empty());
            unverified_count += usize::from(unverified);
            print_line(match (is_json, unverified) {
                (true, _) => serde_json::to_string(&ListedObject { object, unverified })?,
                (false, true) => format!("{} (unverified)", format_object(object)),
                (false, false) => format_object(object),
            })?;
        }
    }
    if unverified_count > 0 {
        print_diagnostic(format_args!(
            "warning: {unverified_count} of these objects may be readable, and are marked as \
             unverified: a node has yet to list them, their repair is pending, or only a failed \
             repair marks them. Read each, and check it with `coravel object inspect`, before you \
             delete it"
        ));
    }
    if !offering_nodes.is_empty() {
        print_diagnostic(format_args!(
            "warning: these objects may be intact on nodes that store groups which the cluster map \
             does not assign to them ({}): repeat the drains and replacements that a catalog \
             restore has undone before you delete any object",
            format_node_names(&Vec::from_iter(offering_nodes))
        ));
    }
    if !nodes_with_unnamed_failures.is_empty() {
        print_diagnostic(format_args!(
            "warning: this list may be incomplete, because nodes have more failed repairs than \
             their reports name ({}): an object whose projections are stored with wrong bytes can \
             be missing from it",
            format_node_names(&Vec::from_iter(nodes_with_unnamed_failures))
        ));
    }
    Ok(())
}

fn format_summary(status: &ClusterStatus) -> String {
    let objects = format!(
        "{} in {} segments",
        status.object_count, status.segment_count
    );
    format_table([
        ["Reads:".to_owned(), format_reads(status)],
        ["Writes:".to_owned(), format_writes(status)],
        ["Redundancy:".to_owned(), format_redundancy(status)],
        ["Objects:".to_owned(), objects],
        ["Repair:".to_owned(), format_repair(status)],
        ["Catalog:".to_owned(), format_catalog(&status.catalog)],
        ["Features:".to_owned(), format_features(&status.processes)],
    ])
}

fn count_unreadable_segments(status: &ClusterStatus) -> u64 {
    match status.unreadable_segment_count + status.unverified_segment_count {
        // A leader of release 0.6.0 sends neither count.
        0 => (status.segments_by_reachable_projections[..ROW_COUNT].iter()).sum(),
        _ => status.unreadable_segment_count,
    }
}

fn format_reads(status: &ClusterStatus) -> String {
    let total = status.segment_count;
    match (
        count_unreadable_segments(status),
        status.unverified_segment_count,
    ) {
        (0, 0) if status.readable => "served".to_owned(),
        // No segment explains it, so the catalog lacks a lease.
        (0, 0) => "REFUSED: see the PROBLEMS below".to_owned(),
        (0, unverified) => format!("UNVERIFIED for {unverified} of {total} segments"),
        (count, 0) => format!("FAILING for {count} of {total} segments"),
        (count, unverified) => {
            format!("FAILING for {count} of {total} segments, and UNVERIFIED for {unverified}")
        }
    }
}

fn format_writes(status: &ClusterStatus) -> String {
    if status.writable && status.processes.problem_count > 0 {
        return "accepted by the nodes, but see the PROBLEMS below".to_owned();
    } else if status.writable {
        return "accepted".to_owned();
    }
    if status.catalog.is_full {
        return "REFUSED: the catalog's disks are almost full".to_owned();
    }
    let owners = || status.nodes.iter().filter(|node| node.group_count > 0);
    let causes = [
        (None, "nodes down"),
        (Some(DiskHealth::Full), "disks full"),
        (Some(DiskHealth::Failed), "disks failed"),
    ];
    let causes = causes.into_iter().filter_map(|(health, cause)| {
        let count = owners().filter(|node| node.disk_health == health).count();
        (count > 0).then(|| format!("{count} {cause}"))
    });
    match causes.collect::<Vec<_>>().join(", ") {
        causes if causes.is_empty() && owners().next().is_some() => {
            "REFUSED: see the PROBLEMS below".to_owned()
        }
        causes if causes.is_empty() => "REFUSED: the placement groups are not placed".to_owned(),
        causes => format!("REFUSED: no placement group has five writable nodes ({causes})"),
    }
}

fn format_redundancy(status: &ClusterStatus) -> String {
    let lag = Duration::from_secs_f64(status.redundancy_lag_seconds);
    let is_owner_working = |node: &NodeStatus| {
        node.group_count == 0 || node.disk_health.is_some_and(|it| it != DiskHealth::Failed)
    };
    if lag.is_zero() {
        return "full: every segment is on six operators".to_owned();
    } else if lag <= NORMAL_REDUNDANCY_LAG && status.nodes.iter().all(is_owner_working) {
        let seconds = lag.as_secs_f64().ceil();
        return format!("full, except for the writes of the last {seconds} s");
    }
    let counts = status.segments_by_reachable_projections.iter().enumerate();
    let counts: Vec<_> = (counts.rev().filter(|(_, count)| **count > 0))
        .map(|(projection_count, count)| format!("{count} with {projection_count}"))
        .collect();
    format!(
        "DEGRADED, lag {}; segments by reachable projections: {}",
        humantime::format_duration(Duration::from_secs(lag.as_secs())),
        counts.join(", ")
    )
}

fn format_repair(status: &ClusterStatus) -> String {
    let repair = &status.repair;
    let mut text = format!(
        "{} pending ({}), {} in flight, {}/s",
        repair.pending_count,
        format_bytes(repair.pending_bytes),
        repair.in_flight_count,
        format_bytes(repair.bytes_per_second),
    );
    let nodes = &status.repair_blocking_nodes;
    if !nodes.is_empty() {
        let (count, names) = (nodes.len(), format_node_names(nodes));
        text += &format!("; BLOCKED by full disks on {count} nodes: {names}");
    }
    text
}

fn format_node_names(nodes: &[NodeId]) -> String {
    let names = nodes.iter().take(MAX_NAMED_NODE_COUNT);
    let mut names: Vec<_> = names.map(NodeId::to_string).collect();
    if nodes.len() > names.len() {
        names.push("...".to_owned());
    }
    names.join(", ")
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
    match catalog.backup_age_seconds {
        Some(seconds) => format!("{text}; backup {seconds} s old"),
        None => format!("{text}; NO BACKUP"),
    }
}

fn format_features(processes: &ProcessSummary) -> String {
    let (level, available) = (processes.feature_level, processes.available_feature_level);
    match available > level {
        true => format!("level {level}; `coravel upgrade finalize` turns on level {available}"),
        false => format!("level {level}"),
    }
}

fn format_releases(releases: &[ReleaseStatus]) -> String {
    let header = ["REPLICAS", "NODES", "GATEWAYS", "SOFTWARE"].map(String::from);
    let rows = releases.iter().map(|release| {
        [
            release.replica_count.to_string(),
            release.node_count.to_string(),
            release.gateway_count.to_string(),
            (release.software.as_ref()).map_or("unknown".to_owned(), ToString::to_string),
        ]
    });
    format_table([header].into_iter().chain(rows))
}

fn format_problems(processes: &ProcessSummary) -> String {
    let mut text = format!("{} PROBLEMS:", processes.problem_count);
    for problem in &processes.problems {
        // Another party wrote the description.
        let description = problem.description.replace(char::is_control, " ");
        text += &format!("\n  {}: {description}", problem.process);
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
        let disks = [
            (operator.full_disk_count, "FULL"),
            (operator.failed_disk_count, "FAILED"),
        ];
        let disks = disks.into_iter().filter(|(count, _)| *count > 0);
        let disks: String = (disks.map(|(count, it)| format!(", {count} disks {it}"))).collect();
        [
            operator.name.escape_debug().to_string(),
            operator
                .slot
                .map_or("-".to_owned(), |slot| slot.to_string()),
            format!("{}/{}", operator.up_node_count, operator.node_count),
            operator.audit_failure_count.to_string(),
            format!("{state}{disks}"),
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
    let mut text = if count == 0 {
        format!(
            "{} segments are not verified to be readable. \
             `coravel status --unrecoverable` lists their objects.",
            status.unverified_segment_count
        )
    } else if count > count_unreadable_segments(status) {
        format!(
            "The repairs of {count} segments have fewer than four usable helpers. \
             `coravel status --unrecoverable` lists the objects that may be unreadable."
        )
    } else {
        format!(
            "{count} segments have fewer than four reachable projections. \
             `coravel status --unrecoverable` lists all of their objects."
        )
    };
    for object in &status.unrecoverable_objects {
        text += &format!("\n  {}", format_object(object));
    }
    if !status.repair_failing_nodes.is_empty() {
        let names = format_node_names(&status.repair_failing_nodes);
        text += &format!("\nNodes whose repairs have failed because of a helper's reply: {names}");
    }
    text
}

fn format_object(object: &AffectedObject) -> String {
    let name = format!("s3://{}/{}", object.bucket, object.key);
    format!("hospital {}: {name:?}", object.hospital)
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
