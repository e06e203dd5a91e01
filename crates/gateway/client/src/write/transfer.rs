//! The transfers of one segment's projections, and their quorum.
//!
//! The encoding task sends each batch itself, while it is in cache. One other task continues the
//! transfers that have to wait.

use super::silent_owners::wait_for_silent_owners;
use crate::admission::{Admission, OpenUpload};
use crate::health::{NodeMonitor, Observation, SlotNode, TransferError, limit_transfer};
use crate::inline_task::InlineTask;
use crate::{Client, ClientError, Result};
use coravel_admission::{Overloaded, Tenant};
use coravel_protocol::command::Acknowledgement;
use coravel_protocol::node::{NodeFailure, NodeRequest};
use coravel_rpc::receive_reply;
use coravel_runtime::Buffer;
use coravel_transport::{MIN_BULK_SIZE, Stream, StreamOptions, TransportError, batch_writes};
use coravel_types::{
    DiskIncarnation, Geometry, NodeId, ProjectionDigests, ProjectionHeader, ROW_COUNT, SLOT_COUNT,
    SegmentId, Slot, WRITE_QUORUM, WorkClass,
};
use futures::FutureExt;
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

/// With more open uploads to a node, its one serial thread may be what they wait for.
const MAX_SERIAL_UPLOAD_COUNT: u32 = 16;
/// How long a sixth transfer may continue after the quorum.
const LINGER_TIMEOUT: Duration = Duration::from_secs(10);

/// How far the encoder may run ahead of the nodes.
#[derive(Clone, Copy)]
pub(super) struct BacklogLimits {
    /// The most bytes in one data message, unless a single block is larger.
    pub batch_size: usize,
    /// The encoder waits until five transfers have at most this many unsent batches.
    batch_count: usize,
}

impl BacklogLimits {
    /// With the default stripe size, a batch holds four data blocks, the key block and a record block
    /// (journal/writes.md).
    pub const DEFAULT: Self = Self {
        batch_size: 272 << 10,
        batch_count: 2,
    };
    /// Fits in a write's smallest window, with one stripe of plaintext.
    pub const MIN: Self = Self {
        batch_size: 68 << 10,
        batch_count: 1,
    };

    /// Returns the most unsent bytes of the five transfers for which the encoder waits.
    pub fn compute_max_size(self, geometry: Geometry) -> usize {
        let projection_size = geometry.get_projection_size(Slot::ALL[SLOT_COUNT - 1]);
        WRITE_QUORUM * projection_size.min((self.batch_count + 1) * self.batch_size)
    }
}

enum Message {
    Blocks(Buffer),
    Digests(ProjectionDigests),
}

/// Wakes nobody: the transfers are polled after each addition. `None` once the transfer has ended.
#[derive(Clone)]
struct MessageQueue(Arc<Mutex<Option<VecDeque<Message>>>>);

impl MessageQueue {
    fn new() -> Self {
        Self(Arc::new(Mutex::new(Some(VecDeque::new()))))
    }

    fn push_message(&self, message: Message) {
        if let Some(messages) = &mut *self.0.lock() {
            messages.push_back(message);
        }
    }

    async fn pop_message(&self) -> Result<Message, TransferError> {
        std::future::poll_fn(|_| match self.0.lock().as_mut().map(VecDeque::pop_front) {
            Some(Some(message)) => Poll::Ready(Ok(message)),
            Some(None) => Poll::Pending,
            None => Poll::Ready(Err(TransferError::BacklogExceeded)),
        })
        .await
    }

    /// Frees the messages, and returns whether the queue was open.
    fn close(&self) -> bool {
        self.0.lock().take().is_some()
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum TransferState {
    Sending {
        sent_count: usize,
    },
    Durable(Acknowledgement, Instant),
    Failed {
        reason: String,
        failure: Option<NodeFailure>,
    },
}

/// The state of each transfer, in the order of the targets.
#[derive(Clone)]
pub(super) struct TransferProgress {
    states: watch::Receiver<Vec<TransferState>>,
    targets: Vec<SlotNode>,
    /// Targets that have denied storing the projection that they acknowledged.
    lost_targets: Vec<SlotNode>,
    /// Targets that did not answer the last request to confirm their acknowledgement.
    pub unconfirmed_targets: Vec<SlotNode>,
}

impl TransferProgress {
    /// Returns the acknowledgements that a commit may count.
    pub fn list_acknowledgements(&self) -> Vec<Acknowledgement> {
        let transfers = self.list_durable_transfers().into_iter();
        transfers
            .filter(|(target, ..)| !self.unconfirmed_targets.contains(target))
            .map(|(_, acknowledgement, _)| acknowledgement)
            .collect()
    }

    /// Returns each acknowledgement with its sender and the time of its receipt.
    pub fn list_durable_transfers(&self) -> Vec<(SlotNode, Acknowledgement, Instant)> {
        let states = self.states.borrow();
        let transfers = self.targets.iter().zip(states.iter());
        transfers
            .filter_map(|(target, state)| match state {
                TransferState::Durable(acknowledgement, time)
                    if !self.lost_targets.contains(target) =>
                {
                    Some((*target, *acknowledgement, *time))
                }
                _ => None,
            })
            .collect()
    }

    pub fn discard_acknowledgement(&mut self, target: SlotNode) {
        self.lost_targets.push(target);
    }
}

/// Returns whether `quorum` transfers have sent `min_sent_count` batches or are durable, or `None`
/// while that is undecided.
fn decide_quorum(states: &[TransferState], min_sent_count: usize, quorum: usize) -> Option<bool> {
    let (mut live_count, mut ready_count) = (0, 0);
    for state in states {
        let is_ready = match state {
            TransferState::Failed { .. } => continue,
            TransferState::Sending { sent_count } => *sent_count >= min_sent_count,
            TransferState::Durable(..) => true,
        };
        live_count += 1;
        ready_count += usize::from(is_ready);
    }
    (ready_count >= quorum || live_count < quorum).then_some(ready_count >= quorum)
}

fn list_node_failures(states: &[TransferState]) -> impl Iterator<Item = &NodeFailure> {
    states.iter().filter_map(|state| match state {
        TransferState::Failed { failure, .. } => failure.as_ref(),
        _ => None,
    })
}

fn has_denial(states: &[TransferState]) -> bool {
    list_node_failures(states)
        .any(|failure| matches!(failure, NodeFailure::PermissionDenied { .. }))
}

struct Transfer {
    target: SlotNode,
    /// Holds at most the segment's projection.
    queue: MessageQueue,
}

/// Dropping the set before its quorum cancels the transfers, and the nodes discard their data.
pub(super) struct TransferSet {
    client: Client,
    segment: SegmentId,
    transfers: Vec<Transfer>,
    task: InlineTask,
    progress: TransferProgress,
    /// The size of each batch's largest message.
    batch_sizes: Vec<usize>,
    /// `WRITE_QUORUM` until that is lost, and then `min_quorum`.
    quorum: usize,
    min_quorum: usize,
    allows_early_timeout: bool,
}

impl TransferSet {
    pub fn start(
        client: Client,
        tenant: &Tenant,
        segment: SegmentId,
        geometry: Geometry,
        targets: &[SlotNode],
    ) -> Self {
        let initial_state = TransferState::Sending { sent_count: 0 };
        let (progress_sender, progress) = watch::channel(vec![initial_state; targets.len()]);
        let start_transfer = |(index, &target): (usize, &SlotNode)| {
            let queue = MessageQueue::new();
            let sender = ProjectionSender {
                monitor: client.0.monitor.clone(),
                admission: client.0.admission.clone(),
                tenant: tenant.clone(),
                target,
                header: ProjectionHeader {
                    segment,
                    slot: target.slot,
                    geometry,
                },
                progress: progress_sender.clone(),
                index,
                queue: queue.clone(),
            };
            (Transfer { target, queue }, Box::pin(sender.run_transfer()))
        };
        let (transfers, mut senders): (_, Vec<_>) =
            targets.iter().enumerate().map(start_transfer).unzip();
        // Polls every sender each time, as `MessageQueue` requires.
        let task = InlineTask::spawn(std::future::poll_fn(move |context| {
            senders.retain_mut(|sender| sender.poll_unpin(context).is_pending());
            if senders.is_empty() {
                Poll::Ready(())
            } else {
                Poll::Pending
            }
        }));
        let progress = TransferProgress {
            states: progress,
            targets: targets.to_vec(),
            lost_targets: Vec::new(),
            unconfirmed_targets: Vec::new(),
        };
        Self {
            client,
            segment,
            transfers,
            task,
            progress,
            batch_sizes: Vec::new(),
            quorum: WRITE_QUORUM,
            min_quorum: WRITE_QUORUM,
            allows_early_timeout: false,
        }
    }

    /// Lets the set lose its quorum before `silence_timeout`, if another group has one. Only a
    /// segment's first attempt does, so that a lossy link cannot exhaust the attempts.
    pub fn allow_early_timeout(&mut self) {
        self.allows_early_timeout = true;
    }

    /// Lets the set continue on four nodes if it loses its quorum. The segment can then be read
    /// back, but not committed.
    pub fn allow_readable_quorum(&mut self) {
        self.min_quorum = ROW_COUNT;
    }

    /// Queues one data message per slot. The slowest of six nodes never delays the return.
    pub async fn send_batch(
        &mut self,
        batch: [Buffer; SLOT_COUNT],
        is_last: bool,
        limits: BacklogLimits,
    ) -> Result<()> {
        let size = batch.iter().map(|message| message.len()).max();
        self.batch_sizes.extend(size);
        let mut batch = batch.map(Some);
        for transfer in &self.transfers {
            if let Some(blocks) = batch[transfer.target.slot.to_index()].take() {
                transfer.queue.push_message(Message::Blocks(blocks));
            }
        }
        let batch_count = self.batch_sizes.len();
        // The digests follow the only batch at once, and share its system call.
        if is_last && batch_count == 1 {
            return Ok(());
        }
        batch_writes(|| self.task.poll_now());
        if batch_count > 1 {
            tokio::task::yield_now().await;
        }
        self.wait_for_quorum(batch_count.saturating_sub(limits.batch_count))
            .await
    }

    /// Returns the unsent bytes of the slowest transfer.
    pub fn get_max_backlog_size(&self) -> usize {
        let states = self.progress.states.borrow();
        let backlog_sizes = states.iter().map(|state| match state {
            TransferState::Sending { sent_count } => self.batch_sizes[*sent_count..].iter().sum(),
            _ => 0,
        });
        backlog_sizes.max().unwrap_or(0)
    }

    /// Cancels a transfer with more unsent batches than `BacklogLimits::DEFAULT`. After `send_batch`,
    /// only those beyond the quorum can have that many. The node's reconciliation restores the projection.
    pub fn cancel_lagging_transfer(&mut self) {
        let max_count = BacklogLimits::DEFAULT.batch_count;
        let min_sent_count = self.batch_sizes.len().saturating_sub(max_count);
        for (state, transfer) in self.progress.states.borrow().iter().zip(&self.transfers) {
            if matches!(state, TransferState::Sending { sent_count } if *sent_count < min_sent_count)
                && transfer.queue.close()
            {
                self.client.0.metrics.cancelled_transfers.inc();
            }
        }
    }

    /// Returns when five projections are durable, or four after `allow_readable_quorum`. The sixth
    /// transfer continues.
    pub async fn finish(mut self, digests: ProjectionDigests) -> Result<TransferProgress> {
        for transfer in &self.transfers {
            transfer.queue.push_message(Message::Digests(digests));
        }
        batch_writes(|| self.task.poll_now());
        self.wait_for_quorum(usize::MAX).await?;
        let progress = self.progress.clone();
        if self.quorum == WRITE_QUORUM {
            self.detach_last_transfer();
        }
        Ok(progress)
    }

    async fn wait_for_quorum(&mut self, min_sent_count: usize) -> Result<()> {
        loop {
            let receiver = &mut self.progress.states;
            let decision =
                decide_quorum(&receiver.borrow_and_update(), min_sent_count, self.quorum);
            if decision == Some(false) && has_denial(&receiver.borrow()) {
                // The node may have a later map, in which it is no owner. The next attempt needs it.
                drop(Box::pin(self.client.refresh_map()).await);
            }
            match decision {
                Some(true) => return Ok(()),
                Some(false) if self.quorum > self.min_quorum => self.quorum = self.min_quorum,
                Some(false) => break,
                None if self.wait_for_progress(min_sent_count).await => {}
                None => {
                    self.quorum = self.min_quorum;
                    let states = self.progress.states.borrow();
                    if decide_quorum(&states, min_sent_count, self.quorum) != Some(true) {
                        break;
                    }
                }
            }
        }
        let busy_nodes = self.list_busy_nodes();
        if !busy_nodes.is_empty() {
            let state = &self.client.0;
            let node_count = state.monitor.get_view().get_map().nodes.len();
            state.admission.record_busy_nodes(&busy_nodes, node_count);
            return Err(Overloaded::BusyNodes.into());
        }
        Err(ClientError::NoWriteQuorum {
            segment: self.segment,
            reason: self.describe_failures(),
        })
    }

    /// Returns false if the quorum is to be given up before a transfer has changed its state.
    async fn wait_for_progress(&mut self, min_sent_count: usize) -> bool {
        let (lagging_targets, state) = (self.list_lagging_targets(min_sent_count), &self.client.0);
        let live_count = self
            .progress
            .states
            .borrow()
            .iter()
            .filter(|state| !matches!(state, TransferState::Failed { .. }))
            .count();
        // If fewer nodes keep up, the cause is more likely this process's own link.
        let may_end_early = self.allows_early_timeout
            && live_count.saturating_sub(lagging_targets.len()) >= ROW_COUNT;
        let tolerated_count = live_count.saturating_sub(self.quorum);
        let silence = wait_for_silent_owners(&state.monitor, &lagging_targets, tolerated_count);
        tokio::select! {
            biased;
            result = timeout(state.config.stall_timeout, self.progress.states.changed()) => {
                if matches!(result, Ok(Ok(()))) {
                    return true;
                }
            }
            () = silence, if may_end_early => return false,
        }
        // The next attempt avoids the nodes that stay connected but accept or sync nothing.
        for target in lagging_targets {
            state
                .monitor
                .record_observation(target, Observation::RefusedWrite);
        }
        false
    }

    fn list_lagging_targets(&self, min_sent_count: usize) -> Vec<SlotNode> {
        let states = self.progress.states.borrow();
        let transfers = states.iter().zip(&self.transfers).filter(|(state, _)| {
            matches!(state, TransferState::Sending { sent_count } if *sent_count < min_sent_count)
        });
        transfers.map(|(_, transfer)| transfer.target).collect()
    }

    fn list_busy_nodes(&self) -> Vec<NodeId> {
        let states = self.progress.states.borrow();
        let transfers = states.iter().zip(&self.transfers).filter(|(state, _)| {
            matches!(
                state,
                TransferState::Failed {
                    failure: Some(NodeFailure::Busy),
                    ..
                }
            )
        });
        transfers
            .map(|(_, transfer)| transfer.target.node)
            .collect()
    }

    fn describe_failures(&self) -> String {
        let states = self.progress.states.borrow();
        let failures =
            states
                .iter()
                .zip(&self.transfers)
                .filter_map(|(state, transfer)| match state {
                    TransferState::Failed { reason, .. } => {
                        Some(format!("node {}: {reason}", transfer.target.node))
                    }
                    _ => None,
                });
        match failures.collect::<Vec<_>>() {
            failures if failures.len() + WRITE_QUORUM > states.len() => failures.join("; "),
            _ => TransferError::Stalled(self.client.0.config.stall_timeout).to_string(),
        }
    }

    /// Charges an unfinished transfer to the borrowed memory, or cancels it if that is exhausted.
    /// The node's reconciliation then restores the projection.
    fn detach_last_transfer(self) {
        let unsent_size = self.get_max_backlog_size();
        let (state, progress) = (&self.client.0, self.progress);
        let is_sending = |state: &TransferState| matches!(state, TransferState::Sending { .. });
        let is_unfinished = progress.states.borrow().iter().any(is_sending);
        let pool = &state.admission.memory.borrowed;
        let lingering = is_unfinished
            .then(|| pool.try_reserve(&Tenant::Internal, unsent_size).ok())
            .flatten()
            .map(|reservation| (self.task.into_handle(), reservation));
        let incomplete_transfers = state.metrics.incomplete_transfers.clone();
        state.stragglers.spawn(async move {
            if let Some((task, _reservation)) = lingering {
                let _ = timeout(LINGER_TIMEOUT, task).await;
            }
            incomplete_transfers
                .inc_by((SLOT_COUNT - progress.list_acknowledgements().len()) as u64);
        });
    }
}

struct ProjectionSender {
    monitor: NodeMonitor,
    admission: Arc<Admission>,
    tenant: Tenant,
    target: SlotNode,
    header: ProjectionHeader,
    progress: watch::Sender<Vec<TransferState>>,
    index: usize,
    queue: MessageQueue,
}

impl ProjectionSender {
    async fn run_transfer(self) {
        let result = self.send_projection().await;
        self.queue.close();
        let (observation, state) = match result {
            Ok(disk_incarnation) => {
                let acknowledgement = Acknowledgement {
                    node: self.target.node,
                    disk_incarnation,
                };
                (
                    Some(Observation::Writable),
                    TransferState::Durable(acknowledgement, Instant::now()),
                )
            }
            Err(error) => (
                classify_failure(&error),
                TransferState::Failed {
                    reason: error.to_string(),
                    failure: error.get_failure().cloned(),
                },
            ),
        };
        if let Some(observation) = observation {
            self.monitor.record_observation(self.target, observation);
        }
        self.publish_state(state);
    }

    fn publish_state(&self, state: TransferState) {
        self.progress
            .send_modify(|states| states[self.index] = state);
    }

    async fn send_projection(&self) -> Result<DiskIncarnation, TransferError> {
        // The stream opens with the first batch, so a slow body holds nothing on the node.
        let mut message = self.queue.pop_message().await?;
        let map_version = self.monitor.get_view().get_map().version;
        let upload = OpenUpload::new(
            self.admission.clone(),
            self.tenant.clone(),
            self.target.node,
        );
        let request = NodeRequest::PutProjection {
            header: self.header,
            map_version,
            open_upload_count: upload.other_count,
        };
        let size = self.header.geometry.get_projection_size(self.header.slot);
        let options = StreamOptions {
            class: WorkClass::Upload,
            is_bulk: size >= MIN_BULK_SIZE,
            prefers_serial_thread: upload.other_count < Some(MAX_SERIAL_UPLOAD_COUNT),
            ..self.monitor.get_options()
        };
        let mut stream = self
            .monitor
            .send_request(self.target, &request, options)
            .await?;
        let mut sent_count = 0;
        let result = loop {
            match message {
                Message::Digests(digests) => break stream.send_message(&digests).await,
                Message::Blocks(blocks) => match stream.send_buffer(blocks).await {
                    Ok(()) => sent_count += 1,
                    Err(error) => break Err(error),
                },
            }
            self.publish_state(TransferState::Sending { sent_count });
            message = self.queue.pop_message().await?;
        };
        match result {
            Ok(()) => Ok(receive_reply(&mut stream).await?),
            Err(error) => Err(find_cause(&mut stream, error, options.silence_timeout).await),
        }
    }
}

/// A node that refuses a projection replies and closes the stream, which fails the next send.
async fn find_cause(
    stream: &mut Stream,
    send_error: TransportError,
    limit: Duration,
) -> TransferError {
    if !matches!(send_error, TransportError::StreamClosed { .. }) {
        return send_error.into();
    }
    let reply = limit_transfer(limit, async {
        Ok(receive_reply::<DiskIncarnation>(stream).await?)
    });
    reply.await.err().unwrap_or_else(|| send_error.into())
}

fn classify_failure(error: &TransferError) -> Option<Observation> {
    match error.get_failure() {
        None if matches!(error, TransferError::BacklogExceeded) => None,
        None => Some(Observation::Unreachable),
        Some(NodeFailure::DiskFull | NodeFailure::Unavailable { .. }) => {
            Some(Observation::RefusedWrite)
        }
        Some(_) => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::build_node;

    #[test]
    fn quorum_ignores_the_slowest_of_six_and_fails_at_the_second_loss() {
        let build_sending = |sent_count| TransferState::Sending { sent_count };
        let mut states = [9, 9, 9, 9, 7, 0].map(build_sending).to_vec();
        assert_eq!(decide_quorum(&states, 7, WRITE_QUORUM), Some(true));
        assert_eq!(decide_quorum(&states, 8, WRITE_QUORUM), None);
        states[0] = TransferState::Failed {
            reason: String::new(),
            failure: None,
        };
        assert_eq!(decide_quorum(&states, 7, WRITE_QUORUM), None);
        states[1] = states[0].clone();
        assert_eq!(decide_quorum(&states, 0, WRITE_QUORUM), Some(false));
    }

    #[test]
    fn sent_data_does_not_count_as_durable() {
        let acknowledgement = Acknowledgement {
            node: build_node(0, 0),
            disk_incarnation: DiskIncarnation(1),
        };
        let mut states = vec![TransferState::Durable(acknowledgement, Instant::now()); 4];
        states.push(TransferState::Sending { sent_count: 1000 });
        assert_eq!(decide_quorum(&states, usize::MAX, WRITE_QUORUM), None);
        states.push(TransferState::Durable(acknowledgement, Instant::now()));
        assert_eq!(decide_quorum(&states, usize::MAX, WRITE_QUORUM), Some(true));
    }
}
