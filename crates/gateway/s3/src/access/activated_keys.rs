//! The keyring keys that any of a hospital's gateways has activated.
//!
//! A rotation marker says nothing once two copies of the keyring have each activated a key of their
//! own. With this setting, a gateway needs every activated key that is not declared lost.

use super::rotation_markers::find_missing_successor;
use crate::GatewayError;
use crate::reload::load_keyring;
use crate::setting::{read_setting, update_setting};
use coravel_client::{Client, Keyring, SettingName};
use coravel_segment::KeyId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::path::Path;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct ActivatedKeys {
    /// Without the first key, which every copy has.
    activated_ids: BTreeSet<KeyId>,
    /// Those that `accept_key_loss` has declared lost, until a gateway has them.
    lost_ids: BTreeSet<KeyId>,
}

fn get_setting_name() -> SettingName {
    SettingName {
        bucket: None,
        name: "activated-keys".to_owned(),
    }
}

/// Lets gateways that lack the activated key `id` be ready. Only an administrator can tell a lost
/// key from one whose gateways are stopped.
pub async fn accept_key_loss(client: &Client, id: KeyId) -> Result<(), GatewayError> {
    let create_error = |reason| GatewayError::KeyNotLost { id, reason };
    if client.get_keyring().list_keys().any(|key| key.id == id) {
        return Err(create_error("this gateway's keyring has it"));
    }
    // Releases before 0.4.0 record an activation only with a marker.
    let mut has_marker = false;
    for key in client.get_keyring().list_keys() {
        has_marker |= find_missing_successor(client, key.id).await? == Some(id);
    }
    let add_lost_id = |stored: Option<ActivatedKeys>| {
        let mut keys = stored.unwrap_or_default();
        if !has_marker && !keys.activated_ids.contains(&id) {
            return Err(create_error("no gateway has recorded its activation"));
        }
        keys.lost_ids.insert(id);
        Ok(Some(keys))
    };
    update_setting(client, &get_setting_name(), add_lost_id).await
}

impl ActivatedKeys {
    pub async fn read_setting(client: &Client) -> Result<Self, GatewayError> {
        let setting = read_setting(client, &get_setting_name()).await?;
        Ok(setting.unzip().1.unwrap_or_default())
    }

    fn add_keyring(&self, keyring: &Keyring) -> Self {
        let mut result = self.clone();
        let activated_keys = keyring.list_keys().skip(1).filter(|key| !key.is_pending);
        result
            .activated_ids
            .extend(activated_keys.map(|key| key.id));
        for key in keyring.list_keys() {
            result.lost_ids.remove(&key.id);
        }
        result
    }

    /// Returns a key that `keyring` needs and lacks.
    pub fn find_missing_key(&self, keyring: &Keyring) -> Option<KeyId> {
        let mut required_ids = self.activated_ids.difference(&self.lost_ids).copied();
        required_ids.find(|&id| keyring.list_keys().all(|key| key.id != id))
    }

    /// Returns the sealing key of `keyring` if it is declared lost, and `keyring_file` has not regained it.
    pub fn find_lost_sealing_key(&self, keyring: &Keyring, keyring_file: &Path) -> Option<KeyId> {
        let id = keyring.get_sealing_key_id();
        let is_stored = || {
            load_keyring(keyring_file).is_ok_and(|file| file.list_keys().any(|key| key.id == id))
        };
        (self.lost_ids.contains(&id) && !is_stored()).then_some(id)
    }

    /// Activates the pending keys of `client` that another gateway has activated. Its file may be a
    /// backup from before the activation, whose sealing key may have been disclosed.
    pub fn activate_pending_keys(&self, client: &Client) {
        for key in client
            .get_keyring()
            .list_keys()
            .filter(|key| key.is_pending)
        {
            if self.activated_ids.contains(&key.id) && !self.lost_ids.contains(&key.id) {
                tracing::info!(id = %key.id, "another gateway has activated the pending key");
                client.activate_key(key.id);
            }
        }
    }

    /// Adds `keyring` to the setting, unless this copy already reflects it.
    /// A key that `keyring_file` no longer has is lost at the next restart, so then nothing is added.
    pub async fn record_keyring(
        &self,
        client: &Client,
        keyring: &Keyring,
        keyring_file: &Path,
    ) -> Result<(), GatewayError> {
        if self.add_keyring(keyring) == *self
            || !load_keyring(keyring_file)?.includes_keyring(keyring)
        {
            return Ok(());
        }
        update_setting(client, &get_setting_name(), |stored: Option<Self>| {
            Ok(Some(stored.unwrap_or_default().add_keyring(keyring)))
        })
        .await
    }
}

#[test]
fn rotation_does_not_declare_a_missing_key_lost() {
    let mut keyrings = [(); 2].map({
        let original = Keyring::generate();
        move |()| original.clone()
    });
    let mut setting = ActivatedKeys::default();
    let ids = keyrings.each_mut().map(|keyring| {
        let id = keyring.add_key();
        keyring.activate_key(id).unwrap();
        setting = setting.add_keyring(keyring);
        id
    });
    assert_eq!(setting.find_missing_key(&keyrings[1]), Some(ids[0]));
}
