//! Streams between endpoints over real sockets.

mod fixture;
mod identity;
mod messages;
