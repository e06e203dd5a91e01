//! The limits that decide the effect of a command.
//!
//! They are replicated state, so replicas of two releases apply a command under the same values. A
//! release changes a limit in [`Limits::CURRENT`], which its leader then logs.

use minicbor::{Decode, Encode};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Limits {
    #[n(0)]
    pub max_buckets_per_hospital: usize,
    #[n(1)]
    pub max_open_leases_per_hospital: usize,
    /// Bounds one upload, and all uploads of a bucket that is being deleted.
    #[n(2)]
    pub max_upload_segment_count: usize,
    /// A bucket with more uploads counts as not empty, which bounds the work of one command.
    #[n(3)]
    pub max_aborted_upload_count: usize,
    /// Rows per queue and cleanup command. It keeps one command to a few milliseconds.
    #[n(4)]
    pub cleanup_batch_size: usize,
    /// A chain of this many stored map deltas is replaced by one delta from the empty map.
    #[n(5)]
    pub max_map_delta_count: usize,
}

impl Limits {
    pub const CURRENT: Self = Self {
        max_upload_segment_count: coravel_types::MAX_SEGMENTS_PER_OBJECT,
        ..Self::INITIAL
    };

    /// In force until the first `SetLimits`, and so part of the format.
    pub(crate) const INITIAL: Self = Self {
        max_buckets_per_hospital: 10_000,
        max_open_leases_per_hospital: 4096,
        max_upload_segment_count: 131_072,
        max_aborted_upload_count: 10_000,
        cleanup_batch_size: 512,
        max_map_delta_count: 64,
    };
}

impl Default for Limits {
    fn default() -> Self {
        Self::INITIAL
    }
}
