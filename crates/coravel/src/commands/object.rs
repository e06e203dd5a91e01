//! `coravel object`.

use super::erasure::{EraseArguments, confirm_locks};
use super::gateway::GatewayArguments;
use super::object_restore::RestoreArguments;
use super::sealed_names::{OpenNamesArguments, reject_sealed_key};
use crate::terminal::print_line;
use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use coravel_client::{ClientError, ObjectName, VersionName};
use coravel_protocol::command::Refusal;

#[derive(Subcommand)]
pub enum ObjectCommand {
    /// List the object's segments with the node and the recorded digest of each slot
    Inspect(ObjectArguments),
    /// Re-encode the object, and fail unless all six stored projections equal the result
    Verify(ObjectArguments),
    /// Return the keys of a bucket with versioning to their versions of an earlier time
    Restore(RestoreArguments),
    /// Erase every version and upload of some keys, and collect the nodes' receipt
    Erase(EraseArguments),
    /// State that the locks which a catalog restore has lost are set again, so that deletions resume
    ConfirmLocks(GatewayArguments),
    /// Print this hospital's lines of the Trust's list of unrecoverable objects, with plain keys
    OpenNames(OpenNamesArguments),
}

#[derive(Args)]
pub struct ObjectArguments {
    #[arg(value_name = "s3://BUCKET/KEY", value_parser = parse_object_url)]
    name: ObjectName,
    /// The version to examine instead of the current one
    #[arg(long, value_name = "ID")]
    version_id: Option<VersionName>,
    /// Print one JSON document
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    gateway: GatewayArguments,
}

pub(super) fn parse_object_url(url: &str) -> Result<ObjectName, &'static str> {
    url.strip_prefix("s3://")
        .and_then(|path| path.split_once('/'))
        .filter(|(bucket, key)| !bucket.is_empty() && !key.is_empty())
        .map(|(bucket, key)| ObjectName {
            bucket: bucket.into(),
            key: key.into(),
        })
        .ok_or("expected s3://BUCKET/KEY")
}

impl ObjectCommand {
    pub async fn run_command(self) -> Result<()> {
        let (arguments, compares_bytes) = match self {
            Self::Inspect(arguments) => (arguments, false),
            Self::Verify(arguments) => (arguments, true),
            Self::OpenNames(arguments) => return arguments.run_command().await,
            Self::Restore(arguments) => return arguments.run_command().await,
            Self::ConfirmLocks(gateway) => return confirm_locks(&gateway).await,
            Self::Erase(arguments) => return arguments.run_command().await,
        };
        let (context, config) = arguments.gateway.create_context()?;
        let client = coravel_s3::start_client(&context, &config).await?;
        let result = client
            .examine_version(&arguments.name, arguments.version_id, compares_bytes)
            .await;
        if let Err(ClientError::Refused(Refusal::NoSuchKey | Refusal::NoSuchVersion)) = result {
            reject_sealed_key(&client, &arguments.name).await?;
        }
        let report = result?;
        if arguments.json {
            print_line(serde_json::to_string_pretty(&report)?)?
        } else {
            print_line(&report)?
        }
        ensure!(
            !compares_bytes || report.is_intact(),
            "not every projection is present and equal to a fresh encode"
        );
        Ok(())
    }
}
