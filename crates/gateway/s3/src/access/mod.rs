//! Who may do what: access keys, signature checks and the table of supported operations.

mod activated_keys;
mod append;
mod cache;
mod caller;
mod document;
mod envelope;
mod grants;
mod keys;
mod policy;
mod recipients;
mod rotation_markers;
mod signature;

pub use activated_keys::accept_key_loss;
pub(crate) use append::AppendCondition;
pub(crate) use cache::AccessKeyCache;
pub(crate) use caller::Caller;
pub(crate) use document::KeyRevocations;
pub(crate) use grants::Resource;
pub use grants::{ALL_BUCKETS, Grants, Right};
pub use keys::{
    AccessKey, create_access_key, list_access_keys, reset_access_keys, revoke_access_key,
};
pub(crate) use policy::{AccessPolicy, check_form_headers};
pub(crate) use signature::{ChunkVerifier, SignatureClaim, SignedRequest, is_signature_parameter};
