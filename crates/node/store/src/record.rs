//! The names of extents, and the records in them. This module performs no I/O.
//!
//! A record is a prefix, the payload that `format` describes, and zeros up to a whole block.

use crate::Corruption;
use crate::format::{self, compute_checksum, take_array};
use crate::location::{MAX_SEQUENCE, Span};
use bytes::Bytes;
use coravel_disk::BLOCK_SIZE;
use coravel_runtime::Buffer;
use coravel_types::SegmentId;
use std::fmt;

const MAGIC: [u8; 8] = *b"CORAVELE";
const FORMAT_VERSION: u16 = 2;
pub const PREFIX_SIZE: usize = 64;
/// Covers the prefix, the largest metadata and the block of the key stripe.
pub const SECRET_SIZE: u64 = 12 << 10;

/// The salt never leaves the node, so no payload can contain a valid prefix.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ExtentName {
    pub sequence: u32,
    pub salt: [u8; 12],
}

impl ExtentName {
    pub fn parse(name: &str) -> Option<Self> {
        let (sequence, salt) = name.strip_suffix(".extent")?.split_once('-')?;
        let parsed = Self {
            sequence: u32::from_str_radix(sequence, 16).ok()?,
            salt: hex::FromHex::from_hex(salt).ok()?,
        };
        (parsed.sequence <= MAX_SEQUENCE && parsed.to_string() == name).then_some(parsed)
    }
}

impl fmt::Display for ExtentName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{:08x}-{}.extent",
            self.sequence,
            hex::encode(self.salt)
        )
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Prefix {
    pub segment: SegmentId,
    pub payload_size: u32,
    /// The payload was known to be damaged when it was migrated.
    pub is_damaged: bool,
}

pub fn get_record_size(payload_size: u64) -> u64 {
    (PREFIX_SIZE as u64 + payload_size).next_multiple_of(BLOCK_SIZE)
}

impl Prefix {
    /// Returns the prefix and the span of the record that `bytes` starts, if that record was
    /// written at `offset` of `extent`.
    pub fn parse(bytes: &[u8], extent: ExtentName, offset: u64) -> Option<(Self, Span)> {
        let stored: &[u8; PREFIX_SIZE] = bytes.first_chunk()?;
        let mut fields = stored.strip_prefix(&MAGIC)?;
        take_array::<{ 2 + 12 + 4 }>(&mut fields).ok()?;
        let prefix = Self {
            payload_size: u32::from_be_bytes(take_array(&mut fields).ok()?),
            segment: SegmentId::from_bytes(take_array(&mut fields).ok()?),
            is_damaged: take_array(&mut fields).ok()? == [1],
        };
        let end = offset + get_record_size(prefix.payload_size.into());
        let span = Span::new(extent.sequence, offset..end)?;
        (prefix.to_bytes(extent, offset) == *stored).then_some((prefix, span))
    }

    fn to_bytes(self, extent: ExtentName, offset: u64) -> [u8; PREFIX_SIZE] {
        let mut bytes = Vec::with_capacity(PREFIX_SIZE);
        bytes.extend(MAGIC);
        bytes.extend(FORMAT_VERSION.to_be_bytes());
        bytes.extend(extent.salt);
        bytes.extend(((offset / BLOCK_SIZE) as u32).to_be_bytes());
        bytes.extend(self.payload_size.to_be_bytes());
        bytes.extend(self.segment.to_bytes());
        bytes.push(self.is_damaged.into());
        bytes.extend(compute_checksum(&bytes).to_be_bytes());
        bytes.try_into().expect("the fields have PREFIX_SIZE bytes")
    }

    /// Returns the payload of `record`, which starts with this prefix, with its checksums verified.
    pub fn verify_payload(self, record: &[u8]) -> Result<&[u8], Corruption> {
        let payload = record.get(PREFIX_SIZE..PREFIX_SIZE + self.payload_size as usize);
        let payload = payload.ok_or(Corruption::Truncated)?;
        format::verify_payload(payload, self.segment).map(|()| payload)
    }
}

/// A record in aligned memory, which goes to the disk without a copy.
pub struct Record {
    pub prefix: Prefix,
    buffer: Buffer,
}

impl Record {
    /// The caller must overwrite the whole payload, whose size is below `MAX_RECORD_SIZE`.
    pub fn allocate(segment: SegmentId, payload_size: usize) -> Self {
        let mut buffer =
            Buffer::allocate_page_aligned(get_record_size(payload_size as u64) as usize);
        buffer[PREFIX_SIZE + payload_size..].fill(0);
        let prefix = Prefix {
            segment,
            payload_size: payload_size as u32,
            is_damaged: false,
        };
        Self { prefix, buffer }
    }

    pub fn copy_from_payload(segment: SegmentId, payload: &[u8]) -> Self {
        let mut record = Self::allocate(segment, payload.len());
        record.get_payload_mut().copy_from_slice(payload);
        record
    }

    pub fn get_size(&self) -> u64 {
        self.buffer.len() as u64
    }

    pub fn get_payload_mut(&mut self) -> &mut [u8] {
        &mut self.buffer[PREFIX_SIZE..][..self.prefix.payload_size as usize]
    }

    /// Returns the bytes to write at `offset` of `extent`.
    pub fn into_bytes(mut self, extent: ExtentName, offset: u64) -> Bytes {
        self.buffer[..PREFIX_SIZE].copy_from_slice(&self.prefix.to_bytes(extent, offset));
        self.buffer.into_bytes()
    }
}

/// Returns aligned zeros, for the whole blocks of `size`.
pub fn list_zero_parts(size: u64) -> impl Iterator<Item = Bytes> {
    const PART_SIZE: usize = 64 << 10;
    #[repr(align(4096))]
    struct AlignedZeros([u8; PART_SIZE]);
    static ZEROS: AlignedZeros = AlignedZeros([0; _]);
    let size = size as usize;
    (0..size)
        .step_by(PART_SIZE)
        .map(move |offset| Bytes::from_static(&ZEROS.0[..PART_SIZE.min(size - offset)]))
}

pub fn is_zero(bytes: &[u8]) -> bool {
    // Without an early exit the loop is vectorized.
    bytes.iter().fold(0, |bits, byte| bits | byte) == 0
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::location::MAX_RECORD_SIZE;
    use coravel_types::{COLUMN_SIZE, Geometry, MAX_COLUMN_COUNT, ProjectionHeader, Slot};

    const EXTENT: ExtentName = ExtentName {
        sequence: 0x12,
        salt: [0xab; _],
    };

    #[test]
    fn prefix_is_valid_only_unchanged_at_its_offset_in_its_extent() {
        let record = Record::copy_from_payload(SegmentId::from_bytes([7; _]), &[1; 5000]);
        let (prefix, bytes) = (record.prefix, record.into_bytes(EXTENT, 8192));
        let span = Span::new(0x12, 8192..16384).unwrap();
        assert_eq!(Prefix::parse(&bytes, EXTENT, 8192), Some((prefix, span)));
        assert!(is_zero(&bytes[PREFIX_SIZE + 5000..]));
        assert_eq!(Prefix::parse(&bytes, EXTENT, 4096), None);
        let other = ExtentName {
            salt: [0; _],
            ..EXTENT
        };
        assert_eq!(Prefix::parse(&bytes, other, 8192), None);
        for index in 0..PREFIX_SIZE {
            let mut changed = bytes.to_vec();
            changed[index] ^= 2;
            assert_eq!(Prefix::parse(&changed, EXTENT, 8192), None);
            assert_eq!(Prefix::parse(&bytes[..index], EXTENT, 8192), None);
        }
    }

    #[test]
    fn only_canonical_names_are_extents() {
        let name = "00000012-abababababababababababab.extent";
        assert_eq!(ExtentName::parse(name), Some(EXTENT));
        for other in [
            &name[1..],
            &name.replace('a', "A"),
            &format!("f{}", &name[1..]),
        ] {
            assert_eq!(ExtentName::parse(other), None);
        }
    }

    #[test]
    fn limits_cover_the_largest_geometry() {
        let stripe_size = (MAX_COLUMN_COUNT - 1) * COLUMN_SIZE;
        let geometry = Geometry::from_sizes(stripe_size, 1024 * stripe_size, stripe_size).unwrap();
        for slot in Slot::ALL {
            let header = ProjectionHeader {
                segment: SegmentId::from_bytes([0; _]),
                slot,
                geometry,
            };
            assert!(get_record_size(format::get_payload_offset(header, 1)) <= SECRET_SIZE);
            assert!(get_record_size(format::get_payload_size(header)) <= MAX_RECORD_SIZE);
        }
    }
}
