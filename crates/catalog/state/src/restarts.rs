//! A restart of the catalog is the only place of a rollback. Until each gateway that could write
//! before it has reported, the restart counts as a loss of its hospital (journal/possible-losses.md).

use crate::error::StateResult;
use crate::keys::Key;
use crate::records::Header;
use crate::tables::{META, OPEN_LEASES, Table, Tables};
use coravel_types::{CommitIndex, GatewayId, HospitalId};
use minicbor::{Decode, Encode};
use std::collections::BTreeMap;

/// Both are absent below feature level 10.
pub(crate) const UNCONFIRMED_RESTARTS_ROW: (Table<UnconfirmedRestarts>, u8) =
    (META.with_value_type(), 70);
pub(crate) const LAST_DATES_ROW: (Table<LastDates>, u8) = (META.with_value_type(), 71);

/// By the `LeaseNumber` of each lease that was open at a restart.
pub(crate) type UnconfirmedRestarts = BTreeMap<CommitIndex, UnconfirmedRestart>;
/// The date of the last mutation before each recent restart or restore, by the index of that.
pub(crate) type LastDates = BTreeMap<CommitIndex, u64>;

#[derive(Clone, Copy, Encode, Decode)]
pub(crate) struct UnconfirmedRestart {
    #[n(0)]
    pub index: CommitIndex,
    #[n(1)]
    pub gateway: GatewayId,
    /// The gateway has since reported from a new record, which lacks the lease's acknowledgements.
    #[n(2)]
    pub is_unconfirmable: bool,
}

impl Tables {
    pub(crate) fn read_unconfirmed_restarts(&self) -> StateResult<UnconfirmedRestarts> {
        let (table, key) = UNCONFIRMED_RESTARTS_ROW;
        Ok((self.get(table, &Key::from_integer(key))?).unwrap_or_default())
    }

    pub(crate) fn read_last_dates(&self) -> StateResult<LastDates> {
        let (table, key) = LAST_DATES_ROW;
        Ok((self.get(table, &Key::from_integer(key))?).unwrap_or_default())
    }

    fn read_hospital_restarts(&self, hospital: HospitalId) -> StateResult<UnconfirmedRestarts> {
        let mut restarts = self.read_unconfirmed_restarts()?;
        restarts.retain(|_, restart| restart.gateway.hospital == hospital);
        Ok(restarts)
    }

    /// Like `find_last_loss`, but a restart counts until it is confirmed.
    pub(crate) fn find_last_possible_loss(
        &self,
        header: &Header,
        hospital: HospitalId,
    ) -> StateResult<CommitIndex> {
        let restarts = self.read_hospital_restarts(hospital)?.into_values();
        let indexes = restarts.map(|restart| restart.index);
        Ok(indexes.fold(self.find_last_loss(header, hospital)?, CommitIndex::max))
    }

    /// Like `find_last_possible_loss`, but a restart counts only once a lease has expired, because a
    /// running gateway reports within a second.
    pub(crate) fn find_last_lasting_loss(
        &self,
        header: &Header,
        hospital: HospitalId,
    ) -> StateResult<CommitIndex> {
        let mut index = self.find_last_loss(header, hospital)?;
        for (lease, restart) in self.read_hospital_restarts(hospital)? {
            if self
                .get(OPEN_LEASES, &Key::from_integer(lease.0))?
                .is_none()
            {
                index = index.max(restart.index);
            }
        }
        Ok(index)
    }

    /// Returns the dates of the mutations around `unix_ms`, if `hospital` may have lost commits
    /// between them. The second is `None` if no mutation has followed.
    pub(crate) fn find_lost_period(
        &self,
        header: &Header,
        hospital: HospitalId,
        unix_ms: u64,
    ) -> StateResult<Option<(u64, Option<u64>)>> {
        let lost_at = self.find_last_possible_loss(header, hospital)?;
        let (last_dates, end_dates) = (self.read_last_dates()?, self.read_loss_bounds()?.end_dates);
        let mut periods = last_dates.range(..=lost_at).map(|(index, &start_unix_ms)| {
            let end = end_dates.range(index..).next();
            (start_unix_ms, end.map(|(_, &end_unix_ms)| end_unix_ms))
        });
        Ok(periods.find(|&(start, end)| start < unix_ms && end.is_none_or(|end| unix_ms < end)))
    }
}
