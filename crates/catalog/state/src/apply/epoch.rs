//! Replaces the record of the catalog's lease epoch, and records the restarts that it shows.

use super::ApplyTransaction;
use crate::branches::MAX_BRANCH_COUNT;
use crate::epoch_record::{EPOCH_ROW, EpochRecord};
use crate::error::{RequestResult, StateResult};
use crate::keys::Key;
use crate::restarts::{LAST_DATES_ROW, UNCONFIRMED_RESTARTS_ROW, UnconfirmedRestart};
use coravel_protocol::command::Refusal;
use coravel_types::{CommitIndex, FeatureLevel};
use std::sync::Arc;

impl ApplyTransaction {
    pub(super) fn set_epoch_record(&mut self, record: &EpochRecord) -> RequestResult<()> {
        self.require_feature_level(FeatureLevel::TICKETS_AND_LEASES)?;
        let current = self.state.epoch_record.as_ref();
        if record.revision != current.map_or(0, |current| current.revision) + 1 {
            return Err(Refusal::Conflict.into());
        }
        if current.is_some_and(|current| current.restart_epoch != record.restart_epoch) {
            self.record_restart()?;
        }
        let key = Key::from_integer(EPOCH_ROW.1);
        self.tables.insert(EPOCH_ROW.0, &key, record)?;
        self.state.epoch_record = Some(Arc::new(record.clone()));
        Ok(())
    }

    pub(super) fn record_restart(&mut self) -> StateResult<()> {
        if !self.get_rules().records_shared_seconds {
            return Ok(());
        }
        self.start_lost_period()?;
        // A command-line tool opens leases too, but only a registered gateway reports.
        let gateways = self.tables.list_gateways(&self.state.map)?;
        let mut restarts = self.tables.read_unconfirmed_restarts()?;
        for unclosed in self.tables.list_unclosed_leases(&self.state)? {
            let gateway = unclosed.lease.gateway;
            if unclosed.expired_at.is_none()
                && unclosed.unconfirmed_election.is_some()
                && gateways.contains(&gateway)
            {
                let index = self.get_index();
                restarts.insert(unclosed.opened_at, UnconfirmedRestart { index, gateway });
            }
        }
        let (table, key) = UNCONFIRMED_RESTARTS_ROW;
        self.tables
            .insert(table, &Key::from_integer(key), &restarts)
    }

    /// Call it at a restore and at a restart. The next mutation ends the period.
    pub(super) fn start_lost_period(&mut self) -> StateResult<()> {
        if !self.get_rules().records_shared_seconds {
            return Ok(());
        }
        self.mark_undated_loss();
        let mut dates = self.tables.read_last_dates()?;
        let unix_ms = self.state.header.last_date_unix_ms.unwrap_or(0);
        dates.insert(self.get_index(), unix_ms);
        if dates.len() > MAX_BRANCH_COUNT {
            dates.pop_first();
        }
        let (table, key) = LAST_DATES_ROW;
        self.tables.insert(table, &Key::from_integer(key), &dates)
    }

    /// Call it for the leases whose positions the leader has checked: all of a gateway at its complete
    /// report, and one at its closure.
    pub(super) fn confirm_restarts(
        &mut self,
        is_confirmed: impl FnMut(&CommitIndex, &mut UnconfirmedRestart) -> bool,
    ) -> StateResult<()> {
        let mut restarts = self.tables.read_unconfirmed_restarts()?;
        if restarts.extract_if(.., is_confirmed).count() == 0 {
            return Ok(());
        }
        let (table, key) = UNCONFIRMED_RESTARTS_ROW;
        self.tables
            .insert(table, &Key::from_integer(key), &restarts)
    }
}
