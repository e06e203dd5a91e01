//! Certificates, slot grants and credentials of a cluster (I2).
//!
//! ```text
//! root ─┬─ admin, catalog H          leaves
//!       ├─ operator O ── node O.N    the leaf also certifies an X25519 mask key
//!       ├─ hospital H ── gateway H.N
//!       └─ slot grants and revocations
//! ```
//!
//! A party generates [`PrivateKeys`] and sends a [`SigningRequest`] to its [`Authority`], which
//! returns a [`CertificateBundle`]. Keys and bundle together are [`Credentials`], or another
//! `Authority`. The [`directory`] module performs the same steps on files.

mod anchor;
mod authority;
mod bundle;
mod certificate;
mod credentials;
pub mod directory;
mod error;
mod keys;
mod sealing;
mod signature_cache;
mod statement;
mod subject;
#[cfg(feature = "test-support")]
mod test_cluster;
#[cfg(test)]
mod tests;
pub mod tls;

pub use anchor::{ClusterPurpose, TrustAnchor};
pub use authority::{Authority, DEFAULT_INTERMEDIATE_VALIDITY, DEFAULT_LEAF_VALIDITY};
pub use bundle::CertificateBundle;
pub use certificate::{find_chain_expiry, find_operator_keys, list_public_keys};
pub use credentials::Credentials;
pub use error::PkiError;
pub use keys::{MaskSecret, PrivateKeys, SigningRequest};
pub use sealing::{Recipient, seal_secret};
pub use subject::Subject;
#[cfg(feature = "test-support")]
pub use test_cluster::TestCluster;
