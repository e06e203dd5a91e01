//! Cuts one version of an object or of a part into segments, and commits its manifest.

use super::segment_writer::{MAX_BATCH_SIZE, SegmentWriter, StoredSegment};
use crate::lease::Lease;
use crate::memory::Reservation;
use crate::{Client, ClientError, ObjectInfo, ObjectReader, Placement, Result};
use coravel_protocol::command::{
    Acknowledgement, CatalogPosition, ObjectName, Operation, Refusal, StoredManifest,
};
use coravel_rpc::CatalogError;
use coravel_runtime::read_wall_clock_ms;
use coravel_segment::{ObjectAttributes, RecoveryRecord, SegmentRole, seal_manifest};
use coravel_types::{
    ClusterMap, MAX_SEGMENTS_PER_OBJECT, ManifestSegment, SLOT_COUNT, VersionId, WRITE_QUORUM,
};
use std::sync::Arc;
use tokio_util::task::AbortOnDropHandle;

const MAX_COMMIT_COUNT: u32 = 3;

/// A segment of a committed part, with the nodes that have confirmed it.
pub(crate) type ConfirmedSegment = (ManifestSegment, Vec<Acknowledgement>);

pub(crate) struct VersionWriter {
    draft: Draft,
    start: AbortOnDropHandle<Result<CatalogPosition>>,
    current: SegmentWriter,
    /// The previous segment, while its nodes make it durable.
    finishing: Option<AbortOnDropHandle<Result<StoredSegment>>>,
    written_size: u64,
    /// Also set while a write is in progress, so that a cancelled write cannot be committed.
    has_failed: bool,
}

/// The state that lasts until the commit is decided.
struct Draft {
    client: Client,
    lease: Arc<Lease>,
    /// The fields that all of the version's records share.
    template: RecoveryRecord,
    body_size: u64,
    stored: Vec<StoredSegment>,
    is_committed: bool,
    _reservation: Reservation,
}

impl Drop for Draft {
    fn drop(&mut self) {
        if !self.is_committed {
            self.lease.record_abandoned_write();
        }
    }
}

/// Returns the peak memory of a write: the plaintext of two segments, a sixth projection of each
/// that lags, and the batches in transit to the others.
fn estimate_memory(body_size: u64, segment_size: usize, record_size: usize) -> usize {
    let plaintext_size = body_size.min(2 * segment_size as u64) as usize + record_size + 8192;
    plaintext_size
        + plaintext_size / 4
        + (plaintext_size * 3 / 2).min(4 * SLOT_COUNT * MAX_BATCH_SIZE)
}

async fn join_task<T>(task: AbortOnDropHandle<Result<T>>) -> Result<T> {
    task.await.unwrap_or(Err(ClientError::AlreadyFailed))
}

impl VersionWriter {
    /// `size` is the size of the whole version. A completion has no body of its own.
    pub async fn start(
        client: &Client,
        name: &ObjectName,
        role: SegmentRole,
        size: u64,
        attributes: ObjectAttributes,
    ) -> Result<Self> {
        let body_size = if matches!(role, SegmentRole::Completion { .. }) {
            0
        } else {
            size
        };
        let segment_size = client.0.config.segment_size;
        let segment_count = check_segment_count(body_size.div_ceil(segment_size as u64).max(1))?;
        let start_client = client.clone();
        let start =
            AbortOnDropHandle::new(tokio::spawn(
                async move { start_client.read_position().await },
            ));
        let template = RecoveryRecord {
            bucket: name.bucket.clone(),
            key: name.key.clone(),
            version: VersionId(rand::random()),
            role,
            size,
            segment_index: 0,
            segment_count,
            data_offset: 0,
            data_size: 0,
            modified_unix_ms: read_wall_clock_ms(),
            start_incarnation: Default::default(),
            start_index: Default::default(),
            attributes,
        };
        let memory_size = estimate_memory(body_size, segment_size, template.compute_max_size());
        let draft = Draft {
            _reservation: client.0.write_memory.reserve_bytes(memory_size).await?,
            lease: client.0.leases.acquire_lease().await?,
            client: client.clone(),
            template,
            body_size,
            stored: Vec::new(),
            is_committed: false,
        };
        let current = SegmentWriter::start(
            client.clone(),
            draft.lease.clone(),
            &draft.build_record(0),
            None,
        )
        .await?;
        Ok(Self {
            draft,
            start,
            current,
            finishing: None,
            written_size: 0,
            has_failed: false,
        })
    }

    pub fn get_version(&self) -> VersionId {
        self.draft.template.version
    }

    pub async fn write_chunk(&mut self, mut bytes: &[u8]) -> Result<()> {
        if std::mem::replace(&mut self.has_failed, true) {
            return Err(ClientError::AlreadyFailed);
        }
        let (expected, actual) = (self.draft.body_size, self.written_size + bytes.len() as u64);
        if actual > expected {
            return Err(ClientError::WrongBodySize { expected, actual });
        }
        while !bytes.is_empty() {
            let (head, tail) = bytes.split_at(bytes.len().min(self.current.get_remaining_size()));
            self.current.write_bytes(head).await?;
            self.written_size += head.len() as u64;
            bytes = tail;
            if self.current.get_remaining_size() == 0 && self.written_size < expected {
                self.start_next_segment().await?;
            }
        }
        self.has_failed = false;
        Ok(())
    }

    async fn start_next_segment(&mut self) -> Result<()> {
        let draft = &mut self.draft;
        if let Some(task) = self.finishing.take() {
            draft.stored.push(join_task(task).await?);
        }
        let index = draft.stored.len();
        let is_per_object = draft.client.0.config.placement == Placement::PerObject;
        let group = is_per_object.then(|| self.current.get_group());
        let record = draft.build_record(index + 1);
        let next =
            SegmentWriter::start(draft.client.clone(), draft.lease.clone(), &record, group).await?;
        let finishing =
            std::mem::replace(&mut self.current, next).finish(draft.build_record(index));
        self.finishing = Some(AbortOnDropHandle::new(tokio::spawn(finishing)));
        Ok(())
    }

    /// Commits the manifest of `part_segments` followed by the new segments.
    pub async fn commit(
        self,
        attributes: &ObjectAttributes,
        mut part_segments: Vec<ConfirmedSegment>,
        build_operation: impl Fn(StoredManifest) -> Operation,
    ) -> Result<ObjectInfo> {
        let mut draft = self.draft;
        if self.has_failed {
            return Err(ClientError::AlreadyFailed);
        }
        if self.written_size != draft.body_size {
            return Err(ClientError::WrongBodySize {
                expected: draft.body_size,
                actual: self.written_size,
            });
        }
        let template = &mut draft.template;
        check_segment_count(part_segments.len() as u64 + u64::from(template.segment_count))?;
        let start = join_task(self.start).await?;
        (template.start_incarnation, template.start_index) = (start.incarnation, start.index);
        template.modified_unix_ms = read_wall_clock_ms();
        template.attributes.etag = attributes.etag;
        template
            .attributes
            .checksum
            .clone_from(&attributes.checksum);
        let last_index = template.segment_count as usize - 1;
        let last = self.current.finish(draft.build_record(last_index)).await?;
        if let Some(task) = self.finishing {
            draft.stored.push(join_task(task).await?);
        }
        draft.stored.push(last);
        for commit_count in 1.. {
            let operation = build_operation(draft.seal_version(attributes, &part_segments));
            match draft
                .client
                .commit_mutation(&draft.lease, start, operation)
                .await
            {
                Ok(()) => break,
                Err(CatalogError::Refused(refusal)) if commit_count < MAX_COMMIT_COUNT => {
                    Box::pin(draft.recover_from_refusal(refusal, &mut part_segments)).await?;
                }
                Err(error) => return Err(error.into()),
            }
        }
        draft.is_committed = true;
        let RecoveryRecord {
            version,
            size,
            modified_unix_ms,
            ..
        } = draft.template;
        Ok(ObjectInfo {
            version,
            size,
            modified_unix_ms,
            attributes: attributes.clone(),
        })
    }
}

fn check_segment_count(count: u64) -> Result<u32> {
    match count <= MAX_SEGMENTS_PER_OBJECT as u64 {
        true => Ok(count as u32),
        false => Err(ClientError::TooManySegments {
            count,
            max_count: MAX_SEGMENTS_PER_OBJECT,
        }),
    }
}

impl Draft {
    fn build_record(&self, index: usize) -> RecoveryRecord {
        let segment_size = self.client.0.config.segment_size as u64;
        let data_offset = index as u64 * segment_size;
        RecoveryRecord {
            segment_index: index as u32,
            data_offset,
            data_size: (self.body_size - data_offset).min(segment_size) as u32,
            ..self.template.clone()
        }
    }

    fn seal_version(
        &self,
        attributes: &ObjectAttributes,
        part_segments: &[ConfirmedSegment],
    ) -> StoredManifest {
        let new_segments = self
            .stored
            .iter()
            .map(|stored| (stored.segment, stored.progress.list_acknowledgements()));
        let (segments, acknowledgements) =
            part_segments.iter().cloned().chain(new_segments).unzip();
        let RecoveryRecord {
            bucket,
            key,
            version,
            role,
            modified_unix_ms,
            ..
        } = &self.template;
        let part = match role {
            SegmentRole::Part {
                upload,
                part_number,
            } => Some((*upload, *part_number)),
            _ => None,
        };
        let (keyring, context) = (
            self.client.get_keyring(),
            self.client.build_context(bucket, key, part),
        );
        let manifest = seal_manifest(
            &keyring,
            context,
            *version,
            *modified_unix_ms,
            attributes,
            segments,
        );
        StoredManifest {
            manifest,
            acknowledgements,
        }
    }

    /// Stores or confirms the affected segments again if their owners changed or their lease
    /// closed, and otherwise returns `refusal`. The mutation keeps its start (I11).
    async fn recover_from_refusal(
        &mut self,
        refusal: Refusal,
        part_segments: &mut Vec<ConfirmedSegment>,
    ) -> Result<()> {
        let is_new = |id| {
            self.stored
                .iter()
                .any(|stored| stored.segment.descriptor.id == id)
        };
        let refused_segment = match refusal {
            Refusal::TooFewAcknowledgements { segment, .. } if is_new(segment) => Some(segment),
            Refusal::TooFewAcknowledgements { .. } => {
                let segments: Vec<_> = part_segments.iter().map(|(segment, _)| *segment).collect();
                *part_segments = self.client.confirm_segments(&segments).await?;
                None
            }
            Refusal::LeaseClosed => None,
            refusal => return Err(refusal.into()),
        };
        if !self.lease.is_valid() {
            self.lease = self.client.0.leases.acquire_lease().await?;
        }
        let map = self.client.refresh_map().await?;
        for index in 0..self.stored.len() {
            let id = self.stored[index].segment.descriptor.id;
            if Some(id) == refused_segment
                || id.lease != self.lease.get_id()
                || !has_quorum(&self.stored[index], &map)
            {
                self.stored[index] = self.rewrite_segment(index).await?;
            }
        }
        Ok(())
    }

    /// The plaintext has been released, so it is read back from the nodes that acknowledged it.
    async fn rewrite_segment(&self, index: usize) -> Result<StoredSegment> {
        self.client.0.metrics.segment_retries.inc();
        let (segment, record) = (self.stored[index].segment, self.build_record(index));
        let range = 0..u64::from(segment.data_size);
        let mut reader =
            ObjectReader::new(self.client.clone(), [segment].into(), range)?.without_reservation();
        let mut writer =
            SegmentWriter::start(self.client.clone(), self.lease.clone(), &record, None).await?;
        while let Some(chunk) = reader.read_chunk().await? {
            writer.write_bytes(&chunk).await?;
        }
        writer.finish(record).await
    }
}

/// Applies the catalog's rule for a commit (I10) to `map`.
fn has_quorum(stored: &StoredSegment, map: &ClusterMap) -> bool {
    let group = stored.segment.descriptor.id.group;
    let is_current = |Acknowledgement {
                          node,
                          disk_incarnation,
                      }: &Acknowledgement| {
        super::list_owners(map, group).any(|owner| owner.node == *node)
            && map
                .nodes
                .get(node)
                .is_some_and(|record| record.registration.disk_incarnation == *disk_incarnation)
    };
    stored
        .progress
        .list_acknowledgements()
        .into_iter()
        .filter(is_current)
        .count()
        >= WRITE_QUORUM
}
