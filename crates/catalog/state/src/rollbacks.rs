//! Decides whether the catalog may have lost commits that refer to some data. Whatever destroys data
//! asks here first (journal/possible-losses.md).
//!
//! A gateway's report of a rollback cannot be verified, so it affects only its own hospital (I2).

use crate::branches::Branches;
use crate::error::{StateError, StateResult};
use crate::keys::Key;
use crate::machine::StateMachine;
use crate::records::{Header, LeaseNumber, LeaseRecord, LeaseRow};
use crate::restarts::UnconfirmedRestarts;
use crate::tables::{LEASES, MARKERS, META, OPEN_LEASES, Table, Tables};
use crate::validation::check_not_revoked;
use crate::view::CachedState;
use coravel_protocol::query::Verdict;
use coravel_types::{CommitIndex, FeatureLevel, GatewayId, HospitalId, Identity};
use std::collections::BTreeMap;
use std::ops::Range;

/// The index of each gateway's last `InternalCommand::RecordRollback`.
pub(crate) const ROLLBACKS_ROW: (Table<GatewayIndexes>, u8) = (META.with_value_type(), 7);
/// The index of each gateway's last `InternalCommand::ConfirmHistory`.
pub(crate) const CONFIRMATIONS_ROW: (Table<GatewayIndexes>, u8) = (META.with_value_type(), 46);
pub(crate) const LEASE_ROWS: Table<LeaseRow> = LEASES.with_value_type();
/// From this level the catalog records complete reports, and an erasure reaches what awaits one.
pub(crate) const CONFIRMATION_LEVEL: FeatureLevel = FeatureLevel::GUARDED_ERASURE;

pub(crate) type GatewayIndexes = BTreeMap<GatewayId, CommitIndex>;

/// Why a commit of a lease may be missing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PossibleLoss {
    /// A gateway of the hospital has reported a rollback since the lease was opened.
    Rollback,
    Restore,
    /// The lease has expired around an election, and its gateway has not reported since.
    UnconfirmedElection,
}

/// A lease that its gateway has not closed: an open one, or an expired one with retained segments.
#[derive(Clone, Copy, Debug)]
pub struct UnclosedLease {
    pub lease: LeaseRecord,
    /// Its `LeaseNumber`.
    pub opened_at: CommitIndex,
    /// The commit that recorded its expiry, or last extended the retention. `None` if it is open.
    pub expired_at: Option<CommitIndex>,
    /// The catalog's time at `expired_at`, from `CONFIRMATION_LEVEL`.
    pub expired_unix_ms: Option<u64>,
    /// The last election that may have lost its commits, if only its gateway can tell.
    pub unconfirmed_election: Option<CommitIndex>,
    /// No report can confirm that election, because the gateway has lost its record.
    pub is_unconfirmable: bool,
}

pub(crate) fn records_confirmations(state: &CachedState) -> bool {
    state.map.membership.feature_level >= CONFIRMATION_LEVEL
}

/// The elections, and up to which of them each gateway has confirmed the catalog's history.
struct ElectionHistory {
    branches: Branches,
    confirmations: GatewayIndexes,
    restarts: UnconfirmedRestarts,
    counts_unlisted_branches: bool,
}

impl ElectionHistory {
    fn read_tables(tables: &Tables, state: &CachedState) -> StateResult<Self> {
        Ok(Self {
            branches: tables.read_branches()?,
            confirmations: tables.read_gateway_indexes(CONFIRMATIONS_ROW)?,
            restarts: tables.read_unconfirmed_restarts()?,
            counts_unlisted_branches: records_confirmations(state),
        })
    }

    /// Returns the last election within `indexes` after which `gateway` has made no complete report.
    fn find_unconfirmed(
        &self,
        gateway: GatewayId,
        indexes: Range<CommitIndex>,
    ) -> Option<CommitIndex> {
        let confirmed_at = self.confirmations.get(&gateway).copied();
        let indexes = indexes.start.max(confirmed_at.unwrap_or_default())..indexes.end;
        // An election that is no longer listed may have been anywhere before the first listed one.
        let may_be_unlisted = self.counts_unlisted_branches
            && !indexes.is_empty()
            && self.branches.find_branch(indexes.start).is_none();
        let unlisted_index = may_be_unlisted.then_some(indexes.end);
        self.branches.find_last_start(indexes).or(unlisted_index)
    }

    /// Like `find_unconfirmed`, and counts a restart that no report can confirm for this lease.
    fn find_unconfirmed_for_lease(
        &self,
        gateway: GatewayId,
        opened_at: CommitIndex,
        indexes: Range<CommitIndex>,
    ) -> Option<CommitIndex> {
        (self.find_unconfirmed(gateway, indexes)).or(self.find_unconfirmable_restart(opened_at))
    }

    fn find_unconfirmable_restart(&self, opened_at: CommitIndex) -> Option<CommitIndex> {
        let restart = self.restarts.get(&opened_at)?;
        restart.is_unconfirmable.then_some(restart.index)
    }
}

impl Tables {
    pub(crate) fn read_gateway_indexes(
        &self,
        row: (Table<GatewayIndexes>, u8),
    ) -> StateResult<GatewayIndexes> {
        Ok(self
            .get(row.0, &Key::from_integer(row.1))?
            .unwrap_or_default())
    }

    pub(crate) fn read_rollback_reports(&self) -> StateResult<GatewayIndexes> {
        self.read_gateway_indexes(ROLLBACKS_ROW)
    }

    /// Returns the commit that recorded the last known loss of `hospital`, or that created the catalog.
    /// A lost commit may have changed any row from before it.
    pub(crate) fn find_last_loss(
        &self,
        header: &Header,
        hospital: HospitalId,
    ) -> StateResult<CommitIndex> {
        let reports = self.read_rollback_reports()?.into_iter();
        Ok(reports
            .filter_map(|(gateway, index)| (gateway.hospital == hospital).then_some(index))
            .fold(header.incarnation_started_at, CommitIndex::max))
    }

    pub(crate) fn find_possible_loss(
        &self,
        state: &CachedState,
        number: LeaseNumber,
    ) -> StateResult<Option<PossibleLoss>> {
        let read_lease = || self.get_required(LEASES, &Key::from_integer(number.0));
        let mut reports = self.read_rollback_reports()?;
        reports.retain(|_, index| number.0 < index.0);
        if !reports.is_empty() {
            let hospital = read_lease()?.gateway.hospital;
            if reports.keys().any(|gateway| gateway.hospital == hospital) {
                return Ok(Some(PossibleLoss::Rollback));
            }
        }
        if number.0 < state.header.incarnation_started_at.0 {
            return Ok(Some(PossibleLoss::Restore));
        }
        let Some(marker) = self.get(MARKERS, &Key::for_expired_lease_marker(number))? else {
            return Ok(None);
        };
        let indexes = CommitIndex(number.0)..marker.recorded_at;
        let history = ElectionHistory::read_tables(self, state)?;
        let election =
            history.find_unconfirmed_for_lease(read_lease()?.gateway, indexes.start, indexes);
        Ok(election.map(|_| PossibleLoss::UnconfirmedElection))
    }

    /// Returns the verdict of each segment of the lease `number` that has no row in `SEGMENTS`.
    pub(crate) fn get_default_verdict(
        &self,
        state: &CachedState,
        number: LeaseNumber,
    ) -> StateResult<Verdict> {
        if self
            .get(OPEN_LEASES, &Key::from_integer(number.0))?
            .is_some()
        {
            return Ok(Verdict::Retained);
        }
        let marker_key = Key::for_expired_lease_marker(number);
        Ok(match self.find_possible_loss(state, number)? {
            // No erasure could reach them.
            Some(PossibleLoss::UnconfirmedElection) if !records_confirmations(state) => {
                Verdict::Retained
            }
            Some(_) => {
                let row = self.get_required(LEASE_ROWS, &Key::from_integer(number.0))?;
                row.has_trimmed_rows
                    .map_or(Verdict::Unknown, |_| Verdict::Dead)
            }
            None if self.get(MARKERS, &marker_key)?.is_some() => Verdict::Retained,
            None => Verdict::Dead,
        })
    }

    pub(crate) fn list_unclosed_leases(
        &self,
        state: &CachedState,
    ) -> StateResult<Vec<UnclosedLease>> {
        let history = ElectionHistory::read_tables(self, state)?;
        let mut leases = Vec::new();
        for (key, open) in self.list_all_rows(OPEN_LEASES)? {
            // A process that has renewed its lease since an election reports before it closes it.
            let indexes = open.renewed_at..CommitIndex(u64::MAX);
            let opened_at = CommitIndex(OPEN_LEASES.decode_key(&key, |key| key.read_integer())?);
            leases.push(UnclosedLease {
                lease: open.lease,
                opened_at,
                expired_at: None,
                expired_unix_ms: None,
                is_unconfirmable: history.find_unconfirmable_restart(opened_at).is_some(),
                unconfirmed_election: history.find_unconfirmed_for_lease(
                    open.lease.gateway,
                    opened_at,
                    indexes,
                ),
            });
        }
        let prefix = Key::for_expired_lease_prefix();
        for (key, marker) in self.list_rows(MARKERS, &prefix, usize::MAX)? {
            let lease_key = Key::from_bytes(&key.as_bytes()[prefix.as_bytes().len()..]);
            let lease = self.get_required(LEASES, &lease_key)?;
            let opened_at = CommitIndex(LEASES.decode_key(&lease_key, |key| key.read_integer())?);
            let indexes = opened_at..marker.recorded_at;
            leases.push(UnclosedLease {
                lease,
                opened_at,
                expired_at: Some(marker.recorded_at),
                expired_unix_ms: marker.recorded_unix_ms,
                is_unconfirmable: history.find_unconfirmable_restart(opened_at).is_some(),
                unconfirmed_election: history.find_unconfirmed_for_lease(
                    lease.gateway,
                    opened_at,
                    indexes,
                ),
            });
        }
        Ok(leases)
    }

    /// Returns whether a gateway of `hospital` with an open lease may yet report a rollback.
    pub(crate) fn may_report_rollback(
        &self,
        state: &CachedState,
        hospital: HospitalId,
    ) -> StateResult<bool> {
        Ok(self.list_unclosed_leases(state)?.iter().any(|unclosed| {
            unclosed.lease.gateway.hospital == hospital
                && unclosed.expired_at.is_none()
                && unclosed.unconfirmed_election.is_some()
        }))
    }

    /// Returns the hospitals of which an unrevoked gateway has made no complete report since the last
    /// election. Requires `CONFIRMATION_LEVEL`.
    pub(crate) fn list_unconfirmed_hospitals(
        &self,
        state: &CachedState,
    ) -> StateResult<Vec<HospitalId>> {
        let history = ElectionHistory::read_tables(self, state)?;
        let all_indexes = || CommitIndex(0)..CommitIndex(u64::MAX);
        let mut gateways = self.list_gateways(&state.map)?;
        gateways.retain(|&gateway| history.find_unconfirmed(gateway, all_indexes()).is_some());
        Ok(gateways.iter().map(|gateway| gateway.hospital).collect())
    }

    /// Returns whether `lease` precedes its hospital's entry in the result of
    /// `find_unconfirmed_elections`. That election may have lost the completion of its parts.
    pub(crate) fn precedes_election(
        &self,
        lease: LeaseNumber,
        elections: &BTreeMap<HospitalId, CommitIndex>,
    ) -> StateResult<bool> {
        let record = self.get_required(LEASES, &Key::from_integer(lease.0))?;
        let election = elections.get(&record.gateway.hospital);
        Ok(election.is_some_and(|index| lease.0 < index.0))
    }

    /// Returns each hospital's last election whose rollback one of its gateways may yet report. For
    /// `unconfirmed_hospitals` that is the last of all, because a rollback can also lose the opening
    /// of a lease.
    pub(crate) fn find_unconfirmed_elections(
        &self,
        state: &CachedState,
        unconfirmed_hospitals: &[HospitalId],
    ) -> StateResult<BTreeMap<HospitalId, CommitIndex>> {
        let mut elections = BTreeMap::new();
        for unclosed in self.list_unclosed_leases(state)? {
            if let Some(index) = unclosed.unconfirmed_election {
                let hospital = unclosed.lease.gateway.hospital;
                let last_index = elections.entry(hospital).or_insert(index);
                *last_index = index.max(*last_index);
            }
        }
        let all_indexes = CommitIndex(0)..CommitIndex(u64::MAX);
        if let Some(index) = self.read_branches()?.find_last_start(all_indexes) {
            elections.extend(
                unconfirmed_hospitals
                    .iter()
                    .map(|&hospital| (hospital, index)),
            );
        }
        Ok(elections)
    }
}

impl StateMachine {
    /// Returns whether `InternalCommand::ConfirmHistory` is due at a complete report of `gateway`.
    pub fn awaits_confirmation(&self, gateway: GatewayId) -> Result<bool, StateError> {
        let view = self.get_view();
        if !records_confirmations(&view.state) {
            return Ok(false);
        }
        self.run_guarded(|| {
            let history = ElectionHistory::read_tables(&view.tables, &view.state)?;
            let all_indexes = CommitIndex(0)..CommitIndex(u64::MAX);
            // The processes' records bound the size of `CONFIRMATIONS_ROW`.
            Ok(history.find_unconfirmed(gateway, all_indexes).is_some()
                && view.has_process_record(Identity::Gateway(gateway))?)
        })
    }

    /// Returns the gateways that have reported a rollback, except revoked ones.
    pub fn list_rollback_reporters(&self) -> Result<Vec<GatewayId>, StateError> {
        let reports = self
            .get_view()
            .tables
            .read_rollback_reports()
            .map_err(|error| self.get_faults().resolve_error(error))?;
        let map = self.get_map();
        let is_valid =
            |gateway: &GatewayId| check_not_revoked(&map, Identity::Gateway(*gateway)).is_ok();
        Ok(reports.into_keys().filter(is_valid).collect())
    }
}
