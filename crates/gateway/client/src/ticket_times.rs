//! Measures how far the catalog's time has outrun this gateway's monotonic clock.
//!
//! A fence subtracts an age on the gateway's clock from a time on the leader's. While NTP slews
//! either, a long stall would otherwise raise the fence above later writes (I11).

use coravel_protocol::ticket::{CLOCK_DRIFT_DIVISOR, FENCE_TOLERANCE, SendTime, TicketTime};
use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;
use tokio::time::Instant;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_SAMPLE_COUNT: usize = 256;

/// Recent tickets, oldest first, each with the instants of its request and its receipt. The leader
/// has read its time between them, so each bound uses the instant that widens it.
#[derive(Default)]
pub(crate) struct TicketTimes(VecDeque<(Range<Instant>, TicketTime)>);

impl TicketTimes {
    /// Records a ticket that was received at the end of `round_trip`, and returns `arrived_at` less the drift since.
    pub fn record_ticket(
        &mut self,
        time: TicketTime,
        arrived_at: Option<Instant>,
        round_trip: Range<Instant>,
    ) -> Option<Instant> {
        let now = round_trip.end;
        let arrival = arrived_at.map(|start| start - self.measure_drift(start, time, now));
        self.add_sample(round_trip, time);
        arrival
    }

    /// Describes `sent_at` for a ticket that is requested at `now` or later.
    pub fn build_send_time(&self, sent_at: Instant, now: Instant) -> SendTime {
        let sample = self.0.iter().rfind(|sample| sample.0.start <= sent_at);
        SendTime {
            age_us: (now - sent_at).as_micros() as u64,
            estimate: sample.map(|(round_trip, time)| {
                TicketTime(
                    time.0
                        .saturating_add((sent_at - round_trip.start).as_micros() as u64),
                )
            }),
        }
    }

    fn add_sample(&mut self, round_trip: Range<Instant>, time: TicketTime) {
        let is_due = |(last, _): &(Range<Instant>, _)| round_trip.end >= last.end + SAMPLE_INTERVAL;
        if self.0.back().is_none_or(is_due) {
            if self.0.len() == MAX_SAMPLE_COUNT {
                self.0.pop_front();
            }
            self.0.push_back((round_trip, time));
        }
    }

    /// Returns what to add to the age of a request, whose ticket of `time` has been received by
    /// `now`. It is zero if the clocks have run at one speed since a ticket before `arrived_at`.
    fn measure_drift(&self, arrived_at: Instant, time: TicketTime, now: Instant) -> Duration {
        // A request that is not delayed keeps its ticket as its fence.
        let max_drift = (now - arrived_at).saturating_sub(FENCE_TOLERANCE) / CLOCK_DRIFT_DIVISOR;
        let sample = self.0.iter().rfind(|sample| sample.0.end <= arrived_at);
        sample.map_or(max_drift, |(round_trip, earlier_time)| {
            let catalog_elapsed = Duration::from_micros(time.0.saturating_sub(earlier_time.0));
            max_drift.min(catalog_elapsed.saturating_sub(now - round_trip.end))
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
                times.record_ticket(get_time(second), None, at_second(second)..at_second(second));
            }
            let round_trip = at_second(29)..at_second(30);
            // Another stalled request, which arrived earlier, receives its ticket first.
            times.record_ticket(get_time(30), Some(at_second(9)), round_trip.clone());
            let arrival = times.record_ticket(get_time(30), Some(at_second(10)), round_trip);
            let drift = at_second(10) - arrival.unwrap();
            assert_eq!(drift.as_millis(), expected_ms, "{rate_percent}");
            let send_time = times.build_send_time(at_second(12), at_second(30));
            assert!(
                send_time.compute_upper_bound(get_time(30)) >= get_time(12),
                "{rate_percent}"
            );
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
