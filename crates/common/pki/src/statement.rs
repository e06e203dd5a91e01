//! Statements that a process signs with its certified key, and that others store and pass on.

use crate::certificate::parse_certificate;
use crate::{Credentials, PkiError, TrustAnchor, list_public_keys};
use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};
use bytes::Bytes;
use coravel_types::{CertificateChain, Identity};
use rcgen::SigningKey;

/// Returns the signed bytes. They differ from DER and from TLS's signed content.
pub(crate) fn encode_statement(domain: &str, payload: &[u8]) -> Vec<u8> {
    [b"coravel 1 statement ", domain.as_bytes(), b"\0", payload].concat()
}

impl Credentials {
    pub fn sign_statement(&self, domain: &str, payload: &[u8]) -> Result<Bytes, PkiError> {
        let signing_key = &self.get_private_keys().signing_key;
        Ok(signing_key.sign(&encode_statement(domain, payload))?.into())
    }
}

impl TrustAnchor {
    /// Returns the signer. A statement stays valid after the certificate in `chain` has expired.
    pub fn verify_statement(
        &self,
        domain: &str,
        payload: &[u8],
        chain: &CertificateChain,
        signature: &[u8],
    ) -> Result<Identity, PkiError> {
        let leaf = chain.0.first().map_or(&[][..], |leaf| leaf);
        let identity = self.verify_chain(chain, parse_certificate(leaf)?.validity_start)?;
        UnparsedPublicKey::new(&ED25519, list_public_keys(chain)?[0].0)
            .verify(&encode_statement(domain, payload), signature)
            .map_err(|_| PkiError::new_malformed("statement", "the signature is invalid"))?;
        Ok(identity)
    }
}
