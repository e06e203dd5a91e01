//! What projections reveal without a fourth slot or without the keyring.

use crate::fixture::*;
use coravel_mojette::{decode_grid, encode_grid};
use coravel_segment::Keyring;
use coravel_types::*;

/// Returns the GF(2) rank of bit vectors.
fn compute_rank(vectors: impl Iterator<Item = u64>) -> usize {
    let mut basis = Vec::<u64>::new();
    for vector in vectors {
        let reduced = basis
            .iter()
            .fold(vector, |vector, element| vector.min(vector ^ element));
        basis.extend((reduced != 0).then_some(reduced));
    }
    basis.len()
}

/// Returns how many symbols remain undetermined by the projections of `slots` together with the
/// grid's last symbol, which holds the key stripe's tag.
fn count_hidden_symbols(column_count: usize, slots: &[Slot]) -> usize {
    // Symbol `index` starts with the unit vector `1 << index`, so each bin is its own equation.
    let symbol_count = ROW_COUNT * column_count;
    let mut grid = vec![0; column_count * COLUMN_SIZE];
    for (index, symbol) in grid.chunks_mut(SYMBOL_SIZE).enumerate() {
        symbol[..8].copy_from_slice(&(1_u64 << index).to_le_bytes());
    }
    let mut blocks = Slot::ALL.map(|slot| vec![0; slot.get_block_size(column_count)]);
    encode_grid(&grid, blocks.each_mut().map(Vec::as_mut_slice));
    let bins = slots
        .iter()
        .flat_map(|slot| blocks[slot.to_index()].chunks(SYMBOL_SIZE));
    let equations = bins.map(|bin| u64::from_le_bytes(*bin.first_chunk().unwrap()));
    symbol_count - compute_rank(equations.chain([1 << (symbol_count - 1)]))
}

#[test]
fn three_projections_leave_512_random_bits_of_the_key_stripe_undetermined() {
    let find_minimum = |column_count| {
        list_subsets::<3>()
            .map(|slots| count_hidden_symbols(column_count, &slots))
            .min()
    };
    assert_eq!(find_minimum(KEY_STRIPE_COLUMN_COUNT), Some(1));
    assert_eq!(find_minimum(KEY_STRIPE_COLUMN_COUNT - 1), Some(0));
    assert!(
        list_subsets::<4>().all(|slots| count_hidden_symbols(KEY_STRIPE_COLUMN_COUNT, &slots) == 0)
    );
}

#[test]
fn four_projections_yield_only_ciphertext() {
    const MARKER: &[u8] = b"PATIENT-MARKER";
    let contains_marker = |bytes: &[u8]| bytes.windows(MARKER.len()).any(|window| window == MARKER);
    let data = MARKER.repeat(500);
    let record = build_record(data.len());
    assert!(contains_marker(&record.to_bytes()));
    let segment = EncodedSegment::new(&Keyring::generate(), &data, &record);
    let slots = list_subsets::<4>().next().unwrap();
    for index in 0..segment.stripes.len() {
        let mut grid = vec![0; segment.geometry.get_column_count(index) * COLUMN_SIZE];
        decode_grid(segment.get_blocks(index, slots), &mut grid).unwrap();
        assert!(!contains_marker(&grid), "stripe_index={index}");
        assert!(
            !grid.windows(16).any(|window| window == [0; 16]),
            "stripe_index={index}"
        );
    }
}
