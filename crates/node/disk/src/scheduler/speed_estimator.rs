//! Tells a device that seeks, or has a low limit on its requests, from a fast one.

use super::COST_UNIT_SIZE;
use crate::backend::Transfer;
use std::time::Duration;

/// Per unit of cost. A spinning disk needs longer both to seek and to transfer a whole unit.
const MIN_SLOW_TIME: Duration = Duration::from_millis(3);
const SLOW_SCORE: u8 = 4;
const MAX_SCORE: u8 = 16;

#[derive(Default)]
pub(super) struct SpeedEstimator {
    /// Rises with each slow transfer, and falls with each fast one.
    score: u8,
    /// The inode and the offset at which the last transfer ended.
    last_end: (u64, u64),
}

impl SpeedEstimator {
    pub fn record_transfer(&mut self, transfer: Transfer, device_time: Duration) {
        let end = (transfer.inode, transfer.offset + transfer.size);
        let previous_end = std::mem::replace(&mut self.last_end, end);
        let is_sequential = previous_end == (transfer.inode, transfer.offset);
        let cost = transfer.size.div_ceil(COST_UNIT_SIZE);
        if device_time > MIN_SLOW_TIME.mul_f64(cost as f64) {
            self.score = MAX_SCORE.min(self.score + 1);
        } else if !is_sequential || transfer.size >= COST_UNIT_SIZE {
            // A short sequential transfer is fast on a spinning disk too.
            self.score = self.score.saturating_sub(1);
        }
    }

    pub fn is_slow(&self) -> bool {
        self.score >= SLOW_SCORE
    }
}

#[test]
fn only_seeks_and_long_transfers_show_that_a_device_is_fast() {
    let mut estimator = SpeedEstimator::default();
    let mut record_transfers = |stride: u64, size, time_us| {
        for index in 0..20 {
            let (inode, offset) = (1, index * stride);
            let transfer = Transfer {
                inode,
                offset,
                size,
            };
            estimator.record_transfer(transfer, Duration::from_micros(time_us));
        }
        estimator.is_slow()
    };
    assert!(!record_transfers(4096, 4096, 20));
    assert!(record_transfers(1 << 30, 4096, 8000));
    assert!(record_transfers(4096, 4096, 20));
    assert!(!record_transfers(1 << 30, 4096, 100));
    assert!(record_transfers(COST_UNIT_SIZE, COST_UNIT_SIZE, 4700));
    assert!(!record_transfers(COST_UNIT_SIZE, COST_UNIT_SIZE, 2600));
}
