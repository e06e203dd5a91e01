//! Where records are, and the table in memory that maps segments to them.

use coravel_disk::BLOCK_SIZE;
use coravel_types::SegmentId;
use std::collections::{BTreeMap, HashMap};
use std::hash::{BuildHasher, RandomState};
use std::ops::Range;

const SEQUENCE_BITS: u32 = 27;
const START_BITS: u32 = 20;
const LENGTH_BITS: u32 = 16;
pub const MAX_SEQUENCE: u32 = (1 << SEQUENCE_BITS) - 1;
/// Every record starts below this offset of its extent.
pub const MAX_RECORD_OFFSET: u64 = BLOCK_SIZE << START_BITS;
pub const MAX_RECORD_SIZE: u64 = (BLOCK_SIZE << LENGTH_BITS) - BLOCK_SIZE;
/// Changes are merged into the sorted array when they exceed this share of it.
const MERGE_DIVISOR: usize = 32;
const MIN_MERGE_COUNT: usize = 64;

/// An offset in one of a group's extents. Positions are ordered as they were written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    pub sequence: u32,
    pub offset: u64,
}

/// Whole blocks of one extent, packed into 63 bits. A group never uses a span for two records.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Span(u64);

impl Span {
    /// Returns `None` unless `range` is aligned, not empty and within the limits of a record.
    pub fn new(sequence: u32, range: Range<u64>) -> Option<Self> {
        let size = range.end.checked_sub(range.start)?;
        let is_valid = sequence <= MAX_SEQUENCE
            && range.start < MAX_RECORD_OFFSET
            && (1..=MAX_RECORD_SIZE).contains(&size)
            && (range.start | size).is_multiple_of(BLOCK_SIZE);
        let position = (u64::from(sequence) << START_BITS) | (range.start / BLOCK_SIZE);
        is_valid.then_some(Self((position << LENGTH_BITS) | (size / BLOCK_SIZE)))
    }

    /// Returns the bounds of the spans of one extent, for a query of an ordered set.
    pub fn get_extent_bounds(sequence: u32) -> Range<Self> {
        let get_bound = |sequence: u64| Self(sequence << (START_BITS + LENGTH_BITS));
        get_bound(sequence.into())..get_bound(u64::from(sequence) + 1)
    }

    pub fn get_sequence(self) -> u32 {
        (self.0 >> (START_BITS + LENGTH_BITS)) as u32
    }

    pub fn get_range(self) -> Range<u64> {
        let start = ((self.0 >> LENGTH_BITS) % (1 << START_BITS)) * BLOCK_SIZE;
        start..start + self.get_size()
    }

    pub fn get_start(self) -> Position {
        Position {
            sequence: self.get_sequence(),
            offset: self.get_range().start,
        }
    }

    pub fn get_size(self) -> u64 {
        (self.0 % (1 << LENGTH_BITS)) * BLOCK_SIZE
    }
}

impl std::fmt::Debug for Span {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}:{:?}", self.get_sequence(), self.get_range())
    }
}

/// A live record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Location {
    pub span: Span,
    pub is_damaged: bool,
}

impl Location {
    fn to_bits(self) -> u64 {
        (self.span.0 << 1) | u64::from(self.is_damaged)
    }

    fn from_bits(bits: u64) -> Self {
        Self {
            span: Span(bits >> 1),
            is_damaged: bits % 2 == 1,
        }
    }
}

/// Maps the segments of one group to their records, in 16 bytes each.
///
/// The key is a 64-bit SipHash under a random key that never leaves the process. In a group of
/// 400,000 records, one operation in 5e13 meets another segment's entry. That costs one
/// projection, never a wrong answer: a read compares the whole ID.
#[derive(Default)]
pub struct LocationTable {
    hasher: RandomState,
    /// Keys with the bits of their locations, sorted.
    sorted: Vec<(u64, u64)>,
    /// Overrides `sorted`. The value 0 is a removal.
    changes: HashMap<u64, u64>,
    record_count: usize,
    record_bytes: u64,
}

impl LocationTable {
    pub fn get_record_count(&self) -> usize {
        self.record_count
    }

    pub fn get_record_bytes(&self) -> u64 {
        self.record_bytes
    }

    pub fn get_location(&self, segment: SegmentId) -> Option<Location> {
        self.find_key(self.compute_key(segment))
    }

    /// Returns the previous location.
    pub fn set_location(
        &mut self,
        segment: SegmentId,
        location: Option<Location>,
    ) -> Option<Location> {
        self.set_key(self.compute_key(segment), location)
    }

    /// Returns the locations for which `is_selected` holds, sorted.
    pub fn list_locations(&self, is_selected: impl Fn(&Location) -> bool) -> Vec<Location> {
        let mut locations: Vec<_> = self
            .select_entries(&is_selected)
            .map(|(_, location)| location)
            .collect();
        locations.sort_unstable();
        locations
    }

    /// Returns the total size of the records in each extent that has any.
    pub fn sum_sizes_by_extent(&self) -> BTreeMap<u32, u64> {
        let mut sizes = BTreeMap::new();
        for (_, Location { span, .. }) in self.select_entries(&|_| true) {
            *sizes.entry(span.get_sequence()).or_default() += span.get_size();
        }
        sizes
    }

    /// Replaces each location for which `is_selected` holds, and returns their number.
    pub fn replace_locations(
        &mut self,
        is_selected: impl Fn(&Location) -> bool,
        replace: impl Fn(Location) -> Option<Location>,
    ) -> usize {
        let selected: Vec<_> = self.select_entries(&is_selected).collect();
        for &(key, location) in &selected {
            self.set_key(key, replace(location));
        }
        selected.len()
    }

    /// Bounds the memory of the changes. Call it after each series of them.
    pub fn merge_changes(&mut self) {
        if self.changes.len() < MIN_MERGE_COUNT.max(self.sorted.len() / MERGE_DIVISOR) {
            return;
        }
        let mut changes: Vec<_> = std::mem::take(&mut self.changes).into_iter().collect();
        changes.sort_unstable();
        let mut merged = Vec::with_capacity(self.record_count);
        let mut remainder = &self.sorted[..];
        for (key, bits) in changes {
            let earlier_count = remainder.iter().take_while(|entry| entry.0 < key).count();
            merged.extend_from_slice(&remainder[..earlier_count]);
            let is_replaced = remainder
                .get(earlier_count)
                .is_some_and(|entry| entry.0 == key);
            remainder = &remainder[earlier_count + usize::from(is_replaced)..];
            merged.extend((bits != 0).then_some((key, bits)));
        }
        merged.extend_from_slice(remainder);
        self.sorted = merged;
    }

    fn compute_key(&self, segment: SegmentId) -> u64 {
        self.hasher.hash_one(segment.to_bytes())
    }

    fn find_key(&self, key: u64) -> Option<Location> {
        let bits = self.changes.get(&key).copied().or_else(|| {
            let index = self.sorted.binary_search_by_key(&key, |entry| entry.0);
            Some(self.sorted[index.ok()?].1)
        });
        bits.filter(|bits| *bits != 0).map(Location::from_bits)
    }

    fn set_key(&mut self, key: u64, location: Option<Location>) -> Option<Location> {
        let previous = self.find_key(key);
        self.changes
            .insert(key, location.map_or(0, Location::to_bits));
        let get_size =
            |location: Option<Location>| location.map_or(0, |location| location.span.get_size());
        self.record_bytes = self.record_bytes + get_size(location) - get_size(previous);
        self.record_count += usize::from(location.is_some());
        self.record_count -= usize::from(previous.is_some());
        previous
    }

    fn select_entries(
        &self,
        is_selected: &impl Fn(&Location) -> bool,
    ) -> impl Iterator<Item = (u64, Location)> {
        let select = move |(key, bits): (u64, u64)| {
            let location = Location::from_bits(bits);
            (bits != 0 && is_selected(&location)).then_some((key, location))
        };
        let sorted = self.sorted.iter().copied().filter_map(select);
        let changed = self.changes.iter().map(|(key, bits)| (*key, *bits));
        sorted
            .filter(|(key, _)| !self.changes.contains_key(key))
            .chain(changed.filter_map(select))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    #[test]
    fn span_holds_its_extreme_values_and_refuses_the_next() {
        let start = MAX_RECORD_OFFSET - BLOCK_SIZE;
        let range = start..start + MAX_RECORD_SIZE;
        let span = Span::new(MAX_SEQUENCE, range.clone()).unwrap();
        assert_eq!(
            (span.get_sequence(), span.get_range()),
            (MAX_SEQUENCE, range)
        );
        assert!(Span::get_extent_bounds(MAX_SEQUENCE).contains(&span));
        for is_damaged in [false, true] {
            let location = Location { span, is_damaged };
            assert_eq!(Location::from_bits(location.to_bits()), location);
        }
        for (sequence, range) in [
            (MAX_SEQUENCE + 1, 0..BLOCK_SIZE),
            (1, MAX_RECORD_OFFSET..MAX_RECORD_OFFSET + BLOCK_SIZE),
            (1, 0..MAX_RECORD_SIZE + BLOCK_SIZE),
            (1, 0..0),
            (1, 0..100),
        ] {
            assert_eq!(Span::new(sequence, range), None);
        }
    }

    #[test]
    fn table_equals_a_map_through_merges() {
        let mut random = StdRng::seed_from_u64(1);
        let (mut table, mut expected) = (LocationTable::default(), BTreeMap::new());
        for step in 0..20_000 {
            let segment = SegmentId {
                counter: random.random_range(0..3000),
                ..SegmentId::from_bytes([0; _])
            };
            let location = random.random_bool(0.7).then(|| Location {
                span: Span::new(step, 0..random.random_range(1..9) * BLOCK_SIZE).unwrap(),
                is_damaged: random.random(),
            });
            let previous = match location {
                Some(location) => expected.insert(segment, location),
                None => expected.remove(&segment),
            };
            assert_eq!(table.set_location(segment, location), previous);
            assert_eq!(table.get_location(segment), location);
            table.merge_changes();
        }
        let mut locations: Vec<_> = expected.into_values().collect();
        locations.sort();
        assert_eq!(table.list_locations(|_| true), locations);
        assert_eq!(table.get_record_count(), locations.len());
        let sizes = locations.iter().map(|location| location.span.get_size());
        assert_eq!(table.get_record_bytes(), sizes.sum());
        assert!(table.changes.len() < locations.len() / 16);
    }
}
