//! `coravel hospital erasure`: the Trust's part of an immediate erasure.

use crate::commands::admin::AdminArguments;
use crate::terminal::{format_bytes, print_line};
use anyhow::{Result, bail};
use clap::Subcommand;
use coravel_admin::Administrator;
use coravel_protocol::command::Command;
use coravel_protocol::erasure::{ErasureCommand, ErasureRequest, ErasureState};
use coravel_protocol::query::ListErasureRequests;
use coravel_types::ErasureId;

#[derive(Subcommand)]
pub enum ApprovalCommand {
    /// List the requests that await an approval or have had one recently
    List(AdminArguments),
    /// End the grace period of a request's data. Nothing can restore it afterwards
    Approve {
        /// The ID that the hospital has confirmed to you by another channel
        #[arg(value_name = "ID")]
        erasure: ErasureId,
        #[command(flatten)]
        admin: AdminArguments,
    },
}

async fn list_requests(administrator: &Administrator) -> Result<Vec<ErasureRequest>> {
    let mut requests = administrator
        .get_catalog()
        .run_query(ListErasureRequests {})
        .await?;
    requests.retain(|request| request.state != ErasureState::Open);
    Ok(requests)
}

fn format_request(administrator: &Administrator, request: &ErasureRequest) -> String {
    // The Trust's records may be offline.
    let names = administrator
        .open_trust()
        .and_then(|trust| trust.list_hospital_names());
    let name = names
        .ok()
        .and_then(|mut names| names.remove(&request.hospital));
    format!(
        "{} of hospital {}: {} segments, {}",
        request.id,
        name.unwrap_or_else(|| request.hospital.to_string()),
        request.segment_count,
        format_bytes(request.size_bytes)
    )
}

impl ApprovalCommand {
    pub async fn run_command(self) -> Result<()> {
        let (Self::List(admin) | Self::Approve { admin, .. }) = &self;
        let administrator = admin.create_administrator()?;
        let requests = list_requests(&administrator).await?;
        let Self::Approve { erasure, .. } = self else {
            for request in &requests {
                let is_approved = request.state == ErasureState::Approved;
                let state = if is_approved {
                    "approved"
                } else {
                    "awaits approval"
                };
                print_line(format_args!(
                    "{}, {state}",
                    format_request(&administrator, request)
                ))?;
            }
            return Ok(());
        };
        let Some(request) = requests.iter().find(|request| request.id == erasure) else {
            bail!(
                "no hospital has requested erasure {erasure}; see `coravel hospital erasure list`"
            );
        };
        let command = ErasureCommand::Approve {
            hospital: request.hospital,
            erasure,
        };
        administrator
            .get_catalog()
            .run_command(Command::Erasure(command))
            .await?;
        Ok(print_line(format_args!(
            "Approved erasure {}.",
            format_request(&administrator, request)
        ))?)
    }
}
