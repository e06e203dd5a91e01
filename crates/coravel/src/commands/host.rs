//! `coravel host`.

use super::admin::{AdminArguments, PartyArguments};
use crate::terminal::{format_seconds, print_line};
use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use coravel_protocol::command::{AdminCommand, Command, MAX_MAINTENANCE_SECONDS};
use coravel_protocol::status::{ClusterStatus, OperatorStatus};
use coravel_types::{Identity, NodeState, WRITE_QUORUM};

#[derive(Subcommand)]
pub enum HostCommand {
    /// Check that a machine may stop, and keep its nodes from being marked out meanwhile
    Maintenance(MaintenanceArguments),
    /// Move the placement groups of all nodes of a machine to other machines
    Drain(HostSelection),
    /// Let the drained nodes of a machine own placement groups again
    MarkIn(HostSelection),
}

#[derive(Args)]
pub struct HostSelection {
    /// As in `coravel status --nodes`
    host: String,
    #[command(flatten)]
    admin: AdminArguments,
}

#[derive(Args)]
pub struct MaintenanceArguments {
    /// As in `coravel status --nodes`
    host: String,
    /// At most a day. Repeating the command checks again, and sets a new end
    #[arg(long = "for", value_name = "DURATION", default_value = "1h", value_parser = parse_seconds)]
    duration_seconds: u32,
    /// End the maintenance now
    #[arg(long, conflicts_with = "duration_seconds")]
    end: bool,
    #[command(flatten)]
    party: PartyArguments,
}

impl HostCommand {
    pub async fn run_command(self) -> Result<()> {
        let message = match self {
            Self::Maintenance(arguments) => arguments.set_maintenance().await?,
            Self::Drain(selection) => selection.drain_host().await?,
            Self::MarkIn(selection) => selection.mark_host_in().await?,
        };
        Ok(print_line(message)?)
    }
}

impl MaintenanceArguments {
    async fn set_maintenance(&self) -> Result<String> {
        let (administrator, host) = (self.party.create_administrator()?, &self.host);
        let command = Command::SetMaintenance {
            host: host.clone(),
            duration_seconds: if self.end { 0 } else { self.duration_seconds },
        };
        let result = administrator.get_catalog().run_command(command).await;
        if self.end {
            result?;
            return Ok(format!("The maintenance of host {host} has ended."));
        }
        result.with_context(|| format!("do not stop host {host}"))?;
        let mut message = format!(
            "Host {host} may stop: all data stays readable. For {}, its nodes are not marked out.",
            format_seconds(self.duration_seconds.into())
        );
        let status = administrator.get_status().await;
        if status.is_ok_and(|status| count_remaining_slots(&status) < WRITE_QUORUM) {
            message += "\nWarning: writes fail while it is stopped, because fewer than five operators remain.";
        }
        Ok(message)
    }
}

/// Counts the slots with a node that is up and not in maintenance. An operator's status has only
/// its own nodes, so for it this is an upper bound.
fn count_remaining_slots(status: &ClusterStatus) -> usize {
    let remains = |operator: &&OperatorStatus| {
        let mut nodes = status
            .nodes
            .iter()
            .filter(|node| Some(node.id.operator) == operator.id)
            .peekable();
        let is_listed = nodes.peek().is_some();
        let has_running_node =
            nodes.any(|node| node.disk_health.is_some() && node.maintenance_end_unix_ms.is_none());
        operator.holds_slot() && operator.reachable && (has_running_node || !is_listed)
    };
    status.operators.iter().filter(remains).count()
}

impl HostSelection {
    async fn drain_host(&self) -> Result<String> {
        let (administrator, host) = (self.admin.create_administrator()?, self.host.clone());
        let result = administrator
            .run_command(AdminCommand::DrainHost { host })
            .await;
        result.with_context(|| format!("cannot drain host {}", self.host))?;
        Ok(format!(
            "Host {} is draining; keep it running until `status --nodes` shows 0 unreleased groups \
             for each of its nodes.",
            self.host
        ))
    }

    async fn mark_host_in(&self) -> Result<String> {
        let (administrator, host) = (self.admin.create_administrator()?, &self.host);
        let map = administrator.open_view().await?.get_map();
        let mut nodes = Vec::from_iter(
            map.nodes
                .iter()
                .filter(|(_, node)| node.registration.host == *host),
        );
        ensure!(
            !nodes.is_empty(),
            "host {host:?} has no node; `coravel status --nodes` lists the hosts"
        );
        nodes.retain(|&(&id, node)| {
            node.state == NodeState::Draining && !map.is_revoked(Identity::Node(id))
        });
        for &(&node, _) in &nodes {
            administrator
                .run_command(AdminCommand::MarkNodeIn { node })
                .await?;
        }
        Ok(format!(
            "Marked in {} drained nodes of host {host}.",
            nodes.len()
        ))
    }
}

fn parse_seconds(text: &str) -> Result<u32> {
    let seconds = coravel_admin::parse_duration(text)
        .map_err(anyhow::Error::msg)?
        .as_secs();
    ensure!(
        (1..=MAX_MAINTENANCE_SECONDS.into()).contains(&seconds),
        "expected 1s to {}",
        format_seconds(MAX_MAINTENANCE_SECONDS.into())
    );
    Ok(seconds as u32)
}
