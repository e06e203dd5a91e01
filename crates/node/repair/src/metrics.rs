//! Prometheus metrics of the target side. An attempt is one projection in one batch.

use coravel_service::MetricsRegistry;
use prometheus_client::metrics::{counter::Counter, family::Family, gauge::Gauge};

#[derive(Default)]
pub(crate) struct RepairMetrics {
    pub in_flight: Gauge,
    pub receiving: Gauge,
    pub uncommitted_bytes: Gauge,
    pub required_rate: Gauge,
    pub restored_bytes: Counter,
    pub received_bytes: Counter,
    pub batches: Counter,
    pub priority_batches: Counter,
    attempts: Family<[(&'static str, &'static str); 1], Counter>,
}

impl RepairMetrics {
    #[rustfmt::skip]
    pub fn register_metrics(registry: &MetricsRegistry) -> Self {
        let metrics = Self::default();
        for (name, help, gauge) in [
            ("repair_attempts_in_flight", "Attempts with this node as the target", &metrics.in_flight),
            ("repair_receiving_attempts", "Attempts whose batch has received its first block", &metrics.receiving),
            ("repair_uncommitted_bytes", "Bytes that the attempts in flight have received", &metrics.uncommitted_bytes),
            ("repair_required_bytes_per_second", "The rate below which batches get priority", &metrics.required_rate),
        ] {
            registry.register(name, help, gauge.clone());
        }
        for (name, help, counter) in [
            ("repair_restored_bytes", "Verified and committed bytes", &metrics.restored_bytes),
            ("repair_received_bytes", "Bytes received as the target", &metrics.received_bytes),
            ("repair_batches", "Batches started as the target", &metrics.batches),
            ("repair_priority_batches", "Those that were urgent or behind the required rate", &metrics.priority_batches),
        ] {
            registry.register(name, help, counter.clone());
        }
        registry.register("repair_attempts", "Finished attempts by outcome", metrics.attempts.clone());
        metrics
    }

    pub fn count_attempts(&self, outcome: &'static str, count: usize) {
        if count > 0 {
            self.attempts
                .get_or_create(&[("outcome", outcome)])
                .inc_by(count as u64);
        }
    }
}
