//! What the rustls configurations of the transport and of the issuer have in common.

use bytes::Bytes;
use coravel_types::CertificateChain;
use rustls::pki_types::CertificateDer;

pub fn copy_chain<'a>(chain: impl IntoIterator<Item = &'a CertificateDer<'a>>) -> CertificateChain {
    let certificates = chain.into_iter().map(|der| Bytes::copy_from_slice(der));
    CertificateChain(certificates.collect())
}

/// Defines the methods that rustls's two verifier traits have in common, for TLS 1.3 with Ed25519.
/// The calling crate must depend on `rustls`.
#[macro_export]
macro_rules! define_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _certificate: &rustls::pki_types::CertificateDer<'_>,
            _signature: &rustls::DigitallySignedStruct,
        ) -> Result<rustls::client::danger::HandshakeSignatureValid, rustls::Error> {
            Err(rustls::PeerIncompatible::Tls12NotOfferedOrEnabled.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &rustls::pki_types::CertificateDer<'_>,
            signature: &rustls::DigitallySignedStruct,
        ) -> Result<rustls::client::danger::HandshakeSignatureValid, rustls::Error> {
            let provider = rustls::crypto::aws_lc_rs::default_provider();
            let algorithms = &provider.signature_verification_algorithms;
            rustls::crypto::verify_tls13_signature(message, certificate, signature, algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<rustls::SignatureScheme> {
            vec![rustls::SignatureScheme::ED25519]
        }
    };
}
