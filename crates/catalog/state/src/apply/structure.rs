//! The consistency of an operation's fields, on which apply relies. Unlike the bounds in
//! `validation`, these rules never change.

use crate::error::ensure_valid;
use coravel_protocol::command::{Operation, Refusal, StoredManifest};

pub(crate) fn check_operation_structure(operation: &Operation) -> Result<(), Refusal> {
    match operation {
        Operation::PutObject { object, .. } => check_manifest(object),
        Operation::PutPart { part, .. } => check_manifest(part),
        Operation::CompleteUpload { parts, object, .. } => {
            ensure_valid!(!parts.is_empty(), "the upload lists no part");
            ensure_valid!(
                parts.is_sorted_by(|left, right| left.0 < right.0),
                "part numbers must be strictly ascending"
            );
            check_manifest(object)
        }
        _ => Ok(()),
    }
}

fn check_manifest(stored: &StoredManifest) -> Result<(), Refusal> {
    let (size, segments) = (stored.manifest.summary.size, &stored.manifest.segments);
    let (segment_count, list_count) = (segments.len(), stored.acknowledgements.len());
    ensure_valid!(
        segment_count > 0 && list_count == segment_count,
        "the manifest has {segment_count} segments and {list_count} acknowledgement lists"
    );
    let data_size: u64 = segments.iter().map(|item| u64::from(item.data_size)).sum();
    ensure_valid!(
        data_size == size,
        "the manifest's size is {size}, but its segments hold {data_size} bytes"
    );
    let mut ids: Vec<_> = segments.iter().map(|item| item.descriptor.id).collect();
    ids.sort_unstable();
    for pair in ids.windows(2) {
        ensure_valid!(pair[0] != pair[1], "segment {} is listed twice", pair[0]);
    }
    Ok(())
}
