//! The replicated part of the catalog's lease. Deadlines are soft state of each replica.

use crate::error::StateResult;
use crate::keys::Key;
use crate::tables::{META, Table, Tables};
use coravel_protocol::head::LeaseEpoch;
use coravel_protocol::history::BranchPosition;
use coravel_protocol::lock_digests::LockDigests;
use coravel_protocol::roster::Rosters;
use coravel_types::{CatalogIncarnation, ClusterMap, CommitIndex};
use minicbor::{Decode, Encode};
use std::sync::Arc;

pub(crate) const EPOCH_ROW: (Table<EpochRecord>, u8) = (META.with_value_type(), 8);

/// The last lease epoch that the catalog has started, or whose loss it has accepted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct EpochRecord {
    /// 1 for the first record, and one more for each replacement.
    #[n(0)]
    pub revision: u64,
    #[n(1)]
    pub epoch: LeaseEpoch,
    /// The incarnation that started `epoch`. No other one issues its heads.
    #[n(2)]
    pub incarnation: CatalogIncarnation,
    /// The restart rule's epoch at that time. A later one may have lost commits, so it fences.
    #[n(3)]
    pub restart_epoch: u32,
    #[n(4)]
    pub lease_ms: u64,
    #[n(5)]
    pub rosters: Rosters,
    /// Whether requests need a lease. It is true from the first settled head on.
    #[n(6)]
    pub is_enforced: bool,
    /// The loss of the heads of `epoch` through this index is accepted.
    #[n(7)]
    pub accepted_index: Option<CommitIndex>,
}

impl Tables {
    pub(crate) fn read_epoch_record(&self) -> StateResult<Option<EpochRecord>> {
        self.get(EPOCH_ROW.0, &Key::from_integer(EPOCH_ROW.1))
    }
}

/// What a head describes, all after the same command.
pub struct HeadState {
    pub position: BranchPosition,
    pub map: Arc<ClusterMap>,
    pub allow_shared_hosts: bool,
    pub lock_digests: Option<LockDigests>,
    pub record: Option<Arc<EpochRecord>>,
}
