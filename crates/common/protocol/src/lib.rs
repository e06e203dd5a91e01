//! The messages that Coravel's processes exchange.
//!
//! This crate performs no I/O. Messages are in the encoding of `coravel_types::tagged`, and the TLS
//! handshake negotiates the protocol version.

pub mod catalog;
pub mod command;
pub mod erasure;
pub mod events;
pub mod gaps;
pub mod head;
pub mod history;
pub mod lifecycle;
pub mod lock_digests;
pub mod names;
pub mod node;
pub mod placement_parts;
pub mod process;
pub mod query;
pub mod revocation;
pub mod roster;
pub mod scope;
pub mod status;
pub mod ticket;
pub mod usage;
pub mod versions;
