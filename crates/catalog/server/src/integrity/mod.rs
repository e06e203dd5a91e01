//! Finds a corrupt state, keeps it from being served or copied, and replaces it (I16).

mod comparison;
mod quarantine;
mod refill;
mod verdict;
mod verification;

pub use comparison::{HashComparer, answer_hash_request};
pub use quarantine::{Quarantine, find_fault};
pub use refill::{empty_directory, wait_for_healthy_quorum};
pub use verdict::Verdict;
pub use verification::{
    open_confirmed_snapshot, run_comparisons, run_scrubber, verify_initial_state,
};
