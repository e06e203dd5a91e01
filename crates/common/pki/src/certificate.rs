//! The X.509 encoding of subjects and mask keys.

use crate::{PkiError, Subject};
use coravel_types::{CertificateChain, ClusterMap, MaskPublicKey, OperatorId, PublicKey};
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyUsagePurpose, SanType,
};
use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};
use x509_parser::prelude::{FromDer, GeneralName, X509Certificate};

/// Precedes the hexadecimal mask key in a subject alternative name.
const MASK_KEY_URI_PREFIX: &str = "urn:coravel:1:mask-key:";
/// Precedes a hospital's decryption key, sealed for the gateway, in hexadecimal.
const SHARED_KEY_URI_PREFIX: &str = "urn:coravel:1:shared-key:";
/// A subject alternative name of the root of a `ClusterPurpose::Development` cluster.
pub(crate) const DEVELOPMENT_URI: &str = "urn:coravel:1:development";
/// Certificates are backdated by this much, so that a peer with a slow clock accepts them.
pub(crate) const MAX_CLOCK_SKEW: Duration = Duration::from_secs(24 * 3600);
pub(crate) const YEAR: Duration = Duration::from_secs(365 * 24 * 3600);
pub(crate) const MAX_VALIDITY: Duration = YEAR.saturating_mul(100);

/// The unverified contents of a certificate.
#[derive(Debug)]
pub(crate) struct CertificateFields {
    pub subject: Subject,
    pub public_key: Vec<u8>,
    pub mask_key: Option<MaskPublicKey>,
    pub sealed_shared_key: Option<Vec<u8>>,
    pub has_development_uri: bool,
    pub validity_start: SystemTime,
    pub expiry: SystemTime,
}

pub(crate) fn parse_certificate(der: &[u8]) -> Result<CertificateFields, PkiError> {
    let new_error =
        |reason: &dyn ToString| PkiError::new_malformed("certificate", reason.to_string());
    let (_, certificate) = X509Certificate::from_der(der).map_err(|error| new_error(&error))?;
    let common_names: Vec<_> = certificate.subject().iter_common_name().collect();
    let [common_name] = common_names[..] else {
        let name_count = common_names.len();
        return Err(new_error(&format!(
            "expected 1 common name, got {name_count}"
        )));
    };
    let common_name = common_name.as_str().map_err(|error| new_error(&error))?;
    let alternative_names = certificate.subject_alternative_name();
    let alternative_names = alternative_names.map_err(|error| new_error(&error))?;
    let mut uris = alternative_names
        .iter()
        .flat_map(|extension| &extension.value.general_names)
        .filter_map(|name| match name {
            GeneralName::URI(uri) => Some(*uri),
            _ => None,
        });
    Ok(CertificateFields {
        subject: common_name.parse()?,
        public_key: certificate.public_key().subject_public_key.data.to_vec(),
        has_development_uri: uris.clone().any(|uri| uri == DEVELOPMENT_URI),
        mask_key: uris.clone().find_map(decode_mask_key),
        sealed_shared_key: uris
            .find_map(|uri| hex::decode(uri.strip_prefix(SHARED_KEY_URI_PREFIX)?).ok()),
        validity_start: certificate.validity().not_before.to_datetime().into(),
        expiry: certificate.validity().not_after.to_datetime().into(),
    })
}

/// Returns the earliest expiry in `chain`. Verifies nothing.
pub fn find_chain_expiry(chain: &CertificateChain) -> Result<SystemTime, PkiError> {
    let mut expiry = SystemTime::now() + MAX_VALIDITY;
    for certificate in &chain.0 {
        expiry = expiry.min(parse_certificate(certificate)?.expiry);
    }
    Ok(expiry)
}

/// Returns the key of each certificate in `chain`, leaf first. Verifies nothing.
pub fn list_public_keys(chain: &CertificateChain) -> Result<Vec<PublicKey>, PkiError> {
    chain.0.iter().map(|der| parse_public_key(der)).collect()
}

/// Returns each key that certifies a registered node, with the node's operator. Verifies nothing.
pub fn find_operator_keys(map: &ClusterMap) -> BTreeSet<(PublicKey, OperatorId)> {
    let issuers = map.nodes.iter().filter_map(|(id, node)| {
        Some((id.operator, node.registration.certificate_chain.0.get(1)?))
    });
    let issuers: BTreeSet<_> = issuers.collect();
    issuers
        .into_iter()
        .filter_map(|(operator, der)| Some((parse_public_key(der).ok()?, operator)))
        .collect()
}

pub(crate) fn parse_public_key(der: &[u8]) -> Result<PublicKey, PkiError> {
    let key = parse_certificate(der)?.public_key.try_into();
    key.map(PublicKey)
        .map_err(|_| PkiError::new_malformed("certificate", "expected an Ed25519 key"))
}

pub(crate) fn encode_shared_key(sealed_key: &[u8]) -> Result<SanType, PkiError> {
    let uri = format!("{SHARED_KEY_URI_PREFIX}{}", hex::encode(sealed_key));
    Ok(SanType::URI(uri.try_into()?))
}

pub(crate) fn encode_mask_key(key: MaskPublicKey) -> Result<SanType, PkiError> {
    let uri = format!("{MASK_KEY_URI_PREFIX}{}", hex::encode(key.0));
    Ok(SanType::URI(uri.try_into()?))
}

pub(crate) fn decode_mask_key(uri: &str) -> Option<MaskPublicKey> {
    let digits = uri.strip_prefix(MASK_KEY_URI_PREFIX)?;
    hex::FromHex::from_hex(digits).ok().map(MaskPublicKey)
}

pub(crate) fn build_name(common_name: &str) -> DistinguishedName {
    let mut name = DistinguishedName::new();
    name.push(DnType::OrganizationName, "Coravel");
    name.push(DnType::CommonName, common_name);
    name
}

/// Returns the parameters of a certificate for `subject` that expires after `validity`.
pub(crate) fn build_parameters(
    subject: Subject,
    validity: Duration,
) -> Result<CertificateParams, PkiError> {
    if validity > MAX_VALIDITY {
        return Err(PkiError::InvalidValidity(validity));
    }
    let now = SystemTime::now();
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name = build_name(&subject.to_string());
    parameters.not_before = (now - MAX_CLOCK_SKEW).into();
    parameters.not_after = (now + validity).into();
    parameters.serial_number = Some(generate_serial_number()?);
    parameters.use_authority_key_identifier_extension = true;
    parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    if let Subject::Leaf(_) = subject {
        parameters.is_ca = IsCa::ExplicitNoCa;
        parameters.extended_key_usages = vec![
            ExtendedKeyUsagePurpose::ClientAuth,
            ExtendedKeyUsagePurpose::ServerAuth,
        ];
    } else {
        let path_length = u8::from(subject == Subject::Root);
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(path_length));
        parameters.key_usages.push(KeyUsagePurpose::KeyCertSign);
    }
    Ok(parameters)
}

/// rcgen's default is a hash of the public key, which a renewed certificate would repeat.
fn generate_serial_number() -> Result<rcgen::SerialNumber, PkiError> {
    let mut bytes = [0; 16];
    aws_lc_rs::rand::fill(&mut bytes).map_err(|_| rcgen::Error::RingUnspecified)?;
    Ok(rcgen::SerialNumber::from_slice(&bytes))
}
