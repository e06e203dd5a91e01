//! `coravel events`.

use super::admin::PartyArguments;
use super::names::PartyNames;
use super::quota::format_quota;
use crate::terminal::{format_bytes, format_seconds, print_diagnostic, print_line};
use crate::timestamp::format_unix_seconds;
use anyhow::Result;
use clap::Args;
use coravel_admin::Administrator;
use coravel_protocol::events::{Action, Event, EventKind};
use coravel_protocol::query::ListEvents;
use coravel_runtime::read_wall_clock_ms;
use coravel_types::{CommitIndex, Revocation};
use std::time::Duration;

const SHORT_KEY_LENGTH: usize = 8;

#[derive(Args)]
pub struct EventArguments {
    /// Print one JSON object per line
    #[arg(long)]
    json: bool,
    /// Only list the events of this last period, such as 7days
    #[arg(long, value_name = "DURATION", value_parser = coravel_admin::parse_duration)]
    since: Option<Duration>,
    #[command(flatten)]
    party: PartyArguments,
}

impl EventArguments {
    pub async fn run_command(self) -> Result<()> {
        let administrator = self.party.create_administrator()?;
        let status = administrator.get_status().await?;
        let mut names = PartyNames::from_status(&status);
        // The root key and its records may be offline.
        let hospitals = administrator
            .open_trust()
            .and_then(|trust| trust.list_hospital_names());
        names.hospitals = hospitals.unwrap_or_default();
        let (mut events, removed_count) = fetch_events(&administrator).await?;
        if let Some(period) = self.since {
            let start_ms = u128::from(read_wall_clock_ms()).saturating_sub(period.as_millis());
            events.retain(|(_, event)| u128::from(event.unix_ms) >= start_ms);
        }
        for (index, event) in events {
            print_line(self.format_event(&names, index, &event))?;
        }
        if removed_count > 0 {
            print_diagnostic(format_args!(
                "note: the log's bounds have removed {removed_count} older events"
            ));
        }
        Ok(())
    }

    fn format_event(&self, names: &PartyNames, index: CommitIndex, event: &Event) -> String {
        let time = format_unix_seconds(event.unix_ms / 1000);
        let actor = names.format_process(event.actor);
        let description = match &event.kind {
            EventKind::Action(action) => describe_action(names, action),
            EventKind::LossStarted(loss) => format!("LOST: {}", names.format_loss(*loss)),
            EventKind::LossEnded(loss) => format!("loss ended: {}", names.format_loss(*loss)),
        };
        if self.json {
            let object = serde_json::json!({
                "commit_index": index,
                "time": time,
                "actor": actor,
                "actor_key": event.actor_key,
                "description": description,
                "event": event.kind,
            });
            return object.to_string();
        }
        let key = event
            .actor_key
            .map_or("-".to_owned(), |key| key.to_string());
        format!("{time}  {actor:16}  {key:SHORT_KEY_LENGTH$.SHORT_KEY_LENGTH$}  {description}")
    }
}

/// Returns the events in the order of their commits, and `EventPage::removed_count`.
async fn fetch_events(administrator: &Administrator) -> Result<(Vec<(CommitIndex, Event)>, u64)> {
    let (mut events, mut cursor) = (Vec::new(), None);
    loop {
        let page = administrator
            .get_catalog()
            .run_query(ListEvents { cursor })
            .await?;
        events.extend(page.events);
        cursor = page.next_cursor;
        if cursor.is_none() {
            events.sort_by_key(|(index, _)| *index);
            return Ok((events, page.removed_count));
        }
    }
}

fn describe_action(names: &PartyNames, action: &Action) -> String {
    let format_operator = |id| names.format_operator(id);
    let format_node = |id| names.format_node(id);
    match *action {
        Action::EnrolOperator { operator, slot } => {
            let slot = slot.map_or("no slot".to_owned(), |slot| format!("slot {slot}"));
            format!(
                "enrolled operator {} with {slot}",
                format_operator(operator)
            )
        }
        Action::PlaceGroups { group_count } => format!("placed {group_count} groups"),
        Action::ReplaceOperator { old, new } => {
            let (old, new) = (format_operator(old), format_operator(new));
            format!("replaced operator {old} with {new}")
        }
        Action::AddNode { node } => format!("added node {}", format_node(node)),
        Action::ReplaceDisk { node } => {
            format!("started node {} on another disk", format_node(node))
        }
        Action::DrainNode { node } => format!("drained node {}", format_node(node)),
        Action::MarkNodeIn { node } => format!("marked in node {}", format_node(node)),
        Action::ApproveCapacity {
            node,
            capacity_bytes,
        } => {
            let capacity = format_bytes(capacity_bytes);
            format!("approved {capacity} for node {}", format_node(node))
        }
        Action::DrainHost { ref host, .. } => format!("drained host {host:?}"),
        Action::SetMaintenance {
            ref host,
            duration_seconds: 0,
            ..
        } => format!("ended the maintenance of host {host:?}"),
        Action::SetMaintenance {
            ref host,
            duration_seconds,
            ..
        } => {
            let duration = format_seconds(duration_seconds.into());
            format!("started a maintenance of {duration} on host {host:?}")
        }
        Action::Revoke { revocation } => match revocation {
            Revocation::Identity(identity) => format!("revoked {}", names.format_process(identity)),
            Revocation::Operator(id) => format!("revoked operator {}", format_operator(id)),
            Revocation::Hospital(id) => format!("revoked hospital {}", names.format_hospital(id)),
            Revocation::Key(key) => format!("revoked key {key}"),
        },
        Action::FinalizeUpgrade { feature_level } => {
            format!("finalized feature level {feature_level}")
        }
        Action::ReplaceCatalogHost { old, new } => format!("replaced catalog {old} with {new}"),
        Action::RestoreCatalog {
            incarnation,
            last_index,
        } => {
            format!("restored the catalog to commit {last_index} of incarnation {incarnation}")
        }
        Action::AcceptLoss { incarnation } => {
            format!("accepted the lost commits of incarnation {incarnation}")
        }
        Action::SetQuota {
            hospital,
            quota_bytes,
        } => {
            let (name, quota) = (names.format_hospital(hospital), format_quota(quota_bytes));
            format!("set the quota of hospital {name} to {quota}")
        }
        Action::StartErasure {
            version_count,
            upload_count,
            ..
        } => {
            format!("started to erase {version_count} versions and {upload_count} uploads")
        }
        Action::RequestErasure {
            erasure,
            segment_count,
            size_bytes,
            ..
        } => {
            let size = format_bytes(size_bytes);
            format!("requested immediate erasure {erasure} of {segment_count} segments ({size})")
        }
        Action::ApproveErasure { hospital, erasure } => {
            let name = names.format_hospital(hospital);
            format!("approved immediate erasure {erasure} of hospital {name}")
        }
        Action::ServeUnfenced => "let the catalog serve without a fence".to_owned(),
    }
}
