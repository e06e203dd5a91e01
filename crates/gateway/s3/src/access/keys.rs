//! A hospital's access keys, stored as one sealed setting in the catalog.

use super::document::{KeyDocument, StoredKeys};
use super::grants::{self, Grants};
use crate::GatewayError;
use crate::setting::{read_setting, replace_setting, update_setting};
use coravel_client::{Client, ClientError, SettingName};
use coravel_segment::{KeyId, SealError};
use rand::distr::{Alphanumeric, SampleString};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::time::{SystemTime, UNIX_EPOCH};

const MAX_KEY_COUNT: usize = 1000;
const MAX_DESCRIPTION_SIZE: usize = 256;

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessKey {
    pub id: String,
    /// `None` if it is sealed, and not for this gateway.
    pub secret: Option<String>,
    pub description: String,
    pub created_unix_seconds: u64,
    #[serde(with = "grants::stored")]
    pub grants: Grants,
}

impl fmt::Debug for AccessKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut fields = formatter.debug_struct("AccessKey");
        fields.field("id", &self.id).finish_non_exhaustive()
    }
}

fn get_setting_name() -> SettingName {
    SettingName {
        bucket: None,
        name: "access-keys".to_owned(),
    }
}

fn generate_text(character_count: usize) -> String {
    Alphanumeric.sample_string(&mut rand::rng(), character_count)
}

/// Creates a key with a random ID and secret. Every gateway accepts it once this returns.
pub async fn create_access_key(
    client: &Client,
    description: &str,
    grants: Grants,
) -> Result<AccessKey, GatewayError> {
    let create_error = |reason| GatewayError::InvalidAccessKey { reason };
    grants.check_validity().map_err(create_error)?;
    if description.len() > MAX_DESCRIPTION_SIZE || description.contains(char::is_control) {
        return Err(create_error(format!(
            "the description exceeds {MAX_DESCRIPTION_SIZE} bytes or has a control character"
        )));
    }
    let now = SystemTime::now().duration_since(UNIX_EPOCH);
    let key = AccessKey {
        id: format!("CV{}", generate_text(18).to_ascii_uppercase()),
        secret: Some(generate_text(40)),
        description: description.to_owned(),
        created_unix_seconds: now.unwrap_or_default().as_secs(),
        grants,
    };
    update_document(client, |document| {
        if document.keys.len() >= MAX_KEY_COUNT {
            return Err(create_error(format!("{MAX_KEY_COUNT} keys already exist")));
        }
        document.keys.push(key.clone());
        Ok(())
    })
    .await?;
    Ok(key)
}

/// Returns the hospital's keys, oldest first.
pub async fn list_access_keys(client: &Client) -> Result<Vec<AccessKey>, GatewayError> {
    let document = read_document(client).await?;
    Ok(document.open_keys(&client.get_endpoint().get_credentials()))
}

/// Revokes a key permanently. Every gateway refuses it, and URLs presigned with it, within a
/// second. Repeating it succeeds.
pub async fn revoke_access_key(client: &Client, id: &str) -> Result<(), GatewayError> {
    update_document(client, |document| {
        let is_new = document.revocations.revoked_ids.insert(id.to_owned());
        if is_new && document.keys.iter().all(|key| key.id != id) {
            return Err(GatewayError::NoSuchAccessKey { id: id.to_owned() });
        }
        Ok(())
    })
    .await
}

/// Discards every access key. Refused unless an earlier release has sealed their list under
/// `lost_key_id`, and the keyring lacks that key.
pub async fn reset_access_keys(client: &Client, lost_key_id: KeyId) -> Result<(), GatewayError> {
    replace_setting(client, &get_setting_name(), |stored| match stored {
        Err(GatewayError::Client(ClientError::Unauthentic(SealError::UnknownKey(id))))
            if id == lost_key_id =>
        {
            Ok(Some(StoredKeys::from(KeyDocument::default())))
        }
        Err(error) => Err(error),
        Ok(_) => Err(GatewayError::AccessKeysReadable),
    })
    .await
}

fn upgrade_document(stored: Option<StoredKeys>) -> Result<KeyDocument, GatewayError> {
    let document = stored.map(KeyDocument::try_from).transpose();
    document
        .map(Option::unwrap_or_default)
        .map_err(|reason| GatewayError::InvalidSetting {
            name: get_setting_name().name,
            reason,
        })
}

pub(super) async fn read_document(client: &Client) -> Result<KeyDocument, GatewayError> {
    upgrade_document(read_setting(client, &get_setting_name()).await?.unzip().1)
}

/// Applies `update` atomically, and seals the secrets of the result.
pub(super) async fn update_document(
    client: &Client,
    update: impl Fn(&mut KeyDocument) -> Result<(), GatewayError>,
) -> Result<(), GatewayError> {
    update_setting(client, &get_setting_name(), |stored| {
        let mut document = upgrade_document(stored)?;
        update(&mut document)?;
        document.seal_secrets(client.get_endpoint())?;
        Ok(Some(document.into()))
    })
    .await
}
