//! Counts the memory of received messages across connections.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// One connection's share of a total. Dropping it subtracts the share.
#[derive(Default)]
pub(super) struct BufferAccount {
    size: usize,
    total: Arc<AtomicUsize>,
}

impl BufferAccount {
    pub fn new(total: Arc<AtomicUsize>) -> Self {
        Self { size: 0, total }
    }

    pub fn get_total(&self) -> usize {
        self.total.load(Relaxed)
    }

    pub fn add_size(&mut self, size: usize) {
        self.size += size;
        self.total.fetch_add(size, Relaxed);
    }

    pub fn subtract_size(&mut self, size: usize) {
        if size > 0 {
            self.size -= size;
            self.total.fetch_sub(size, Relaxed);
        }
    }
}

impl Drop for BufferAccount {
    fn drop(&mut self) {
        self.subtract_size(self.size);
    }
}
