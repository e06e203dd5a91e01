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
use coravel_types::{ProjectionVerifier, SegmentDescriptor};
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
/// Rechecks without a usable answer after which a projection is reported as unreadable.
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

/// A projection that failed an audit or did not answer it.
#[derive(Clone, Copy)]
struct OpenFault {
    target: SlotNode,
    descriptor: SegmentDescriptor,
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
        let audits = sources
            .iter()
            .map(|&source| self.audit_projection(source, descriptor));
        let findings = futures::future::join_all(audits).await;
        for (source, finding) in sources.into_iter().zip(findings) {
            if let Some(finding @ Finding::DigestMismatch) = finding {
                self.report_fault(source, descriptor, finding).await?;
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
                self.add_open_fault(owner, live.descriptor);
            }
        }
        Ok(())
    }

    fn add_open_fault(&mut self, target: SlotNode, descriptor: SegmentDescriptor) {
        let is_same = |fault: &OpenFault| (fault.target, fault.descriptor) == (target, descriptor);
        if self.open_faults.len() < MAX_OPEN_FAULT_COUNT && !self.open_faults.iter().any(is_same) {
            self.open_faults.push_back(OpenFault {
                target,
                descriptor,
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
            let audits = owners
                .iter()
                .map(|&owner| self.audit_projection(owner, descriptor));
            let findings = futures::future::join_all(audits).await;
            for (owner, mut finding) in owners.into_iter().zip(findings) {
                if finding == Some(Finding::Absent) {
                    if !self.is_settled_owner(owner, descriptor) {
                        continue;
                    }
                    // The node may have restored the projection while the other audits ran.
                    finding = self.audit_projection(owner, descriptor).await;
                }
                match finding {
                    None if !self.is_down(owner) => self.add_open_fault(owner, descriptor),
                    None | Some(Finding::Verified) => {}
                    Some(finding) => self.report_fault(owner, descriptor, finding).await?,
                }
            }
        }
        Ok(())
    }

    /// Runs one step of `recheck_round`, which is `None` after its last step or an error.
    async fn recheck_faults(&mut self) -> Result<(), CatalogError> {
        let view = self.monitor.get_view().clone();
        let mut round = self.recheck_round.take().unwrap_or(RecheckRound {
            remaining_count: self.open_faults.len(),
            failed_count: 0,
        });
        for _ in 0..round
            .remaining_count
            .min(MAX_RECHECKS_PER_INTERVAL - round.failed_count)
        {
            round.remaining_count -= 1;
            let OpenFault {
                target,
                descriptor,
                unanswered_count,
            } = self.open_faults[0];
            let (segment, catalog) = (descriptor.id, view.get_catalog());
            let verdicts = catalog
                .run_query(GetVerdicts {
                    segments: vec![segment],
                })
                .await?;
            let is_needed = matches!(verdicts[..], [Verdict::Live(_)])
                && view.get_map().get_owner(segment.group, target.slot) == Some(target.node);
            if is_needed && !self.is_down(target) {
                let mut finding = self.audit_projection(target, descriptor).await;
                if finding.is_none() {
                    let count = MAX_UNANSWERED_COUNT.min(unanswered_count + 1);
                    self.open_faults[0].unanswered_count = count;
                    finding = (count == MAX_UNANSWERED_COUNT).then_some(Finding::Unreadable);
                }
                // A fault is reported again, because it counts only under the node's watermark.
                if let Some(finding) = finding {
                    let node = target.node;
                    catalog
                        .report_fault(FaultReport {
                            node,
                            segment,
                            finding,
                        })
                        .await?;
                }
                if finding != Some(Finding::Verified) {
                    self.request_check(target, descriptor).await;
                    self.open_faults.rotate_left(1);
                    round.failed_count += 1;
                    continue;
                }
            }
            self.open_faults.pop_front();
        }
        if round.remaining_count > 0 && round.failed_count < MAX_RECHECKS_PER_INTERVAL {
            self.recheck_round = Some(round);
        }
        Ok(())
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
        self.add_open_fault(target, descriptor);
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

    /// Returns `None` if the node gave no usable answer.
    async fn audit_projection(
        &self,
        target: SlotNode,
        descriptor: SegmentDescriptor,
    ) -> Option<Finding> {
        let verification = verify_digest(&self.monitor, target, descriptor);
        let finding = match limit_transfer(self.config.stall_timeout, verification).await {
            Ok(()) => Finding::Verified,
            Err(error) if error.is_unreachable() => return None,
            Err(error) => match error.get_failure() {
                Some(NodeFailure::NotFound) => Finding::Absent,
                Some(NodeFailure::Corrupt) | None => Finding::DigestMismatch,
                Some(_) => return None,
            },
        };
        self.metrics.audited_projections.inc();
        Some(finding)
    }
}

/// Reads the whole projection and compares it with the digest under the catalog's digest root.
async fn verify_digest(
    monitor: &NodeMonitor,
    target: SlotNode,
    descriptor: SegmentDescriptor,
) -> Result<(), TransferError> {
    let options = StreamOptions {
        class: coravel_types::WorkClass::Maintenance,
        ..monitor.get_options()
    };
    let stripes = 0..descriptor.geometry.get_stripe_count();
    let mut projection =
        ProjectionStream::open(monitor, target, descriptor, vec![stripes], options).await?;
    let mut verifier = ProjectionVerifier::new(descriptor.to_header(target.slot));
    while let Some((_, block)) = projection.receive_block().await? {
        verifier.add_block(&block);
    }
    let is_equal = verifier.matches_descriptor(&descriptor, &projection.get_digests());
    is_equal.then_some(()).ok_or(TransferError::WrongDigests)
}
