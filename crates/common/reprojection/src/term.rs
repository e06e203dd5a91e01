//! A repair helper's term.
//!
//! With `h`, `t` and `j` the directions of the helper, the target and the three other helpers, the
//! term is `P_h * product over j of (x^t + x^j) / (x^h + x^j)`, cut to the target's bins. Apart
//! from a power of `x`, each factor is the filter `(1 + x^|t - j|) / (1 + x^|h - j|)`.

use crate::vector::{InstructionSet, Kernel, Lane, MAX_LANE_COUNT, Symbol, Vector};
use crate::{SLOT_COUNT, Slot, with_const_index};

const STAGE_COUNT: usize = 3;
/// The largest difference between two directions.
const MAX_DELAY: usize = SLOT_COUNT - 1;
/// Symbols per loop iteration. Within one iteration the delay lines shift by register renaming.
const UNROLL_COUNT: usize = 8;
/// Symbols that are filtered one lane after another. A tile's input and sum total 32 KiB, to fit L1.
const TILE_SIZE: usize = 32 * UNROLL_COUNT;

/// A slot that occurs twice where distinct slots are required.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("slots must be distinct, but slot {0} is repeated")]
pub struct RepeatedSlot(pub Slot);

/// Returns the first slot that occurs twice in `slots` as an error.
pub fn check_distinct_slots(slots: &[Slot]) -> Result<(), RepeatedSlot> {
    match (0..slots.len()).find(|&index| slots[..index].contains(&slots[index])) {
        Some(index) => Err(RepeatedSlot(slots[index])),
        None => Ok(()),
    }
}

/// Computes one helper's term. The terms of a plan's four helpers sum to the target's block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TermFilter {
    helper: Slot,
    target: Slot,
    /// The index of the one slot that is not in the plan.
    unused_index: usize,
    /// Filter output `index` belongs to the target's bin `index + shift`.
    shift: isize,
    instruction_set: InstructionSet,
}

impl TermFilter {
    /// The order of `other_helpers` does not affect the term.
    pub fn new(helper: Slot, other_helpers: [Slot; 3], target: Slot) -> Result<Self, RepeatedSlot> {
        let [first, second, third] = other_helpers;
        let slots = [helper, first, second, third, target];
        check_distinct_slots(&slots)?;
        let sum_indexes = |slots: &[Slot]| slots.iter().map(|slot| slot.to_index()).sum::<usize>();
        let factor_shifts = other_helpers
            .map(|other| other.min(target).get_direction() - other.min(helper).get_direction());
        Ok(Self {
            helper,
            target,
            unused_index: sum_indexes(&Slot::ALL) - sum_indexes(&slots),
            shift: target.get_first_bin(0) as isize - helper.get_first_bin(0) as isize
                + factor_shifts.iter().sum::<isize>(),
            instruction_set: InstructionSet::detect_fastest(),
        })
    }

    /// Replaces the default, which is the fastest supported instruction set.
    pub fn with_instruction_set(self, instruction_set: InstructionSet) -> Self {
        Self {
            instruction_set,
            ..self
        }
    }

    /// XORs the term of `helper_block` into `sum`.
    ///
    /// # Panics
    /// If `helper_block` or `sum` does not have the helper's or the target's block size for
    /// `column_count`.
    pub fn add_term(&self, column_count: usize, helper_block: &[u8], sum: &mut [u8]) {
        assert_eq!(
            (helper_block.len(), sum.len()),
            (
                self.helper.get_block_size(column_count),
                self.target.get_block_size(column_count)
            ),
            "sizes of helper_block and sum for column_count={column_count}"
        );
        let input = helper_block.as_chunks().0;
        let sum = sum.as_chunks_mut().0;
        let first_bin = (self.shift.max(0) as usize).min(sum.len());
        let sum = &mut sum[first_bin..];
        let discarded_count = self.shift.min(0).unsigned_abs();

        // Reflecting all slot indexes preserves every delay, which halves the number of kernels.
        let is_reflected = self.helper.to_index() >= SLOT_COUNT / 2;
        let [helper, target, unused] = [
            self.helper.to_index(),
            self.target.to_index(),
            self.unused_index,
        ]
        .map(|index| {
            if is_reflected {
                SLOT_COUNT - 1 - index
            } else {
                index
            }
        });
        with_const_index!(
            HELPER = helper,
            [0, 1, 2],
            with_const_index!(
                TARGET = target,
                [0, 1, 2, 3, 4, 5],
                with_const_index!(
                    UNUSED = unused,
                    [0, 1, 2, 3, 4, 5],
                    if const { HELPER != TARGET && HELPER != UNUSED && TARGET != UNUSED } {
                        let kernel = TermKernel::<HELPER, TARGET, UNUSED> {
                            input,
                            discarded_count,
                            sum,
                        };
                        self.instruction_set.run_kernel(kernel);
                    }
                )
            )
        );
    }
}

/// Filters `input`, extended with zeros, and XORs the outputs after the first `discarded_count`
/// into `sum`.
struct TermKernel<'a, const HELPER: usize, const TARGET: usize, const UNUSED: usize> {
    input: &'a [Symbol],
    discarded_count: usize,
    sum: &'a mut [Symbol],
}

/// The latest values of each stage's recurrence, newest first.
type DelayLines<L> = [[L; MAX_DELAY]; STAGE_COUNT];

impl<const HELPER: usize, const TARGET: usize, const UNUSED: usize>
    TermKernel<'_, HELPER, TARGET, UNUSED>
{
    const OTHER_HELPERS: [usize; STAGE_COUNT] = {
        let (mut others, mut count, mut index) = ([0; STAGE_COUNT], 0, 0);
        while count < STAGE_COUNT {
            if index != HELPER && index != TARGET && index != UNUSED {
                others[count] = index;
                count += 1;
            }
            index += 1;
        }
        others
    };

    /// Passes one lane of one symbol through the three stages, each in direct form II.
    #[inline(always)]
    fn filter_lane<L: Lane>(lines: &mut DelayLines<L>, mut value: L) -> L {
        for (line, other) in lines.iter_mut().zip(&Self::OTHER_HELPERS) {
            let state = value ^ line[HELPER.abs_diff(*other) - 1];
            value = state ^ line[TARGET.abs_diff(*other) - 1];
            *line = [state, line[0], line[1], line[2], line[3]];
        }
        value
    }

    /// Adds one lane of the filtered `input`, extended with zeros, to `sum`.
    #[inline(always)]
    fn filter_tile<L: Lane>(
        saved_lines: &mut DelayLines<L>,
        lane_index: usize,
        input: &[Symbol],
        sum: &mut [Symbol],
    ) {
        let mut lines = *saved_lines;
        let unrolled_count = input.len().min(sum.len()) / UNROLL_COUNT * UNROLL_COUNT;
        let input_chunks = input.as_chunks::<UNROLL_COUNT>().0;
        for (symbols, bins) in input_chunks
            .iter()
            .zip(sum.as_chunks_mut::<UNROLL_COUNT>().0)
        {
            for (symbol, bin) in symbols.iter().zip(bins) {
                let term = Self::filter_lane(&mut lines, L::load_lane(symbol, lane_index));
                (term ^ L::load_lane(bin, lane_index)).store_lane(bin, lane_index);
            }
        }
        for (index, bin) in sum.iter_mut().enumerate().skip(unrolled_count) {
            let term = Self::filter_lane(&mut lines, load_or_zero(input, index, lane_index));
            (term ^ L::load_lane(bin, lane_index)).store_lane(bin, lane_index);
        }
        *saved_lines = lines;
    }
}

impl<const HELPER: usize, const TARGET: usize, const UNUSED: usize> Kernel
    for TermKernel<'_, HELPER, TARGET, UNUSED>
{
    #[inline(always)]
    fn run_with<V: Vector>(self) {
        let mut lanes = [[[V::Lane::create_zero(); MAX_DELAY]; STAGE_COUNT]; MAX_LANE_COUNT];
        let lanes = &mut lanes[..V::Lane::COUNT];
        for (lane_index, lines) in lanes.iter_mut().enumerate() {
            for index in 0..self.discarded_count {
                Self::filter_lane(lines, load_or_zero(self.input, index, lane_index));
            }
        }
        for (tile_index, sum) in self.sum.chunks_mut(TILE_SIZE).enumerate() {
            let first_index = self.discarded_count + tile_index * TILE_SIZE;
            let input = self.input.get(first_index..).unwrap_or_default();
            for (lane_index, lines) in lanes.iter_mut().enumerate() {
                Self::filter_tile(lines, lane_index, input, sum);
            }
        }
    }
}

#[inline(always)]
fn load_or_zero<L: Lane>(symbols: &[Symbol], index: usize, lane_index: usize) -> L {
    L::load_lane(symbols.get(index).unwrap_or(&[0; _]), lane_index)
}
