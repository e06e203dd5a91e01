//! Expiry by lifecycle rules, from `FeatureLevel::LIFECYCLE_AND_ERASURE`.
//!
//! The rules are a sealed setting, so a gateway evaluates them. It sends every fact on which a
//! decision rests, and the catalog checks those again at the commit (journal/lifecycle.md).

use crate::command::SettingName;
use crate::versions::VersionName;
use coravel_types::{CommitIndex, UploadId, VersionId};
use minicbor::{Decode, Encode};

/// The limit of S3 for `NewerNoncurrentVersions`.
pub const MAX_RETAINED_VERSION_COUNT: u32 = 100;

/// Returns the name of the setting that holds the rules of `bucket`.
pub fn build_rules_setting_name(bucket: &str) -> SettingName {
    SettingName {
        bucket: Some(bucket.to_owned()),
        name: "lifecycle".to_owned(),
    }
}

/// A bucket that has rules.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct LifecycleEntry {
    #[n(0)]
    pub bucket: String,
    /// That of the setting.
    #[n(1)]
    pub revision: CommitIndex,
    /// The catalog may have lost commits since the rules were stored, so they must be stored again.
    #[n(2)]
    pub is_paused: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Expiry {
    #[n(0)]
    pub key: String,
    #[n(1)]
    pub target: ExpiryTarget,
    /// The date from which the rule has counted. It changes when a version becomes current again.
    #[n(2)]
    pub start_unix_ms: u64,
    /// On the date clock.
    #[n(3)]
    pub due_unix_ms: u64,
    /// The key's newest noncurrent versions, for all its entries in the command. The catalog's own
    /// search for them can end among the key's delete markers. Ignored below feature level 10.
    #[n(4)]
    pub retained_versions: Option<Vec<VersionName>>,
    /// Set if `due_unix_ms` is a rule's fixed date. The age that the version needs instead, if it was
    /// written after that date by its gateway's clock.
    #[n(5)]
    pub late_write_age_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum ExpiryTarget {
    /// Deletes the key as `DeleteObjects` does. Counts from the version's date.
    #[n(0)]
    Current(#[n(0)] ExpiredVersion),
    /// Removes the version. Counts from the end of its last period as the latest one.
    #[n(1)]
    Noncurrent {
        #[n(0)]
        version: ExpiredVersion,
        /// The key must have this many newer noncurrent versions that are not delete markers.
        #[n(1)]
        retained_count: u32,
    },
    /// Removes a delete marker that is the key's only version. Counts from its date.
    #[n(2)]
    OnlyMarker(#[n(0)] ExpiredVersion),
    /// Aborts the upload. Counts from its creation.
    #[n(3)]
    Upload(#[n(0)] UploadId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct ExpiredVersion {
    #[n(0)]
    pub name: VersionName,
    /// Tells null versions apart.
    #[n(1)]
    pub version: VersionId,
    /// `None` if the rule does not filter by tags.
    #[n(2)]
    pub tags_revision: Option<CommitIndex>,
}
