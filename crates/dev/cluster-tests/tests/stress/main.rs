//! Repair under stress, on clusters of real processes.
//!
//! The ignored tests are the long forms, which `scripts/test-long` runs. Tests assert progress and
//! correctness, and print their timings.

mod distant_sites;
mod memory;
mod overwrites;
mod pauses;
mod rates;
mod support;
mod thousand_processes;
