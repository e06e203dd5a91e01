//! Who may do what: access keys, signature checks and the table of supported operations.

mod activated_keys;
mod cache;
mod document;
mod envelope;
mod keys;
mod policy;
mod recipients;
mod rotation_markers;
mod signature;

pub use activated_keys::accept_key_loss;
pub(crate) use cache::AccessKeyCache;
pub(crate) use document::KeyRevocations;
pub use keys::{
    ALL_BUCKETS, AccessKey, Grants, Right, create_access_key, list_access_keys, reset_access_keys,
    revoke_access_key,
};
pub(crate) use policy::{AccessPolicy, Caller};
pub(crate) use signature::{ChunkVerifier, SignatureClaim, SignedRequest, is_signature_parameter};
