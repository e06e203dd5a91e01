//! Keeps a replica's clocks current, and dates mutations and reads.
//!
//! Every replica samples the catalog hosts' wall clocks, so a new leader has a date at once.

use super::leadership::get_leadership;
use super::reads::{run_query, wait_for_commits};
use crate::clock::{CatalogClock, TimeEstimate};
use crate::consensus::list_hosts;
use crate::date_clock::{ClockReading, DateClock};
use crate::error::build_unavailable;
use crate::internal::PeerRequest;
use crate::replica::Replica;
use coravel_catalog_raft::ReplicaError;
use coravel_catalog_raft::types::Vote;
use coravel_catalog_state::StateMachine;
use coravel_protocol::catalog::{CatalogFailure, DatedOutcome};
use coravel_protocol::query::Query;
use coravel_protocol::ticket::uses_tickets;
use coravel_runtime::read_wall_clock_ms;
use coravel_types::{CatalogHostId, Identity};
use futures::future::join_all;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::time::sleep;

const SAMPLING_INTERVAL: Duration = Duration::from_secs(1);
/// Replaces `SAMPLING_INTERVAL` until the date clock has started.
const FIRST_SAMPLING_INTERVAL: Duration = Duration::from_millis(100);
/// Bounds the cost of observing commands on a busy replica.
const OBSERVATION_INTERVAL: Duration = Duration::from_millis(50);
/// A new leader waits this long for a majority of the clocks, or for a gateway's, before fewer
/// readings or its own clock may start the date clock.
const SAMPLING_TIMEOUT: Duration = Duration::from_secs(2);
/// A follower asks the leader again before it dates a read with an older date.
const MAX_LEADER_DATE_AGE: Duration = Duration::from_secs(3);
/// A read is repeated if an election has invalidated its date.
const MAX_READ_ATTEMPT_COUNT: u32 = 3;

/// A result of `find_leader_date`. It is valid once a read has succeeded under the same `vote`,
/// because a deposed leader does not know the pending dates of its successor.
#[derive(Clone, Copy)]
struct LeaderDate {
    unix_ms: u64,
    vote: Vote,
    requested_at: Instant,
}

struct ClockState {
    date_clock: DateClock,
    /// The number of mutations of each date that may still commit.
    pending_dates: BTreeMap<u64, usize>,
    /// On a follower, the leader's last reply.
    leader_date: Option<LeaderDate>,
    catalog_time: TimeEstimate,
}

pub struct ReplicaClocks(Arc<Mutex<ClockState>>);

/// The date of a mutation. No read gets a later date until this is dropped.
pub struct PendingDate {
    state: Arc<Mutex<ClockState>>,
    unix_ms: u64,
}

impl PendingDate {
    pub fn get_unix_ms(&self) -> u64 {
        self.unix_ms
    }
}

impl Drop for PendingDate {
    fn drop(&mut self) {
        if let Entry::Occupied(mut entry) = self.state.lock().pending_dates.entry(self.unix_ms) {
            *entry.get_mut() -= 1;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
    }
}

fn has_ticket_level(state: &StateMachine) -> bool {
    uses_tickets(state.get_map().membership.feature_level)
}

impl Default for ReplicaClocks {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(ClockState {
            date_clock: DateClock::default(),
            pending_dates: BTreeMap::new(),
            leader_date: None,
            catalog_time: TimeEstimate::new(Instant::now()),
        })))
    }
}

impl ReplicaClocks {
    /// Returns the clock of a leader that has applied every earlier commit. From feature level 7 it
    /// includes the election, which would otherwise lower the fences of the requests that span it.
    pub fn resume_catalog_clock(&self, state: &StateMachine) -> CatalogClock {
        let clock = CatalogClock::resume_from(state);
        if !has_ticket_level(state) {
            return clock;
        }
        self.observe_state(state);
        let (mut clocks, now) = (self.0.lock(), Instant::now());
        let last_date_unix_ms = state.get_last_date_unix_ms().unwrap_or(0);
        clocks.date_clock.raise_floor(last_date_unix_ms, now);
        clock.add_elapsed_ms(clocks.catalog_time.get_elapsed_ms(now))
    }

    /// Starts the date clock if the hosts' clocks have not. `gateway_unix_ms` is absent from the
    /// requests of releases before 0.10.0.
    pub fn date_ticket(
        &self,
        gateway_unix_ms: Option<u64>,
        leadership_age: Duration,
    ) -> Result<u64, CatalogFailure> {
        let (date_clock, now) = (&mut self.0.lock().date_clock, Instant::now());
        if leadership_age >= SAMPLING_TIMEOUT {
            date_clock.select_reading(gateway_unix_ms.unwrap_or_else(read_wall_clock_ms), now);
        } else if let Some(unix_ms) = gateway_unix_ms.filter(|_| date_clock.has_majority()) {
            date_clock.select_reading(unix_ms, now);
        }
        date_clock.get_unix_ms(now).ok_or_else(|| {
            build_unavailable("no majority of the catalog hosts' clocks agrees on the date")
        })
    }

    pub fn date_mutation(&self) -> PendingDate {
        let mut clocks = self.0.lock();
        // Until this replica issues a ticket, every mutation is refused before its date is used.
        let unix_ms = clocks.date_clock.get_unix_ms(Instant::now());
        let unix_ms = unix_ms.unwrap_or_else(read_wall_clock_ms);
        *clocks.pending_dates.entry(unix_ms).or_default() += 1;
        PendingDate {
            state: self.0.clone(),
            unix_ms,
        }
    }

    /// Returns the hosts' median, or this host's wall clock if the date clock has not started.
    pub fn estimate_real_time(&self) -> u64 {
        let unix_ms = self.0.lock().date_clock.estimate_real_time(Instant::now());
        unix_ms.unwrap_or_else(read_wall_clock_ms)
    }

    pub fn describe_problem(&self) -> Option<String> {
        self.0.lock().date_clock.describe_problem(Instant::now())
    }

    /// Returns the delay until the next round.
    fn record_round(&self, readings: Vec<ClockReading>, host_count: usize) -> Duration {
        let date_clock = &mut self.0.lock().date_clock;
        let (own_unix_ms, now) = (read_wall_clock_ms(), Instant::now());
        date_clock.set_readings(readings, host_count, own_unix_ms, now);
        match date_clock.get_unix_ms(now) {
            Some(_) => SAMPLING_INTERVAL,
            None => FIRST_SAMPLING_INTERVAL,
        }
    }

    fn find_read_date(&self) -> Option<u64> {
        let clocks = self.0.lock();
        let unix_ms = clocks.date_clock.get_unix_ms(Instant::now())?;
        let oldest = clocks.pending_dates.keys().next().copied();
        Some(unix_ms.min(oldest.unwrap_or(unix_ms)))
    }

    /// Returns a date that needs no leader: later mutations follow the last one.
    fn get_past_date(&self, state: &StateMachine) -> u64 {
        let (clocks, unix_ms) = (self.0.lock(), state.get_last_date_unix_ms());
        // The date clock may have stepped back by over a day since.
        let max_unix_ms = clocks.date_clock.get_unix_ms(Instant::now());
        unix_ms.unwrap_or(0).min(max_unix_ms.unwrap_or(u64::MAX))
    }

    fn observe_state(&self, state: &StateMachine) {
        let mut clocks = self.0.lock();
        let branch = state.get_branch_position().and_then(|last| last.branch);
        if let Some(unix_ms) = state.get_unix_ms() {
            let estimate = &mut clocks.catalog_time;
            estimate.observe_command(branch, unix_ms, Instant::now());
        }
    }
}

/// On the leader, returns a date that no mutation precedes unless it has been applied.
pub fn find_leader_date(replica: &Replica) -> Option<u64> {
    get_leadership(replica).ok()?;
    replica.clocks.find_read_date()
}

fn find_recent_leader_date(replica: &Replica) -> Option<LeaderDate> {
    let vote = replica.view.borrow().vote;
    if let Some(unix_ms) = find_leader_date(replica) {
        return Some(LeaderDate {
            unix_ms,
            vote,
            requested_at: Instant::now(),
        });
    }
    let date = replica.clocks.0.lock().leader_date;
    date.filter(|date| date.vote == vote && date.requested_at.elapsed() < MAX_LEADER_DATE_AGE)
}

/// The date precedes the read, so every mutation with an earlier date is in the result.
pub async fn run_dated_query(
    replica: &Replica,
    caller: Identity,
    query: Query,
) -> Result<DatedOutcome, CatalogFailure> {
    let mut attempt_count = 0;
    loop {
        attempt_count += 1;
        let mut leader_date = find_recent_leader_date(replica);
        if leader_date.is_none() {
            // Waits for the end of an election.
            Box::pin(wait_for_commits(replica)).await?;
            Box::pin(fetch_leader_date(replica)).await;
            leader_date = find_recent_leader_date(replica);
        }
        let is_last = attempt_count == MAX_READ_ATTEMPT_COUNT;
        let past_unix_ms = is_last.then(|| replica.clocks.get_past_date(&replica.state));
        let outcome = run_query(replica, caller, query.clone()).await?;
        let vote = replica.view.borrow().vote;
        let unix_ms = leader_date.and_then(|date| (date.vote == vote).then_some(date.unix_ms));
        if let date_unix_ms @ Some(_) = unix_ms.or(past_unix_ms) {
            return Ok(DatedOutcome {
                outcome,
                date_unix_ms,
            });
        }
    }
}

pub async fn track_clocks(replica: Arc<Replica>) -> Result<(), ReplicaError> {
    tokio::join!(sample_wall_clocks(&replica), observe_commands(&replica));
    Ok(())
}

async fn sample_wall_clocks(replica: &Replica) {
    loop {
        // A restored catalog starts with one voter, and an empty replica without a map.
        let mut hosts = list_hosts(replica);
        if hosts.is_empty() {
            hosts.extend(replica.configured_addresses.keys());
        }
        let replies = hosts.iter().map(|&host| read_host_clock(replica, host));
        let (replies, _) = tokio::join!(join_all(replies), fetch_leader_date(replica));
        let readings = replies.into_iter().flatten().collect();
        sleep(replica.clocks.record_round(readings, hosts.len())).await;
    }
}

async fn read_host_clock(replica: &Replica, host: CatalogHostId) -> Option<ClockReading> {
    let sent_at = Instant::now();
    let unix_ms = if host == replica.id.host {
        read_wall_clock_ms()
    } else {
        replica.poll_host(host, PeerRequest::GetWallClock).await?
    };
    Some(ClockReading {
        unix_ms,
        sent_at,
        received_at: Instant::now(),
    })
}

async fn fetch_leader_date(replica: &Replica) -> Option<()> {
    let view = replica.get_view();
    let leader = view
        .leader
        .filter(|_| !view.is_leader && has_ticket_level(&replica.state))?;
    let requested_at = Instant::now();
    let reply = replica.poll_host::<Option<u64>>(leader.host, PeerRequest::GetReadDate);
    let unix_ms = reply.await??;
    let mut clocks = replica.clocks.0.lock();
    clocks.date_clock.follow_leader(unix_ms, Instant::now());
    clocks.leader_date = Some(LeaderDate {
        unix_ms,
        vote: view.vote,
        requested_at,
    });
    Some(())
}

async fn observe_commands(replica: &Replica) {
    let mut applied = replica.applied.clone();
    loop {
        replica.clocks.observe_state(&replica.state);
        sleep(OBSERVATION_INTERVAL).await;
        if applied.changed().await.is_err() {
            return std::future::pending().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn read_is_not_dated_after_a_mutation_that_may_still_commit() {
        let clocks = ReplicaClocks::default();
        let set_clock = |unix_ms| {
            let date_clock = &mut clocks.0.lock().date_clock;
            date_clock.follow_leader(unix_ms, Instant::now());
        };
        assert_eq!(clocks.find_read_date(), None);
        let [first, second] = [1_000_000, 2_000_000].map(|unix_ms| {
            set_clock(unix_ms);
            clocks.date_mutation()
        });
        set_clock(3_000_000);
        for date in [first, second] {
            assert_eq!(clocks.find_read_date(), Some(date.get_unix_ms()));
        }
        assert!(clocks.find_read_date() >= Some(3_000_000));
    }
}
