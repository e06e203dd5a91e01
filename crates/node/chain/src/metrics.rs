//! Prometheus metrics of repair.

use coravel_service::MetricsRegistry;
use prometheus_client::metrics::{counter::Counter, family::Family, gauge::Gauge};
use std::sync::atomic::AtomicU64;

#[derive(Default)]
pub(crate) struct RepairMetrics {
    pub in_flight: Gauge,
    receiving: Gauge,
    helper_streams: Gauge,
    pub uncommitted_bytes: Gauge,
    pub rate_limit: Gauge,
    pub read_delay: Gauge<f64, AtomicU64>,
    pub restored_bytes: Counter,
    pub received_bytes: Counter,
    pub helper_sent_bytes: Counter,
    attempts: Family<[(&'static str, &'static str); 1], Counter>,
}

/// Decrements a gauge when dropped.
pub(crate) struct GaugeGuard(Gauge);

impl GaugeGuard {
    fn increment_gauge(gauge: &Gauge) -> Self {
        gauge.inc();
        Self(gauge.clone())
    }
}

impl Drop for GaugeGuard {
    fn drop(&mut self) {
        self.0.dec();
    }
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
                "repair_helper_streams",
                "Attempts with this node as a helper",
                &metrics.helper_streams,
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
            (
                "repair_helper_sent_bytes",
                "Bytes sent as a helper",
                &metrics.helper_sent_bytes,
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
        GaugeGuard::increment_gauge(&self.in_flight)
    }

    pub fn track_receiving_attempt(&self) -> GaugeGuard {
        GaugeGuard::increment_gauge(&self.receiving)
    }

    pub fn track_helper_stream(&self) -> GaugeGuard {
        GaugeGuard::increment_gauge(&self.helper_streams)
    }

    pub fn is_repair_running(&self) -> bool {
        self.in_flight.get() > 0 || self.helper_streams.get() > 0
    }

    pub fn count_attempt(&self, outcome: &'static str) {
        self.attempts.get_or_create(&[("outcome", outcome)]).inc();
    }
}
