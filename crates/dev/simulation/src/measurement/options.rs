//! The options of one measurement.

use crate::cluster::ClusterOptions;
use crate::engine::HostModel;
use clap::{Args, ValueEnum, value_parser};
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Activity {
    /// Replaces the operator of slot 0 while gateways read.
    Rebuild,
    /// Gateways read.
    Read,
    /// One read at a time, of objects whose manifests are not cached.
    ColdRead,
    /// One read at a time, of objects whose manifests are cached.
    CachedRead,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Party {
    /// The first node of slot 1.
    Node,
    /// Every node of slot 1.
    Operator,
    /// The operator that a rebuild replaces. It is stopped unless it is the impaired party.
    PreviousOwner,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Impairment {
    /// Its links have a fifth of their speed.
    Slow,
    /// It is killed, and known to be down before the round.
    Stopped,
    /// It is paused during each round, from half a second after the round's start.
    Paused,
    /// As `paused`, directly after three other operators were paused for five seconds.
    PausedAfterOutage,
}

#[derive(Clone, Debug, Args)]
#[command(args_override_self = true)]
pub struct MeasureOptions {
    pub activity: Activity,
    #[arg(long)]
    pub impairment: Option<Impairment>,
    /// The party that is impaired.
    #[arg(long, default_value = "operator")]
    pub party: Party,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Rounds of the activity are repeated until this many reads have been measured.
    #[arg(long, default_value_t = 200)]
    pub min_reads: usize,
    /// Reads per second at each gateway.
    #[arg(long, default_value_t = 2.0)]
    pub read_rate: f64,
    /// Uploads per second at each gateway, during the reads.
    #[arg(long, default_value_t = 0.0)]
    pub write_rate: f64,
    /// Each read or upload is of this many consecutive objects, 32 at a time.
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u32).range(1..))]
    pub study_size: u32,
    #[arg(long, default_value_t = 60_000_000, value_parser = value_parser!(u32).range(1..))]
    pub object_size: u32,
    #[arg(long, default_value_t = 24, value_parser = value_parser!(u32).range(1..))]
    pub objects: u32,
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u32).range(1..))]
    pub nodes_per_operator: u32,
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u32).range(1..))]
    pub gateways: u32,
    #[arg(long, default_value_t = 32)]
    pub groups: u32,
    #[arg(long, default_value = "5ms", value_parser = humantime::parse_duration)]
    pub min_round_trip: Duration,
    #[arg(long, default_value = "20ms", value_parser = humantime::parse_duration)]
    pub max_round_trip: Duration,
    #[arg(long, default_value_t = 10_000, value_parser = value_parser!(u64).range(1..))]
    pub node_mbit: u64,
    /// The link speed of gateways and catalog replicas.
    #[arg(long, default_value_t = 10_000, value_parser = value_parser!(u64).range(1..))]
    pub gateway_mbit: u64,
    /// Requests per second of a node's disk, once the objects are stored.
    #[arg(long, default_value_t = 20_000, value_parser = value_parser!(u32).range(1..))]
    pub disk_iops: u32,
    /// MB per second of a node's disk.
    #[arg(long, default_value_t = 2000, value_parser = value_parser!(u64).range(1..))]
    pub disk_mb: u64,
    #[arg(long, default_value = "0ms", value_parser = humantime::parse_duration)]
    pub disk_seek_time: Duration,
    /// A gateway has four times as many.
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u32).range(1..100_000))]
    pub node_cores: u32,
}

impl MeasureOptions {
    pub fn build_node_model(&self) -> HostModel {
        HostModel {
            link_bytes_per_second: self.node_mbit * 125_000,
            disk_requests_per_second: self.disk_iops,
            disk_bytes_per_second: self.disk_mb * 1_000_000,
            disk_seek_time: self.disk_seek_time,
            core_count: self.node_cores,
            ..HostModel::default()
        }
    }

    /// The nodes have default hardware, so that storing the objects takes little simulated time.
    pub fn build_cluster_options(&self) -> ClusterOptions {
        ClusterOptions {
            seed: self.seed,
            nodes_per_operator: self.nodes_per_operator,
            gateway_count: self.gateways,
            group_count: self.groups,
            round_trips: [
                self.min_round_trip,
                self.max_round_trip.max(self.min_round_trip),
            ],
            max_clock_skew: Duration::ZERO,
            certificate_age: Duration::ZERO,
            may_lose_power: false,
            records_acknowledgements: false,
            seals_names: false,
            node_model: HostModel::default(),
            server_model: HostModel {
                link_bytes_per_second: self.gateway_mbit * 125_000,
                core_count: 4 * self.node_cores,
                ..HostModel::default()
            },
            configure_catalog: Box::new(|_| {}),
            configure_node: Box::new(|_| {}),
            client_config: Default::default(),
        }
    }
}
