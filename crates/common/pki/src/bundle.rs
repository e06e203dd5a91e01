//! An issued certificate with its issuers.

use crate::certificate::{MAX_CLOCK_SKEW, parse_certificate, parse_public_key};
use crate::keys::encode_pem;
use crate::{PkiError, PrivateKeys, Subject, TrustAnchor};
use bytes::Bytes;
use coravel_types::{CertificateChain, PublicKey};
use std::time::SystemTime;

/// The public answer to a signing request: the certificate, any intermediate, and the root.
#[derive(Clone, Debug)]
pub struct CertificateBundle {
    pub(crate) chain: CertificateChain,
    anchor: TrustAnchor,
    subject: Subject,
    expiry: SystemTime,
    /// By the issuer's clock.
    pub(crate) issue_time: SystemTime,
}

impl CertificateBundle {
    /// `chain` is empty in the root's own bundle.
    pub(crate) fn new(chain: CertificateChain, anchor: TrustAnchor) -> Result<Self, PkiError> {
        let root = parse_certificate(&anchor.certificate)?;
        let (mut subject, mut expiry) = (root.subject, root.expiry);
        let mut validity_start = root.validity_start;
        for certificate in chain.0.iter().rev() {
            let fields = parse_certificate(certificate)?;
            fields.subject.check_issuer(subject)?;
            (subject, expiry) = (fields.subject, expiry.min(fields.expiry));
            validity_start = fields.validity_start;
        }
        Ok(Self {
            chain,
            anchor,
            subject,
            expiry,
            issue_time: validity_start + MAX_CLOCK_SKEW,
        })
    }

    pub fn from_pem(text: &str) -> Result<Self, PkiError> {
        let item = "certificate bundle";
        let blocks = crate::keys::decode_pem(item, text)?;
        let mut chain: Vec<Bytes> = blocks
            .into_iter()
            .map(|block| block.into_contents().into())
            .collect();
        let root = chain
            .pop()
            .ok_or_else(|| PkiError::new_malformed(item, "no PEM block"))?;
        Self::new(CertificateChain(chain), TrustAnchor::from_der(root)?)
    }

    pub fn to_pem(&self) -> String {
        let certificates = self.chain.0.iter().chain([&self.anchor.certificate]);
        encode_pem(certificates.map(|der| ("CERTIFICATE", &der[..])))
    }

    pub fn get_subject(&self) -> Subject {
        self.subject
    }

    pub fn get_trust_anchor(&self) -> &TrustAnchor {
        &self.anchor
    }

    /// Returns the earliest expiry among the certificates.
    pub fn get_expiry(&self) -> SystemTime {
        self.expiry
    }

    pub fn get_public_key(&self) -> Result<PublicKey, PkiError> {
        parse_public_key(self.get_certificate())
    }

    pub(crate) fn get_issuer_key(&self) -> Result<PublicKey, PkiError> {
        parse_public_key(self.chain.0.get(1).unwrap_or(&self.anchor.certificate))
    }

    pub(crate) fn get_certificate(&self) -> &[u8] {
        self.chain.0.first().unwrap_or(&self.anchor.certificate)
    }

    /// Checks that the certificate is valid now and certifies `keys`.
    pub(crate) fn verify_keys(&self, keys: &PrivateKeys) -> Result<(), PkiError> {
        let fields = parse_certificate(self.get_certificate())?;
        let mask_key = self
            .subject
            .is_node()
            .then(|| keys.mask_secret.get_public_key());
        if fields.public_key != keys.signing_key.public_key_raw() || fields.mask_key != mask_key {
            return Err(PkiError::KeyMismatch(self.subject));
        }
        if let Subject::Leaf(_) = self.subject {
            self.anchor.verify_chain(&self.chain, SystemTime::now())?;
        }
        Ok(())
    }
}
