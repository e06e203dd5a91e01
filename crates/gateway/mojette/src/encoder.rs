//! Computes all six projections in one pass over the grid.

use crate::{COLUMN_SIZE, Column, InstructionSet, ROW_COUNT, SLOT_COUNT, Slot};
use coravel_reprojection::vector::{Kernel, Lane, Symbol, Vector};

/// The largest difference between a bin's index and the column of one of its symbols.
const MAX_DELAY: usize = Slot::ALL[SLOT_COUNT - 1].get_bin_count(0);

/// Overwrites `blocks`, which are in slot order, with the projections of `grid`.
///
/// # Panics
/// If `grid` is not a whole number of columns, or a block does not have its slot's block size.
pub fn encode_grid(grid: &[u8], blocks: [&mut [u8]; SLOT_COUNT]) {
    encode_grid_with(InstructionSet::detect_fastest(), grid, blocks);
}

/// [`encode_grid`] with an explicit instruction set.
pub fn encode_grid_with(
    instruction_set: InstructionSet,
    grid: &[u8],
    blocks: [&mut [u8]; SLOT_COUNT],
) {
    let grid_size = grid.len();
    assert!(
        grid_size.is_multiple_of(COLUMN_SIZE),
        "grid_size={grid_size} is not a multiple of {COLUMN_SIZE}"
    );
    assert_eq!(
        blocks.each_ref().map(|block| block.len()),
        Slot::ALL.map(|slot| slot.get_block_size(grid_size / COLUMN_SIZE)),
        "block sizes for grid_size={grid_size}"
    );
    instruction_set.run_kernel(EncodeKernel {
        columns: grid.as_chunks().0.as_chunks().0,
        blocks: blocks.map(|block| block.as_chunks_mut().0),
    });
}

struct EncodeKernel<'a> {
    columns: &'a [Column],
    blocks: [&'a mut [Symbol]; SLOT_COUNT],
}

impl Kernel for EncodeKernel<'_> {
    #[inline(always)]
    fn run_with<V: Vector>(mut self) {
        let column_count = self.columns.len();
        for bin_index in 0..MAX_DELAY.min(column_count) {
            self.encode_edge_bins::<V>(bin_index);
        }
        for (window_index, window) in self.columns.array_windows().enumerate() {
            for lane_index in 0..V::Lane::COUNT {
                self.encode_interior_bins::<V::Lane>(window_index + MAX_DELAY, lane_index, window);
            }
        }
        for bin_index in column_count..column_count + MAX_DELAY {
            self.encode_edge_bins::<V>(bin_index);
        }
    }
}

impl EncodeKernel<'_> {
    /// Writes one lane of bin `bin_index` of each block. `window` ends at column `bin_index`.
    #[inline(always)]
    fn encode_interior_bins<L: Lane>(
        &mut self,
        bin_index: usize,
        lane_index: usize,
        window: &[Column; MAX_DELAY + 1],
    ) {
        // All loads precede the stores, so that a symbol shared by two bins is loaded once.
        let mut bins = [L::create_zero(); SLOT_COUNT];
        for (bin, slot) in bins.iter_mut().zip(&Slot::ALL) {
            for row in 0..ROW_COUNT {
                *bin = *bin
                    ^ L::load_lane(
                        &window[MAX_DELAY - slot.get_first_bin(row)][row],
                        lane_index,
                    );
            }
        }
        for (bin, block) in bins.iter().zip(&mut self.blocks) {
            bin.store_lane(&mut block[bin_index], lane_index);
        }
    }

    /// Writes bin `bin_index` of each block that has it, omitting symbols outside the grid.
    #[inline(always)]
    fn encode_edge_bins<V: Vector>(&mut self, bin_index: usize) {
        for (block, slot) in self.blocks.iter_mut().zip(&Slot::ALL) {
            let Some(bin) = block.get_mut(bin_index) else {
                continue;
            };
            let mut sum = V::load_symbol(&[0; _]);
            for row in 0..ROW_COUNT {
                let column_index = bin_index.wrapping_sub(slot.get_first_bin(row));
                if let Some(column) = self.columns.get(column_index) {
                    sum = sum ^ V::load_symbol(&column[row]);
                }
            }
            sum.store_symbol(bin);
        }
    }
}
