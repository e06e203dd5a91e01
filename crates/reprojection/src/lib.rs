//! Mojette projection geometry and the repair helper's term.

mod geometry;

pub use geometry::{InvalidSlot, ROW_COUNT, SLOT_COUNT, SYMBOL_SIZE, Slot};
