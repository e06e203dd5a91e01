//! Multipart uploads.

use crate::objects::convert_page;
use crate::write::VersionWriter;
use crate::{Client, CommitOptions, ObjectInfo, Result, Tags};
use coravel_protocol::command::{ObjectName, Operation, Refusal};
use coravel_protocol::query::{ListPage, ListParts, ListRange, ListUploads, UploadEntry};
use coravel_protocol::ticket::TicketScope;
use coravel_runtime::read_wall_clock_ms;
use coravel_segment::{ObjectAttributes, SegmentRole, open_manifest};
use coravel_types::{ManifestSegment, UploadId};

const UPLOAD_LABEL: &str = "upload";
const PART_PAGE_SIZE: u16 = 1000;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UploadInfo {
    pub key: String,
    pub upload: UploadId,
    pub created_unix_ms: u64,
    pub attributes: ObjectAttributes,
    pub tags: Tags,
    /// False only in a listing of uploads, which then has default `attributes` and `tags`.
    pub is_authentic: bool,
}

#[derive(Clone, Debug)]
pub struct PartList {
    pub upload: UploadInfo,
    pub parts: Vec<StoredPart>,
    pub is_truncated: bool,
}

/// A part whose manifest has been authenticated for its upload and number.
#[derive(Clone, Debug)]
pub struct StoredPart {
    pub part_number: u16,
    pub info: ObjectInfo,
    upload: UploadId,
    segments: Vec<ManifestSegment>,
}

impl Client {
    /// `attributes` and `tags` are returned in the upload's `UploadInfo`.
    pub async fn create_upload(
        &self,
        name: &ObjectName,
        attributes: &ObjectAttributes,
        tags: &Tags,
    ) -> Result<UploadId> {
        // The ticket has no key, so a lost name key would first fail the commit, as an outage.
        self.0.translator.get_form(&name.bucket).await?;
        // The leading 48 bits make a key's uploads list in the order of their creation.
        let id = u128::from(read_wall_clock_ms()) << 80 | rand::random::<u128>() >> 48;
        let upload = UploadId(id.to_be_bytes());
        let context = (self.0.hospital, name, upload);
        let sealed_attributes = self.seal_value(UPLOAD_LABEL, &context, &(attributes, tags));
        let build_operation = |created_unix_ms| Operation::CreateUpload {
            name: name.clone(),
            upload,
            created_unix_ms,
            sealed_attributes: sealed_attributes.clone(),
        };
        self.run_mutation(TicketScope::Upload(upload), build_operation)
            .await?;
        Ok(upload)
    }

    pub async fn abort_upload(&self, name: &ObjectName, upload: UploadId) -> Result<()> {
        self.run_operation(Operation::AbortUpload {
            name: name.clone(),
            upload,
        })
        .await
    }

    pub async fn list_uploads(
        &self,
        bucket: &str,
        range: ListRange,
        after_upload: Option<UploadId>,
    ) -> Result<ListPage<UploadInfo>> {
        let query = ListUploads {
            bucket: bucket.into(),
            range,
            after_upload,
        };
        let listing = self.run_listing(query, |entry| entry.created_unix_ms);
        let page = listing.await?;
        Ok(convert_page(page, |entry| {
            let name = ObjectName {
                bucket: bucket.into(),
                key: entry.key.clone(),
            };
            self.open_upload(name, entry.upload, &entry)
                .unwrap_or_else(|_| UploadInfo {
                    key: entry.key,
                    upload: entry.upload,
                    created_unix_ms: entry.created_unix_ms,
                    attributes: ObjectAttributes::default(),
                    tags: Tags::new(),
                    is_authentic: false,
                })
        }))
    }

    fn open_upload(
        &self,
        name: ObjectName,
        upload: UploadId,
        entry: &UploadEntry,
    ) -> Result<UploadInfo> {
        let context = (self.0.hospital, &name, upload);
        let (attributes, tags) =
            self.open_value(UPLOAD_LABEL, &context, &entry.sealed_attributes)?;
        Ok(UploadInfo {
            key: name.key,
            upload,
            created_unix_ms: entry.created_unix_ms,
            attributes,
            tags,
            is_authentic: true,
        })
    }

    pub async fn list_parts(
        &self,
        name: &ObjectName,
        upload: UploadId,
        after_part_number: u16,
        max_count: u16,
    ) -> Result<PartList> {
        let query = ListParts {
            name: name.clone(),
            upload,
            after_part_number,
            max_count,
        };
        let listing = self.run_dated_query(query, |page| {
            let parts = page.parts.iter();
            parts.map(|(_, part)| part.summary.get_date_unix_ms()).max()
        });
        let page = listing.await?;
        let keyring = self.get_keyring();
        let parts = page.parts.into_iter().map(|(part_number, manifest)| {
            let context = self.build_context(&name.bucket, &name.key, Some((upload, part_number)));
            let attributes = open_manifest(&keyring, context, &manifest)?;
            let info = ObjectInfo::from_summary(&manifest.summary, attributes);
            Ok(StoredPart {
                part_number,
                info,
                upload,
                segments: manifest.segments,
            })
        });
        Ok(PartList {
            upload: self.open_upload(name.clone(), upload, &page.upload)?,
            parts: parts.collect::<Result<_>>()?,
            is_truncated: page.is_truncated,
        })
    }

    pub async fn list_all_parts(&self, name: &ObjectName, upload: UploadId) -> Result<PartList> {
        let mut list = self.list_parts(name, upload, 0, PART_PAGE_SIZE).await?;
        while list.is_truncated
            && let Some(last) = list.parts.last()
        {
            let page = self
                .list_parts(name, upload, last.part_number, PART_PAGE_SIZE)
                .await?;
            list.is_truncated = page.is_truncated && !page.parts.is_empty();
            list.parts.extend(page.parts);
        }
        Ok(list)
    }

    /// Makes the concatenation of `parts`, which must be in ascending order, the key's current
    /// version. Five operators must confirm each of their segments first (I10).
    pub async fn complete_upload(
        &self,
        name: &ObjectName,
        upload: UploadId,
        parts: &[StoredPart],
        attributes: &ObjectAttributes,
        tags: &Tags,
        options: impl Into<CommitOptions>,
    ) -> Result<ObjectInfo> {
        let CommitOptions { precondition, lock } = options.into();
        if let Some(part) = parts.iter().find(|part| part.upload != upload) {
            return Err(Refusal::InvalidPart {
                part_number: part.part_number,
            }
            .into());
        }
        let versions: Vec<_> = parts
            .iter()
            .map(|part| (part.part_number, part.info.version))
            .collect();
        let role = SegmentRole::Completion {
            upload,
            parts: versions.clone(),
        };
        let size = parts.iter().map(|part| part.info.size).sum();
        let writer = VersionWriter::start(self, name, role, size, attributes.clone()).await?;
        let segments: Vec<_> = parts
            .iter()
            .flat_map(|part| &part.segments)
            .copied()
            .collect();
        let confirmed = self.confirm_segments(&segments).await?;
        let mut version = writer.finish(attributes, confirmed).await?;
        let sealed_tags = self.seal_tags(name, version.get_version(), tags);
        let build_operation = |object| Operation::CompleteUpload {
            name: name.clone(),
            upload,
            parts: versions.clone(),
            object,
            sealed_tags: sealed_tags.clone(),
            precondition,
            lock,
        };
        version.commit(build_operation).await
    }
}
