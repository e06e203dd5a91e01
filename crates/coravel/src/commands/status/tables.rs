//! The lists of the status.

use crate::commands::names::PartyNames;
use crate::commands::quota::format_quota;
use crate::terminal::{format_bytes, format_seconds};
use crate::timestamp::format_unix_seconds;
use coravel_protocol::process::{ProcessSummary, ReleaseStatus};
use coravel_protocol::scope::StatusScope;
use coravel_protocol::status::{ClusterStatus, NodeStatus, OperatorStatus};
use std::collections::BTreeMap;

const MAX_LISTED_LOSS_COUNT: usize = 24;

pub fn format_releases(releases: &[ReleaseStatus]) -> String {
    let header = ["REPLICAS", "NODES", "GATEWAYS", "SOFTWARE"].map(String::from);
    let rows = releases.iter().map(|release| {
        [
            release.replica_count.to_string(),
            release.node_count.to_string(),
            release.gateway_count.to_string(),
            release
                .software
                .as_ref()
                .map_or("unknown".to_owned(), ToString::to_string),
        ]
    });
    format_table([header].into_iter().chain(rows))
}

pub fn format_usage(status: &ClusterStatus) -> Option<String> {
    let header = ["HOSPITAL", "STORED", "IN GRACE PERIOD", "QUOTA"].map(String::from);
    let rows = status.usage.iter().map(|usage| {
        [
            usage.hospital.to_string(),
            format_bytes(usage.stored_bytes),
            format_bytes(usage.grace_period_bytes),
            format_quota(usage.quota_bytes),
        ]
    });
    let mut text = format_table([header].into_iter().chain(rows));
    if status.is_counting_usage {
        text += "\nThe catalog is still counting the data from before the upgrade.";
    }
    (!status.usage.is_empty()).then_some(text)
}

pub fn format_problems(processes: &ProcessSummary) -> String {
    let mut text = format!("{} PROBLEMS:", processes.problem_count);
    for problem in &processes.problems {
        // Another party wrote the description.
        let description = problem.description.replace(char::is_control, " ");
        text += &format!("\n  {}: {description}", problem.process);
    }
    text
}

pub fn format_operators(status: &ClusterStatus) -> String {
    let header = ["OPERATOR", "SLOT", "NODES UP", "AUDIT FAILURES", "STATE"].map(String::from);
    let scope = status.processes.scope;
    let rows = status.operators.iter().map(|operator| {
        let nodes = status
            .nodes
            .iter()
            .filter(|node| Some(node.id.operator) == operator.id);
        let waiting_count = nodes.clone().filter(|node| node.is_awaiting_lease).count();
        let is_announced = status
            .list_lost_operators()
            .all(|(lost, _)| lost.id != operator.id)
            && nodes
                .clone()
                .any(|node| node.maintenance_end_unix_ms.is_some());
        let is_own =
            scope == StatusScope::Trust || Some(scope) == operator.id.map(StatusScope::Operator);
        let state = match operator {
            OperatorStatus { replaced: true, .. } => "replaced",
            OperatorStatus { slot: None, .. } => "standby",
            OperatorStatus {
                reachable: false, ..
            } if is_announced => "in maintenance",
            OperatorStatus {
                reachable: true,
                up_node_count: 0,
                ..
            } => "waiting for the catalog's lease",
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
        let disks: String = disks
            .map(|(count, state)| format!(", {count} disks {state}"))
            .collect();
        [
            operator.name.escape_debug().to_string(),
            operator
                .slot
                .map_or("-".to_owned(), |slot| slot.to_string()),
            format!(
                "{}/{}",
                operator.up_node_count as usize + waiting_count,
                operator.node_count
            ),
            if is_own {
                operator.audit_failure_count.to_string()
            } else {
                "-".to_owned()
            },
            format!("{state}{disks}"),
        ]
    });
    format_table([header].into_iter().chain(rows))
}

/// Lists the losses that have not ended, and for each lost operator the command that replaces it.
pub fn format_losses(status: &ClusterStatus) -> Option<String> {
    let names = PartyNames::from_status(status);
    let mut text = format!("{} LOSSES:", status.losses.len());
    for loss in status.losses.iter().take(MAX_LISTED_LOSS_COUNT) {
        let (name, age) = (
            names.format_loss(loss.loss),
            format_seconds(loss.elapsed_seconds),
        );
        text += &format!("\n  {name}, for {age}");
    }
    if status.losses.len() > MAX_LISTED_LOSS_COUNT {
        text += "\n  ...";
    }
    if status.processes.scope == StatusScope::Trust && !status.lacks_lease {
        for (operator, _) in status.list_lost_operators() {
            text += &format!("\n{}", describe_replacement(operator));
        }
    }
    (!status.losses.is_empty()).then_some(text)
}

fn describe_replacement(operator: &OperatorStatus) -> String {
    let name = operator.name.escape_debug();
    match &operator.suggested_standby {
        Some(standby) => format!(
            "If {name} will not return with its disks, run: coravel operator replace {name} --with {}",
            standby.escape_debug()
        ),
        None => format!(
            "No standby is up with the space for the slot of {name}. If it will not return, enrol a successor."
        ),
    }
}

pub fn format_maintenance(nodes: &[NodeStatus]) -> Option<String> {
    let ends = nodes
        .iter()
        .filter_map(|node| Some((&node.host, node.maintenance_end_unix_ms?)));
    let lines = BTreeMap::from_iter(ends)
        .into_iter()
        .map(|(host, end_unix_ms)| {
            let end = format_unix_seconds(end_unix_ms / 1000);
            format!(
                "Host {} is in maintenance until {end}.",
                host.escape_debug()
            )
        });
    Some(Vec::from_iter(lines).join("\n")).filter(|text| !text.is_empty())
}

pub fn format_nodes(status: &ClusterStatus) -> String {
    let names = PartyNames::from_status(status);
    let header = [
        "NODE",
        "STATE",
        "DISK",
        "GROUPS",
        "UNRELEASED",
        "USED",
        "FREE",
        "OPERATOR",
        "HOST",
        "MOUNT POINT",
    ]
    .map(String::from);
    let rows = status.nodes.iter().map(|node| {
        let absence = if node.is_awaiting_lease {
            "waiting"
        } else {
            "DOWN"
        };
        [
            node.id.to_string(),
            format!("{:?}", node.state).to_lowercase(),
            node.disk_health.map_or(absence.to_owned(), |health| {
                format!("{health:?}").to_lowercase()
            }),
            node.group_count.to_string(),
            node.unreleased_group_count.to_string(),
            format_bytes(node.used_bytes),
            format_bytes(node.free_bytes),
            names.format_operator(node.id.operator),
            // Another party wrote these two.
            node.host.replace(char::is_control, " "),
            // A leader before release 0.8.0 sends neither.
            match (node.mount_point.as_deref(), node.host.is_empty()) {
                (Some(path), _) => path.replace(char::is_control, " "),
                (None, false) => "/".to_owned(),
                (None, true) => String::new(),
            },
        ]
    });
    format_table([header].into_iter().chain(rows))
}

pub fn format_table<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> String {
    let rows: Vec<_> = rows.into_iter().collect();
    let widths: [usize; N] = std::array::from_fn(|column| {
        rows.iter()
            .map(|row| row[column].chars().count())
            .max()
            .unwrap_or(0)
    });
    let lines = rows.iter().map(|row| {
        let cells = row
            .iter()
            .zip(widths)
            .map(|(cell, width)| format!("{cell:width$}  "));
        cells.collect::<String>().trim_end().to_owned()
    });
    lines.collect::<Vec<_>>().join("\n")
}
