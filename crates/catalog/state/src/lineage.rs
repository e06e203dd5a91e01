//! Which commits of earlier incarnations a catalog includes.

use crate::error::{StateError, StateResult};
use crate::keys::Key;
use crate::machine::{LINEAGE_ROW, StateMachine};
use crate::records::Header;
use crate::tables::{LEASES, RawTable, Tables};
use coravel_protocol::command::CatalogPosition;
use coravel_types::{CatalogIncarnation, CommitIndex};
use minicbor::{Decode, Encode};
use std::collections::{BTreeMap, BTreeSet};

/// Stands for every ancestor that a restore by release 0.2.0 or earlier did not record.
const UNRECORDED: CatalogIncarnation = CatalogIncarnation(0);

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Lineage {
    /// For each earlier incarnation, the last commit that is included or whose loss is accepted.
    #[n(0)]
    last_indexes: BTreeMap<CatalogIncarnation, CommitIndex>,
}

impl Lineage {
    /// A restore applies `StartRestoredIncarnation` and `SetCatalogAddresses`.
    pub const RESTORE_COMMAND_COUNT: u64 = 2;

    /// Returns the lineage of a state without a lineage row.
    pub(crate) fn from_header(header: &Header) -> Self {
        let index = CommitIndex(header.incarnation_started_at.0.saturating_sub(1));
        Self {
            last_indexes: [(UNRECORDED, index)].into(),
        }
    }

    /// Returns the last included commit of an `incarnation` other than the current one, or 0.
    pub fn get_last_index(&self, incarnation: CatalogIncarnation) -> CommitIndex {
        let mut keys = [incarnation, UNRECORDED].into_iter();
        let index = keys.find_map(|key| self.last_indexes.get(&key));
        index.copied().unwrap_or_default()
    }

    /// Returns the recorded incarnations that the current one has superseded.
    pub fn list_incarnations(&self) -> BTreeSet<CatalogIncarnation> {
        let incarnations = self.last_indexes.keys().copied();
        incarnations.filter(|&it| it != UNRECORDED).collect()
    }

    pub fn includes_position(&self, position: CatalogPosition) -> bool {
        position.index <= self.get_last_index(position.incarnation)
    }

    pub fn is_loss_accepted(&self, incarnation: CatalogIncarnation) -> bool {
        self.get_last_index(incarnation) == CommitIndex(u64::MAX)
    }

    pub fn accept_loss(&mut self, incarnation: CatalogIncarnation) {
        self.last_indexes.insert(incarnation, CommitIndex(u64::MAX));
    }

    pub fn add_position(&mut self, position: CatalogPosition) {
        self.last_indexes
            .insert(position.incarnation, position.index);
    }
}

impl<T: RawTable> Tables<T> {
    pub(crate) fn read_lineage(&self, header: &Header) -> StateResult<Lineage> {
        let row = self.get(LINEAGE_ROW.0, &Key::from_integer(LINEAGE_ROW.1))?;
        Ok(row.unwrap_or_else(|| Lineage::from_header(header)))
    }
}

impl StateMachine {
    /// Returns whether a restore started the incarnation. It reads no row.
    pub fn is_restored(&self) -> bool {
        self.get_view().state.header.is_restored()
    }

    /// Returns whether a gateway has ever opened an upload lease in this incarnation.
    pub fn has_opened_upload_lease(&self) -> Result<bool, StateError> {
        let view = self.get_view();
        let start = Key::from_integer(view.state.header.incarnation_started_at.0);
        self.run_guarded(|| {
            let mut leases =
                (view.tables).scan_range(LEASES, &start, &Key::from_integer(u64::MAX))?;
            Ok(leases.next().transpose()?.is_some())
        })
    }

    /// Returns the wall clock of the restore that started the incarnation, if it is recorded.
    pub fn get_restored_unix_ms(&self) -> Option<u64> {
        self.get_view().state.header.restored_unix_ms
    }

    /// Returns the leader's wall clock at the last command. Until a leader starts at feature level 6 it
    /// is the catalog's time, which lags by all the time without a leader.
    pub fn get_last_commit_unix_ms(&self) -> Option<u64> {
        let view = self.get_view();
        let offset_ms = view.state.header.wall_clock_offset_ms.unwrap_or(0);
        Some(view.state.unix_ms?.saturating_add_signed(offset_ms))
    }

    /// Returns whether the incarnation has a command beyond those of the restore that started it.
    pub fn has_commands_after_restore(&self) -> bool {
        let view = self.get_view();
        let header = &view.state.header;
        header.index.0 >= header.incarnation_started_at.0 + Lineage::RESTORE_COMMAND_COUNT
    }
}
