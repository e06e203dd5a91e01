//! The client's Prometheus metrics.

use coravel_service::MetricsRegistry;
use prometheus_client::metrics::{counter::Counter, gauge::Gauge};

macro_rules! define_counters {
    ($($name:ident: $help:literal,)*) => {
        #[derive(Default)]
        pub(crate) struct ClientMetrics {
            $(pub $name: Counter,)*
            pub write_limit: Gauge,
        }

        impl ClientMetrics {
            pub fn register_counters(&self, registry: &MetricsRegistry) {
                $(registry.register(
                    concat!("client_", stringify!($name)),
                    $help,
                    self.$name.clone(),
                );)*
                registry.register(
                    "client_write_limit",
                    "The writes that could run at once when the last one arrived",
                    self.write_limit.clone(),
                );
            }
        }
    };
}

define_counters! {
    read_bytes: "Object bytes decoded and authenticated",
    cached_read_bytes: "The part of read_bytes that came from the stripe cache",
    segment_reads: "Ranges of segments that were requested",
    hedges: "Projections requested in place of a source that lagged",
    hedge_wins: "Sources that were still lagging when their hedge caught up",
    explorations: "Projections requested as a fifth source, to measure a node that is not in use",
    discarded_read_bytes: "Object bytes that were requested and then cancelled for a slow consumer or link",
    source_failures: "Projection reads that failed or ended early",
    corrupt_blocks: "Received blocks that differ from the authenticated stripe's projection",
    unreadable_segments: "Segment reads that failed for lack of 4 projections",
    manifest_cache_hits: "Lookups that confirmed a cached manifest",
    overlapped_lookups: "Reads whose requests preceded the lookup that confirmed their manifest",
    written_bytes: "Object bytes in segments that reached the write quorum",
    segment_writes: "Segments that reached the write quorum",
    segment_retries: "Segments that were written again under a new ID",
    incomplete_transfers: "Projections of started segments that were skipped, failed or abandoned",
    cancelled_transfers: "Projections that were cancelled because their unsent data exceeded memory_bytes",
    unknown_outcomes: "Mutations that ended with an unknown outcome",
    audited_projections: "Projections that were read and compared with their digest",
    audit_failures: "Audited projections that were absent or differed from their digest",
}
