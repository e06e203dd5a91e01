//! The Coravel SDK: the only code that sees an object whole.
//!
//! A [`Client`] encrypts and encodes objects on their way to six operators, and decodes them from
//! any four. The S3 gateway is a thin layer over it. `docs/internals/gateway.md` describes its
//! behaviour
//! under faults and its configuration.

mod admission;
mod audit;
mod buckets;
mod busy_nodes;
mod cache;
mod client;
mod config;
mod erasure;
mod error;
mod health;
mod inline_task;
mod inspection;
mod lease;
mod lifecycle;
mod lookup_limiter;
mod metrics;
mod multipart;
mod mutation;
mod names;
mod objects;
mod quota;
mod read;
mod requester;
mod restore;
mod setting_cache;
#[cfg(test)]
mod test_support;
mod ticket_times;
mod tickets;
mod versions;
mod write;

pub use admission::{Direction, RequestPermit, has_met_overload};
pub use buckets::SettingDocument;
pub use cache::clear_cache_directory;
pub use client::Client;
pub use config::{AuditConfig, ClientConfig};
pub use coravel_admission::Reservation;
pub use coravel_names::SealedHistory;
pub use coravel_protocol::command::{
    ObjectName, Precondition, Refusal, SettingName, SignatureDate,
};
pub use coravel_protocol::lifecycle::{
    ExpiredVersion, Expiry, ExpiryTarget, MAX_RETAINED_VERSION_COUNT, build_rules_setting_name,
};
pub use coravel_protocol::query::{BucketEntry, ListPage, ListRange};
pub use coravel_protocol::ticket::{FENCE_TOLERANCE, TicketScope};
pub use coravel_protocol::versions::{
    BucketChange, BucketVersioning, DefaultRetention, Deletion, DeletionOutcome, Retention,
    RetentionMode, RetentionPeriod, VersionChange, VersionLock, VersionName, VersionOutcome,
};
pub use coravel_segment::{
    Checksum, ChecksumAlgorithm, ETag, Keyring, ObjectAttributes, ObjectMetadata,
};
pub use erasure::{
    ErasureReceipt, ErasureSelection, Inventory, KeyContents, KeyFilter, LockedVersion, Outstanding,
};
pub use error::{ClientError, ErrorKind, Result};
pub use inspection::{ObjectReport, ProjectionReport, ProjectionState, SegmentReport};
pub use multipart::{PartList, StoredPart, UploadInfo};
pub use objects::{DateStrength, ListedObject, ObjectInfo, StoredObject, Tags};
pub use read::{ObjectReader, OpenObject};
pub use requester::{Requester, SignedHeader, run_for_requester, run_with_signed_header};
pub use restore::{KeyPlan, Restore, RestoreOutcome, RestoreRequest};
pub use versions::ListedVersion;
pub use write::{CommitOptions, ObjectWriter, PartWriter};
