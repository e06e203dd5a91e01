//! Linearizable reads of the catalog.

use crate::command::{CatalogPosition, ObjectName, SettingName};
use bytes::Bytes;
use coravel_types::{
    CatalogIncarnation, CommitIndex, GroupId, Manifest, ManifestSummary, MapVersion,
    SegmentDescriptor, SegmentId, SlotSet, UploadId, VersionId,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

/// A query and the type of its response.
pub trait TypedQuery: Into<Query> {
    type Response: Serialize + DeserializeOwned + Send;

    fn encode_response(response: &Self::Response) -> Bytes {
        postcard::to_stdvec(response)
            .expect("query responses are serializable")
            .into()
    }

    fn decode_response(bytes: &[u8]) -> Result<Self::Response, postcard::Error> {
        postcard::from_bytes(bytes)
    }
}

macro_rules! define_queries {
    ($($(#[$documentation:meta])*
       $name:ident { $($(#[$field_documentation:meta])* $field:ident: $type:ty),* $(,)? }
       -> $response:ty;)*) => {
        #[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
        pub enum Query {
            $($name($name),)*
        }

        $(
            $(#[$documentation])*
            #[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
            pub struct $name {
                $($(#[$field_documentation])* pub $field: $type,)*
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
    GetPosition {} -> PositionResponse;
    /// Gateways.
    ListBuckets {} -> Vec<BucketEntry>;
    /// Gateways.
    GetBucket { bucket: String } -> BucketEntry;
    /// Gateways.
    LookupObject {
        name: ObjectName,
        /// The segment list is omitted if this is the current version.
        cached_version: Option<VersionId>,
    } -> LookupResponse;
    /// Gateways.
    ListObjects { bucket: String, range: ListRange } -> ListPage<ObjectEntry>;
    /// Gateways. Ordered by key, then upload ID.
    ListUploads {
        bucket: String,
        range: ListRange,
        /// Also lists the uploads of the key `range.start_after` that have a greater ID.
        after_upload: Option<UploadId>,
    } -> ListPage<UploadEntry>;
    /// Gateways.
    ListParts {
        name: ObjectName,
        upload: UploadId,
        after_part_number: u16,
        max_count: u16,
    } -> PartPage;
    /// Gateways.
    GetSetting { name: SettingName } -> Option<Setting>;
    /// Gateways. Up to `max_count` live segments of the caller's hospital, selected by `seed`.
    SampleSegments { seed: u64, max_count: u16 } -> Vec<LiveSegment>;
    /// Nodes. At most `max_count` entries in total, shared between the groups.
    ListGroupChanges {
        /// If it is not current, the response has no pages.
        incarnation: CatalogIncarnation,
        cursors: Vec<(GroupId, IndexCursor)>,
        max_count: u32,
    } -> GroupChanges;
    /// Nodes, and gateways for their own hospital. One verdict per segment, in order.
    GetVerdicts { segments: Vec<SegmentId> } -> Vec<Verdict>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PositionResponse {
    pub position: CatalogPosition,
    pub map_version: MapVersion,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketEntry {
    pub bucket: String,
    pub created_unix_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LookupResponse {
    /// `None` if the current version is the query's `cached_version`.
    pub manifest: Option<Manifest>,
    pub sealed_tags: Option<Bytes>,
    pub map_version: MapVersion,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListRange {
    pub prefix: String,
    pub delimiter: Option<String>,
    /// Only keys and common prefixes that are greater than this are listed.
    pub start_after: Option<String>,
    /// Limit on entries and common prefixes together.
    pub max_count: u16,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListPage<T> {
    pub entries: Vec<T>,
    pub common_prefixes: Vec<String>,
    pub is_truncated: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectEntry {
    pub key: String,
    pub summary: ManifestSummary,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UploadEntry {
    pub key: String,
    pub upload: UploadId,
    pub created_unix_ms: u64,
    pub sealed_attributes: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartPage {
    pub upload: UploadEntry,
    pub parts: Vec<(u16, Manifest)>,
    pub is_truncated: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Setting {
    pub revision: CommitIndex,
    pub sealed: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LiveSegment {
    pub descriptor: SegmentDescriptor,
    pub committed_at: CommitIndex,
    /// The slots whose owners acknowledged the segment before its commit.
    pub acknowledged_slots: SlotSet,
}

/// A position in one group's index, which is ordered by commit index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexCursor {
    /// Every entry at or before this index has been listed.
    pub complete_through: CommitIndex,
    /// The last listed entry, if a page ended inside one command's entries.
    pub partial: Option<(CommitIndex, SegmentId)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IndexEntry {
    /// The entry leaves the index when the segment is superseded or deleted.
    Live(LiveSegment),
    /// Added when the grace period of a superseded or deleted segment ends: the verdict "dead".
    Dead(SegmentId),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupChanges {
    pub position: CatalogPosition,
    /// A requested group that has no page has no entry between its cursor and `position`.
    pub pages: Vec<GroupPage>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupPage {
    pub group: GroupId,
    /// May be empty if `max_count` was reached.
    pub entries: Vec<IndexEntry>,
    pub next_cursor: IndexCursor,
    /// Whether entries remain between `next_cursor` and the response's position.
    pub is_truncated: bool,
    /// Live segments in the whole group.
    pub live_count: u64,
    /// The size of their slot 2 projections, the shortest.
    pub live_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    Live(LiveSegment),
    /// Needs no repair, and must be kept: in its grace period, or under an open lease.
    Retained,
    /// The only verdict that permits deletion.
    Dead,
    /// The lease is not one of this catalog incarnation. Kept for salvage.
    Unknown,
}
