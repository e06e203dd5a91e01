//! TLS 1.3. rustls performs the handshake and the key schedule. Records are protected here, so
//! that data is encrypted from the sender's slice and decrypted into the receiver's buffer.

mod config;
mod handshake;
mod large_record;
#[cfg(test)]
mod large_record_tests;
mod record;
#[cfg(test)]
mod tests;

pub(crate) use config::TlsConfig;
pub(crate) use handshake::{Session, accept_session, connect_session};
pub(crate) use large_record::{LargeRecordCipher, LargeRecordHeader};
pub(crate) use record::{Opener, Sealer, compute_sealed_size, split_record};
