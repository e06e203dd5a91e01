//! Tests of the SDK against clusters of real processes.

mod admission;
mod cache;
mod commits;
mod delayed_commits;
mod delayed_maps;
mod integrity;
mod long_transfers;
mod reads;
mod slow_links;
mod support;
mod writes;
