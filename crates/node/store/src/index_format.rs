//! The index file of a group: a log of checksummed frames. This module performs no I/O.

use crate::format::{compute_checksum, take_array};
use crate::location::{Location, Position, Span};
use crate::record::is_zero;
use bytes::Bytes;
use coravel_disk::BLOCK_SIZE;
use coravel_runtime::Buffer;
use coravel_types::{GroupId, SegmentId};

const MAGIC: [u8; 8] = *b"CORAVELI";
const FORMAT_VERSION: u16 = 2;
const HEADER_SIZE: usize = 32;
pub const ENTRY_SIZE: usize = 38;
const CHECKSUM_SIZE: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Entry {
    /// The segment's previous record becomes dead, unless it has the same span.
    Put(SegmentId, Location),
    /// The segment's record becomes dead.
    Delete(SegmentId),
    /// The span awaits its erasure.
    Dead(Span),
    Erased(Span),
    /// The span is no record, and may be the remainder of an acknowledged one.
    Quarantined(Span),
}

/// What precedes the first invalid frame of an index file.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct IndexContents {
    pub entries: Vec<Entry>,
    /// The entries describe every record before this position.
    pub tail: Position,
    /// The offset of the next frame. `None` if the file is torn, corrupt, empty or absent.
    pub end: Option<u64>,
}

impl Entry {
    fn write_bytes(self, bytes: &mut [u8]) {
        let (kind, segment, span) = match self {
            Self::Put(segment, Location { span, is_damaged }) => {
                (1 + u8::from(is_damaged), Some(segment), Some(span))
            }
            Self::Delete(segment) => (3, Some(segment), None),
            Self::Dead(span) => (4, None, Some(span)),
            Self::Erased(span) => (5, None, Some(span)),
            Self::Quarantined(span) => (6, None, Some(span)),
        };
        let numbers = span.map_or([0; 3], |span| {
            let [start, size] = [span.get_range().start, span.get_size()].map(count_blocks);
            [span.get_sequence(), start, size]
        });
        bytes[0] = kind;
        bytes[1..26].copy_from_slice(&segment.map_or([0; _], SegmentId::to_bytes));
        bytes[26..].copy_from_slice(numbers.map(u32::to_be_bytes).as_flattened());
    }

    fn parse(mut bytes: &[u8]) -> Option<Self> {
        let [kind] = take_array(&mut bytes).ok()?;
        let segment = SegmentId::from_bytes(take_array(&mut bytes).ok()?);
        let sequence = take_number(&mut bytes)?;
        let (start, size) = (take_offset(&mut bytes)?, take_offset(&mut bytes)?);
        let span = Span::new(sequence, start..start + size);
        match kind {
            1 | 2 => Some(Self::Put(
                segment,
                Location {
                    span: span?,
                    is_damaged: kind == 2,
                },
            )),
            3 => Some(Self::Delete(segment)),
            4 => span.map(Self::Dead),
            5 => span.map(Self::Erased),
            6 => span.map(Self::Quarantined),
            _ => None,
        }
    }
}

fn count_blocks(size: u64) -> u32 {
    (size / BLOCK_SIZE) as u32
}

fn take_number(bytes: &mut &[u8]) -> Option<u32> {
    take_array(bytes).ok().map(u32::from_be_bytes)
}

fn take_offset(bytes: &mut &[u8]) -> Option<u64> {
    Some(u64::from(take_number(bytes)?) * BLOCK_SIZE)
}

/// Returns the start of the header, which binds a frame to its group and its offset.
fn encode_frame_identity(group: GroupId, offset: u64) -> Vec<u8> {
    [
        &MAGIC[..],
        &FORMAT_VERSION.to_be_bytes(),
        &group.0.to_be_bytes(),
        &offset.to_be_bytes(),
    ]
    .concat()
}

pub fn get_frame_size(entry_count: usize) -> u64 {
    ((HEADER_SIZE + entry_count * ENTRY_SIZE + CHECKSUM_SIZE) as u64).next_multiple_of(BLOCK_SIZE)
}

/// Returns the frame to write at `offset` of the index of `group`.
pub fn encode_frame(group: GroupId, offset: u64, entries: &[Entry], tail: Position) -> Bytes {
    let mut header = encode_frame_identity(group, offset);
    let numbers = [
        entries.len() as u32,
        tail.sequence,
        count_blocks(tail.offset),
    ];
    header.extend(numbers.map(u32::to_be_bytes).as_flattened());
    let mut frame = Buffer::allocate_page_aligned(get_frame_size(entries.len()) as usize);
    let (covered, trailer) = frame.split_at_mut(HEADER_SIZE + entries.len() * ENTRY_SIZE);
    covered[..HEADER_SIZE].copy_from_slice(&header);
    for (entry, bytes) in entries
        .iter()
        .zip(covered[HEADER_SIZE..].chunks_mut(ENTRY_SIZE))
    {
        entry.write_bytes(bytes);
    }
    trailer.fill(0);
    trailer[..CHECKSUM_SIZE].copy_from_slice(&compute_checksum(covered).to_be_bytes());
    frame.into_bytes()
}

pub fn parse_index(group: GroupId, file: &[u8]) -> IndexContents {
    let mut contents = IndexContents::default();
    let mut offset = 0;
    while let Some((entries, tail)) = parse_frame(group, file, offset) {
        offset += get_frame_size(entries.len());
        contents.tail = tail;
        if contents.entries.is_empty() {
            contents.entries = entries;
        } else {
            contents.entries.extend(entries);
        }
    }
    let is_whole = offset > 0 && file.get(offset as usize..).is_some_and(is_zero);
    contents.end = is_whole.then_some(offset);
    contents
}

fn parse_frame(group: GroupId, file: &[u8], offset: u64) -> Option<(Vec<Entry>, Position)> {
    let frame = file.get(offset as usize..)?;
    let mut fields = frame.strip_prefix(&encode_frame_identity(group, offset)[..])?;
    let entry_count = take_number(&mut fields)? as usize;
    let tail = Position {
        sequence: take_number(&mut fields)?,
        offset: take_offset(&mut fields)?,
    };
    let (covered, trailer) = frame.split_at_checked(HEADER_SIZE + entry_count * ENTRY_SIZE)?;
    if *trailer.first_chunk()? != compute_checksum(covered).to_be_bytes() {
        return None;
    }
    let mut entries = Vec::with_capacity(entry_count);
    for bytes in covered[HEADER_SIZE..].chunks(ENTRY_SIZE) {
        entries.push(Entry::parse(bytes)?);
    }
    Some((entries, tail))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_changed_or_missing_byte_of_a_frame_is_detected() {
        let (group, segment) = (GroupId(3), SegmentId::from_bytes([9; _]));
        let span = Span::new(5, 4096..12288).unwrap();
        let put = |is_damaged| Entry::Put(segment, Location { span, is_damaged });
        let entries = [
            put(false),
            put(true),
            Entry::Delete(segment),
            Entry::Dead(span),
            Entry::Erased(span),
            Entry::Quarantined(span),
        ];
        let tails = [4096, 12288].map(|offset| Position {
            sequence: 5,
            offset,
        });
        let first = encode_frame(group, 0, &entries[..1], tails[0]);
        let file = [first, encode_frame(group, 4096, &entries[1..], tails[1])].concat();
        let expect_contents = |entry_count: usize, tail, end| IndexContents {
            entries: entries[..entry_count].to_vec(),
            tail,
            end,
        };
        assert_eq!(
            parse_index(group, &file),
            expect_contents(6, tails[1], Some(8192))
        );
        assert_eq!(parse_index(GroupId(4), &file), IndexContents::default());
        assert_eq!(parse_index(group, &file[4096..]), IndexContents::default());
        for index in 4097..4096 + HEADER_SIZE + 5 * ENTRY_SIZE + CHECKSUM_SIZE {
            let mut changed = file.clone();
            changed[index] ^= 0x80;
            for input in [&changed, &file[..index]] {
                assert_eq!(
                    parse_index(group, input),
                    expect_contents(1, tails[0], None)
                );
            }
        }
    }
}
