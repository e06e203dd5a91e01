//! Sealed object keys, from `FeatureLevel::LIFECYCLE_AND_ERASURE` (docs/guides/sealed-names.md).
//!
//! The catalog stores a sealed key wherever it would store a plain one. A request states the form
//! of its keys by the ID of the bucket's name key, and is refused unless the bucket has that form.

use crate::command::{ObjectName, Operation};
use crate::history::BranchPosition;
use crate::lifecycle::Expiry;
use crate::query::{
    ListKeyPeriods, ListObjects, ListParts, ListUploads, ListVersions, LookupObject, ObjectEntry,
    Query, UploadEntry,
};
use crate::ticket::TicketScope;
use crate::versions::{Deletion, VersionEntry, VersionName, VersionOperation};
use coravel_types::tagged::DecodeError;
use coravel_types::{NameKeyId, UploadId};
use minicbor::bytes::ByteVec;
use minicbor::{Decode, Decoder, Encode};

/// Bounds the copies of one name key.
pub const MAX_NAME_KEY_COPY_COUNT: usize = 1024;
/// Bounds the changes and the selected keys of a `ReadSealedKeys`, each, and a `KeyScan`.
pub const MAX_READ_KEY_COUNT: u16 = 8192;
/// The variant number of `Query::SealedQuery`.
const SEALED_QUERY_NUMBER: u32 = 340;

/// A bucket's name key, as the catalog stores it.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct SealedNameKey {
    #[n(0)]
    pub id: NameKeyId,
    /// Each is sealed under one hospital key. The catalog never removes one from a bucket.
    #[n(1)]
    pub copies: Vec<ByteVec>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct SealedNames {
    #[n(0)]
    pub name_key_id: NameKeyId,
    /// The length of the bucket's feed, including the changes that have been trimmed.
    #[n(1)]
    pub change_count: u64,
}

/// A position in one bucket's feed, which has the keys of each mutation in commit order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct FeedCursor {
    /// The last commit of the read that returned the cursor. A catalog without it refuses the cursor.
    #[n(0)]
    pub position: BranchPosition,
    /// The number of changes before the cursor.
    #[n(1)]
    pub sequence: u64,
}

/// A kind of row that a key can have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum KeyKind {
    /// A current version that is not a delete marker.
    #[n(0)]
    Object,
    #[n(1)]
    Upload,
    /// Any other version, or a delete marker.
    #[n(2)]
    History,
}

impl KeyKind {
    pub const ALL: [Self; 3] = [Self::Object, Self::Upload, Self::History];
}

/// The rows that a listing returns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum ListingKind {
    #[n(0)]
    Objects,
    /// As `ListUploads::after_upload`.
    #[n(1)]
    Uploads(#[n(0)] Option<UploadId>),
    /// As `ListVersions::after_version`.
    #[n(2)]
    Versions(#[n(0)] Option<VersionName>),
}

impl ListingKind {
    pub fn get_key_kinds(self) -> &'static [KeyKind] {
        match self {
            Self::Objects => &[KeyKind::Object],
            Self::Uploads(_) => &[KeyKind::Upload],
            Self::Versions(_) => &[KeyKind::Object, KeyKind::History],
        }
    }

    /// Returns whether the listing continues among the rows of the key `start_after`.
    pub fn resumes_start_key(self) -> bool {
        matches!(self, Self::Uploads(Some(_)) | Self::Versions(Some(_)))
    }
}

/// The keys that a gateway's index proposes for one page.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct PageSelection {
    #[n(0)]
    pub kind: ListingKind,
    /// The key to which the upload or version in `kind` belongs.
    #[n(1)]
    pub start_key: Option<String>,
    /// In the order of the page, each with whether its rows are needed.
    #[n(2)]
    pub keys: Vec<(String, bool)>,
    /// Bounds the rows of all `keys` together.
    #[n(3)]
    pub max_row_count: u16,
}

/// The `key` of each entry is empty.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum KeyRow {
    #[n(0)]
    Object(#[n(0)] ObjectEntry),
    #[n(1)]
    Upload(#[n(0)] UploadEntry),
    #[n(2)]
    Version(#[n(0)] VersionEntry),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct KeyState {
    #[n(0)]
    pub key: String,
    /// Complete for a changed key. For a selected one, only among the kinds of the listing.
    #[n(1)]
    pub kinds: Vec<KeyKind>,
    #[n(2)]
    pub rows: Vec<KeyRow>,
    /// Whether the listing has rows of the key beyond `rows`.
    #[n(3)]
    pub is_truncated: bool,
}

/// Every state in it is that of one linearizable read.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct KeyBatch {
    /// Follows `changed`.
    #[n(0)]
    pub cursor: FeedCursor,
    /// Whether the feed continues after `cursor`. If so, the batch has no rows and no `selected`.
    #[n(1)]
    pub has_more_changes: bool,
    #[n(2)]
    pub changed: Vec<KeyState>,
    #[n(3)]
    pub selected: Vec<KeyState>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct KeyScan {
    /// Has the sequence of the query's cursor, or without one the end of the feed.
    #[n(0)]
    pub cursor: FeedCursor,
    /// In stored order. Empty at the end.
    #[n(1)]
    pub keys: Vec<String>,
}

/// Refuses a nested `SealedQuery`, with which a message could exhaust the stack.
pub(crate) fn decode_inner_query<C>(
    decoder: &mut Decoder<'_>,
    context: &mut C,
) -> Result<Box<Query>, DecodeError> {
    let mut probe = decoder.probe();
    probe.array()?;
    if probe.u32()? == SEALED_QUERY_NUMBER {
        return Err(DecodeError::message("a SealedQuery contains another"));
    }
    decoder.decode_with(context)
}

/// Defines the shared and the mutable form of a function that returns a bucket and object keys.
macro_rules! define_key_accessors {
    ($type:ty, |$value:ident| $body:expr) => {
        impl $type {
            /// Returns the bucket and the object keys that this names, if their form matters to it.
            pub fn get_keys(&self) -> Option<(&str, Vec<&String>)> {
                let $value = self;
                $body
            }

            pub fn get_keys_mut(&mut self) -> Option<(&str, Vec<&mut String>)> {
                let $value = self;
                $body
            }
        }
    };
}

// A key that is missing here reaches the catalog as plain text, so no match has a wildcard.
define_key_accessors!(Operation, |operation| match operation {
    Self::PutObject { name, .. }
    | Self::SetTags { name, .. }
    | Self::CreateUpload { name, .. }
    | Self::PutPart { name, .. }
    | Self::CompleteUpload { name, .. }
    | Self::AbortUpload { name, .. }
    | Self::Versions(VersionOperation::ChangeVersion { name, .. }) => {
        let ObjectName { bucket, key } = name;
        Some((bucket, vec![key]))
    }
    Self::DeleteObjects { bucket, keys, .. } => Some((bucket, Vec::from_iter(keys))),
    Self::Versions(VersionOperation::DeleteVersions {
        bucket, deletions, ..
    }) => {
        let mut keys = Vec::new();
        for Deletion { key, .. } in deletions {
            keys.push(key);
        }
        Some((bucket, keys))
    }
    Self::Versions(VersionOperation::Expire {
        bucket, expiries, ..
    }) => {
        let mut keys = Vec::new();
        for Expiry { key, .. } in expiries {
            keys.push(key);
        }
        Some((bucket, keys))
    }
    Self::CreateBucket { .. }
    | Self::CreateSealedBucket { .. }
    | Self::DeleteBucket { .. }
    | Self::SetSetting { .. }
    | Self::Versions(VersionOperation::ChangeBucket { .. }) => None,
});

define_key_accessors!(TicketScope, |scope| match scope {
    Self::Keys { bucket, keys } => Some((bucket, Vec::from_iter(keys))),
    Self::Completion(ObjectName { bucket, key }, _) => Some((bucket, vec![key])),
    Self::Part { .. } | Self::Upload(_) | Self::Setting(_) | Self::Bucket(_) => None,
});

define_key_accessors!(Query, |query| match query {
    Self::LookupObject(LookupObject { name, .. }) | Self::ListParts(ListParts { name, .. }) => {
        let ObjectName { bucket, key } = name;
        Some((bucket, vec![key]))
    }
    // Its response has keys.
    Self::ListKeyPeriods(ListKeyPeriods { bucket, .. }) => Some((bucket, Vec::new())),
    // Its response has keys of several buckets, and their name keys.
    Self::ListRemovals(_) => None,
    // See `get_listed_bucket`.
    Self::ListObjects(_) | Self::ListUploads(_) | Self::ListVersions(_) => None,
    // These have sealed keys.
    Self::SealedQuery(_) | Self::ReadSealedKeys(_) | Self::ScanSealedKeys(_) => None,
    Self::GetPosition(_)
    | Self::ListBuckets(_)
    | Self::GetBucket(_)
    | Self::GetNameKey(_)
    | Self::GetSetting(_)
    | Self::GetSettingDigest(_)
    | Self::SampleSegments(_)
    | Self::ListGroupChanges(_)
    | Self::GetRepairAges(_)
    | Self::GetVerdicts(_)
    | Self::ListEvents(_)
    | Self::GetUsage(_)
    | Self::ListLifecycles(_)
    | Self::GetRemovalCoverage(_)
    | Self::ListErasureRequests(_)
    | Self::GetProcess(_) => None,
});

impl Query {
    /// Returns the bucket of a listing in stored order, which only a plain bucket has.
    pub fn get_listed_bucket(&self) -> Option<&str> {
        match self {
            Self::ListObjects(ListObjects { bucket, .. })
            | Self::ListUploads(ListUploads { bucket, .. })
            | Self::ListVersions(ListVersions { bucket, .. }) => Some(bucket),
            _ => None,
        }
    }

    /// Returns the query to answer, and the name key that seals its keys.
    pub fn split_name_key(&self) -> (&Self, Option<NameKeyId>) {
        match self {
            Self::SealedQuery(sealed) => (&sealed.query, Some(sealed.name_key_id)),
            query => (query, None),
        }
    }
}

#[test]
fn nested_sealed_query_does_not_decode() {
    use crate::query::{GetPosition, SealedQuery};
    use coravel_types::tagged::{decode_value, encode_value};
    let wrap_query = |query| {
        Query::from(SealedQuery {
            name_key_id: NameKeyId([1; 16]),
            query: Box::new(query),
        })
    };
    let query = wrap_query(GetPosition {}.into());
    assert_eq!(decode_value::<Query>(&encode_value(&query)).unwrap(), query);
    assert!(decode_value::<Query>(&encode_value(&wrap_query(query))).is_err());
}
