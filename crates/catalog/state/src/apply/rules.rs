//! What each feature level changes in the effect of a logged command.
//!
//! An archive is a snapshot and a log, so every level's rules are kept for replay.

use coravel_protocol::lock_digests::LOCK_DIGEST_LEVEL;
use coravel_protocol::ticket::uses_tickets;
use coravel_types::FeatureLevel;

#[derive(Clone, Copy)]
pub(super) struct ApplyRules {
    /// A discarded part from before a restore becomes unknown instead of dead.
    pub keeps_parts_from_before_restore: bool,

    /// A mutation must also follow the tags, parts, uploads and settings that it discards.
    pub orders_all_discarded_rows: bool,
    /// A version's date is compared with that of the key's last version.
    pub compares_version_dates: bool,
    /// The acknowledgement of a previous owner counts for a segment of a part.
    pub counts_previous_owners: bool,

    pub checks_signed_dates_of_keys: bool,
    /// `Mutation::proposed_unix_ms` replaces the catalog's time in the dates of versions.
    pub uses_leader_wall_clock: bool,
    pub flags_weak_dates: bool,
    /// Tags that have refused a write stay unchanged for its retry.
    pub locks_tags: bool,
    pub hashes_object_markers: bool,
    /// A bucket takes over the markers of the deleted bucket of its name.
    pub inherits_object_markers: bool,
    pub retains_expired_leases: bool,
    /// A command queues the segments that it supersedes beyond `MAX_SUPERSEDED_COUNT`.
    pub queues_superseded_segments: bool,
    /// The entry of a part's segment in `GRACE_QUEUE` has `PART_SUFFIX`.
    pub flags_discarded_parts: bool,
    pub stores_restore_time: bool,

    /// Uploads, parts, buckets, settings and replaced dates of tags store signed dates too.
    pub stores_all_signed_dates: bool,
    pub refuses_delayed_versions: bool,
    pub flags_shared_dates: bool,
    pub queues_omitted_parts: bool,
    /// A part from before a restore becomes unknown at the end of its grace period.
    pub keeps_retained_parts_after_restore: bool,
    /// The row of a dead segment is not trimmed if its lease may have lost a completion.
    pub keeps_dead_rows_after_lost_commits: bool,
    pub stores_wall_clock_offset: bool,

    /// A mutation without a ticket is refused.
    pub requires_tickets: bool,

    /// The periods that no version's row holds are stored in `KEY_PERIODS`.
    pub records_key_periods: bool,
    /// The segments that a key loses are listed in `REMOVALS`, and an erasure can end a grace period.
    pub records_removals: bool,
    /// Each signer's latest date for the keys of a bucket is stored, for a successor of another form.
    pub stores_inheritable_dates: bool,

    /// A mutation that may add a lock changes its hospital's digest in `LockHistory`.
    pub records_lock_digests: bool,
    /// Retentions and lifecycle ages must also end by `Mutation::sent_unix_ms`.
    pub checks_gateway_dates: bool,
    /// A new version whose retention has already passed gets the bucket's default.
    pub replaces_passed_retentions: bool,
    /// An election no longer changes the clock of maintenances.
    pub fixes_maintenance_offset: bool,
    /// The marker of an expired lease has the catalog's time.
    pub dates_expired_leases: bool,
    /// The row of a dead segment is trimmed only if the segment is dead without it.
    pub keeps_dead_rows_of_expired_leases: bool,
    /// The trimming of a dead row sets `LeaseRow::has_trimmed_rows`.
    pub flags_trimmed_leases: bool,
    /// A discarded part whose completion may be lost has `SegmentRecord::Unknown`.
    pub marks_unknown_parts: bool,
    /// In a bucket with versioning, a version is dated two milliseconds or more after its predecessor.
    pub separates_version_dates: bool,
    /// A null version that becomes current again still reports that the date of its write is shared.
    pub keeps_shared_null_dates: bool,
    /// The position of a promoted version stays after its removal, while its key has a version.
    pub keeps_removed_positions: bool,
    /// A branch and a replaced bucket store the last date that a vanished version may share.
    pub records_shared_seconds: bool,
    /// A request that its signer signed before a bucket's deletion stays out of the successor.
    pub orders_bucket_successors: bool,
    /// A delete marker counts in the usage, and needs room in the quota unless its key has an object.
    pub checks_quota_of_markers: bool,
    /// An expiry also counts the versions of `Expiry::retained_versions`.
    pub counts_named_retained_versions: bool,
    /// The first command of each quarter of an hour stores its index and time.
    pub samples_commit_times: bool,
}

impl ApplyRules {
    pub fn from_level(level: FeatureLevel) -> Self {
        let has_level_3 = level >= FeatureLevel::BATCHED_REPAIR;
        let has_level_4 = level >= FeatureLevel::STRICT_ORDERING;
        let has_level_5 = level >= FeatureLevel::STRICT_RECOVERY;
        let has_level_6 = level >= FeatureLevel::STRICT_RESTORE;
        Self {
            keeps_parts_from_before_restore: has_level_3,

            orders_all_discarded_rows: has_level_4,
            compares_version_dates: has_level_4,
            counts_previous_owners: has_level_4,

            checks_signed_dates_of_keys: has_level_5,
            uses_leader_wall_clock: has_level_5,
            flags_weak_dates: has_level_5,
            locks_tags: has_level_5,
            hashes_object_markers: has_level_5,
            inherits_object_markers: has_level_5,
            retains_expired_leases: has_level_5,
            queues_superseded_segments: has_level_5,
            flags_discarded_parts: has_level_5,
            stores_restore_time: has_level_5,

            stores_all_signed_dates: has_level_6,
            refuses_delayed_versions: has_level_6,
            flags_shared_dates: has_level_6,
            queues_omitted_parts: has_level_6,
            keeps_retained_parts_after_restore: has_level_6,
            keeps_dead_rows_after_lost_commits: has_level_6,
            stores_wall_clock_offset: has_level_6,

            requires_tickets: uses_tickets(level),

            records_key_periods: level >= FeatureLevel::LIFECYCLE_AND_ERASURE,
            records_removals: level >= FeatureLevel::LIFECYCLE_AND_ERASURE,
            stores_inheritable_dates: level >= FeatureLevel::LIFECYCLE_AND_ERASURE,

            records_lock_digests: level >= LOCK_DIGEST_LEVEL,
            checks_gateway_dates: level >= FeatureLevel::GUARDED_ERASURE,
            replaces_passed_retentions: level >= FeatureLevel::GUARDED_ERASURE,
            fixes_maintenance_offset: level >= FeatureLevel::GUARDED_ERASURE,
            dates_expired_leases: level >= FeatureLevel::GUARDED_ERASURE,
            keeps_dead_rows_of_expired_leases: level >= FeatureLevel::GUARDED_ERASURE,
            flags_trimmed_leases: level >= FeatureLevel::GUARDED_ERASURE,
            marks_unknown_parts: level >= FeatureLevel::GUARDED_ERASURE,
            separates_version_dates: level >= FeatureLevel::GUARDED_ERASURE,
            keeps_shared_null_dates: level >= FeatureLevel::GUARDED_ERASURE,
            keeps_removed_positions: level >= FeatureLevel::GUARDED_ERASURE,
            records_shared_seconds: level >= FeatureLevel::GUARDED_ERASURE,
            orders_bucket_successors: level >= FeatureLevel::GUARDED_ERASURE,
            checks_quota_of_markers: level >= FeatureLevel::GUARDED_ERASURE,
            counts_named_retained_versions: level >= FeatureLevel::GUARDED_ERASURE,
            samples_commit_times: level >= FeatureLevel::GUARDED_ERASURE,
        }
    }
}
