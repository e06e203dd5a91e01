//! Versioned JSON documents that a hospital's gateways share through the catalog.
//!
//! They are sealed under the keyring's first key. Under a later one, the loss of that key would
//! also end the access to the objects of every other key.

use crate::GatewayError;
use coravel_client::{Client, ClientError, Refusal, SettingName, TicketScope};
use coravel_types::CommitIndex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::time::Duration;

const FORMAT_VERSION: u32 = 1;
const MAX_ATTEMPT_COUNT: u32 = 32;
/// Without a delay, one of N concurrent writers can lose N times.
const IMMEDIATE_ATTEMPT_COUNT: u32 = 4;
const RETRY_DELAY_STEP: Duration = Duration::from_millis(50);

#[derive(Serialize, Deserialize)]
struct Envelope<T> {
    format_version: u32,
    content: T,
}

/// Reads a document linearizably.
pub(crate) async fn read_setting<T: DeserializeOwned>(
    client: &Client,
    name: &SettingName,
) -> Result<Option<(CommitIndex, T)>, GatewayError> {
    let Some(document) = client.get_setting(name).await? else {
        return Ok(None);
    };
    let content = decode_setting(name, &document.content)?;
    Ok(Some((document.revision, content)))
}

fn decode_setting<T: DeserializeOwned>(
    name: &SettingName,
    bytes: &[u8],
) -> Result<T, GatewayError> {
    decode_envelope(bytes).map_err(|reason| GatewayError::InvalidSetting {
        name: name.name.clone(),
        reason,
    })
}

fn decode_envelope<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, String> {
    // serde's messages quote the input, which may hold secrets.
    let describe_error = |error: serde_json::Error| format!("{:?} error", error.classify());
    let envelope: Envelope<serde_json::Value> =
        serde_json::from_slice(bytes).map_err(describe_error)?;
    match envelope.format_version {
        FORMAT_VERSION => serde_json::from_value(envelope.content).map_err(describe_error),
        version => Err(format!("format_version {version} is not {FORMAT_VERSION}")),
    }
}

/// Atomically replaces a document with `update(current)`, where `None` means absent.
pub(crate) async fn update_setting<T: Serialize + DeserializeOwned>(
    client: &Client,
    name: &SettingName,
    update: impl Fn(Option<T>) -> Result<Option<T>, GatewayError>,
) -> Result<(), GatewayError> {
    replace_setting(client, name, |current| update(current?)).await
}

/// Like `update_setting`, but `update` also decides about a document that cannot be opened or decoded.
pub(crate) async fn replace_setting<T: Serialize + DeserializeOwned>(
    client: &Client,
    name: &SettingName,
    update: impl Fn(Result<Option<T>, GatewayError>) -> Result<Option<T>, GatewayError>,
) -> Result<(), GatewayError> {
    let attempts = Box::pin(retry_replacement(client, name, update));
    client
        .run_with_ticket(TicketScope::Setting(name.clone()), attempts)
        .await
}

async fn retry_replacement<T: Serialize + DeserializeOwned>(
    client: &Client,
    name: &SettingName,
    update: impl Fn(Result<Option<T>, GatewayError>) -> Result<Option<T>, GatewayError>,
) -> Result<(), GatewayError> {
    let keyring = client.get_keyring().select_first_key();
    for attempt_count in 1..=MAX_ATTEMPT_COUNT {
        if attempt_count > IMMEDIATE_ATTEMPT_COUNT {
            let max_delay = RETRY_DELAY_STEP * (attempt_count - IMMEDIATE_ATTEMPT_COUNT);
            tokio::time::sleep(max_delay.mul_f32(rand::random())).await;
        }
        let stored = client.try_open_setting(name).await;
        let (revision, content) = stored?.unzip();
        let current = content.map(|content| decode_setting(name, &content?));
        let encoded = update(current.transpose())?.map(|content| {
            let envelope = Envelope {
                format_version: FORMAT_VERSION,
                content,
            };
            serde_json::to_vec(&envelope).expect("settings are serializable")
        });
        match client
            .set_setting(name, revision, encoded.as_deref(), &keyring)
            .await
        {
            Err(ClientError::Refused(Refusal::PreconditionFailed | Refusal::Conflict)) => {}
            result => return Ok(result?),
        }
    }
    Err(ClientError::Refused(Refusal::Conflict).into())
}
