//! S3 secret keys, sealed for the gateways' own keys and not for the keyring.

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use coravel_pki::{MaskSecret, PkiError, seal_secret};
use coravel_types::MaskPublicKey;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Secret keys by access key ID.
pub(super) type Secrets = BTreeMap<String, String>;

/// Secrets under a random data key, which seals nothing else, so the nonce is zero.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SecretEnvelope {
    pub key_ids: BTreeSet<String>,
    data_keys: Vec<SealedDataKey>,
    #[serde(with = "hex")]
    ciphertext: Vec<u8>,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
struct SealedDataKey {
    #[serde(with = "hex")]
    recipient: [u8; 32],
    #[serde(with = "hex")]
    ciphertext: Vec<u8>,
}

fn create_cipher(data_key: &[u8]) -> Option<LessSafeKey> {
    UnboundKey::new(&AES_256_GCM_SIV, data_key)
        .ok()
        .map(LessSafeKey::new)
}

impl SecretEnvelope {
    pub fn seal(secrets: &Secrets, recipients: &BTreeSet<[u8; 32]>) -> Result<Self, PkiError> {
        let data_key: [u8; 32] = rand::random();
        let mut ciphertext = serde_json::to_vec(secrets).expect("strings are serializable");
        create_cipher(&data_key)
            .expect("data_key has 256 bits")
            .seal_in_place_append_tag(Nonce::from(&[0; NONCE_LEN]), Aad::empty(), &mut ciphertext)
            .expect("the secrets are below the message limit of GCM-SIV");
        let data_keys = recipients.iter().map(|&recipient| {
            Ok(SealedDataKey {
                recipient,
                ciphertext: seal_secret(MaskPublicKey(recipient), &data_key)?,
            })
        });
        Ok(Self {
            key_ids: secrets.keys().cloned().collect(),
            data_keys: data_keys.collect::<Result<_, PkiError>>()?,
            ciphertext,
        })
    }

    /// Returns `None` unless one of `keys` is a recipient.
    pub fn open(&self, keys: &[Arc<MaskSecret>]) -> Option<Secrets> {
        let data_key = keys.iter().find_map(|key| {
            let recipient = key.get_public_key().0;
            let sealed = self
                .data_keys
                .iter()
                .find(|data_key| data_key.recipient == recipient)?;
            key.open_secret(&sealed.ciphertext)
        })?;
        let (nonce, mut buffer) = (Nonce::from(&[0; NONCE_LEN]), self.ciphertext.clone());
        let content = create_cipher(&data_key)?.open_in_place(nonce, Aad::empty(), &mut buffer);
        serde_json::from_slice(content.ok()?).ok()
    }

    pub fn list_recipients(&self) -> BTreeSet<[u8; 32]> {
        self.data_keys.iter().map(|key| key.recipient).collect()
    }
}
