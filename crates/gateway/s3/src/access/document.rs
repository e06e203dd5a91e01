//! The setting that holds a hospital's access keys.
//!
//! The keyring opens the setting, but the secrets in it open only with a gateway's credentials.
//! Each gateway lists itself as a recipient, and any gateway that can open the secrets seals
//! them for all current recipients.

use super::envelope::{SecretEnvelope, Secrets};
use super::keys::AccessKey;
use super::recipients::{EncryptionKeys, update_recipients};
use crate::GatewayError;
use coravel_pki::{Credentials, PkiError, Recipient};
use coravel_runtime::read_wall_clock_ms;
use coravel_transport::Endpoint;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

const FORMAT_VERSION: u32 = 2;
/// The catalog's limit for a setting, less a margin for the envelope and the authentication tag.
const MAX_DOCUMENT_SIZE: usize = (1 << 20) - 1024;

/// What is known about revoked access keys. The setting and each gateway have a copy.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub(crate) struct KeyRevocations {
    #[n(0)]
    pub revoked_ids: BTreeSet<String>,
    /// The keys that version 1 held at the upgrade. That version revoked a key by removing it.
    #[n(1)]
    migrated_ids: Option<BTreeSet<String>>,
    /// When this gateway first had `migrated_ids`, in seconds since 1970. Not in the setting.
    #[n(2)]
    #[serde(skip)]
    migration_time: Option<u64>,
}

impl KeyRevocations {
    /// A key that only `other` has migrated comes from a backup that precedes its revocation.
    pub fn merge_revocations(&mut self, other: &Self) {
        self.revoked_ids.extend(other.revoked_ids.iter().cloned());
        if let Some(other_ids) = &other.migrated_ids {
            let own_ids = self.migrated_ids.get_or_insert_with(|| other_ids.clone());
            self.revoked_ids
                .extend(other_ids.difference(own_ids).cloned());
            let times = self.migration_time.into_iter().chain(other.migration_time);
            self.migration_time = times.min().or_else(|| Some(read_wall_clock_ms() / 1000));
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
    /// Returns the revocations to merge into `known`. A key that version 1 created after the
    /// upgrade that `known` records follows a rollback, so its absence there is no revocation.
    pub fn select_revocations(&self, known: &KeyRevocations) -> KeyRevocations {
        let mut revocations = self.revocations.clone();
        if let (Some(ids), Some(time)) = (&mut revocations.migrated_ids, known.migration_time) {
            for key in self
                .keys
                .iter()
                .filter(|key| key.created_unix_seconds > time)
            {
                ids.remove(&key.id);
            }
        }
        revocations
    }

    /// Returns the keys, each with its secret if `credentials` open it.
    pub fn open_keys(&self, credentials: &Credentials) -> Vec<AccessKey> {
        let decryption_keys = credentials.list_decryption_keys();
        let opened = self
            .envelopes
            .iter()
            .flat_map(|envelope| envelope.open(&decryption_keys));
        let mut secrets: Secrets = opened.flatten().collect();
        let keys = self.keys.iter().map(|key| AccessKey {
            secret: secrets.remove(&key.id).or(key.secret.clone()),
            ..key.clone()
        });
        keys.collect()
    }

    /// Removes revoked keys, updates the recipients, and seals for them every secret that the
    /// gateway at `endpoint` knows. Changes nothing if that is already the case.
    ///
    /// If the result would exceed `MAX_DOCUMENT_SIZE`, a new secret is refused, and otherwise only
    /// the revoked keys are removed. That shrinks the document, so a revocation always fits.
    pub fn seal_secrets(&mut self, endpoint: &Endpoint) -> Result<(), GatewayError> {
        self.keys
            .retain(|key| !self.revocations.revoked_ids.contains(&key.id));
        let mut sealed = self.clone();
        sealed.update_envelopes(endpoint)?;
        if sealed == *self {
            return Ok(());
        }
        let size = sealed.compute_size();
        if size <= MAX_DOCUMENT_SIZE {
            *self = sealed;
        } else if self.keys.iter().any(|key| key.secret.is_some()) {
            let reason = format!(
                "the hospital's access keys would take {size} bytes, and the limit is \
                 {MAX_DOCUMENT_SIZE}; revoke unused keys first"
            );
            return Err(GatewayError::InvalidAccessKey { reason });
        }
        Ok(())
    }

    fn compute_size(&self) -> usize {
        serde_json::to_vec(self)
            .expect("the document is serializable")
            .len()
    }

    fn update_envelopes(&mut self, endpoint: &Endpoint) -> Result<(), PkiError> {
        let credentials = endpoint.get_credentials();
        update_recipients(&mut self.recipients, endpoint, &credentials)?;
        let recipients = EncryptionKeys::new(&self.recipients, &credentials)?;
        let opened = self.open_keys(&credentials).into_iter();
        let secrets: Secrets = opened
            .filter_map(|key| Some((key.id, key.secret?)))
            .collect();
        let known_ids: BTreeSet<String> = secrets.keys().cloned().collect();
        let is_current = |envelope: &SecretEnvelope| {
            envelope.key_ids == known_ids && recipients.accepts_keys(&envelope.list_recipients())
        };
        let has_unknown_secret = |envelope: &SecretEnvelope| {
            self.keys
                .iter()
                .any(|key| envelope.key_ids.contains(&key.id) && !known_ids.contains(&key.id))
        };
        self.envelopes
            .retain(|envelope| is_current(envelope) || has_unknown_secret(envelope));
        if !secrets.is_empty() && !self.envelopes.iter().any(is_current) {
            self.envelopes
                .push(SecretEnvelope::seal(&secrets, &recipients.required)?);
        }
        self.keys.iter_mut().for_each(|key| key.secret = None);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::access::recipients::MAX_RECIPIENT_COUNT;
    use coravel_pki::{Authority, DEFAULT_LEAF_VALIDITY, Subject, TestCluster};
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
        let authority = if has_new_authority {
            cluster
                .get_authority(Subject::Root)
                .issue_authority(subject)
                .unwrap()
        } else {
            cluster.get_authority(subject)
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
        let [first, successor] =
            [0, 1].map(|index| create_gateway(&cluster, HOSPITAL, index, false));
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

    fn renew_gateway(gateway: &Endpoint, authority: &Authority) {
        let keys = gateway.get_credentials().get_private_keys().clone();
        let (request, subject) = (
            keys.create_signing_request().unwrap(),
            gateway.get_identity(),
        );
        let bundle = authority.issue_certificate(&request, subject.into(), DEFAULT_LEAF_VALIDITY);
        let credentials = Credentials::new(keys, bundle.unwrap()).unwrap();
        gateway.replace_credentials(credentials).unwrap();
    }

    #[tokio::test]
    async fn renewal_replaces_its_predecessor_for_good() {
        let cluster = TestCluster::new();
        let gateway = create_gateway(&cluster, HOSPITAL, 0, false);
        let credentials = Credentials::clone(&gateway.get_credentials());
        let outdated = Endpoint::new(credentials, Executors::from_current_runtime()).unwrap();
        let mut document = parse_format1(&["A"]);
        document.seal_secrets(&gateway).unwrap();
        // A certificate's times have a resolution of one second.
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        for _ in 0..3 {
            renew_gateway(
                &gateway,
                &cluster.get_authority(Subject::Hospital(HOSPITAL)),
            );
            document.seal_secrets(&gateway).unwrap();
            document.seal_secrets(&outdated).unwrap();
            let expected = gateway.get_credentials().sign_recipient().unwrap();
            assert_eq!(document.recipients, [expected]);
        }
    }

    #[tokio::test]
    async fn derived_key_of_a_replaced_authority_opens_no_new_secret() {
        let cluster = TestCluster::new();
        let gateways = [0, 1, 2].map(|index| create_gateway(&cluster, HOSPITAL, index, false));
        let mut document = parse_format1(&["A"]);
        for gateway in &gateways {
            document.seal_secrets(gateway).unwrap();
        }
        let [disclosed, first, second] = &gateways;
        let root = cluster.get_authority(Subject::Root);
        let authority = root.issue_authority(Subject::Hospital(HOSPITAL)).unwrap();
        for gateway in [first, second] {
            gateway.set_revocations([Revocation::Identity(disclosed.get_identity())].into());
        }

        // `second` has not been renewed yet when B and C are created.
        renew_gateway(first, &authority);
        for (id, creator) in [("B", first), ("C", second)] {
            document.keys.extend(parse_format1(&[id]).keys);
            document.seal_secrets(creator).unwrap();
            assert_eq!(list_secrets(&document, disclosed), [""; 0]);
        }
        assert_eq!(list_secrets(&document, first).len(), 3);

        renew_gateway(second, &authority);
        document.seal_secrets(second).unwrap();
        assert_eq!(list_secrets(&document, disclosed), [""; 0]);
        let successor = create_gateway(&cluster, HOSPITAL, 3, false);
        renew_gateway(&successor, &authority);
        assert_eq!(list_secrets(&document, &successor).len(), 3);
    }

    #[tokio::test]
    async fn oldest_recipients_are_evicted() {
        let cluster = TestCluster::new();
        let gateways = (0..300).map(|index| create_gateway(&cluster, HOSPITAL, index, false));
        let gateways: Vec<_> = gateways.collect();
        let mut document = parse_format1(&["A"]);
        let recipients = gateways
            .iter()
            .map(|gateway| gateway.get_credentials().sign_recipient());
        document.recipients = recipients.take(299).collect::<Result<_, _>>().unwrap();
        document.seal_secrets(&gateways[299]).unwrap();
        assert_eq!(document.recipients.len(), MAX_RECIPIENT_COUNT);
        assert!(document.compute_size() < MAX_DOCUMENT_SIZE / 2);
        assert_eq!(list_secrets(&document, &gateways[0]), ["secret-of-A"]);
    }

    #[tokio::test]
    async fn gateway_whose_certificate_has_expired_keeps_the_secrets() {
        let cluster = TestCluster::new();
        let gateway = create_gateway(&cluster, HOSPITAL, 0, false);
        let keys = gateway.get_credentials().get_private_keys().clone();
        let request = keys.create_signing_request().unwrap();
        let (subject, validity) = (gateway.get_identity(), std::time::Duration::from_secs(2));
        let authority = cluster.get_authority(Subject::Hospital(HOSPITAL));
        let bundle = authority.issue_certificate(&request, subject.into(), validity);
        let credentials = Credentials::new(keys, bundle.unwrap()).unwrap();
        gateway.replace_credentials(credentials).unwrap();
        tokio::time::sleep(validity + validity / 2).await;
        let mut document = parse_format1(&["A"]);
        document.seal_secrets(&gateway).unwrap();
        assert_eq!(list_secrets(&document, &gateway), ["secret-of-A"]);
    }

    #[tokio::test]
    async fn full_document_refuses_a_new_key_and_takes_a_revocation() {
        let cluster = TestCluster::new();
        let [first, unlisted] =
            [0, 1].map(|index| create_gateway(&cluster, HOSPITAL, index, false));
        let mut document = parse_format1(&["A", "B"]);
        document.seal_secrets(&first).unwrap();
        document.keys[1].description = "x".repeat(MAX_DOCUMENT_SIZE - document.compute_size());

        let mut extended = document.clone();
        extended.keys.extend(parse_format1(&["C"]).keys);
        let error = extended.seal_secrets(&first).unwrap_err();
        assert!(error.to_string().contains("revoke unused keys first"));

        document.revocations.revoked_ids.insert("A".into());
        document.seal_secrets(&unlisted).unwrap();
        assert!(document.compute_size() <= MAX_DOCUMENT_SIZE);
        assert_eq!(list_secrets(&document, &unlisted), ["secret-of-B"]);
    }

    #[test]
    fn key_that_version_1_created_after_a_rollback_is_not_revoked() {
        let mut known = KeyRevocations::default();
        known.merge_revocations(&parse_format1(&["A"]).revocations);
        let mut document = parse_format1(&["A", "removed", "new"]);
        document.keys[2].created_unix_seconds = read_wall_clock_ms() / 1000 + 1;
        known.merge_revocations(&document.select_revocations(&known));
        assert_eq!(known.revoked_ids, ["removed".to_owned()].into());
    }

    #[test]
    fn key_that_version_1_removed_stays_revoked_in_an_older_backup() {
        let mut known = KeyRevocations::default();
        known.merge_revocations(&parse_format1(&["A", "C"]).revocations);
        known.merge_revocations(&parse_format1(&["A", "B"]).revocations);
        assert_eq!(known.revoked_ids, ["B".to_owned()].into());
    }
}
