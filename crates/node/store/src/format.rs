//! The layout of a projection: metadata, then the blocks. It is the payload of a record, and a whole
//! file in disk format 1. This module performs no I/O.

use crate::Corruption;
use crate::checksum::finish_crc64;
use coravel_types::{Digest, Geometry, ProjectionDigests, ProjectionHeader, SLOT_COUNT, SegmentId};
use crc_fast::CrcAlgorithm::Crc64Nvme;
use std::ops::Range;

const MAGIC: [u8; 8] = *b"CORAVELP";
const FORMAT_VERSION: u16 = 1;
const CHECKSUM_SIZE: usize = size_of::<u64>();
const FIXED_SIZE: usize =
    MAGIC.len() + size_of::<u16>() + ProjectionHeader::SIZE + SLOT_COUNT * size_of::<Digest>();
/// Blocks start at a cache line boundary.
const METADATA_ALIGNMENT: usize = 64;

/// Everything in a projection before its first block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Metadata {
    pub header: ProjectionHeader,
    pub digests: ProjectionDigests,
    /// One per stripe.
    pub block_checksums: Vec<u64>,
}

/// Returns the size of the metadata, which is the offset of the first block.
pub fn get_metadata_size(geometry: Geometry) -> usize {
    (FIXED_SIZE + (geometry.get_stripe_count() + 1) * CHECKSUM_SIZE)
        .next_multiple_of(METADATA_ALIGNMENT)
}

/// Returns the payload offset of the block of `stripe_index`, which may be the stripe count.
pub fn get_payload_offset(header: ProjectionHeader, stripe_index: usize) -> u64 {
    let block_offset = header.geometry.get_block_offset(header.slot, stripe_index);
    (get_metadata_size(header.geometry) + block_offset) as u64
}

pub fn get_payload_size(header: ProjectionHeader) -> u64 {
    get_payload_offset(header, header.geometry.get_stripe_count())
}

/// Returns the range of the payload that holds the blocks of `stripes`.
pub fn locate_stripes(header: ProjectionHeader, stripes: &Range<usize>) -> Range<u64> {
    get_payload_offset(header, stripes.start)..get_payload_offset(header, stripes.end)
}

/// Verifies every checksum of the whole `payload` of `segment`.
pub fn verify_payload(payload: &[u8], segment: SegmentId) -> Result<(), Corruption> {
    let metadata = Metadata::from_bytes(payload)?;
    metadata.verify_identity(segment, payload.len() as u64)?;
    let geometry = metadata.header.geometry;
    metadata.verify_blocks(
        0..geometry.get_stripe_count(),
        &payload[get_metadata_size(geometry)..],
    )
}

pub fn compute_checksum(bytes: &[u8]) -> u64 {
    finish_crc64(crc_fast::Digest::new(Crc64Nvme), bytes)
}

/// Covers the header and the stripe index, so that a misdirected write is detected.
pub fn compute_block_checksum(header: ProjectionHeader, stripe_index: usize, block: &[u8]) -> u64 {
    let mut checksum = crc_fast::Digest::new(Crc64Nvme);
    checksum.update(&header.to_bytes());
    checksum.update(&(stripe_index as u32).to_be_bytes());
    finish_crc64(checksum, block)
}

/// Parses the header at the start of a payload. Its checksum has not been verified yet.
pub fn parse_header(mut bytes: &[u8]) -> Result<ProjectionHeader, Corruption> {
    take_header(&mut bytes)
}

fn take_header(bytes: &mut &[u8]) -> Result<ProjectionHeader, Corruption> {
    if take_array(bytes)? != MAGIC {
        return Err(Corruption::Magic);
    }
    match u16::from_be_bytes(take_array(bytes)?) {
        FORMAT_VERSION => Ok(ProjectionHeader::from_bytes(take_array(bytes)?)?),
        version => Err(Corruption::Version(version)),
    }
}

pub fn take_array<const SIZE: usize>(bytes: &mut &[u8]) -> Result<[u8; SIZE], Corruption> {
    let (array, rest) = bytes.split_first_chunk().ok_or(Corruption::Truncated)?;
    *bytes = rest;
    Ok(*array)
}

impl Metadata {
    /// Checks that this is the metadata of a payload of `segment` with `payload_size` bytes.
    pub fn verify_identity(&self, segment: SegmentId, payload_size: u64) -> Result<(), Corruption> {
        let (expected, actual) = (get_payload_size(self.header), payload_size);
        match self.header.segment {
            stored if stored != segment => Err(Corruption::OtherSegment(stored)),
            _ if actual != expected => Err(Corruption::Size { expected, actual }),
            _ => Ok(()),
        }
    }

    /// Verifies the concatenated `blocks` of `stripes`.
    pub fn verify_blocks(&self, stripes: Range<usize>, blocks: &[u8]) -> Result<(), Corruption> {
        let header = self.header;
        for (index, range) in header.geometry.locate_blocks(header.slot, stripes) {
            let block = blocks.get(range).ok_or(Corruption::Truncated)?;
            if compute_block_checksum(header, index, block) != self.block_checksums[index] {
                return Err(Corruption::BlockChecksum(index));
            }
        }
        Ok(())
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let size = get_metadata_size(self.header.geometry);
        let mut bytes = Vec::with_capacity(size);
        bytes.extend(MAGIC);
        bytes.extend(FORMAT_VERSION.to_be_bytes());
        bytes.extend(self.header.to_bytes());
        bytes.extend(self.digests.0.iter().flat_map(|digest| digest.0));
        bytes.extend(
            self.block_checksums
                .iter()
                .flat_map(|crc| crc.to_be_bytes()),
        );
        bytes.resize(size - CHECKSUM_SIZE, 0);
        bytes.extend(compute_checksum(&bytes).to_be_bytes());
        bytes
    }

    /// Parses and verifies the metadata at the start of `payload_start`.
    pub fn from_bytes(payload_start: &[u8]) -> Result<Self, Corruption> {
        let mut fields = payload_start;
        let header = take_header(&mut fields)?;
        let (covered, mut trailer) = payload_start
            .split_at_checked(get_metadata_size(header.geometry) - CHECKSUM_SIZE)
            .ok_or(Corruption::Truncated)?;
        if u64::from_be_bytes(take_array(&mut trailer)?) != compute_checksum(covered) {
            return Err(Corruption::MetadataChecksum);
        }
        let mut digests = [Digest([0; _]); SLOT_COUNT];
        for digest in &mut digests {
            digest.0 = take_array(&mut fields)?;
        }
        let checksums = fields.as_chunks().0[..header.geometry.get_stripe_count()].iter();
        Ok(Self {
            header,
            digests: ProjectionDigests(digests),
            block_checksums: checksums.copied().map(u64::from_be_bytes).collect(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coravel_types::Slot;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    fn generate_metadata(random: &mut StdRng) -> Metadata {
        let geometry = Geometry::from_sizes(4096, random.random_range(0..1 << 20), 100).unwrap();
        Metadata {
            header: ProjectionHeader {
                segment: SegmentId::from_bytes(random.random()),
                slot: Slot::ALL[random.random_range(0..SLOT_COUNT)],
                geometry,
            },
            digests: ProjectionDigests(std::array::from_fn(|_| Digest(random.random()))),
            block_checksums: (0..geometry.get_stripe_count())
                .map(|_| random.random())
                .collect(),
        }
    }

    #[test]
    fn checksum_is_crc64_nvme() {
        assert_eq!(compute_checksum(b"123456789"), 0xae8b_1486_0a79_9888);
    }

    #[test]
    fn block_checksum_depends_on_segment_and_stripe() {
        let mut random = StdRng::seed_from_u64(1);
        let header = generate_metadata(&mut random).header;
        let mut other = header;
        other.segment.counter ^= 1;
        let checksum = compute_block_checksum(header, 1, &[0; 64]);
        assert_ne!(checksum, compute_block_checksum(header, 2, &[0; 64]));
        assert_ne!(checksum, compute_block_checksum(other, 1, &[0; 64]));
    }

    #[test]
    fn parser_refuses_every_mutation_without_panicking() {
        let mut random = StdRng::seed_from_u64(2);
        for _ in 0..500 {
            let metadata = generate_metadata(&mut random);
            let original = metadata.to_bytes();
            assert_eq!(Metadata::from_bytes(&original), Ok(metadata));
            for _ in 0..100 {
                let mut bytes = original.clone();
                let offset = if random.random() {
                    random.random_range(0..FIXED_SIZE)
                } else {
                    random.random_range(0..bytes.len())
                };
                match random.random_range(0..4) {
                    0 => bytes.truncate(offset),
                    1 => bytes[offset] ^= 1 << random.random_range(0..8),
                    2 => bytes[offset..].fill(0),
                    _ => random.fill(&mut bytes[offset..]),
                }
                assert_eq!(Metadata::from_bytes(&bytes).is_ok(), bytes == original);
            }
        }
    }
}
