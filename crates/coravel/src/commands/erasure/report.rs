//! The output of `coravel object erase`.

use super::deletion::{DeletionCounts, count_deletions};
use crate::terminal::format_bytes;
use crate::timestamp::format_unix_seconds;
use coravel_client::{
    ErasureReceipt, ErasureSelection, Inventory, KeyFilter, LockedVersion, Outstanding,
};
use coravel_protocol::erasure::{ErasureRequest, ErasureState};
use serde::Serialize;
use std::collections::BTreeSet;
use std::fmt::{self, Display};

/// What no receipt covers. docs/operations/erasure.md has the details.
pub const NOT_COVERED: &[&str] = &[
    "The catalog keeps the keys for 2 days after the grace period, and for 30 days in a bucket with versioning.",
    "The catalog's log, backups and archives keep the keys, sizes, dates and sealed metadata, but no content.",
    "The gateways' audit logs keep the keys.",
    "Other gateways remove the content from their caches by themselves while they run, and are not asked.",
    "Copies under other keys stay. An upload that never committed is listed only if the catalog may have lost its commit; any other is removed by itself.",
    "After a catalog restore, a lost write stays if too few nodes have it to decode it.",
    "A node cannot overwrite snapshots, replaced disks, or old blocks of an SSD or a copy-on-write file system.",
];

#[derive(Serialize)]
pub struct ImmediateRequest {
    id: String,
    state: ErasureState,
    segment_count: u64,
    size_bytes: u64,
}

impl From<ErasureRequest> for ImmediateRequest {
    fn from(request: ErasureRequest) -> Self {
        Self {
            id: request.id.to_string(),
            state: request.state,
            segment_count: request.segment_count,
            size_bytes: request.size_bytes,
        }
    }
}

#[derive(Serialize)]
pub struct ReceiptReport<'a> {
    #[serde(flatten)]
    pub selection: &'a ErasureSelection,
    /// When the inventory started. Data that was written later is not covered.
    pub time: String,
    pub is_complete: bool,
    /// By this run.
    pub deleted: DeletionCounts,
    /// The keys or the prefix of which the catalog had no record.
    pub unmatched: Vec<String>,
    pub immediate_request: Option<ImmediateRequest>,
    #[serde(flatten)]
    pub receipt: ErasureReceipt,
    pub not_covered: &'static [&'static str],
}

#[derive(Serialize)]
struct PlannedKey<'a> {
    key: &'a str,
    version_count: usize,
    upload_count: usize,
    size_bytes: u64,
    removed_segment_count: usize,
    locks: &'a [LockedVersion],
}

#[derive(Serialize)]
pub struct PlanReport<'a> {
    bucket: &'a str,
    keys: Vec<PlannedKey<'a>>,
    #[serde(flatten)]
    counts: DeletionCounts,
    unmatched: Vec<String>,
}

pub fn list_unmatched(filter: &KeyFilter, known_keys: &BTreeSet<String>) -> Vec<String> {
    match filter {
        KeyFilter::Prefix(prefix) => Vec::from_iter(known_keys.is_empty().then(|| prefix.clone())),
        KeyFilter::Keys(keys) => keys.difference(known_keys).cloned().collect(),
    }
}

impl<'a> PlanReport<'a> {
    pub fn new(bucket: &'a str, inventory: &'a Inventory, unmatched: Vec<String>) -> Self {
        let keys = inventory.keys.iter().map(|(key, contents)| PlannedKey {
            key,
            version_count: contents.versions.len(),
            upload_count: contents.uploads.len(),
            size_bytes: contents.size_bytes,
            removed_segment_count: contents.removed_segments.len(),
            locks: &contents.locks,
        });
        Self {
            bucket,
            keys: keys.collect(),
            counts: count_deletions(inventory),
            unmatched,
        }
    }
}

fn describe_locks(key: &str, locks: &[LockedVersion]) -> String {
    let describe_lock = |lock: &LockedVersion| {
        let retention = lock.retention.map(|(mode, until_unix_ms)| {
            format!(
                "{mode} retention until {}",
                format_unix_seconds(until_unix_ms.div_ceil(1000))
            )
        });
        let hold = lock.has_legal_hold.then(|| "legal hold".to_owned());
        let causes = Vec::from_iter(retention.into_iter().chain(hold));
        format!(
            "version {} has a {}",
            lock.version_id,
            causes.join(" and a ")
        )
    };
    format!(
        "{key:?} is locked: {}",
        Vec::from_iter(locks.iter().map(describe_lock)).join("; ")
    )
}

fn describe_outstanding(item: &Outstanding) -> String {
    match item {
        Outstanding::Locked { key, versions } => describe_locks(key, versions),
        Outstanding::Present {
            key,
            version_count,
            upload_count,
        } => {
            format!("{key:?} has {version_count} versions and {upload_count} uploads")
        }
        Outstanding::GracePeriod { segment_count } => {
            format!("{segment_count} segments are in their grace period, and can be salvaged")
        }
        Outstanding::KeptForSalvage { segment_count } => format!(
            "{segment_count} segments whose commits the catalog may have lost, in a restore, a rollback or an \
             election beside a stopped gateway, are kept for salvage; only --immediate erases them"
        ),
        Outstanding::UnknownLock { segment_count } => format!(
            "{segment_count} segments whose commits the catalog may have lost are not erased: the bucket \
             has or may have had Object Lock, so they may have a retention or a legal hold"
        ),
        Outstanding::DeletedBeforeUpgrade => {
            "data that was deleted before `coravel upgrade finalize` is in \
             its grace period, and may belong to these keys"
                .to_owned()
        }
        Outstanding::UnconfirmedNode { node, reason } => {
            format!(
                "node {} has not confirmed: {}",
                node.escape_debug(),
                reason.escape_debug()
            )
        }
        Outstanding::LeaseBeforeRollback => {
            "a gateway has an upload lease from before an election or a rollback of the \
             catalog, so the writes that it may have lost cannot be listed yet"
                .to_owned()
        }
        Outstanding::UnidentifiedWrites { segment_count } => format!(
            "the keys of {segment_count} segments that the catalog has lost cannot be read: check the \
             keyring and the nodes"
        ),
        Outstanding::UnmatchedName { reason } => reason.clone(),
        Outstanding::UnconfirmedCache { reason } => {
            format!("this gateway has not purged its cache, and must run on this host: {reason}")
        }
    }
}

fn write_unmatched(formatter: &mut fmt::Formatter<'_>, unmatched: &[String]) -> fmt::Result {
    unmatched
        .iter()
        .try_for_each(|key| writeln!(formatter, "The catalog has no record of {key:?}."))
}

impl Display for PlanReport<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for entry in &self.keys {
            if !entry.locks.is_empty() {
                writeln!(
                    formatter,
                    "keep: {}",
                    describe_locks(entry.key, entry.locks)
                )?;
                continue;
            }
            writeln!(
                formatter,
                "erase {:?}: {} versions of {}, {} uploads, {} segments of earlier deletions",
                entry.key,
                entry.version_count,
                format_bytes(entry.size_bytes),
                entry.upload_count,
                entry.removed_segment_count
            )?;
        }
        write_unmatched(formatter, &self.unmatched)?;
        let DeletionCounts {
            version_count,
            upload_count,
        } = self.counts;
        write!(
            formatter,
            "Dry run: {version_count} versions and {upload_count} uploads would be deleted."
        )
    }
}

impl Display for ReceiptReport<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (receipt, bucket, time) = (&self.receipt, &self.selection.bucket, &self.time);
        writeln!(formatter, "Erasure receipt of {time}, bucket {bucket:?}")?;
        match &self.selection.filter {
            KeyFilter::Prefix(prefix) => writeln!(formatter, "  prefix {prefix:?}")?,
            KeyFilter::Keys(keys) => keys
                .iter()
                .try_for_each(|key| writeln!(formatter, "  key {key:?}"))?,
        }
        write_unmatched(formatter, &self.unmatched)?;
        let DeletionCounts {
            version_count,
            upload_count,
        } = self.deleted;
        writeln!(
            formatter,
            "This run deleted {version_count} versions and {upload_count} uploads."
        )?;
        let (erased_count, segment_count) = (receipt.erased_segment_count, receipt.segment_count);
        writeln!(
            formatter,
            "Listed segments: {segment_count}. Confirmed as erased by every node: {erased_count}."
        )?;
        let format_nodes = |nodes: &[String]| nodes.join(", ").escape_debug().to_string();
        if !receipt.confirmed_nodes.is_empty() {
            writeln!(
                formatter,
                "Confirmed by: {}",
                format_nodes(&receipt.confirmed_nodes)
            )?;
        }
        writeln!(formatter, "Not covered:")?;
        if !receipt.revoked_nodes.is_empty() {
            writeln!(
                formatter,
                "  The disks of revoked nodes cannot be asked: {}.",
                format_nodes(&receipt.revoked_nodes)
            )?;
        }
        self.not_covered
            .iter()
            .try_for_each(|text| writeln!(formatter, "  {text}"))?;
        if let Some(request) = self
            .immediate_request
            .as_ref()
            .filter(|request| request.state != ErasureState::Approved)
        {
            writeln!(
                formatter,
                "To end the grace period of {} segments ({}), the Trust runs: coravel hospital erasure approve {}",
                request.segment_count,
                format_bytes(request.size_bytes),
                request.id
            )?;
        }
        if self.is_complete {
            return formatter
                .write_str("COMPLETE: no node that can be asked stores content of these keys.");
        }
        formatter.write_str("NOT COMPLETE. Outstanding:")?;
        receipt
            .outstanding
            .iter()
            .try_for_each(|item| write!(formatter, "\n  {}", describe_outstanding(item)))
    }
}
