//! Applies commands inside one write transaction.
//!
//! A refusal does not roll the transaction back, so every handler finishes its checks before its
//! first write.

mod buckets;
mod cleanup;
mod cluster;
mod deletions;
mod epoch;
mod erasure;
mod events;
mod index_order;
mod inherited_dates;
mod key_periods;
mod leases;
mod lifecycle;
mod locks;
mod lost_locks;
mod map_change;
mod names;
mod objects;
mod order;
mod processes;
mod removals;
mod rules;
mod segments;
mod signed_dates;
pub(crate) mod structure;
mod uploads;
mod usage;
mod version_dates;
mod versions;

pub use key_periods::KEY_PERIOD_RETENTION;
pub use version_dates::MAX_CLOCK_SKEW_MS;

use crate::error::{RequestResult, StateResult, extract_outcome};
use crate::format1::cluster::{find_replay_time, replay_command};
use crate::format1::{Format1Command, Upgrade};
use crate::keys::Key;
use crate::log_command::{InternalCommand, LogCommand};
use crate::meta_rows::{HEADER_ROW, TIME_ROW};
use crate::query::repair_ages::starts_commit_interval;
use crate::records::{LeaseNumber, MutationRecord};
use crate::row_ranges::RowChange;
use crate::state_hash::StateHash;
use crate::tables::{FINDINGS, GROUP_SUMMARIES, WriteTables};
use crate::validation::{build_denial, check_not_revoked, require_gateway};
use crate::view::CachedState;
use coravel_protocol::catalog::CommandOutcome;
use coravel_protocol::command::{Command, Mutation, MutationSignature, Operation};
use coravel_types::{CommitIndex, FeatureLevel, GatewayId, GroupId, HospitalId, Identity, LeaseId};
use objects::ObjectWrite;
use order::RequestOrder;
use rules::ApplyRules;
use std::collections::BTreeSet;

pub(crate) struct ApplyTransaction {
    tables: WriteTables,
    state: CachedState,
    /// Groups whose summaries `finish_command` must write.
    changed_groups: BTreeSet<GroupId>,
    /// The catalog's time at the current command. It never decreases.
    unix_ms: u64,
    /// The segments of objects and aborted uploads that the current command has superseded.
    superseded_count: usize,
    /// The rows that the current command has added to `REMOVALS`.
    removal_count: u32,
    /// What `finish_command` must add to the hospitals' usage.
    usage_changes: usage::UsageChanges,
    /// The charges of the delete markers that the current mutation has added, less those removed.
    marker_bytes_change: i64,
}

/// A mutation whose lease is open and belongs to its caller.
struct Request {
    hospital: HospitalId,
    lease: LeaseId,
    lease_number: LeaseNumber,
    start: CommitIndex,
    order: RequestOrder,
    /// `None` below feature level 5.
    signature: Option<MutationSignature>,
    /// The leader's date clock or wall clock, or the catalog's time below feature level 5.
    proposed_unix_ms: u64,
}

impl ApplyTransaction {
    pub fn new(tables: WriteTables, state: CachedState) -> Self {
        Self {
            tables,
            state,
            changed_groups: BTreeSet::new(),
            unix_ms: 0,
            superseded_count: 0,
            removal_count: 0,
            usage_changes: Default::default(),
            marker_bytes_change: 0,
        }
    }

    pub fn apply_command(&mut self, command: &LogCommand) -> StateResult<CommandOutcome> {
        extract_outcome(match command {
            LogCommand::Client {
                caller,
                command,
                unix_ms,
            } => {
                self.start_command(*unix_ms)?;
                self.apply_client_command(*caller, command)
            }
            LogCommand::Internal { command, unix_ms } => {
                self.start_command(*unix_ms)?;
                self.apply_internal_command(command)
            }
            LogCommand::Format1(command) => return self.apply_format1_command(command),
        })
    }

    /// Must have exactly the effect that `command` had in format version 1.
    fn apply_format1_command(&mut self, command: &Format1Command) -> StateResult<CommandOutcome> {
        let command = *command.0.clone();
        let Some(unix_ms) = find_replay_time(&command) else {
            return self.apply_command(&command.upgrade());
        };
        self.start_command(unix_ms)?;
        match replay_command(&self.state, command) {
            Ok((map, header)) => {
                self.state.header = header;
                self.replace_map(map).map(Ok)
            }
            Err(refusal) => Ok(Err(refusal)),
        }
    }

    /// Advances the commit index and the catalog's time.
    fn start_command(&mut self, unix_ms: u64) -> StateResult<()> {
        self.state.header.index.0 += 1;
        let previous_unix_ms = self.state.unix_ms.unwrap_or(0);
        self.unix_ms = previous_unix_ms.max(unix_ms);
        self.state.unix_ms = Some(self.unix_ms);
        self.superseded_count = 0;
        self.removal_count = 0;
        if starts_commit_interval(previous_unix_ms, self.unix_ms)
            && self.get_rules().samples_commit_times
        {
            self.tables
                .add_commit_time(self.get_index(), self.unix_ms)?;
        }
        Ok(())
    }

    /// Writes the rows that mirror `state`, and returns the state hash after the command.
    pub fn finish_command(&mut self) -> StateResult<StateHash> {
        self.store_usage_changes()?;
        let Self { tables, state, .. } = self;
        while let Some(group) = self.changed_groups.pop_first() {
            let summary = state.groups.get(group);
            tables.insert(GROUP_SUMMARIES, &Key::from_integer(group.0), &summary)?;
        }
        tables.insert(
            HEADER_ROW.0,
            &Key::from_integer(HEADER_ROW.1),
            &state.header,
        )?;
        tables.insert(TIME_ROW.0, &Key::from_integer(TIME_ROW.1), &self.unix_ms)?;
        Ok(tables.hashes.state_hash)
    }

    /// Returns the writes since the last call, if `RunningHashes::changes` collects them.
    pub fn take_changes(&mut self) -> Option<Vec<RowChange>> {
        self.tables.hashes.changes.as_mut().map(std::mem::take)
    }

    pub fn finish_batch(self) -> (WriteTables, CachedState) {
        (self.tables, self.state)
    }

    /// Returns the index of the command that is being applied.
    fn get_index(&self) -> CommitIndex {
        self.state.header.index
    }

    fn get_rules(&self) -> ApplyRules {
        ApplyRules::from_level(self.state.map.membership.feature_level)
    }

    fn apply_client_command(&mut self, caller: Identity, command: &Command) -> RequestResult<()> {
        self.require_feature_level(command.get_feature_level())?;
        check_not_revoked(&self.state.map, caller)?;
        match command {
            Command::RenewLease { lease, incarnation } => {
                self.renew_lease(require_gateway(caller)?, *lease, *incarnation)
            }
            Command::RenewOpenLease { lease } => {
                self.renew_open_lease(require_gateway(caller)?, *lease)
            }
            Command::RegisterSoftware(software) => self.register_software(caller, software),
            Command::FinalizeUpgrade { min_level } => self.finalize_upgrade(*min_level),
            Command::SetQuota {
                hospital,
                quota_bytes,
            } => Ok(self.set_quota(*hospital, *quota_bytes)?),
            Command::Erasure(command) => self.apply_erasure_command(caller, command),
            Command::AddNameKeyCopies { bucket, name_key } => {
                self.add_name_key_copies(require_gateway(caller)?.hospital, bucket, name_key)
            }
            Command::ConfirmLocks { lost_at } => {
                self.confirm_locks(require_gateway(caller)?.hospital, *lost_at)
            }
            Command::AcceptLoss(incarnation) => self.accept_loss(*incarnation),
            Command::ReportHealth(health) => self.report_health(caller, health),
            Command::CloseLease { lease } => self.close_lease(require_gateway(caller)?, *lease),
            Command::AbandonSegments { lease, segments } => {
                self.abandon_segments(require_gateway(caller)?, *lease, segments)
            }
            Command::Mutate(mutation) => self.apply_mutation(require_gateway(caller)?, mutation),
            Command::RegisterNode(_)
            | Command::Administer(_)
            | Command::Revoke(_)
            | Command::SetMaintenance { .. } => {
                Err(build_denial("only the leader's plan changes the cluster map".into()).into())
            }
        }
    }

    fn apply_new_mutation(
        &mut self,
        gateway: GatewayId,
        lease_number: LeaseNumber,
        mutation: &Mutation,
    ) -> RequestResult<MutationRecord> {
        let rules = self.get_rules();
        let proposed_unix_ms = mutation.proposed_unix_ms;
        let request = Request {
            hospital: gateway.hospital,
            lease: mutation.request_id.lease,
            lease_number,
            start: mutation.start.index,
            order: self.build_order(mutation)?,
            signature: mutation
                .signature
                .filter(|_| rules.checks_signed_dates_of_keys),
            proposed_unix_ms: proposed_unix_ms
                .filter(|_| rules.uses_leader_wall_clock)
                .unwrap_or(self.unix_ms),
        };
        let outcome = self.apply_checked_operation(&request, mutation);
        self.count_changed_markers(lease_number);
        let outcome = outcome?;
        self.record_added_lock(gateway.hospital, &mutation.operation)?;
        if request.get_ticket_time().is_none() {
            return Ok(MutationRecord::default());
        }
        self.state.header.last_date_unix_ms = Some(request.proposed_unix_ms);
        Ok(outcome)
    }

    /// The outcome has the date of the version or part that `operation` stores, or else that of `request`.
    fn apply_operation(
        &mut self,
        request: &Request,
        operation: &Operation,
    ) -> RequestResult<MutationRecord> {
        match operation {
            Operation::CreateBucket {
                bucket,
                created_unix_ms,
            } => self.create_bucket(request, bucket, *created_unix_ms, None),
            Operation::CreateSealedBucket {
                bucket,
                name_key,
                is_locked,
            } => self.create_sealed_bucket(request, bucket, name_key, *is_locked),
            Operation::DeleteBucket { bucket } => self.delete_bucket(request, bucket),
            Operation::PutObject {
                name,
                object,
                sealed_tags,
                precondition,
                lock,
            } => {
                return self.put_object(
                    request,
                    &ObjectWrite {
                        name,
                        object,
                        sealed_tags,
                        precondition,
                        lock: *lock,
                    },
                );
            }
            Operation::DeleteObjects {
                bucket,
                keys,
                precondition,
            } => return self.delete_objects(request, bucket, keys, *precondition),
            Operation::SetTags {
                name,
                version,
                sealed_tags,
            } => self.set_tags(request, name, *version, sealed_tags),
            Operation::CreateUpload {
                name,
                upload,
                created_unix_ms,
                sealed_attributes,
            } => self.create_upload(request, name, *upload, *created_unix_ms, sealed_attributes),
            Operation::PutPart {
                name,
                upload,
                part_number,
                part,
            } => {
                let date_unix_ms = self.put_part(request, name, *upload, *part_number, part)?;
                return Ok(MutationRecord::new(date_unix_ms, None));
            }
            Operation::CompleteUpload {
                name,
                upload,
                parts,
                object,
                sealed_tags,
                precondition,
                lock,
            } => {
                let write = ObjectWrite {
                    name,
                    object,
                    sealed_tags,
                    precondition,
                    lock: *lock,
                };
                return self.complete_upload(request, &write, *upload, parts);
            }
            Operation::AbortUpload { name, upload } => self.abort_upload(request, name, *upload),
            Operation::SetSetting {
                name,
                expected_revision,
                sealed,
            } => self.set_setting(request, name, *expected_revision, sealed),
            Operation::Versions(operation) => {
                return Ok(MutationRecord {
                    date_unix_ms: Some(request.proposed_unix_ms),
                    versions: self.apply_version_operation(request, operation)?,
                });
            }
        }?;
        Ok(MutationRecord::new(request.proposed_unix_ms, None))
    }

    fn apply_internal_command(&mut self, command: &InternalCommand) -> RequestResult<()> {
        match command {
            InternalCommand::StartIncarnation(incarnation) => self.start_incarnation(*incarnation),
            InternalCommand::StartRestoredIncarnation {
                incarnation,
                restored_unix_ms,
            } => self.start_restored_incarnation(*incarnation, *restored_unix_ms),
            InternalCommand::StartBranch(branch) => self.start_branch(*branch),
            InternalCommand::SetEpochRecord(record) => self.set_epoch_record(record),
            InternalCommand::RecordRollback(gateway) => self.record_rollback(*gateway),
            InternalCommand::ConfirmHistory {
                gateway,
                branch,
                has_new_record,
            } => self.confirm_history(*gateway, *branch, *has_new_record == Some(true)),
            InternalCommand::SetCatalogAddresses(addresses) => self.update_map(|map| {
                map.membership.catalog_addresses = addresses.clone();
                Ok(())
            }),
            InternalCommand::RaiseFeatureLevel(level) => self.raise_feature_level(*level),
            InternalCommand::ExpireLeases(leases) => Ok(self.expire_leases(leases)?),
            InternalCommand::CountUsage => self.continue_usage_scan(),
            InternalCommand::SupersedeQueuedSegments => Ok(self.supersede_queued_segments()?),
            InternalCommand::EndGracePeriods { through_unix_ms } => {
                Ok(self.end_grace_periods(*through_unix_ms, &[])?)
            }
            InternalCommand::EndConfirmedGracePeriods {
                through_unix_ms,
                unconfirmed_hospitals,
            } => {
                self.require_feature_level(FeatureLevel::STRICT_RESTORE)?;
                Ok(self.end_grace_periods(*through_unix_ms, unconfirmed_hospitals)?)
            }
            InternalCommand::Trim { through_unix_ms } => Ok(self.trim_tables(*through_unix_ms)?),
            InternalCommand::TrimFeeds {
                bucket_numbers,
                through_index,
            } => self.trim_feeds(bucket_numbers, *through_index),
            InternalCommand::TrimKeyPeriods { through_unix_ms } => {
                self.trim_key_periods(*through_unix_ms)
            }
            InternalCommand::AbortUploads { through_unix_ms } => {
                Ok(self.abort_abandoned_uploads(*through_unix_ms)?)
            }
            InternalCommand::TrimRemovals { through_unix_ms } => {
                self.trim_removals(*through_unix_ms)
            }
            InternalCommand::ContinueErasures { through_unix_ms } => {
                self.continue_erasures(*through_unix_ms)
            }
            InternalCommand::ChangeMap(change) => self.change_map(change),
            InternalCommand::AdoptLockDigests(digests) => {
                self.adopt_lock_digests(Some(**digests))?;
                Ok(self.ensure_lost_period_of_restore()?)
            }
            InternalCommand::AssumeLostLocks => self.adopt_lock_digests(None),
            InternalCommand::AdoptMap(change) => self.adopt_map(change),
            InternalCommand::RecordEvents(events) => self.record_events(events),
            InternalCommand::SetLossTimers(timers) => self.set_loss_timers(timers),
            InternalCommand::ApplyWithEvent { command, event } => {
                self.apply_with_event(command, event)
            }
            InternalCommand::SetMaintenance {
                nodes,
                end_unix_ms,
                turns,
            } => {
                self.require_feature_level(FeatureLevel::VERSIONS_AND_NODE_MAPS)?;
                if let Some(turns) = turns {
                    self.require_feature_level(FeatureLevel::LIFECYCLE_AND_ERASURE)?;
                    self.tables.set_maintenance_turns(turns)?;
                }
                Ok(self.tables.set_maintenance(nodes, *end_unix_ms)?)
            }
            InternalCommand::SetLimits(limits) => {
                self.state.header.limits = *limits;
                Ok(())
            }
            InternalCommand::ReleasePreviousOwners(releases) => self.release_owners(releases),
            InternalCommand::FinishRebuild {
                operator,
                granted_at,
            } => {
                self.finish_rebuild(*operator, *granted_at);
                Ok(())
            }
            InternalCommand::UpdateFindings { added, removed } => {
                for &(node, segment) in added {
                    self.tables
                        .insert(FINDINGS, &Key::for_finding(node, segment), &())?;
                }
                for &(node, segment) in removed {
                    self.tables
                        .remove(FINDINGS, &Key::for_finding(node, segment))?;
                }
                Ok(())
            }
        }
    }
}
