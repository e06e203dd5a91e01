//! Seeded mutations of valid input, for the tests of parsers.
//!
//! `FUZZ_CASE_COUNT` sets the number of mutants per input, and `FUZZ_SEED` selects them.

use coravel_types::tagged::{Tagged, decode_value, encode_value};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng, rngs::SmallRng};

const DEFAULT_CASE_COUNT: u64 = 1000;
const MAX_EDIT_COUNT: usize = 3;
/// Each replaces one byte. The longer ones are the largest integers as varints and in CBOR.
const BOUNDARY_VALUES: [&[u8]; 11] = [
    &[0],
    &[1],
    &[0x7f],
    &[0xff],
    &[0xff, 0xff, 0x03],
    &[0xff, 0xff, 0xff, 0xff, 0x0f],
    &[0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x7f],
    &[0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01],
    &[0x19, 0xff, 0xff],
    &[0x1a, 0xff, 0xff, 0xff, 0xff],
    &[0x1b, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff],
];

fn read_setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |text| text.parse().expect(name))
}

/// Yields byte strings that differ from `input` by a few edits.
pub fn generate_mutants(input: &[u8]) -> impl Iterator<Item = Vec<u8>> + use<> {
    let input = input.to_vec();
    let mut random = SmallRng::seed_from_u64(read_setting("FUZZ_SEED", 0));
    (0..read_setting("FUZZ_CASE_COUNT", DEFAULT_CASE_COUNT)).filter_map(move |_| {
        let mut mutant = input.clone();
        for _ in 0..random.random_range(1..=MAX_EDIT_COUNT) {
            apply_edit(&mut mutant, &mut random);
        }
        (mutant != input).then_some(mutant)
    })
}

/// Yields the mutants of the tagged encoding of `value` that decode.
pub fn generate_values<T: Tagged>(value: &T) -> impl Iterator<Item = T> + use<T> {
    let encoding = encode_value(value);
    generate_mutants(&encoding).filter_map(|mutant| decode_value(&mutant).ok())
}

fn apply_edit(bytes: &mut Vec<u8>, random: &mut SmallRng) {
    if bytes.is_empty() {
        return bytes.push(random.random());
    }
    let start = random.random_range(0..bytes.len());
    let end = bytes.len().min(start + random.random_range(1..=32));
    match random.random_range(0..12) {
        0 => bytes.truncate(start),
        1 => drop(bytes.drain(start..end)),
        2 => drop(bytes.splice(start..start, bytes[start..end].to_vec())),
        3..5 => bytes[start] = random.random(),
        5..8 => bytes[start] ^= 1 << random.random_range(0..8),
        _ => {
            let value = BOUNDARY_VALUES.choose(random).expect("there are values");
            bytes.splice(start..=start, value.iter().copied());
        }
    }
}
