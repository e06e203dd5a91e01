//! The messages that Coravel's processes exchange.
//!
//! This crate performs no I/O. Messages are in postcard encoding, which is positional, so a
//! released enum only gains variants at its end and a released struct never changes. The TLS
//! handshake negotiates the protocol version.

pub mod catalog;
pub mod command;
pub mod node;
pub mod query;
pub mod status;
