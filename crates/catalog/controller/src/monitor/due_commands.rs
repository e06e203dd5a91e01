//! Decides which internal commands are due.

use super::Monitor;
use super::coverage::Evidence;
use coravel_catalog_state::{
    InternalCommand, KEY_PERIOD_RETENTION, Limits, OwnerRelease, StateError, StateMachine,
    StateResult, TimeQueue, View,
};
use coravel_protocol::erasure::REMOVAL_RETENTION;
use coravel_types::{
    CommitIndex, FeatureLevel, FeatureRange, GatewayId, Identity, OperatorId, Slot,
};
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

const MAX_RELEASE_COUNT: usize = 4096;
/// A release wakes every node and delays the gateways' lookups, so a large cluster collects them.
const RELEASE_INTERVAL_PER_HUNDRED_NODES: Duration = Duration::from_millis(200);
/// Bounds the cleanup of one poll. At four polls a second it allows 16,384 rows a second.
pub(super) const MAX_CLEANUP_COMMAND_COUNT: usize = 8;
/// An expired lease's segments are kept for `grace_period`, but for at most this many times
/// `lease_timeout` once its gateway is revoked, or has an open lease and so can extend that time.
const LEASE_RETENTION_FACTOR: u32 = 4;
/// Up to three operators may collude, and raising the feature level is irreversible.
const MIN_LEVEL_REPORTER_COUNT: usize = 4;

impl Monitor {
    /// Returns the commands that the leader should propose. `unix_ms` is the catalog's time.
    pub fn poll_commands(
        &mut self,
        machine: &StateMachine,
        now: Instant,
        unix_ms: u64,
    ) -> Result<Vec<InternalCommand>, StateError> {
        let view = self.refresh_observations(machine, now);
        self.remove_obsolete_findings(&view)?;
        self.load_maintenance(&view)?;
        // First, because a release changes the map on which it was planned.
        let mut commands = Vec::from_iter(self.plan_placement(&view, now));
        if view.state.header.limits != Limits::CURRENT {
            commands.push(InternalCommand::SetLimits(Limits::CURRENT));
        }
        commands.extend(self.find_expired_leases(&view, now, unix_ms)?);
        commands.extend(self.build_findings_update(machine)?);
        if now >= self.next_release_time
            && let Some(releases) = self.find_releases(&view)?
        {
            commands.push(releases);
            self.next_release_time =
                now + RELEASE_INTERVAL_PER_HUNDRED_NODES * (self.nodes.len() / 100) as u32;
        }
        commands.extend(self.find_finished_rebuilds(&view)?);
        commands.extend(self.find_expired_maintenance(&view, unix_ms));
        commands.extend(self.find_cleanup(&view, unix_ms)?);
        let lost_level = self.find_lost_feature_level(&view)?;
        commands.extend(lost_level.map(InternalCommand::RaiseFeatureLevel));
        Ok(commands)
    }

    /// Returns the level of a finalization that the catalog has lost, if it is supported.
    fn find_lost_feature_level(&self, view: &View) -> StateResult<Option<FeatureLevel>> {
        let mut operator_levels = BTreeMap::<_, FeatureLevel>::new();
        for (id, node) in &self.nodes {
            if let Some(report) = &node.report {
                let level = operator_levels.entry(id.operator).or_default();
                *level = report.max_feature_level.max(*level);
            }
        }
        let mut levels = Vec::from_iter(operator_levels.into_values());
        levels.sort_unstable();
        match levels.into_iter().nth_back(MIN_LEVEL_REPORTER_COUNT - 1) {
            Some(level) if level > view.state.map.membership.feature_level => {
                Ok(self.is_level_supported(view, level)?.then_some(level))
            }
            _ => Ok(None),
        }
    }

    /// Returns whether a majority of the replicas and all running nodes and gateways support `level`.
    /// The restored record of a process that is down may precede its upgrade.
    fn is_level_supported(&self, view: &View, level: FeatureLevel) -> StateResult<bool> {
        let leases = view.list_open_leases()?;
        let mut replica_count = 0;
        for (identity, record) in view.list_processes()? {
            let has_support =
                record.is_some_and(|record| record.software.feature_levels.contains_level(level));
            let needs_support = match identity {
                Identity::Node(node) => self
                    .nodes
                    .get(&node)
                    .is_some_and(|observation| observation.is_up()),
                Identity::Gateway(gateway) => {
                    leases.iter().any(|open| open.lease.gateway == gateway)
                }
                Identity::Catalog(_) => {
                    replica_count += usize::from(has_support);
                    false
                }
                Identity::Admin => false,
            };
            if needs_support && !has_support {
                return Ok(false);
            }
        }
        let host_count = view.state.map.membership.catalog_addresses.len();
        Ok(FeatureRange::SERVED.contains_level(level)
            && host_count - replica_count <= host_count.saturating_sub(1) / 2)
    }

    /// A finding ends when its segment is superseded or its node loses the group.
    fn remove_obsolete_findings(&mut self, view: &View) -> StateResult<()> {
        for node in self.nodes.values_mut() {
            for segment in node.findings.clone() {
                if node.find_group(segment.group).is_none()
                    || view.find_live_segment(segment)?.is_none()
                {
                    node.findings.remove(&segment);
                }
            }
        }
        Ok(())
    }

    /// Times each lease on this leader's monotonic clock, so a new leader grants a full timeout.
    fn find_expired_leases(
        &mut self,
        view: &View,
        now: Instant,
        unix_ms: u64,
    ) -> StateResult<Option<InternalCommand>> {
        let mut renewals = BTreeMap::new();
        let mut expired_leases = Vec::new();
        let mut check_lease = |id, renewed_at, timeout| {
            let seen_at = match self.lease_renewals.get(&id) {
                Some(&(index, last_timeout, seen_at))
                    if (index, last_timeout) == (renewed_at, timeout) =>
                {
                    seen_at
                }
                _ => now,
            };
            renewals.insert(id, (renewed_at, timeout, seen_at));
            if now.saturating_duration_since(seen_at) >= timeout {
                expired_leases.push((id, renewed_at));
            }
        };
        let timeout = self.config.lease_timeout;
        let mut running_gateways = BTreeSet::new();
        for open in view.list_open_leases()? {
            running_gateways.insert(open.lease.gateway);
            check_lease(open.lease.id, open.renewed_at, timeout);
        }
        let grace_period = self.config.grace_period;
        let mut overdue_leases = Vec::new();
        for unclosed in view.list_unclosed_leases()? {
            let (id, gateway) = (unclosed.lease.id, unclosed.lease.gateway);
            let Some(expired_at) = unclosed.expired_at else {
                continue;
            };
            // An open lease is no report: a command-line tool has the gateway's identity, not its record.
            if unclosed.unconfirmed_election.is_some()
                && unclosed.opened_at >= view.state.header.incarnation_started_at
                && (unclosed.is_unconfirmable || !self.checked_gateways.contains(&gateway))
            {
                continue;
            }
            let age_ms = unclosed
                .expired_unix_ms
                .map(|time| unix_ms.saturating_sub(time));
            if running_gateways.contains(&gateway)
                || view.state.map.is_revoked(Identity::Gateway(gateway))
            {
                let retention = timeout.saturating_mul(LEASE_RETENTION_FACTOR);
                check_lease(id, expired_at, retention.min(grace_period));
            } else if age_ms.is_some_and(|age_ms| Duration::from_millis(age_ms) >= grace_period) {
                // Elections restart the timer, and may be more frequent than `grace_period`.
                overdue_leases.push((id, expired_at));
            } else {
                check_lease(id, expired_at, grace_period);
            }
        }
        expired_leases.extend(overdue_leases);
        self.lease_renewals = renewals;
        expired_leases.truncate(view.state.header.limits.cleanup_batch_size);
        Ok((!expired_leases.is_empty()).then_some(InternalCommand::ExpireLeases(expired_leases)))
    }

    /// I9. An owner with an unresolved audit finding releases nobody.
    fn find_releases(&self, view: &View) -> StateResult<Option<InternalCommand>> {
        let map = &view.state.map;
        let candidates = map.previous_owners.keys().filter_map(|&(group, slot)| {
            let owner = map.get_owner(group, slot)?;
            let node = self
                .nodes
                .get(&owner)
                .filter(|node| node.findings.is_empty())?;
            let owned = node
                .find_group(group)
                .filter(|owned| owned.watermark.is_some())?;
            let release = OwnerRelease {
                group,
                owner,
                epoch: owned.epoch,
                disk_incarnation: node.report.as_ref()?.disk_incarnation,
            };
            let is_complete = owned.is_complete_through(owned.epoch, &view.state);
            Some((release, slot, is_complete))
        });
        let mut releases = Vec::new();
        for (release, slot, is_complete) in candidates {
            if is_complete || self.has_exhausted_previous_owners(view, &release, slot)? {
                releases.push(release);
            }
            if releases.len() == MAX_RELEASE_COUNT {
                break;
            }
        }
        Ok((!releases.is_empty()).then_some(InternalCommand::ReleasePreviousOwners(releases)))
    }

    /// Returns whether an incomplete owner lacks only segments that no node can give it. A restored
    /// catalog lists such segments if its lost history has collected them.
    fn has_exhausted_previous_owners(
        &self,
        view: &View,
        release: &OwnerRelease,
        slot: Slot,
    ) -> StateResult<bool> {
        let OwnerRelease { group, epoch, .. } = *release;
        // The coverage omits a node that is down, which may have any segment.
        let reports_gaps = |id| {
            let node = self.nodes.get(id).filter(|node| node.has_working_disk());
            node.and_then(|node| node.find_record(group))
                .is_some_and(|record| record.has_gaps())
        };
        let previous_owners = view.state.map.get_previous_owners(group, slot);
        if !previous_owners
            .iter()
            .chain([&release.owner])
            .all(reports_gaps)
        {
            return Ok(false);
        }
        self.build_group_coverage(view, group)
            .lacks_only_lost_segments(view, slot, epoch, |evidence| {
                evidence.is_lost_without_copy(slot)
            })
    }

    fn find_finished_rebuilds(&self, view: &View) -> StateResult<Vec<InternalCommand>> {
        let (membership, mut commands) = (&view.state.map.membership, Vec::new());
        let operators = view.state.header.rebuilding_operators;
        for (slot, operator) in Slot::ALL.into_iter().zip(operators) {
            if let Some(operator) = operator
                && let Some(record) = membership.operators.get(&operator)
                && let granted_at = record.granted_at
                && (self.has_finished_rebuild(operator, granted_at, view)
                    || self.has_exhausted_rebuild(view, operator, slot, granted_at)?)
            {
                commands.push(InternalCommand::FinishRebuild {
                    operator,
                    granted_at,
                });
            }
        }
        Ok(commands)
    }

    /// Returns whether `operator` lacks only segments that no node's return would make recoverable.
    fn has_exhausted_rebuild(
        &self,
        view: &View,
        operator: OperatorId,
        slot: Slot,
        granted_at: CommitIndex,
    ) -> StateResult<bool> {
        let mut incomplete_groups = Vec::new();
        for (_, node) in self.list_operator_nodes(operator) {
            if !node.findings.is_empty() {
                return Ok(false);
            }
            for owned in &node.groups {
                if !owned.is_complete_through(granted_at, &view.state) {
                    if owned.listed_through.is_none() {
                        return Ok(false);
                    }
                    incomplete_groups.push(owned.group);
                }
            }
        }
        let unreported_slots = self.list_unreported_slots(view);
        let is_lost = |evidence: Evidence| {
            evidence.is_lost_without_copy(slot) && evidence.is_permanently_lost(unreported_slots)
        };
        for group in incomplete_groups {
            let coverage = self.build_group_coverage(view, group);
            if !coverage.lacks_only_lost_segments(view, slot, granted_at, is_lost)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Records that `gateway` has no rollback left to report: the catalog has each of its
    /// acknowledged mutations, or its `InternalCommand::RecordRollback`.
    pub fn handle_position_check(
        &mut self,
        machine: &StateMachine,
        gateway: GatewayId,
    ) -> Result<(), StateError> {
        // The processes' records bound the set.
        if machine
            .get_view()
            .has_process_record(Identity::Gateway(gateway))?
        {
            self.checked_gateways.insert(gateway);
        }
        Ok(())
    }

    fn build_grace_command(
        &self,
        view: &View,
        through_unix_ms: u64,
    ) -> StateResult<InternalCommand> {
        let mut gateways = view.list_gateways()?;
        gateways.retain(|gateway| !self.checked_gateways.contains(gateway));
        if gateways.is_empty() {
            return Ok(InternalCommand::EndGracePeriods { through_unix_ms });
        }
        gateways.dedup_by_key(|gateway| gateway.hospital);
        Ok(InternalCommand::EndConfirmedGracePeriods {
            through_unix_ms,
            unconfirmed_hospitals: gateways.iter().map(|gateway| gateway.hospital).collect(),
        })
    }

    fn find_cleanup(&self, view: &View, unix_ms: u64) -> StateResult<Vec<InternalCommand>> {
        let subtract_age = |age: Duration| unix_ms.checked_sub(age.as_millis().try_into().ok()?);
        let batch_size = view.state.header.limits.cleanup_batch_size;
        let max_count = MAX_CLEANUP_COMMAND_COUNT * batch_size;
        let mut commands = Vec::new();
        let mut add_commands = |command: InternalCommand, row_count: usize| {
            commands.extend(std::iter::repeat_n(command, row_count.div_ceil(batch_size)));
        };
        if view.is_counting_usage() {
            add_commands(InternalCommand::CountUsage, max_count);
        }
        add_commands(
            InternalCommand::SupersedeQueuedSegments,
            view.count_queued_segments(max_count)?,
        );
        if let Some(through_unix_ms) = subtract_age(self.config.grace_period) {
            let entry_count =
                view.count_due_entries(TimeQueue::GracePeriods, through_unix_ms, max_count)?;
            if entry_count > 0 {
                let command = self.build_grace_command(view, through_unix_ms)?;
                add_commands(command, entry_count);
            }
        }
        let removal_expiry =
            subtract_age(self.config.grace_period.saturating_add(REMOVAL_RETENTION));
        if let Some(through_unix_ms) = removal_expiry {
            let entry_count =
                view.count_due_entries(TimeQueue::Removals, through_unix_ms, max_count)?;
            let unlisted_time = view.find_last_unlisted_time()?;
            let is_mark_due = unlisted_time.is_some_and(|time| time <= through_unix_ms);
            let row_count = entry_count.max(is_mark_due.into());
            add_commands(InternalCommand::TrimRemovals { through_unix_ms }, row_count);
        }
        let through_unix_ms = removal_expiry.unwrap_or(0);
        if view.count_due_entries(TimeQueue::Erasures, through_unix_ms, 1)? > 0 {
            add_commands(
                InternalCommand::ContinueErasures { through_unix_ms },
                max_count,
            );
        }
        if let Some(through_unix_ms) = subtract_age(self.config.upload_timeout) {
            let entry_count = view.count_due_entries(TimeQueue::Uploads, through_unix_ms, 1)?;
            add_commands(
                InternalCommand::AbortUploads { through_unix_ms },
                entry_count,
            );
        }
        if let Some(through_unix_ms) = subtract_age(KEY_PERIOD_RETENTION) {
            let entry_count =
                view.count_due_entries(TimeQueue::KeyPeriods, through_unix_ms, max_count)?;
            add_commands(
                InternalCommand::TrimKeyPeriods { through_unix_ms },
                entry_count,
            );
        }
        if let Some(through_unix_ms) = subtract_age(self.config.tombstone_retention) {
            let row_count = view.count_trimmable_rows(through_unix_ms, max_count)?;
            add_commands(InternalCommand::Trim { through_unix_ms }, row_count);
        }
        Ok(commands)
    }
}
