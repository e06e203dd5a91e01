//! rustls configurations that authenticate both ends against the Trust's root.

use crate::TransportError;
use coravel_pki::{Credentials, PkiError, TrustAnchor, find_chain_expiry, list_public_keys};
use coravel_pki::{define_signature_methods, tls::copy_chain};
use coravel_runtime::CpuClass;
use coravel_types::{Identity, PublicKey};
use rustls::client::danger::{ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{
    CertificateError, ClientConfig, CommonState, DistinguishedName, OtherError, ServerConfig,
};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

/// The ALPN names of version 4 of the wire format, which has receipts. Indexed by class.
const VERSION_4_PROTOCOLS: [&[u8]; 3] = [
    b"coravel/4/read",
    b"coravel/4/upload",
    b"coravel/4/background",
];
/// Those of release 0.8, which introduced large records.
const VERSION_3_PROTOCOLS: [&[u8]; 3] = [
    b"coravel/3/read",
    b"coravel/3/upload",
    b"coravel/3/background",
];
/// Those of releases 0.6 and 0.7, for a rolling upgrade. Their uploads share the class of reads.
const VERSION_2_PROTOCOLS: [&[u8]; 3] = [
    b"coravel/2/foreground",
    b"coravel/2/foreground",
    b"coravel/2/background",
];
/// Version 4 in `ConnectionClass::Serial`. A release before 0.10 selects the read class instead.
const SERIAL_PROTOCOL: &[u8] = b"coravel/4/serial";
/// In the order of preference.
const PROTOCOLS: [[&[u8]; 3]; 3] = [
    VERSION_4_PROTOCOLS,
    VERSION_3_PROTOCOLS,
    VERSION_2_PROTOCOLS,
];

/// Keeps a connection usable if the peer accepts a certificate that has expired by the local clock.
const MIN_LIFETIME: Duration = Duration::from_secs(1);

/// What a finished handshake has established.
pub(super) struct Negotiation {
    pub peer: Identity,
    pub peer_keys: Vec<PublicKey>,
    pub class: CpuClass,
    pub is_serial: bool,
    pub has_large_records: bool,
    pub has_receipts: bool,
    /// The time until a certificate of either end expires.
    pub lifetime: Duration,
}

pub(crate) struct TlsConfig {
    pub credentials: Arc<Credentials>,
    pub(super) server: Arc<ServerConfig>,
    /// Indexed by class.
    pub(super) clients: [Arc<ClientConfig>; 3],
    pub(super) serial_client: Arc<ClientConfig>,
}

impl TlsConfig {
    pub fn new(credentials: Credentials) -> Result<Self, TransportError> {
        Self::build(credentials).map_err(|error| TransportError::InvalidCredentials {
            reason: error.to_string(),
        })
    }

    fn build(credentials: Credentials) -> Result<Self, rustls::Error> {
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
            ..aws_lc_rs::default_provider()
        });
        let verifier = create_verifier(&credentials);
        let chain = credentials.get_tls_chain();
        let key = CertifiedKey::from_der(chain, credentials.get_tls_private_key(), &provider)?;
        let resolver = Arc::new(SingleCertAndKey::from(key));
        let versions = [&rustls::version::TLS13];

        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&versions)?
            .with_client_cert_verifier(verifier.clone())
            .with_cert_resolver(resolver.clone());
        let protocols = [SERIAL_PROTOCOL]
            .into_iter()
            .chain(PROTOCOLS.into_iter().flatten());
        server.alpn_protocols = protocols.map(Vec::from).collect();
        server.enable_secret_extraction = true;
        // Without resumption, every connection verifies a current certificate.
        server.send_tls13_tickets = 0;
        server.session_storage = Arc::new(rustls::server::NoServerSessionStorage {});

        let mut client = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&versions)?
            .dangerous()
            .with_custom_certificate_verifier(verifier)
            .with_client_cert_resolver(resolver);
        client.enable_secret_extraction = true;
        client.enable_sni = false;
        client.resumption = rustls::client::Resumption::disabled();
        Ok(Self {
            credentials: Arc::new(credentials),
            server: Arc::new(server),
            serial_client: {
                let fallbacks = PROTOCOLS.map(|names| names[CpuClass::Read as usize]);
                let offers = [SERIAL_PROTOCOL].into_iter().chain(fallbacks);
                client.alpn_protocols = offers.map(Vec::from).collect();
                Arc::new(client.clone())
            },
            clients: CpuClass::ALL.map(|class| {
                let offers = PROTOCOLS.map(|names| names[class as usize]);
                client.alpn_protocols = offers.map(Vec::from).into();
                Arc::new(client.clone())
            }),
        })
    }

    pub(super) fn verify_handshake(
        &self,
        session: &CommonState,
    ) -> Result<Negotiation, rustls::Error> {
        let protocol = session.alpn_protocol().unwrap_or_default();
        let is_serial = protocol == SERIAL_PROTOCOL;
        let protocol = if is_serial {
            VERSION_4_PROTOCOLS[CpuClass::Read as usize]
        } else {
            protocol
        };
        let is_selected = |class: usize| PROTOCOLS.iter().any(|names| names[class] == protocol);
        let class = CpuClass::ALL
            .into_iter()
            .find(|class| is_selected(*class as usize));
        let class = class.ok_or(rustls::Error::NoApplicationProtocol)?;
        let chain = copy_chain(session.peer_certificates().unwrap_or_default());
        let anchor = self.credentials.get_trust_anchor();
        let now = SystemTime::now();
        let peer = anchor.verify_chain(&chain, now).map_err(convert_error)?;
        let peer_expiry = find_chain_expiry(&chain).map_err(convert_error)?;
        let expiry = peer_expiry.min(self.credentials.get_expiry());
        let lifetime = expiry.duration_since(now).unwrap_or_default();
        Ok(Negotiation {
            peer,
            peer_keys: list_public_keys(&chain).map_err(convert_error)?,
            class,
            is_serial,
            has_large_records: !VERSION_2_PROTOCOLS.contains(&protocol),
            has_receipts: VERSION_4_PROTOCOLS.contains(&protocol),
            lifetime: lifetime.max(MIN_LIFETIME),
        })
    }
}

fn convert_error(error: PkiError) -> rustls::Error {
    CertificateError::Other(OtherError(Arc::new(error))).into()
}

/// Accepts every identity of the cluster. The dialer then checks the exact one.
#[derive(Debug)]
pub(super) struct Verifier {
    anchor: TrustAnchor,
}

pub(super) fn create_verifier(credentials: &Credentials) -> Arc<Verifier> {
    Arc::new(Verifier {
        anchor: credentials.get_trust_anchor().clone(),
    })
}

impl Verifier {
    fn verify_chain(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<Identity, rustls::Error> {
        let chain = copy_chain([leaf].into_iter().chain(intermediates));
        let time = SystemTime::UNIX_EPOCH + Duration::from_secs(now.as_secs());
        self.anchor
            .verify_chain(&chain, time)
            .map_err(convert_error)
    }
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        self.verify_chain(leaf, intermediates, now)?;
        Ok(ServerCertVerified::assertion())
    }

    define_signature_methods!();
}

impl ClientCertVerifier for Verifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        self.verify_chain(leaf, intermediates, now)?;
        Ok(ClientCertVerified::assertion())
    }

    define_signature_methods!();
}
