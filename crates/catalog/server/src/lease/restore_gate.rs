//! Keeps gateways from a restored catalog that has no epoch record, until the nodes have reported.
//!
//! Nothing in such a backup shows whether the earlier incarnation issued heads afterwards. Nodes are
//! served meanwhile, because they delete nothing before a head is settled.

use super::holder::{update_lease, wait_for_lease_change};
use crate::error::build_unavailable;
use crate::replica::Replica;
use coravel_catalog_raft::{ReplicaError, storage::run_blocking};
use coravel_protocol::catalog::CatalogFailure;

pub(super) const CLOSED_GATE_PROBLEM: &str = "the restored catalog refuses gateways until more than \
    half of the nodes of each of four operators have reported whether its backup is outdated: start \
    them, or if they will not return run `coravel catalog accept-loss --unfenced`";

/// A catalog with an epoch record has fenced the nodes, or needs a lease. One without groups has no
/// nodes to ask, so `coravel catalog restore` refuses its backup.
pub fn is_gate_closed(replica: &Replica) -> bool {
    let state = &replica.state;
    state.is_restored()
        && state.get_epoch_record().is_none()
        && !replica.lease.borrow().is_gate_open
        && !state.get_map().groups.is_empty()
}

pub(super) fn open_gate(replica: &Replica) {
    update_lease(replica, |lease| lease.is_gate_open = true);
}

/// A gateway's upload lease shows that the gate was open before, or that an earlier release has
/// served this incarnation. So no command needs to record it.
pub(super) async fn recover_gate(replica: &Replica) -> Result<(), ReplicaError> {
    if is_gate_closed(replica) {
        let state = replica.state.clone();
        if run_blocking(move || state.has_opened_upload_lease()).await? {
            open_gate(replica);
        }
    }
    Ok(())
}

/// Fails unless gateways may be served now or soon.
pub async fn wait_for_open_gate(replica: &Replica) -> Result<(), CatalogFailure> {
    let is_open = || !is_gate_closed(replica);
    if is_open() || wait_for_lease_change(replica, is_open).await {
        return Ok(());
    }
    Err(build_unavailable(CLOSED_GATE_PROBLEM))
}
