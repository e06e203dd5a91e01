//! Streams between endpoints over real sockets.

mod bulk;
mod faults;
mod fixture;
mod identity;
mod messages;
mod proxy;
mod tunnels;
