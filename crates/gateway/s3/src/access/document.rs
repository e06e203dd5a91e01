//! The setting that holds a hospital's access keys.
//!
//! The keyring opens the setting, but the secrets in it open only with a gateway's credentials.
//! Each gateway lists itself as a recipient, and any gateway that can open the secrets seals
//! them for all current recipients.

use super::envelope::{SecretEnvelope, Secrets};
use super::keys::AccessKey;
use coravel_pki::{Credentials, PkiError, Recipient, Subject, list_public_keys};
use coravel_transport::Endpoint;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

const FORMAT_VERSION: u32 = 2;

/// What is known about revoked access keys. The setting and each gateway have a copy.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub(crate) struct KeyRevocations {
    #[n(0)]
    pub revoked_ids: BTreeSet<String>,
    /// The keys that version 1 held at the upgrade. That version revoked a key by removing it.
    #[n(1)]
    migrated_ids: Option<BTreeSet<String>>,
}

impl KeyRevocations {
    /// A key that only `other` has migrated comes from a backup that precedes its revocation.
    pub fn merge_revocations(&mut self, other: &Self) {
        self.revoked_ids.extend(other.revoked_ids.iter().cloned());
        if let Some(other_ids) = &other.migrated_ids {
            let own_ids = self.migrated_ids.get_or_insert_with(|| other_ids.clone());
            (self.revoked_ids).extend(other_ids.difference(own_ids).cloned());
        }
    }
}

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct KeyDocument {
    /// Oldest first. A key has its secret only until `seal_secrets`.
    pub keys: Vec<AccessKey>,
    pub revocations: KeyRevocations,
    recipients: Vec<Recipient>,
    /// More than one only if a gateway created a key while it could not open the others.
    envelopes: Vec<SecretEnvelope>,
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
pub(super) enum StoredKeys {
    Format1(Vec<AccessKey>),
    Versioned { version: u32, document: KeyDocument },
}

impl From<KeyDocument> for StoredKeys {
    fn from(document: KeyDocument) -> Self {
        let version = FORMAT_VERSION;
        Self::Versioned { version, document }
    }
}

impl TryFrom<StoredKeys> for KeyDocument {
    type Error = String;

    fn try_from(stored: StoredKeys) -> Result<Self, String> {
        match stored {
            StoredKeys::Format1(keys) => Ok(Self {
                revocations: KeyRevocations {
                    migrated_ids: Some(keys.iter().map(|key| key.id.clone()).collect()),
                    ..KeyRevocations::default()
                },
                keys,
                ..Self::default()
            }),
            StoredKeys::Versioned { version, document } if version == FORMAT_VERSION => {
                Ok(document)
            }
            StoredKeys::Versioned { version, .. } => {
                Err(format!("version {version} is not {FORMAT_VERSION}"))
            }
        }
    }
}

impl KeyDocument {
    /// Returns the keys, each with its secret if `credentials` open it.
    pub fn open_keys(&self, credentials: &Credentials) -> Vec<AccessKey> {
        let decryption_keys = credentials.list_decryption_keys();
        let opened = self
            .envelopes
            .iter()
            .flat_map(|it| it.open(&decryption_keys));
        let mut secrets: Secrets = opened.flatten().collect();
        let keys = self.keys.iter().map(|key| AccessKey {
            secret: secrets.remove(&key.id).or(key.secret.clone()),
            ..key.clone()
        });
        keys.collect()
    }

    /// Removes revoked keys, updates the recipients, and seals for them every secret that the
    /// gateway at `endpoint` knows. Changes nothing if that is already the case.
    pub fn seal_secrets(&mut self, endpoint: &Endpoint) -> Result<(), PkiError> {
        let credentials = endpoint.get_credentials();
        (self.keys).retain(|key| !self.revocations.revoked_ids.contains(&key.id));
        let recipients = self.update_recipients(endpoint, &credentials)?;
        let opened = self.open_keys(&credentials).into_iter();
        let secrets: Secrets = opened
            .filter_map(|key| Some((key.id, key.secret?)))
            .collect();
        let known_ids: BTreeSet<String> = secrets.keys().cloned().collect();
        let is_current = |envelope: &SecretEnvelope| {
            envelope.key_ids == known_ids && envelope.list_recipients() == recipients
        };
        let has_unknown_secret = |envelope: &SecretEnvelope| {
            (self.keys.iter())
                .any(|key| envelope.key_ids.contains(&key.id) && !known_ids.contains(&key.id))
        };
        (self.envelopes).retain(|envelope| is_current(envelope) || has_unknown_secret(envelope));
        if !secrets.is_empty() && !self.envelopes.iter().any(is_current) {
            (self.envelopes).push(SecretEnvelope::seal(&secrets, &recipients)?);
        }
        self.keys.iter_mut().for_each(|key| key.secret = None);
        Ok(())
    }

    /// Keeps the hospital's gateways that are neither expired nor revoked, adds this one, and
    /// returns their encryption keys.
    fn update_recipients(
        &mut self,
        endpoint: &Endpoint,
        credentials: &Credentials,
    ) -> Result<BTreeSet<[u8; 32]>, PkiError> {
        let hospital = Subject::Leaf(credentials.get_identity()).get_issuer();
        self.recipients.retain(|recipient| {
            let identity = credentials.get_trust_anchor().verify_recipient(recipient);
            identity.is_ok_and(|identity| {
                Subject::Leaf(identity).get_issuer() == hospital
                    && list_public_keys(&recipient.chain)
                        .is_ok_and(|keys| !endpoint.is_revoked(identity, &keys))
            })
        });
        let own = credentials.sign_recipient()?;
        if !self.recipients.contains(&own) {
            self.recipients.push(own);
        }
        let keys = self.recipients.iter().flat_map(|it| &it.encryption_keys);
        Ok(keys.map(|key| key.0).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coravel_pki::TestCluster;
    use coravel_runtime::Executors;
    use coravel_types::{GatewayId, HospitalId, Identity, Revocation};

    const HOSPITAL: HospitalId = HospitalId(1);

    /// With `has_new_authority`, the gateway shares no decryption key with any other.
    fn create_gateway(
        cluster: &TestCluster,
        hospital: HospitalId,
        index: u32,
        has_new_authority: bool,
    ) -> Endpoint {
        let subject = Subject::Hospital(hospital);
        let authority = match has_new_authority {
            true => (cluster
                .get_authority(Subject::Root)
                .issue_authority(subject))
            .unwrap(),
            false => cluster.get_authority(subject),
        };
        let credentials =
            authority.issue_credentials(Identity::Gateway(GatewayId { hospital, index }));
        Endpoint::new(credentials.unwrap(), Executors::from_current_runtime()).unwrap()
    }

    fn parse_format1(ids: &[&str]) -> KeyDocument {
        let keys = ids.iter().map(|id| {
            serde_json::json!({
                "id": id, "secret": format!("secret-of-{id}"), "description": "",
                "created_unix_seconds": 1, "grants": {"read_buckets": ["*"], "write_buckets": []},
            })
        });
        let stored: StoredKeys = serde_json::from_value(keys.collect()).unwrap();
        stored.try_into().unwrap()
    }

    fn list_secrets(document: &KeyDocument, gateway: &Endpoint) -> Vec<String> {
        let keys = document.open_keys(&gateway.get_credentials());
        keys.into_iter().filter_map(|key| key.secret).collect()
    }

    #[tokio::test]
    async fn secrets_open_only_for_the_hospitals_current_gateways() {
        let cluster = TestCluster::new();
        let [first, successor] = [0, 1].map(|it| create_gateway(&cluster, HOSPITAL, it, false));
        let unrelated = create_gateway(&cluster, HOSPITAL, 2, true);
        let foreign = create_gateway(&cluster, HospitalId(2), 0, false);
        let mut document = parse_format1(&["A"]);
        document.seal_secrets(&first).unwrap();
        let text = serde_json::to_string(&StoredKeys::from(document)).unwrap();
        assert!(!text.contains("secret-of") && !text.contains(&hex::encode("secret-of")));
        let stored: StoredKeys = serde_json::from_str(&text).unwrap();
        let mut document = KeyDocument::try_from(stored).unwrap();
        assert_eq!(list_secrets(&document, &successor), ["secret-of-A"]);

        // A gateway that cannot open the secrets keeps them, and gets them from one that can.
        document.keys.extend(parse_format1(&["B"]).keys);
        document.seal_secrets(&unrelated).unwrap();
        assert_eq!(list_secrets(&document, &unrelated), ["secret-of-B"]);
        let mut forged = unrelated.get_credentials().sign_recipient().unwrap();
        let foreign_recipient = foreign.get_credentials().sign_recipient().unwrap();
        forged.encryption_keys = foreign_recipient.encryption_keys.clone();
        document.recipients.extend([forged, foreign_recipient]);
        document.seal_secrets(&first).unwrap();
        assert_eq!(list_secrets(&document, &unrelated).len(), 2);
        assert_eq!(list_secrets(&document, &foreign).len(), 0);

        let settled = document.clone();
        for gateway in [&first, &unrelated] {
            document.seal_secrets(gateway).unwrap();
            assert!(document == settled);
        }
        first.set_revocations([Revocation::Identity(unrelated.get_identity())].into());
        document.seal_secrets(&first).unwrap();
        assert_eq!(list_secrets(&document, &unrelated).len(), 0);
        assert_eq!(list_secrets(&document, &first).len(), 2);
    }

    #[test]
    fn key_that_version_1_removed_stays_revoked_in_an_older_backup() {
        let mut known = KeyRevocations::default();
        known.merge_revocations(&parse_format1(&["A", "C"]).revocations);
        known.merge_revocations(&parse_format1(&["A", "B"]).revocations);
        assert_eq!(known.revoked_ids, ["B".to_owned()].into());
    }
}
