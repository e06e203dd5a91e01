//! Commits the manifest of a version whose segments are stored.

use super::rewrite::has_quorum;
use super::version_order::VersionOrder;
use super::version_writer::VersionSegments;
use crate::lease::WriteLease;
use crate::tickets::convert_commit_error;
use crate::{ObjectInfo, Result};
use coravel_protocol::command::{Acknowledgement, Operation, Refusal, StoredManifest};
use coravel_rpc::CatalogError;
use coravel_segment::{ObjectAttributes, RecoveryRecord, SegmentRole, seal_manifest};
use coravel_types::{ManifestSegment, VersionId};

/// Refusals for the segments or the lease. `VersionOrder` limits those for the order.
const MAX_REFUSAL_COUNT: u32 = 3;

/// A segment of a committed part, with the nodes that have confirmed it.
pub(crate) type ConfirmedSegment = (ManifestSegment, Vec<Acknowledgement>);

pub(crate) struct UncommittedVersion {
    segments: VersionSegments,
    order: VersionOrder,
    attributes: ObjectAttributes,
    part_segments: Vec<ConfirmedSegment>,
    has_awaited_owners: bool,
}

impl UncommittedVersion {
    pub(super) fn new(
        segments: VersionSegments,
        order: VersionOrder,
        attributes: ObjectAttributes,
        part_segments: Vec<ConfirmedSegment>,
    ) -> Self {
        Self {
            segments,
            order,
            attributes,
            part_segments,
            has_awaited_owners: false,
        }
    }

    pub fn get_version(&self) -> VersionId {
        self.segments.template.version
    }

    /// May be called again only after `ClientError::Refused`.
    pub async fn commit(
        &mut self,
        build_operation: impl Fn(StoredManifest) -> Operation,
    ) -> Result<ObjectInfo> {
        let mut refusal_count = 0;
        let commit = loop {
            let VersionSegments { client, stored, .. } = &mut self.segments;
            let new_confirmation = client.confirm_old_acknowledgements(stored);
            if self.part_segments.is_empty() {
                new_confirmation.await;
            } else {
                // A node may have lost a part's projection while the new segment was stored.
                let segments = Vec::from_iter(self.part_segments.iter().map(|part| part.0));
                let part_confirmation = Box::pin(client.confirm_segments(&segments));
                self.part_segments = tokio::join!(new_confirmation, part_confirmation).1?;
            }
            let seal_operation = |date_unix_ms| build_operation(self.seal_version(date_unix_ms));
            match self
                .order
                .commit_version(&self.segments.lease, seal_operation)
                .await?
            {
                Ok(commit) => break commit,
                Err(CatalogError::Refused(refusal)) if refusal_count < MAX_REFUSAL_COUNT => {
                    refusal_count +=
                        u32::from(!matches!(refusal, Refusal::Conflict | Refusal::StaleTicket));
                    Box::pin(self.recover_from_refusal(refusal)).await?;
                }
                Err(error) => return Err(convert_commit_error(error)),
            }
        };
        let VersionSegments { lease, stored, .. } = &self.segments;
        lease.record_commit(stored.iter().map(|stored| stored.segment.descriptor.id));
        let template = &self.segments.template;
        Ok(ObjectInfo {
            version: template.version,
            size: template.size,
            modified_unix_ms: commit.date_unix_ms,
            name: commit.versions.name,
            attributes: self.attributes.clone(),
        })
    }

    fn seal_version(&self, modified_unix_ms: u64) -> StoredManifest {
        let new_segments = self
            .segments
            .stored
            .iter()
            .map(|stored| (stored.segment, stored.progress.list_acknowledgements()));
        let (segments, acknowledgements) = self
            .part_segments
            .iter()
            .cloned()
            .chain(new_segments)
            .unzip();
        let RecoveryRecord {
            bucket,
            key,
            version,
            role,
            ..
        } = &self.segments.template;
        let part = match role {
            SegmentRole::Part {
                upload,
                part_number,
            } => Some((*upload, *part_number)),
            _ => None,
        };
        let (keyring, context) = (
            self.segments.client.get_keyring(),
            self.segments.client.build_context(bucket, key, part),
        );
        let manifest = seal_manifest(
            &keyring,
            context,
            *version,
            modified_unix_ms,
            &self.attributes,
            segments,
        );
        StoredManifest {
            manifest,
            acknowledgements,
        }
    }

    /// Stores the affected segments again if their owners changed, their lease closed
    /// or the version has another order. Otherwise returns `refusal`.
    async fn recover_from_refusal(&mut self, refusal: Refusal) -> Result<()> {
        let is_new = |id| {
            self.segments
                .stored
                .iter()
                .any(|stored| stored.segment.descriptor.id == id)
        };
        let is_quorum_refusal = matches!(refusal, Refusal::TooFewAcknowledgements { .. });
        let refused_segment = match refusal {
            Refusal::TooFewAcknowledgements { segment, .. } if is_new(segment) => Some(segment),
            Refusal::TooFewAcknowledgements { .. } | Refusal::LeaseClosed => None,
            refusal => {
                let record = &mut self.segments.template;
                self.order.recover_from_refusal(refusal, record).await?;
                // Salvage takes the version's order from the record of its last segment.
                self.segments
                    .stored
                    .last()
                    .map(|last| last.segment.descriptor.id)
            }
        };
        if !self.segments.lease.is_valid() {
            let lease = WriteLease::new(self.segments.client.0.leases.acquire_lease().await?);
            let expired = std::mem::replace(&mut self.segments.lease, lease);
            self.segments.expired_leases.push(expired);
        }
        let map = self.segments.client.refresh_map().await?;
        let (stored, lease) = (&self.segments.stored, self.segments.lease.get_id());
        let indexes = Vec::from_iter((0..stored.len()).filter(|&index| {
            let id = stored[index].segment.descriptor.id;
            Some(id) == refused_segment || id.lease != lease || !has_quorum(&stored[index], &map)
        }));
        let lacks_only_quorum = |&index: &usize| {
            stored[index].segment.descriptor.id.lease == lease && !has_quorum(&stored[index], &map)
        };
        // Only once, so that a node that pauses repeatedly cannot exhaust the attempts.
        if is_quorum_refusal
            && indexes.iter().all(lacks_only_quorum)
            && !std::mem::replace(&mut self.has_awaited_owners, true)
        {
            return self.segments.rewrite_unless_confirmed(&indexes).await;
        }
        self.segments.rewrite_segments(&indexes).await
    }
}
