//! The seeded clock faults of one round.

use crate::cluster::{Cluster, REPLICA_COUNT};
use crate::engine::HostId;
use rand::{Rng, rngs::SmallRng, seq::IndexedRandom, seq::SliceRandom};
use std::collections::BTreeMap;

const MINUTE_MS: i64 = 60_000;
pub const DAY_MS: i64 = 24 * 60 * MINUTE_MS;
/// They straddle the limits of an hour for a replica and of a day for a certificate.
const CATALOG_STEPS_MS: [i64; 5] = [
    MINUTE_MS,
    50 * MINUTE_MS,
    50 * MINUTE_MS,
    20 * 60 * MINUTE_MS,
    40 * DAY_MS,
];
/// S3 refuses the requests of a client that differs from its gateway by 15 minutes.
const GATEWAY_STEPS_MS: [i64; 2] = [MINUTE_MS, 14 * MINUTE_MS];
/// The greatest slew of chrony. All slews of a round have one sign, so speeds differ by under 10%.
const SLEW_PPM: i64 = 83_333;

/// What happens while the clocks are wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disruption {
    /// Only requests.
    None,
    /// Every replica is killed, and two start later than the others.
    Restart,
    /// A gateway pauses, and the leader stops meanwhile.
    Handover,
    /// The catalog is restored from a backup that has every acknowledged write.
    Restore,
    /// The faults of an ordinary round, except those that destroy a node's data.
    Faults,
}

#[derive(Clone, Debug)]
pub struct ClockPlan {
    pub steps_ms: BTreeMap<HostId, i64>,
    pub slewed_hosts: Vec<HostId>,
    pub slew_ppm: i64,
    pub disruption: Disruption,
    /// Those with a step come first. The first restores the backup, and the last start late.
    pub replicas: Vec<HostId>,
}

fn choose_one<T: Clone>(choices: &[T], random: &mut SmallRng) -> T {
    let choice = choices.choose(random);
    choice.expect("choices is not empty").clone()
}

fn choose_signed(magnitudes: &[i64], random: &mut SmallRng) -> i64 {
    choose_one(magnitudes, random) * choose_one(&[-1, 1], random)
}

pub fn generate_clock_plan(cluster: &Cluster, leader: HostId, random: &mut SmallRng) -> ClockPlan {
    use Disruption::{Faults, Handover, Restart, Restore};
    let mut replicas = Vec::from_iter(0..REPLICA_COUNT);
    replicas.shuffle(random);
    let disruption = [
        Disruption::None,
        Restart,
        Restart,
        Handover,
        Restore,
        Faults,
    ];
    let disruption = choose_one(&disruption, random);
    let mut slewed_hosts = Vec::new();
    if random.random_bool(if disruption == Handover { 0.9 } else { 0.2 }) {
        let host_sets = [
            vec![leader],
            vec![leader],
            replicas[..2].to_vec(),
            replicas.clone(),
            cluster.gateways.clone(),
        ];
        slewed_hosts = choose_one(&host_sets, random);
    }
    let has_steps = slewed_hosts.is_empty() || random.random_bool(0.3);
    let mut steps_ms = has_steps.then(|| choose_steps(cluster, &replicas, random));
    // Two wrong clocks are half of the four replicas with which a catalog restarts.
    if disruption == Restart && random.random_bool(0.4) {
        let step_ms = choose_signed(&CATALOG_STEPS_MS, random);
        steps_ms = Some([(replicas[0], step_ms), (replicas[1], step_ms)].into());
    }
    ClockPlan {
        steps_ms: steps_ms.unwrap_or_default(),
        slewed_hosts,
        slew_ppm: choose_signed(&[SLEW_PPM], random),
        disruption,
        replicas,
    }
}

fn choose_steps(
    cluster: &Cluster,
    replicas: &[HostId],
    random: &mut SmallRng,
) -> BTreeMap<HostId, i64> {
    let catalog_step_ms = choose_signed(&CATALOG_STEPS_MS, random);
    let gateway_step_ms = choose_signed(&GATEWAY_STEPS_MS, random);
    let mut steps_ms = BTreeMap::new();
    let mut add_steps = |hosts: &[HostId], step_ms| {
        steps_ms.extend(hosts.iter().map(|&host| (host, step_ms)));
    };
    match random.random_range(0..10) {
        0..5 => {
            add_steps(&replicas[..random.random_range(1..=2)], catalog_step_ms);
            if random.random_bool(0.2) {
                add_steps(&replicas[1..2], -catalog_step_ms);
            }
            // After a restart of all replicas, the nearest to a gateway's clock starts the dates.
            if catalog_step_ms.abs() > 3 * gateway_step_ms.abs() && random.random_bool(0.3) {
                add_steps(&cluster.gateways[..1], gateway_step_ms);
            }
        }
        5..8 => add_steps(
            &replicas[..random.random_range(3..=REPLICA_COUNT)],
            catalog_step_ms,
        ),
        8 => add_steps(&cluster.gateways, gateway_step_ms),
        _ => {
            add_steps(replicas, gateway_step_ms);
            add_steps(&cluster.gateways, gateway_step_ms);
        }
    }
    if random.random_bool(0.3) {
        let operator = cluster.operators.choose(random).expect("six slots");
        add_steps(&operator.hosts, choose_signed(&CATALOG_STEPS_MS, random));
    }
    steps_ms
}
