//! The seeded hardware and configuration of a run's cluster.

use crate::cluster::ClusterOptions;
use crate::engine::HostModel;
use coravel_client::ClientConfig;
use coravel_history::{SEGMENT_SIZE, STRIPE_SIZE};
use rand::{Rng, rngs::SmallRng, seq::IndexedRandom};
use std::time::Duration;

const SECOND: Duration = Duration::from_secs(1);

/// Short periods make mark-out, release, garbage collection, audits, scrubs and snapshots happen.
pub fn choose_cluster_options(random: &mut SmallRng) -> ClusterOptions {
    let mut choose_one = |choices: &[u64]| *choices.choose(random).expect("choices is not empty");
    let max_round_trip = Duration::from_millis(choose_one(&[1, 20, 20, 60]));
    let model = HostModel {
        link_bytes_per_second: choose_one(&[1000, 10_000]) * 125_000,
        disk_requests_per_second: choose_one(&[500, 20_000]) as u32,
        ..HostModel::default()
    };
    // The shortest is below the renewal interval, so leases expire under writes in flight.
    let lease_timeout = Duration::from_millis(choose_one(&[1500, 15_000, 15_000]));
    let retained_log_bytes = choose_one(&[0, 64 << 20]);
    let mark_out_timeout = Duration::from_secs(choose_one(&[1, 1, 600]));
    // Sweeps, scrubs and audits would find a lost projection, and its repair would hide the loss.
    let check_interval = Duration::from_secs(choose_one(&[3, 86_400]));
    let mut client_config = ClientConfig {
        segment_size: SEGMENT_SIZE,
        stripe_data_size: STRIPE_SIZE,
        ..ClientConfig::default()
    };
    client_config.audit.interval = check_interval;
    ClusterOptions {
        nodes_per_operator: choose_one(&[1, 2, 2, 3]) as u32,
        gateway_count: 2,
        group_count: choose_one(&[4, 16]) as u32,
        round_trips: [max_round_trip / 4, max_round_trip],
        max_clock_skew: Duration::from_secs(choose_one(&[0, 20])),
        certificate_age: Duration::ZERO,
        seed: random.random(),
        may_lose_power: true,
        records_acknowledgements: false,
        seals_names: false,
        node_model: model,
        server_model: model,
        configure_catalog: Box::new(move |config| {
            config.monitor.report_timeout = SECOND * 5 / 2;
            config.monitor.mark_out_timeout = mark_out_timeout;
            config.monitor.mark_in_delay = SECOND / 2;
            config.monitor.grace_period = SECOND;
            config.monitor.tombstone_retention = 2 * SECOND;
            config.monitor.lease_timeout = lease_timeout;
            config.storage.retained_log_bytes = retained_log_bytes;
        }),
        configure_node: Box::new(move |config| {
            config.sweep_interval = check_interval;
            config.scrub_interval = 4 * check_interval;
        }),
        client_config,
    }
}
