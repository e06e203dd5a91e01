//! Issuing of certificates, slot grants and revocations.

use crate::certificate::{
    DEVELOPMENT_URI, MAX_VALIDITY, YEAR, build_parameters, encode_mask_key, encode_shared_key,
    parse_public_key,
};
use crate::{
    CertificateBundle, ClusterPurpose, Credentials, PkiError, PrivateKeys, SigningRequest, Subject,
    TrustAnchor, directory, seal_secret,
};
use bytes::Bytes;
use coravel_types::{
    CertificateChain, Identity, OperatorId, PublicKey, Revocation, SignedRevocation, Slot,
    SlotGrant,
};
use rcgen::{Issuer, SanType, SigningKey};
use rustls_pki_types::{CertificateDer, PrivateKeyDer};
use std::path::Path;
use std::time::{Duration, SystemTime};

pub const DEFAULT_LEAF_VALIDITY: Duration = YEAR;
pub const DEFAULT_INTERMEDIATE_VALIDITY: Duration = YEAR.saturating_mul(10);

/// The Trust's root, or an operator's or hospital's intermediate, with its private key.
#[derive(Clone, Debug)]
pub struct Authority {
    keys: PrivateKeys,
    bundle: CertificateBundle,
}

impl Authority {
    /// Creates the root of a new production cluster.
    pub fn generate_root() -> Result<Self, PkiError> {
        Self::generate_root_for(ClusterPurpose::Production)
    }

    pub fn generate_root_for(purpose: ClusterPurpose) -> Result<Self, PkiError> {
        let keys = PrivateKeys::generate()?;
        let mut parameters = build_parameters(Subject::Root, MAX_VALIDITY)?;
        if purpose == ClusterPurpose::Development {
            parameters.subject_alt_names = vec![SanType::URI(DEVELOPMENT_URI.try_into()?)];
        }
        let certificate = parameters.self_signed(&*keys.signing_key)?;
        let anchor = TrustAnchor::from_der(Bytes::copy_from_slice(certificate.der()))?;
        let bundle = CertificateBundle::new(CertificateChain::default(), anchor)?;
        Self::new(keys, bundle)
    }

    pub fn new(keys: PrivateKeys, bundle: CertificateBundle) -> Result<Self, PkiError> {
        if let subject @ Subject::Leaf(_) = bundle.get_subject() {
            let expected = "the root, an operator or a hospital";
            return Err(PkiError::new_wrong_subject(expected, subject));
        }
        bundle.verify_keys(&keys)?;
        Ok(Self { keys, bundle })
    }

    pub fn load(directory: &Path) -> Result<Self, PkiError> {
        directory::load_party(directory, Self::new)
    }

    /// Writes the keys and certificates. Fails if `directory` already has keys.
    pub fn save(&self, directory: &Path) -> Result<(), PkiError> {
        directory::save_party(directory, &self.keys, &self.bundle)
    }

    pub fn get_subject(&self) -> Subject {
        self.bundle.get_subject()
    }

    pub fn get_trust_anchor(&self) -> &TrustAnchor {
        self.bundle.get_trust_anchor()
    }

    pub fn get_public_key(&self) -> Result<PublicKey, PkiError> {
        self.bundle.get_public_key()
    }

    pub fn get_expiry(&self) -> SystemTime {
        self.bundle.get_expiry()
    }

    /// Returns the certificate and key with which the authority's issuer proves its identity.
    pub fn get_tls_certificate(&self) -> (CertificateDer<'static>, PrivateKeyDer<'static>) {
        let certificate = self.bundle.get_certificate().to_vec().into();
        (certificate, self.keys.get_tls_private_key())
    }

    /// Returns whether `chain` is valid now, and this authority's key has signed its leaf.
    pub fn has_issued(&self, chain: &CertificateChain) -> bool {
        let anchor = self.get_trust_anchor();
        let Ok(identity) = anchor.verify_chain(chain, SystemTime::now()) else {
            return false;
        };
        let issuer_key = parse_public_key(chain.0.get(1).unwrap_or(&anchor.certificate));
        Subject::Leaf(identity).get_issuer() == self.get_subject()
            && issuer_key.is_ok_and(|key| key.0 == self.keys.signing_key.public_key_raw())
    }

    /// Certifies the keys of `request` as `subject`, if this authority is that subject's issuer.
    pub fn issue_certificate(
        &self,
        request: &SigningRequest,
        subject: Subject,
        validity: Duration,
    ) -> Result<CertificateBundle, PkiError> {
        subject.check_issuer(self.get_subject())?;
        let mut parameters = build_parameters(subject, validity)?;
        if subject.is_node() {
            parameters.subject_alt_names = vec![encode_mask_key(request.mask_key)?];
        } else if let Subject::Leaf(Identity::Gateway(_)) = subject {
            let sealed_key =
                seal_secret(request.mask_key, self.keys.derive_shared_seed().as_ref())?;
            parameters.subject_alt_names = vec![encode_shared_key(&sealed_key)?];
        }
        let own_certificate = self.bundle.get_certificate().into();
        let issuer = Issuer::from_ca_cert_der(&own_certificate, &*self.keys.signing_key)?;
        let certificate = parameters.signed_by(&request.public_key, &issuer)?;
        let mut chain = self.bundle.chain.clone();
        chain.0.insert(0, Bytes::copy_from_slice(certificate.der()));
        CertificateBundle::new(chain, self.get_trust_anchor().clone())
    }

    /// Generates keys and certifies them, for a leaf that the authority's own host runs.
    pub fn issue_credentials(&self, identity: Identity) -> Result<Credentials, PkiError> {
        let (keys, bundle) = self.generate_party(identity.into(), DEFAULT_LEAF_VALIDITY)?;
        Credentials::new(keys, bundle)
    }

    /// Generates keys and certifies them as an operator or hospital, for a cluster on one machine.
    pub fn issue_authority(&self, subject: Subject) -> Result<Self, PkiError> {
        let (keys, bundle) = self.generate_party(subject, DEFAULT_INTERMEDIATE_VALIDITY)?;
        Self::new(keys, bundle)
    }

    fn generate_party(
        &self,
        subject: Subject,
        validity: Duration,
    ) -> Result<(PrivateKeys, CertificateBundle), PkiError> {
        let keys = PrivateKeys::generate()?;
        let bundle = self.issue_certificate(&keys.create_signing_request()?, subject, validity)?;
        Ok((keys, bundle))
    }

    /// Root only. Whoever obtains the result can make it take effect, permanently.
    pub fn sign_revocation(&self, revocation: Revocation) -> Result<SignedRevocation, PkiError> {
        if self.get_subject() != Subject::Root {
            return Err(PkiError::new_wrong_subject(
                Subject::Root,
                self.get_subject(),
            ));
        }
        if revocation == Revocation::Identity(Identity::Admin)
            || revocation == Revocation::Key(self.bundle.get_public_key()?)
        {
            return Err(PkiError::IrrevocableSubject);
        }
        let message = self.get_trust_anchor().encode_revocation(revocation);
        let signature = self.keys.signing_key.sign(&message)?.into();
        Ok(SignedRevocation {
            revocation,
            signature,
        })
    }

    /// Binds `operator` to `slot`. Root only. The caller must never grant an operator two slots.
    pub fn sign_slot_grant(&self, operator: OperatorId, slot: Slot) -> Result<SlotGrant, PkiError> {
        Subject::Operator(operator).check_issuer(self.get_subject())?;
        let anchor = self.get_trust_anchor();
        let message = anchor.encode_slot_grant(operator, slot);
        Ok(SlotGrant {
            cluster: anchor.get_cluster_id(),
            operator,
            slot,
            signature: self.keys.signing_key.sign(&message)?.into(),
        })
    }
}
