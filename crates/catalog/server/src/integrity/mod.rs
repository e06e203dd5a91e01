//! Finds a corrupt state, keeps it from being served or copied, and replaces it (I16, I18).

mod comparison;
mod confirmation;
mod quarantine;
mod refill;
mod scrub_schedule;
mod verification;

pub use comparison::{HashComparer, answer_hash_request};
pub use confirmation::{
    MapConfirmation, compute_map_checksum, confirm_outcomes, confirm_rows, hash_rows,
    run_confirmed_query,
};
pub use quarantine::{Quarantine, find_fault};
pub use refill::{
    REFILL_SIZE_FACTOR, free_retired_space, needs_retired_space, remove_retired_files,
    wait_for_healthy_quorum,
};
pub use verification::{open_confirmed_snapshot, run_comparisons, run_scrubber, scrub_rows};
