//! What a process presents to its peers.

use crate::{CertificateBundle, MaskSecret, PkiError, PrivateKeys, TrustAnchor, directory};
use coravel_types::{CertificateChain, Identity, PublicKey};
use rustls_pki_types::{CertificateDer, PrivateKeyDer};
use std::{path::Path, time::SystemTime};

/// A leaf certificate with its private keys. Construction verifies the chain.
#[derive(Clone, Debug)]
pub struct Credentials {
    identity: Identity,
    keys: PrivateKeys,
    bundle: CertificateBundle,
}

impl Credentials {
    pub fn new(keys: PrivateKeys, bundle: CertificateBundle) -> Result<Self, PkiError> {
        let identity = bundle.get_subject().to_identity()?;
        bundle.verify_keys(&keys)?;
        Ok(Self {
            identity,
            keys,
            bundle,
        })
    }

    pub fn load(directory: &Path) -> Result<Self, PkiError> {
        directory::load_party(directory, Self::new)
    }

    /// Writes the keys and certificates. Fails if `directory` already has keys.
    pub fn save(&self, directory: &Path) -> Result<(), PkiError> {
        directory::save_party(directory, &self.keys, &self.bundle)
    }

    pub fn get_identity(&self) -> Identity {
        self.identity
    }

    pub fn get_chain(&self) -> CertificateChain {
        self.bundle.chain.clone()
    }

    pub fn get_trust_anchor(&self) -> &TrustAnchor {
        self.bundle.get_trust_anchor()
    }

    /// Returns the mask key of a node, and `None` for other roles.
    pub fn get_mask_secret(&self) -> Option<&MaskSecret> {
        matches!(self.identity, Identity::Node(_)).then_some(&self.keys.mask_secret)
    }

    /// Returns the earliest expiry in the chain.
    pub fn get_expiry(&self) -> SystemTime {
        self.bundle.get_expiry()
    }

    /// Returns the time at which the leaf certificate was signed.
    pub fn get_issue_time(&self) -> SystemTime {
        self.bundle.issue_time
    }

    /// Returns the key that signed the leaf certificate.
    pub fn get_issuer_key(&self) -> Result<PublicKey, PkiError> {
        self.bundle.get_issuer_key()
    }

    pub fn get_private_keys(&self) -> &PrivateKeys {
        &self.keys
    }

    pub fn get_tls_chain(&self) -> Vec<CertificateDer<'static>> {
        let chain = self.bundle.chain.0.iter();
        chain.map(|der| der.to_vec().into()).collect()
    }

    pub fn get_tls_private_key(&self) -> PrivateKeyDer<'static> {
        self.keys.get_tls_private_key()
    }
}
