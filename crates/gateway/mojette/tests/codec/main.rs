//! Checks the encoder, the decoder and the term on every supported instruction set.

mod reference;
mod vectors;

use coravel_mojette::{
    COLUMN_SIZE, DecodeError, InstructionSet, Slot, decode_grid, decode_grid_with, encode_grid_with,
};
use coravel_reprojection::{RepeatedSlot, TermFilter};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use rand::{RngCore, SeedableRng, rngs::SmallRng};

/// Random bytes that start `misalignment` bytes after a 64-byte boundary.
struct TestBuffer {
    storage: Vec<u8>,
    start: usize,
}

impl TestBuffer {
    fn generate_random(generator: &mut SmallRng, size: usize, misalignment: usize) -> Self {
        let mut storage = vec![0; size + 128];
        generator.fill_bytes(&mut storage);
        let start = storage.as_ptr().align_offset(64) + misalignment;
        storage.truncate(start + size);
        Self { storage, start }
    }

    fn as_slice(&self) -> &[u8] {
        &self.storage[self.start..]
    }

    fn as_mut_slice(&mut self) -> &mut [u8] {
        &mut self.storage[self.start..]
    }
}

/// Returns every ordered choice of `N` distinct slots.
fn list_permutations<const N: usize>() -> Vec<[Slot; N]> {
    (0..6_usize.pow(N as u32))
        .map(|code| std::array::from_fn(|digit| Slot::ALL[code / 6_usize.pow(digit as u32) % 6]))
        .filter(|slots: &[Slot; N]| (0..N).all(|index| !slots[..index].contains(&slots[index])))
        .collect()
}

/// Checks the six projections, the 15 subsets and the 120 distinct terms of one random grid.
fn check_grid(seed: u64, column_count: usize, misalignment: usize) {
    let mut generator = SmallRng::seed_from_u64(seed);
    let mut generate_buffer =
        |size| TestBuffer::generate_random(&mut generator, size, misalignment);
    let grid = generate_buffer(column_count * COLUMN_SIZE);
    let grid = grid.as_slice();
    let mut blocks = Slot::ALL.map(|slot| generate_buffer(slot.get_block_size(column_count)));
    for instruction_set in InstructionSet::list_supported() {
        let context = format!("{instruction_set:?} column_count={column_count}");
        blocks = Slot::ALL.map(|slot| generate_buffer(slot.get_block_size(column_count)));
        encode_grid_with(
            instruction_set,
            grid,
            blocks.each_mut().map(TestBuffer::as_mut_slice),
        );
        for (slot, block) in Slot::ALL.into_iter().zip(&blocks) {
            assert!(
                block.as_slice() == reference::project_grid(grid, slot),
                "{context} slot={slot}"
            );
        }
        for slots in list_permutations::<4>()
            .into_iter()
            .filter(|slots| slots.is_sorted())
        {
            let mut decoded = generate_buffer(grid.len());
            let sources = slots.map(|slot| (slot, blocks[slot.to_index()].as_slice()));
            decode_grid_with(instruction_set, sources, decoded.as_mut_slice()).unwrap();
            assert!(decoded.as_slice() == grid, "{context} slots={slots:?}");
        }
    }
    for plan @ [helper, others @ .., target] in list_permutations::<5>() {
        if !others.is_sorted() {
            continue;
        }
        let block = blocks[helper.to_index()].as_slice();
        let term = reference::compute_term(block, helper, others, target, column_count);
        for instruction_set in InstructionSet::list_supported() {
            let mut sum = generate_buffer(term.len());
            let mut expected = sum.as_slice().to_vec();
            reference::xor_bytes(&mut expected, &term);
            let filter = TermFilter::new(helper, others, target).unwrap();
            filter.with_instruction_set(instruction_set).add_term(
                column_count,
                block,
                sum.as_mut_slice(),
            );
            assert!(
                sum.as_slice() == expected,
                "{instruction_set:?} column_count={column_count} plan={plan:?}"
            );
        }
    }
}

#[test]
fn kernels_match_the_reference_at_boundary_column_counts() {
    for column_count in (0..=41).chain(244..=268).chain([1025, 2048]) {
        check_grid(column_count as u64, column_count, 0);
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 32,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn kernels_match_the_reference_at_any_alignment(
        seed: u64,
        column_count in 1..150_usize,
        misalignment in 0..64_usize,
    ) {
        check_grid(seed, column_count, misalignment);
    }
}

fn generate_projections(column_count: usize) -> (Vec<u8>, [Vec<u8>; 6]) {
    let mut grid = vec![0; column_count * COLUMN_SIZE];
    SmallRng::seed_from_u64(7).fill_bytes(&mut grid);
    let blocks = Slot::ALL.map(|slot| reference::project_grid(&grid, slot));
    (grid, blocks)
}

#[test]
fn terms_of_all_720_plans_sum_to_the_target_block() {
    let plans = list_permutations::<5>();
    assert_eq!(plans.len(), 720);
    for column_count in [1, 7, 8, 9, 33, 100] {
        let (_, blocks) = generate_projections(column_count);
        for instruction_set in InstructionSet::list_supported() {
            for &[helpers @ .., target] in &plans {
                let mut helpers = helpers;
                let mut sum = vec![0; target.get_block_size(column_count)];
                for _ in 0..4 {
                    let [helper, others @ ..] = helpers;
                    TermFilter::new(helper, others, target)
                        .unwrap()
                        .with_instruction_set(instruction_set)
                        .add_term(column_count, &blocks[helper.to_index()], &mut sum);
                    helpers.rotate_left(1);
                }
                assert!(
                    sum == blocks[target.to_index()],
                    "{instruction_set:?} column_count={column_count} helpers={helpers:?} target={target}"
                );
            }
        }
    }
}

#[test]
fn decoder_accepts_blocks_in_any_order() {
    let (grid, blocks) = generate_projections(30);
    for slots in list_permutations::<4>() {
        let mut decoded = vec![0xff; grid.len()];
        decode_grid(
            slots.map(|slot| (slot, &blocks[slot.to_index()][..])),
            &mut decoded,
        )
        .unwrap();
        assert!(decoded == grid, "slots={slots:?}");
    }
}

#[test]
fn decoder_refuses_inconsistent_arguments() {
    let (mut grid, blocks) = generate_projections(8);
    let select_blocks =
        |indexes: [usize; 4]| indexes.map(|index| (Slot::ALL[index], &blocks[index][..]));
    assert_eq!(
        decode_grid(select_blocks([0, 1, 2, 1]), &mut grid),
        Err(RepeatedSlot(Slot::ALL[1]).into())
    );
    assert_eq!(
        decode_grid(select_blocks([0, 1, 2, 3]), &mut grid[1..]),
        Err(DecodeError::GridSize(2047))
    );
    assert_eq!(
        decode_grid(select_blocks([2, 1, 0, 3]), &mut grid[COLUMN_SIZE..]),
        Err(DecodeError::BlockSize {
            slot: Slot::ALL[2],
            size: 512,
            expected_size: 448
        })
    );
}

#[test]
fn term_filter_refuses_repeated_slots() {
    for first in 0..5 {
        for second in first + 1..5 {
            let mut slots: [Slot; 5] = std::array::from_fn(|index| Slot::ALL[index]);
            slots[second] = slots[first];
            let [helper, others @ .., target] = slots;
            assert_eq!(
                TermFilter::new(helper, others, target),
                Err(RepeatedSlot(slots[first]))
            );
        }
    }
}
