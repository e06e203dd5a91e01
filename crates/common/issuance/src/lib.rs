//! Join tokens, and the protocol with which a machine obtains and renews certificates.
//!
//! One TLS 1.3 connection carries one request and its reply. The issuer proves that it has the
//! authority's key, which the caller knows from its token or from its current certificate.

mod address_file;
mod client;
mod message;
mod tls;
mod token;

pub use address_file::{read_issuer_address, write_issuer_address};
pub use client::{IssuanceError, IssuerClient};
pub use message::{IssuedCertificates, IssuerFailure, IssuerReply, IssuerRequest};
pub use message::{receive_message, send_message};
pub use tls::{create_acceptor, get_caller_chain};
pub use token::{JoinToken, TokenSecret};
