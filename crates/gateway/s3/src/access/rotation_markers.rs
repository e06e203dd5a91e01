//! Tells a gateway that the hospital seals with a key which its keyring lacks.
//!
//! A gateway marks each key that precedes its sealing key with an empty setting. The marker is
//! sealed under a later key, so a gateway that cannot open it has an outdated keyring. If that
//! later key is lost, a new rotation gives the gateways a sealing key without a marker.

use coravel_client::{Client, ClientError, Refusal, SettingName};
use coravel_segment::{KeyId, SealError};
use std::collections::BTreeSet;

fn build_marker_name(id: KeyId) -> SettingName {
    SettingName {
        bucket: None,
        name: format!("superseded-key-{id}"),
    }
}

/// Returns a key that has superseded the sealing key or a later one, and that the keyring lacks.
pub(super) async fn find_missing_key(client: &Client) -> Result<Option<KeyId>, ClientError> {
    let keyring = client.get_keyring();
    let ids = keyring.list_keys().map(|key| key.id);
    for id in ids.skip_while(|&id| id != keyring.get_sealing_key_id()) {
        if let Some(successor) = find_missing_successor(client, id).await? {
            return Ok(Some(successor));
        }
    }
    Ok(None)
}

/// Returns the key that seals the marker of `id`, if the keyring lacks it.
pub(super) async fn find_missing_successor(
    client: &Client,
    id: KeyId,
) -> Result<Option<KeyId>, ClientError> {
    match client.get_setting(&build_marker_name(id)).await {
        Err(ClientError::Unauthentic(SealError::UnknownKey(id))) => Ok(Some(id)),
        result => result.map(|_| None),
    }
}

/// Creates the markers that are absent, except for `marked_ids`, and adds to `marked_ids`.
pub(super) async fn mark_superseded_keys(
    client: &Client,
    marked_ids: &mut BTreeSet<KeyId>,
) -> Result<(), ClientError> {
    let keyring = client.get_keyring();
    let ids = keyring.list_keys().map(|key| key.id);
    for id in ids.take_while(|&id| id != keyring.get_sealing_key_id()) {
        if marked_ids.contains(&id) {
            continue;
        }
        match client
            .set_setting(&build_marker_name(id), None, Some(&[]), &keyring)
            .await
        {
            Ok(()) | Err(ClientError::Refused(Refusal::PreconditionFailed)) => {
                marked_ids.insert(id)
            }
            Err(error) => return Err(error),
        };
        tracing::info!(%id, "the catalog records the key as superseded");
    }
    Ok(())
}
