//! Read-only access to projections outside a store, for salvage. It needs no index.

use crate::format::{self, Metadata};
use crate::record::{ExtentName, PREFIX_SIZE, Prefix};
use crate::{Corruption, StoreError};
use coravel_disk::BLOCK_SIZE;
use coravel_types::{ProjectionHeader, SegmentId};
use rustix::fs::SeekFrom;
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;

/// Holds the header of a payload.
const HEADER_READ_SIZE: u64 = 64;

/// Where the payload of a projection is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OfflineLocation {
    pub segment: SegmentId,
    pub path: OsString,
    /// 0 for a file of disk format 1.
    pub offset: u64,
    pub size: u64,
}

/// Takes no lock and changes nothing, so it works on a read-only copy. Its methods block.
pub struct OfflineProjection {
    file: File,
    offset: u64,
    metadata: Metadata,
}

impl OfflineLocation {
    /// Returns the projections in the file at `path`, which its name identifies as an extent or as
    /// a file of format 1. They include dead records that have not been erased. Unreadable blocks
    /// are skipped.
    pub fn find_in_file(path: &Path) -> io::Result<Vec<Self>> {
        let name = path
            .file_name()
            .and_then(|name| name.to_str())
            .unwrap_or_default();
        if let Some(extent) = ExtentName::parse(name) {
            return Self::scan_extent(path, extent);
        }
        let Ok(segment) = name.parse() else {
            return Ok(Vec::new());
        };
        Ok(vec![Self {
            segment,
            path: path.into(),
            offset: 0,
            size: path.metadata()?.len(),
        }])
    }

    fn scan_extent(path: &Path, extent: ExtentName) -> io::Result<Vec<Self>> {
        let file = File::open(path)?;
        let (mut locations, mut offset, size) = (Vec::new(), 0, file.metadata()?.len());
        while offset < size {
            let mut bytes = [0; PREFIX_SIZE];
            let result = file.read_exact_at(&mut bytes, offset);
            if let Some((prefix, span)) = result
                .ok()
                .and_then(|()| Prefix::parse(&bytes, extent, offset))
            {
                locations.push(Self {
                    segment: prefix.segment,
                    path: path.into(),
                    offset: offset + PREFIX_SIZE as u64,
                    size: prefix.payload_size.into(),
                });
                offset = span.get_range().end;
                continue;
            }
            offset += BLOCK_SIZE;
            match rustix::fs::seek(&file, SeekFrom::Data(offset)) {
                Ok(data_offset) => offset = data_offset - data_offset % BLOCK_SIZE,
                Err(Errno::NXIO) => break,
                Err(_) => {}
            }
        }
        Ok(locations)
    }
}

impl OfflineProjection {
    /// Opens a projection and verifies its metadata and size.
    pub fn open(location: &OfflineLocation) -> Result<Self, StoreError> {
        let OfflineLocation {
            segment,
            offset,
            size,
            ..
        } = *location;
        let file = File::open(&location.path)?;
        let to_error = |cause| StoreError::Corrupt { segment, cause };
        let bytes = read_bytes(&file, segment, offset, HEADER_READ_SIZE)?;
        let header = format::parse_header(&bytes).map_err(to_error)?;
        let bytes = read_bytes(
            &file,
            segment,
            offset,
            format::get_payload_offset(header, 0),
        )?;
        let metadata = Metadata::from_bytes(&bytes).map_err(to_error)?;
        metadata.verify_identity(segment, size).map_err(to_error)?;
        Ok(Self {
            file,
            offset,
            metadata,
        })
    }

    pub fn get_header(&self) -> ProjectionHeader {
        self.metadata.header
    }

    /// Returns one block, with its checksum verified.
    ///
    /// # Panics
    /// If `stripe_index` is outside the header's geometry.
    pub fn read_block(&self, stripe_index: usize) -> Result<Vec<u8>, StoreError> {
        let (segment, stripes) = (self.get_header().segment, stripe_index..stripe_index + 1);
        let range = format::locate_stripes(self.get_header(), &stripes);
        let block = read_bytes(
            &self.file,
            segment,
            self.offset + range.start,
            range.end - range.start,
        )?;
        let result = self.metadata.verify_blocks(stripes, &block);
        result.map_err(|cause| StoreError::Corrupt { segment, cause })?;
        Ok(block)
    }
}

fn read_bytes(
    file: &File,
    segment: SegmentId,
    offset: u64,
    size: u64,
) -> Result<Vec<u8>, StoreError> {
    let mut bytes = vec![0; size as usize];
    match file.read_exact_at(&mut bytes, offset) {
        Ok(()) => Ok(bytes),
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => Err(StoreError::Corrupt {
            segment,
            cause: Corruption::Truncated,
        }),
        Err(error) => Err(error.into()),
    }
}
