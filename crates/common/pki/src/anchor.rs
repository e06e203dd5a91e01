//! Verification against the Trust's root key.

use crate::certificate::{CertificateFields, parse_certificate};
use crate::signature_cache::CACHED_ED25519;
use crate::{PkiError, Subject};
use aws_lc_rs::{digest, signature};
use bytes::Bytes;
use coravel_types::{
    CertificateChain, ClusterId, Identity, MaskPublicKey, NodeId, OperatorId, PublicKey,
    Revocation, SignedRevocation, Slot, SlotGrant,
};
use rustls_pki_types::{CertificateDer, UnixTime};
use std::time::SystemTime;

/// What a cluster is for. Its root certificate states it, so no setting or address changes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClusterPurpose {
    Production,
    /// Its processes accept settings that can destroy data.
    Development,
}

/// The Trust's root certificate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TrustAnchor {
    pub(crate) certificate: Bytes,
    pub(crate) public_key: Bytes,
    cluster: ClusterId,
    purpose: ClusterPurpose,
}

impl TrustAnchor {
    pub(crate) fn from_der(certificate: Bytes) -> Result<Self, PkiError> {
        let fields = parse_certificate(&certificate)?;
        if fields.subject != Subject::Root {
            return Err(PkiError::new_wrong_subject(Subject::Root, fields.subject));
        }
        let input = [b"coravel 1 cluster id\0", &fields.public_key[..]].concat();
        let hash = digest::digest(&digest::SHA256, &input);
        Ok(Self {
            certificate,
            purpose: match fields.has_development_uri {
                true => ClusterPurpose::Development,
                false => ClusterPurpose::Production,
            },
            public_key: fields.public_key.into(),
            cluster: ClusterId(std::array::from_fn(|index| hash.as_ref()[index])),
        })
    }

    pub fn get_cluster_id(&self) -> ClusterId {
        self.cluster
    }

    pub fn get_purpose(&self) -> ClusterPurpose {
        self.purpose
    }

    pub fn is_root_key(&self, key: PublicKey) -> bool {
        self.public_key == key.0[..]
    }

    pub fn check_cluster_id(&self, actual: ClusterId) -> Result<(), PkiError> {
        let expected = self.cluster;
        if actual != expected {
            return Err(PkiError::WrongCluster { expected, actual });
        }
        Ok(())
    }

    pub fn verify_slot_grant(&self, grant: &SlotGrant) -> Result<(), PkiError> {
        self.check_cluster_id(grant.cluster)?;
        let SlotGrant { operator, slot, .. } = *grant;
        signature::UnparsedPublicKey::new(&signature::ED25519, &self.public_key)
            .verify(&self.encode_slot_grant(operator, slot), &grant.signature)
            .map_err(|_| PkiError::InvalidSlotGrant { operator, slot })
    }

    /// Returns the bytes that a grant signs. The prefix is not DER, so no certificate equals them.
    pub(crate) fn encode_slot_grant(&self, operator: OperatorId, slot: Slot) -> Vec<u8> {
        let fields: [&[u8]; 4] = [
            b"coravel 1 slot grant\0",
            &self.cluster.0,
            &operator.0.to_be_bytes(),
            &[slot.into()],
        ];
        fields.concat()
    }

    pub fn verify_revocation(&self, signed: &SignedRevocation) -> Result<(), PkiError> {
        signature::UnparsedPublicKey::new(&signature::ED25519, &self.public_key)
            .verify(
                &self.encode_revocation(signed.revocation),
                &signed.signature,
            )
            .map_err(|_| PkiError::InvalidRevocation)
    }

    /// Returns the bytes that a revocation signs. They end in the text of a common name or a key.
    pub(crate) fn encode_revocation(&self, revocation: Revocation) -> Vec<u8> {
        let target = match revocation {
            Revocation::Identity(identity) => Subject::Leaf(identity).to_string(),
            Revocation::Operator(operator) => Subject::Operator(operator).to_string(),
            Revocation::Hospital(hospital) => Subject::Hospital(hospital).to_string(),
            Revocation::Key(key) => format!("key {key}"),
        };
        [
            b"coravel 1 revocation\0",
            &self.cluster.0[..],
            target.as_bytes(),
        ]
        .concat()
    }

    pub fn verify_node_chain(
        &self,
        chain: &CertificateChain,
    ) -> Result<(NodeId, MaskPublicKey), PkiError> {
        let leaf = self.verify_leaf(chain, SystemTime::now())?;
        match (leaf.subject, leaf.mask_key) {
            (Subject::Leaf(Identity::Node(node)), Some(mask_key)) => Ok((node, mask_key)),
            _ => Err(PkiError::new_wrong_subject("a node", leaf.subject)),
        }
    }

    /// Returns the identity that `chain` certifies at `time`.
    pub fn verify_chain(
        &self,
        chain: &CertificateChain,
        time: SystemTime,
    ) -> Result<Identity, PkiError> {
        self.verify_leaf(chain, time)?.subject.to_identity()
    }

    fn verify_leaf(
        &self,
        chain: &CertificateChain,
        time: SystemTime,
    ) -> Result<CertificateFields, PkiError> {
        let (leaf, intermediates) = match &chain.0[..] {
            [leaf, intermediates @ ..] if intermediates.len() <= 1 => (leaf, intermediates),
            certificates => {
                let reason = format!("expected 1 or 2 certificates, got {}", certificates.len());
                return Err(PkiError::new_malformed("certificate chain", reason));
            }
        };
        let cluster = self.cluster;
        let is_issued_by_root = self
            .verify_path(leaf, intermediates, time)
            .map_err(|error| PkiError::InvalidChain { cluster, error })?;
        let issuer = match intermediates.first() {
            Some(intermediate) if !is_issued_by_root => {
                let issuer = parse_certificate(intermediate)?.subject;
                issuer.check_issuer(Subject::Root)?;
                issuer
            }
            _ => Subject::Root,
        };
        let fields = parse_certificate(leaf)?;
        fields.subject.check_issuer(issuer)?;
        if fields.subject.is_node() && fields.mask_key.is_none() {
            let reason = format!("{} has no mask key", fields.subject);
            return Err(PkiError::new_malformed("certificate", reason));
        }
        Ok(fields)
    }

    /// Checks signatures, validity and constraints. Returns whether the root itself signed `leaf`.
    fn verify_path(
        &self,
        leaf: &[u8],
        intermediates: &[Bytes],
        time: SystemTime,
    ) -> Result<bool, webpki::Error> {
        let root = CertificateDer::from(&self.certificate[..]);
        let anchors = [webpki::anchor_from_trusted_cert(&root)?];
        let intermediates: Vec<_> = intermediates.iter().map(|der| der[..].into()).collect();
        let leaf = CertificateDer::from(leaf);
        let leaf = webpki::EndEntityCert::try_from(&leaf)?;
        let unix_time = time.duration_since(SystemTime::UNIX_EPOCH);
        let path = leaf.verify_for_usage(
            &[&CACHED_ED25519],
            &anchors,
            &intermediates,
            UnixTime::since_unix_epoch(unix_time.unwrap_or_default()),
            webpki::KeyUsage::client_auth(),
            None,
            None,
        )?;
        Ok(path.intermediate_certificates().next().is_none())
    }
}
