//! Adapts the target's repair rate to the delay that foreground reads see at its helpers.

mod controller;
mod read_latency;

use crate::repairer::RepairContext;
use controller::{BaseRoundTrip, RateController};
use coravel_protocol::node::{ForegroundLoad, NodeRequest};
use coravel_rpc::receive_reply;
use coravel_runtime::Priority;
use coravel_transport::StreamOptions;
use coravel_types::{NodeId, OperatorId};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
pub(crate) use read_latency::ReadLatency;
use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

const PROBE_INTERVAL: Duration = Duration::from_millis(40);
/// The first probe of a node costs a TLS handshake, so the same nodes are probed for this long.
const SOURCE_ROTATION_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Throttle {
    /// The sources of the latest attempt. Not empty exactly while the probing task runs.
    sources: Mutex<Vec<NodeId>>,
    /// Per operator, because a target probes each of hundreds of helpers too rarely.
    base_round_trips: Mutex<HashMap<OperatorId, BaseRoundTrip>>,
}

/// Makes `sources` the nodes to probe, and starts the probing task unless it is running.
pub(crate) fn watch_sources(context: &Arc<RepairContext>, sources: &[NodeId]) {
    if context.config.target_read_delay.is_zero() {
        return;
    }
    let previous = std::mem::replace(&mut *context.throttle.sources.lock(), sources.to_vec());
    if previous.is_empty() {
        let executors = context.nodes.get_view().get_endpoint().get_executors();
        executors.spawn(Priority::Foreground, control_rate(context.clone()));
    }
}

/// Runs until no attempt is in flight.
async fn control_rate(context: Arc<RepairContext>) {
    let RepairContext {
        config, metrics, ..
    } = &*context;
    let mut controller =
        RateController::new(config.target_read_delay, config.min_bytes_per_second.get());
    let (mut updated_at, mut previous_bytes) = (Instant::now(), metrics.received_bytes.get());
    let (mut sources, mut rotation_due_at) = (Vec::new(), Instant::now());
    loop {
        sleep(PROBE_INTERVAL).await;
        let Some(latest_sources) = get_latest_sources(&context) else {
            return;
        };
        if Instant::now() >= rotation_due_at {
            (sources, rotation_due_at) =
                (latest_sources, Instant::now() + SOURCE_ROTATION_INTERVAL);
        }
        let source = *sources
            .choose(&mut rand::rng())
            .expect("an attempt has a source");
        let probe = timeout(config.silence_timeout, probe_source(&context, source));
        let Ok(Some(delay)) = probe.await else {
            continue;
        };
        metrics.read_delay.set(delay.as_secs_f64());
        if controller.add_sample(delay) {
            let received_bytes = metrics.received_bytes.get();
            let seconds = updated_at.elapsed().as_secs_f64();
            let limit = controller.update_limit((received_bytes - previous_bytes) as f64 / seconds);
            apply_limit(&context, limit);
            (updated_at, previous_bytes) = (Instant::now(), received_bytes);
        }
    }
}

/// If no attempt is in flight, removes the limit, marks the probing task as ended and returns `None`.
fn get_latest_sources(context: &RepairContext) -> Option<Vec<NodeId>> {
    let mut sources = context.throttle.sources.lock();
    if context.metrics.in_flight.get() == 0 {
        apply_limit(context, None);
        context.metrics.read_delay.set(0.0);
        sources.clear();
    }
    (!sources.is_empty()).then(|| sources.clone())
}

fn apply_limit(context: &RepairContext, bytes_per_second: Option<u64>) {
    context.admission.set_adaptive_limit(bytes_per_second);
    (context.metrics.rate_limit).set(bytes_per_second.unwrap_or(0) as i64);
}

/// Returns the network and disk queueing delay of a read from `source` or from this node, or
/// `None` if `source` does not answer.
async fn probe_source(context: &RepairContext, source: NodeId) -> Option<Duration> {
    let view = context.nodes.get_view();
    let slot = view.get_certified_slot(source.operator).ok()?;
    let (request, options) = (NodeRequest::GetForegroundLoad, StreamOptions::default());
    let stream = context.nodes.send_request(source, slot, &request, options);
    let mut stream = stream.await.ok()?;
    // Excludes the handshake of a new connection.
    let sent_at = Instant::now();
    let source_load = receive_reply(&mut stream).await.ok()?;
    let round_trip = sent_at.elapsed();
    let map = view.get_map();
    let address = map.nodes.get(&source)?.registration.address.parse();
    // Loopback has no queue. Its round trip measures only CPU load, to which repair already yields.
    let network_delay = if address.is_ok_and(|address: SocketAddr| address.ip().is_loopback()) {
        Duration::ZERO
    } else {
        let mut base_round_trips = context.throttle.base_round_trips.lock();
        (base_round_trips.entry(source.operator).or_default()).measure_delay(round_trip)
    };
    let own_load = context.read_latency.lock().compute_load(Instant::now());
    let [source_delay, own_delay] = [source_load, own_load].map(|load| match load {
        ForegroundLoad::Idle => Duration::ZERO,
        ForegroundLoad::Reading { disk_delay } => network_delay.saturating_add(disk_delay),
    });
    Some(source_delay.max(own_delay))
}
