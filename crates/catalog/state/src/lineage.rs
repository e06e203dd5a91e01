//! Which commits of earlier incarnations a catalog includes.

use crate::error::StateResult;
use crate::keys::Key;
use crate::records::Header;
use crate::tables::Tables;
use crate::tables::{META, Table};
use coravel_protocol::command::CatalogPosition;
use coravel_types::{CatalogIncarnation, CommitIndex};
use minicbor::{Decode, Encode};
use std::collections::{BTreeMap, BTreeSet};

pub(crate) const LINEAGE_ROW: (Table<Lineage>, u8) = (META.with_value_type(), 5);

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
        incarnations
            .filter(|&incarnation| incarnation != UNRECORDED)
            .collect()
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

impl Tables {
    pub(crate) fn read_lineage(&self, header: &Header) -> StateResult<Lineage> {
        let row = self.get(LINEAGE_ROW.0, &Key::from_integer(LINEAGE_ROW.1))?;
        Ok(row.unwrap_or_else(|| Lineage::from_header(header)))
    }
}
