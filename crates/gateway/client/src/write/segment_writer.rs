//! Encodes one segment as its bytes arrive, and repeats it under a new ID if it loses its quorum.

use super::placement::{GroupChoice, list_owners, run_placement};
use super::transfer::{BacklogLimits, TransferProgress, TransferSet};
use crate::admission::get_current_tenant;
use crate::health::{NodeMonitor, SlotNode};
use crate::lease::{Lease, WriteLease};
use crate::{Client, ClientError, ObjectReader, Result};
use bytes::Bytes;
use coravel_admission::{Overloaded, Tenant};
use coravel_runtime::{Backoff, Buffer, PlaintextBuffer, copy_bypassing_cache};
use coravel_segment::{RecoveryRecord, SegmentEncoder};
use coravel_types::{
    Geometry, GroupId, ManifestSegment, SLOT_COUNT, SegmentDescriptor, SegmentId, Slot,
    WRITE_QUORUM,
};
use futures::FutureExt;
use futures::stream::{FuturesUnordered, StreamExt};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// Consecutive attempts that send no further batch.
const MAX_ATTEMPT_COUNT: u32 = 4;
/// The delay before another attempt after busy nodes. The write keeps its position among the running ones.
const BUSY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(1));
/// A larger segment's plaintext goes to memory that no cache holds. A normal store would first
/// load it (journal/upload-cost.md).
const MAX_CACHED_SEGMENT_SIZE: usize = 4 << 20;
/// Bounds the plaintext and the backlog of `copy_segment`.
const MAX_COPY_BUFFER_SIZE: usize = 6 << 20;

/// A segment that is durable on five or six nodes.
#[derive(Clone)]
pub(super) struct StoredSegment {
    pub segment: ManifestSegment,
    pub progress: TransferProgress,
}

impl StoredSegment {
    /// Reads the segment back from the nodes that acknowledged it.
    pub fn open_reader(&self, client: &Client) -> Result<ObjectReader> {
        let transfers = self.progress.list_durable_transfers().into_iter();
        let sources = transfers.map(|(target, ..)| target).collect();
        ObjectReader::from_uncommitted_segment(client.clone(), self.segment, sources)
    }
}

pub(super) struct SegmentWriter {
    client: Client,
    tenant: Tenant,
    lease: Arc<WriteLease>,
    geometry: Geometry,
    data_size: usize,
    written_size: usize,
    /// The plaintext of each complete stripe after the key stripe, kept for another attempt.
    stripes: Vec<Bytes>,
    partial_stripe: Option<PlaintextBuffer>,
    /// The leading `stripes` that have been emptied. Another attempt must read them back.
    discarded_count: usize,
    limits: BacklogLimits,
    attempt: Attempt,
    attempt_count: u32,
}

/// One segment ID with its key stripe (I3).
struct Attempt {
    segment: SegmentId,
    encoder: SegmentEncoder,
    transfers: TransferSet,
}

impl SegmentWriter {
    /// `record` gives the segment's size and bounds the size of its final record.
    pub async fn start(
        client: Client,
        lease: Arc<WriteLease>,
        record: &RecoveryRecord,
    ) -> Result<Self> {
        Self::start_for_tenant(client, get_current_tenant(), lease, record).await
    }

    pub async fn start_for_tenant(
        client: Client,
        tenant: Tenant,
        lease: Arc<WriteLease>,
        record: &RecoveryRecord,
    ) -> Result<Self> {
        let (stripe_data_size, data_size) =
            (client.0.config.stripe_data_size, record.data_size as usize);
        let geometry =
            Geometry::from_sizes(stripe_data_size, data_size, record.compute_max_size())?;
        let mut attempt = Attempt::start(&client, &tenant, &lease, geometry).await?;
        attempt.transfers.allow_early_timeout();
        let stripes = Vec::with_capacity(geometry.get_stripe_count());
        Ok(Self {
            client,
            tenant,
            lease,
            geometry,
            data_size,
            written_size: 0,
            stripes,
            partial_stripe: None,
            discarded_count: 0,
            limits: BacklogLimits::DEFAULT,
            attempt,
            attempt_count: 1,
        })
    }

    pub fn get_remaining_size(&self) -> usize {
        self.data_size - self.written_size
    }

    pub fn get_plaintext_size(&self) -> usize {
        let stripe_count =
            self.stripes.len() - self.discarded_count + usize::from(self.partial_stripe.is_some());
        (stripe_count * self.geometry.get_stripe_data_size()).min(self.data_size)
    }

    /// Returns what the slowest node lacks, and what the other five can lack under `limits`.
    pub fn compute_backlog_size(&self, limits: BacklogLimits) -> usize {
        self.attempt.transfers.get_max_backlog_size() + limits.compute_max_size(self.geometry)
    }

    /// Returns the memory that the writer needs to continue as it is.
    pub fn get_buffered_size(&self) -> usize {
        self.get_plaintext_size() + self.compute_backlog_size(self.limits)
    }

    /// Keeps the buffers within `max_size`. It first gives up large batches, then the plaintext for
    /// another attempt, and last a sixth transfer that lags.
    pub fn limit_buffers(&mut self, max_size: usize) {
        self.limits = BacklogLimits::DEFAULT;
        if self.get_buffered_size() > max_size {
            self.limits = BacklogLimits::MIN;
        }
        if self.get_buffered_size() > max_size {
            self.discard_sent_stripes();
        }
        if self.get_buffered_size() > max_size {
            self.attempt.transfers.cancel_lagging_transfer();
        }
    }

    pub fn has_discarded_stripes(&self) -> bool {
        self.discarded_count > 0
    }

    /// Frees the plaintext that has been encoded. After a loss of the quorum, the segment is then
    /// finished on four nodes, and copied from them.
    fn discard_sent_stripes(&mut self) {
        let sent_count = self.attempt.encoder.get_next_stripe().saturating_sub(1);
        for stripe in &mut self.stripes[self.discarded_count..sent_count] {
            *stripe = Bytes::new();
            self.attempt_count = MAX_ATTEMPT_COUNT;
            self.attempt.transfers.allow_readable_quorum();
        }
        self.discarded_count = sent_count;
    }

    /// `bytes` must not be longer than the remaining size. `share_stripe` gets each stripe that they complete.
    pub async fn write_bytes(
        &mut self,
        mut bytes: &[u8],
        mut share_stripe: impl FnMut(&Bytes),
    ) -> Result<()> {
        let stripe_size = self.geometry.get_stripe_data_size();
        while !bytes.is_empty() {
            let size = stripe_size.min(self.get_remaining_size());
            let stripe = self
                .partial_stripe
                .get_or_insert_with(|| PlaintextBuffer::allocate(size));
            let free_bytes = &mut stripe[self.written_size % stripe_size..];
            let (head, tail) = bytes.split_at(bytes.len().min(free_bytes.len()));
            let is_stripe_complete = head.len() == free_bytes.len();
            if self.data_size > MAX_CACHED_SEGMENT_SIZE {
                copy_bypassing_cache(&mut free_bytes[..head.len()], head);
            } else {
                free_bytes[..head.len()].copy_from_slice(head);
            }
            if let Some(stripe) = self.partial_stripe.take_if(|_| is_stripe_complete) {
                let stripe = stripe.into_bytes();
                share_stripe(&stripe);
                self.stripes.push(stripe);
            }
            self.written_size += head.len();
            bytes = tail;
            if self.has_discarded_stripes() {
                self.discard_sent_stripes();
            }
            let next_stripe = self.attempt.encoder.get_next_stripe();
            while is_stripe_complete
                && let Err(error) = self.attempt.send_batches(&self.stripes, self.limits).await
            {
                self.attempt = self.start_next_attempt(error).await?;
            }
            if self.discarded_count == 0 && self.attempt.encoder.get_next_stripe() > next_stripe {
                self.attempt_count = 1;
            }
        }
        Ok(())
    }

    /// Sends the record and the digests, and waits for five durable projections. No node keeps a
    /// projection of a segment that is dropped before this call.
    pub async fn finish(self, record: RecoveryRecord) -> Result<StoredSegment> {
        let (client, tenant, lease) =
            (self.client.clone(), self.tenant.clone(), self.lease.clone());
        let mut stored = self.finish_attempts(&record).await?;
        let mut attempt_count = 1;
        while stored.progress.list_acknowledgements().len() < WRITE_QUORUM {
            let error = ClientError::NoWriteQuorum {
                segment: stored.segment.descriptor.id,
                reason: "two of its owners failed in each attempt".to_owned(),
            };
            check_retry(&client, &mut attempt_count, error).await?;
            let _permit = client.0.admission.segment_copies.acquire().await;
            let copy = async {
                let writer =
                    Self::start_for_tenant(client.clone(), tenant.clone(), lease.clone(), &record)
                        .await?;
                writer.copy_segment(&stored, &record).await
            };
            stored = Box::pin(copy).await?;
        }
        Ok(stored)
    }

    /// Writes the bytes of `source`. Memory is short, so it keeps little plaintext and backlog.
    async fn copy_segment(
        mut self,
        source: &StoredSegment,
        record: &RecoveryRecord,
    ) -> Result<StoredSegment> {
        let mut reader = source.open_reader(&self.client)?;
        while let Some(chunk) = reader.read_chunk().await? {
            self.write_bytes(&chunk, |_| {}).await?;
            self.limit_buffers(MAX_COPY_BUFFER_SIZE);
        }
        self.finish_attempts(record).await
    }

    /// After `discard_sent_stripes`, the result may have only four projections.
    async fn finish_attempts(mut self, record: &RecoveryRecord) -> Result<StoredSegment> {
        assert_eq!(
            self.written_size, self.data_size,
            "written_size of a finished segment"
        );
        if self.data_size == 0 {
            self.stripes.push(Bytes::new());
        }
        self.stripes
            .push(PlaintextBuffer::copy_from_bytes(&record.to_bytes()).into_bytes());
        loop {
            self.lease.record_stored_segment(self.attempt.segment);
            match self.attempt.finish(&self.stripes, self.limits).await {
                Ok((descriptor, progress)) => {
                    self.client.0.metrics.segment_writes.inc();
                    self.client
                        .0
                        .metrics
                        .written_bytes
                        .inc_by(self.data_size as u64);
                    let segment = ManifestSegment {
                        descriptor,
                        data_size: record.data_size,
                    };
                    return Ok(StoredSegment { segment, progress });
                }
                Err(error) => {
                    check_retry(&self.client, &mut self.attempt_count, error).await?;
                    self.attempt =
                        Attempt::start(&self.client, &self.tenant, &self.lease, self.geometry)
                            .await?;
                }
            }
        }
    }

    async fn start_next_attempt(&mut self, error: ClientError) -> Result<Attempt> {
        check_retry(&self.client, &mut self.attempt_count, error).await?;
        Attempt::start(&self.client, &self.tenant, &self.lease, self.geometry).await
    }
}

/// Returns `error` unless another attempt is permitted.
async fn check_retry(client: &Client, attempt_count: &mut u32, error: ClientError) -> Result<()> {
    let is_busy = matches!(error, ClientError::Overloaded(Overloaded::BusyNodes));
    // The first attempt may have met the only busy nodes of a large cluster.
    if is_busy && *attempt_count > 1 {
        client.0.admission.record_write_overload(Instant::now());
    }
    let is_retryable = is_busy || matches!(error, ClientError::NoWriteQuorum { .. });
    if *attempt_count == MAX_ATTEMPT_COUNT || !is_retryable {
        return Err(error);
    }
    if is_busy {
        let delay = BUSY_BACKOFF.compute_delay(*attempt_count - 1, &mut rand::rng());
        sleep(delay).await;
    }
    tracing::debug!(%error, "writing the segment again under a new ID");
    client.0.metrics.segment_retries.inc();
    if is_busy {
        let mut run = client.0.placement_run.lock();
        run.record_busy_nodes(*attempt_count, Instant::now());
    } else {
        client.0.placement_run.lock().end_run();
    }
    *attempt_count += 1;
    Ok(())
}

impl Attempt {
    async fn start(
        client: &Client,
        tenant: &Tenant,
        lease: &Lease,
        geometry: Geometry,
    ) -> Result<Self> {
        let size = geometry.get_projection_size(Slot::ALL[0]);
        let max_run_size = client.0.monitor.get_view().get_hints().max_run_size;
        let preferred = {
            let mut run = client.0.placement_run.lock();
            run.set_max_size(max_run_size);
            run.get_preferred_group(size)
        };
        let choice = find_writable_group(&client.0.monitor, preferred).await?;
        client
            .0
            .placement_run
            .lock()
            .record_segment(choice.group, size);
        let segment = lease.allocate_segment_id(choice.group);
        Ok(Self {
            segment,
            encoder: SegmentEncoder::new(&client.get_keyring(), segment, geometry),
            transfers: TransferSet::start(
                client.clone(),
                tenant,
                segment,
                geometry,
                &choice.targets,
            ),
        })
    }

    /// Encodes and sends every unsent batch whose plaintext is wholly in `stripes`.
    async fn send_batches(&mut self, stripes: &[Bytes], limits: BacklogLimits) -> Result<()> {
        let geometry = self.encoder.get_geometry();
        let unsent = self.encoder.get_next_stripe()..geometry.get_stripe_count();
        let batches =
            geometry.split_into_batches(Slot::ALL[SLOT_COUNT - 1], unsent, limits.batch_size);
        for batch in batches.take_while(|batch| batch.end <= stripes.len() + 1) {
            let is_last = batch.end == geometry.get_stripe_count();
            let messages = self.encode_batch(batch, stripes)?;
            self.transfers.send_batch(messages, is_last, limits).await?;
        }
        Ok(())
    }

    fn encode_batch(
        &mut self,
        batch: Range<usize>,
        stripes: &[Bytes],
    ) -> Result<[Buffer; SLOT_COUNT]> {
        let geometry = self.encoder.get_geometry();
        let mut messages =
            Slot::ALL.map(|slot| Buffer::allocate(geometry.get_range_size(slot, batch.clone())));
        let mut unwritten = messages.each_mut().map(|message| &mut message[..]);
        for stripe_index in batch {
            let blocks = Slot::ALL.map(|slot| {
                let size = geometry.get_block_size(slot, stripe_index);
                unwritten[slot.to_index()]
                    .split_off_mut(..size)
                    .expect("the message holds the batch")
            });
            match stripe_index.checked_sub(1) {
                None => self.encoder.encode_key_stripe(blocks),
                Some(index) => self.encoder.encode_stripe(&stripes[index], blocks)?,
            }
        }
        Ok(messages)
    }

    async fn finish(
        mut self,
        stripes: &[Bytes],
        limits: BacklogLimits,
    ) -> Result<(SegmentDescriptor, TransferProgress)> {
        self.send_batches(stripes, limits).await?;
        let geometry = self.encoder.get_geometry();
        let digests = self.encoder.finish();
        let descriptor = SegmentDescriptor {
            id: self.segment,
            geometry,
            digest_root: digests.compute_root(),
        };
        Ok((descriptor, self.transfers.finish(digests).await?))
    }
}

/// Returns a group with at least five usable owners. Before it refuses, it probes the owners that
/// earlier failures have excluded.
async fn find_writable_group(
    monitor: &NodeMonitor,
    preferred: Option<GroupId>,
) -> Result<GroupChoice> {
    let choose_group = |preferred| {
        run_placement(monitor, |input| {
            input.choose_group(preferred, &mut rand::rng())
        })
    };
    let no_groups = || ClientError::TooFewOperators {
        count: 0,
        reason: "the placement groups are not placed".to_owned(),
    };
    let choice = match choose_group(preferred) {
        Some(choice) => choice,
        None => {
            monitor.wait_for_placement().await;
            choose_group(None).ok_or_else(no_groups)?
        }
    };
    if choice.targets.len() >= WRITE_QUORUM {
        return Ok(choice);
    }
    let owners = list_owners(&monitor.get_view().get_map(), choice.group).collect();
    let probe_owner = |owner: SlotNode| async move {
        let result = monitor.probe_node(owner).await;
        result
            .map(drop)
            .map_err(|error| monitor.describe_failure(owner.node, &error))
    };
    let choose_again = |group| choose_group(Some(group));
    probe_excluded_owners(choice, owners, probe_owner, choose_again).await
}

/// Probes each of `owners` that `choice` lacks once, and fails only if two probes fail.
///
/// Concurrent transfers may exclude owners from the result of `choose_group` at any time, so an
/// owner also counts if it is in `choice` or has passed its probe.
async fn probe_excluded_owners<F: Future<Output = Result<(), String>>>(
    choice: GroupChoice,
    owners: Vec<SlotNode>,
    probe_owner: impl Fn(SlotNode) -> F,
    choose_group: impl Fn(GroupId) -> Option<GroupChoice>,
) -> Result<GroupChoice> {
    let group = choice.group;
    let (mut targets, excluded): (Vec<_>, Vec<_>) = owners
        .into_iter()
        .partition(|owner| choice.targets.contains(owner));
    let mut probes: FuturesUnordered<_> = excluded
        .into_iter()
        .map(|owner| probe_owner(owner).map(move |result| result.map(|()| owner)))
        .collect();
    let mut failures = Vec::new();
    while let Some(result) = probes.next().await {
        match result {
            Ok(owner) => targets.push(owner),
            Err(failure) => failures.push(failure),
        }
        if let Some(choice) =
            choose_group(group).filter(|choice| choice.targets.len() >= WRITE_QUORUM)
        {
            return Ok(choice);
        }
        if targets.len() >= WRITE_QUORUM {
            targets.sort();
            return Ok(GroupChoice { group, targets });
        }
    }
    failures.sort();
    Err(ClientError::TooFewOperators {
        count: targets.len(),
        reason: failures.join("; "),
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::build_map;
    use std::future::ready;

    /// Slots 0 and 1 are excluded before the probes, and `later_excluded` after each probe.
    fn find_target_slots(failing_slots: &[usize], later_excluded: &[usize]) -> Result<Vec<usize>> {
        let (map, group) = (build_map(1), GroupId(0));
        let build_choice = |excluded: &[usize]| GroupChoice {
            group,
            targets: list_owners(&map, group)
                .filter(|owner| !excluded.contains(&owner.slot.to_index()))
                .collect(),
        };
        let probe_owner = |owner: SlotNode| match owner.slot.to_index() {
            index if failing_slots.contains(&index) => ready(Err(format!("slot {index}"))),
            _ => ready(Ok(())),
        };
        let owners = list_owners(&map, group).collect();
        let search = probe_excluded_owners(build_choice(&[0, 1]), owners, probe_owner, |_| {
            Some(build_choice(later_excluded))
        });
        let targets = search.now_or_never().expect("no probe is pending")?.targets;
        Ok(targets
            .iter()
            .map(|target| target.slot.to_index())
            .collect())
    }

    #[test]
    fn owners_excluded_during_the_probes_cause_no_refusal() {
        assert_eq!(find_target_slots(&[], &[2, 3]).unwrap().len(), 5);
        assert_eq!(find_target_slots(&[], &[0, 1]).unwrap().len(), 5);
        assert_eq!(find_target_slots(&[0], &[0, 2]).unwrap(), [1, 2, 3, 4, 5]);
    }

    #[test]
    fn current_choice_with_a_quorum_is_preferred() {
        assert_eq!(find_target_slots(&[], &[2]).unwrap(), [0, 1, 3, 4, 5]);
    }

    #[test]
    fn two_failed_probes_cause_an_immediate_refusal() {
        assert!(matches!(
            find_target_slots(&[0, 1], &[0, 1]),
            Err(ClientError::TooFewOperators { count: 4, reason }) if reason == "slot 0; slot 1"
        ));
    }
}
