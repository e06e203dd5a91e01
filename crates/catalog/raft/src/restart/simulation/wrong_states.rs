//! Adds state hashes to the simulation: replicas compare them, answer clients, send snapshots, and
//! are refilled. Up to two start with a wrong state (I18).
//!
//! A refilled replica is out of Raft until it has the leader's state. It then resumes with its
//! earlier log and vote, because the model's membership is fixed.

use super::{REPLICA_COUNT, Role, Simulation, Violation, Weakening, get_id};
use crate::verdict::{HashVote, HashVotes, Verdict, classify_hash};
use coravel_catalog_state::StateHash;
use rand::Rng;

const RIGHT_HASH: u128 = 0;
/// The hashes of hosts 0 and 1. The start orders put them at every position.
const INITIAL_HASHES: [[u128; 2]; 4] = [[0, 0], [1, 0], [1, 1], [1, 2]];
/// This host has the right state and, in half of the runs, a marker from an earlier verdict.
const MARKED_HOST: usize = 2;
const MAX_STEP_COUNT_BETWEEN_STARTS: usize = 120;
const MAX_RECOVERY_STEP_COUNT: usize = 20_000;

#[derive(Clone, Copy, Default)]
struct HostState {
    hash: u128,
    /// Whether the service manager restarts the process.
    is_enabled: bool,
    is_trusted: bool,
    has_marker: bool,
    is_learner: bool,
}

struct Scenario {
    raft: Simulation,
    states: [HostState; REPLICA_COUNT],
    refill_count: usize,
}

/// Returns the number of refills, or a violation and the run that shows it.
pub fn run_every_start_order(
    seed: u64,
    weakening: Option<Weakening>,
) -> Result<usize, (Violation, String)> {
    let mut refill_count = 0;
    let mut run_seed = seed << 32;
    for order in list_permutations(REPLICA_COUNT) {
        for (hashes, has_marker) in INITIAL_HASHES
            .into_iter()
            .flat_map(|hashes| [(hashes, false), (hashes, true)])
        {
            run_seed += 1;
            let mut scenario = Scenario {
                raft: Simulation::new(run_seed, weakening),
                states: Default::default(),
                refill_count: 0,
            };
            [scenario.states[0].hash, scenario.states[1].hash] = hashes;
            scenario.states[MARKED_HOST].has_marker = has_marker;
            scenario.run_start_order(&order).map_err(|violation| {
                (
                    violation,
                    format!(
                        "seed {run_seed}, order {order:?}, hashes {hashes:?}, marker {has_marker}"
                    ),
                )
            })?;
            refill_count += scenario.refill_count;
        }
    }
    Ok(refill_count)
}

fn list_permutations(count: usize) -> Vec<Vec<usize>> {
    (0..count).fold(vec![Vec::new()], |orders, host| {
        let insert_host = |order: Vec<usize>| {
            (0..=host).map(move |index| [&order[..index], &[host], &order[index..]].concat())
        };
        orders.into_iter().flat_map(insert_host).collect()
    })
}

impl Scenario {
    /// Starts the hosts in `order`, restarts one, and requires five trusted replicas.
    fn run_start_order(&mut self, order: &[usize]) -> Result<(), Violation> {
        for &host in order {
            self.states[host].is_enabled = true;
            self.run_random_steps()?;
        }
        let host = self.raft.random.random_range(0..REPLICA_COUNT);
        self.stop_process(host);
        self.states[host].is_enabled = false;
        self.run_random_steps()?;
        self.states[host].is_enabled = true;
        for _ in 0..MAX_RECOVERY_STEP_COUNT {
            self.run_step()?;
            if self.states.iter().all(|state| state.is_trusted) {
                return Ok(());
            }
            // Two empty disks and a restart: the restart rule needs an administrator.
            if self.states.iter().filter(|state| state.is_learner).count() >= 2
                && let Some(process) = &mut self.raft.hosts[host].process
            {
                process.rule.confirm_disk();
            }
        }
        Err(Violation::NoRecovery)
    }

    fn run_random_steps(&mut self) -> Result<(), Violation> {
        let count = self
            .raft
            .random
            .random_range(0..MAX_STEP_COUNT_BETWEEN_STARTS);
        (0..count).try_for_each(|_| self.run_step())
    }

    fn run_step(&mut self) -> Result<(), Violation> {
        let host = self.raft.random.random_range(0..REPLICA_COUNT);
        match self.raft.random.random_range(0..100) {
            0..15 => self.start_process(host),
            15..20 => self.raft.start_election(host),
            20..35 => (0..REPLICA_COUNT).for_each(|host| self.raft.replicate_log(host)),
            35..50 => self.compare_hash(host)?,
            50..55 => self.send_snapshot(host)?,
            _ => self.raft.finish_probe_round(host),
        }
        while self.raft.deliver_message() {}
        if self.raft.has_conflict {
            return Err(Violation::ConflictingCommit);
        }
        Ok(())
    }

    fn is_active(&self, host: usize) -> bool {
        let process = self.raft.hosts[host].process.as_ref();
        process.is_some_and(|process| process.rule.is_active())
    }

    /// Returns the leader with the latest vote, if the active replicas are a quorum.
    fn find_leader(&self) -> Option<usize> {
        let active_hosts = (0..REPLICA_COUNT).filter(|&host| self.is_active(host));
        let leaders = active_hosts.clone().filter(|&host| {
            let process = self.raft.hosts[host].process.as_ref();
            process.is_some_and(|process| matches!(process.role, Role::Leader { .. }))
        });
        let leader = leaders.max_by_key(|&host| self.raft.hosts[host].disk.vote);
        leader.filter(|_| active_hosts.count() >= super::QUORUM)
    }

    fn start_process(&mut self, host: usize) {
        let has_healthy_quorum = self
            .find_leader()
            .is_some_and(|leader| self.states[leader].is_trusted);
        let state = &mut self.states[host];
        if !state.is_enabled || state.is_learner {
            return;
        }
        if state.has_marker && has_healthy_quorum {
            (state.has_marker, state.is_learner) = (false, true);
        } else if !state.has_marker || self.raft.weakening != Some(Weakening::TrustEveryMarker) {
            state.has_marker = false;
            self.raft.start_process(host);
        }
    }

    fn stop_process(&mut self, host: usize) {
        self.raft.hosts[host].process = None;
        self.states[host].is_trusted = false;
    }

    /// Collects the votes of the running replicas, and loses some replies.
    fn fetch_verdict(&mut self, host: usize) -> Verdict {
        let mut votes = HashVotes::new();
        for other in 0..REPLICA_COUNT {
            let is_running = self.raft.hosts[other].process.is_some();
            if other == host || (is_running && self.raft.random.random_bool(0.8)) {
                let (hash, is_active) = (StateHash(self.states[other].hash), self.is_active(other));
                votes.insert(get_id(other), HashVote { hash, is_active });
            }
        }
        let voters = match self.raft.weakening {
            Some(Weakening::IgnoreAbsentVoters) => votes.keys().copied().collect(),
            _ => (0..REPLICA_COUNT).map(get_id).collect(),
        };
        classify_hash(StateHash(self.states[host].hash), &votes, &[voters])
    }

    fn compare_hash(&mut self, host: usize) -> Result<(), Violation> {
        if !self.is_active(host) {
            return Ok(());
        }
        let verdict = self.fetch_verdict(host);
        let state = &mut self.states[host];
        state.is_trusted = verdict.update_trust(state.is_trusted);
        if state.is_trusted && state.hash != RIGHT_HASH {
            return Err(Violation::WrongAnswer);
        }
        if verdict == Verdict::Outvoted {
            if state.hash == RIGHT_HASH {
                return Err(Violation::RightStateOutvoted);
            }
            state.has_marker = true;
            self.stop_process(host);
        }
        Ok(())
    }

    /// Any follower may need a snapshot. It promotes a learner.
    fn send_snapshot(&mut self, host: usize) -> Result<(), Violation> {
        let is_running = self.raft.hosts[host].process.is_some();
        let is_reachable =
            is_running || (self.states[host].is_learner && self.states[host].is_enabled);
        let Some(leader) = self
            .find_leader()
            .filter(|&leader| leader != host && is_reachable)
        else {
            return Ok(());
        };
        let is_permitted = match self.fetch_verdict(leader) {
            Verdict::Confirmed => true,
            Verdict::Unconfirmed => self.raft.weakening == Some(Weakening::CopyUnconfirmedState),
            Verdict::Outvoted | Verdict::Disputed => false,
        };
        if !is_permitted {
            return Ok(());
        }
        if self.states[leader].hash != RIGHT_HASH {
            return Err(Violation::WrongStateCopied);
        }
        self.states[host].hash = RIGHT_HASH;
        if std::mem::take(&mut self.states[host].is_learner) {
            self.refill_count += 1;
            self.raft.start_process(host);
            let process = self.raft.hosts[host].process.as_mut();
            process.expect("the replica runs").rule.activate_replica();
        }
        Ok(())
    }
}
