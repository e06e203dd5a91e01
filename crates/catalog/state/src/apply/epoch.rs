//! Replaces the record of the catalog's lease epoch, and records the restarts that it shows.

use super::ApplyTransaction;
use crate::branches::MAX_BRANCH_COUNT;
use crate::epoch_record::{EPOCH_ROW, EpochRecord};
use crate::error::{RequestResult, StateResult};
use crate::keys::Key;
use crate::restarts::{
    LAST_DATES_ROW, UNCONFIRMED_RESTARTS_ROW, UnconfirmedRestart, UnconfirmedRestarts,
};
use coravel_protocol::command::Refusal;
use coravel_types::{CommitIndex, FeatureLevel, GatewayId};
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

    fn record_restart(&mut self) -> StateResult<()> {
        if !self.get_rules().records_shared_seconds {
            return Ok(());
        }
        self.start_lost_period(self.get_index())?;
        // A command-line tool opens leases too, but only a registered gateway reports.
        let gateways = self.tables.list_gateways(&self.state.map)?;
        let mut restarts = self.tables.read_unconfirmed_restarts()?;
        for unclosed in self.tables.list_unclosed_leases(&self.state)? {
            let gateway = unclosed.lease.gateway;
            if unclosed.expired_at.is_none()
                && unclosed.unconfirmed_election.is_some()
                && gateways.contains(&gateway)
            {
                let earlier = restarts.get(&unclosed.opened_at);
                let restart = UnconfirmedRestart {
                    index: self.get_index(),
                    gateway,
                    is_unconfirmable: earlier.is_some_and(|restart| restart.is_unconfirmable),
                };
                restarts.insert(unclosed.opened_at, restart);
            }
        }
        self.store_restarts(&restarts)
    }

    fn store_restarts(&mut self, restarts: &UnconfirmedRestarts) -> StateResult<()> {
        let (table, key) = UNCONFIRMED_RESTARTS_ROW;
        self.tables.insert(table, &Key::from_integer(key), restarts)
    }

    pub(super) fn mark_restarts_unconfirmable(&mut self, gateway: GatewayId) -> StateResult<()> {
        let mut restarts = self.tables.read_unconfirmed_restarts()?;
        for restart in restarts.values_mut() {
            restart.is_unconfirmable |= restart.gateway == gateway;
        }
        self.store_restarts(&restarts)
    }

    /// Call it when a lost head raises the feature level. The restore ran at the level of its backup,
    /// which may have no lost periods.
    pub(super) fn ensure_lost_period_of_restore(&mut self) -> StateResult<()> {
        let index = self.state.header.incarnation_started_at;
        if self.tables.read_last_dates()?.contains_key(&index) {
            return Ok(());
        }
        self.start_lost_period(index)
    }

    /// `index` is that of a restore or a restart. The next mutation ends the period.
    pub(super) fn start_lost_period(&mut self, index: CommitIndex) -> StateResult<()> {
        if !self.get_rules().records_shared_seconds {
            return Ok(());
        }
        self.mark_undated_loss();
        let mut dates = self.tables.read_last_dates()?;
        let unix_ms = self.state.header.last_date_unix_ms.unwrap_or(0);
        dates.insert(index, unix_ms);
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
        self.store_restarts(&restarts)
    }
}
