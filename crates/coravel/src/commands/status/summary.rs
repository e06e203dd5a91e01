//! The first lines of the status.

use super::tables::format_table;
use crate::terminal::{format_bytes, format_seconds};
use coravel_protocol::process::ProcessSummary;
use coravel_protocol::scope::StatusScope;
use coravel_protocol::status::{CatalogStatus, ClusterStatus, NodeStatus};
use coravel_types::{DiskHealth, NodeId, ROW_COUNT};
use std::time::Duration;

/// Nodes list new commits and report once a second each, so a healthy cluster lags up to 2 s.
const NORMAL_REDUNDANCY_LAG: Duration = Duration::from_secs(5);
const MAX_NAMED_NODE_COUNT: usize = 8;

pub fn format_summary(status: &ClusterStatus) -> String {
    let mut rows = vec![
        ("Reads:", format_reads(status)),
        ("Writes:", format_writes(status)),
        ("Redundancy:", format_redundancy(status)),
    ];
    if status.processes.scope.includes_totals() {
        let (objects, segments) = (status.object_count, status.segment_count);
        let versions = match status.noncurrent_version_count {
            0 => String::new(),
            count => format!(" and {count} noncurrent versions"),
        };
        rows.push((
            "Objects:",
            format!("{objects}{versions} in {segments} segments"),
        ));
        rows.push(("Repair:", format_repair(status)));
    }
    rows.push(("Catalog:", format_catalog(&status.catalog)));
    rows.push(("Features:", format_features(&status.processes)));
    format_table(
        rows.into_iter()
            .map(|(label, text)| [label.to_owned(), text]),
    )
}

pub fn count_unreadable_segments(status: &ClusterStatus) -> u64 {
    match status.unreadable_segment_count + status.unverified_segment_count {
        // A leader of release 0.6.0 sends neither count.
        0 => status.segments_by_reachable_projections[..ROW_COUNT]
            .iter()
            .sum(),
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
        _ if status.lacks_lease => "REFUSED: see the PROBLEMS below".to_owned(),
        _ if !status.processes.scope.includes_totals() => {
            "FAILING or UNVERIFIED for some segments of the cluster".to_owned()
        }
        // A leader of release 0.7.0 lacks a lease.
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
    } else if status.lacks_lease {
        return "REFUSED: see the PROBLEMS below".to_owned();
    } else if status.processes.scope != StatusScope::Trust {
        return "REFUSED: no placement group has five writable nodes, or see the PROBLEMS below"
            .to_owned();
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
        node.group_count == 0
            || node
                .disk_health
                .is_some_and(|health| health != DiskHealth::Failed)
    };
    if status.lacks_lease {
        return "UNKNOWN until the catalog has its lease".to_owned();
    } else if lag.is_zero() {
        return "full: every segment is on six operators".to_owned();
    } else if lag <= NORMAL_REDUNDANCY_LAG
        && status.nodes.iter().all(is_owner_working)
        && status.list_lost_operators().next().is_none()
    {
        let seconds = lag.as_secs_f64().ceil();
        return format!("full, except for the writes of the last {seconds} s");
    }
    let text = format!("DEGRADED, lag {}", format_seconds(lag.as_secs()));
    if !status.processes.scope.includes_totals() {
        return text;
    }
    let counts = status.segments_by_reachable_projections.iter().enumerate();
    let counts: Vec<_> = counts
        .rev()
        .filter(|(_, count)| **count > 0)
        .map(|(projection_count, count)| format!("{count} with {projection_count}"))
        .collect();
    format!(
        "{text}; segments by reachable projections: {}",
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

pub fn format_node_names(nodes: &[NodeId]) -> String {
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
    if available > level {
        format!("level {level}; `coravel upgrade finalize` turns on level {available}")
    } else {
        format!("level {level}")
    }
}
