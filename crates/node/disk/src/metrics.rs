//! The Prometheus metrics of a disk.

use crate::backend::{Dispatcher, Request};
use coravel_types::WorkClass;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use std::fmt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

/// The first two are the transfers.
const OPERATION_NAMES: [&str; 4] = ["read", "write", "flush", "metadata"];

/// By class and by the index in `OPERATION_NAMES`.
#[derive(Debug, Default)]
pub(crate) struct RequestCounters {
    request_counts: [[AtomicU64; 4]; WorkClass::ALL.len()],
    transferred_bytes: [[AtomicU64; 4]; WorkClass::ALL.len()],
    cached_bytes: [AtomicU64; WorkClass::ALL.len()],
}

impl RequestCounters {
    pub fn record_cached_read(&self, class: WorkClass, size: u64) {
        self.cached_bytes[class as usize].fetch_add(size, Relaxed);
    }

    pub fn record_request(&self, class: WorkClass, request: Request) {
        let (index, size) = match request {
            Request::Read(transfer) => (0, transfer.size),
            Request::Write(transfer) => (1, transfer.size),
            Request::Flush => (2, 0),
            Request::Metadata => (3, 0),
        };
        self.request_counts[class as usize][index].fetch_add(1, Relaxed);
        self.transferred_bytes[class as usize][index].fetch_add(size, Relaxed);
    }
}

/// Exports `coravel_disk_*`. It does not keep the disk open.
#[derive(Debug)]
pub struct DiskMetrics {
    pub(crate) counters: Arc<RequestCounters>,
    pub(crate) dispatcher: Weak<dyn Dispatcher>,
}

impl Collector for DiskMetrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let RequestCounters {
            request_counts,
            transferred_bytes,
            cached_bytes,
        } = &*self.counters;
        for (name, help, values, operations) in [
            (
                "coravel_disk_requests",
                "Requests to the disk.",
                request_counts,
                &OPERATION_NAMES[..],
            ),
            (
                "coravel_disk_bytes",
                "Bytes of those requests.",
                transferred_bytes,
                &OPERATION_NAMES[..2],
            ),
        ] {
            let mut family = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
            for class in WorkClass::ALL {
                for (operation, value) in operations.iter().zip(&values[class as usize]) {
                    let labels = [("class", class.get_name()), ("operation", operation)];
                    family
                        .encode_family(&labels)?
                        .encode_counter::<NoLabelSet, _, u64>(&value.load(Relaxed), None)?;
                }
            }
        }
        let (name, help) = (
            "coravel_disk_cached_bytes",
            "Bytes read from the page cache.",
        );
        let mut family = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
        for (class, value) in WorkClass::ALL.into_iter().zip(cached_bytes) {
            family
                .encode_family(&[("class", class.get_name())])?
                .encode_counter::<NoLabelSet, _, u64>(&value.load(Relaxed), None)?;
        }
        let status = self
            .dispatcher
            .upgrade()
            .map(|dispatcher| dispatcher.get_status())
            .unwrap_or_default();
        let (name, help) = (
            "coravel_disk_queued_requests",
            "Requests that wait in the scheduler.",
        );
        let mut family = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
        for (class, count) in WorkClass::ALL.into_iter().zip(status.queued_counts) {
            family
                .encode_family(&[("class", class.get_name())])?
                .encode_gauge(&(count as i64))?;
        }
        for (name, help, value) in [
            (
                "coravel_disk_background_depth",
                "Running requests at which background work waits.",
                status.depth as f64,
            ),
            (
                "coravel_disk_background_rate_limit",
                "Permitted background requests per second, or 0 without a limit.",
                status.paced_requests_per_second.unwrap_or(0.0),
            ),
        ] {
            encoder
                .encode_descriptor(name, help, None, MetricType::Gauge)?
                .encode_gauge(&value)?;
        }
        Ok(())
    }
}
