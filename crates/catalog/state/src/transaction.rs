//! Starts write transactions of the state file.

use crate::error::StateResult;
use redb::{Database, WriteTransaction};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Durability {
    /// A crash rolls the state back to the last `Immediate` batch. Until the next one, the
    /// database cannot reuse the pages of that state.
    Deferred,
    /// This batch and all earlier ones are on disk when `apply_batch` returns.
    Immediate,
}

pub(crate) fn begin_transaction(
    database: &Database,
    durability: Durability,
) -> StateResult<WriteTransaction> {
    let mut transaction = database.begin_write()?;
    match durability {
        Durability::Deferred => transaction.set_durability(redb::Durability::None)?,
        // Stores the allocator state. Without it, opening after a crash reads the whole file.
        Durability::Immediate => transaction.set_quick_repair(true),
    }
    Ok(transaction)
}
