//! The replica's Prometheus metrics.

use coravel_service::MetricsRegistry;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::metrics::{counter::Counter, gauge::Gauge};

macro_rules! define_metrics {
    ($($field:ident: $type:ty = $initial:expr, $help:literal;)*) => {
        #[derive(Clone)]
        pub struct CatalogMetrics {
            $(#[doc = $help] pub $field: $type,)*
        }

        impl CatalogMetrics {
            pub fn register(registry: &MetricsRegistry) -> Self {
                let metrics = Self { $($field: $initial,)* };
                $(
                    let name = concat!("catalog_", stringify!($field));
                    registry.register(name, $help, metrics.$field.clone());
                )*
                metrics
            }
        }
    };
}

fn build_latency_histogram() -> Histogram {
    Histogram::new(exponential_buckets(0.000_125, 2.0, 16))
}

define_metrics! {
    is_leader: Gauge = Gauge::default(), "1 on the leader";
    is_ready: Gauge = Gauge::default(), "1 on a voter with a confirmed state that receives heartbeats, applies commits and has the lease";
    lease_remaining_seconds: Gauge = Gauge::default(), "Time until this replica's lease from the nodes expires; 0 without one";
    leader_changes: Counter = Counter::default(), "Leaders that this replica has seen elected";
    applied_log_index: Gauge = Gauge::default(), "The last applied Raft log index";
    log_bytes: Gauge = Gauge::default(), "The size of the Raft log";
    disk_free_bytes: Gauge = Gauge::default(), "Free space on the data directory's file system";
    disk_size_bytes: Gauge = Gauge::default(), "The size of the data directory's file system";
    is_full: Gauge = Gauge::default(), "1 while new data is refused because no quorum has free space";
    command_duration_seconds: Histogram = build_latency_histogram(), "Time to decide a command";
    query_duration_seconds: Histogram = build_latency_histogram(), "Time to answer a query";
    failed_requests: Counter = Counter::default(), "Requests answered with Unavailable or OutcomeUnknown";
    map_watchers: Gauge = Gauge::default(), "Open cluster map streams";
    state_hash_confirmations: Counter = Counter::default(), "Comparisons in which a majority of the voters had this replica's state hash";
    is_disputed: Gauge = Gauge::default(), "1 while the voters' state hashes differ and no majority decides";
    state_scrubs: Counter = Counter::default(), "Completed scrubs of the rows and of the files on the device";
    refills: Counter = Counter::default(), "1 if this process retired the files of a corrupt data directory";
    snapshots_installed: Counter = Counter::default(), "Snapshots received from a leader";
    archive_lag_entries: Gauge = Gauge::default(), "Applied log entries that the archive lacks";
    archive_age_seconds: Gauge = Gauge::default(), "Time since this replica's archive held every commit; 0 without an archive";
    backup_age_seconds: Gauge = Gauge::default(), "Time since any replica's archive held every commit, or since the start if none has";
    archive_errors: Counter = Counter::default(), "Failed attempts to write the archive";
}
