//! Public-key encryption of 256-bit secrets for a hospital's gateways, with HPKE (RFC 9180).
//!
//! A gateway has up to two X25519 decryption keys: the one in its key file, and one that its
//! hospital's authority derives from its own key and seals into each gateway certificate. With
//! the second, a new gateway opens what was sealed before it existed.

use crate::certificate::parse_certificate;
use crate::{Credentials, MaskSecret, PkiError, PrivateKeys, TrustAnchor, list_public_keys};
use aws_lc_rs::{hmac, signature};
use coravel_types::{CertificateChain, Identity, MaskPublicKey};
use rcgen::SigningKey;
use rustls::crypto::aws_lc_rs::hpke::DH_KEM_X25519_HKDF_SHA256_AES_256 as HPKE;
use rustls::crypto::hpke::{EncapsulatedSecret, Hpke, HpkePublicKey};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::SystemTime;
use zeroize::Zeroizing;

const HPKE_INFO: &[u8] = b"coravel 1 sealed secret";
const ENCAPSULATED_KEY_SIZE: usize = 32;

/// Returns the encapsulated key, followed by the ciphertext of `secret`.
pub fn seal_secret(recipient: MaskPublicKey, secret: &[u8]) -> Result<Vec<u8>, PkiError> {
    let sealed = HPKE.seal(HPKE_INFO, &[], secret, &HpkePublicKey(recipient.0.into()));
    let (key, ciphertext) = sealed.map_err(|error| PkiError::new_malformed("X25519 key", error))?;
    Ok([key.0, ciphertext].concat())
}

impl MaskSecret {
    /// Returns `None` unless `seal_secret` returned `sealed` for this key.
    pub fn open_secret(&self, sealed: &[u8]) -> Option<Zeroizing<Vec<u8>>> {
        let (key, ciphertext) = sealed.split_at_checked(ENCAPSULATED_KEY_SIZE)?;
        let (key, private_key) = (EncapsulatedSecret(key.into()), self.seed.to_vec().into());
        let secret = HPKE.open(&key, HPKE_INFO, &[], ciphertext, &private_key);
        secret.ok().map(Zeroizing::new)
    }
}

impl PrivateKeys {
    /// Returns the decryption key that a hospital with these keys gives to its gateways.
    pub(crate) fn derive_shared_seed(&self) -> hmac::Tag {
        let key = hmac::Key::new(hmac::HMAC_SHA256, &self.mask_secret.seed);
        hmac::sign(&key, b"coravel 1 hospital decryption key")
    }
}

/// A process's signed statement of the public keys for which it can open secrets.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recipient {
    pub chain: CertificateChain,
    pub encryption_keys: Vec<MaskPublicKey>,
    #[serde(with = "hex")]
    signature: Vec<u8>,
}

impl Recipient {
    /// Returns the start of the leaf certificate's validity, which orders the renewals of a key.
    pub fn get_validity_start(&self) -> Result<SystemTime, PkiError> {
        let leaf = self.chain.0.first().map_or(&[][..], |leaf| leaf);
        Ok(parse_certificate(leaf)?.validity_start)
    }
}

/// Returns the bytes that a recipient signs. They differ from DER and from TLS's signed content.
fn encode_recipient(keys: &[MaskPublicKey]) -> Vec<u8> {
    let keys = keys.iter().flat_map(|key| key.0);
    (*b"coravel 1 recipient\0")
        .into_iter()
        .chain(keys)
        .collect()
}

impl Credentials {
    /// Returns the process's own key, then its hospital's if the certificate has it.
    pub fn list_decryption_keys(&self) -> Vec<Arc<MaskSecret>> {
        let own_key = self.get_private_keys().mask_secret.clone();
        let shared_key = self
            .get_chain()
            .0
            .first()
            .and_then(|leaf| parse_certificate(leaf).ok()?.sealed_shared_key)
            .and_then(|sealed| MaskSecret::from_seed(own_key.open_secret(&sealed)?).ok());
        [own_key]
            .into_iter()
            .chain(shared_key.map(Arc::new))
            .collect()
    }

    pub fn sign_recipient(&self) -> Result<Recipient, PkiError> {
        let keys = self.list_decryption_keys();
        let encryption_keys: Vec<_> = keys.iter().map(|key| key.get_public_key()).collect();
        let signing_key = &self.get_private_keys().signing_key;
        Ok(Recipient {
            chain: self.get_chain(),
            signature: signing_key.sign(&encode_recipient(&encryption_keys))?,
            encryption_keys,
        })
    }
}

impl TrustAnchor {
    /// Returns the identity that signed `recipient`, if its certificate is valid now.
    pub fn verify_recipient(&self, recipient: &Recipient) -> Result<Identity, PkiError> {
        let identity = self.verify_chain(&recipient.chain, SystemTime::now())?;
        let message = encode_recipient(&recipient.encryption_keys);
        let leaf_key = list_public_keys(&recipient.chain)?[0];
        signature::UnparsedPublicKey::new(&signature::ED25519, leaf_key.0)
            .verify(&message, &recipient.signature)
            .map_err(|_| PkiError::new_malformed("recipient", "the signature is invalid"))?;
        Ok(identity)
    }
}
