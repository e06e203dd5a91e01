//! Prometheus metrics of the helper side.

use coravel_service::MetricsRegistry;
use prometheus_client::metrics::{counter::Counter, gauge::Gauge};

#[derive(Default)]
pub(crate) struct HelperMetrics {
    pub streams: Gauge,
    pub sent_bytes: Counter,
}

impl HelperMetrics {
    pub fn register_metrics(registry: &MetricsRegistry) -> Self {
        let metrics = Self::default();
        registry.register(
            "repair_helper_streams",
            "Attempts with this node as a helper",
            metrics.streams.clone(),
        );
        registry.register(
            "repair_helper_sent_bytes",
            "Bytes sent as a helper",
            metrics.sent_bytes.clone(),
        );
        metrics
    }
}

/// An amount that is part of a gauge until it is dropped.
pub struct GaugeGuard {
    gauge: Gauge,
    amount: i64,
}

impl GaugeGuard {
    pub fn new(gauge: &Gauge, amount: i64) -> Self {
        gauge.inc_by(amount);
        let gauge = gauge.clone();
        Self { gauge, amount }
    }

    pub fn add_amount(&mut self, amount: i64) {
        self.gauge.inc_by(amount);
        self.amount += amount;
    }
}

impl Drop for GaugeGuard {
    fn drop(&mut self) {
        self.gauge.dec_by(self.amount);
    }
}
