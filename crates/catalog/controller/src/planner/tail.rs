//! Shortens the tail of a rebuild: moves groups from targets that would finish late to faster
//! nodes of their operator.
//!
//! A target restores its groups in rotation, so a moved group is partly restored, and its new owner
//! starts again. That costs little: large moves are early, and late ones have many recipients.

use coravel_protocol::status::RepairProgress;
use coravel_types::{ClusterMap, GroupId, NodeId, Slot};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// Rates before this time reflect new connections more than the nodes.
const FIRST_PLAN_DELAY: Duration = Duration::from_mins(1);
/// A plan needs samples of this share of the remaining time. Otherwise it would follow their noise.
const SAMPLING_TIME_RATIO: f64 = 0.1;
const MIN_PLAN_INTERVAL: Duration = Duration::from_secs(3);
/// While samples are missing, the remaining time is estimated at least this often.
const MAX_ESTIMATE_INTERVAL: Duration = Duration::from_mins(1);
/// A target is late if it needs this multiple of the operator's remaining time, plus the margin.
const LATE_TIME_RATIO: f64 = 1.1;
/// The last batches of a rebuild are slow because of their helpers, so moving them gains nothing.
const LATE_MARGIN_SECONDS: f64 = 30.0;
/// A target with less work than this is not saturated, so its rate understates its capacity.
const MIN_BACKLOG_SECONDS: u64 = 2;
/// With the replaced operator's node, this permits two moves. It bounds what false reports, or a
/// group whose helpers are at fault, can cost.
const MAX_PREVIOUS_OWNER_COUNT: usize = 3;

/// A working node of the operator that is being rebuilt.
#[derive(Clone, Debug)]
pub struct RebuildTarget {
    pub node: NodeId,
    pub pending_bytes: u64,
    /// The size of the further groups that the node can store.
    pub spare_bytes: u64,
    /// The incomplete groups that may move, with their whole sizes, least restored first.
    pub movable_groups: Vec<(GroupId, u64)>,
}

#[derive(Clone, Copy, Default)]
struct RateSamples {
    sum: f64,
    count: u32,
    /// The mean of the last interval that had samples.
    bytes_per_second: f64,
}

/// The state of one operator's rebuild.
pub struct TailPlanner {
    slot: Slot,
    allow_shared_hosts: bool,
    rates: BTreeMap<NodeId, RateSamples>,
    sampled_since: Instant,
    next_plan_at: Instant,
    has_moved_groups: bool,
}

struct Estimate {
    target: RebuildTarget,
    bytes_per_second: f64,
    /// The share of each movable group that has yet to be restored.
    pending_ratio: f64,
}

impl Estimate {
    fn get_seconds(&self, added_bytes: u64) -> f64 {
        (self.target.pending_bytes as f64 + added_bytes as f64) / self.bytes_per_second
    }
}

impl TailPlanner {
    pub fn new(slot: Slot, allow_shared_hosts: bool, now: Instant) -> Self {
        Self {
            slot,
            allow_shared_hosts,
            rates: BTreeMap::new(),
            sampled_since: now,
            next_plan_at: now + FIRST_PLAN_DELAY,
            has_moved_groups: false,
        }
    }

    pub fn has_moved_groups(&self) -> bool {
        self.has_moved_groups
    }

    /// Expected at regular intervals for each target.
    pub fn record_progress(&mut self, node: NodeId, progress: &RepairProgress) {
        if progress.pending_bytes / MIN_BACKLOG_SECONDS > progress.bytes_per_second {
            let samples = self.rates.entry(node).or_default();
            samples.sum += progress.bytes_per_second as f64;
            samples.count += 1;
            samples.bytes_per_second = samples.sum / f64::from(samples.count);
        }
    }

    pub fn is_plan_due(&self, now: Instant) -> bool {
        now >= self.next_plan_at
    }

    /// Returns the groups to move, each with its new owner.
    pub fn plan_moves(
        &mut self,
        map: &ClusterMap,
        targets: Vec<RebuildTarget>,
        now: Instant,
    ) -> Vec<(GroupId, NodeId)> {
        let mut estimates = self.build_estimates(targets);
        let pending_bytes: f64 = estimates
            .iter()
            .map(|entry| entry.target.pending_bytes as f64)
            .sum();
        let total_rate: f64 = estimates.iter().map(|entry| entry.bytes_per_second).sum();
        let remaining_seconds = pending_bytes / total_rate.max(1.0);
        let required_seconds = remaining_seconds * SAMPLING_TIME_RATIO;
        let missing_seconds = required_seconds - (now - self.sampled_since).as_secs_f64();
        let delay_seconds = missing_seconds.clamp(0.0, MAX_ESTIMATE_INTERVAL.as_secs_f64());
        if missing_seconds > 0.0 {
            self.next_plan_at = now + Duration::from_secs_f64(delay_seconds);
            return Vec::new();
        }
        (self.sampled_since, self.next_plan_at) = (now, now + MIN_PLAN_INTERVAL);
        for samples in self.rates.values_mut() {
            (samples.sum, samples.count) = (0.0, 0);
        }
        let late_seconds = remaining_seconds * LATE_TIME_RATIO + LATE_MARGIN_SECONDS;
        let mut moves = Vec::new();
        while let Some(donor) = find_latest_donor(&estimates, late_seconds) {
            let (group, size) = estimates[donor].target.movable_groups.remove(0);
            let max_seconds = estimates[donor].get_seconds(0) - LATE_MARGIN_SECONDS;
            let Some(recipient) = self.find_recipient(map, &estimates, (group, size), max_seconds)
            else {
                continue;
            };
            let relief_bytes = (size as f64 * estimates[donor].pending_ratio) as u64;
            let donor = &mut estimates[donor].target;
            donor.pending_bytes = donor.pending_bytes.saturating_sub(relief_bytes);
            let recipient = &mut estimates[recipient].target;
            recipient.pending_bytes = recipient.pending_bytes.saturating_add(size);
            recipient.spare_bytes -= size;
            moves.push((group, recipient.node));
        }
        self.has_moved_groups |= !moves.is_empty();
        moves
    }

    /// A node without samples has the median rate. Returns nothing while that rate is 0.
    fn build_estimates(&self, targets: Vec<RebuildTarget>) -> Vec<Estimate> {
        let get_rate =
            |target: &RebuildTarget| Some(self.rates.get(&target.node)?.bytes_per_second);
        let mut rates: Vec<_> = targets.iter().filter_map(get_rate).collect();
        rates.sort_by(f64::total_cmp);
        let Some(&median_rate) = rates.get(rates.len() / 2).filter(|&&rate| rate > 0.0) else {
            return Vec::new();
        };
        let build_estimate = |target: RebuildTarget| {
            let whole_bytes: f64 = target
                .movable_groups
                .iter()
                .map(|entry| entry.1 as f64)
                .sum();
            Estimate {
                bytes_per_second: get_rate(&target).unwrap_or(median_rate).max(1.0),
                pending_ratio: (target.pending_bytes as f64 / whole_bytes.max(1.0)).min(1.0),
                target,
            }
        };
        targets.into_iter().map(build_estimate).collect()
    }

    /// Returns the target that would finish first with the group, if that is before `max_seconds`.
    fn find_recipient(
        &self,
        map: &ClusterMap,
        estimates: &[Estimate],
        (group, size): (GroupId, u64),
        max_seconds: f64,
    ) -> Option<usize> {
        if map.get_previous_owners(group, self.slot).len() >= MAX_PREVIOUS_OWNER_COUNT {
            return None;
        }
        let mut candidates: Vec<_> = estimates
            .iter()
            .enumerate()
            .filter(|(_, entry)| {
                entry.target.spare_bytes >= size && entry.get_seconds(size) < max_seconds
            })
            .map(|(index, entry)| (entry.get_seconds(size), index))
            .collect();
        candidates.sort_by(|left, right| left.0.total_cmp(&right.0));
        candidates.into_iter().map(|entry| entry.1).find(|&index| {
            let node = estimates[index].target.node;
            let find_conflict = || {
                map.find_other_slot_on_host(group, self.slot, &map.nodes[&node].registration.host)
            };
            map.list_sources(group, self.slot)
                .all(|entry| entry != node)
                && (self.allow_shared_hosts || find_conflict().is_none())
        })
    }
}

fn find_latest_donor(estimates: &[Estimate], late_seconds: f64) -> Option<usize> {
    let donors = estimates.iter().enumerate().filter(|(_, entry)| {
        !entry.target.movable_groups.is_empty() && entry.get_seconds(0) > late_seconds
    });
    let latest =
        donors.max_by(|left, right| left.1.get_seconds(0).total_cmp(&right.1.get_seconds(0)));
    latest.map(|(index, _)| index)
}
