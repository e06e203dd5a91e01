//! Read-only access to a projection file outside a store, for salvage.

use crate::StoreError;
use crate::reader::{ProjectionFile, read_metadata};
use coravel_types::{ProjectionHeader, SegmentId};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

/// Takes no lock and changes nothing, so it works on a read-only copy. Its methods block.
pub struct OfflineProjection(ProjectionFile);

impl OfflineProjection {
    /// Returns the segment that a projection file at `path` would hold.
    pub fn parse_segment_id(path: &Path) -> Option<SegmentId> {
        path.file_name()?.to_str()?.parse().ok()
    }

    /// Opens the projection of `segment` and verifies its metadata and size.
    pub fn open(path: &Path, segment: SegmentId) -> Result<Self, StoreError> {
        let file = File::open(path)?;
        let metadata = read_metadata(&file, File::read_exact_at, segment)?;
        Ok(Self(ProjectionFile { file, metadata }))
    }

    pub fn get_header(&self) -> ProjectionHeader {
        self.0.metadata.header
    }

    /// Returns one block, with its checksum verified.
    ///
    /// # Panics
    /// If `stripe_index` is outside the header's geometry.
    pub fn read_block(&self, stripe_index: usize) -> Result<Vec<u8>, StoreError> {
        let ProjectionHeader { slot, geometry, .. } = self.get_header();
        let mut block = vec![0; geometry.get_block_size(slot, stripe_index)];
        let stripes = stripe_index..stripe_index + 1;
        self.0
            .read_blocks(File::read_exact_at, &stripes, &mut block)?;
        Ok(block)
    }
}
