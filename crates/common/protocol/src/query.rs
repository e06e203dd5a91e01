//! Linearizable reads of the catalog.

use crate::command::{CatalogPosition, ObjectName, SettingName};
use crate::erasure::{ErasureRequest, RemovalCoverage, RemovalPage};
use crate::events::EventPage;
use crate::lifecycle::LifecycleEntry;
use crate::names::{
    FeedCursor, KeyBatch, KeyKind, KeyScan, PageSelection, SealedNameKey, SealedNames,
};
use crate::process::ProcessResponse;
use crate::ticket::TicketTime;
use crate::usage::HospitalUsage;
use crate::versions::{BucketVersioning, KeyPeriodPage, VersionEntry, VersionName, VersionState};
use bytes::Bytes;
use coravel_types::tagged::{self, DecodeError, Tagged};
use coravel_types::{
    CatalogIncarnation, CommitIndex, Digest, FeatureRange, GroupId, Manifest, ManifestSummary,
    MapVersion, NameKeyId, SegmentDescriptor, SegmentId, SlotSet, UploadId, VersionId,
};
use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// A query and the type of its response.
pub trait TypedQuery: Into<Query> {
    type Response: Tagged + Send;

    fn encode_response(response: &Self::Response) -> ByteVec {
        tagged::encode_value(response).into()
    }

    fn decode_response(bytes: &[u8]) -> Result<Self::Response, DecodeError> {
        tagged::decode_value(bytes)
    }
}

// The derive does not recognize `Option` through `$type`, so such a field with `decode_with` also
// needs `default`.
macro_rules! define_queries {
    ($($(#[$documentation:meta])*
       $tag:literal: $name:ident { $($(#[$field_attribute:meta])* $field:ident: $type:ty),* $(,)? }
       -> $response:ty;)*) => {
        #[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
        #[cbor(flat)]
        pub enum Query {
            $(#[n($tag)] $name(#[n(0)] $name),)*
        }

        $(
            $(#[$documentation])*
            #[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
            pub struct $name {
                $($(#[$field_attribute])* pub $field: $type,)*
            }

            impl From<$name> for Query {
                fn from(query: $name) -> Self {
                    Self::$name(query)
                }
            }

            impl TypedQuery for $name {
                type Response = $response;
            }
        )*
    };
}

define_queries! {
    /// Every role.
    0: GetPosition {} -> PositionResponse;
    /// Gateways.
    1: ListBuckets {} -> Vec<BucketEntry>;
    /// Gateways.
    2: GetBucket { #[n(0)] bucket: String } -> BucketEntry;
    /// Gateways.
    3: LookupObject {
        #[n(0)] name: ObjectName,
        /// The segment list is omitted if this is the selected version.
        #[n(1)] cached_version: Option<VersionId>,
        /// A manifest with more segments is omitted. Release 0.6.0 ignores this.
        #[n(2)] max_segment_count: Option<u32>,
        /// `None` selects the latest version. Releases before 0.8.0 ignore this.
        #[cbor(n(3), default, decode_with = "tagged::decode_strictly")] version: Option<VersionName>,
    } -> LookupResponse;
    /// Gateways.
    4: ListObjects { #[n(0)] bucket: String, #[n(1)] range: ListRange } -> ListPage<ObjectEntry>;
    /// Gateways. Ordered by key, then upload ID.
    5: ListUploads {
        #[n(0)] bucket: String,
        #[n(1)] range: ListRange,
        /// Also lists the uploads of the key `range.start_after` that have a greater ID.
        #[n(2)] after_upload: Option<UploadId>,
    } -> ListPage<UploadEntry>;
    /// Gateways.
    6: ListParts {
        #[n(0)] name: ObjectName,
        #[n(1)] upload: UploadId,
        #[n(2)] after_part_number: u16,
        #[n(3)] max_count: u16,
    } -> PartPage;
    /// Gateways.
    7: GetSetting { #[n(0)] name: SettingName } -> Option<Setting>;
    /// Gateways; from feature level 10. `Setting::compute_digest` of the response to `GetSetting`.
    430: GetSettingDigest { #[n(0)] name: SettingName } -> Option<Digest>;
    /// Gateways. Up to `max_count` live segments of the caller's hospital, selected by `seed`.
    8: SampleSegments { #[n(0)] seed: u64, #[n(1)] max_count: u16 } -> Vec<LiveSegment>;
    /// Nodes. At most `max_count` entries in total, shared between the groups.
    9: ListGroupChanges {
        /// If it is not current, the response has no pages.
        #[n(0)] incarnation: CatalogIncarnation,
        #[n(1)] cursors: Vec<(GroupId, IndexCursor)>,
        #[n(2)] max_count: u32,
    } -> GroupChanges;
    /// Nodes; from feature level 10. For each index, how long the caller has lacked the projections
    /// that it has been without since that index.
    440: GetRepairAges { #[n(0)] indexes: Vec<CommitIndex> } -> Vec<std::time::Duration>;
    /// Nodes, and gateways for their own hospital. One verdict per segment, in order.
    10: GetVerdicts { #[n(0)] segments: Vec<SegmentId> } -> Vec<Verdict>;
    /// Every role. The feature level and the caller's own record. Servers before release 0.7.0 send
    /// no `feature_levels`.
    20: GetProcess { #[n(0)] feature_levels: Option<FeatureRange> } -> ProcessResponse;
    /// Every role, within its party's scope.
    265: ListEvents { #[n(0)] cursor: Option<ByteVec> } -> EventPage;
    /// Gateways; from feature level 8. Ordered by key, then from the latest version to the oldest.
    200: ListVersions {
        #[n(0)] bucket: String,
        #[n(1)] range: ListRange,
        /// Also lists the versions of the key `range.start_after` that are older than this one.
        #[cbor(n(2), default, decode_with = "tagged::decode_strictly")] after_version: Option<VersionName>,
    } -> ListPage<VersionEntry>;
    /// Gateways; from feature level 9. The bucket's periods that contain a date, in no useful order.
    300: ListKeyPeriods {
        #[n(0)] bucket: String,
        #[n(1)] date_unix_ms: u64,
        #[n(2)] cursor: Option<ByteVec>,
    } -> KeyPeriodPage;
    /// Gateways; from feature level 9.
    301: ListLifecycles {} -> Vec<LifecycleEntry>;
    /// Gateways; from feature level 8.
    230: GetUsage {} -> HospitalUsage;
    /// Gateways; from feature level 9. The removals of `bucket` and of deleted buckets of that name.
    320: ListRemovals {
        #[n(0)] bucket: String,
        #[n(1)] cursor: Option<ByteVec>,
    } -> RemovalPage;
    /// Every role; from feature level 9.
    321: GetRemovalCoverage {} -> RemovalCoverage;
    /// Administrators, and gateways for their own hospital; from feature level 9.
    322: ListErasureRequests {} -> Vec<ErasureRequest>;
    /// Gateways; from feature level 9, like the next three. Has the response of `query`.
    340: SealedQuery {
        /// The name key that seals the keys of `query`.
        #[n(0)] name_key_id: NameKeyId,
        #[cbor(n(1), decode_with = "crate::names::decode_inner_query")] query: Box<Query>,
    } -> ();
    /// Gateways. `None` for a plain bucket.
    341: GetNameKey { #[n(0)] bucket: String } -> Option<SealedNameKey>;
    /// Gateways. The next keys that have a row of `kind`.
    342: ScanSealedKeys {
        #[n(0)] bucket: String,
        #[n(1)] name_key_id: NameKeyId,
        /// `None` starts a scan.
        #[n(2)] cursor: Option<FeedCursor>,
        #[n(3)] kind: KeyKind,
        #[n(4)] start_after: String,
    } -> KeyScan;
    /// Gateways. The keys that have changed since `cursor`, and those of `page`.
    343: ReadSealedKeys {
        #[n(0)] bucket: String,
        #[n(1)] name_key_id: NameKeyId,
        #[n(2)] cursor: FeedCursor,
        #[n(3)] max_change_count: u16,
        #[cbor(n(4), default, decode_with = "tagged::decode_strictly")] page: Option<PageSelection>,
    } -> KeyBatch;
}

impl GetProcess {
    pub const FROM_THIS_RELEASE: Self = Self {
        feature_levels: Some(FeatureRange::SERVED),
    };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct PositionResponse {
    #[n(0)]
    pub position: CatalogPosition,
    #[n(1)]
    pub map_version: MapVersion,
    /// The replica's wall clock, or the catalog's time if that is later. `None` before release 0.5.0.
    #[n(2)]
    pub unix_ms: Option<u64>,
    /// The replica's wall clock alone. `None` from a release before 0.6.0.
    #[n(3)]
    pub wall_clock_ms: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct BucketEntry {
    #[n(0)]
    pub bucket: String,
    #[n(1)]
    pub created_unix_ms: u64,
    /// `None` if versioning has never been enabled or suspended.
    #[cbor(n(2), decode_with = "tagged::decode_strictly")]
    pub versioning: Option<BucketVersioning>,
    /// `None` if the bucket's keys are plain.
    #[n(5)]
    pub sealed_names: Option<SealedNames>,
    /// Release 0.9.0 does not send it.
    #[n(6)]
    pub created_at: Option<CommitIndex>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct LookupResponse {
    /// `None` if the current version is the query's `cached_version`, or if
    /// `is_manifest_too_large`.
    #[n(0)]
    pub manifest: Option<Manifest>,
    #[cbor(n(1), with = "tagged::optional_bytes", has_nil)]
    pub sealed_tags: Option<Bytes>,
    #[n(2)]
    pub map_version: MapVersion,
    /// Grows with every change of this version's tags.
    #[n(3)]
    pub tags_revision: CommitIndex,
    /// Whether a date condition must not take the version's `Last-Modified` to identify it.
    /// `None` means false.
    #[n(4)]
    pub is_date_weak: Option<bool>,
    /// Whether another version of the key may have had the same `Last-Modified`. `None` means false,
    /// or a commit below feature level 6.
    #[n(5)]
    pub is_date_shared: Option<bool>,
    /// Whether the version is not the query's `cached_version`, and exceeds its `max_segment_count`.
    #[n(6)]
    pub is_manifest_too_large: Option<bool>,
    /// `None` in a bucket without `BucketVersioning`.
    #[cbor(n(7), decode_with = "tagged::decode_strictly")]
    pub state: Option<VersionState>,
    /// When the catalog lost commits that followed the version's. A date between its `Last-Modified`
    /// and this one may be that of a lost version, and confirms nothing.
    #[n(8)]
    pub lost_until_unix_ms: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct ListRange {
    #[n(0)]
    pub prefix: String,
    #[n(1)]
    pub delimiter: Option<String>,
    /// Only keys and common prefixes that are greater than this are listed.
    #[n(2)]
    pub start_after: Option<String>,
    /// Limit on entries and common prefixes together.
    #[n(3)]
    pub max_count: u16,
}

impl ListRange {
    /// Returns the common prefix that stands for `key`, if any.
    pub fn find_common_prefix<'a>(&self, key: &'a str) -> Option<&'a str> {
        let delimiter = self.delimiter.as_deref().filter(|text| !text.is_empty())?;
        let offset = key.strip_prefix(&self.prefix)?.find(delimiter)?;
        Some(&key[..self.prefix.len() + offset + delimiter.len()])
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct ListPage<T> {
    #[n(0)]
    pub entries: Vec<T>,
    #[n(1)]
    pub common_prefixes: Vec<String>,
    #[n(2)]
    pub is_truncated: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct ObjectEntry {
    #[n(0)]
    pub key: String,
    #[n(1)]
    pub summary: ManifestSummary,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct UploadEntry {
    #[n(0)]
    pub key: String,
    #[n(1)]
    pub upload: UploadId,
    #[n(2)]
    pub created_unix_ms: u64,
    #[cbor(n(3), with = "tagged::bytes")]
    pub sealed_attributes: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct PartPage {
    #[n(0)]
    pub upload: UploadEntry,
    #[n(1)]
    pub parts: Vec<(u16, Manifest)>,
    #[n(2)]
    pub is_truncated: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Setting {
    #[n(0)]
    pub revision: CommitIndex,
    #[cbor(n(1), with = "tagged::bytes")]
    pub sealed: Bytes,
    /// `None` if it was stored below feature level 7.
    #[n(2)]
    pub ticket: Option<TicketTime>,
}

impl Setting {
    pub fn compute_digest(&self) -> Digest {
        Digest(blake3::hash(&tagged::encode_value(self)).into())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct LiveSegment {
    #[n(0)]
    pub descriptor: SegmentDescriptor,
    #[n(1)]
    pub committed_at: CommitIndex,
    /// The slots whose owners acknowledged the segment before its commit.
    #[n(2)]
    pub acknowledged_slots: SlotSet,
}

/// A position in one group's index, which is ordered by commit index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode, Serialize, Deserialize)]
pub struct IndexCursor {
    /// Every entry at or before this index has been listed.
    #[n(0)]
    pub complete_through: CommitIndex,
    /// The last listed entry, if a page ended inside one command's entries.
    #[n(1)]
    pub partial: Option<(CommitIndex, SegmentId)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum IndexEntry {
    /// The entry leaves the index when the segment is superseded or deleted.
    #[n(0)]
    Live(#[n(0)] LiveSegment),
    /// Added when the grace period of a superseded or deleted segment ends: the verdict "dead".
    #[n(1)]
    Dead(#[n(0)] SegmentId),
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct GroupChanges {
    #[n(0)]
    pub position: CatalogPosition,
    /// A requested group that has no page has no entry between its cursor and `position`.
    #[n(1)]
    pub pages: Vec<GroupPage>,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct GroupPage {
    #[n(0)]
    pub group: GroupId,
    /// May be empty if `max_count` was reached.
    #[n(1)]
    pub entries: Vec<IndexEntry>,
    #[n(2)]
    pub next_cursor: IndexCursor,
    /// Whether entries remain between `next_cursor` and the response's position.
    #[n(3)]
    pub is_truncated: bool,
    /// Live segments in the whole group.
    #[n(4)]
    pub live_count: u64,
    /// The size of their slot 2 projections, the shortest.
    #[n(5)]
    pub live_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Verdict {
    #[n(0)]
    Live(#[n(0)] LiveSegment),
    /// Needs no repair, and must be kept: in its grace period, or under an open lease.
    #[n(1)]
    Retained,
    /// The only verdict that permits deletion.
    #[n(2)]
    Dead,
    /// The lease is not one of this catalog incarnation. Kept for salvage.
    #[n(3)]
    Unknown,
}
