//! Streaming writes of objects and parts.

mod placement;
mod segment_writer;
mod transfer;
mod version_writer;

pub(crate) use placement::list_owners;
pub(crate) use version_writer::{ConfirmedSegment, VersionWriter};

use crate::{Client, ObjectInfo, Result, Tags};
use bytes::Bytes;
use coravel_protocol::command::{ObjectName, Operation, Precondition};
use coravel_segment::{ObjectAttributes, ObjectMetadata, SegmentRole};
use coravel_types::UploadId;

/// Writes one object. Dropping it before `commit` commits nothing.
pub struct ObjectWriter {
    client: Client,
    name: ObjectName,
    writer: VersionWriter,
}

/// Writes one part of a multipart upload. Dropping it before `commit` commits nothing.
pub struct PartWriter {
    name: ObjectName,
    upload: UploadId,
    part_number: u16,
    writer: VersionWriter,
}

impl Client {
    /// Starts to write an object of exactly `size` bytes. A missing bucket is reported at commit.
    pub async fn start_put(
        &self,
        name: &ObjectName,
        size: u64,
        metadata: &ObjectMetadata,
    ) -> Result<ObjectWriter> {
        let attributes = ObjectAttributes {
            metadata: metadata.clone(),
            ..Default::default()
        };
        let writer =
            VersionWriter::start(self, name, SegmentRole::Object, size, attributes).await?;
        Ok(ObjectWriter {
            client: self.clone(),
            name: name.clone(),
            writer,
        })
    }

    /// Starts to write a part of exactly `size` bytes. A missing upload is reported at commit.
    pub async fn start_part(
        &self,
        name: &ObjectName,
        upload: UploadId,
        part_number: u16,
        size: u64,
    ) -> Result<PartWriter> {
        let role = SegmentRole::Part {
            upload,
            part_number,
        };
        let writer =
            VersionWriter::start(self, name, role, size, ObjectAttributes::default()).await?;
        Ok(PartWriter {
            name: name.clone(),
            upload,
            part_number,
            writer,
        })
    }
}

impl ObjectWriter {
    /// Encodes `chunk` on the caller's task, and waits while fewer than five nodes keep up. After
    /// an error or a cancelled call, the writer cannot commit.
    pub async fn write_chunk(&mut self, chunk: Bytes) -> Result<()> {
        self.writer.write_chunk(&chunk).await
    }

    /// Makes the object the key's current version once five projections of every segment are
    /// durable.
    pub async fn commit(
        self,
        attributes: &ObjectAttributes,
        tags: &Tags,
        precondition: Precondition,
    ) -> Result<ObjectInfo> {
        let Self {
            client,
            name,
            writer,
        } = self;
        let sealed_tags = client.seal_tags(&name, writer.get_version(), tags);
        let build_operation = |object| Operation::PutObject {
            name: name.clone(),
            object,
            sealed_tags: sealed_tags.clone(),
            precondition,
        };
        writer.commit(attributes, Vec::new(), build_operation).await
    }
}

impl PartWriter {
    /// See [`ObjectWriter::write_chunk`].
    pub async fn write_chunk(&mut self, chunk: Bytes) -> Result<()> {
        self.writer.write_chunk(&chunk).await
    }

    /// Adds the part to its upload, in place of any part with the same number.
    pub async fn commit(self, attributes: &ObjectAttributes) -> Result<ObjectInfo> {
        let Self {
            name,
            upload,
            part_number,
            writer,
        } = self;
        let build_operation = |part| Operation::PutPart {
            name: name.clone(),
            upload,
            part_number,
            part,
        };
        writer.commit(attributes, Vec::new(), build_operation).await
    }
}
