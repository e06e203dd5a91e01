//! Private keys and signing requests.

use crate::PkiError;
use crate::certificate::{build_name, decode_mask_key, encode_mask_key};
use aws_lc_rs::agreement::{self, UnparsedPublicKey, X25519};
use coravel_types::{MaskPublicKey, PublicKey};
use rcgen::{CertificateParams, CertificateSigningRequestParams, KeyPair, PKCS_ED25519, SanType};
use rustls_pki_types::PrivateKeyDer;
use std::{fmt, sync::Arc};
use zeroize::Zeroizing;

const SIGNING_KEY_LABEL: &str = "PRIVATE KEY";
const MASK_KEY_LABEL: &str = "CORAVEL V1 MASK KEY";

/// An X25519 private key, from which a node derives masks and with which a gateway opens secrets.
pub struct MaskSecret {
    pub(crate) seed: Zeroizing<Vec<u8>>,
    private_key: agreement::PrivateKey,
    public_key: MaskPublicKey,
}

impl MaskSecret {
    pub(crate) fn from_seed(seed: Zeroizing<Vec<u8>>) -> Result<Self, PkiError> {
        let new_error = || PkiError::new_malformed("mask key", "expected a 32-byte X25519 key");
        let private_key =
            agreement::PrivateKey::from_private_key(&X25519, &seed).map_err(|_| new_error())?;
        let public_key = private_key.compute_public_key().map_err(|_| new_error())?;
        Ok(Self {
            public_key: MaskPublicKey(public_key.as_ref().try_into().map_err(|_| new_error())?),
            private_key,
            seed,
        })
    }

    pub fn get_public_key(&self) -> MaskPublicKey {
        self.public_key
    }

    /// Returns the X25519 secret shared with `peer`, unless it is all zeros (I6).
    pub fn compute_shared_secret(&self, peer: &MaskPublicKey) -> Result<[u8; 32], PkiError> {
        let peer = UnparsedPublicKey::new(&X25519, peer.0);
        agreement::agree(&self.private_key, peer, (), |secret| {
            <[u8; 32]>::try_from(secret).map_err(drop)
        })
        .ok()
        .filter(|secret| secret.iter().fold(0, |bits, byte| bits | byte) != 0)
        .ok_or(PkiError::LowOrderMaskKey)
    }
}

impl fmt::Debug for MaskSecret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "MaskSecret({:?})", self.public_key)
    }
}

/// A party's Ed25519 signing key and X25519 mask key. Only a node's mask key is ever certified.
#[derive(Clone)]
pub struct PrivateKeys {
    pub(crate) signing_key: Arc<KeyPair>,
    pub(crate) mask_secret: Arc<MaskSecret>,
}

impl PrivateKeys {
    pub fn generate() -> Result<Self, PkiError> {
        let mut seed = Zeroizing::new(vec![0; 32]);
        aws_lc_rs::rand::fill(&mut seed).map_err(|_| rcgen::Error::RingUnspecified)?;
        Ok(Self {
            signing_key: KeyPair::generate_for(&PKCS_ED25519)?.into(),
            mask_secret: MaskSecret::from_seed(seed)?.into(),
        })
    }

    /// Returns a request for enrolment or renewal. The issuer chooses the subject.
    pub fn create_signing_request(&self) -> Result<SigningRequest, PkiError> {
        let mut parameters = CertificateParams::default();
        parameters.distinguished_name = build_name("signing request");
        parameters.subject_alt_names = vec![encode_mask_key(self.mask_secret.public_key)?];
        SigningRequest::from_pem(&parameters.serialize_request(&*self.signing_key)?.pem()?)
    }

    pub(crate) fn get_tls_private_key(&self) -> PrivateKeyDer<'static> {
        PrivateKeyDer::Pkcs8(self.signing_key.serialize_der().into())
    }

    pub(crate) fn to_pem(&self) -> Zeroizing<String> {
        Zeroizing::new(encode_pem([
            (SIGNING_KEY_LABEL, self.signing_key.serialized_der()),
            (MASK_KEY_LABEL, &self.mask_secret.seed[..]),
        ]))
    }

    pub(crate) fn from_pem(text: &str) -> Result<Self, PkiError> {
        // A parser's message can quote key material, so it is not included.
        let new_error = || {
            let reason = format!("expected an Ed25519 {SIGNING_KEY_LABEL} and a {MASK_KEY_LABEL}");
            PkiError::new_malformed("private key file", reason)
        };
        let blocks = pem::parse_many(text).map_err(|_| new_error())?;
        let [signing_key, mask_key] = <[_; 2]>::try_from(blocks).map_err(|_| new_error())?;
        if (signing_key.tag(), mask_key.tag()) != (SIGNING_KEY_LABEL, MASK_KEY_LABEL) {
            return Err(new_error());
        }
        let der = Zeroizing::new(signing_key.into_contents());
        let signing_key = KeyPair::from_pkcs8_der_and_sign_algo(&der[..].into(), &PKCS_ED25519);
        Ok(Self {
            signing_key: signing_key.map_err(|_| new_error())?.into(),
            mask_secret: MaskSecret::from_seed(mask_key.into_contents().into())?.into(),
        })
    }
}

impl fmt::Debug for PrivateKeys {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("PrivateKeys")
            .finish_non_exhaustive()
    }
}

/// A PKCS #10 request with a verified signature. Only its two public keys reach a certificate.
#[derive(Debug)]
pub struct SigningRequest {
    /// Without the text around its block, so that the requests of one key are identical.
    pem: String,
    pub(crate) public_key: rcgen::PublicKey,
    pub(crate) mask_key: MaskPublicKey,
}

impl SigningRequest {
    pub fn from_pem(text: &str) -> Result<Self, PkiError> {
        let blocks = decode_pem("signing request", text)?;
        let block = blocks.first();
        let block =
            block.ok_or_else(|| PkiError::new_malformed("signing request", "no PEM block"))?;
        let request = CertificateSigningRequestParams::from_der(&block.contents().into())
            .map_err(|error| PkiError::new_malformed("signing request", error))?;
        let mask_key = request
            .params
            .subject_alt_names
            .iter()
            .find_map(|name| match name {
                SanType::URI(uri) => decode_mask_key(uri.as_str()),
                _ => None,
            });
        match mask_key {
            Some(mask_key) if request.public_key.algorithm() == &PKCS_ED25519 => Ok(Self {
                pem: encode_pem([("CERTIFICATE REQUEST", block.contents())]),
                public_key: request.public_key,
                mask_key,
            }),
            _ => Err(PkiError::new_malformed(
                "signing request",
                "expected an Ed25519 key and a mask key",
            )),
        }
    }

    pub fn get_public_key(&self) -> Result<PublicKey, PkiError> {
        let key = rcgen::PublicKeyData::der_bytes(&self.public_key).try_into();
        key.map(PublicKey)
            .map_err(|error| PkiError::new_malformed("signing request", error))
    }

    pub fn to_pem(&self) -> String {
        self.pem.clone()
    }
}

/// The parser's message quotes `text`, which is a private key if a user has confused two files.
pub(crate) fn decode_pem(item: &'static str, text: &str) -> Result<Vec<pem::Pem>, PkiError> {
    let reason = "a PEM block has different BEGIN and END labels, or is not base64";
    pem::parse_many(text).map_err(|_| PkiError::new_malformed(item, reason))
}

/// Encodes pairs of label and contents.
pub(crate) fn encode_pem<'a>(blocks: impl IntoIterator<Item = (&'a str, &'a [u8])>) -> String {
    let config = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
    blocks
        .into_iter()
        .map(|(label, contents)| pem::encode_config(&pem::Pem::new(label, contents), config))
        .collect()
}
