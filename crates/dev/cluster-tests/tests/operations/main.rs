//! The procedures of the manual, on clusters of real processes.

mod access_keys;
mod certificates;
mod format_fixture;
mod keys;
mod monitoring;
mod parties;
mod release_fixture;
mod restart;
mod revocation_checks;
mod revocations;
mod support;
