//! Plain definitions of the projection and of the term, independent of the kernels.

use coravel_mojette::{COLUMN_SIZE, SYMBOL_SIZE, Slot};

pub fn xor_bytes(sum: &mut [u8], addend: &[u8]) {
    sum.iter_mut()
        .zip(addend)
        .for_each(|(sum, byte)| *sum ^= byte);
}

fn get_bin_offset(slot: Slot) -> isize {
    (3 * slot.get_direction()).min(0)
}

pub fn project_grid(grid: &[u8], slot: Slot) -> Vec<u8> {
    let mut block = vec![0; slot.get_block_size(grid.len() / COLUMN_SIZE)];
    for (index, symbol) in (0..).zip(grid.chunks(SYMBOL_SIZE)) {
        let (column, row) = (index / 4, index % 4);
        let bin = column + slot.get_direction() * row - get_bin_offset(slot);
        xor_bytes(&mut block[bin as usize * SYMBOL_SIZE..], symbol);
    }
    block
}

pub fn compute_term(
    block: &[u8],
    helper: Slot,
    other_helpers: [Slot; 3],
    target: Slot,
    column_count: usize,
) -> Vec<u8> {
    const MARGIN: usize = 32;
    let term_size = target.get_block_size(column_count);
    let mut series = [
        &[0; MARGIN * SYMBOL_SIZE],
        block,
        &[0; MARGIN * SYMBOL_SIZE],
    ]
    .concat();
    let mut first_bin = MARGIN as isize + get_bin_offset(target) - get_bin_offset(helper);
    for other in other_helpers.map(Slot::get_direction) {
        let delay = target.get_direction().abs_diff(other) * SYMBOL_SIZE;
        for index in (delay..series.len()).rev() {
            series[index] ^= series[index - delay];
        }
        let delay = helper.get_direction().abs_diff(other) * SYMBOL_SIZE;
        for index in delay..series.len() {
            series[index] ^= series[index - delay];
        }
        first_bin -= target.get_direction().min(other) - helper.get_direction().min(other);
    }
    series[first_bin as usize * SYMBOL_SIZE..][..term_size].to_vec()
}
