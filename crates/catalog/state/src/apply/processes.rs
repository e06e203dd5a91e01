//! The processes' records and the cluster's feature level.
//!
//! One log orders both, so a process that is rolled back either delays a finalization or learns
//! that it is too old.

use super::ApplyTransaction;
use crate::error::{RequestResult, StateError, ensure_valid};
use crate::query::processes::{build_party_key, build_process_key};
use crate::tables::PROCESSES;
use coravel_protocol::command::Refusal;
use coravel_protocol::process::{ProcessHealth, ProcessRecord};
use coravel_protocol::ticket::{TicketTime, uses_tickets};
use coravel_types::{FeatureLevel, FeatureRange, Identity, SoftwareVersion};
use std::collections::BTreeMap;

/// Changing it needs a feature level.
const MAX_PROCESSES_PER_PARTY: usize = 4096;

impl ApplyTransaction {
    /// A replica that does not support `level` stops, because the others may apply the command.
    pub(super) fn require_feature_level(&self, level: FeatureLevel) -> RequestResult<()> {
        let range = FeatureRange::READABLE;
        if level > range.max {
            range.check_level(level).map_err(StateError::from)?;
        }
        Ok(crate::validation::check_feature_level(
            &self.state.map,
            level,
        )?)
    }

    pub(super) fn register_software(
        &mut self,
        identity: Identity,
        software: &SoftwareVersion,
    ) -> RequestResult<()> {
        let level = self.state.map.membership.feature_level;
        ensure_valid!(
            software.feature_levels.contains_level(level),
            "the cluster is at feature level {level}, and {identity} runs {software}"
        );
        let key = build_process_key(identity);
        let current = self.tables.get(PROCESSES, &key)?;
        if current.is_none() {
            let prefix = build_party_key(identity);
            let count = self.tables.list_rows(PROCESSES, &prefix, usize::MAX)?.len();
            ensure_valid!(
                count < MAX_PROCESSES_PER_PARTY,
                "the party of {identity} already has {count} processes"
            );
        }
        let record = ProcessRecord {
            identity,
            software: software.clone(),
            health: current.and_then(|record| record.health),
        };
        Ok(self.tables.insert(PROCESSES, &key, &record)?)
    }

    pub(super) fn report_health(
        &mut self,
        identity: Identity,
        health: &ProcessHealth,
    ) -> RequestResult<()> {
        let key = build_process_key(identity);
        let Some(mut record) = self.tables.get(PROCESSES, &key)? else {
            let reason = format!("{identity} has not registered its software");
            return Err(Refusal::InvalidRequest { reason }.into());
        };
        record.health = Some(health.clone());
        Ok(self.tables.insert(PROCESSES, &key, &record)?)
    }

    /// The replicas' releases count towards the target too, so that an outdated administration
    /// command does not report success.
    pub(super) fn finalize_upgrade(&mut self, min_level: FeatureLevel) -> RequestResult<()> {
        let processes = self.tables.list_processes(&self.state.map)?;
        let level = processes
            .values()
            .flatten()
            .filter(|record| matches!(record.identity, Identity::Catalog(_)))
            .map(|record| record.software.feature_levels.max)
            .fold(min_level, FeatureLevel::max);
        if level <= self.state.map.membership.feature_level {
            return Ok(());
        }
        let mut blockers = BTreeMap::<_, Vec<_>>::new();
        for (identity, record) in processes {
            let software = record.map(|record| record.software);
            if !(software.as_ref())
                .is_some_and(|software| software.feature_levels.contains_level(level))
            {
                let names = blockers.entry(software).or_default();
                names.push(identity.to_string());
            }
        }
        if blockers.is_empty() {
            return self.raise_feature_level(level);
        }
        let lines = blockers.into_iter().map(|(software, names)| {
            let software =
                software.map_or("an unknown release".into(), |software| software.to_string());
            format!("{software}: {}", names.join(", "))
        });
        let processes = lines.collect();
        Err(Refusal::OutdatedProcesses { level, processes }.into())
    }

    pub(super) fn raise_feature_level(&mut self, level: FeatureLevel) -> RequestResult<()> {
        let level = level.max(self.state.map.membership.feature_level);
        FeatureRange::READABLE
            .check_level(level)
            .map_err(StateError::from)?;
        if uses_tickets(level) {
            let now = TicketTime::from_unix_ms(self.unix_ms);
            self.state.header.first_ticket.get_or_insert(now);
        }
        let had_key_periods = self.get_rules().records_key_periods;
        let had_removals = self.get_rules().records_removals;
        let had_lock_digests = self.get_rules().records_lock_digests;
        self.update_map(|map| {
            map.membership.feature_level = level;
            Ok(())
        })?;
        if !had_key_periods {
            self.start_recording_key_periods()?;
        }
        if !had_removals {
            self.start_recording_removals()?;
        }
        if !had_lock_digests {
            self.start_recording_lock_digests()?;
        }
        if self.get_rules().fixes_maintenance_offset {
            let header = &mut self.state.header;
            let offset_ms = header.wall_clock_offset_ms.unwrap_or(0);
            header.maintenance_offset_ms.get_or_insert(offset_ms);
        }
        if level >= FeatureLevel::VERSIONS_AND_NODE_MAPS {
            self.continue_usage_scan()?;
        }
        Ok(())
    }
}
