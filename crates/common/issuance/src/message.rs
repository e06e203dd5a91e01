//! Requests and replies. Each is a 32-bit big-endian size and a tagged value.

use crate::TokenSecret;
use coravel_types::CatalogHostId;
use coravel_types::tagged::{self, Tagged};
use minicbor::{Decode, Encode};
use std::collections::BTreeMap;
use std::io;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// Holds the certificates of a machine with the greatest number of disks.
const MAX_MESSAGE_SIZE: u32 = 512 << 10;

/// Signing requests are PEM text.
#[derive(Encode, Decode)]
#[cbor(flat)]
pub enum IssuerRequest {
    /// Needs no certificate. Repeating it with the same keys gives the same identities.
    #[n(0)]
    Join {
        #[n(0)]
        secret: TokenSecret,
        #[n(1)]
        host: String,
        #[n(2)]
        signing_requests: Vec<String>,
    },
    /// From a node that has joined: certifies further nodes of its machine.
    #[n(1)]
    AddNodes {
        #[n(0)]
        signing_requests: Vec<String>,
    },
    /// Certifies the caller's identity and key again.
    #[n(2)]
    Renew {
        #[n(0)]
        signing_request: String,
    },
}

pub type IssuerReply = Result<IssuedCertificates, IssuerFailure>;

#[derive(Encode, Decode)]
pub struct IssuedCertificates {
    /// One PEM bundle per signing request, in their order.
    #[n(0)]
    pub bundles: Vec<String>,
    #[n(1)]
    pub catalog_addresses: BTreeMap<CatalogHostId, String>,
}

#[derive(Debug, Encode, Decode, thiserror::Error)]
#[cbor(flat)]
pub enum IssuerFailure {
    /// A retry has the same outcome.
    #[error("the issuer refuses: {0}")]
    #[n(0)]
    Refused(#[n(0)] String),
    #[error("the issuer is unavailable: {0}")]
    #[n(1)]
    Unavailable(#[n(0)] String),
}

/// Sends this end's only message.
pub async fn send_message(
    stream: &mut (impl AsyncWrite + Unpin),
    message: &impl Tagged,
) -> io::Result<()> {
    let body = tagged::encode_value(message);
    let header = (body.len() as u32).to_be_bytes();
    stream.write_all(&[&header, &body[..]].concat()).await?;
    stream.flush().await
}

pub async fn receive_message<T: Tagged>(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<T> {
    let size = stream.read_u32().await?;
    if size > MAX_MESSAGE_SIZE {
        let reason = format!("expected a message of at most {MAX_MESSAGE_SIZE} bytes, got {size}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, reason));
    }
    let mut body = vec![0; size as usize];
    stream.read_exact(&mut body).await?;
    tagged::decode_value(&body).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}
