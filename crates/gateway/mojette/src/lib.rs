//! The non-systematic 4-of-6 Mojette encoder and decoder.
//!
//! A *grid* is `4 * column_count` symbols of 64 bytes in column-major order: the symbol at
//! `(row, column)` starts at byte `64 * (4 * column + row)`. A *block* is one slot's projection of
//! a grid. Any four blocks determine the grid. Buffers may have any alignment, and 64-byte
//! alignment is the fastest.
//!
//! ```
//! use coravel_mojette::{COLUMN_SIZE, Slot, decode_grid, encode_grid};
//!
//! let column_count = 16;
//! let grid: Vec<u8> = (0..column_count * COLUMN_SIZE).map(|index| (index % 251) as u8).collect();
//! let mut blocks = Slot::ALL.map(|slot| vec![0; slot.get_block_size(column_count)]);
//! encode_grid(&grid, blocks.each_mut().map(Vec::as_mut_slice));
//!
//! let mut decoded = vec![0; grid.len()];
//! decode_grid([5, 0, 3, 1].map(|index| (Slot::ALL[index], &blocks[index][..])), &mut decoded)?;
//! assert_eq!(decoded, grid);
//! # Ok::<(), coravel_mojette::DecodeError>(())
//! ```

mod decoder;
mod encoder;

pub use coravel_reprojection::vector::InstructionSet;
pub use coravel_reprojection::{COLUMN_SIZE, ROW_COUNT, SLOT_COUNT, SYMBOL_SIZE, Slot};
pub use decoder::{DecodeError, decode_grid, decode_grid_with};
pub use encoder::{encode_grid, encode_grid_with};

type Column = [coravel_reprojection::vector::Symbol; ROW_COUNT];
