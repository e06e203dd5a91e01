//! Fixed test vectors.

use coravel_mojette::{InstructionSet, SYMBOL_SIZE, Slot, encode_grid_with};
use coravel_reprojection::TermFilter;
use serde::Deserialize;

/// Output of an independent Python model for one-byte symbols, in hexadecimal.
#[derive(Deserialize)]
struct ModelVector {
    /// Column-major.
    grid: String,
    projections: [String; 6],
    /// The helper, the three other helpers and the target as five digits, then the term.
    terms: Vec<(String, String)>,
}

/// Repeats each byte to fill a symbol.
fn expand_symbols(bytes: &[u8]) -> Vec<u8> {
    bytes.iter().flat_map(|&byte| [byte; SYMBOL_SIZE]).collect()
}

fn parse_symbols(text: &str) -> Vec<u8> {
    expand_symbols(&hex::decode(text).unwrap())
}

fn encode_blocks(instruction_set: InstructionSet, grid: &[u8]) -> [Vec<u8>; 6] {
    let column_count = grid.len() / (4 * SYMBOL_SIZE);
    let mut blocks = Slot::ALL.map(|slot| vec![0xff; slot.get_block_size(column_count)]);
    encode_grid_with(
        instruction_set,
        grid,
        blocks.each_mut().map(Vec::as_mut_slice),
    );
    blocks
}

/// Dimitri Pertin's thesis, figure `mojette_forward_xor3`, with a fourth row of zeros.
#[test]
fn encoder_matches_the_published_vector() {
    let grid = expand_symbols(&[1, 0, 1, 0, 1, 0, 0, 0, 0, 1, 1, 0]);
    let expected: [&[u8]; 4] = [
        &[0, 1, 0, 0, 0, 0],
        &[0, 1, 0],
        &[1, 1, 1, 1, 1, 0],
        &[1, 1, 0, 0, 0, 0, 1, 0, 0],
    ];
    for instruction_set in InstructionSet::list_supported() {
        assert_eq!(
            encode_blocks(instruction_set, &grid)[1..5],
            expected.map(expand_symbols)
        );
    }
}

#[test]
fn kernels_match_the_model_vector() {
    let vector: ModelVector = serde_json::from_str(include_str!("model_vector.json")).unwrap();
    let grid = parse_symbols(&vector.grid);
    let column_count = grid.len() / (4 * SYMBOL_SIZE);
    assert_eq!(vector.terms.len(), 120);
    for instruction_set in InstructionSet::list_supported() {
        let blocks = encode_blocks(instruction_set, &grid);
        assert!(
            blocks
                == vector
                    .projections
                    .each_ref()
                    .map(|text| parse_symbols(text))
        );
        for (plan, term) in &vector.terms {
            let [helper, others @ .., target]: [Slot; 5] =
                std::array::from_fn(|index| Slot::try_from(plan.as_bytes()[index] - b'0').unwrap());
            let mut sum = vec![0; target.get_block_size(column_count)];
            TermFilter::new(helper, others, target)
                .unwrap()
                .with_instruction_set(instruction_set)
                .add_term(column_count, &blocks[helper.to_index()], &mut sum);
            assert!(
                sum == parse_symbols(term),
                "{instruction_set:?} plan={plan}"
            );
        }
    }
}
