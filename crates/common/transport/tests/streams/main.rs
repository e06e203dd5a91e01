//! Streams between endpoints over real sockets.

mod faults;
mod fixture;
mod identity;
mod messages;
mod proxy;
