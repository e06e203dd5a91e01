//! Keeps a catalog below `FeatureRange::SERVED` from serving until an administrator raises it.
//!
//! Such a catalog comes from an older release's disks or backup. Its replicas elect a leader and
//! replay their logs, so the raise is an ordinary log entry and their states stay equal.

use super::commit::run_internal_commands;
use super::reads::wait_for_commits;
use crate::error::{RequestError, build_unavailable};
use crate::replica::Replica;
use coravel_catalog_state::InternalCommand;
use coravel_protocol::catalog::{CatalogFailure, CatalogRequest, QueryOutcome};
use coravel_protocol::process::ProcessResponse;
use coravel_protocol::query::{GetProcess, Query, TypedQuery};
use coravel_types::{FeatureLevel, FeatureRange, Identity, SoftwareVersion};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

const MIN_SERVED_LEVEL: FeatureLevel = FeatureRange::SERVED.min;
/// A process of releases 0.2.0 to 0.8.0 repeats a refused `GetProcess` at every replica within 5 s.
const OBSERVATION_TIME: Duration = Duration::from_secs(6);
const RAISE_TIMEOUT: Duration = Duration::from_secs(2);

pub struct LevelGate {
    created_at: Instant,
    /// The time of the last request of each process that does not support `MIN_SERVED_LEVEL`.
    older_processes: Mutex<BTreeMap<Identity, Instant>>,
    confirmation: Notify,
}

impl Default for LevelGate {
    fn default() -> Self {
        Self {
            created_at: Instant::now(),
            older_processes: Mutex::default(),
            confirmation: Notify::new(),
        }
    }
}

impl LevelGate {
    /// Fails unless no process of an older release has sent a request for `OBSERVATION_TIME`.
    fn check_no_older_process(&self) -> Result<(), CatalogFailure> {
        let mut processes = self.older_processes.lock();
        processes.retain(|_, request_time| request_time.elapsed() < OBSERVATION_TIME);
        if !processes.is_empty() {
            let names = Vec::from_iter(processes.keys().map(Identity::to_string));
            return Err(build_unavailable(format!(
                "these processes run an older release, so stop or upgrade them: {}",
                names.join(", ")
            )));
        }
        if self.created_at.elapsed() < OBSERVATION_TIME {
            return Err(build_unavailable(format!(
                "it started less than {OBSERVATION_TIME:?} ago, and may not know of every process"
            )));
        }
        Ok(())
    }
}

fn find_unserved_level(replica: &Replica) -> Option<FeatureLevel> {
    Some(replica.state.get_map().membership.feature_level).filter(|&level| level < MIN_SERVED_LEVEL)
}

/// Like `find_unserved_level`, but linearizable: a replica that catches up passes old levels.
async fn read_unserved_level(replica: &Replica) -> Result<Option<FeatureLevel>, CatalogFailure> {
    if find_unserved_level(replica).is_none() {
        return Ok(None);
    }
    wait_for_commits(replica).await?;
    if !replica.is_started() {
        return Err(build_unavailable("the catalog is being created"));
    }
    Ok(find_unserved_level(replica))
}

fn describe_unserved_level(level: FeatureLevel) -> String {
    format!(
        "the catalog is at feature level {level}, and serves nothing below level \
         {MIN_SERVED_LEVEL}: the administrator raises it with `coravel upgrade finalize` of \
         release {}",
        SoftwareVersion::get_own().release
    )
}

/// Returns `None` if `request` may be served. Below the served levels, it answers an
/// administrator's `GetProcess`, and refuses every other request that is not internal.
pub async fn intercept_request(
    replica: &Replica,
    caller: Identity,
    request: &CatalogRequest,
) -> Result<Option<QueryOutcome>, CatalogFailure> {
    if matches!(request, CatalogRequest::Internal) || find_unserved_level(replica).is_none() {
        return Ok(None);
    }
    let process_query = match request {
        CatalogRequest::Query(Query::GetProcess(query), ..) => Some(query),
        _ => None,
    };
    let lacks_served_level = |query: &GetProcess| {
        !(query.feature_levels).is_some_and(|range| range.contains_level(MIN_SERVED_LEVEL))
    };
    if caller != Identity::Admin && process_query.is_some_and(lacks_served_level) {
        replica
            .level_gate
            .older_processes
            .lock()
            .insert(caller, Instant::now());
    }
    match Box::pin(read_unserved_level(replica)).await? {
        None => Ok(None),
        Some(feature_level) if caller == Identity::Admin && process_query.is_some() => {
            let response = ProcessResponse {
                feature_level,
                record: None,
            };
            Ok(Some(Ok(GetProcess::encode_response(&response))))
        }
        Some(level) => Err(build_unavailable(describe_unserved_level(level))),
    }
}

/// On a leader that may commit. Returns once the level is served, which may need `confirm_raise`.
pub async fn wait_for_served_level(replica: &Replica) -> Result<(), RequestError> {
    let Some(level) = find_unserved_level(replica) else {
        return Ok(());
    };
    tracing::warn!("{}", describe_unserved_level(level));
    replica.level_gate.confirmation.notified().await;
    let commands = vec![InternalCommand::RaiseFeatureLevel(MIN_SERVED_LEVEL)];
    let clock = replica.clocks.resume_catalog_clock(&replica.state);
    Ok(run_internal_commands(replica, clock, commands).await??)
}

/// Serves `AdminRequest::RaiseToServedLevel`.
pub async fn confirm_raise(replica: &Replica) -> Result<(), CatalogFailure> {
    if read_unserved_level(replica).await?.is_none() {
        return Ok(());
    }
    replica.check_leader()?;
    replica.level_gate.check_no_older_process()?;
    replica.level_gate.confirmation.notify_waiters();
    let mut applied = replica.applied.clone();
    let raise = async {
        while find_unserved_level(replica).is_some() && applied.changed().await.is_ok() {}
    };
    let _ = timeout(RAISE_TIMEOUT, raise).await;
    match find_unserved_level(replica) {
        None => Ok(()),
        Some(_) => Err(build_unavailable(format!(
            "the new level did not commit within {RAISE_TIMEOUT:?}; a restored catalog commits \
             once four of five hosts have joined"
        ))),
    }
}
