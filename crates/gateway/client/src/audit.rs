//! The scheduled audit of sampled projections, and the reporting of faults that reads find.

use crate::ClientConfig;
use crate::health::{NodeMonitor, SlotNode, TransferError, limit_transfer};
use crate::metrics::ClientMetrics;
use crate::read::ProjectionStream;
use crate::write::list_owners;
use coravel_protocol::node::{NodeFailure, NodeRequest};
use coravel_protocol::query::{GetVerdicts, SampleSegments, Verdict};
use coravel_protocol::status::{FaultReport, Finding};
use coravel_rpc::CatalogError;
use coravel_transport::StreamOptions;
use coravel_types::{ProjectionVerifier, ROW_COUNT, SegmentDescriptor, WorkClass};
use futures::future::join_all;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

pub(crate) const SUSPICION_QUEUE_SIZE: usize = 256;
pub(crate) const DECODE_FAILURE_QUEUE_SIZE: usize = 4096;
const RECHECK_INTERVAL: Duration = Duration::from_secs(5);
/// Rechecks that leave their fault open, after which a round ends.
const MAX_RECHECKS_PER_INTERVAL: usize = 16;
/// Consecutive rechecks without a block or a verdict after which a projection is reported as unreadable.
const MAX_UNANSWERED_COUNT: u32 = 2;
const MAX_OPEN_FAULT_COUNT: usize = 4096;

/// A projection from which a read got wrong data or none.
pub(crate) struct SuspectProjection {
    pub target: SlotNode,
    pub descriptor: SegmentDescriptor,
    /// Whether a block differed from the projection of the authenticated stripe.
    pub is_proven_corrupt: bool,
}

/// A stripe of which no four received blocks authenticate, so the wrong ones are unknown.
pub(crate) struct DecodeFailure {
    pub sources: Vec<SlotNode>,
    pub descriptor: SegmentDescriptor,
}

/// The part of a projection that an audit has received.
struct AuditTransfer {
    target: SlotNode,
    descriptor: SegmentDescriptor,
    verifier: Box<ProjectionVerifier>,
    next_stripe_index: usize,
}

/// The result of one attempt to complete an `AuditTransfer`.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    Finished(Finding),
    /// Some blocks have arrived.
    Progressed,
    Unanswered,
}

/// A projection whose audit has failed or has not finished.
struct OpenFault {
    transfer: AuditTransfer,
    unanswered_count: u32,
}

/// One pass over the open faults. It runs in steps, between which the auditor reads its queues.
struct RecheckRound {
    remaining_count: usize,
    failed_count: usize,
}

pub(crate) struct Auditor {
    monitor: NodeMonitor,
    metrics: Arc<ClientMetrics>,
    config: ClientConfig,
    /// These are checked again until they verify.
    open_faults: VecDeque<OpenFault>,
    recheck_round: Option<RecheckRound>,
}

impl Auditor {
    pub fn new(monitor: NodeMonitor, metrics: Arc<ClientMetrics>, config: ClientConfig) -> Self {
        Self {
            monitor,
            metrics,
            config,
            open_faults: VecDeque::new(),
            recheck_round: None,
        }
    }

    pub async fn run_audits(
        mut self,
        mut suspicions: mpsc::Receiver<SuspectProjection>,
        mut decode_failures: mpsc::Receiver<DecodeFailure>,
    ) {
        let mut audit_at = Instant::now() + self.config.audit.interval;
        let mut recheck_at = Instant::now();
        loop {
            if self.open_faults.is_empty() {
                recheck_at = Instant::now() + RECHECK_INTERVAL;
            }
            let result = tokio::select! {
                Some(suspicion) = suspicions.recv() => self.handle_suspect_projection(suspicion).await,
                Some(failure) = decode_failures.recv() => self.audit_sources(failure).await,
                () = sleep_until(audit_at) => {
                    let result = self.adopt_findings().await.and(self.audit_sample().await);
                    audit_at = Instant::now() + self.config.audit.interval;
                    result
                }
                () = sleep_until(recheck_at), if !self.open_faults.is_empty() => {
                    let result = self.recheck_faults().await;
                    if self.recheck_round.is_none() {
                        recheck_at = Instant::now() + RECHECK_INTERVAL;
                    }
                    result
                }
            };
            if let Err(error) = result {
                tracing::warn!(%error, "the audit cannot reach the catalog");
            }
        }
    }

    async fn handle_suspect_projection(
        &mut self,
        suspicion: SuspectProjection,
    ) -> Result<(), CatalogError> {
        let SuspectProjection {
            target,
            descriptor,
            is_proven_corrupt,
        } = suspicion;
        if is_proven_corrupt {
            return self
                .report_fault(target, descriptor, Finding::DigestMismatch)
                .await;
        }
        if self.is_settled_owner(target, descriptor) {
            self.request_check(target, descriptor).await;
        }
        Ok(())
    }

    /// Finds the wrong projections by their digests, and reports them.
    async fn audit_sources(&mut self, failure: DecodeFailure) -> Result<(), CatalogError> {
        let DecodeFailure {
            sources,
            descriptor,
        } = failure;
        for (transfer, outcome) in self.audit_projections(sources, descriptor).await {
            match outcome {
                Outcome::Finished(finding @ Finding::DigestMismatch) => {
                    self.report_fault(transfer.target, descriptor, finding)
                        .await?;
                }
                Outcome::Progressed => self.add_open_fault(transfer),
                _ => {}
            }
        }
        Ok(())
    }

    /// Returns whether `target` owns the slot and is not still taking it over from another node.
    fn is_settled_owner(&self, target: SlotNode, descriptor: SegmentDescriptor) -> bool {
        let map = self.monitor.get_view().get_map();
        map.list_sources(descriptor.id.group, target.slot)
            .eq([target.node])
    }

    /// A finding keeps the status from showing full redundancy until a gateway verifies the
    /// projection, and the gateway that reported it may have stopped.
    async fn adopt_findings(&mut self) -> Result<(), CatalogError> {
        let view = self.monitor.get_view().clone();
        let findings = view.get_catalog().list_findings().await?;
        if findings.is_empty() {
            return Ok(());
        }
        let segments = findings.iter().map(|&(_, segment)| segment).collect();
        let verdicts = view
            .get_catalog()
            .run_query(GetVerdicts { segments })
            .await?;
        let map = view.get_map();
        for ((node, segment), verdict) in findings.into_iter().zip(verdicts) {
            let owner = list_owners(&map, segment.group).find(|owner| owner.node == node);
            if let (Some(owner), Verdict::Live(live)) = (owner, verdict) {
                self.add_open_fault(AuditTransfer::new(owner, live.descriptor));
            }
        }
        Ok(())
    }

    fn add_open_fault(&mut self, transfer: AuditTransfer) {
        let is_same = |OpenFault { transfer: open, .. }: &OpenFault| {
            (open.target, open.descriptor) == (transfer.target, transfer.descriptor)
        };
        if self.open_faults.len() < MAX_OPEN_FAULT_COUNT && !self.open_faults.iter().any(is_same) {
            self.open_faults.push_back(OpenFault {
                transfer,
                unanswered_count: 0,
            });
        }
    }

    /// The status already shows a node that is down, and its findings stay in the catalog.
    fn is_down(&self, target: SlotNode) -> bool {
        let hints = self.monitor.get_view().get_hints();
        hints.down_nodes.contains(&target.node)
    }

    async fn audit_sample(&mut self) -> Result<(), CatalogError> {
        let max_count = self.config.audit.segment_count;
        if max_count == 0 {
            return Ok(());
        }
        let view = self.monitor.get_view().clone();
        let sample = view.get_catalog().run_query(SampleSegments {
            seed: rand::random(),
            max_count,
        });
        for descriptor in sample.await?.into_iter().map(|segment| segment.descriptor) {
            let owners: Vec<_> = list_owners(&view.get_map(), descriptor.id.group).collect();
            for (mut transfer, mut outcome) in self.audit_projections(owners, descriptor).await {
                let owner = transfer.target;
                if outcome == Outcome::Finished(Finding::Absent) {
                    if !self.is_settled_owner(owner, descriptor) {
                        continue;
                    }
                    // The node may have restored the projection while the other audits ran.
                    let audit = self.audit_projection(&mut transfer, WorkClass::Maintenance);
                    outcome = audit.await;
                }
                match outcome {
                    Outcome::Finished(Finding::Verified) => {}
                    Outcome::Finished(finding) => {
                        self.report_fault(owner, descriptor, finding).await?;
                    }
                    _ if self.is_down(owner) => {}
                    _ => self.add_open_fault(transfer),
                }
            }
        }
        Ok(())
    }

    /// Runs one step of `recheck_round`, which is `None` after its last step or an error.
    async fn recheck_faults(&mut self) -> Result<(), CatalogError> {
        let mut round = self.recheck_round.take().unwrap_or(RecheckRound {
            remaining_count: self.open_faults.len(),
            failed_count: 0,
        });
        for _ in 0..round
            .remaining_count
            .min(MAX_RECHECKS_PER_INTERVAL - round.failed_count)
        {
            round.remaining_count -= 1;
            let Some(mut fault) = self.open_faults.pop_front() else {
                break;
            };
            let result = self.recheck_fault(&mut fault).await;
            if !matches!(result, Ok(true)) {
                self.open_faults.push_back(fault);
                round.failed_count += 1;
            }
            result?;
        }
        if round.remaining_count > 0 && round.failed_count < MAX_RECHECKS_PER_INTERVAL {
            self.recheck_round = Some(round);
        }
        Ok(())
    }

    /// Returns whether `fault` needs no further check.
    async fn recheck_fault(&self, fault: &mut OpenFault) -> Result<bool, CatalogError> {
        let view = self.monitor.get_view();
        let (target, descriptor) = (fault.transfer.target, fault.transfer.descriptor);
        let (node, segment, catalog) = (target.node, descriptor.id, view.get_catalog());
        let segments = vec![segment];
        let verdicts = catalog.run_query(GetVerdicts { segments }).await?;
        let is_needed = matches!(verdicts[..], [Verdict::Live(_)])
            && view.get_map().get_owner(segment.group, target.slot) == Some(node);
        if !is_needed || self.is_down(target) {
            return Ok(true);
        }
        // Reads can starve a lesser class, so only an unanswered read is reported.
        let class = match fault.unanswered_count {
            0 => WorkClass::Maintenance,
            _ => WorkClass::Read,
        };
        let outcome = self.audit_projection(&mut fault.transfer, class).await;
        fault.unanswered_count = match outcome {
            Outcome::Unanswered => MAX_UNANSWERED_COUNT.min(fault.unanswered_count + 1),
            _ => 0,
        };
        let finding = match outcome {
            Outcome::Finished(finding) => finding,
            _ if fault.unanswered_count == MAX_UNANSWERED_COUNT
                && self.can_reach_other_owners(target, descriptor).await =>
            {
                Finding::Unreadable
            }
            _ => return Ok(false),
        };
        // A fault is reported again, because it counts only under the node's watermark.
        let report = FaultReport {
            node,
            segment,
            finding,
        };
        catalog.report_fault(report).await?;
        if finding != Finding::Verified {
            self.request_check(target, descriptor).await;
        }
        Ok(finding == Finding::Verified)
    }

    /// Unless four other owners answer, the fault is more likely in this gateway's network.
    async fn can_reach_other_owners(
        &self,
        target: SlotNode,
        descriptor: SegmentDescriptor,
    ) -> bool {
        let map = self.monitor.get_view().get_map();
        let others = list_owners(&map, descriptor.id.group).filter(|&owner| owner != target);
        let results = join_all(others.map(|owner| self.monitor.probe_node(owner))).await;
        let is_answer = |result: &Result<(), TransferError>| {
            !result.as_ref().is_err_and(TransferError::is_unreachable)
        };
        results.into_iter().filter(is_answer).count() >= ROW_COUNT
    }

    /// The catalog is told first, because the node lowers its watermark when it checks.
    async fn report_fault(
        &mut self,
        target: SlotNode,
        descriptor: SegmentDescriptor,
        finding: Finding,
    ) -> Result<(), CatalogError> {
        let (node, segment) = (target.node, descriptor.id);
        tracing::warn!(%node, %segment, ?finding, "a stored projection failed verification");
        self.metrics.audit_failures.inc();
        self.add_open_fault(AuditTransfer::new(target, descriptor));
        let catalog = self.monitor.get_view().get_catalog();
        let result = catalog
            .report_fault(FaultReport {
                node,
                segment,
                finding,
            })
            .await;
        self.request_check(target, descriptor).await;
        result
    }

    async fn request_check(&self, target: SlotNode, descriptor: SegmentDescriptor) {
        let request = NodeRequest::CheckProjection {
            segment: descriptor.id,
        };
        if let Err(error) = self
            .monitor
            .call_node::<()>(target, &request, self.config.stall_timeout)
            .await
        {
            tracing::debug!(node = %target.node, %error, "the node did not accept a projection check");
        }
    }

    /// Continues `transfer` for at most `stall_timeout`, so that a slow node does not delay the
    /// audits of the others.
    async fn audit_projection(&self, transfer: &mut AuditTransfer, class: WorkClass) -> Outcome {
        let first_stripe_index = transfer.next_stripe_index;
        let verification = transfer.verify_digest(&self.monitor, class);
        let finding = match limit_transfer(self.config.stall_timeout, verification).await {
            Ok(()) => Some(Finding::Verified),
            Err(error) if error.is_unreachable() => None,
            Err(error) => match error.get_failure() {
                Some(NodeFailure::NotFound) => Some(Finding::Absent),
                Some(NodeFailure::Corrupt) | None => Some(Finding::DigestMismatch),
                Some(_) => None,
            },
        };
        match finding {
            Some(finding) => {
                self.metrics.audited_projections.inc();
                *transfer = AuditTransfer::new(transfer.target, transfer.descriptor);
                Outcome::Finished(finding)
            }
            None if transfer.next_stripe_index > first_stripe_index => Outcome::Progressed,
            None => Outcome::Unanswered,
        }
    }

    /// Starts the audits of the projections of `descriptor` on all `targets` at once.
    async fn audit_projections(
        &self,
        targets: impl IntoIterator<Item = SlotNode>,
        descriptor: SegmentDescriptor,
    ) -> Vec<(AuditTransfer, Outcome)> {
        let audits = targets.into_iter().map(async |target| {
            let mut transfer = AuditTransfer::new(target, descriptor);
            let audit = self.audit_projection(&mut transfer, WorkClass::Maintenance);
            let outcome = audit.await;
            (transfer, outcome)
        });
        join_all(audits).await
    }
}

impl AuditTransfer {
    fn new(target: SlotNode, descriptor: SegmentDescriptor) -> Self {
        Self {
            target,
            descriptor,
            verifier: Box::new(ProjectionVerifier::new(descriptor.to_header(target.slot))),
            next_stripe_index: 0,
        }
    }

    /// Reads the remaining blocks, and compares the projection with the digest under the catalog's
    /// digest root. A cancellation keeps the blocks that have arrived.
    async fn verify_digest(
        &mut self,
        monitor: &NodeMonitor,
        class: WorkClass,
    ) -> Result<(), TransferError> {
        let (target, descriptor) = (self.target, self.descriptor);
        let options = StreamOptions {
            class,
            ..monitor.get_options()
        };
        let stripes = self.next_stripe_index..descriptor.geometry.get_stripe_count();
        let mut projection =
            ProjectionStream::open(monitor, target, descriptor, vec![stripes], options).await?;
        while let Some((_, block)) = projection.receive_block().await? {
            self.verifier.add_block(&block);
            self.next_stripe_index += 1;
        }
        let digests = projection.get_digests();
        let is_equal = self.verifier.matches_descriptor(&descriptor, &digests);
        is_equal.then_some(()).ok_or(TransferError::WrongDigests)
    }
}
