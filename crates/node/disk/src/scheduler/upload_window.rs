//! Limits the bytes of uploads at the device, because a read waits for all of them.
//!
//! The window follows the time that transfers wait in the device's queue. So a device that serves
//! many transfers in parallel gets many, however long each takes, and one that slows down or that
//! other programs use gets few.

use super::COST_UNIT_SIZE;
use std::time::Duration;

/// How much longer than on the idle device a transfer may take.
const MAX_QUEUE_TIME: Duration = Duration::from_millis(15);
const GROWTH_DIVISOR: u64 = 8;
/// With each transfer, the least time rises by this factor, so that an outlier is forgotten.
const MIN_TIME_DRIFT: f64 = 1.001;

pub(super) struct UploadWindow {
    /// In bytes. Its use rounds it up to a multiple of `COST_UNIT_SIZE`.
    size: u64,
    running_size: u64,
    /// The least device time that a large transfer has taken.
    min_seconds_per_byte: Option<f64>,
}

impl Default for UploadWindow {
    fn default() -> Self {
        Self {
            size: 4 * COST_UNIT_SIZE,
            running_size: 0,
            min_seconds_per_byte: None,
        }
    }
}

impl UploadWindow {
    /// Returns how many bytes of a transfer of `size` may start, if any. Only a transfer that runs
    /// alone is split, because interleaved parts would cost a spinning disk a seek each.
    pub fn get_permitted_size(&self, size: u64) -> Option<u64> {
        let window_size = self.size.next_multiple_of(COST_UNIT_SIZE);
        if self.running_size == 0 {
            return Some(size.min(window_size));
        }
        (self.running_size + size <= window_size).then_some(size)
    }

    /// Returns the running bytes with this transfer's, which `complete_transfer` takes.
    pub fn start_transfer(&mut self, size: u64) -> u64 {
        self.running_size += size;
        self.running_size
    }

    pub fn complete_transfer(&mut self, size: u64, concurrent_size: u64, device_time: Duration) {
        self.running_size -= size;
        if size >= COST_UNIT_SIZE && !device_time.is_zero() {
            let sample = device_time.as_secs_f64() / size as f64;
            let previous = self.min_seconds_per_byte.unwrap_or(sample);
            self.min_seconds_per_byte = Some(sample.min(previous * MIN_TIME_DRIFT));
        }
        let idle_seconds = self.min_seconds_per_byte.unwrap_or(0.0) * size as f64;
        let max_time = Duration::from_secs_f64(idle_seconds) + MAX_QUEUE_TIME;
        if device_time > max_time {
            let fitting_size = concurrent_size as f64 * max_time.div_duration_f64(device_time);
            self.size = self.size.min(fitting_size as u64).max(COST_UNIT_SIZE);
        } else if self.size < 2 * concurrent_size {
            // A window that is not used says nothing about a larger one.
            self.size += self.size / GROWTH_DIVISOR;
        }
    }
}
