//! Real nodes, sockets and disks, with a catalog whose state each test sets directly.

mod cluster;
mod collection;
mod erasure;
mod heads;
mod limits;
mod media_errors;
mod mock_catalog;
mod reconciliation;
mod requests;
mod restored_map;
mod revocation_age;
mod sweep;
