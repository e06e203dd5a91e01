//! Versions of a key and their locks, from `FeatureLevel::VERSIONS_AND_NODE_MAPS`.
//!
//! A key's **latest** version is its current object or a delete marker. A version that was written
//! while versioning was not enabled is the key's **null version**, which the next such write replaces.

use crate::command::{ObjectName, Precondition};
use crate::lifecycle::Expiry;
use crate::ticket::{TicketScope, TicketTime};
use bytes::Bytes;
use coravel_types::{CommitIndex, FeatureLevel, ManifestSummary, VersionId, tagged};
use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};
use std::{fmt, str::FromStr};

const DAY_MS: u64 = 86_400_000;

/// The version ID of S3.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[cbor(flat)]
pub enum VersionName {
    #[n(0)]
    Null,
    #[n(1)]
    Unique {
        /// The ticket of the write. It locates the version without an index, and a listing can
        /// continue from it after the version's removal.
        #[n(0)]
        ticket: TicketTime,
        /// The manifest seals it, so a catalog cannot return another version under this name.
        #[n(1)]
        version: VersionId,
    },
}

impl VersionName {
    /// Returns whether a manifest of `version` can have this name.
    pub fn matches_version(self, version: VersionId) -> bool {
        !matches!(self, Self::Unique { version: expected, .. } if expected != version)
    }
}

impl fmt::Display for VersionName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Null => formatter.write_str("null"),
            Self::Unique { ticket, version } => write!(formatter, "{:016x}{version}", ticket.0),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a version ID must be null or 48 lowercase hexadecimal digits")]
pub struct InvalidVersionName;

impl FromStr for VersionName {
    type Err = InvalidVersionName;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if text == "null" {
            return Ok(Self::Null);
        }
        let is_digit = |byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f');
        let (ticket, version) = text
            .split_at_checked(16)
            .filter(|_| text.bytes().all(is_digit))
            .ok_or(InvalidVersionName)?;
        Ok(Self::Unique {
            ticket: TicketTime(u64::from_str_radix(ticket, 16).map_err(|_| InvalidVersionName)?),
            version: version.parse().map_err(|_| InvalidVersionName)?,
        })
    }
}

/// The settings of a bucket whose versioning has ever been enabled or suspended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct BucketVersioning {
    /// False while versioning is suspended.
    #[n(0)]
    pub is_enabled: bool,
    /// Permanent, and implies `is_enabled`.
    #[n(1)]
    pub is_lock_enabled: bool,
    #[cbor(n(2), decode_with = "tagged::decode_strictly")]
    pub default_retention: Option<DefaultRetention>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum RetentionMode {
    /// Yields to a request with `bypasses_governance`.
    #[n(0)]
    Governance,
    #[n(1)]
    Compliance,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Retention {
    #[n(0)]
    pub mode: RetentionMode,
    #[n(1)]
    pub until_unix_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum RetentionPeriod {
    #[n(0)]
    Days(#[n(0)] u32),
    /// Of 365.25 days each, rounded up to a whole day.
    #[n(1)]
    Years(#[n(0)] u32),
}

impl RetentionPeriod {
    pub fn to_milliseconds(self) -> u64 {
        let day_count = match self {
            Self::Days(count) => u64::from(count),
            Self::Years(count) => (u64::from(count) * 1461).div_ceil(4),
        };
        day_count.saturating_mul(DAY_MS)
    }
}

/// Applies to each new version whose write names no retention.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct DefaultRetention {
    #[n(0)]
    pub mode: RetentionMode,
    #[n(1)]
    pub period: RetentionPeriod,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct VersionLock {
    /// Stays after it has expired.
    #[cbor(n(0), decode_with = "tagged::decode_strictly")]
    pub retention: Option<Retention>,
    /// `None` if it has never been set.
    #[n(1)]
    pub legal_hold: Option<bool>,
}

/// What a lookup returns about a version in a bucket with `BucketVersioning`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct VersionState {
    #[n(0)]
    pub name: VersionName,
    #[n(1)]
    pub lock: VersionLock,
    /// The `Last-Modified`, which advances whenever the version becomes current again.
    #[n(2)]
    pub date_unix_ms: u64,
    /// `VersionHistory::get_first_start`. Release 0.9.0 does not send it.
    #[n(3)]
    pub first_date_unix_ms: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Deletion {
    #[n(0)]
    pub key: String,
    /// The version or delete marker to remove. `None` deletes the key as `DeleteObjects` does.
    #[cbor(n(1), decode_with = "tagged::decode_strictly")]
    pub version: Option<VersionName>,
    /// Concerns `version`, or without one the current object.
    #[n(2)]
    pub precondition: Precondition,
    #[n(3)]
    pub bypasses_governance: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum DeletionOutcome {
    /// Also if the key or version was absent.
    #[n(0)]
    Deleted,
    #[n(1)]
    MarkerRemoved,
    #[n(2)]
    Locked,
    #[n(3)]
    PreconditionFailed,
}

/// The part of a mutation's outcome that concerns versions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct VersionOutcome {
    /// The name of the version or of the delete markers that the mutation added. `None` in a bucket
    /// without `BucketVersioning`.
    #[cbor(n(0), decode_with = "tagged::decode_strictly")]
    pub name: Option<VersionName>,
    /// One for each entry of `DeleteVersions` or `Expire`.
    #[n(1)]
    pub deletions: Vec<DeletionOutcome>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum BucketChange {
    /// `CreateBucket`, with versioning and Object Lock enabled.
    #[n(0)]
    CreateLocked,
    /// Suspending is refused with `InvalidBucketState` if Object Lock is enabled.
    #[n(1)]
    SetVersioning {
        #[n(0)]
        is_enabled: bool,
    },
    /// Enables Object Lock and replaces the default retention. Refused with `InvalidBucketState`
    /// unless versioning is enabled.
    #[n(2)]
    SetObjectLock(#[cbor(n(0), decode_with = "tagged::decode_strictly")] Option<DefaultRetention>),
    /// From feature level 9. `DeleteBucket`, refused with `BucketConfigured` if versioning is
    /// enabled, or if the bucket has a setting whose name is not in `ignored_settings`.
    #[n(320)]
    DeleteUnconfigured {
        #[n(0)]
        ignored_settings: Vec<String>,
        /// From feature level 10. A sealed bucket counts as configured. False is sent as `None`.
        #[n(1)]
        requires_plain_names: Option<bool>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum VersionChange {
    /// Refused with `PreconditionFailed` unless the manifest has `version`.
    #[n(0)]
    SetTags {
        #[n(0)]
        version: VersionId,
        #[cbor(n(1), with = "tagged::optional_bytes", has_nil)]
        sealed_tags: Option<Bytes>,
    },
    /// A retention that is in force can be extended in its mode. Any other change is refused with
    /// `VersionLocked`, unless the mode is governance and `bypasses_governance` is set.
    #[n(1)]
    SetRetention {
        #[n(0)]
        bypasses_governance: bool,
        #[cbor(n(1), decode_with = "tagged::decode_strictly")]
        retention: Option<Retention>,
    },
    #[n(2)]
    SetLegalHold {
        #[n(0)]
        is_on: bool,
    },
    /// Makes the version current again, with its name, tags and lock, and with a new date. Nothing
    /// is copied or removed. Refused with `PreconditionFailed` unless the latest version has
    /// `expected_position`.
    #[n(3)]
    Promote {
        #[n(0)]
        expected_position: TicketTime,
    },
    /// From feature level 10. Adds a delete marker, under the conditions of `Promote`. Unlike a
    /// deletion, it is refused while versioning is suspended, and so never replaces the null version.
    #[n(460)]
    AddDeleteMarker {
        #[n(0)]
        expected_position: TicketTime,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum VersionOperation {
    #[n(0)]
    ChangeBucket {
        #[n(0)]
        bucket: String,
        #[n(1)]
        change: BucketChange,
    },
    /// Every deletion is checked against the state before the command. One that a lock or its
    /// precondition prevents is skipped, and a refusal prevents all.
    #[n(1)]
    DeleteVersions {
        #[n(0)]
        bucket: String,
        #[n(1)]
        deletions: Vec<Deletion>,
        /// From feature level 10. If a lock prevents one deletion of a key, the others of that key
        /// are skipped too, with `PreconditionFailed`.
        #[n(2)]
        keeps_locked_keys: Option<bool>,
    },
    /// Refused with `NoSuchKey`, `NoSuchVersion` or `DeleteMarker` unless it selects an object.
    #[n(2)]
    ChangeVersion {
        #[n(0)]
        name: ObjectName,
        /// `None` selects the latest version.
        #[cbor(n(1), decode_with = "tagged::decode_strictly")]
        version: Option<VersionName>,
        #[n(2)]
        change: VersionChange,
    },
    /// From `FeatureLevel::LIFECYCLE_AND_ERASURE`. Skips each entry whose conditions do not hold.
    /// Refused with `PreconditionFailed` unless the bucket's rules have `rules_revision` and are not
    /// paused, and while a gateway of the hospital may have a rollback to report.
    #[n(300)]
    Expire {
        #[n(0)]
        bucket: String,
        #[n(1)]
        rules_revision: CommitIndex,
        /// Those of one key are adjacent.
        #[n(2)]
        expiries: Vec<Expiry>,
    },
}

impl VersionOperation {
    /// Returns the lowest level at which the operation may be sent and logged.
    pub fn get_feature_level(&self) -> FeatureLevel {
        match self {
            Self::ChangeVersion {
                change: VersionChange::AddDeleteMarker { .. },
                ..
            }
            | Self::ChangeBucket {
                change:
                    BucketChange::DeleteUnconfigured {
                        requires_plain_names: Some(_),
                        ..
                    },
                ..
            }
            | Self::DeleteVersions {
                keeps_locked_keys: Some(_),
                ..
            } => FeatureLevel::GUARDED_ERASURE,
            Self::Expire { .. }
            | Self::ChangeBucket {
                change: BucketChange::DeleteUnconfigured { .. },
                ..
            } => FeatureLevel::LIFECYCLE_AND_ERASURE,
            _ => FeatureLevel::VERSIONS_AND_NODE_MAPS,
        }
    }

    pub fn build_scope(&self) -> TicketScope {
        match self {
            Self::ChangeBucket { bucket, .. } => TicketScope::Bucket(bucket.clone()),
            Self::DeleteVersions {
                bucket, deletions, ..
            } => TicketScope::Keys {
                bucket: bucket.clone(),
                keys: deletions.iter().map(|entry| entry.key.clone()).collect(),
            },
            Self::Expire {
                bucket, expiries, ..
            } => TicketScope::Keys {
                bucket: bucket.clone(),
                keys: expiries.iter().map(|entry| entry.key.clone()).collect(),
            },
            Self::ChangeVersion { name, .. } => TicketScope::for_key(name),
        }
    }
}

/// When a version was the latest of its key, on the date clock.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct VersionHistory {
    /// The start and end of each period that has ended, oldest first. Of very many periods, the
    /// first and the most recent ones are kept, and each of the others becomes a `KeyPeriod`.
    #[n(0)]
    pub ended_periods: Vec<(u64, u64)>,
    /// The date of the oldest version that this one descends from, which may have been removed.
    /// 0 if that was written without versioning, and so may have replaced another.
    #[n(1)]
    pub key_created_unix_ms: u64,
}

impl VersionHistory {
    /// Returns the date of the write of a version that has been noncurrent.
    pub fn get_first_start(&self) -> Option<u64> {
        self.ended_periods.first().map(|&(start, _)| start)
    }

    /// Returns since when a noncurrent version has been noncurrent.
    pub fn get_last_end(&self) -> Option<u64> {
        self.ended_periods.last().map(|&(_, end)| end)
    }
}

/// A part of a key's history that no `VersionHistory` holds, on the date clock.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct KeyPeriod {
    #[n(0)]
    pub key: String,
    #[n(1)]
    pub start_unix_ms: u64,
    /// Exclusive.
    #[n(2)]
    pub end_unix_ms: u64,
    /// The version that was the latest. `None` if all versions of the period have been removed.
    #[cbor(n(3), decode_with = "tagged::decode_strictly")]
    pub version: Option<VersionName>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct KeyPeriodPage {
    #[n(0)]
    pub periods: Vec<KeyPeriod>,
    /// `None` on the last page.
    #[n(1)]
    pub cursor: Option<ByteVec>,
    /// Before this date, the bucket may have had keys that neither a version nor a period names.
    #[n(2)]
    pub history_start_unix_ms: u64,
    /// The dates of the mutations before and after the query's date, if a restore or a rollback may
    /// have lost commits between them. The second is `None` if no mutation has followed.
    #[n(3)]
    pub lost_period: Option<(u64, Option<u64>)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct VersionEntry {
    #[n(0)]
    pub key: String,
    #[n(1)]
    pub name: VersionName,
    /// That of a delete marker has the size 0 and no attributes.
    #[n(2)]
    pub summary: ManifestSummary,
    #[n(3)]
    pub is_delete_marker: bool,
    #[n(4)]
    pub is_latest: bool,
    /// Orders the versions of a key: the ticket of the write, or of the last promotion.
    #[n(5)]
    pub position: TicketTime,
    #[n(6)]
    pub history: VersionHistory,
    /// As in `LookupResponse`. Release 0.8.0 sends neither this nor the following fields.
    #[cbor(n(7), with = "tagged::optional_bytes", has_nil)]
    pub sealed_tags: Option<Bytes>,
    #[cbor(n(8), default)]
    pub tags_revision: CommitIndex,
    #[cbor(n(9), default)]
    pub lock: VersionLock,
    /// The leader's wall clock at which the retention's duration will have elapsed on the catalog's
    /// time. After an outage that is later than the retention's date. Release 0.9.0 does not send it.
    #[n(10)]
    pub retention_end_unix_ms: Option<u64>,
}

#[test]
fn version_name_has_one_text() {
    let name = VersionName::Unique {
        ticket: TicketTime(0xabc),
        version: VersionId([0xde; 16]),
    };
    for name in [name, VersionName::Null] {
        assert_eq!(name.to_string().parse(), Ok(name));
    }
    let text = name.to_string();
    let (signed, uppercase) = (format!("+{}", &text[1..]), text.to_uppercase());
    for invalid in ["", "NULL", &text[1..], &signed, &uppercase, &"é".repeat(24)] {
        assert_eq!(invalid.parse::<VersionName>(), Err(InvalidVersionName));
    }
}
