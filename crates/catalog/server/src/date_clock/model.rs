//! A seeded model of five replicas' `DateClock` and `TimeEstimate`, checked against the true time.
//!
//! Wall clocks step, monotonic clocks slew, replies are late or lost, and hosts stop and restart.

use super::{ClockReading, DateClock, MAX_AGREED_RANGE_MS};
use crate::clock::TimeEstimate;
use coravel_protocol::history::BranchId;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::time::{Duration, Instant};

const HOST_COUNT: usize = 5;
const MINORITY_COUNT: usize = HOST_COUNT / 2;
const SEED_COUNT: u64 = 300;
const STEP_COUNT: usize = 400;
const START_UNIX_MS: u64 = 1_800_000_000_000;
const MINUTE_MS: i64 = 60_000;
const DAY_MS: i64 = 1440 * MINUTE_MS;
const MAX_DELAY_MS: u64 = 250;
/// Each is further from the true time than twice `MAX_GATEWAY_ERROR_MS`.
const LARGE_ERRORS_MS: [i64; 5] = [
    0,
    -50 * MINUTE_MS,
    50 * MINUTE_MS,
    -40 * DAY_MS,
    40 * DAY_MS,
];
const MAX_GATEWAY_ERROR_MS: i64 = 15 * MINUTE_MS;

struct Faults {
    /// The first hosts have the clock faults.
    faulty_host_count: usize,
    wall_errors_ms: &'static [i64],
    /// The speed of a monotonic clock, in percent.
    rates: &'static [u64],
}

struct Process {
    date_clock: DateClock,
    estimate: TimeEstimate,
}

struct Host {
    now: Instant,
    rate: u64,
    wall_error_ms: i64,
    process: Option<Process>,
}

struct Leader {
    index: usize,
    start_ms: u64,
    started_at: Instant,
}

/// The last committed command.
#[derive(Default)]
struct Command {
    branch: u64,
    catalog_ms: u64,
    true_ms: u64,
    date_unix_ms: u64,
}

struct Model {
    random: StdRng,
    faults: Faults,
    true_ms: u64,
    hosts: Vec<Host>,
    leader: Option<Leader>,
    last_command: Command,
    /// The date of each command, and the true time at which it was issued.
    dates: Vec<(u64, u64)>,
    /// For each election, the advance of the catalog's time since the last command, the true time
    /// since then, and the new leader's rate.
    elections: Vec<(u64, u64, u64)>,
}

impl Model {
    fn run_seed(seed: u64, faults: Faults) -> Self {
        let hosts = (0..HOST_COUNT).map(|_| Host {
            now: Instant::now(),
            rate: 100,
            wall_error_ms: 0,
            process: None,
        });
        let mut model = Self {
            random: StdRng::seed_from_u64(seed),
            faults,
            true_ms: START_UNIX_MS,
            hosts: hosts.collect(),
            leader: None,
            last_command: Command {
                true_ms: START_UNIX_MS,
                ..Command::default()
            },
            dates: Vec::new(),
            elections: Vec::new(),
        };
        (0..STEP_COUNT).for_each(|_| model.run_step());
        model
    }

    fn run_step(&mut self) {
        let index = self.random.random_range(0..HOST_COUNT);
        match self.random.random_range(0..40) {
            0 => self.stop_host(index),
            1 if self.random.random_bool(0.3) => (0..HOST_COUNT).for_each(|i| self.stop_host(i)),
            2..6 => self.start_host(index),
            6..10 if index < self.faults.faulty_host_count => self.disturb_clocks(index),
            10 => self.leader = None,
            11..25 => self.sample_clocks(index),
            _ if self.leader.is_none() => self.elect_leader(index),
            _ => self.commit_mutation(),
        }
        self.advance_time();
    }

    fn advance_time(&mut self) {
        let duration_ms = self.random.random_range(0..MAX_DELAY_MS);
        self.true_ms += duration_ms;
        for host in &mut self.hosts {
            host.now += Duration::from_micros(duration_ms * host.rate * 10);
        }
    }

    fn disturb_clocks(&mut self, index: usize) {
        let host = &mut self.hosts[index];
        host.wall_error_ms = *self.faults.wall_errors_ms.choose(&mut self.random).unwrap();
        // The check of an election needs one rate since the last command.
        if self.leader.is_some() && host.process.is_none() {
            host.rate = *self.faults.rates.choose(&mut self.random).unwrap();
        }
    }

    fn stop_host(&mut self, index: usize) {
        self.hosts[index].process = None;
        if !self.has_quorum() || self.leader.as_ref().map(|leader| leader.index) == Some(index) {
            self.leader = None;
        }
    }

    fn start_host(&mut self, index: usize) {
        let host = &mut self.hosts[index];
        host.process.get_or_insert_with(|| Process {
            date_clock: DateClock::default(),
            estimate: TimeEstimate::new(host.now),
        });
    }

    fn has_quorum(&self) -> bool {
        let hosts = self.hosts.iter();
        hosts.filter(|host| host.process.is_some()).count() > MINORITY_COUNT
    }

    fn read_wall_clock(&self, index: usize) -> u64 {
        self.true_ms
            .strict_add_signed(self.hosts[index].wall_error_ms)
    }

    fn read_date(&self, index: usize) -> Option<u64> {
        let host = &self.hosts[index];
        host.process.as_ref()?.date_clock.get_unix_ms(host.now)
    }

    /// Each host reads its clock at the start, in the middle or at the end of the round trip.
    fn sample_clocks(&mut self, index: usize) {
        let sent_at = self.hosts[index].now;
        let leader_date = (self.leader.as_ref())
            .filter(|leader| leader.index != index)
            .and_then(|leader| self.read_date(leader.index));
        let phases = [(); HOST_COUNT].map(|()| self.random.random_range(0..3));
        let mut replies = Vec::new();
        for phase in 0..3 {
            if phase > 0 {
                self.advance_time();
            }
            for peer in (0..HOST_COUNT).filter(|&peer| phases[peer] == phase) {
                let is_delivered = peer == index || self.random.random_bool(0.9);
                if is_delivered && self.hosts[peer].process.is_some() {
                    replies.push(self.read_wall_clock(peer));
                }
            }
        }
        let (own_unix_ms, now) = (self.read_wall_clock(index), self.hosts[index].now);
        let Some(Process { date_clock, .. }) = &mut self.hosts[index].process else {
            return;
        };
        if let Some(unix_ms) = leader_date {
            date_clock.follow_leader(unix_ms, now);
        }
        let readings = replies.into_iter().map(|unix_ms| ClockReading {
            unix_ms,
            sent_at,
            received_at: now,
        });
        date_clock.set_readings(readings.collect(), HOST_COUNT, own_unix_ms, now);
    }

    fn observe_command(&mut self, index: usize) {
        let (host, command) = (&mut self.hosts[index], &self.last_command);
        if let Some(Process { estimate, .. }) = &mut host.process {
            let branch = Some(BranchId(command.branch));
            estimate.observe_command(branch, command.catalog_ms, host.now);
        }
    }

    fn elect_leader(&mut self, index: usize) {
        self.observe_command(index);
        let has_quorum = self.has_quorum();
        let (host, command) = (&mut self.hosts[index], &mut self.last_command);
        let Some(process) = host.process.as_mut().filter(|_| has_quorum) else {
            return;
        };
        process
            .date_clock
            .raise_floor(command.date_unix_ms, host.now);
        let advance_ms = process.estimate.get_elapsed_ms(host.now);
        self.elections
            .push((advance_ms, self.true_ms - command.true_ms, host.rate));
        command.branch += 1;
        command.catalog_ms += advance_ms;
        command.true_ms = self.true_ms;
        self.leader = Some(Leader {
            index,
            start_ms: command.catalog_ms,
            started_at: host.now,
        });
    }

    fn commit_mutation(&mut self) {
        let leader = self.leader.as_ref().expect("run_step has checked it");
        let host = &mut self.hosts[leader.index];
        let process = host.process.as_mut().expect("a stopped host does not lead");
        let gateway_error_ms = self
            .random
            .random_range(-MAX_GATEWAY_ERROR_MS..=MAX_GATEWAY_ERROR_MS);
        if process.date_clock.has_majority() {
            let gateway_unix_ms = self.true_ms.strict_add_signed(gateway_error_ms);
            process.date_clock.select_reading(gateway_unix_ms, host.now);
        }
        let Some(date_unix_ms) = process.date_clock.get_unix_ms(host.now) else {
            return;
        };
        self.dates.push((date_unix_ms, self.true_ms));
        self.last_command = Command {
            catalog_ms: leader.start_ms + (host.now - leader.started_at).as_millis() as u64,
            true_ms: self.true_ms,
            date_unix_ms,
            ..self.last_command
        };
        for index in 0..HOST_COUNT {
            if self.random.random_bool(0.8) {
                self.advance_time();
                self.observe_command(index);
            }
        }
    }

    fn get_max_date_error_ms(&self) -> u64 {
        let dates = self.dates.iter();
        let errors_ms = dates.map(|&(date_unix_ms, true_ms)| date_unix_ms.abs_diff(true_ms));
        errors_ms.max().unwrap_or(0)
    }
}

/// Runs every seed, and fails if they have too few dates or elections to check anything.
fn check_seeds(build_faults: fn() -> Faults, check_model: fn(&Model, u64)) {
    let (mut date_count, mut election_count) = (0, 0);
    for seed in 0..SEED_COUNT {
        let model = Model::run_seed(seed, build_faults());
        check_model(&model, seed);
        date_count += model.dates.len() as u64;
        election_count += model.elections.len() as u64;
    }
    assert!(date_count > 50 * SEED_COUNT, "date_count={date_count}");
    assert!(election_count > 5 * SEED_COUNT, "{election_count}");
}

#[test]
fn steps_of_two_clocks_misdate_nothing() {
    let build_faults = || Faults {
        faulty_host_count: MINORITY_COUNT,
        wall_errors_ms: &LARGE_ERRORS_MS,
        rates: &[100],
    };
    check_seeds(build_faults, |model, seed| {
        let error_ms = model.get_max_date_error_ms();
        assert!(error_ms <= MAX_AGREED_RANGE_MS, "seed={seed} {error_ms} ms");
    });
}

#[test]
fn slews_of_two_clocks_misdate_by_no_more_than_their_drift() {
    let build_faults = || Faults {
        faulty_host_count: MINORITY_COUNT,
        wall_errors_ms: &LARGE_ERRORS_MS,
        rates: &[90, 100, 110],
    };
    check_seeds(build_faults, |model, seed| {
        let drift_ms = (model.true_ms - START_UNIX_MS) / 10;
        let error_ms = model.get_max_date_error_ms();
        assert!(error_ms <= drift_ms, "seed={seed} {error_ms} ms");
    });
}

#[test]
fn dates_ascend_while_all_clocks_step_within_a_day() {
    let build_faults = || Faults {
        faulty_host_count: HOST_COUNT,
        wall_errors_ms: &[0, 300, -20_000, -50 * MINUTE_MS, 20 * 60 * MINUTE_MS],
        rates: &[90, 100, 110],
    };
    check_seeds(build_faults, |model, seed| {
        assert!(model.dates.is_sorted_by_key(|date| date.0), "seed={seed}");
    });
}

#[test]
fn election_adds_at_most_the_time_since_the_last_command() {
    let build_faults = || Faults {
        faulty_host_count: HOST_COUNT,
        wall_errors_ms: &LARGE_ERRORS_MS,
        rates: &[90, 100, 110],
    };
    check_seeds(build_faults, |model, seed| {
        for &(advance_ms, elapsed_ms, rate) in &model.elections {
            assert!(
                advance_ms <= elapsed_ms * rate / 100,
                "seed={seed} advance_ms={advance_ms} elapsed_ms={elapsed_ms} rate={rate}"
            );
        }
    });
}
