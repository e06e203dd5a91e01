//! Solves for a key stripe from what a coalition holds.
//!
//! The solver does not assume that a link is masked. It is given each link's *residual*, the
//! difference from the true unmasked sum, and uses every XOR of links and derivable masks whose
//! residual is zero. So a mask that is missing, repeated or cancelled yields equations.

use crate::capture::{Blocks, CapturedSegment, compute_terms, encode_blocks};
use crate::masks::PAIRS;
use crate::relay::xor_bytes;
use coravel_segment::{Keyring, SegmentDecoder};
use coravel_types::*;
use std::collections::{BTreeMap, BTreeSet};
use std::slice;
use std::sync::LazyLock;

pub const UNKNOWN_COUNT: usize = ROW_COUNT * KEY_STRIPE_COLUMN_COUNT;

/// The blocks of a grid whose symbol `index` has only its byte `index` set. Byte `index` of a bin
/// is then the bin's GF(2) coefficient for that symbol.
static COEFFICIENT_BLOCKS: LazyLock<Blocks> = LazyLock::new(|| {
    let mut grid = vec![0; UNKNOWN_COUNT * SYMBOL_SIZE];
    (0..UNKNOWN_COUNT).for_each(|index| grid[index * SYMBOL_SIZE + index] = 1);
    encode_blocks(&grid)
});

/// GF(2) rows in echelon form, by the bit index of each row's pivot.
#[derive(Default)]
struct Echelon(BTreeMap<usize, Vec<u8>>);

impl Echelon {
    /// Reduces the first `pivot_size` bytes of `row`. Returns the other bytes if those become zero.
    fn insert_row(&mut self, mut row: Vec<u8>, pivot_size: usize) -> Option<Vec<u8>> {
        while let Some(index) = row[..pivot_size].iter().position(|&byte| byte != 0) {
            let pivot = 8 * index + row[index].trailing_zeros() as usize;
            let Some(other) = self.0.get(&pivot) else {
                self.0.insert(pivot, row);
                return None;
            };
            xor_bytes(&mut row, other);
        }
        Some(row.split_off(pivot_size))
    }
}

/// Each row is the coefficients of the key stripe's symbols, then the symbol that they sum to.
#[derive(Default)]
pub struct Equations(Echelon);

impl Equations {
    pub fn from_slots(segment: &CapturedSegment, slots: SlotSet) -> Self {
        let mut equations = Self::default();
        for index in slots.iter().map(Slot::to_index) {
            equations.add_block(&COEFFICIENT_BLOCKS[index], &segment.stripes[0][index]);
        }
        equations
    }

    fn add_block(&mut self, coefficients: &[u8], values: &[u8]) {
        for (coefficients, value) in coefficients
            .chunks(SYMBOL_SIZE)
            .zip(values.chunks(SYMBOL_SIZE))
        {
            let row = [&coefficients[..UNKNOWN_COUNT], value].concat();
            if let Some(remainder) = self.0.insert_row(row, UNKNOWN_COUNT) {
                assert_eq!(
                    remainder, [0; SYMBOL_SIZE],
                    "the equations are inconsistent"
                );
            }
        }
    }

    /// Adds what follows from the links that `nodes` sent or received, and from their masks.
    pub fn add_links(&mut self, segment: &CapturedSegment, nodes: &BTreeSet<NodeId>) {
        // A row is a residual, a block of coefficients and a block of values, all of one size.
        let mut rows_by_size = BTreeMap::<usize, Echelon>::new();
        for attempt in segment
            .attempts
            .iter()
            .filter(|attempt| attempt.offset == 0)
        {
            let size = attempt.slots[4].get_block_size(KEY_STRIPE_COLUMN_COUNT);
            let rows = rows_by_size.entry(size).or_default();
            let has_party = |pair: [usize; 2]| {
                pair.iter()
                    .any(|&position| nodes.contains(&attempt.plan.parties[position]))
            };
            let masks = PAIRS.into_iter().zip(&attempt.masks);
            let mask_rows = masks
                .filter(|(pair, _)| has_party(*pair))
                .map(|(_, mask)| [&mask[..size], &vec![0; size], &mask[..size]].concat());
            let link_rows = attempt
                .links
                .iter()
                .enumerate()
                .filter(|(position, link)| {
                    has_party([*position, position + 1]) && link.len() >= size
                })
                .map(|(position, link)| {
                    let compute_sum = |blocks| {
                        compute_terms(attempt.slots, 0..=position, slice::from_ref(blocks))
                    };
                    let mut residual = compute_sum(&segment.stripes[0]);
                    xor_bytes(&mut residual, link);
                    [&residual, &compute_sum(&COEFFICIENT_BLOCKS), &link[..size]].concat()
                });
            for row in mask_rows.chain(link_rows) {
                if let Some(unmasked) = rows.insert_row(row, size) {
                    self.add_block(&unmasked[..size], &unmasked[size..]);
                }
            }
        }
    }

    pub fn get_rank(&self) -> usize {
        self.0.0.len()
    }

    /// Returns a key stripe that satisfies the equations. Undetermined symbols are zero.
    fn solve_key_stripe(&self) -> Vec<u8> {
        let mut symbols = [[0; SYMBOL_SIZE]; UNKNOWN_COUNT];
        for (pivot, row) in self.0.0.iter().rev() {
            let mut value = [0; SYMBOL_SIZE];
            value.copy_from_slice(&row[UNKNOWN_COUNT..]);
            for (symbol, _) in symbols
                .iter()
                .zip(row)
                .filter(|(_, coefficient)| **coefficient != 0)
            {
                xor_bytes(&mut value, symbol);
            }
            symbols[pivot / 8] = value;
        }
        symbols.concat()
    }

    /// Returns the plaintext of the first data stripe, if the solution yields the segment key. The
    /// ciphertext is granted, since any projection contains some of it.
    pub fn open_segment(&self, segment: &CapturedSegment, keyring: &Keyring) -> Option<Vec<u8>> {
        fn select_blocks(blocks: &Blocks) -> [(Slot, &[u8]); ROW_COUNT] {
            std::array::from_fn(|index| (Slot::ALL[index], blocks[index].as_slice()))
        }
        let SegmentDescriptor { id, geometry, .. } = segment.descriptor;
        let key_blocks = encode_blocks(&self.solve_key_stripe());
        let decoder =
            SegmentDecoder::new(keyring, id, geometry, &select_blocks(&key_blocks)).ok()?;
        let mut plaintext = vec![0; decoder.get_grid_size(1)];
        let result = decoder.decode_stripe(1, select_blocks(&segment.stripes[1]), &mut plaintext);
        result.ok().map(|_| plaintext)
    }
}
