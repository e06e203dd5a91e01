//! `coravel object open-names`, which gives a hospital the plain keys in the Trust's reports.

use super::gateway::GatewayArguments;
use crate::terminal::print_line;
use anyhow::{Context, Result, bail};
use clap::Args;
use coravel_client::{Client, ObjectName};
use coravel_protocol::status::AffectedObject;
use coravel_types::Identity;
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::PathBuf;

#[derive(Args)]
pub struct OpenNamesArguments {
    /// The output of `coravel status --unrecoverable --json`
    #[arg(long, value_name = "FILE")]
    from: PathBuf,
    #[command(flatten)]
    gateway: GatewayArguments,
}

/// A line of `coravel status --unrecoverable --json`.
#[derive(Serialize, Deserialize)]
pub(super) struct ReportedObject {
    #[serde(flatten)]
    pub object: AffectedObject,
    pub unverified: bool,
}

impl OpenNamesArguments {
    pub async fn run_command(self) -> Result<()> {
        let path = self.from.display();
        let file = File::open(&self.from).with_context(|| format!("cannot open --from {path}"))?;
        let client = start_reading_client(&self.gateway).await?;
        let mut first_error = None;
        for (line_number, line) in (1..).zip(BufReader::new(file).lines()) {
            let mut report: ReportedObject = serde_json::from_str(&line?).with_context(|| {
                format!("line {line_number} of {path} is not from `status --unrecoverable --json`")
            })?;
            if matches!(client.get_endpoint().get_identity(),
                Identity::Gateway(gateway) if gateway.hospital == report.object.hospital)
            {
                let result = open_key(&client, &mut report.object).await;
                let context = || format!("the key in line {line_number} stays sealed");
                first_error = first_error.or(result.with_context(context).err());
                print_line(serde_json::to_string(&report)?)?;
            }
        }
        first_error.map_or(Ok(()), Err)
    }
}

/// Unlike `GatewayArguments::start_client`, it does not wait until the cluster accepts writes.
async fn start_reading_client(gateway: &GatewayArguments) -> Result<Client> {
    let (context, config) = gateway.create_context()?;
    Ok(coravel_s3::start_client(&context, &config).await?)
}

async fn open_key(client: &Client, object: &mut AffectedObject) -> Result<()> {
    if object.is_key_sealed {
        object.key = client.open_sealed_key(&object.bucket, &object.key).await?;
        object.is_key_sealed = false;
    }
    Ok(())
}

/// Fails with the plain key if `name.key` is a sealed key of its bucket, as in the Trust's reports.
pub(super) async fn reject_sealed_key(client: &Client, name: &ObjectName) -> Result<()> {
    if let Ok(key) = client.open_sealed_key(&name.bucket, &name.key).await {
        let url = format!("s3://{}/{key}", name.bucket);
        bail!("KEY is the sealed form of {url:?}: use that name in commands and S3 requests");
    }
    Ok(())
}

/// Opens the keys in a hospital's status. They stay sealed unless `config` is a gateway's whose
/// keyring opens them.
pub(super) async fn open_status_keys(config: PathBuf, objects: &mut [AffectedObject]) {
    if objects.iter().any(|object| object.is_key_sealed)
        && let Ok(client) = start_reading_client(&GatewayArguments { config }).await
    {
        for object in objects {
            drop(open_key(&client, object).await);
        }
        client.shut_down().await;
    }
}
