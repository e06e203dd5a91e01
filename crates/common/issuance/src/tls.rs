//! rustls configurations. The issuer presents its authority's certificate, and the caller a
//! process's chain or none.

use coravel_pki::tls::copy_chain;
use coravel_pki::{Authority, Credentials, define_signature_methods, list_public_keys};
use coravel_types::{CertificateChain, PublicKey};
use rustls::client::danger::{ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{ClientConfig, DistinguishedName, ServerConfig};
use std::sync::Arc;
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, server::TlsStream};

/// The ALPN name, with the protocol's version.
const PROTOCOL: &[u8] = b"coravel-issuer/1";

pub fn create_acceptor(authority: &Authority) -> Result<TlsAcceptor, rustls::Error> {
    let (certificate, key) = authority.get_tls_certificate();
    let mut config = ServerConfig::builder_with_provider(create_provider())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(Arc::new(PossessionVerifier))
        .with_single_cert(vec![certificate], key)?;
    config.alpn_protocols = vec![PROTOCOL.to_vec()];
    config.send_tls13_tickets = 0;
    config.session_storage = Arc::new(rustls::server::NoServerSessionStorage {});
    Ok(Arc::new(config).into())
}

/// Returns the caller's unverified chain, which is empty if it has none. The caller has proved
/// only that it has the first certificate's key.
pub fn get_caller_chain(stream: &TlsStream<TcpStream>) -> CertificateChain {
    copy_chain(stream.get_ref().1.peer_certificates().unwrap_or_default())
}

pub(crate) fn create_connector(
    authority_key: PublicKey,
    credentials: Option<&Credentials>,
) -> Result<TlsConnector, rustls::Error> {
    let builder = ClientConfig::builder_with_provider(create_provider())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(PinnedKeyVerifier(authority_key)));
    let mut config = match credentials {
        Some(credentials) => {
            let chain = credentials.get_tls_chain();
            builder.with_client_auth_cert(chain, credentials.get_tls_private_key())?
        }
        None => builder.with_no_client_auth(),
    };
    config.alpn_protocols = vec![PROTOCOL.to_vec()];
    config.enable_sni = false;
    Ok(Arc::new(config).into())
}

fn create_provider() -> Arc<CryptoProvider> {
    Arc::new(aws_lc_rs::default_provider())
}

#[derive(Debug)]
struct PinnedKeyVerifier(PublicKey);

impl ServerCertVerifier for PinnedKeyVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let keys = list_public_keys(&copy_chain(std::slice::from_ref(certificate)));
        if keys.is_ok_and(|keys| keys == [self.0]) {
            return Ok(ServerCertVerified::assertion());
        }
        Err(rustls::CertificateError::UnknownIssuer.into())
    }

    define_signature_methods!();
}

/// Leaves the chain to the issuer, whose reply can then name the cause of a refusal.
#[derive(Debug)]
struct PossessionVerifier;

impl ClientCertVerifier for PossessionVerifier {
    fn client_auth_mandatory(&self) -> bool {
        false
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        _leaf: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        Ok(ClientCertVerified::assertion())
    }

    define_signature_methods!();
}
