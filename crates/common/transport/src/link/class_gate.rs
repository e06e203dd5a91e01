//! Orders the work classes at the outbound link.
//!
//! A class holds the gate while the link itself delays its bytes. A socket that is full because
//! of its peer or its path does not hold it, so an idle link is never reserved.

use coravel_types::WorkClass;
use parking_lot::Mutex;
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

const MIN_HOLD_DURATION: Duration = Duration::from_millis(2);
const MAX_HOLD_DURATION: Duration = Duration::from_millis(40);
/// The longest wait of one chunk. It is well below the timeouts of uploads and repair chains.
const MAX_DELAY: Duration = Duration::from_millis(200);
/// Each class may pass a hold with one byte for this many bytes of the classes before it.
const SHARE_DIVISORS: [(WorkClass, usize); 2] =
    [(WorkClass::Upload, 4), (WorkClass::PriorityRepair, 2)];
const MAX_ALLOWANCE: usize = 512 << 10;

#[derive(Default)]
pub(crate) struct ClassGate(Mutex<GateState>);

#[derive(Default)]
struct GateState {
    /// Indexed by class.
    hold_ends: [Option<Instant>; WorkClass::ALL.len()],
    /// Indexed by class: the bytes that it may send during a hold.
    allowances: [usize; WorkClass::ALL.len()],
}

/// Returns a duration that lasts until a connection's next blocked write, given the `interval`
/// since its previous one. After a longer interval than the maximum, a new transfer has started.
pub(crate) fn compute_hold_duration(interval: Duration) -> Duration {
    if interval > MAX_HOLD_DURATION {
        return 2 * MIN_HOLD_DURATION;
    }
    (2 * interval).clamp(MIN_HOLD_DURATION, MAX_HOLD_DURATION)
}

impl ClassGate {
    /// Delays the chunks of the classes after `class` until `end`.
    pub fn extend_hold(&self, class: WorkClass, end: Instant) {
        let hold = &mut self.0.lock().hold_ends[class as usize];
        *hold = Some(end).max(*hold);
    }

    /// Waits until a chunk of `size` bytes may be sent, or for `MAX_DELAY`.
    pub async fn wait_for_turn(&self, class: WorkClass, size: usize) {
        let mut now = Instant::now();
        let deadline = now + MAX_DELAY;
        while now < deadline {
            let Err(hold_end) = self.0.lock().try_pass(class, size, now) else {
                return;
            };
            sleep_until(hold_end.min(deadline)).await;
            now = Instant::now();
        }
    }
}

impl GateState {
    /// Fails with the end of the hold that delays the chunk.
    fn try_pass(&mut self, class: WorkClass, size: usize, now: Instant) -> Result<(), Instant> {
        let earlier_ends = self.hold_ends[..class as usize].iter().flatten();
        if let Some(&end) = earlier_ends.max().filter(|end| **end > now) {
            let allowance = &mut self.allowances[class as usize];
            *allowance = allowance.checked_sub(size).ok_or(end)?;
        }
        for (later_class, divisor) in SHARE_DIVISORS {
            if later_class > class {
                let allowance = &mut self.allowances[later_class as usize];
                *allowance = (*allowance + size / divisor).min(MAX_ALLOWANCE);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHUNK_SIZE: usize = 256 << 10;

    #[tokio::test(start_paused = true)]
    async fn class_waits_only_for_earlier_classes_and_up_to_the_maximum_delay() {
        for (holder, hold_ms, expected_ms) in [
            (WorkClass::Read, 10, [0, 10, 10, 10, 10]),
            (WorkClass::Read, 1000, [0, 200, 200, 200, 200]),
            (WorkClass::Upload, 50, [0, 0, 50, 50, 50]),
        ] {
            for (class, expected_ms) in WorkClass::ALL.into_iter().zip(expected_ms) {
                let (gate, start) = (ClassGate::default(), Instant::now());
                gate.extend_hold(holder, start + Duration::from_millis(hold_ms));
                gate.extend_hold(holder, start);
                gate.wait_for_turn(class, CHUNK_SIZE).await;
                let actual_ms = start.elapsed().as_millis();
                assert_eq!(actual_ms, expected_ms, "holder={holder:?} class={class:?}");
            }
        }
    }

    #[test]
    fn uploads_and_priority_repairs_keep_their_shares_of_a_link_that_reads_saturate() {
        let (mut state, now) = (GateState::default(), Instant::now());
        state.hold_ends[WorkClass::Read as usize] = Some(now + MAX_HOLD_DURATION);
        let mut chunk_counts = [0; WorkClass::ALL.len()];
        for class in WorkClass::ALL.repeat(80) {
            chunk_counts[class as usize] +=
                u32::from(state.try_pass(class, CHUNK_SIZE, now).is_ok());
        }
        assert_eq!(chunk_counts, [80, 20, 50, 0, 0]);
    }
}
