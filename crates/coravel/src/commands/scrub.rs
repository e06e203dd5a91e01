//! `coravel scrub`.

use super::admin::AdminArguments;
use crate::terminal::{format_bytes, print_diagnostic, print_line};
use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use coravel_protocol::node::{NodeRequest, ScrubSummary};
use coravel_rpc::{NodeClient, receive_reply};
use coravel_transport::StreamOptions;
use coravel_types::{ClusterMap, DiskHealth, NodeId, NodeState, Slot};
use futures::future::join_all;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const START_TIMEOUT: Duration = Duration::from_secs(30);
/// Each pass after the first scrubs the nodes that received a group during the previous one.
const MAX_PASS_COUNT: usize = 8;

#[derive(Subcommand)]
pub enum ScrubCommand {
    /// Make every node that is up verify its projections and restore the damaged ones
    Start {
        /// Wait for the end, and fail if a projection remains damaged
        #[arg(long)]
        wait: bool,
        #[command(flatten)]
        admin: AdminArguments,
    },
}

impl ScrubCommand {
    pub async fn run_command(self) -> Result<()> {
        let Self::Start { wait, admin } = self;
        let administrator = admin.create_administrator()?;
        let mut client = NodeClient::new(administrator.open_view().await?);
        let mut map = client.get_view().get_map();
        let slot_operators = map.membership.slot_operators;
        let (mut targets, mut failed_disk_count) = (Vec::new(), 0);
        for node in administrator.get_status().await?.nodes {
            let holds_slot =
                |slot: &Slot| slot_operators[slot.to_index()] == Some(node.id.operator);
            match (Slot::ALL.into_iter().find(holds_slot), node.disk_health) {
                (Some(_), Some(DiskHealth::Failed)) => {
                    print_diagnostic(format_args!(
                        "node {}: its disk has failed, and is skipped",
                        node.id
                    ));
                    failed_disk_count += usize::from(node.state == NodeState::In);
                }
                (Some(slot), Some(_)) => targets.push((node.id, slot)),
                (Some(_), None) if node.state == NodeState::In => {
                    print_diagnostic(format_args!(
                        "warning: node {} is down and is skipped",
                        node.id
                    ));
                }
                _ => {}
            }
        }
        ensure!(!targets.is_empty(), "no node is up");

        let (mut summaries, mut failed_nodes) = (BTreeMap::new(), BTreeSet::new());
        for _ in 0..MAX_PASS_COUNT {
            let scrubs = targets
                .iter()
                .map(|&(node, slot)| scrub_node(&client, node, slot, wait));
            let results = join_all(scrubs).await;
            for ((node, _), result) in targets.drain(..).zip(results) {
                match result {
                    Ok(summary) => merge_summary(summaries.entry(node).or_default(), summary),
                    Err(error) => {
                        print_diagnostic(format_args!("node {node}: {error:#}"));
                        failed_nodes.insert(node);
                    }
                }
            }
            if wait {
                // A scrub covers only the groups that its node owns from its start to its end.
                client = NodeClient::new(administrator.open_view().await?);
                let previous_map = std::mem::replace(&mut map, client.get_view().get_map());
                targets.extend(list_new_owners(&previous_map, &map));
            }
            if targets.is_empty() {
                break;
            }
        }
        let summaries = Vec::from_iter(summaries.into_values());
        if wait {
            report_summaries(&summaries)?
        } else {
            print_line(format_args!(
                "Started a scrub on {} nodes.",
                summaries.len()
            ))?
        }
        let failure_count = failed_disk_count + failed_nodes.len();
        ensure!(
            failure_count == 0,
            "the scrub failed on {failure_count} nodes"
        );
        ensure!(
            targets.is_empty(),
            "{} nodes have unverified groups, because groups moved during each of {MAX_PASS_COUNT} passes",
            targets.len()
        );
        Ok(())
    }
}

/// Returns the nodes that have received a group since `previous`, even one that they had owned then.
fn list_new_owners(previous: &ClusterMap, current: &ClusterMap) -> BTreeSet<(NodeId, Slot)> {
    let is_restored = previous.version.incarnation != current.version.incarnation;
    let mut owners = BTreeSet::new();
    for (group, assignments) in current.list_groups() {
        for slot in Slot::ALL {
            let assignment = assignments[slot.to_index()];
            if is_restored || previous.get_assignment(group, slot) != Some(assignment) {
                owners.insert((assignment.owner, slot));
            }
        }
    }
    owners
}

/// Adds a node's `latest` pass to `total`. That pass has found the unrepaired projections again,
/// unless their group has moved to a node that is scrubbed too.
fn merge_summary(total: &mut ScrubSummary, latest: ScrubSummary) {
    let repaired_count = total.damaged_count.saturating_sub(total.unrepaired_count);
    *total = ScrubSummary {
        damaged_count: latest.damaged_count.saturating_add(repaired_count),
        deleted_count: latest.deleted_count.saturating_add(total.deleted_count),
        ..latest
    };
}

/// Returns an empty summary unless `wait` is set.
async fn scrub_node(
    client: &NodeClient,
    node: NodeId,
    slot: Slot,
    wait: bool,
) -> Result<ScrubSummary> {
    let start_scrub = async {
        let options = StreamOptions::default();
        let mut stream = client
            .send_request(node, slot, &NodeRequest::Scrub, options)
            .await?;
        receive_reply::<()>(&mut stream).await.map(|()| stream)
    };
    let mut stream = tokio::time::timeout(START_TIMEOUT, start_scrub)
        .await
        .with_context(|| format!("no reply within {START_TIMEOUT:?}"))??;
    if wait {
        Ok(stream.receive_message().await?)
    } else {
        Ok(ScrubSummary::default())
    }
}

fn report_summaries(summaries: &[ScrubSummary]) -> Result<()> {
    let sum_field = |get_field: fn(&ScrubSummary) -> u64| {
        summaries.iter().map(get_field).fold(0, u64::saturating_add)
    };
    let unrepaired_count = sum_field(|summary| summary.unrepaired_count);
    print_line(format_args!(
        "Checked {} projections ({}) on {} nodes: {} damaged, {unrepaired_count} unrepaired, {} deleted.",
        sum_field(|summary| summary.checked_count),
        format_bytes(sum_field(|summary| summary.checked_bytes)),
        summaries.len(),
        sum_field(|summary| summary.damaged_count),
        sum_field(|summary| summary.deleted_count),
    ))?;
    ensure!(
        unrepaired_count == 0,
        "{unrepaired_count} projections remain damaged"
    );
    Ok(())
}
