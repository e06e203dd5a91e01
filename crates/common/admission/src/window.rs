//! Gives each transfer memory in proportion to its speed.

use crate::{MemoryPool, Overloaded, Reservation, Tenant};
use std::time::Duration;
use tokio::time::Instant;

/// A transfer may buffer what it moves in this time.
const BUFFERED_DURATION: Duration = Duration::from_millis(500);
/// One part in this many of the memory is for borrowing.
const BORROWED_DIVISOR: usize = 3;
/// Windows grow beyond their minimum until their tenant holds this multiple of the free memory, so
/// fast transfers leave room for the minimum of new ones.
const MAX_GROWTH_RATIO: usize = 1;

/// The memory of all transfers.
#[derive(Clone)]
pub struct TransferMemory {
    /// Each transfer's minimum, and what its speed justifies. A lone tenant gets four fifths, and
    /// grows its windows up to half.
    pub required: MemoryPool,
    /// Buffers that a transfer can do without, such as read-ahead before its speed is known.
    /// A lone tenant gets half.
    pub borrowed: MemoryPool,
}

/// The memory of one transfer. Dropping it releases the memory.
pub struct BufferWindow {
    min_size: usize,
    required: Reservation,
    borrowed: Reservation,
    /// Borrowed bytes that the transfer cancelled. They stay charged until it has moved as many, so
    /// that a tenant with many slow clients stops fetching bytes that it will discard.
    cancelled: Reservation,
    /// The last grant, less the progress since: what the transfer may still hold.
    outstanding_size: usize,
    /// Transferred bytes, decayed exponentially over `BUFFERED_DURATION`.
    recent_size: f64,
    updated_at: Instant,
}

impl TransferMemory {
    /// `external_size` bytes of the part for borrowing are set aside for optional buffers that have
    /// a limit of their own.
    pub fn new(capacity: usize, external_size: usize) -> Self {
        let borrowed_capacity = capacity / BORROWED_DIVISOR;
        Self {
            required: MemoryPool::new(capacity - borrowed_capacity, 4),
            borrowed: MemoryPool::new(borrowed_capacity.saturating_sub(external_size), 1),
        }
    }

    /// The window always has `min_size`, so a transfer never waits for memory once it has started.
    pub fn open_window(
        &self,
        tenant: &Tenant,
        min_size: usize,
        now: Instant,
    ) -> Result<BufferWindow, Overloaded> {
        Ok(BufferWindow {
            min_size,
            required: self.required.try_reserve(tenant, min_size)?,
            borrowed: self.borrowed.create_empty_reservation(tenant),
            cancelled: self.borrowed.create_empty_reservation(tenant),
            outstanding_size: 0,
            recent_size: 0.0,
            updated_at: now,
        })
    }
}

impl BufferWindow {
    pub fn record_progress(&mut self, byte_count: usize, now: Instant) {
        let age = (now - self.updated_at).div_duration_f64(BUFFERED_DURATION);
        self.recent_size = self.recent_size * (-age).exp() + byte_count as f64;
        self.outstanding_size = self.outstanding_size.saturating_sub(byte_count);
        self.updated_at = now;
        let cancelled_size = self.cancelled.get_size().saturating_sub(byte_count);
        self.cancelled.resize(cancelled_size, cancelled_size);
    }

    /// Returns how much of `expected_size` the transfer may buffer. An earlier grant stays charged
    /// until progress has consumed it. An `expected_size` of 0 cancels it.
    pub fn resize(&mut self, expected_size: usize, may_borrow: bool, now: Instant) -> usize {
        self.record_progress(0, now);
        if expected_size == 0 {
            let size = self.cancelled.get_size() + self.borrowed.get_size();
            self.cancelled.resize(size, size);
        }
        let justified_size = expected_size.min(self.min_size + self.recent_size as usize);
        let required_size =
            self.required
                .resize_within_ratio(self.min_size, justified_size, MAX_GROWTH_RATIO);
        let held_size = self.outstanding_size.min(expected_size);
        let max_size = if may_borrow { expected_size } else { 0 };
        let borrowed_size = self.borrowed.resize(
            held_size.saturating_sub(required_size),
            max_size.saturating_sub(required_size),
        );
        self.outstanding_size = expected_size.min(required_size + borrowed_size);
        self.outstanding_size
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::build_tenant;

    const MIB: usize = 1 << 20;

    /// Returns the last grant of a transfer that moves `rate` MiB a second for 40 s.
    fn run_transfer(window: &mut BufferWindow, rate: u32, start: Instant) -> usize {
        let mut granted_size = 0;
        for index in 1..=40 * rate {
            let now = start + Duration::from_secs(1) * index / rate;
            window.record_progress(MIB, now);
            granted_size = window.resize(32 * MIB, false, now);
        }
        granted_size
    }

    #[test]
    fn window_follows_the_speed() {
        let (memory, start) = (TransferMemory::new(300 * MIB, 0), Instant::now());
        for (rate, expected_mib) in [(1, 2), (20, 11), (200, 32)] {
            let mut window = memory.open_window(&build_tenant(0), MIB, start).unwrap();
            assert_eq!(window.resize(32 * MIB, true, start), 32 * MIB);
            assert_eq!(run_transfer(&mut window, rate, start) / MIB, expected_mib);
            assert_eq!(memory.required.get_total_usage() / MIB, expected_mib);
            assert_eq!(memory.borrowed.get_total_usage(), 0);
        }
    }

    #[test]
    fn fast_transfer_leaves_room_for_new_ones_of_its_tenant() {
        let (memory, start) = (TransferMemory::new(60 * MIB, 0), Instant::now());
        let open_window = || memory.open_window(&build_tenant(0), MIB, start).ok();
        let mut fast = open_window().unwrap();
        assert_eq!(run_transfer(&mut fast, 200, start), 20 * MIB);
        assert_eq!(Vec::from_iter(std::iter::from_fn(open_window)).len(), 12);
    }

    #[test]
    fn cancelled_read_ahead_is_charged_until_the_transfer_has_moved_as_much() {
        let (memory, now) = (TransferMemory::new(300 * MIB, 0), Instant::now());
        let mut window = memory.open_window(&build_tenant(0), MIB, now).unwrap();
        window.resize(17 * MIB, true, now);
        window.resize(0, false, now);
        assert_eq!(window.resize(17 * MIB, false, now), MIB);
        window.record_progress(6 * MIB, now);
        assert_eq!(memory.borrowed.get_total_usage(), 10 * MIB);
    }

    #[test]
    fn stalled_transfers_keep_their_charge_and_leave_memory_to_other_tenants() {
        let (memory, now) = (TransferMemory::new(600 * MIB, 0), Instant::now());
        let open_window = |index| {
            let mut window = memory.open_window(&build_tenant(index), MIB, now).ok()?;
            window.resize(32 * MIB, true, now);
            Some((window.resize(32 * MIB, false, now) / MIB, window))
        };
        let stalled = Vec::from_iter(std::iter::from_fn(|| open_window(0)));
        let sizes = Vec::from_iter(stalled.iter().map(|(size, _)| *size));
        assert_eq!((sizes.len(), &sizes[..5]), (320, &[32, 32, 32, 8, 1][..]));
        assert_eq!(open_window(1).unwrap().0, 32);
    }
}
