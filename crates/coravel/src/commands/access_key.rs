//! `coravel access-key`.

use super::gateway::{GatewayArguments, finish_client};
use crate::terminal::print_line;
use anyhow::{Context, Result};
use clap::{ArgGroup, Args, Subcommand};
use coravel_client::Client;
use coravel_s3::{
    AccessKey, Grants, Right, create_access_key, list_access_keys, record_revoked_access_key,
    reset_access_keys, revoke_access_key,
};
use coravel_segment::KeyId;
use serde_json::{Value, json};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

/// RFC 3339 has no later time.
const END_OF_YEAR_9999_SECONDS: u64 = 253_402_300_799;

#[derive(Args)]
#[command(group = ArgGroup::new("rights").required(true).multiple(true))]
pub struct GrantArguments {
    /// Where the key may read and list: BUCKET, '*' for all buckets, or BUCKET/PREFIX
    #[arg(long, value_name = "SCOPE", group = "rights")]
    read: Vec<String>,
    /// Where the key may create objects, but not overwrite or delete any
    #[arg(long, value_name = "SCOPE", group = "rights")]
    append: Vec<String>,
    /// Where the key may create, overwrite and delete
    #[arg(long, value_name = "SCOPE", group = "rights")]
    write: Vec<String>,
    /// A bucket whose versioning, Object Lock and tags the key may set; '*' for all
    #[arg(long, value_name = "BUCKET", group = "rights")]
    configure: Vec<String>,
    /// Where a key with --write may override governance retention and release legal holds
    #[arg(long, value_name = "SCOPE", requires = "write")]
    bypass_governance: Vec<String>,
    /// The longest retention that the key may set, such as 8years
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = coravel_admin::parse_duration)]
    max_retention: Duration,
    /// When the key stops working: a duration such as 90d, or a time such as 2030-01-01T00:00:00Z
    #[arg(long, value_name = "TIME", value_parser = parse_expiry)]
    expires: Option<u64>,
}

impl GrantArguments {
    fn build_grants(self) -> Grants {
        let pairs = [
            (Right::Read, self.read),
            (Right::Append, self.append),
            (Right::Write, self.write),
            (Right::Configure, self.configure),
            (Right::BypassGovernance, self.bypass_governance),
        ]
        .into_iter()
        .flat_map(|(right, scopes)| scopes.into_iter().map(move |scope| (right, scope)));
        Grants {
            expires_unix_seconds: self.expires,
            max_retention_seconds: self.max_retention.as_secs(),
            ..pairs.collect()
        }
    }
}

/// Returns seconds since 1970.
fn parse_expiry(text: &str) -> Result<u64, String> {
    const EXPECTED: &str =
        "expected a duration such as 90d, or a time such as 2030-01-01T00:00:00Z";
    let time = match humantime::parse_rfc3339(text) {
        Ok(time) => Some(time),
        Err(_) => {
            let duration = coravel_admin::parse_duration(text);
            SystemTime::now().checked_add(duration.map_err(|error| format!("{EXPECTED}: {error}"))?)
        }
    };
    time.and_then(|time| Some(time.duration_since(UNIX_EPOCH).ok()?.as_secs()))
        .filter(|&seconds| seconds <= END_OF_YEAR_9999_SECONDS)
        .ok_or_else(|| EXPECTED.to_owned())
}

#[derive(Subcommand)]
pub enum AccessKeyCommand {
    /// Create a key for all of the hospital's gateways, and print it with its secret as JSON
    Create {
        #[command(flatten)]
        grants: Box<GrantArguments>,
        /// A note that `list` shows, such as the name of the application
        #[arg(long, default_value = "")]
        description: String,
        #[command(flatten)]
        gateway: GatewayArguments,
    },
    /// Print each key as a line of JSON, without its secret
    List(GatewayArguments),
    /// Revoke a key permanently; running gateways refuse it within a second
    Revoke {
        /// The `access_key` that `create` or `list` printed
        access_key: String,
        #[command(flatten)]
        gateway: GatewayArguments,
    },
    /// Discard every key, if their list is sealed under a keyring key that is lost
    Reset {
        /// The ID of that keyring key. This asserts that no copy of the keyring has it
        #[arg(long, value_name = "ID")]
        lost_key: u32,
        #[command(flatten)]
        gateway: GatewayArguments,
    },
}

impl AccessKeyCommand {
    pub async fn run_command(self) -> Result<()> {
        let (Self::Create { gateway, .. }
        | Self::List(gateway)
        | Self::Revoke { gateway, .. }
        | Self::Reset { gateway, .. }) = &self;
        let client = gateway.start_client().await?;
        let is_change = !matches!(self, Self::List(_));
        let result = self.run_with_client(&client).await;
        finish_client(&client, is_change && result.is_ok()).await?;
        result
    }

    async fn run_with_client(self, client: &Client) -> Result<()> {
        match self {
            Self::Create {
                grants,
                description,
                ..
            } => {
                let key = create_access_key(client, &description, grants.build_grants()).await?;
                let mut document = describe_key(&key);
                document["secret_key"] = key.secret.into();
                print_line(document)?;
            }
            Self::List(_) => {
                for key in list_access_keys(client).await? {
                    print_line(describe_key(&key))?;
                }
            }
            Self::Revoke {
                access_key,
                gateway,
            } => {
                revoke_access_key(client, &access_key).await?;
                record_revoked_access_key(client, &gateway.create_context()?.1, &access_key)
                    .await
                    .with_context(|| format!("{access_key} is revoked in the catalog only"))?;
                print_line(format_args!("Revoked {access_key}."))?;
            }
            Self::Reset { lost_key, .. } => {
                reset_access_keys(client, KeyId(lost_key)).await?;
                print_line(
                    "Discarded every access key. Run `access-key create` for each application.",
                )?;
            }
        }
        Ok(())
    }
}

fn format_unix_seconds(seconds: u64) -> String {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(seconds)).to_string()
}

fn describe_key(key: &AccessKey) -> Value {
    let max_retention = Duration::from_secs(key.grants.max_retention_seconds);
    let mut document = json!({
        "access_key": key.id,
        "description": key.description,
        "created": format_unix_seconds(key.created_unix_seconds),
        "expires": key.grants.expires_unix_seconds.map(format_unix_seconds),
        "max_retention": humantime::format_duration(max_retention).to_string(),
    });
    for right in Right::ALL {
        let scopes = key.grants.list_scopes(right).cloned();
        document[right.get_name().replace('-', "_")] = scopes.collect();
    }
    document
}
