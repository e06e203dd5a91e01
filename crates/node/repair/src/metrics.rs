//! Prometheus metrics of repair.

use coravel_chain::GaugeGuard;
use coravel_service::MetricsRegistry;
use prometheus_client::metrics::{counter::Counter, family::Family, gauge::Gauge};
use std::sync::atomic::AtomicU64;

#[derive(Default)]
pub(crate) struct RepairMetrics {
    pub in_flight: Gauge,
    receiving: Gauge,
    pub uncommitted_bytes: Gauge,
    pub rate_limit: Gauge,
    pub read_delay: Gauge<f64, AtomicU64>,
    pub restored_bytes: Counter,
    pub received_bytes: Counter,
    attempts: Family<[(&'static str, &'static str); 1], Counter>,
}

impl RepairMetrics {
    pub fn register_metrics(registry: &MetricsRegistry) -> Self {
        let metrics = Self::default();
        for (name, help, gauge) in [
            (
                "repair_attempts_in_flight",
                "Attempts with this node as the target",
                &metrics.in_flight,
            ),
            (
                "repair_receiving_attempts",
                "Attempts in flight that have received their first block",
                &metrics.receiving,
            ),
            (
                "repair_uncommitted_bytes",
                "Bytes that the attempts in flight have received",
                &metrics.uncommitted_bytes,
            ),
            (
                "repair_rate_limit_bytes_per_second",
                "The limit that read delay has set on this target, or 0",
                &metrics.rate_limit,
            ),
        ] {
            registry.register(name, help, gauge.clone());
        }
        for (name, help, counter) in [
            (
                "repair_restored_bytes",
                "Verified and committed bytes",
                &metrics.restored_bytes,
            ),
            (
                "repair_received_bytes",
                "Bytes received as the target",
                &metrics.received_bytes,
            ),
        ] {
            registry.register(name, help, counter.clone());
        }
        registry.register(
            "repair_read_delay_seconds",
            "Queueing delay of foreground reads at this target's latest probe",
            metrics.read_delay.clone(),
        );
        registry.register(
            "repair_attempts",
            "Finished attempts by outcome",
            metrics.attempts.clone(),
        );
        metrics
    }

    pub fn track_attempt(&self) -> GaugeGuard {
        GaugeGuard::new(&self.in_flight, 1)
    }

    pub fn track_receiving_attempt(&self) -> GaugeGuard {
        GaugeGuard::new(&self.receiving, 1)
    }

    pub fn count_attempt(&self, outcome: &'static str) {
        self.attempts.get_or_create(&[("outcome", outcome)]).inc();
    }
}
