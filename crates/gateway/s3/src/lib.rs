//! The S3 gateway: a hospital's only entry to the store.
//!
//! A request passes through `http` (connections, limits, audit), s3s (routing and parsing),
//! `access` (signatures, rights and supported operations) and `operations`, which calls
//! `coravel_client`.

mod access;
mod allocator;
mod audit;
mod audit_action;
mod audit_query;
mod audit_writer;
mod cache_control;
mod checksum;
mod config;
mod cors;
mod error;
mod http;
mod lifecycle;
mod md5_pool;
mod metrics;
mod operations;
mod problems;
mod reload;
mod safety_record;
mod server;
mod setting;
mod tls_files;

pub use access::{
    ALL_BUCKETS, AccessKey, Grants, Right, accept_key_loss, create_access_key, list_access_keys,
    reset_access_keys, revoke_access_key,
};
pub use audit_action::{AuditedAction, CommandAudit};
pub use audit_query::{AuditFilter, AuditQuery, ObjectSelector};
pub use cache_control::{KeySelection, PrefetchCall, PrefetchReply, PrefetchRequest, purge_cache};
pub use config::{CacheConfig, GatewayConfig, LifecycleConfig, LimitsConfig, TlsConfig};
pub use error::GatewayError;
pub use server::{record_revoked_access_key, run_gateway, start_client};
pub use tls_files::load_tls_config;
