//! The values of the tables. Keys and table indexes are the same in version 2.

use super::Upgrade;
use super::cluster_map::MapDelta;
use super::commands::{ManifestSummary, Refusal};
use crate::error::{StateError, StateResult};
use crate::keys::Key;
use crate::meta_rows::{FORMAT_VERSION, HEADER_ROW, RAFT_METADATA_ROW, TIME_ROW, VERSION_ROW};
use crate::records as live;
use crate::tables::*;
use bytes::Bytes;
use coravel_types::tagged::{Tagged, encode_value};
use coravel_types::{
    CatalogIncarnation, CommitIndex, Digest, GatewayId, Geometry, GroupId, HospitalId, LeaseId,
    OperatorId, Slot,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

pub(super) const TABLE_COUNT: usize = 21;

/// Returns the current encoding of a row's value.
pub(crate) fn upgrade_value(table_index: u32, key: &[u8], value: &[u8]) -> StateResult<Vec<u8>> {
    let is_row = |row: u8| key == Key::from_integer(row).as_bytes();
    match table_index {
        0 if is_row(VERSION_ROW.1) => Ok(encode_value(&FORMAT_VERSION)),
        0 if is_row(HEADER_ROW.1) => convert_value::<Header>(HEADER_ROW.0, value),
        0 if is_row(RAFT_METADATA_ROW.1) => {
            convert_value::<RaftMetadata>(RAFT_METADATA_ROW.0, value)
        }
        0 if is_row(TIME_ROW.1) => convert_value::<u64>(TIME_ROW.0, value),
        1 => convert_value::<MapDelta>(MAP_DELTAS, value),
        2 => convert_value::<GroupSummary>(GROUP_SUMMARIES, value),
        3 => convert_value::<LeaseNumber>(LEASE_NUMBERS, value),
        4 => convert_value::<LeaseRecord>(LEASES, value),
        5 => convert_value::<OpenLease>(OPEN_LEASES, value),
        6 => convert_value::<Result<(), Refusal>>(OUTCOMES.with_value_type(), value),
        7 => convert_value::<BucketRecord>(BUCKETS, value),
        8 => convert_value::<Setting>(SETTINGS, value),
        9 => convert_value::<ObjectRecord>(OBJECTS, value),
        10 => convert_value::<UploadRecord>(UPLOADS, value),
        11 => convert_value::<PartRecord>(PARTS, value),
        12 => convert_value::<NameRecord>(NAMES, value),
        13 => convert_value::<SegmentRecord>(SEGMENTS, value),
        14 => convert_value::<IndexRecord>(GROUP_INDEX, value),
        15 => convert_value::<MarkerRecord>(MARKERS, value),
        16 => convert_value::<()>(GRACE_QUEUE, value),
        17 => convert_value::<CommitIndex>(DEAD_QUEUE, value),
        18 => convert_value::<CommitIndex>(MARKER_QUEUE, value),
        19 => convert_value::<HospitalId>(UPLOAD_QUEUE, value),
        20 => convert_value::<()>(FINDINGS, value),
        _ => Err(StateError::InvalidSnapshot {
            reason: format!("format version 1 has no such row in table {table_index}"),
        }),
    }
}

fn convert_value<T: DeserializeOwned + Upgrade<Current: Tagged>>(
    table: Table<T::Current>,
    bytes: &[u8],
) -> StateResult<Vec<u8>> {
    match postcard::take_from_bytes::<T>(bytes) {
        Ok((value, [])) => Ok(encode_value(&value.upgrade())),
        Ok(_) => Err(table.build_corruption_error("bytes follow a version 1 value")),
        Err(error) => Err(table.build_corruption_error(error)),
    }
}

/// Opaque here. Its owner reads both versions.
#[derive(Deserialize)]
struct RaftMetadata(Vec<u8>);

impl Upgrade for RaftMetadata {
    type Current = minicbor::bytes::ByteVec;

    fn upgrade(self) -> Self::Current {
        self.0.into()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SlotSet(u8);

impl Upgrade for SlotSet {
    type Current = coravel_types::SlotSet;

    fn upgrade(self) -> Self::Current {
        let is_member = |slot: &Slot| self.0 & (1 << slot.to_index()) != 0;
        Slot::ALL.into_iter().filter(is_member).collect()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LeaseNumber(u64);

impl Upgrade for LeaseNumber {
    type Current = live::LeaseNumber;

    fn upgrade(self) -> Self::Current {
        live::LeaseNumber(self.0)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BucketNumber(u64);

impl Upgrade for BucketNumber {
    type Current = live::BucketNumber;

    fn upgrade(self) -> Self::Current {
        live::BucketNumber(self.0)
    }
}

define_frozen! {
    struct Header => live::Header {
        incarnation: CatalogIncarnation,
        index: CommitIndex,
        incarnation_started_at: CommitIndex,
        marker_horizon: CommitIndex,
        object_count: u64,
        segment_count: u64,
        allow_shared_hosts: bool,
        rebuilding_operators: [Option<OperatorId>; 6],
    } with { limits: crate::Limits::INITIAL, restored_unix_ms: None, wall_clock_offset_ms: None, first_ticket: None, last_date_unix_ms: None, noncurrent_version_count: None, usage_scan: None, is_loss_undated: None, maintenance_offset_ms: None }

    struct GroupSummary => crate::group_summary::GroupSummary {
        live_count: u64,
        live_bytes: u64,
        last_live_at: CommitIndex,
        last_entry_at: CommitIndex,
    }

    struct LeaseRecord => live::LeaseRecord {
        id: LeaseId,
        gateway: GatewayId,
    }

    struct OpenLease => live::OpenLease {
        lease: LeaseRecord,
        renewed_at: CommitIndex,
    }

    struct BucketRecord => live::BucketRecord {
        number: BucketNumber,
        created_unix_ms: u64,
    } with {
        inherited_marker_number: None, ticket: None, versioning: None, versioning_ticket: None,
        sealed_names: None, predecessor_unix_ms: None
    }

    struct Setting => coravel_protocol::query::Setting {
        revision: CommitIndex,
        sealed: Bytes,
    } with { ticket: None }

    struct WriteOrder => live::WriteOrder {
        start: CommitIndex,
        is_conditional: bool,
    } with { signature: None }

    struct SegmentKey => live::SegmentKey {
        lease: LeaseNumber,
        counter: u32,
        group: GroupId,
    }

    struct ObjectRecord => live::ObjectRecord {
        summary: ManifestSummary,
        order: WriteOrder,
        named_at: CommitIndex,
        reserved: u32,
        completion: Option<[u8; 16]>,
        sealed_tags: Option<Bytes>,
        tags_start: CommitIndex,
        segments: Vec<SegmentKey>,
    } with {
        committed_unix_ms: None,
        tags_locked_until_unix_ms: None,
        committed_at: None,
        is_date_weak: None,
        date_before_tags: None,
        is_date_shared: None,
        fields: None,
        gateway_unix_ms: None,
        marker_charge: None
    }

    struct UploadRecord => live::UploadRecord {
        created_at: CommitIndex,
        queued_unix_ms: u64,
        created_unix_ms: u64,
        sealed_attributes: Bytes,
        segment_count: u32,
    } with { signature: None, ticket: None, gateway_unix_ms: None }

    struct PartRecord => live::PartRecord {
        summary: ManifestSummary,
        start: CommitIndex,
        segments: Vec<SegmentKey>,
    } with { signature: None }

    struct NameRecord => live::NameRecord {
        bucket: BucketNumber,
        key: String,
    } with { version: None }

    enum SegmentRecord => live::SegmentRecord { Live(record: LiveRecord), Retained, Dead }

    struct LiveRecord => live::LiveRecord {
        geometry: Geometry,
        digest_root: Digest,
        data_size: u32,
        committed_at: CommitIndex,
        name_distance: u64,
        acknowledged_slots: SlotSet,
    }

    enum IndexRecord => live::IndexRecord { Live, Dead }

    struct MarkerRecord => live::MarkerRecord {
        order: WriteOrder,
        recorded_at: CommitIndex,
    } with { version_times: None, marker_number: None, date_before_tags: None, recorded_unix_ms: None }
}
