//! Reconstructs a grid from four projections in one pass.
//!
//! With the directions in descending order, row `r` is decoded from projection `r`: a symbol is its
//! bin XOR the bin's three other symbols. Step `s` decodes column `s - lag[r]` of each row in turn,
//! and the lags are chosen so that those three symbols are always decoded already.

use crate::{COLUMN_SIZE, Column, InstructionSet, ROW_COUNT, Slot};
use coravel_reprojection::vector::{Kernel, Lane, Symbol, Vector, prefetch_symbol};
use coravel_reprojection::{RepeatedSlot, check_distinct_slots, with_const_index};

/// The most steps per row whose results stay in registers. Older symbols are loaded from the grid,
/// where the store-to-load latency is off the critical path.
const MAX_HISTORY_LENGTH: usize = 3;
/// A read's blocks and grid have usually left the core's own caches. Its bins are prefetched this
/// many steps ahead, and its columns half as many (journal/reads.md).
const PREFETCH_STEP_COUNT: usize = 16;

/// Arguments of [`decode_grid`] that do not describe one grid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error(transparent)]
    RepeatedSlot(#[from] RepeatedSlot),
    #[error("grid size must be a multiple of {COLUMN_SIZE} bytes, got {0}")]
    GridSize(usize),
    #[error("the block of slot {slot} must have {expected_size} bytes, got {size}")]
    BlockSize {
        slot: Slot,
        size: usize,
        expected_size: usize,
    },
}

/// Overwrites `grid` with the grid whose projections are `blocks`, which may be in any order.
///
/// The code has no integrity check: a corrupt block yields a wrong grid, not an error.
pub fn decode_grid(blocks: [(Slot, &[u8]); ROW_COUNT], grid: &mut [u8]) -> Result<(), DecodeError> {
    decode_grid_with(InstructionSet::detect_fastest(), blocks, grid)
}

/// [`decode_grid`] with an explicit instruction set.
pub fn decode_grid_with(
    instruction_set: InstructionSet,
    mut blocks: [(Slot, &[u8]); ROW_COUNT],
    grid: &mut [u8],
) -> Result<(), DecodeError> {
    check_arguments(&blocks, grid.len())?;
    blocks.sort_unstable_by_key(|(slot, _)| std::cmp::Reverse(*slot));
    let slot_mask: usize = blocks.iter().map(|(slot, _)| 1 << slot.to_index()).sum();
    let blocks = blocks.map(|(_, block)| block.as_chunks().0);
    let columns = grid.as_chunks_mut().0.as_chunks_mut().0;
    with_const_index!(
        SLOT_MASK = slot_mask,
        [
            0b001111, 0b010111, 0b011011, 0b011101, 0b011110, 0b100111, 0b101011, 0b101101,
            0b101110, 0b110011, 0b110101, 0b110110, 0b111001, 0b111010, 0b111100
        ],
        instruction_set.run_kernel(DecodeKernel::<SLOT_MASK> { blocks, columns })
    );
    Ok(())
}

fn check_arguments(
    blocks: &[(Slot, &[u8]); ROW_COUNT],
    grid_size: usize,
) -> Result<(), DecodeError> {
    check_distinct_slots(&blocks.map(|(slot, _)| slot))?;
    if !grid_size.is_multiple_of(COLUMN_SIZE) {
        return Err(DecodeError::GridSize(grid_size));
    }
    for &(slot, block) in blocks {
        let (size, expected_size) = (block.len(), slot.get_block_size(grid_size / COLUMN_SIZE));
        if size != expected_size {
            return Err(DecodeError::BlockSize {
                slot,
                size,
                expected_size,
            });
        }
    }
    Ok(())
}

/// The decoding order for one set of four slots.
struct Schedule {
    /// The slot that each row is decoded from.
    slots: [Slot; ROW_COUNT],
    /// Step `s` decodes column `s - lags[row]`. The smallest lag is 0.
    lags: [usize; ROW_COUNT],
    /// `delays[row][other]` steps earlier, the symbol of row `other` in `row`'s bin was decoded.
    delays: [[usize; ROW_COUNT]; ROW_COUNT],
    /// Step `s` accesses no column before `s - lookback`.
    lookback: usize,
}

impl Schedule {
    const fn new(slot_mask: usize) -> Self {
        let mut slots = [Slot::ALL[0]; ROW_COUNT];
        let mut signed_lags = [0; ROW_COUNT];
        let (mut remaining_mask, mut min_lag, mut row) = (slot_mask, 0, 0);
        while row < ROW_COUNT {
            slots[row] = Slot::ALL[remaining_mask.ilog2() as usize];
            remaining_mask ^= 1 << remaining_mask.ilog2();
            if row > 0 {
                signed_lags[row] = signed_lags[row - 1] + slots[row].get_direction();
            }
            if signed_lags[row] < min_lag {
                min_lag = signed_lags[row];
            }
            row += 1;
        }
        let mut schedule = Self {
            slots,
            lags: [0; ROW_COUNT],
            delays: [[0; ROW_COUNT]; ROW_COUNT],
            lookback: 0,
        };
        let mut pair_index = 0;
        while pair_index < ROW_COUNT * ROW_COUNT {
            let (row, other) = (pair_index / ROW_COUNT, pair_index % ROW_COUNT);
            let lag = (signed_lags[row] - min_lag) as usize;
            let other_lag = (signed_lags[other] - min_lag) as usize;
            let distance = lag + slots[row].get_first_bin(other) - slots[row].get_first_bin(row);
            schedule.lags[row] = lag;
            schedule.delays[row][other] = distance - other_lag;
            if distance + MAX_HISTORY_LENGTH > schedule.lookback {
                schedule.lookback = distance + MAX_HISTORY_LENGTH;
            }
            pair_index += 1;
        }
        schedule
    }
}

struct DecodeKernel<'a, const SLOT_MASK: usize> {
    /// In descending slot order.
    blocks: [&'a [Symbol]; ROW_COUNT],
    columns: &'a mut [Column],
}

impl<const SLOT_MASK: usize> Kernel for DecodeKernel<'_, SLOT_MASK> {
    #[inline(always)]
    fn run_with<V: Vector>(mut self) {
        let Schedule { lookback, .. } = Self::SCHEDULE;
        let column_count = self.columns.len();
        for step in 0..lookback.min(column_count) {
            self.decode_edge_step::<V>(step);
        }
        if lookback < column_count {
            self.decode_interior_steps::<V>();
        }
        for step in column_count..column_count + lookback {
            self.decode_edge_step::<V>(step);
        }
    }
}

/// Expands `$body` once per row. Unlike a loop, this guarantees constant indexes, without which the
/// history would be kept in memory.
macro_rules! for_each_row {
    ($row:ident, $body:block) => {
        for_each_row!($row, $body, 0, 1, 2, 3)
    };
    ($row:ident, $body:block, $($value:literal),+) => {{
        $({
            let $row: usize = $value;
            $body
        })+
    }};
}

impl<const SLOT_MASK: usize> DecodeKernel<'_, SLOT_MASK> {
    const SCHEDULE: Schedule = Schedule::new(SLOT_MASK);

    /// Runs steps `lookback..column_count`, in which every symbol is inside the grid.
    #[inline(always)]
    fn decode_interior_steps<V: Vector>(&mut self) {
        let Schedule {
            slots,
            lags,
            delays,
            lookback,
        } = Self::SCHEDULE;
        // A symbol of several lanes takes as many registers.
        let history_length = MAX_HISTORY_LENGTH / V::Lane::COUNT;
        let step_count = self.columns.len() - lookback;
        let mut bins = self.blocks;
        // `history[row][delay]` is the symbol of `row` that was decoded `delay` steps earlier.
        let mut history = [[V::load_symbol(&[0; _]); MAX_HISTORY_LENGTH + 1]; ROW_COUNT];
        for_each_row!(row, {
            let first_column = lookback - lags[row];
            bins[row] = &bins[row][first_column + slots[row].get_first_bin(row)..][..step_count];
            for (delay, symbol) in history[row].iter_mut().enumerate().skip(1) {
                *symbol = V::load_symbol(&self.columns[first_column - delay][row]);
            }
        });
        for index in 0..step_count {
            let window = &mut self.columns[index..][..lookback + 1];
            for_each_row!(row, {
                let column = window
                    .as_ptr()
                    .wrapping_add(lookback + PREFETCH_STEP_COUNT / 2);
                prefetch_symbol(column.cast::<Symbol>().wrapping_add(row));
                prefetch_symbol(bins[row].as_ptr().wrapping_add(index + PREFETCH_STEP_COUNT));
                let mut symbol = V::load_symbol(&bins[row][index]);
                for_each_row!(other, {
                    let delay = delays[row][other];
                    if other != row {
                        symbol = symbol
                            ^ if delay <= history_length {
                                history[other][delay.min(MAX_HISTORY_LENGTH)]
                            } else {
                                V::load_symbol(&window[lookback - lags[other] - delay][other])
                            };
                    }
                });
                history[row][0] = symbol;
                symbol.store_symbol(&mut window[lookback - lags[row]][row]);
            });
            for line in &mut history {
                *line = [line[0], line[0], line[1], line[2]];
            }
        }
    }

    /// Runs one step, omitting symbols outside the grid.
    #[inline(always)]
    fn decode_edge_step<V: Vector>(&mut self, step: usize) {
        let Schedule { slots, lags, .. } = Self::SCHEDULE;
        for row in 0..ROW_COUNT {
            let column_index = step.wrapping_sub(lags[row]);
            if column_index >= self.columns.len() {
                continue;
            }
            let bin_index = column_index + slots[row].get_first_bin(row);
            let mut symbol = V::load_symbol(&self.blocks[row][bin_index]);
            for other in 0..ROW_COUNT {
                let other_index = bin_index.wrapping_sub(slots[row].get_first_bin(other));
                if other != row
                    && let Some(column) = self.columns.get(other_index)
                {
                    symbol = symbol ^ V::load_symbol(&column[other]);
                }
            }
            symbol.store_symbol(&mut self.columns[column_index][row]);
        }
    }
}
