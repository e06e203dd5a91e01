//! The process's Prometheus registry.

use parking_lot::RwLock;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{EncodeMetric, MetricEncoder, text};
use prometheus_client::metrics::{MetricType, gauge::ConstGauge};
use prometheus_client::registry::{Metric, Registry};
use std::{fmt, sync::Arc};

const PREFIX: &str = "coravel_";

/// A shared registry. Counters are exported with the suffix `_total`.
#[derive(Clone, Debug, Default)]
pub struct MetricsRegistry(Arc<RwLock<Registry>>);

impl MetricsRegistry {
    /// Exports `metric` as `coravel_<name>`.
    pub fn register(&self, name: &str, help: &str, metric: impl Metric) {
        let name = format!("{PREFIX}{name}");
        self.0.write().register(name, help, metric);
    }

    /// Exports a gauge as `coravel_<name>` whose value `get_value` computes at each scrape.
    pub fn register_gauge_function(
        &self,
        name: &str,
        help: &str,
        get_value: impl Fn() -> f64 + Send + Sync + 'static,
    ) {
        self.register(name, help, FunctionGauge(get_value));
    }

    /// Exports the metrics of `collector` under the names that it encodes, with no prefix.
    pub fn register_collector(&self, collector: impl Collector) {
        self.0.write().register_collector(Box::new(collector));
    }

    /// Returns every metric in the OpenMetrics text format.
    pub fn encode_text(&self) -> String {
        let mut output = String::new();
        if let Err(error) = text::encode(&mut output, &self.0.read()) {
            tracing::error!(%error, "a metric failed to encode");
        }
        output
    }
}

struct FunctionGauge<F>(F);

impl<F> fmt::Debug for FunctionGauge<F> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("FunctionGauge")
    }
}

impl<F: Fn() -> f64> EncodeMetric for FunctionGauge<F> {
    fn encode(&self, encoder: MetricEncoder) -> fmt::Result {
        ConstGauge::new(self.0()).encode(encoder)
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Gauge
    }
}
