//! Keeps a replica's clocks current, and dates mutations and reads.
//!
//! Every replica samples the voters' wall clocks, so a new leader has their median at once.

use super::{leadership::get_leadership, reads::run_query};
use crate::clock::{CatalogClock, TimeEstimate};
use crate::date_clock::{ClockReading, DateClock};
use crate::internal::PeerRequest;
use crate::replica::Replica;
use coravel_catalog_raft::ReplicaError;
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
/// Replaces `SAMPLING_INTERVAL` until a majority of the voters has answered.
const FIRST_SAMPLING_INTERVAL: Duration = Duration::from_millis(100);
/// Bounds the cost of observing commands on a busy replica.
const OBSERVATION_INTERVAL: Duration = Duration::from_millis(50);
/// A follower does not date a read with an older date from the leader.
const MAX_LEADER_DATE_AGE: Duration = Duration::from_secs(3);

struct ClockState {
    date_clock: DateClock,
    /// The number of mutations of each date that may still commit.
    pending_dates: BTreeMap<u64, usize>,
    /// The last result of `find_leader_date` on the leader.
    leader_date: Option<ClockReading>,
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

fn read_own_clock() -> ClockReading {
    ClockReading {
        unix_ms: read_wall_clock_ms(),
        read_at: Instant::now(),
    }
}

fn has_ticket_level(state: &StateMachine) -> bool {
    uses_tickets(state.get_map().membership.feature_level)
}

impl Default for ReplicaClocks {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(ClockState {
            date_clock: DateClock::new(read_own_clock()),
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
        clocks.date_clock.advance_to(last_date_unix_ms, now);
        clock.add_elapsed_ms(clocks.catalog_time.get_elapsed_ms(now))
    }

    pub fn has_sampled_majority(&self) -> bool {
        self.0.lock().date_clock.has_majority()
    }

    pub fn get_date_unix_ms(&self) -> u64 {
        self.0.lock().date_clock.get_unix_ms(Instant::now())
    }

    pub fn date_mutation(&self) -> PendingDate {
        let mut clocks = self.0.lock();
        let unix_ms = clocks.date_clock.get_unix_ms(Instant::now());
        *clocks.pending_dates.entry(unix_ms).or_default() += 1;
        PendingDate {
            state: self.0.clone(),
            unix_ms,
        }
    }

    fn find_read_date(&self) -> Option<u64> {
        let clocks = self.0.lock();
        let unix_ms = clocks.date_clock.get_unix_ms(Instant::now());
        let oldest = clocks.pending_dates.keys().next().copied();
        let has_majority = clocks.date_clock.has_majority();
        has_majority.then(|| unix_ms.min(oldest.unwrap_or(unix_ms)))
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

/// The date precedes the read, so every mutation with an earlier date is in the result.
pub async fn run_dated_query(
    replica: &Replica,
    caller: Identity,
    query: Query,
) -> Result<DatedOutcome, CatalogFailure> {
    let vote = replica.view.borrow().vote;
    let date_unix_ms = find_leader_date(replica).or_else(|| {
        let date = replica.clocks.0.lock().leader_date?;
        (date.read_at.elapsed() < MAX_LEADER_DATE_AGE).then_some(date.unix_ms)
    });
    let outcome = run_query(replica, caller, query).await?;
    // A deposed leader does not know the pending dates of its successor.
    let was_deposed = vote.leader_id.node_id == replica.id && replica.view.borrow().vote != vote;
    Ok(DatedOutcome {
        outcome,
        date_unix_ms: date_unix_ms.filter(|_| !was_deposed),
    })
}

pub async fn track_clocks(replica: Arc<Replica>) -> Result<(), ReplicaError> {
    tokio::join!(sample_wall_clocks(&replica), observe_commands(&replica));
    Ok(())
}

async fn sample_wall_clocks(replica: &Replica) {
    loop {
        let hosts = replica.list_voter_hosts();
        let samples = hosts.iter().map(|&host| sample_wall_clock(replica, host));
        tokio::join!(join_all(samples), fetch_leader_date(replica));
        if replica.clocks.has_sampled_majority() {
            sleep(SAMPLING_INTERVAL).await;
        } else {
            sleep(FIRST_SAMPLING_INTERVAL).await;
        }
    }
}

async fn sample_wall_clock(replica: &Replica, host: CatalogHostId) -> Option<()> {
    let reading = if host == replica.id.host {
        read_own_clock()
    } else {
        let sent_at = Instant::now();
        let unix_ms = replica.poll_host(host, PeerRequest::GetWallClock).await?;
        ClockReading::from_reply(unix_ms, sent_at, read_own_clock())
    };
    let voters = replica.list_voter_hosts();
    let date_clock = &mut replica.clocks.0.lock().date_clock;
    date_clock.add_reading(host, reading, &voters, Instant::now());
    Some(())
}

async fn fetch_leader_date(replica: &Replica) -> Option<()> {
    let view = replica.get_view();
    let leader = view
        .leader
        .filter(|_| !view.is_leader && has_ticket_level(&replica.state))?;
    let read_at = Instant::now();
    let reply = replica.poll_host::<Option<u64>>(leader.host, PeerRequest::GetReadDate);
    let unix_ms = reply.await??;
    replica.clocks.0.lock().leader_date = Some(ClockReading { unix_ms, read_at });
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
        let (clocks, host) = (ReplicaClocks::default(), CatalogHostId(0));
        let set_clock = |unix_ms| {
            let read_at = Instant::now();
            let date_clock = &mut clocks.0.lock().date_clock;
            date_clock.add_reading(
                host,
                ClockReading { unix_ms, read_at },
                &[host].into(),
                read_at,
            );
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
