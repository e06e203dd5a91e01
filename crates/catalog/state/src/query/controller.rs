//! The reads that the leader's controller needs. They keep the tables' layout inside this crate.

use super::processes::build_process_key;
use crate::branches::Branches;
use crate::error::StateResult;
use crate::keys::Key;
use crate::lineage::Lineage;
use crate::maintenance::{MaintenanceEnds, MaintenanceTurns};
use crate::map_store::has_stored_version;
use crate::records::{BucketNumber, OpenLease};
use crate::rollbacks::UnclosedLease;
use crate::tables::*;
use crate::view::View;
use coravel_protocol::events::Loss;
use coravel_protocol::process::ProcessRecord;
use coravel_protocol::usage::HospitalUsage;
use coravel_types::{ClusterMap, CommitIndex, GatewayId, HospitalId, Identity, NodeId, SegmentId};
use std::collections::{BTreeMap, BTreeSet};

/// A queue of rows in the order of the catalog's time, which a cleanup command consumes.
#[derive(Clone, Copy, Debug)]
pub enum TimeQueue {
    GracePeriods,
    Removals,
    Erasures,
    Uploads,
    KeyPeriods,
}

impl View {
    /// Counts up to `max_count` entries of `queue` whose time is at most `through_unix_ms`.
    pub fn count_due_entries(
        &self,
        queue: TimeQueue,
        through_unix_ms: u64,
        max_count: usize,
    ) -> StateResult<usize> {
        let table: Table<IgnoredValue> = match queue {
            TimeQueue::GracePeriods => GRACE_QUEUE.with_value_type(),
            TimeQueue::Removals => REMOVAL_QUEUE.with_value_type(),
            TimeQueue::Erasures => ERASURE_QUEUE.with_value_type(),
            TimeQueue::Uploads => UPLOAD_QUEUE.with_value_type(),
            TimeQueue::KeyPeriods => KEY_PERIOD_QUEUE.with_value_type(),
        };
        let entries = self
            .tables
            .list_due_entries(table, through_unix_ms, max_count)?;
        Ok(entries.len())
    }

    /// Counts up to `max_count` segments that await `InternalCommand::SupersedeQueuedSegments`.
    pub fn count_queued_segments(&self, max_count: usize) -> StateResult<usize> {
        let (start, mut segment_count) = (Key::default(), 0);
        let mut chunks = self
            .tables
            .scan_range(SUPERSEDE_QUEUE, &start, &start.to_prefix_end())?;
        while segment_count < max_count
            && let Some(chunk) = chunks.next()
        {
            segment_count += chunk?.1.segments.len();
        }
        Ok(segment_count.min(max_count))
    }

    /// Counts up to `max_count` rows of the longest queue that `InternalCommand::Trim` consumes.
    pub fn count_trimmable_rows(
        &self,
        through_unix_ms: u64,
        max_count: usize,
    ) -> StateResult<usize> {
        let mut row_count = self.tables.list_expired_outcomes(1)?.len();
        for queue in [DEAD_QUEUE, MARKER_QUEUE] {
            let entries = self
                .tables
                .list_trimmable_entries(queue, through_unix_ms, max_count)?;
            row_count = row_count.max(entries.len());
        }
        Ok(row_count)
    }

    /// Returns the bucket number of each of the first changes that `InternalCommand::TrimFeeds` can
    /// remove. The feeds of deleted buckets are included.
    pub fn list_trimmable_changes(
        &self,
        through_index: CommitIndex,
        max_count: usize,
    ) -> StateResult<Vec<u64>> {
        let mut start = Key::for_all_feeds();
        let end = start.to_prefix_end();
        let mut bucket_numbers = Vec::new();
        while bucket_numbers.len() < max_count
            && let Some(row) = self.tables.scan_range(FEED, &start, &end)?.next()
        {
            let bucket = FEED.decode_key(&row?.0, |key| {
                key.read_integer::<u8>()?;
                key.read_integer().map(BucketNumber)
            })?;
            let remaining_count = max_count - bucket_numbers.len();
            let keys = self
                .tables
                .list_feed_entries(bucket, through_index, remaining_count)?;
            bucket_numbers.extend(keys.iter().map(|_| bucket.0));
            start = Key::for_feed(bucket).to_prefix_end();
        }
        Ok(bucket_numbers)
    }

    pub fn find_last_unlisted_time(&self) -> StateResult<Option<u64>> {
        self.tables.find_last_unlisted_time()
    }

    pub fn list_open_leases(&self) -> StateResult<Vec<OpenLease>> {
        let rows = self.tables.list_all_rows(OPEN_LEASES)?;
        Ok(rows.into_iter().map(|(_, open)| open).collect())
    }

    pub fn list_unclosed_leases(&self) -> StateResult<Vec<UnclosedLease>> {
        self.tables.list_unclosed_leases(&self.state)
    }

    /// Every gateway opens a lease when it starts. Open leases are few, so they are searched first.
    pub fn has_opened_lease(&self, gateway: GatewayId) -> StateResult<bool> {
        let open_leases = self.list_open_leases()?;
        if open_leases.iter().any(|open| open.lease.gateway == gateway) {
            return Ok(true);
        }
        let start = Key::default();
        for row in self
            .tables
            .scan_range(LEASES, &start, &start.to_prefix_end())?
        {
            if row?.1.gateway == gateway {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns whether `hospital` stores an object or an unfinished upload.
    pub fn has_names(&self, hospital: HospitalId) -> StateResult<bool> {
        let prefix = Key::from_integer(hospital.0);
        Ok(!self.tables.list_rows(NAMES, &prefix, 1)?.is_empty())
    }

    pub fn list_usage(&self) -> StateResult<Vec<HospitalUsage>> {
        let rows = self.tables.list_all_rows(USAGE)?;
        Ok(rows.into_iter().map(|(_, usage)| usage).collect())
    }

    pub fn read_findings(&self) -> StateResult<BTreeSet<(NodeId, SegmentId)>> {
        let rows = self.tables.list_all_rows(FINDINGS)?;
        rows.iter()
            .map(|(key, ())| FINDINGS.decode_key(key, |key| key.read_finding()))
            .collect()
    }

    pub fn has_process_record(&self, identity: Identity) -> StateResult<bool> {
        let key = build_process_key(identity);
        Ok(self.tables.get(PROCESSES, &key)?.is_some())
    }

    pub fn list_processes(&self) -> StateResult<BTreeMap<Identity, Option<ProcessRecord>>> {
        self.tables.list_processes(&self.state.map)
    }

    pub fn list_gateways(&self) -> StateResult<Vec<GatewayId>> {
        self.tables.list_gateways(&self.state.map)
    }

    /// Returns whether `map` is the current map or one of its stored predecessors.
    pub fn has_stored_map(&self, map: &ClusterMap) -> StateResult<bool> {
        has_stored_version(&self.tables, map)
    }

    pub fn list_open_losses(&self) -> StateResult<BTreeMap<Loss, u64>> {
        self.tables.list_open_losses()
    }

    pub fn read_branches(&self) -> StateResult<Branches> {
        self.tables.read_branches()
    }

    pub fn read_lineage(&self) -> StateResult<Lineage> {
        self.tables.read_lineage(&self.state.header)
    }

    pub fn read_maintenance(&self) -> StateResult<MaintenanceEnds> {
        self.tables.read_maintenance()
    }

    pub fn read_maintenance_nodes(&self) -> StateResult<BTreeSet<NodeId>> {
        self.tables.read_maintenance_nodes()
    }

    pub fn read_maintenance_turns(&self) -> StateResult<MaintenanceTurns> {
        self.tables.read_maintenance_turns()
    }
}
