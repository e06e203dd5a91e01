//! Authentication of manifests (I4).

use crate::document::{EnvelopeCipher, parse_envelope, write_envelope};
use crate::keyring::HospitalKey;
use crate::{Keyring, ObjectAttributes, SealError, serialize_value};
use aws_lc_rs::constant_time::verify_slices_are_equal;
use bytes::Bytes;
use coravel_types::{
    HospitalId, Manifest, ManifestSegment, ManifestSummary, SegmentFormat, UploadId, VersionId,
};
use serde::Serialize;

/// A MAC of the ordered segment list. It is keyed, so 128 bits suffice.
type SegmentListTag = [u8; 16];

/// The name under which a manifest is stored. The manifest opens under no other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct ManifestContext<'a> {
    pub hospital: HospitalId,
    pub bucket: &'a str,
    pub key: &'a str,
    /// The upload and the part number, if the manifest is a part's.
    pub part: Option<(UploadId, u16)>,
}

/// Returns the manifest of `segments`, sealed under the sealing key.
pub fn seal_manifest(
    keyring: &Keyring,
    context: ManifestContext<'_>,
    version: VersionId,
    modified_unix_ms: u64,
    attributes: &ObjectAttributes,
    segments: Vec<ManifestSegment>,
) -> Manifest {
    let key = keyring.get_sealing_key();
    let size = segments
        .iter()
        .map(|segment| u64::from(segment.data_size))
        .sum();
    let mut summary = ManifestSummary {
        version,
        size,
        modified_unix_ms,
        sealed_attributes: Bytes::new(),
        date_offset_ms: None,
    };
    let content = serialize_value(&(compute_list_tag(key, version, &segments), attributes));
    let ciphertext = create_cipher(key, context, &summary).seal_content(&content);
    summary.sealed_attributes = write_envelope(key, &[&ciphertext]);
    Manifest { summary, segments }
}

/// Authenticates every field of `summary` and returns its attributes.
pub fn open_summary(
    keyring: &Keyring,
    context: ManifestContext<'_>,
    summary: &ManifestSummary,
) -> Result<ObjectAttributes, SealError> {
    open_attributes(keyring, context, summary).map(|(_, _, attributes)| attributes)
}

/// Authenticates the summary and the segment list of `manifest` and returns its attributes.
pub fn open_manifest(
    keyring: &Keyring,
    context: ManifestContext<'_>,
    manifest: &Manifest,
) -> Result<ObjectAttributes, SealError> {
    let (key, sealed_tag, attributes) = open_attributes(keyring, context, &manifest.summary)?;
    let tag = compute_list_tag(key, manifest.summary.version, &manifest.segments);
    verify_slices_are_equal(&tag, &sealed_tag).map_err(|_| SealError::SegmentList)?;
    Ok(attributes)
}

fn open_attributes<'a>(
    keyring: &'a Keyring,
    context: ManifestContext<'_>,
    summary: &'a ManifestSummary,
) -> Result<(&'a HospitalKey, SegmentListTag, ObjectAttributes), SealError> {
    let (key, ciphertext) = parse_envelope(keyring, &summary.sealed_attributes)?;
    let content = create_cipher(key, context, summary).open_content(ciphertext)?;
    let (tag, attributes) = postcard::from_bytes(&content)?;
    Ok((key, tag, attributes))
}

fn create_cipher(
    key: &HospitalKey,
    context: ManifestContext<'_>,
    summary: &ManifestSummary,
) -> EnvelopeCipher {
    let associated_data = (
        context,
        summary.version,
        summary.size,
        summary.modified_unix_ms,
    );
    EnvelopeCipher::new(
        key,
        &summary.version.0,
        b"coravel 1 manifest key",
        &associated_data,
    )
}

fn compute_list_tag(
    key: &HospitalKey,
    version: VersionId,
    segments: &[ManifestSegment],
) -> SegmentListTag {
    let mac_key = key.derive_bytes(&version.0, &[b"coravel 1 segment list key"]);
    let hash = blake3::keyed_hash(&mac_key, &encode_segment_list(segments));
    std::array::from_fn(|index| hash.as_bytes()[index])
}

/// Returns the input of the segment list tag. It names each field, so that a field that is added
/// to a manifest cannot change the tags of stored manifests.
fn encode_segment_list(segments: &[ManifestSegment]) -> Vec<u8> {
    let entries = segments.iter().map(|segment| {
        let (id, geometry) = (segment.descriptor.id, segment.descriptor.geometry);
        let counts = match geometry.get_format() {
            SegmentFormat::Version1 => <[u16; 4]>::from(geometry),
        };
        let id = (id.group.0, id.shard, id.hospital.0, id.lease.0, id.counter);
        (
            id,
            counts,
            segment.descriptor.digest_root.0,
            segment.data_size,
        )
    });
    serialize_value(&entries.collect::<Vec<_>>())
}
