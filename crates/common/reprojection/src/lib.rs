//! Mojette projection geometry and the repair helper's term.
//!
//! This is all of the code that a storage node links: it can neither encode nor decode a grid.

mod geometry;
mod term;
pub mod vector;

pub use geometry::{COLUMN_SIZE, InvalidSlot, ROW_COUNT, SLOT_COUNT, SYMBOL_SIZE, Slot};
pub use term::{RepeatedSlot, TermFilter, check_distinct_slots};
