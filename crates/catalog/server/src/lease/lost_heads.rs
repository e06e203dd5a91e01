//! Describes a head that the catalog's history lacks, and accepts its loss.

use super::holder::{get_restart_epoch, may_serve};
use super::leader::commit_record;
use super::restore_gate::{is_gate_closed, open_gate};
use super::tracker::{Step, build_accepting_record};
use crate::error::build_unavailable;
use crate::replica::Replica;
use crate::service::{
    Caller, Leadership, adopt_placement, confirm_leadership, get_leadership, run_internal_commands,
};
use coravel_catalog_raft::storage::run_blocking;
use coravel_catalog_state::{EpochRecord, InternalCommand};
use coravel_protocol::catalog::{CatalogFailure, CommandOutcome};
use coravel_protocol::command::{CatalogPosition, Refusal};
use coravel_protocol::events::Action;
use coravel_protocol::head::{Head, LeaseEpoch};
use coravel_protocol::lock_digests::LOCK_DIGEST_LEVEL;
use coravel_protocol::roster::{Roster, Rosters};
use coravel_types::FeatureLevel;

pub(super) async fn describe_lost_head(
    replica: &Replica,
    head: &Head,
) -> Result<String, CatalogFailure> {
    let (incarnation, index) = (head.position.incarnation, head.position.index);
    if incarnation == replica.state.get_position().incarnation {
        return Ok(format!(
            "the catalog refuses requests, because it has lost commits through {index} in a \
             rollback of its disks: restore it from an archive that has them, or take a backup and \
             restore that"
        ));
    }
    let state = replica.state.clone();
    let lineage = run_blocking(move || state.read_lineage()).await;
    let lineage = lineage.map_err(|error| replica.stop_with_error(error))?;
    let last_index = lineage.get_last_index(incarnation);
    let range = if (1..index.0).contains(&last_index.0) {
        format!("{} to {index}", last_index.0 + 1)
    } else {
        format!("through {index}")
    };
    Ok(format!(
        "the catalog refuses requests, because it lacks commits {range} of catalog incarnation \
         {incarnation}: restore from a more recent archive, or stop that catalog and run `coravel \
         catalog accept-loss {incarnation} --through {index}`"
    ))
}

/// Handles `CatalogRequest::AcceptLostHead`. A repetition succeeds and changes nothing.
pub async fn accept_lost_head(
    replica: &Replica,
    caller: Caller,
    position: Option<CatalogPosition>,
    is_unfenced: bool,
) -> Result<CommandOutcome, CatalogFailure> {
    let leadership = get_leadership(replica)?;
    confirm_leadership(replica, &leadership).await?;
    let refuse = |reason| Ok(Err(Refusal::InvalidRequest { reason }));
    let state = replica.state.get_head_state();
    let mut record = state.record.as_deref().cloned();
    let accepted_position = record.as_ref().and_then(|record| {
        let (incarnation, index) = (record.incarnation, record.accepted_index?);
        Some(CatalogPosition { incarnation, index })
    });
    // The last step may precede the record.
    let mut progress = leadership.lease.progress.subscribe();
    leadership.lease.wakeup.notify_one();
    let two_steps = async { [progress.changed().await, progress.changed().await] };
    if leadership
        .ended
        .run_until_cancelled(two_steps)
        .await
        .is_none()
    {
        return Err(build_unavailable("the leader changed"));
    }
    let step = progress.borrow().step.clone();
    let mut actions = Vec::new();
    if let Step::ReportLoss(head) = step {
        let (incarnation, index) = (head.position.incarnation, head.position.index);
        if incarnation == state.position.incarnation
            || position != Some(CatalogPosition { incarnation, index })
        {
            return refuse(describe_lost_head(replica, &head).await?);
        }
        let rosters = match adopt_head(replica, &leadership, &head, is_unfenced).await? {
            Ok(rosters) => rosters,
            Err(refusal) => return Ok(Err(refusal)),
        };
        let accepting = build_accepting_record(record.as_ref(), &head, rosters);
        commit_record(replica, &leadership, accepting.clone()).await?;
        tracing::warn!(%incarnation, %index, "an administrator accepted the loss of a head");
        record = Some(accepting);
        actions.push(Action::AcceptLoss { incarnation });
    } else if position.is_some()
        && position != accepted_position
        && (!may_serve(replica) || is_gate_closed(replica))
    {
        return refuse("no node has reported a head that the catalog lacks".into());
    }
    if let Some(record) = record.filter(|_| is_unfenced && !may_serve(replica)) {
        start_unfenced_epoch(replica, &leadership, &record).await?;
        actions.push(Action::ServeUnfenced);
    } else if is_unfenced && is_gate_closed(replica) {
        open_gate(replica);
        tracing::warn!("an administrator admitted gateways before the nodes have reported");
        actions.push(Action::ServeUnfenced);
    }
    leadership.lease.wakeup.notify_one();
    for action in actions {
        caller
            .record_action(replica, leadership.clock, action)
            .await;
    }
    Ok(Ok(()))
}

/// Commits the lock digests and the placement map of `head`, and returns its rosters.
async fn adopt_head(
    replica: &Replica,
    leadership: &Leadership,
    head: &Head,
    is_unfenced: bool,
) -> Result<Result<Rosters, Refusal>, CatalogFailure> {
    let placement = leadership
        .lease
        .streams
        .fetch_placement(head.placement)
        .await;
    if placement.is_none() && !is_unfenced {
        return Err(build_unavailable(
            "no node has sent the placement map of the lost head",
        ));
    }
    // A head shows that every process supported this level, whatever that of the backup is.
    let level = match head.lock_digests {
        Some(_) => LOCK_DIGEST_LEVEL,
        None => FeatureLevel::TICKETS_AND_LEASES,
    };
    let mut commands = vec![InternalCommand::RaiseFeatureLevel(level)];
    commands.extend(
        head.lock_digests
            .map(Box::new)
            .map(InternalCommand::AdoptLockDigests),
    );
    if let Err(refusal) = run_internal_commands(replica, leadership.clock, commands).await? {
        return Ok(Err(refusal));
    }
    let Some(placement) = placement else {
        return Ok(Ok(Rosters::default()));
    };
    let outcome = adopt_placement(replica, leadership, &placement).await?;
    Ok(outcome.map(|()| placement.rosters))
}

/// The catalog then serves without a lease until its first settled head, as a new one does.
async fn start_unfenced_epoch(
    replica: &Replica,
    leadership: &Leadership,
    previous: &EpochRecord,
) -> Result<(), CatalogFailure> {
    let state = replica.state.get_head_state();
    // Without a fence, the nodes that have not reported may have a head with any lock.
    if previous.incarnation != state.position.incarnation && state.lock_digests.is_some() {
        let commands = vec![InternalCommand::AssumeLostLocks];
        let outcome = run_internal_commands(replica, leadership.clock, commands).await?;
        outcome.map_err(|refusal| build_unavailable(refusal.to_string()))?;
    }
    let record = EpochRecord {
        revision: previous.revision + 1,
        epoch: LeaseEpoch {
            counter: previous.epoch.counter.saturating_add(1),
            nonce: rand::random(),
        },
        incarnation: state.position.incarnation,
        restart_epoch: get_restart_epoch(replica),
        lease_ms: previous.lease_ms,
        rosters: Rosters {
            current: Roster::from_map(&state.map),
            next: None,
        },
        is_enforced: false,
        accepted_index: None,
    };
    commit_record(replica, leadership, record).await?;
    tracing::warn!("an administrator started a lease epoch without a fence");
    Ok(())
}
