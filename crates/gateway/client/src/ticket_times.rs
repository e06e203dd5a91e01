//! Measures how far the catalog's time has outrun this gateway's monotonic clock.
//!
//! A fence subtracts an age on the gateway's clock from a time on the leader's. While NTP slews
//! either, a long stall would otherwise raise the fence above later writes (I11).

use coravel_protocol::ticket::{FENCE_TOLERANCE, TicketTime};
use std::collections::VecDeque;
use std::time::Duration;
use tokio::time::Instant;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_SAMPLE_COUNT: usize = 256;
/// Two monotonic clocks differ in speed by at most one part in this many.
const DRIFT_DIVISOR: u32 = 10;

/// Recent tickets, oldest first, each with the instant of its receipt. The leader may have
/// read its time much earlier, which only adds to the measured drift.
#[derive(Default)]
pub(crate) struct TicketTimes(VecDeque<(Instant, TicketTime)>);

impl TicketTimes {
    /// Records a ticket that was received at `now`, and returns `arrived_at` less the drift since.
    pub fn record_ticket(
        &mut self,
        time: TicketTime,
        arrived_at: Option<Instant>,
        now: Instant,
    ) -> Option<Instant> {
        let arrival = arrived_at.map(|start| start - self.measure_drift(start, time, now));
        self.add_sample(now, time);
        arrival
    }

    fn add_sample(&mut self, received_at: Instant, time: TicketTime) {
        let is_due = |&(last, _): &(Instant, _)| received_at >= last + SAMPLE_INTERVAL;
        if self.0.back().is_none_or(is_due) {
            if self.0.len() == MAX_SAMPLE_COUNT {
                self.0.pop_front();
            }
            self.0.push_back((received_at, time));
        }
    }

    /// Returns what to add to the age of a request, whose ticket of `time` has been received by
    /// `now`. It is zero if the clocks have run at one speed since a ticket before `arrived_at`.
    fn measure_drift(&self, arrived_at: Instant, time: TicketTime, now: Instant) -> Duration {
        // A request that is not delayed keeps its ticket as its fence.
        let max_drift = (now - arrived_at).saturating_sub(FENCE_TOLERANCE) / DRIFT_DIVISOR;
        let sample = self.0.iter().rfind(|sample| sample.0 <= arrived_at);
        sample.map_or(max_drift, |&(received_at, earlier_time)| {
            let catalog_elapsed = Duration::from_micros(time.0.saturating_sub(earlier_time.0));
            max_drift.min(catalog_elapsed.saturating_sub(now - received_at))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn drift_is_the_lead_of_the_catalog_during_a_stall() {
        let start = Instant::now();
        let at_second = |second| start + Duration::from_secs(second);
        for (rate_percent, expected_ms) in [(92, 0), (100, 0), (108, 1600), (200, 1980)] {
            let get_time = |second| TicketTime::from_unix_ms(second * 10 * rate_percent);
            let mut times = TicketTimes::default();
            for second in [0, 10] {
                times.record_ticket(get_time(second), None, at_second(second));
            }
            // Another stalled request, which arrived earlier, receives its ticket first.
            times.record_ticket(get_time(30), Some(at_second(9)), at_second(30));
            let arrival = times.record_ticket(get_time(30), Some(at_second(10)), at_second(30));
            let drift = at_second(10) - arrival.unwrap();
            assert_eq!(drift.as_millis(), expected_ms, "{rate_percent}");
        }
    }

    #[test]
    fn drift_is_the_maximum_without_an_earlier_ticket() {
        let (start, times) = (Instant::now(), TicketTimes::default());
        for (age_ms, expected_ms) in [(200, 0), (20_200, 2000)] {
            let now = start + Duration::from_millis(age_ms);
            let drift = times.measure_drift(start, TicketTime(0), now);
            assert_eq!(drift.as_millis(), expected_ms);
        }
    }
}
