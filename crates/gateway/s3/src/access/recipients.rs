//! The gateways for which a hospital's S3 secrets are sealed.

use coravel_pki::{Credentials, PkiError, Recipient, Subject, list_public_keys};
use coravel_transport::Endpoint;
use std::collections::{BTreeMap, BTreeSet};

/// Each takes about 4 KB of the setting. A running gateway that was evicted lists itself again.
pub(super) const MAX_RECIPIENT_COUNT: usize = 100;

/// Adds the gateway of `credentials` to `recipients`, which is in order of arrival. Keeps the last
/// issued certificate of each key, if it is the hospital's and neither expired nor revoked.
pub(super) fn update_recipients(
    recipients: &mut Vec<Recipient>,
    endpoint: &Endpoint,
    credentials: &Credentials,
) -> Result<(), PkiError> {
    let own = credentials.sign_recipient()?;
    if !recipients.contains(&own) {
        recipients.push(own.clone());
    }
    let hospital = Subject::Leaf(credentials.get_identity()).get_issuer();
    let is_valid = |recipient: &Recipient| {
        let identity = credentials.get_trust_anchor().verify_recipient(recipient);
        identity.is_ok_and(|identity| {
            Subject::Leaf(identity).get_issuer() == hospital
                && list_public_keys(&recipient.chain)
                    .is_ok_and(|keys| !endpoint.is_revoked(identity, &keys))
        })
    };
    let mut latest_by_key = BTreeMap::new();
    for (index, recipient) in recipients.iter().enumerate() {
        // A gateway whose certificate has just expired must not seal the secrets for nobody.
        if *recipient == own || is_valid(recipient) {
            let candidate = (recipient.get_validity_start()?, index);
            let key = list_public_keys(&recipient.chain)?[0];
            let latest = latest_by_key.entry(key).or_insert(candidate);
            *latest = candidate.max(*latest);
        }
    }
    let mut indexes: Vec<_> = latest_by_key.values().map(|&(_, index)| index).collect();
    indexes.sort_unstable();
    while indexes.len() > MAX_RECIPIENT_COUNT {
        indexes.remove(usize::from(recipients[indexes[0]] == own));
    }
    *recipients = indexes
        .iter()
        .map(|&index| recipients[index].clone())
        .collect();
    Ok(())
}

/// The X25519 keys of the recipients.
pub(super) struct EncryptionKeys {
    /// Those for which this gateway seals.
    pub required: BTreeSet<[u8; 32]>,
    listed: BTreeSet<[u8; 32]>,
}

impl EncryptionKeys {
    /// Every gateway of an authority has the key that it derives, also a disclosed gateway. So
    /// while two authorities are in use, one of which may be replacing the other for that reason,
    /// only the gateways' own keys are required.
    pub fn new(recipients: &[Recipient], credentials: &Credentials) -> Result<Self, PkiError> {
        let own_chain = credentials.get_chain();
        let mut authority_keys = BTreeSet::new();
        for chain in recipients
            .iter()
            .map(|recipient| &recipient.chain)
            .chain([&own_chain])
        {
            authority_keys.insert(list_public_keys(chain)?.pop());
        }
        let collect_keys = |count_per_recipient| {
            let keys = recipients
                .iter()
                .map(|recipient| &recipient.encryption_keys);
            let keys = keys.flat_map(|keys| keys.iter().take(count_per_recipient));
            keys.map(|key| key.0).collect()
        };
        Ok(Self {
            required: collect_keys(if authority_keys.len() == 1 { 2 } else { 1 }),
            listed: collect_keys(usize::MAX),
        })
    }

    /// Returns whether an envelope for `keys` can stay. It may have a listed key that is not
    /// required: resealing takes no secret back, and the previous release would undo it.
    pub fn accepts_keys(&self, keys: &BTreeSet<[u8; 32]>) -> bool {
        self.required.is_subset(keys) && keys.is_subset(&self.listed)
    }
}
