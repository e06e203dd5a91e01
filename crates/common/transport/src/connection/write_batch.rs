//! Lets a sender write its small messages itself, instead of waking each connection's driver.
//!
//! A woken driver waits until the sender yields, or runs on another thread, which has to be woken
//! and finds the data in another cache (journal/where-an-upload-spends-its-time.md).

use super::Connection;
use std::cell::RefCell;
use std::sync::Weak;

thread_local! {
    /// The connections with output, while `batch_writes` runs.
    static CONNECTIONS: RefCell<Option<Vec<Weak<Connection>>>> = const { RefCell::new(None) };
}

/// Writes when it is dropped, so that a panic leaves no output unwritten.
struct WriteBatch {
    outer_connections: Option<Vec<Weak<Connection>>>,
}

impl Drop for WriteBatch {
    fn drop(&mut self) {
        let connections = CONNECTIONS.replace(self.outer_connections.take());
        for connection in connections.iter().flatten().filter_map(Weak::upgrade) {
            connection.write_frames_now();
        }
    }
}

/// Calls `send`, and then writes what it has sent on this thread, with one system call for each
/// connection. The drivers write what a socket does not take at once.
pub fn batch_writes<T>(send: impl FnOnce() -> T) -> T {
    let _batch = WriteBatch {
        outer_connections: CONNECTIONS.replace(Some(Vec::new())),
    };
    send()
}

/// Returns false if no `batch_writes` is running on this thread.
pub(super) fn add_connection(connection: &Weak<Connection>) -> bool {
    CONNECTIONS.with_borrow_mut(|connections| {
        let Some(connections) = connections else {
            return false;
        };
        if !connections.iter().any(|other| other.ptr_eq(connection)) {
            connections.push(connection.clone());
        }
        true
    })
}
