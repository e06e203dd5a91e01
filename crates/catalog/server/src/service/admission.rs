//! Limits what one operator or hospital can take from a replica (I17).

use crate::error::build_unavailable;
use coravel_protocol::catalog::{CatalogFailure, CatalogRequest, QueryOutcome};
use coravel_runtime::Buffer;
use coravel_transport::{FairQuota, MAX_MESSAGE_SIZE, Party, QuotaPermit, get_max_tunnel_count};
use coravel_types::tagged::{DecodeError, decode_value};
use coravel_types::{Identity, MAX_SEGMENTS_PER_OBJECT, SoftwareVersion};
use minicbor::{Decoder, data::Type};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Holds a report or a listing's cursors for 65,536 groups.
const MAX_NODE_MESSAGE_SIZE: usize = 4 << 20;
/// The longest list in any request is the segments of an object.
const MAX_LIST_LENGTH: u64 = MAX_SEGMENTS_PER_OBJECT as u64;
/// The memory of one decoded value beyond its encoding, such as an empty string in a list.
const MEMORY_PER_ITEM: usize = 48;
const MAX_REQUEST_MEMORY: usize = 512 << 20;
/// Keeps the number of requests below the capacity of the read queue, and bounds the proposals.
const MIN_MEMORY_PER_REQUEST: usize = 32 << 10;
/// Below the proposal queue's memory, so that the replica's own commands always fit.
const MAX_COMMAND_BYTES: usize = 120 << 20;
/// For each of watch, report and head streams.
const MAX_LONG_STREAM_COUNT: usize = 8192;
/// Queries on the blocking threads at the same time.
const MAX_RUNNING_QUERY_COUNT: usize = 64;
const MAX_RUNNING_QUERIES_PER_PARTY: usize = 48;

/// A hospital's scans occupy at most half of the foreground threads' CPUs, or this many threads.
const MIN_RUNNING_SCAN_COUNT: usize = 2;
/// With its point queries, a hospital then leaves eight threads to the others.
const MAX_RUNNING_SCAN_COUNT: usize = 8;

/// Returns the size limit on each message that `caller` sends to a replica.
pub fn get_max_request_size(caller: Identity) -> usize {
    match caller {
        Identity::Node(_) => MAX_NODE_MESSAGE_SIZE,
        Identity::Gateway(_) | Identity::Admin | Identity::Catalog(_) => MAX_MESSAGE_SIZE,
    }
}

pub struct RequestQuotas {
    memory: FairQuota,
    command_bytes: FairQuota,
    watch_streams: FairQuota,
    report_streams: FairQuota,
    head_streams: FairQuota,
    tunnels: FairQuota,
}

/// What one request holds until it ends.
pub struct RequestPermits {
    memory: QuotaPermit,
    _kind: Option<QuotaPermit>,
}

impl Default for RequestQuotas {
    fn default() -> Self {
        Self {
            memory: FairQuota::new(MAX_REQUEST_MEMORY),
            command_bytes: FairQuota::new(MAX_COMMAND_BYTES),
            watch_streams: FairQuota::new(MAX_LONG_STREAM_COUNT),
            report_streams: FairQuota::new(MAX_LONG_STREAM_COUNT),
            head_streams: FairQuota::new(MAX_LONG_STREAM_COUNT),
            tunnels: FairQuota::new(get_max_tunnel_count()),
        }
    }
}

impl RequestQuotas {
    /// Charges the memory that `message` will take to the party of `caller`, and then decodes it.
    pub fn admit_request(
        &self,
        caller: Identity,
        message: Buffer,
    ) -> Result<(CatalogRequest, RequestPermits), CatalogFailure> {
        let refuse_message = |error| build_unavailable(format!("invalid request: {error}"));
        let acquire_permit = |quota: &FairQuota, amount, resource| {
            quota
                .try_acquire(caller, amount)
                .ok_or_else(|| build_quota_failure(resource))
        };
        let item_count = count_items(&message).map_err(refuse_message)?;
        let size = MIN_MEMORY_PER_REQUEST + message.len() + item_count * MEMORY_PER_ITEM;
        let mut memory = acquire_permit(&self.memory, size, "request memory")?;
        let request = decode_value(&message)
            .map_err(|error| build_unavailable(SoftwareVersion::describe_unknown_request(error)))?;
        let kind = match request {
            CatalogRequest::Command(..) => {
                Some((&self.command_bytes, message.len(), "command bytes"))
            }
            CatalogRequest::WatchCluster { .. } => Some((&self.watch_streams, 1, "watch streams")),
            CatalogRequest::ReportNode => Some((&self.report_streams, 1, "report streams")),
            CatalogRequest::ExchangeHeads => Some((&self.head_streams, 1, "head streams")),
            CatalogRequest::OpenTunnel(_) => Some((&self.tunnels, 1, "tunnels")),
            _ => None,
        };
        if let CatalogRequest::WatchCluster { .. }
        | CatalogRequest::ReportNode
        | CatalogRequest::ExchangeHeads = request
        {
            memory.subtract_amount(size);
        }
        let kind = kind.map(|(quota, amount, resource)| acquire_permit(quota, amount, resource));
        let _kind = kind.transpose()?;
        Ok((request, RequestPermits { memory, _kind }))
    }
}

impl RequestPermits {
    /// Charges a response and its copy in the reply, which are held until the caller grants credit.
    pub fn add_response(&mut self, outcome: &QueryOutcome) -> Result<(), CatalogFailure> {
        self.add_memory(outcome.as_ref().map_or(0, |response| 2 * response.len()))
    }

    pub fn subtract_memory(&mut self, size: usize) {
        self.memory.subtract_amount(size);
    }

    pub fn add_memory(&mut self, size: usize) -> Result<(), CatalogFailure> {
        let is_within_quota = self.memory.add_amount(size);
        is_within_quota
            .then_some(())
            .ok_or_else(|| build_quota_failure("request memory"))
    }
}

fn build_quota_failure(resource: &str) -> CatalogFailure {
    build_unavailable(format!(
        "the caller's party exceeds its share of {resource}"
    ))
}

/// Returns the number of values in `message`, without allocating. Fails for a list or map that
/// no valid request has.
fn count_items(message: &[u8]) -> Result<usize, DecodeError> {
    let mut decoder = Decoder::new(message);
    let mut item_count = 0;
    while decoder.position() < message.len() {
        let length = match decoder.datatype()? {
            Type::Array | Type::ArrayIndef => decoder.array()?,
            Type::Map | Type::MapIndef => decoder.map()?,
            Type::Tag => decoder.tag().map(|_| Some(1))?,
            _ => decoder.skip().map(|()| Some(0))?,
        };
        if length.is_none_or(|length| length > MAX_LIST_LENGTH) {
            return Err(DecodeError::message(format!(
                "a list must declare a length of at most {MAX_LIST_LENGTH}, got {length:?}"
            )));
        }
        item_count += 1;
    }
    Ok(item_count)
}

/// Admits queries to the blocking threads. One party's backlog waits in that party's own queue.
pub struct QueryPermits {
    running: Arc<Semaphore>,
    /// By party, and by whether the queries are a hospital's scans.
    by_party: Mutex<HashMap<(Party, bool), Arc<Semaphore>>>,
    max_scan_count: usize,
}

impl QueryPermits {
    pub fn new(thread_count: usize) -> Self {
        Self {
            running: Arc::new(Semaphore::new(MAX_RUNNING_QUERY_COUNT)),
            by_party: Mutex::default(),
            max_scan_count: (thread_count / 2)
                .clamp(MIN_RUNNING_SCAN_COUNT, MAX_RUNNING_SCAN_COUNT),
        }
    }

    /// A point query is here because it may wait for the disk. Any other one is a scan, which needs
    /// the CPU, and the kernel shares that by threads.
    pub async fn acquire_permit(
        &self,
        caller: Identity,
        is_point_query: bool,
    ) -> [OwnedSemaphorePermit; 2] {
        let is_hospital_scan = !is_point_query && matches!(caller, Identity::Gateway(_));
        let max_count = if is_hospital_scan {
            self.max_scan_count
        } else {
            MAX_RUNNING_QUERIES_PER_PARTY
        };
        let party_permits = self
            .by_party
            .lock()
            .entry((caller.into(), is_hospital_scan))
            .or_insert_with(|| Arc::new(Semaphore::new(max_count)))
            .clone();
        let party_permit = party_permits.acquire_owned().await;
        [party_permit, self.running.clone().acquire_owned().await]
            .map(|permit| permit.expect("the semaphores are never closed"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coravel_types::{GatewayId, HospitalId};
    use futures::FutureExt;

    #[test]
    fn backlog_of_one_hospital_does_not_delay_the_query_of_another() {
        let [busy, other] = [1, 2].map(|hospital| {
            let hospital = HospitalId(hospital);
            Identity::Gateway(GatewayId { hospital, index: 0 })
        });
        for (thread_count, expected_scan_count) in [(1, 2), (8, 4), (64, 8)] {
            let permits = QueryPermits::new(thread_count);
            let start_queries = |caller, is_point_query| {
                let start_query = |_| {
                    permits
                        .acquire_permit(caller, is_point_query)
                        .now_or_never()
                };
                Vec::from_iter((0..MAX_RUNNING_QUERY_COUNT).filter_map(start_query))
            };
            let (scans, lookups) = (start_queries(busy, false), start_queries(busy, true));
            assert_eq!(scans.len(), expected_scan_count);
            assert_eq!(lookups.len(), MAX_RUNNING_QUERIES_PER_PARTY);
            assert_eq!(start_queries(other, false).len(), expected_scan_count);
        }
    }
}
