//! The state machine's reads of its incarnation and epoch.

use crate::epoch_record::{EpochRecord, HeadState};
use crate::error::StateError;
use crate::keys::Key;
use crate::lineage::Lineage;
use crate::machine::StateMachine;
use crate::tables::LEASES;
use coravel_protocol::history::BranchPosition;
use coravel_protocol::lock_digests::LOCK_DIGEST_LEVEL;
use std::sync::Arc;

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
                view.tables
                    .scan_range(LEASES, &start, &Key::from_integer(u64::MAX))?;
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

    pub fn get_head_state(&self) -> HeadState {
        let state = &self.get_view().state;
        HeadState {
            position: BranchPosition {
                incarnation: state.header.incarnation,
                index: state.header.index,
                branch: Some(state.branch),
            },
            map: state.map.clone(),
            allow_shared_hosts: state.header.allow_shared_hosts,
            lock_digests: (state.map.membership.feature_level >= LOCK_DIGEST_LEVEL)
                .then_some(state.lock_history.digests),
            record: state.epoch_record.clone(),
        }
    }

    /// Returns `None` until the first epoch starts. It reads no row.
    pub fn get_epoch_record(&self) -> Option<Arc<EpochRecord>> {
        self.get_view().state.epoch_record.clone()
    }
}
