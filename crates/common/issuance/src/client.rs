//! Requests to a party's issuer.

use crate::tls::create_connector;
use crate::{IssuedCertificates, IssuerFailure, IssuerReply, IssuerRequest, JoinToken};
use crate::{receive_message, send_message};
use coravel_pki::{CertificateBundle, Credentials, PkiError};
use coravel_types::PublicKey;
use rustls::pki_types::ServerName;
use std::io;
use std::net::{IpAddr, Ipv4Addr};
use std::path::PathBuf;
use std::time::Duration;
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug, thiserror::Error)]
pub enum IssuanceError {
    #[error(transparent)]
    Failure(#[from] IssuerFailure),
    #[error("no reply from the issuer at {address}: {error}")]
    Connection { address: String, error: io::Error },
    #[error(
        "the server at {address} does not have the authority's key {expected}; \
         if the authority was replaced, join with a new token"
    )]
    WrongIssuer {
        address: String,
        expected: PublicKey,
    },
    #[error("{path}: {reason}")]
    AddressFile { path: PathBuf, reason: String },
    #[error("cannot configure TLS: {0}")]
    Tls(#[from] rustls::Error),
    #[error(transparent)]
    Pki(#[from] PkiError),
}

impl IssuanceError {
    pub fn is_transient(&self) -> bool {
        matches!(
            self,
            Self::Connection { .. } | Self::Failure(IssuerFailure::Unavailable(_))
        )
    }
}

/// Sends nothing to a server that lacks the authority's key.
pub struct IssuerClient {
    address: String,
    authority_key: PublicKey,
    connector: TlsConnector,
}

impl IssuerClient {
    pub fn from_token(token: &JoinToken) -> Result<Self, IssuanceError> {
        Self::new(&token.issuer_address, token.authority_key, None)
    }

    /// Calls the authority that issued `credentials`, as their identity.
    pub fn from_credentials(
        address: &str,
        credentials: &Credentials,
    ) -> Result<Self, IssuanceError> {
        Self::new(address, credentials.get_issuer_key()?, Some(credentials))
    }

    pub fn new(
        address: &str,
        authority_key: PublicKey,
        credentials: Option<&Credentials>,
    ) -> Result<Self, IssuanceError> {
        Ok(Self {
            address: address.to_owned(),
            authority_key,
            connector: create_connector(authority_key, credentials)?,
        })
    }

    pub async fn send_request(
        &self,
        request: &IssuerRequest,
    ) -> Result<IssuedCertificates, IssuanceError> {
        let result = timeout(REQUEST_TIMEOUT, self.exchange_messages(request)).await;
        let address = self.address.clone();
        match result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
            Ok(reply) => Ok(reply?),
            Err(error) if is_certificate_error(&error) => Err(IssuanceError::WrongIssuer {
                address,
                expected: self.authority_key,
            }),
            Err(error) => Err(IssuanceError::Connection { address, error }),
        }
    }

    /// Returns a new certificate for the keys of `credentials`, which must be this client's.
    pub async fn renew_certificate(
        &self,
        credentials: &Credentials,
    ) -> Result<CertificateBundle, IssuanceError> {
        let keys = credentials.get_private_keys();
        let signing_request = keys.create_signing_request()?.to_pem();
        let request = IssuerRequest::Renew { signing_request };
        let bundle = self.send_request(&request).await?.bundles.pop();
        Ok(CertificateBundle::from_pem(&bundle.unwrap_or_default())?)
    }

    async fn exchange_messages(&self, request: &IssuerRequest) -> io::Result<IssuerReply> {
        let unused_name = ServerName::from(IpAddr::from(Ipv4Addr::UNSPECIFIED));
        let socket = TcpStream::connect(&self.address).await?;
        let mut stream = self.connector.connect(unused_name, socket).await?;
        send_message(&mut stream, request).await?;
        receive_message(&mut stream).await
    }
}

fn is_certificate_error(error: &io::Error) -> bool {
    let cause = error.get_ref().and_then(|cause| cause.downcast_ref());
    matches!(cause, Some(rustls::Error::InvalidCertificate(_)))
}
