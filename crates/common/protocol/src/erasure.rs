//! The erasure of a patient's data, from `ERASURE_LEVEL` (docs/operations/erasure.md).
//!
//! A **removal** is the catalog's record of the segments that a key has lost by a deletion, an
//! overwrite or an abort. No command of this module has a bucket name or an object key.

use crate::names::SealedNameKey;
use coravel_types::{
    CatalogIncarnation, CommitIndex, ErasureId, FeatureLevel, Geometry, HospitalId, NameKeyId,
    SegmentId,
};
use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};
use serde::Serialize;
use std::time::Duration;

pub const ERASURE_LEVEL: FeatureLevel = FeatureLevel::LIFECYCLE_AND_ERASURE;
/// The catalog lists a removal for at least this long after its grace period.
pub const REMOVAL_RETENTION: Duration = Duration::from_hours(48);
/// A node whose last sweep is older may store dead segments that no removal lists any more.
pub const MAX_SWEEP_AGE: Duration = Duration::from_hours(36);
/// The most segments in one `ErasureCommand::AddSegments`.
pub const MAX_CHUNK_SEGMENT_COUNT: usize = 512;
/// The most segments in one `NodeRequest::EraseProjections`.
pub const MAX_ERASED_SEGMENT_COUNT: usize = 4096;
/// The most entries of a `LostProjections`.
pub const MAX_LOST_PROJECTION_COUNT: usize = 512;

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum ErasureCommand {
    /// Gateways. Logs the event of an erasure, before its deletions.
    #[n(0)]
    Announce {
        #[n(0)]
        version_count: u64,
        #[n(1)]
        upload_count: u64,
    },
    /// Gateways. Adds the next chunk to an open request, which chunk 0 creates. Refused if a segment
    /// is live. A repeated chunk has no effect.
    #[n(1)]
    AddSegments {
        #[n(0)]
        erasure: ErasureId,
        #[n(1)]
        chunk_index: u32,
        #[n(2)]
        segments: Vec<SegmentId>,
    },
    /// Gateways. Closes a request, and logs its event. Refused unless `erasure` is the hash of its chunks.
    #[n(2)]
    Submit {
        #[n(0)]
        erasure: ErasureId,
    },
    /// Administrators. Ends the grace period of the segments of a submitted request.
    #[n(3)]
    Approve {
        #[n(0)]
        hospital: HospitalId,
        #[n(1)]
        erasure: ErasureId,
    },
}

/// Returns the hash of the chunks up to `segments`. `previous` is `None` for the first chunk.
pub fn hash_erasure_chunk(previous: Option<ErasureId>, segments: &[SegmentId]) -> ErasureId {
    let mut hasher = blake3::Hasher::new_derive_key("coravel erasure request");
    hasher.update(&previous.map_or([0; 16], |hash| hash.0));
    for segment in segments {
        hasher.update(&segment.to_bytes());
    }
    let mut hash = ErasureId([0; 16]);
    hasher.finalize_xof().fill(&mut hash.0);
    hash
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Encode, Decode)]
#[serde(rename_all = "snake_case")]
#[cbor(index_only)]
pub enum ErasureState {
    #[n(0)]
    Open,
    #[n(1)]
    Submitted,
    #[n(2)]
    Approved,
}

/// A request for an immediate erasure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct ErasureRequest {
    #[n(0)]
    pub hospital: HospitalId,
    #[n(1)]
    pub id: ErasureId,
    #[n(2)]
    pub state: ErasureState,
    /// The segments that were not dead when they were added.
    #[n(3)]
    pub segment_count: u64,
    /// What they add to the hospital's usage.
    #[n(4)]
    pub size_bytes: u64,
    /// Whether the catalog has yet to process a chunk. Only in a reply, from feature level 10.
    #[n(5)]
    pub has_chunks: Option<bool>,
}

/// A removal of more than 512 segments has several entries.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Removal {
    #[n(0)]
    pub key: String,
    #[n(1)]
    pub segments: Vec<SegmentId>,
    /// The one of the page's `name_keys` that seals `key`. `None` if it is plain.
    #[n(2)]
    pub name_key_id: Option<NameKeyId>,
}

/// A page can be empty without being the last.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct RemovalPage {
    #[n(0)]
    pub removals: Vec<Removal>,
    /// `None` on the last page.
    #[n(1)]
    pub next_cursor: Option<ByteVec>,
    #[n(2)]
    pub name_keys: Vec<SealedNameKey>,
    /// `Some(true)` if an earlier bucket of this name may have had Object Lock and lost writes.
    #[n(3)]
    pub had_object_lock: Option<bool>,
}

/// The events after which nodes may store segments that no removal lists. A node confirms an
/// erasure only after a sweep of all its records that started under the same value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct SweepCause {
    /// The current incarnation, if a restore started it.
    #[n(0)]
    pub restored_incarnation: Option<CatalogIncarnation>,
    /// The last report of a rollback.
    #[n(1)]
    pub rollback_index: Option<CommitIndex>,
    /// The catalog's time up to which grace periods started without a removal.
    #[n(2)]
    pub unlisted_through_unix_ms: Option<u64>,
    /// The open leases from before a rollback. Their lost writes become "unknown" when they close.
    #[n(3)]
    pub rollback_lease_count: u32,
    /// The last expiry of a lease whose segments are "unknown" until its gateway reports that an
    /// election has lost none of its commits. From feature level 10.
    #[n(4)]
    pub unconfirmed_lease_index: Option<CommitIndex>,
}

/// What the removals do not cover.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct RemovalCoverage {
    /// Whether a grace period that started below `ERASURE_LEVEL` has not ended.
    #[n(0)]
    pub has_unlisted_grace_periods: bool,
    #[n(1)]
    pub sweep_cause: Option<SweepCause>,
    /// Whether the caller's hospital has an open lease from before a rollback, or from before an
    /// election that its gateway has not confirmed.
    #[n(2)]
    pub has_rollback_leases: bool,
    /// The commit that recorded a loss of locks of the caller's hospital, until `Command::ConfirmLocks`.
    #[n(3)]
    pub locks_lost_at: Option<CommitIndex>,
    /// The catalog's time, by which removals are trimmed. Release 0.9.0 does not send it.
    #[n(4)]
    pub catalog_unix_ms: Option<u64>,
}

/// Projections of one hospital with the verdict "unknown": a restore or a rollback of the catalog
/// has lost their commits. A page can be empty without being the last.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct LostProjections {
    /// The geometry is `None` if the node cannot read the projection's header.
    #[n(0)]
    pub projections: Vec<(SegmentId, Option<Geometry>)>,
    /// The `after` of the next request. `None` on the last page.
    #[n(1)]
    pub next_cursor: Option<SegmentId>,
}
