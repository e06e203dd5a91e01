//! Compares the gateways' last acknowledged mutations with the catalog's history.

use super::commit::run_internal_commands;
use super::leadership::{Leadership, get_leadership};
use super::reads::wait_for_commits;
use crate::replica::Replica;
use coravel_catalog_raft::storage::run_blocking;
use coravel_catalog_state::{Branches, InternalCommand, Lineage, StateError};
use coravel_protocol::catalog::{CatalogFailure, IncludedPositions, MAX_POSITION_COUNT};
use coravel_protocol::history::BranchPosition;
use coravel_protocol::status::ClusterStatus;
use coravel_types::{CatalogIncarnation, GatewayId, Identity};
use std::collections::{BTreeMap, BTreeSet};

const MAX_REPORTING_GATEWAY_COUNT: usize = 4096;

struct CatalogHistory {
    incarnation: CatalogIncarnation,
    lineage: Lineage,
    branches: Branches,
    rollback_reporters: Vec<GatewayId>,
    gateways_with_lost_locks: Vec<GatewayId>,
}

impl CatalogHistory {
    async fn read_state(replica: &Replica) -> Result<Self, CatalogFailure> {
        let state = replica.state.clone();
        let read_rows = move || -> Result<_, StateError> {
            Ok(Self {
                incarnation: state.get_position().incarnation,
                lineage: state.read_lineage()?,
                branches: state.read_branches()?,
                rollback_reporters: state.list_rollback_reporters()?,
                gateways_with_lost_locks: state.list_gateways_with_lost_locks()?,
            })
        };
        run_blocking(read_rows)
            .await
            .map_err(|error| replica.stop_with_error(error))
    }

    /// The history must include every commit that preceded the report of `position`.
    fn has_lost_position(&self, position: &BranchPosition) -> bool {
        let &BranchPosition {
            incarnation,
            index,
            branch,
        } = position;
        let is_replaced = branch.is_some_and(|id| self.branches.conflicts_with_commit(id, index));
        if incarnation == self.incarnation {
            return is_replaced;
        }
        (is_replaced || index > self.lineage.get_last_index(incarnation))
            && !self.lineage.is_loss_accepted(incarnation)
    }
}

pub async fn check_positions(
    replica: &Replica,
    gateway: GatewayId,
    mut positions: Vec<BranchPosition>,
    is_complete: bool,
    has_new_record: Option<bool>,
) -> Result<IncludedPositions, CatalogFailure> {
    let leadership = get_leadership(replica)?;
    let reports = &leadership.position_reports;
    positions.truncate(MAX_POSITION_COUNT);
    // A deposed leader lacks its successor's branch.
    wait_for_commits(replica).await?;
    let history = CatalogHistory::read_state(replica).await?;
    let has_branch = positions.iter().any(|position| position.branch.is_some());
    let (lost, included): (Vec<_>, _) = positions
        .iter()
        .partition(|position| history.has_lost_position(position));
    if lost
        .iter()
        .any(|position: &BranchPosition| position.incarnation == history.incarnation)
        && replica.state.get_branch_position().is_some()
        && !reports.recorded_gateways.lock().contains(&gateway)
    {
        tracing::error!(%gateway, "the catalog has lost commits that it has acknowledged");
        let commands = vec![InternalCommand::RecordRollback(gateway)];
        run_internal_commands(replica, leadership.clock, commands)
            .await
            .map(drop)?;
        reports.recorded_gateways.lock().insert(gateway);
    }
    if is_complete {
        let state = replica.state.clone();
        let is_awaited = run_blocking(move || state.awaits_confirmation(gateway)).await;
        if is_awaited.map_err(|error| replica.stop_with_error(error))? {
            let branch = history.branches.get_last_branch().id;
            let commands = vec![InternalCommand::ConfirmHistory {
                gateway,
                branch,
                has_new_record,
            }];
            run_internal_commands(replica, leadership.clock, commands)
                .await
                .map(drop)?;
        }
        // The monitor may end the gateway's leases, so a new record must have marked them first.
        let update = leadership.run_on_monitor(replica, move |monitor, state| {
            monitor.handle_position_check(state, gateway)
        });
        update.await?;
    }
    record_lost_positions(&mut reports.positions.lock(), gateway, lost, is_complete);
    Ok(IncludedPositions(has_branch.then_some(included)))
}

/// Only a complete report replaces the earlier ones, because a command-line tool has its gateway's
/// identity without its positions.
fn record_lost_positions(
    reported: &mut BTreeMap<GatewayId, Vec<BranchPosition>>,
    gateway: GatewayId,
    mut lost: Vec<BranchPosition>,
    is_complete: bool,
) {
    let earlier = reported.remove(&gateway).filter(|_| !is_complete);
    for position in earlier.into_iter().flatten() {
        if !lost.contains(&position) {
            lost.push(position);
        }
    }
    lost.truncate(MAX_POSITION_COUNT);
    if !lost.is_empty() && reported.len() < MAX_REPORTING_GATEWAY_COUNT {
        reported.insert(gateway, lost);
    }
}

pub async fn add_loss_problems(
    replica: &Replica,
    leadership: &Leadership,
    status: &mut ClusterStatus,
) -> Result<(), CatalogFailure> {
    let history = CatalogHistory::read_state(replica).await?;
    let mut losses = BTreeSet::new();
    for (&gateway, positions) in leadership.position_reports.positions.lock().iter() {
        let lost = positions
            .iter()
            .filter(|position| history.has_lost_position(position));
        losses.extend(lost.map(|position| (position.incarnation, gateway)));
    }
    let rollbacks = history
        .rollback_reporters
        .iter()
        .map(|&reporter| (history.incarnation, reporter));
    for (incarnation, gateway) in BTreeSet::from_iter(rollbacks.chain(losses)) {
        let description = if incarnation == history.incarnation {
            "it has acknowledged writes that the catalog has lost in a rollback: restore from an \
             archive that has them, or salvage them, take a backup and restore that"
                .to_owned()
        } else {
            format!(
                "it has acknowledged writes of catalog incarnation {incarnation} that the restored \
                 catalog lacks: restore from a more recent archive, or salvage the lost writes and \
                 run `coravel catalog accept-loss {incarnation}`"
            )
        };
        status
            .processes
            .add_lost_commit_problem(Identity::Gateway(gateway), description);
    }
    for gateway in history.gateways_with_lost_locks {
        let description = "a restore of the catalog has lost locks of its hospital, whose older data \
            is therefore locked: set them again, and run `coravel object confirm-locks`";
        status
            .processes
            .add_lost_commit_problem(Identity::Gateway(gateway), description.to_owned());
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use coravel_types::{CommitIndex, HospitalId};

    #[test]
    fn only_a_complete_report_replaces_the_lost_positions_of_its_gateway() {
        let gateway = GatewayId {
            hospital: HospitalId(1),
            index: 0,
        };
        let [first, second] = [1, 2].map(|index| BranchPosition {
            incarnation: CatalogIncarnation(1),
            index: CommitIndex(index),
            branch: None,
        });
        let mut reported = BTreeMap::new();
        for (lost, is_complete, expected) in [
            (vec![first], true, Some(vec![first])),
            (vec![], false, Some(vec![first])),
            (vec![second], false, Some(vec![second, first])),
            (vec![second], false, Some(vec![second, first])),
            (vec![], true, None),
        ] {
            record_lost_positions(&mut reported, gateway, lost, is_complete);
            assert_eq!(reported.get(&gateway), expected.as_ref());
        }
    }
}
