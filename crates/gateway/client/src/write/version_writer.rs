//! Cuts one version of an object or of a part into segments.

use super::segment_writer::{SegmentWriter, StoredSegment};
use super::transfer::BacklogLimits;
use super::uncommitted_version::{ConfirmedSegment, UncommittedVersion};
use super::version_order::VersionOrder;
use crate::admission::{Direction, TransferPermit};
use crate::lease::WriteLease;
use crate::{Client, ClientError, Result};
use bytes::Bytes;
use coravel_protocol::command::ObjectName;
use coravel_runtime::read_wall_clock_ms;
use coravel_segment::{ObjectAttributes, RecoveryRecord, SegmentRole};
use coravel_types::{MAX_SEGMENTS_PER_OBJECT, VersionId};
use std::sync::Arc;
use tokio_util::task::AbortOnDropHandle;

/// The most bytes of the latest stripes that a caller of `write_chunk` may keep.
const MAX_SHARED_SIZE: usize = 8 << 20;
/// The same for a write that is short of memory, and so retains no stripes itself.
const MAX_UNRETAINED_SHARED_SIZE: usize = 1 << 20;

pub(crate) struct VersionWriter {
    version: VersionSegments,
    order: VersionOrder,
    current: SegmentWriter,
    /// The previous segment, while its nodes make it durable.
    finishing: Option<AbortOnDropHandle<Result<StoredSegment>>>,
    /// The buffered size of `finishing` at its start.
    finishing_size: usize,
    permit: TransferPermit,
    written_size: u64,
    /// The part of `MAX_SHARED_SIZE` that `permit` covers.
    shared_size: usize,
    /// Also set while a write is in progress, so that a cancelled write cannot be committed.
    has_failed: bool,
}

/// The new segments of a version, and the resources that they hold until the commit is decided.
pub(super) struct VersionSegments {
    pub client: Client,
    pub lease: Arc<WriteLease>,
    /// The catalog retains their segments, which are read back, while the write holds them.
    pub expired_leases: Vec<Arc<WriteLease>>,
    /// The fields that all of the version's records share.
    pub template: RecoveryRecord,
    pub stored: Vec<StoredSegment>,
    body_size: u64,
}

pub(super) async fn join_task<T>(task: AbortOnDropHandle<Result<T>>) -> Result<T> {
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
        let mut order = VersionOrder::new(client);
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
        let mut permit = TransferPermit::new(client, Direction::Write);
        permit.wait_for_start(body_size).await?;
        let version = VersionSegments {
            lease: WriteLease::new(client.0.leases.acquire_lease().await?),
            expired_leases: Vec::new(),
            client: client.clone(),
            template,
            body_size,
            stored: Vec::new(),
        };
        let current = SegmentWriter::start(
            client.clone(),
            version.lease.clone(),
            &version.build_record(0),
        )
        .await?;
        order.record_first_map();
        Ok(Self {
            version,
            order,
            current,
            finishing: None,
            finishing_size: 0,
            permit,
            written_size: 0,
            shared_size: 0,
            has_failed: false,
        })
    }

    pub fn request_ticket(&mut self) {
        self.order.request_ticket(&self.version.template);
    }

    /// See [`super::ObjectWriter::write_shared_chunk`].
    pub async fn write_chunk(
        &mut self,
        mut bytes: &[u8],
        mut share_stripe: impl FnMut(&Bytes),
    ) -> Result<usize> {
        if std::mem::replace(&mut self.has_failed, true) {
            return Err(ClientError::AlreadyFailed);
        }
        let (expected, actual) = (
            self.version.body_size,
            self.written_size + bytes.len() as u64,
        );
        if actual > expected {
            return Err(ClientError::WrongBodySize { expected, actual });
        }
        while !bytes.is_empty() {
            let (head, tail) = bytes.split_at(bytes.len().min(self.current.get_remaining_size()));
            self.current.write_bytes(head, &mut share_stripe).await?;
            self.written_size += head.len() as u64;
            bytes = tail;
            self.permit.record_progress(head.len());
            if self.current.get_remaining_size() == 0 && self.written_size < expected {
                self.start_next_segment().await?;
            }
            self.charge_buffers().await?;
        }
        self.has_failed = false;
        Ok(self.shared_size)
    }

    /// Charges the buffers, and the batches that a stall of all nodes would add to them. A write that
    /// is granted less continues with fewer: see `SegmentWriter::limit_buffers`.
    async fn charge_buffers(&mut self) -> Result<()> {
        let is_finishing = self
            .finishing
            .as_ref()
            .is_some_and(|task| !task.is_finished());
        let finishing_size = if is_finishing { self.finishing_size } else { 0 };
        // The shared stripes are mostly the retained ones, so they are not charged twice.
        let plaintext_size = finishing_size + self.current.get_plaintext_size();
        let mut granted_size = self.permit.resize_window(
            plaintext_size.max(self.get_max_shared_size())
                + self.current.compute_backlog_size(BacklogLimits::DEFAULT),
        );
        let min_backlog_size = self.current.compute_backlog_size(BacklogLimits::MIN);
        let max_shared_size = granted_size.saturating_sub(min_backlog_size);
        if is_finishing && granted_size < plaintext_size + min_backlog_size {
            self.join_finishing_segment().await?;
        } else {
            granted_size -= finishing_size;
        }
        self.current.limit_buffers(granted_size);
        self.shared_size = self.get_max_shared_size().min(max_shared_size);
        Ok(())
    }

    async fn join_finishing_segment(&mut self) -> Result<()> {
        if let Some(task) = self.finishing.take() {
            self.version.stored.push(join_task(task).await?);
        }
        Ok(())
    }

    fn get_max_shared_size(&self) -> usize {
        let max_size = if self.current.has_discarded_stripes() {
            MAX_UNRETAINED_SHARED_SIZE
        } else {
            MAX_SHARED_SIZE
        };
        self.written_size.min(max_size as u64) as usize
    }

    async fn start_next_segment(&mut self) -> Result<()> {
        self.join_finishing_segment().await?;
        self.finishing_size = self.current.get_buffered_size();
        let version = &self.version;
        let index = version.stored.len();
        let record = version.build_record(index + 1);
        let next =
            SegmentWriter::start(version.client.clone(), version.lease.clone(), &record).await?;
        let finishing =
            std::mem::replace(&mut self.current, next).finish(version.build_record(index));
        self.finishing = Some(AbortOnDropHandle::new(tokio::spawn(finishing)));
        Ok(())
    }

    /// Stores the last segment. The version consists of `part_segments` and then the new segments.
    pub async fn finish(
        mut self,
        attributes: &ObjectAttributes,
        part_segments: Vec<ConfirmedSegment>,
    ) -> Result<UncommittedVersion> {
        let mut version = self.version;
        if self.has_failed {
            return Err(ClientError::AlreadyFailed);
        }
        version.client.check_sealing_key()?;
        if self.written_size != version.body_size {
            return Err(ClientError::WrongBodySize {
                expected: version.body_size,
                actual: self.written_size,
            });
        }
        let segment_count = version.template.segment_count;
        check_segment_count(part_segments.len() as u64 + u64::from(segment_count))?;
        self.order.complete_record(&mut version.template).await?;
        let record_attributes = &mut version.template.attributes;
        record_attributes.etag = attributes.etag;
        record_attributes.checksum.clone_from(&attributes.checksum);
        let record = version.build_record(segment_count as usize - 1);
        let last = self.current.finish(record).await?;
        if let Some(task) = self.finishing {
            version.stored.push(join_task(task).await?);
        }
        version.stored.push(last);
        Ok(UncommittedVersion::new(
            version,
            self.order,
            attributes.clone(),
            part_segments,
        ))
    }
}

fn check_segment_count(count: u64) -> Result<u32> {
    if count <= MAX_SEGMENTS_PER_OBJECT as u64 {
        Ok(count as u32)
    } else {
        Err(ClientError::TooManySegments {
            count,
            max_count: MAX_SEGMENTS_PER_OBJECT,
        })
    }
}

impl VersionSegments {
    pub fn build_record(&self, index: usize) -> RecoveryRecord {
        let segment_size = self.client.0.config.segment_size as u64;
        let data_offset = index as u64 * segment_size;
        RecoveryRecord {
            segment_index: index as u32,
            data_offset,
            data_size: (self.body_size - data_offset).min(segment_size) as u32,
            ..self.template.clone()
        }
    }
}
