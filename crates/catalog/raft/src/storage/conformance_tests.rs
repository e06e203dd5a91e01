//! openraft's own storage test suite, on the log store and the state store.
//!
//! `transfer_snapshot` is left out: it installs a snapshot without the export and import that
//! every transfer has here. The tests of five replicas cover those.

use super::tests::open_store;
use super::{DataDir, LogStore, StateStore};
use crate::types::{ReplicaId, TypeConfig};
use coravel_types::CatalogHostId;
use openraft::StorageError;
use openraft::testing::log::{StoreBuilder, Suite};
use tempfile::TempDir;

impl From<u64> for ReplicaId {
    fn from(number: u64) -> Self {
        Self {
            host: CatalogHostId(0),
            disk: number,
        }
    }
}

struct Builder;

impl StoreBuilder<TypeConfig, LogStore, StateStore, TempDir> for Builder {
    async fn build(&self) -> Result<(TempDir, LogStore, StateStore), StorageError<TypeConfig>> {
        let directory = tempfile::tempdir().unwrap();
        let log = open_store(directory.path(), None).unwrap();
        let state = DataDir::open(directory.path()).unwrap().open_state(1 << 20);
        Ok((directory, log, StateStore::new(state.unwrap()).unwrap()))
    }
}

type StoreSuite = Suite<TypeConfig, LogStore, StateStore, Builder, TempDir>;

macro_rules! define_suite_tests {
    ($($name:ident)*) => {$(
        #[tokio::test]
        async fn $name() {
            let (_directory, log, state) = Builder.build().await.unwrap();
            StoreSuite::$name(log, state).await.unwrap();
        }
    )*};
}

define_suite_tests! {
    last_membership_in_log_initial
    last_membership_in_log
    last_membership_in_log_multi_step
    get_membership_initial
    get_membership_from_log_and_empty_sm
    get_membership_from_empty_log_and_sm
    get_membership_from_log_le_sm_last_applied
    get_membership_from_log_gt_sm_last_applied_1
    get_membership_from_log_gt_sm_last_applied_2
    get_initial_state_without_init
    get_initial_state_membership_from_empty_log_and_sm
    get_initial_state_membership_from_sm_inlog_is_smaller
    get_initial_state_membership_from_log_insm_is_smaller
    get_initial_state_with_state
    get_initial_state_last_log_gt_sm
    get_initial_state_last_log_lt_sm
    get_initial_state_last_log_lt_sm_past_snapshot
    get_initial_state_sm_lt_purged
    get_initial_state_inverted_log_order
    get_initial_state_conflict_at_same_index
    get_initial_state_log_ids
    get_initial_state_re_apply_committed
    save_vote
    get_log_entries
    limited_get_log_entries
    leader_bounded_stream
    entries_stream
    try_get_log_entry
    log_reader_reads_new_entries
    initial_logs
    get_log_state
    get_log_id
    last_id_in_log
    last_applied_state
    purge_logs_upto_0
    purge_logs_upto_5
    purge_logs_upto_20
    delete_logs_after_11
    delete_logs_after_5
    delete_logs_after_0
    delete_logs_after_none
    append_to_log
    snapshot_meta
    snapshot_meta_optional
    apply_single
    apply_multiple
}
