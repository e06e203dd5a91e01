//! Streaming writes of objects and parts.

mod confirmation;
mod placement;
mod placement_run;
mod rewrite;
mod segment_writer;
mod silent_owners;
mod transfer;
mod uncommitted_version;
mod version_order;
mod version_writer;

pub(crate) use placement::list_owners;
pub(crate) use placement_run::PlacementRun;
pub(crate) use version_writer::VersionWriter;

use crate::{Client, ClientError, ObjectInfo, Result, StoredObject, Tags};
use bytes::Bytes;
use coravel_protocol::command::{ObjectName, Operation, Precondition, Refusal};
use coravel_protocol::versions::VersionLock;
use coravel_segment::{ObjectAttributes, ObjectMetadata, SegmentRole};
use coravel_types::UploadId;
use uncommitted_version::UncommittedVersion;

/// How often a replacement follows a change of its object's tags.
const MAX_TAG_CHANGE_COUNT: u32 = 3;

/// What the catalog checks and stores with a new object, besides its manifest and tags.
#[derive(Clone, Copy, Debug)]
pub struct CommitOptions {
    pub precondition: Precondition,
    pub lock: Option<VersionLock>,
}

impl From<Precondition> for CommitOptions {
    fn from(precondition: Precondition) -> Self {
        Self {
            precondition,
            lock: None,
        }
    }
}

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
        self.write_shared_chunk(&chunk, |_| {}).await.map(drop)
    }

    /// Like `write_chunk`, and passes the writer's copy of each completed stripe to `share_stripe`.
    /// Returns how many bytes of the latest stripes the caller may keep within the write's memory.
    pub async fn write_shared_chunk(
        &mut self,
        chunk: &[u8],
        share_stripe: impl FnMut(&Bytes),
    ) -> Result<usize> {
        self.writer.write_chunk(chunk, share_stripe).await
    }

    /// Orders the write as of this call instead of `commit`. Call it as soon as the request's last
    /// byte has arrived, even before that byte is written. Later writes of the key then wait for it.
    pub fn request_ticket(&mut self) {
        self.writer.request_ticket();
    }

    /// Makes the object the key's current version once five projections of every segment are
    /// durable.
    pub async fn commit(
        self,
        attributes: &ObjectAttributes,
        tags: &Tags,
        options: impl Into<CommitOptions>,
    ) -> Result<ObjectInfo> {
        let options = options.into();
        let mut version = self.writer.finish(attributes, Vec::new()).await?;
        commit_object(&self.client, &self.name, &mut version, tags, options).await
    }

    /// Like `commit`, for a version that is derived from `original`, a version of the same key.
    /// Fails with `PreconditionFailed` unless that is still current. Without `new_tags`, the new
    /// version gets the tags that `original` has at the commit.
    pub async fn commit_replacement(
        self,
        attributes: &ObjectAttributes,
        original: &StoredObject,
        new_tags: Option<&Tags>,
        lock: Option<VersionLock>,
    ) -> Result<ObjectInfo> {
        let Self {
            client,
            name,
            writer,
        } = self;
        let mut version = writer.finish(attributes, Vec::new()).await?;
        if let Some(tags) = new_tags {
            let precondition = Precondition::Version(original.get_info().version);
            let options = CommitOptions { precondition, lock };
            return commit_object(&client, &name, &mut version, tags, options).await;
        }
        let mut current = original.clone();
        for _ in 0..=MAX_TAG_CHANGE_COUNT {
            let tags = current.get_tags()?;
            let precondition = current.build_precondition();
            let options = CommitOptions { precondition, lock };
            match commit_object(&client, &name, &mut version, tags, options).await {
                Err(ClientError::Refused(Refusal::PreconditionFailed)) => {}
                result => return result,
            }
            current = client.lookup_object(&name).await?;
            if current.get_info().version != original.get_info().version {
                break;
            }
        }
        Err(Refusal::PreconditionFailed.into())
    }
}

async fn commit_object(
    client: &Client,
    name: &ObjectName,
    version: &mut UncommittedVersion,
    tags: &Tags,
    CommitOptions { precondition, lock }: CommitOptions,
) -> Result<ObjectInfo> {
    let sealed_tags = client.seal_tags(name, version.get_version(), tags);
    let build_operation = |object| Operation::PutObject {
        name: name.clone(),
        object,
        sealed_tags: sealed_tags.clone(),
        precondition,
        lock,
    };
    version.commit(build_operation).await
}

impl PartWriter {
    /// See [`ObjectWriter::write_chunk`].
    pub async fn write_chunk(&mut self, chunk: Bytes) -> Result<()> {
        self.write_shared_chunk(&chunk, |_| {}).await.map(drop)
    }

    /// See [`ObjectWriter::write_shared_chunk`].
    pub async fn write_shared_chunk(
        &mut self,
        chunk: &[u8],
        share_stripe: impl FnMut(&Bytes),
    ) -> Result<usize> {
        self.writer.write_chunk(chunk, share_stripe).await
    }

    /// See [`ObjectWriter::request_ticket`].
    pub fn request_ticket(&mut self) {
        self.writer.request_ticket();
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
        let mut version = writer.finish(attributes, Vec::new()).await?;
        version.commit(build_operation).await
    }
}
