//! Refuses commands before the replicas' disks are full, so that reads continue.
//!
//! A read needs a leader, and a leader needs a quorum that can append to its log. A command takes
//! most of its space at a later checkpoint, so recent commands are charged an upper estimate.

use crate::integrity::REFILL_SIZE_FACTOR;
use crate::internal::{DiskReport, PeerRequest};
use crate::replica::{Replica, STALL_TIMEOUT};
use coravel_catalog_raft::ReplicaError;
use coravel_catalog_raft::storage::{FileSystemSpace, run_blocking};
use coravel_catalog_state::{InternalCommand, Limits};
use coravel_protocol::catalog::{CatalogFailure, CommandOutcome};
use coravel_protocol::command::{Command, Operation, Refusal};
use coravel_protocol::versions::{BucketChange, VersionChange, VersionOperation};
use coravel_service::{ProblemKind, Readiness};
use coravel_types::{Identity, tagged::encode_value};
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const MAX_DEFAULT_RESERVED_BYTES: u64 = 1 << 30;
/// On a smaller file system, the default reserve is its size divided by this.
const DEFAULT_RESERVE_DIVISOR: u64 = 20;
/// The default threshold of deletions is at least this, or an eighth of the file system.
const MIN_DELETION_RESERVED_BYTES: u64 = 8 << 20;
/// The default reserve is this far above that threshold, unless it would exceed a quarter of the
/// file system. Half is the charge of the largest deletion, which the reuse credit excludes.
const MIN_DEFAULT_MARGIN_BYTES: u64 = 64 << 20;
/// A command's bytes are stored in the log, and in rows of pages that may be half empty.
const GROWTH_FACTOR: u64 = 4;
/// What a command adds for each key: its outcome, a deletion marker and index rows.
const GROWTH_BYTES_PER_KEY: u64 = 512;
/// The pages that a change of one key copies, until the next checkpoint frees the old ones.
const COPIED_BYTES_PER_KEY: u64 = 32 << 10;
/// The keys of one `DeleteObjects` request of S3.
const MAX_DELETED_KEY_COUNT: usize = 1000;
/// From the warning on, the state file can grow by a third before a snapshot may not fit beside it.
const REFILL_WARNING_FACTOR: u64 = REFILL_SIZE_FACTOR + 1;

/// Commands in the order in which a filling disk refuses them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum SpaceClass {
    NewData,
    /// Takes space before it frees any, or rewrites a row.
    Deletion,
    /// A setting of a whole hospital, such as the one that revokes an access key.
    HospitalSetting,
    /// Never refused: leases, membership and revocations.
    Control,
}

#[derive(Clone, Copy, Debug, Default)]
struct Charge {
    growth_bytes: u64,
    copied_bytes: u64,
}

impl Charge {
    fn estimate(size_bytes: usize, key_count: usize) -> Self {
        Self {
            growth_bytes: size_bytes as u64 * GROWTH_FACTOR
                + key_count as u64 * GROWTH_BYTES_PER_KEY,
            copied_bytes: key_count as u64 * COPIED_BYTES_PER_KEY,
        }
    }

    fn add_charge(self, other: Self) -> Self {
        Self {
            growth_bytes: self.growth_bytes + other.growth_bytes,
            copied_bytes: self.copied_bytes + other.copied_bytes,
        }
    }
}

impl DiskReport {
    fn has_room(&self, class: SpaceClass, charge: Charge) -> bool {
        let threshold_bytes = match class {
            SpaceClass::NewData => self.reserved_bytes - self.compute_reuse_credit(),
            SpaceClass::Deletion => self.deletion_reserved_bytes,
            SpaceClass::HospitalSetting => self.deletion_reserved_bytes / 2,
            SpaceClass::Control => return true,
        };
        self.free_bytes >= threshold_bytes.saturating_add(self.sum_charge(charge))
    }

    /// Between two checkpoints, each page is copied at most once.
    fn sum_charge(&self, charge: Charge) -> u64 {
        charge.growth_bytes + charge.copied_bytes.min(self.state_bytes)
    }

    /// Returns the part of the reserve that the pages of removed rows replace. That is an estimate,
    /// because a half-empty page is not free, so deletions keep the charge of their largest command,
    /// which exceeds that of a cleanup, and a part of their margin.
    fn compute_reuse_credit(&self) -> u64 {
        let margin_bytes = self
            .reserved_bytes
            .saturating_sub(self.deletion_reserved_bytes);
        let reusable_bytes = self.freed_bytes.unwrap_or(0).saturating_mul(GROWTH_FACTOR);
        let deletion_bytes = self.sum_charge(Charge::estimate(0, MAX_DELETED_KEY_COUNT));
        let kept_bytes = (deletion_bytes + margin_bytes / 8).max(margin_bytes / 4);
        reusable_bytes.min(margin_bytes.saturating_sub(kept_bytes))
    }

    /// The log cannot use the state file's pages, so they do not count here.
    pub fn is_low(&self) -> bool {
        self.free_bytes < self.reserved_bytes
    }
}

#[derive(Default)]
pub struct DiskSpace(Mutex<SpaceAccounting>);

#[derive(Default)]
struct SpaceAccounting {
    local_report: DiskReport,
    /// Of the voters that answered.
    reports: Vec<DiskReport>,
    voter_count: usize,
    /// The charges that `reports` may not reflect, by the end of the interval that had them.
    earlier_charges: VecDeque<(Instant, Charge)>,
    current_charge: Charge,
}

impl SpaceAccounting {
    fn get_quorum_latency(&self) -> Duration {
        let reports = self.reports.iter();
        let mut latencies_ms =
            Vec::from_iter(reports.map(|report| report.append_latency_ms.unwrap_or(0)));
        latencies_ms.sort_unstable();
        // If every voter answered, the reports include that of the leader that has just failed.
        let count = self.voter_count / 2 + 1 + usize::from(latencies_ms.len() == self.voter_count);
        let latency_ms = latencies_ms.into_iter().take(count).max();
        Duration::from_millis(latency_ms.unwrap_or(0).into())
    }

    /// Returns false if every quorum of reachable voters includes one without room.
    fn has_room(&self, class: SpaceClass, charge: Charge) -> bool {
        let count = self
            .reports
            .iter()
            .filter(|report| report.has_room(class, charge))
            .count();
        count == self.reports.len() || count > self.voter_count / 2
    }

    fn admit_charge(&mut self, class: SpaceClass, charge: Charge) -> Result<(), Refusal> {
        let current_charge = self.current_charge.add_charge(charge);
        let earlier_charges = self.earlier_charges.iter().map(|(_, charge)| *charge);
        if !self.has_room(
            class,
            earlier_charges.fold(current_charge, Charge::add_charge),
        ) {
            return Err(Refusal::CatalogFull);
        }
        self.current_charge = current_charge;
        Ok(())
    }

    fn expire_charges(&mut self, now: Instant, lifetime: Duration) {
        let charge = std::mem::take(&mut self.current_charge);
        if charge.growth_bytes > 0 {
            self.earlier_charges.push_back((now, charge));
        }
        self.earlier_charges
            .retain(|(time, _)| now - *time < lifetime);
    }
}

impl DiskSpace {
    /// Returns the write latency of the slowest voter that an election needs.
    pub fn get_quorum_latency(&self) -> Duration {
        self.0.lock().get_quorum_latency()
    }

    pub fn get_local_report(&self) -> DiskReport {
        self.0.lock().local_report
    }

    pub fn is_low(&self) -> bool {
        self.get_local_report().is_low()
    }

    pub fn is_quorum_low(&self) -> bool {
        !self
            .0
            .lock()
            .has_room(SpaceClass::NewData, Charge::default())
    }

    /// Charges a cleanup command, or refuses it. Other internal commands pass.
    pub fn admit_cleanup(&self, command: &InternalCommand) -> Result<(), Refusal> {
        use InternalCommand::{
            AbortUploads, EndConfirmedGracePeriods, EndGracePeriods, SupersedeQueuedSegments, Trim,
        };
        if !matches!(
            command,
            EndGracePeriods { .. }
                | EndConfirmedGracePeriods { .. }
                | Trim { .. }
                | AbortUploads { .. }
                | InternalCommand::TrimRemovals { .. }
                | InternalCommand::ContinueErasures { .. }
                | SupersedeQueuedSegments
        ) {
            return Ok(());
        }
        // It moves and removes rows, and so only copies pages.
        let charge = Charge {
            growth_bytes: GROWTH_BYTES_PER_KEY,
            ..Charge::estimate(0, Limits::CURRENT.cleanup_batch_size)
        };
        self.0.lock().admit_charge(SpaceClass::Deletion, charge)
    }
}

/// Charges `command`, or refuses it.
pub async fn admit_command(
    replica: &Replica,
    caller: Identity,
    command: &Command,
) -> Result<CommandOutcome, CatalogFailure> {
    let (class, key_count) = classify_command(command);
    let charge = Charge::estimate(encode_value(command).len(), key_count);
    let admit_charge = |class| replica.disk_space.0.lock().admit_charge(class, charge);
    // With room for new data, a deletion passes whatever it adds.
    if admit_charge(SpaceClass::NewData).is_ok() {
        return Ok(Ok(()));
    }
    if let (Command::Mutate(mutation), Identity::Gateway(gateway)) = (command, caller)
        && let Some((bucket, keys)) = list_keys_to_mark(&mutation.operation)
    {
        let state = replica.state.clone();
        let lookup =
            run_blocking(move || state.adds_delete_marker(gateway.hospital, &bucket, &keys));
        if lookup
            .await
            .map_err(|error| replica.stop_with_error(error))?
        {
            return Ok(Err(Refusal::CatalogFull));
        }
    }
    Ok(admit_charge(class))
}

/// Returns the bucket, and the keys that get a delete marker if it has versions.
fn list_keys_to_mark(operation: &Operation) -> Option<(String, Vec<String>)> {
    match operation {
        Operation::DeleteObjects { bucket, keys, .. } => Some((bucket.clone(), keys.clone())),
        Operation::Versions(VersionOperation::DeleteVersions {
            bucket, deletions, ..
        }) => {
            let deletions = deletions.iter().filter(|entry| entry.version.is_none());
            let keys = deletions.map(|entry| entry.key.clone()).collect();
            Some((bucket.clone(), keys))
        }
        _ => None,
    }
}

/// Returns the class, and the number of keys that the command changes.
fn classify_command(command: &Command) -> (SpaceClass, usize) {
    match command {
        Command::Mutate(mutation) => classify_operation(&mutation.operation),
        Command::AbandonSegments { segments, .. } if !segments.is_empty() => {
            (SpaceClass::Deletion, segments.len())
        }
        Command::Erasure(_) => (SpaceClass::Deletion, 1),
        Command::AddNameKeyCopies { .. } => (SpaceClass::HospitalSetting, 1),
        _ => (SpaceClass::Control, 1),
    }
}

/// Has no wildcard, so that each new operation is classed by its effect.
fn classify_operation(operation: &Operation) -> (SpaceClass, usize) {
    match operation {
        Operation::SetSetting { name, .. } if name.bucket.is_none() => {
            (SpaceClass::HospitalSetting, 1)
        }
        Operation::Versions(operation) => classify_version_operation(operation),
        Operation::DeleteObjects { keys, .. } => (SpaceClass::Deletion, keys.len().max(1)),
        Operation::CompleteUpload { parts, .. } => (SpaceClass::Deletion, parts.len().max(1)),
        Operation::DeleteBucket { .. }
        | Operation::AbortUpload { .. }
        | Operation::SetTags {
            sealed_tags: None, ..
        }
        | Operation::SetSetting { sealed: None, .. } => (SpaceClass::Deletion, 1),
        Operation::CreateBucket { .. }
        | Operation::CreateSealedBucket { .. }
        | Operation::PutObject { .. }
        | Operation::SetTags { .. }
        | Operation::CreateUpload { .. }
        | Operation::PutPart { .. }
        | Operation::SetSetting { .. } => (SpaceClass::NewData, 1),
    }
}

/// A change of a lock or of a bucket's versioning rewrites a row, and a deletion may need it first.
fn classify_version_operation(operation: &VersionOperation) -> (SpaceClass, usize) {
    let class = match operation {
        VersionOperation::DeleteVersions { deletions, .. } => {
            return (SpaceClass::Deletion, deletions.len().max(1));
        }
        // It adds at most one marker for each object, which a later expiry needs to free its rows.
        VersionOperation::Expire { expiries, .. } => {
            return (SpaceClass::Deletion, expiries.len().max(1));
        }
        VersionOperation::ChangeBucket { change, .. } => match change {
            BucketChange::CreateLocked => SpaceClass::NewData,
            BucketChange::SetVersioning { .. }
            | BucketChange::SetObjectLock(_)
            | BucketChange::DeleteUnconfigured { .. } => SpaceClass::Deletion,
        },
        VersionOperation::ChangeVersion { change, .. } => match change {
            VersionChange::SetTags {
                sealed_tags: None, ..
            }
            | VersionChange::SetRetention { .. }
            | VersionChange::SetLegalHold { .. } => SpaceClass::Deletion,
            VersionChange::SetTags { .. }
            | VersionChange::Promote { .. }
            | VersionChange::AddDeleteMarker { .. } => SpaceClass::NewData,
        },
    };
    (class, 1)
}

/// Every replica polls the voters, so that a new leader knows their space at once.
pub async fn watch_disk_space(
    replica: Arc<Replica>,
    readiness: Readiness,
) -> Result<(), ReplicaError> {
    // Covers a checkpoint that is late by one interval, a measurement and a poll.
    let charge_lifetime = (replica.config.storage.checkpoint_interval + CHECK_INTERVAL) * 2;
    loop {
        measure_local_disk(&replica);
        let report = replica.disk_space.get_local_report();
        readiness.set_problem(ProblemKind::FullDisk, describe_refill_shortage(report));
        let fetch_report = async |host| {
            if host == replica.id.host {
                return Some(replica.disk_space.get_local_report());
            }
            replica.poll_host(host, PeerRequest::GetDiskReport).await
        };
        let hosts = replica.list_voter_hosts();
        let reports = futures::future::join_all(hosts.iter().copied().map(fetch_report)).await;
        {
            let mut accounting = replica.disk_space.0.lock();
            accounting.reports = reports.into_iter().flatten().collect();
            accounting.voter_count = hosts.len();
            accounting.expire_charges(Instant::now(), charge_lifetime);
        }
        replica
            .metrics
            .is_full
            .set(replica.disk_space.is_quorum_low().into());
        sleep(CHECK_INTERVAL).await;
    }
}

/// The text has no sizes, because each change of a problem is a logged command.
fn describe_refill_shortage(report: DiskReport) -> Option<String> {
    (report.free_bytes < report.state_bytes * REFILL_WARNING_FACTOR).then(|| {
        format!(
            "its free space is below {REFILL_WARNING_FACTOR} times the size of the state file, and \
             a snapshot from the leader needs up to {REFILL_SIZE_FACTOR} times: enlarge the disk"
        )
    })
}

/// Returns the free space that new data must leave, and that which deletions must leave.
fn compute_thresholds(size_bytes: u64, configured_bytes: Option<u64>) -> (u64, u64) {
    let min_bytes = MIN_DELETION_RESERVED_BYTES.min(size_bytes / 8);
    let deletion_bytes =
        (size_bytes / DEFAULT_RESERVE_DIVISOR / 2).clamp(min_bytes, MAX_DEFAULT_RESERVED_BYTES / 2);
    let default_bytes = deletion_bytes + deletion_bytes.max(MIN_DEFAULT_MARGIN_BYTES);
    let reserved_bytes = configured_bytes.unwrap_or(default_bytes.min(size_bytes / 4));
    (reserved_bytes, deletion_bytes.min(reserved_bytes / 2))
}

fn measure_local_disk(replica: &Replica) {
    let Ok(FileSystemSpace {
        free_bytes,
        size_bytes,
    }) = replica.directory.measure_space()
    else {
        return;
    };
    replica.metrics.disk_free_bytes.set(free_bytes as i64);
    replica.metrics.disk_size_bytes.set(size_bytes as i64);
    let (reserved_bytes, deletion_reserved_bytes) =
        compute_thresholds(size_bytes, replica.config.storage.reserved_bytes);
    let report = DiskReport {
        free_bytes,
        reserved_bytes,
        deletion_reserved_bytes,
        state_bytes: replica.directory.get_state_size(),
        freed_bytes: Some(replica.state.get_freed_bytes()),
        append_latency_ms: Some(
            replica
                .log
                .get_append_latency()
                .min(STALL_TIMEOUT)
                .as_millis() as u32,
        ),
    };
    let previous = std::mem::replace(&mut replica.disk_space.0.lock().local_report, report);
    if report.is_low() && !previous.is_low() {
        let path = &replica.config.data_dir;
        tracing::warn!(
            ?path,
            free_bytes,
            reserved_bytes,
            "the catalog's disk is almost full"
        );
    }
}

#[cfg(test)]
mod tests {
    use super::{SpaceClass::*, *};

    fn build_accounting(free_sizes: &[u64]) -> SpaceAccounting {
        let build_report = |&free_bytes| DiskReport {
            free_bytes,
            reserved_bytes: 4 << 20,
            deletion_reserved_bytes: 2 << 20,
            state_bytes: 1 << 20,
            ..DiskReport::default()
        };
        SpaceAccounting {
            reports: free_sizes.iter().map(build_report).collect(),
            voter_count: 5,
            ..SpaceAccounting::default()
        }
    }

    #[test]
    fn each_class_is_refused_at_its_own_threshold_of_a_quorum() {
        for (free_sizes, expected) in [
            (&[5, 5, 5, 0, 0][..], [true, true, true, true]),
            (&[5, 5, 3, 3, 3], [false, true, true, true]),
            (&[5, 5, 2], [false, false, true, true]),
            (&[1, 1, 1, 1, 1], [false, false, false, true]),
        ] {
            let mut accounting =
                build_accounting(&Vec::from_iter(free_sizes.iter().map(|size| size << 20)));
            let is_admitted = [NewData, Deletion, HospitalSetting, Control].map(|class| {
                accounting
                    .admit_charge(class, Charge::estimate(100, 1))
                    .is_ok()
            });
            assert_eq!(is_admitted, expected, "{free_sizes:?}");
        }
    }

    #[test]
    fn election_waits_only_for_the_slow_voters_that_it_needs() {
        for (latencies_ms, expected_ms) in [
            (&[1, 900, 1, 1, 1][..], 1),
            (&[1, 900, 1, 1], 1),
            (&[1, 900, 1, 800, 1], 800),
            (&[1, 900, 1, 800], 800),
            (&[1, 900, 1], 900),
        ] {
            let mut accounting = build_accounting(&vec![0; latencies_ms.len()]);
            for (report, &latency_ms) in accounting.reports.iter_mut().zip(latencies_ms) {
                report.append_latency_ms = Some(latency_ms);
            }
            let latency = accounting.get_quorum_latency();
            assert_eq!(latency.as_millis(), expected_ms, "{latencies_ms:?}");
        }
    }

    #[test]
    fn problem_starts_before_a_refill_no_longer_fits() {
        let reports = build_accounting(&[3 << 20, (3 << 20) - 1, (2 << 20) - 1]).reports;
        let has_problem = |report: &DiskReport| describe_refill_shortage(*report).is_some();
        assert_eq!(
            Vec::from_iter(reports.iter().map(has_problem)),
            [false, true, true]
        );
        assert!(reports[1].free_bytes >= reports[1].state_bytes * REFILL_SIZE_FACTOR);
    }

    #[test]
    fn removed_rows_admit_new_data_above_the_threshold_of_deletions() {
        for (free_kib, freed_kib, expected) in [
            (3968, 0, false),
            (3968, 30, false),
            (3968, 50, true),
            (3900, 1 << 20, true),
            (3828, 1 << 20, false),
        ] {
            let mut accounting = build_accounting(&[free_kib << 10; 5]);
            for report in &mut accounting.reports {
                report.freed_bytes = Some(freed_kib << 10);
                assert!(report.is_low());
            }
            let is_admitted = accounting
                .admit_charge(NewData, Charge::estimate(100, 1))
                .is_ok();
            assert_eq!(is_admitted, expected, "{free_kib} {freed_kib}");
            assert!(accounting.has_room(Deletion, Charge::estimate(100, 1)));
        }
    }

    #[test]
    fn new_data_leaves_the_space_of_a_cleanup_and_of_the_largest_deletion() {
        for reserved_mib in [40, 80, 128, 1024] {
            let mut report = DiskReport {
                free_bytes: reserved_mib << 20,
                reserved_bytes: reserved_mib << 20,
                deletion_reserved_bytes: reserved_mib << 19,
                state_bytes: 1 << 30,
                freed_bytes: Some(1 << 30),
                append_latency_ms: None,
            };
            let charges = [Limits::CURRENT.cleanup_batch_size, MAX_DELETED_KEY_COUNT]
                .map(|key_count| Charge::estimate(0, key_count));
            let expected = charges.map(|charge| report.has_room(Deletion, charge));
            while report.has_room(NewData, Charge::estimate(0, 1)) {
                report.free_bytes -= 4096;
            }
            let has_room = charges.map(|charge| report.has_room(Deletion, charge));
            assert_eq!(has_room, expected, "reserved_mib={reserved_mib}");
        }
    }

    fn build_full_report(size_mib: u64) -> DiskReport {
        let (reserved_bytes, deletion_reserved_bytes) = compute_thresholds(size_mib << 20, None);
        DiskReport {
            free_bytes: reserved_bytes - (2 << 20),
            reserved_bytes,
            deletion_reserved_bytes,
            state_bytes: (size_mib << 20) - reserved_bytes,
            freed_bytes: None,
            append_latency_ms: None,
        }
    }

    /// Returns whether a state that has filled `size_mib`, and then lost half of its rows, accepts
    /// an upload and a cleanup. The deletions have taken 2 MiB of the reserve.
    fn has_room_after_deletions(size_mib: u64) -> bool {
        let report = DiskReport {
            freed_bytes: Some(size_mib << 18),
            ..build_full_report(size_mib)
        };
        let cleanup_charge = Charge::estimate(0, Limits::CURRENT.cleanup_batch_size);
        report.has_room(NewData, Charge::estimate(100, 1))
            && report.has_room(Deletion, cleanup_charge)
    }

    #[test]
    fn deletions_end_the_refusals_on_file_systems_from_200_mib() {
        for size_mib in [200, 256, 512, 1024, 1536, 4096, 512 << 10] {
            assert!(has_room_after_deletions(size_mib), "size_mib={size_mib}");
        }
    }

    #[test]
    fn smallest_permitted_file_system_admits_the_largest_deletion_and_recovers() {
        let size_mib = coravel_catalog_raft::storage::MIN_FILE_SYSTEM_BYTES >> 20;
        let charge = Charge::estimate(0, MAX_DELETED_KEY_COUNT);
        assert!(build_full_report(size_mib).has_room(Deletion, charge));
        assert!(has_room_after_deletions(size_mib));
    }

    #[test]
    fn charges_count_until_a_measurement_reflects_them() {
        let mut accounting = build_accounting(&[4 << 20; 5]);
        let (charge, lifetime, start) = (
            Charge::estimate(20_000, 1000),
            CHECK_INTERVAL,
            Instant::now(),
        );
        accounting.admit_charge(Deletion, charge).unwrap();
        accounting.expire_charges(start, lifetime);
        assert_eq!(
            accounting.admit_charge(Deletion, charge),
            Err(Refusal::CatalogFull)
        );
        accounting.expire_charges(start + lifetime, lifetime);
        accounting.admit_charge(Deletion, charge).unwrap();
    }
}
