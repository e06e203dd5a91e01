//! The queues and memory that the client's requests share, by tenant (I17, journal/admission.md).
//!
//! A request waits in one queue before any work. A large transfer moves to a second one before its
//! first byte, and a large write returns for its commit. While a request waits mostly for its
//! requester, or for the index of a sealed bucket, it has no weight in either.

use crate::busy_nodes::BusyNodes;
use crate::{Client, Result};
use coravel_admission::{
    BufferWindow, FairQueue, Overloaded, QueueLimits, QueuePermit, Reservation, Tenant,
    TransferMemory,
};
use coravel_protocol::ticket::TicketGrant;
use coravel_runtime::CpuClass;
use coravel_runtime::run_with_timeout;
use coravel_transport::Endpoint;
use coravel_types::NodeId;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::Semaphore;
use tokio::time::Instant;

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;
const QUEUE_TIMEOUT: Duration = Duration::from_secs(10);
/// A burst may be far longer than the queue's expected wait. Most SDKs wait 60 s for a response.
const TRANSFER_QUEUE_TIMEOUT: Duration = Duration::from_secs(50);
/// The queueing delay from which the gateway's link counts as saturated.
const MIN_CONGESTION_DELAY: Duration = Duration::from_millis(5);
/// Each request weighs 1, and the capacity is per thread. More would only lengthen the runtime's
/// queue, in which refusals wait too.
const REQUEST_LIMITS: QueueLimits = QueueLimits {
    capacity: 64,
    max_age: Duration::from_millis(50),
    min_waiting_count: 256,
};
/// Bounds the bytes of small transfers that wait for the link, whatever the number of threads.
const MAX_RUNNING_REQUEST_COUNT: usize = 512;
/// The writes that an idle gateway starts before one is ready for its commit.
const INITIAL_RUNNING_WRITE_COUNT: usize = 32;
/// An overloaded leader or nodes lower the running writes to no fewer than this.
const MIN_RUNNING_WRITE_COUNT: usize = 8;
/// A write that names keys or parts in its body weighs 1 more for each this many bytes of it.
const DOCUMENT_SIZE_PER_WEIGHT: u64 = 512;
/// At least this many such writes fit into the request queue.
const MIN_RUNNING_DOCUMENT_COUNT: usize = 8;
/// An older signal of the leader is not about the running writes.
const MAX_SIGNAL_AGE: Duration = Duration::from_secs(1);
/// A transfer weighs its size, up to `MAX_TRANSFER_WEIGHT`. The rate of a burst is measured for
/// `max_age` before it can cause a refusal.
const TRANSFER_LIMITS: QueueLimits = QueueLimits {
    capacity: 32 * MAX_TRANSFER_WEIGHT,
    max_age: Duration::from_millis(500),
    min_waiting_count: 16,
};
const MAX_TRANSFER_WEIGHT: usize = 16 * MIB;
/// The request queue bounds smaller transfers, so they never wait behind large ones.
const MIN_QUEUED_TRANSFER_SIZE: usize = MIB;
/// A document weighs its size. Parsing one occupies a thread.
const DOCUMENT_LIMITS: QueueLimits = QueueLimits {
    capacity: 4 * MIB,
    max_age: Duration::from_millis(100),
    min_waiting_count: 16,
};
const MIN_QUEUED_DOCUMENT_SIZE: usize = 64 * KIB;
/// A copy of a segment takes about 8 MiB that its write has not reserved.
const MAX_SEGMENT_COPY_COUNT: usize = 4;
/// At most one part in this many of the memory holds sent data that awaits a receipt.
const SPLICE_MEMORY_DIVISOR: usize = 32;

/// Reads and writes have separate queues, so that an excess of one does not refuse the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Read,
    Write,
}

pub(crate) struct Admission {
    requests: [FairQueue; 2],
    transfers: [FairQueue; 2],
    documents: FairQueue,
    max_request_weight: usize,
    endpoint: Endpoint,
    /// The open projection uploads. No entry is zero.
    upload_counts: Mutex<BTreeMap<(Tenant, NodeId), u32>>,
    /// Increases when a request enters a queue in which it must wait, and when it leaves it.
    queue_event_count: AtomicU64,
    busy_nodes: Mutex<BusyNodes>,
    pub memory: TransferMemory,
    pub segment_copies: Semaphore,
}

impl Admission {
    pub fn new(memory_bytes: usize, endpoint: Endpoint) -> Self {
        let thread_count = endpoint.get_executors().get_thread_count(CpuClass::Read);
        let request_limits = QueueLimits {
            capacity: MAX_RUNNING_REQUEST_COUNT.min(thread_count * REQUEST_LIMITS.capacity),
            ..REQUEST_LIMITS
        };
        // With little memory, transfers wait for their turn instead of being refused a window.
        let transfer_limits = QueueLimits {
            capacity: memory_bytes.clamp(MAX_TRANSFER_WEIGHT, TRANSFER_LIMITS.capacity),
            ..TRANSFER_LIMITS
        };
        let splice_size = endpoint.limit_splice_memory(memory_bytes / SPLICE_MEMORY_DIVISOR);
        Self {
            endpoint,
            upload_counts: Mutex::default(),
            queue_event_count: AtomicU64::default(),
            busy_nodes: Mutex::default(),
            requests: [
                FairQueue::new(request_limits),
                FairQueue::new_adaptive(request_limits, INITIAL_RUNNING_WRITE_COUNT),
            ],
            transfers: [
                FairQueue::new(transfer_limits),
                FairQueue::new_adaptive(transfer_limits, transfer_limits.capacity),
            ],
            max_request_weight: request_limits.capacity / MIN_RUNNING_DOCUMENT_COUNT,
            documents: FairQueue::new(DOCUMENT_LIMITS),
            memory: TransferMemory::new(memory_bytes, splice_size),
            segment_copies: Semaphore::new(MAX_SEGMENT_COPY_COUNT),
        }
    }

    /// Runs fewer writes at once, because they overloaded nodes at `time`. The others wait or are
    /// refused before their bodies are read.
    pub fn record_write_overload(&self, time: Instant) {
        let index = Direction::Write as usize;
        self.requests[index].record_overload(MIN_RUNNING_WRITE_COUNT, time);
        self.transfers[index].record_overload(MAX_TRANSFER_WEIGHT, time);
    }

    /// Records that `nodes`, of `node_count` in the cluster, have refused a segment.
    pub fn record_busy_nodes(&self, nodes: &[NodeId], node_count: usize) {
        let now = Instant::now();
        let is_overloaded = self
            .busy_nodes
            .lock()
            .record_refusal(nodes, node_count, now);
        if is_overloaded {
            self.record_write_overload(now);
        }
    }

    /// Runs fewer writes at once if the ticket has the leader's signal.
    pub fn record_ticket(&self, grant: &TicketGrant) {
        if grant.queue_age_ms.is_some() {
            let queue = &self.requests[Direction::Write as usize];
            queue.record_overload(MIN_RUNNING_WRITE_COUNT, Instant::now());
        }
    }

    /// Runs more writes at once, because one has its ticket and is stored. Their number so grows at
    /// once when only commits are slow.
    pub fn record_prepared_write(&self) {
        self.requests[Direction::Write as usize].record_reply();
    }
}

/// Returns the tenant of the enclosing `RequestPermit::run_in_scope`.
pub(crate) fn get_current_tenant() -> Tenant {
    PERMIT
        .try_with(|permit| permit.tenant.clone())
        .unwrap_or(Tenant::Internal)
}

/// Returns whether any request has had to wait in a queue since the arrival of the one in the
/// enclosing `RequestPermit::run_in_scope`. An overload also delays the requests that start at once.
pub fn has_met_overload() -> bool {
    let has_met_overload = |permit: &RequestPermit| {
        permit.admission.queue_event_count.load(Relaxed) != permit.initial_queue_event_count
    };
    PERMIT.try_with(has_met_overload).unwrap_or(false)
}

/// Returns whether the request in the enclosing `RequestPermit::run_in_scope` runs in a queue in
/// which others of its tenant wait.
pub(crate) fn is_delaying_own_tenant() -> bool {
    let has_waiters = |permit: &RequestPermit| {
        permit
            .state
            .lock()
            .stages
            .iter()
            .flatten()
            .any(QueuePermit::has_tenant_waiters)
    };
    PERMIT.try_with(has_waiters).unwrap_or(false)
}

/// Sets whether the request in the enclosing `RequestPermit::run_in_scope` waits for the index of a
/// sealed bucket, which one task updates for all listings.
pub(crate) fn set_waiting_for_index(is_waiting: bool) {
    let _ = PERMIT.try_with(|permit| {
        let mut state = permit.state.lock();
        state.is_waiting_for_index = is_waiting;
        state.update_weights();
    });
}

/// Counts one tenant's upload to one node until it is dropped. The node divides the hospital's
/// share by these counts, without learning the access key.
pub(crate) struct OpenUpload {
    admission: Arc<Admission>,
    key: (Tenant, NodeId),
    /// The tenant's other uploads to the node. `None` without an access key.
    pub other_count: Option<u32>,
}

impl OpenUpload {
    pub fn new(admission: Arc<Admission>, tenant: Tenant, node: NodeId) -> Self {
        let (key, mut counts) = ((tenant, node), admission.upload_counts.lock());
        let count = counts.entry(key.clone()).or_default();
        let other_count = (key.0 != Tenant::Internal).then_some(*count);
        *count += 1;
        drop(counts);
        Self {
            admission,
            key,
            other_count,
        }
    }
}

impl Drop for OpenUpload {
    fn drop(&mut self) {
        let mut counts = self.admission.upload_counts.lock();
        if let Some((key, count @ 2..)) = counts.remove_entry(&self.key) {
            counts.insert(key, count - 1);
        }
    }
}

/// The queues in which one request can run at the same time.
#[derive(Clone, Copy)]
enum Stage {
    Request,
    Document,
    ReadTransfer,
    WriteTransfer,
}

/// An admitted request. Clones share it.
#[derive(Clone)]
pub struct RequestPermit {
    admission: Arc<Admission>,
    tenant: Tenant,
    initial_queue_event_count: u64,
    state: Arc<Mutex<PermitState>>,
}

#[derive(Default)]
struct PermitState {
    stages: [Option<QueuePermit>; 4],
    is_requester_bound: bool,
    is_waiting_for_index: bool,
    /// Whether a write is in the queue of transfers. Its commit counts in the request queue again.
    is_uploading: bool,
}

impl PermitState {
    fn update_weights(&mut self) {
        let is_idle = self.is_requester_bound || self.is_waiting_for_index;
        for (index, permit) in self.stages.iter_mut().enumerate() {
            let is_in_other_queue = self.is_uploading && index == Stage::Request as usize;
            if let Some(permit) = permit {
                permit.set_suspended(is_idle || is_in_other_queue);
            }
        }
    }
}

tokio::task_local! {
    static PERMIT: RequestPermit;
}

impl Client {
    /// Returns the refusal that `admit_request` would return. It charges nothing, so `access_key`
    /// need not be authenticated.
    pub fn check_admission(&self, access_key: &str, direction: Direction) -> Result<()> {
        let (tenant, now) = (Tenant::AccessKey(access_key.into()), Instant::now());
        Ok(self.0.admission.requests[direction as usize].check_age(&tenant, now)?)
    }

    /// Waits until a request of the authenticated `access_key` may start.
    pub async fn admit_request(
        &self,
        access_key: &str,
        direction: Direction,
    ) -> Result<RequestPermit> {
        self.admit_weighted_request(access_key, direction, 0).await
    }

    /// Like `admit_request`, for a request whose body names keys or parts in `document_size` bytes.
    /// The catalog's work grows with them.
    pub async fn admit_weighted_request(
        &self,
        access_key: &str,
        direction: Direction,
        document_size: u64,
    ) -> Result<RequestPermit> {
        let permit = RequestPermit::new(self, Tenant::AccessKey(access_key.into()));
        let admission = &self.0.admission;
        let queue = &admission.requests[direction as usize];
        if direction == Direction::Write {
            let time = self.0.monitor.get_view().get_catalog().get_overload_time();
            if let Some(time) = time.filter(|time| time.elapsed() < MAX_SIGNAL_AGE) {
                queue.record_overload(MIN_RUNNING_WRITE_COUNT, time);
            }
            self.0.metrics.write_limit.set(queue.get_capacity() as i64);
        }
        let weight = 1 + document_size / DOCUMENT_SIZE_PER_WEIGHT;
        let weight = weight.min(admission.max_request_weight as u64);
        permit.enter_stage(Stage::Request, queue, weight).await?;
        Ok(permit)
    }
}

impl RequestPermit {
    fn new(client: &Client, tenant: Tenant) -> Self {
        Self {
            admission: client.0.admission.clone(),
            tenant,
            initial_queue_event_count: client.0.admission.queue_event_count.load(Relaxed),
            state: Arc::default(),
        }
    }

    /// Runs `future`, whose readers and writers are charged to this request. Other readers and
    /// writers belong to `Tenant::Internal`.
    pub fn run_in_scope<F: Future>(&self, future: F) -> impl Future<Output = F::Output> + use<F> {
        PERMIT.scope(self.clone(), future)
    }

    /// Sets whether the requester, not this process or the cluster, limits the request's speed.
    pub fn set_requester_bound(&self, is_bound: bool) {
        let mut state = self.state.lock();
        state.is_requester_bound = is_bound;
        state.update_weights();
    }

    fn set_uploading(&self, is_uploading: bool) {
        let mut state = self.state.lock();
        state.is_uploading = is_uploading;
        state.update_weights();
    }

    /// Returns whether this process's own link has a queue, which makes requesters look slow.
    pub fn is_link_congested(&self) -> bool {
        self.admission.endpoint.get_queueing_delay() >= MIN_CONGESTION_DELAY
    }

    /// Call when the response is ready. A reader in its body keeps its own weight.
    pub fn finish_processing(&self) {
        self.leave_stage(Stage::Request);
        self.leave_stage(Stage::Document);
    }

    pub fn reserve_memory(&self, size: usize) -> Result<Reservation> {
        let pool = &self.admission.memory.required;
        Ok(pool.try_reserve(&self.tenant, size)?)
    }

    /// Waits until a request body of `size` bytes, which has been received, may be parsed.
    pub async fn admit_document(&self, size: usize) -> Result<()> {
        self.set_requester_bound(false);
        if size < MIN_QUEUED_DOCUMENT_SIZE {
            return Ok(());
        }
        self.enter_stage(Stage::Document, &self.admission.documents, size as u64)
            .await
    }

    async fn enter_stage(&self, stage: Stage, queue: &FairQueue, size: u64) -> Result<()> {
        let weight = size.min(MAX_TRANSFER_WEIGHT as u64) as usize;
        let mut permit = queue.try_admit_transfer(&self.tenant, weight, size, Instant::now())?;
        if !permit.has_started() {
            self.admission.queue_event_count.fetch_add(1, Relaxed);
            let timeout = match stage {
                Stage::Request | Stage::Document => QUEUE_TIMEOUT,
                Stage::ReadTransfer | Stage::WriteTransfer => TRANSFER_QUEUE_TIMEOUT,
            };
            let result = run_with_timeout(timeout, permit.wait_for_start()).await;
            self.admission.queue_event_count.fetch_add(1, Relaxed);
            result.ok_or(Overloaded::QueueTimeout { timeout })??;
        }
        let mut state = self.state.lock();
        permit.set_suspended(state.is_requester_bound);
        state.stages[stage as usize] = Some(permit);
        Ok(())
    }

    fn leave_stage(&self, stage: Stage) {
        self.state.lock().stages[stage as usize] = None;
    }
}

/// The queue weight and the memory of one reader or writer. Dropping it releases both.
pub(crate) struct TransferPermit {
    request: RequestPermit,
    direction: Direction,
    /// `None` until `wait_for_start` succeeds.
    window: Option<BufferWindow>,
}

impl TransferPermit {
    /// Must be called within the request's `run_in_scope`.
    pub fn new(client: &Client, direction: Direction) -> Self {
        let request = PERMIT.try_with(RequestPermit::clone);
        Self {
            request: request.unwrap_or_else(|_| RequestPermit::new(client, Tenant::Internal)),
            direction,
            window: None,
        }
    }

    /// The window that the transfer has at any speed: two stripes of a read, or the plaintext of a
    /// write's next batch.
    fn get_min_window_size(&self) -> usize {
        match self.direction {
            Direction::Read => 512 * KIB,
            Direction::Write => 1280 * KIB,
        }
    }

    fn get_stage(&self) -> Stage {
        match self.direction {
            Direction::Read => Stage::ReadTransfer,
            Direction::Write => Stage::WriteTransfer,
        }
    }

    /// Waits until a transfer of `size` object bytes may start. Later calls return at once.
    pub async fn wait_for_start(&mut self, size: u64) -> Result<()> {
        if self.window.is_some() {
            return Ok(());
        }
        let request = &self.request;
        if size >= MIN_QUEUED_TRANSFER_SIZE as u64 {
            let queue = &request.admission.transfers[self.direction as usize];
            match self.direction {
                Direction::Read => request.leave_stage(Stage::Request),
                Direction::Write => request.set_uploading(true),
            }
            request.enter_stage(self.get_stage(), queue, size).await?;
        }
        // A waiting transfer has no buffers, so it is charged only now.
        let size = size.min(MAX_TRANSFER_WEIGHT as u64) as usize;
        let min_size = self.get_min_window_size().min(2 * size + 16 * KIB);
        let memory = &request.admission.memory;
        let window = memory.open_window(&request.tenant, min_size, Instant::now());
        self.window = Some(window.inspect_err(|_| request.leave_stage(self.get_stage()))?);
        Ok(())
    }

    /// Returns how much of `expected_size` the transfer may buffer. Never waits.
    pub fn resize_window(&mut self, expected_size: usize) -> usize {
        let min_size = expected_size.min(self.get_min_window_size());
        let Some(window) = &mut self.window else {
            return min_size;
        };
        // Read-ahead gains a slow requester nothing. A write's buffers allow a retry at any speed.
        let may_borrow =
            self.direction == Direction::Write || !self.request.state.lock().is_requester_bound;
        window
            .resize(expected_size, may_borrow, Instant::now())
            .max(min_size)
    }

    /// Records object bytes that were returned to the requester, or received from it.
    pub fn record_progress(&mut self, byte_count: usize) {
        if let Some(window) = &mut self.window {
            window.record_progress(byte_count, Instant::now());
        }
        if let Some(permit) = &self.request.state.lock().stages[self.get_stage() as usize] {
            permit.record_progress(byte_count);
        }
    }
}

impl Drop for TransferPermit {
    fn drop(&mut self) {
        if self.window.is_some() {
            self.request.leave_stage(self.get_stage());
        }
        if self.direction == Direction::Write {
            self.request.set_uploading(false);
        }
    }
}
