//! The clock that dates versions. It runs on the monotonic clock, and only a majority of the catalog
//! hosts' wall clocks corrects it (journal/catalog-time.md).
//!
//! A missing reading can have any value, and a reply can have been read at any time of its round
//! trip. So the hosts' median is known only as a range. This module does no I/O.

#[cfg(test)]
mod model;

use coravel_catalog_state::MAX_CLOCK_SKEW_MS;
use std::time::Instant;

/// A range of the median starts the clock if it is at most this wide. It exceeds a poll's timeout.
const MAX_AGREED_RANGE_MS: u64 = 1000;
/// `DateClock::describe_problem` reports no smaller difference.
const MIN_REPORTED_OFFSET_MS: u64 = 60_000;

fn measure_elapsed_ms(start: Instant, now: Instant) -> u64 {
    now.saturating_duration_since(start).as_millis() as u64
}

/// A date that continues on this host's monotonic clock.
#[derive(Clone, Copy, Debug)]
struct Anchor {
    unix_ms: u64,
    set_at: Instant,
}

impl Anchor {
    fn new(unix_ms: u64, set_at: Instant) -> Self {
        Self { unix_ms, set_at }
    }

    fn get_unix_ms(self, now: Instant) -> u64 {
        let elapsed_ms = measure_elapsed_ms(self.set_at, now);
        self.unix_ms.saturating_add(elapsed_ms)
    }

    fn get_half_speed_unix_ms(self, now: Instant) -> u64 {
        let elapsed_ms = measure_elapsed_ms(self.set_at, now);
        self.unix_ms.saturating_add(elapsed_ms / 2)
    }
}

/// A host's wall clock, which showed `unix_ms` between `sent_at` and `received_at`.
#[derive(Clone, Copy, Debug)]
pub struct ClockReading {
    pub unix_ms: u64,
    pub sent_at: Instant,
    pub received_at: Instant,
}

impl ClockReading {
    fn get_range(self, now: Instant) -> DateRange {
        // `unix_ms` and the elapsed time are both rounded down.
        let latest = Anchor::new(self.unix_ms.saturating_add(2), self.sent_at);
        DateRange {
            earliest_ms: Anchor::new(self.unix_ms, self.received_at).get_unix_ms(now),
            latest_ms: latest.get_unix_ms(now),
        }
    }
}

#[derive(Clone, Copy, Debug)]
struct DateRange {
    earliest_ms: u64,
    latest_ms: u64,
}

impl DateRange {
    fn clamp_date(self, unix_ms: u64) -> u64 {
        unix_ms.clamp(self.earliest_ms, self.latest_ms)
    }

    fn get_width_ms(self) -> u64 {
        self.latest_ms - self.earliest_ms
    }
}

#[derive(Default)]
pub struct DateClock {
    /// The replies of the last round.
    readings: Vec<ClockReading>,
    /// The hosts that the last round asked.
    host_count: usize,
    /// `None` until a majority agrees, a leader sends its date, or a gateway selects a reading.
    estimate: Option<Anchor>,
    /// A date that may have been issued. It continues at half speed until `estimate` reaches it.
    floor: Option<Anchor>,
}

impl DateClock {
    pub fn get_unix_ms(&self, now: Instant) -> Option<u64> {
        let floor_ms = self.floor.map(|floor| floor.get_half_speed_unix_ms(now));
        floor_ms.max(Some(self.estimate_real_time(now)?))
    }

    /// Unlike `get_unix_ms`, this steps back with a majority.
    pub fn estimate_real_time(&self, now: Instant) -> Option<u64> {
        Some(self.estimate?.get_unix_ms(now))
    }

    pub fn has_majority(&self) -> bool {
        self.readings.len() > self.host_count / 2
    }

    /// Replaces the readings with those of a round that asked `host_count` hosts. `own_unix_ms` is
    /// this host's wall clock, so that synchronized hosts start without the error of a round trip.
    pub fn set_readings(
        &mut self,
        readings: Vec<ClockReading>,
        host_count: usize,
        own_unix_ms: u64,
        now: Instant,
    ) {
        let last_unix_ms = self.get_unix_ms(now);
        (self.readings, self.host_count) = (readings, host_count);
        if self.estimate.is_none()
            && let Some(median) = self.find_median(now)
            && median.get_width_ms() <= MAX_AGREED_RANGE_MS
        {
            let is_plausible = median.clamp_date(own_unix_ms) == own_unix_ms;
            let unix_ms = if is_plausible {
                own_unix_ms
            } else {
                median.earliest_ms
            };
            self.estimate = Some(Anchor::new(unix_ms, now));
        }
        self.apply_median(now);
        self.raise_floor(last_unix_ms.unwrap_or(0), now);
    }

    /// Keeps the clock from preceding the issued date `unix_ms`, unless a majority is over a day
    /// behind that.
    pub fn raise_floor(&mut self, unix_ms: u64, now: Instant) {
        let floor_ms = self.floor.map(|floor| floor.get_half_speed_unix_ms(now));
        if floor_ms.max(self.get_unix_ms(now)) < Some(unix_ms) && !self.is_far_ahead(unix_ms, now) {
            self.floor = Some(Anchor::new(unix_ms, now));
        }
    }

    /// Continues from the leader's date, so that this replica's dates follow it after an election.
    pub fn follow_leader(&mut self, unix_ms: u64, now: Instant) {
        if self.estimate_real_time(now) < Some(unix_ms) {
            self.estimate = Some(Anchor::new(unix_ms, now));
            self.apply_median(now);
        }
        self.raise_floor(unix_ms, now);
    }

    /// Starts a clock on which no majority agrees, at the reading that is nearest to the clock of
    /// another party. It stays stopped if that is over a day from `reference_unix_ms`.
    pub fn select_reading(&mut self, reference_unix_ms: u64, now: Instant) {
        if self.estimate.is_some() {
            return;
        }
        let ranges = self.readings.iter().map(|reading| reading.get_range(now));
        self.estimate = ranges
            .map(|range| range.clamp_date(reference_unix_ms))
            .min_by_key(|unix_ms| unix_ms.abs_diff(reference_unix_ms))
            .filter(|unix_ms| unix_ms.abs_diff(reference_unix_ms) <= MAX_CLOCK_SKEW_MS)
            .map(|unix_ms| Anchor::new(unix_ms, now));
        self.apply_median(now);
    }

    /// Returns why dates may differ from the real time.
    pub fn describe_problem(&self, now: Instant) -> Option<String> {
        let median = self.find_median(now)?;
        if median.get_width_ms() >= MIN_REPORTED_OFFSET_MS {
            return Some(format!(
                "{} of {} catalog hosts answer, and their clocks differ by {} s, so no majority \
                 confirms the dates of new versions: correct the clocks",
                self.readings.len(),
                self.host_count,
                median.get_width_ms() / 1000
            ));
        }
        let lead_ms = self.get_unix_ms(now)?.saturating_sub(median.latest_ms);
        (lead_ms >= MIN_REPORTED_OFFSET_MS).then(|| {
            format!(
                "new versions are dated {} s ahead, because the catalog hosts' clocks have stepped \
                 back; the dates catch up in {} s",
                lead_ms / 1000,
                lead_ms / 500
            )
        })
    }

    /// A majority has reached the start of the range, and a majority has not passed its end.
    fn find_median(&self, now: Instant) -> Option<DateRange> {
        let ranges = self.readings.iter().map(|reading| reading.get_range(now));
        let (mut starts, mut ends): (Vec<_>, Vec<_>) = ranges
            .map(|range| (range.earliest_ms, range.latest_ms))
            .unzip();
        starts.sort_unstable();
        ends.sort_unstable();
        Some(DateRange {
            earliest_ms: *starts.iter().nth_back(self.host_count / 2)?,
            latest_ms: *ends.get(self.host_count / 2)?,
        })
    }

    fn is_far_ahead(&self, unix_ms: u64, now: Instant) -> bool {
        self.find_median(now)
            .is_some_and(|median| unix_ms.saturating_sub(median.latest_ms) > MAX_CLOCK_SKEW_MS)
    }

    /// Moves `estimate` into the median's range, and discards a floor that is over a day ahead of it.
    fn apply_median(&mut self, now: Instant) {
        if let (Some(median), Some(estimate)) = (self.find_median(now), &mut self.estimate) {
            let unix_ms = median.clamp_date(estimate.get_unix_ms(now));
            // Each new anchor loses a fraction of a millisecond.
            if unix_ms != estimate.get_unix_ms(now) {
                *estimate = Anchor::new(unix_ms, now);
            }
        }
        self.floor = self
            .floor
            .filter(|floor| !self.is_far_ahead(floor.get_half_speed_unix_ms(now), now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    const START_UNIX_MS: u64 = 1_800_000_000_000;
    const HOUR_MS: i64 = 3_600_000;
    const DAY_MS: i64 = 24 * HOUR_MS;

    /// One of five hosts. Its own reading is the first of each round.
    struct Host {
        clock: DateClock,
        start: Instant,
        elapsed_ms: u64,
    }

    impl Host {
        fn new() -> Self {
            Self {
                clock: DateClock::default(),
                start: Instant::now(),
                elapsed_ms: 0,
            }
        }

        fn get_now(&self) -> Instant {
            self.start + Duration::from_millis(self.elapsed_ms)
        }

        fn build_date(&self, error_ms: i64) -> u64 {
            (START_UNIX_MS + self.elapsed_ms).strict_add_signed(error_ms)
        }

        fn build_reading(&self, error_ms: i64) -> ClockReading {
            ClockReading {
                unix_ms: self.build_date(error_ms),
                sent_at: self.get_now(),
                received_at: self.get_now(),
            }
        }

        fn sample_clocks(&mut self, errors_ms: &[i64]) {
            let readings = errors_ms.iter().map(|&error| self.build_reading(error));
            let (readings, own_unix_ms) = (readings.collect(), self.build_date(errors_ms[0]));
            self.clock
                .set_readings(readings, 5, own_unix_ms, self.get_now());
        }

        fn select_reading(&mut self, error_ms: i64) {
            self.clock
                .select_reading(self.build_date(error_ms), self.get_now());
        }

        fn get_error_ms(&self) -> Option<i64> {
            let unix_ms = self.clock.get_unix_ms(self.get_now())?;
            unix_ms.checked_signed_diff(self.build_date(0))
        }

        fn describe_problem(&self) -> String {
            let problem = self.clock.describe_problem(self.get_now());
            problem.unwrap_or_default()
        }
    }

    #[test]
    fn clock_starts_only_when_no_missing_reading_can_move_the_median() {
        for error_ms in [-40 * DAY_MS, -HOUR_MS, HOUR_MS] {
            for (errors_ms, expected) in [
                (&[error_ms][..], None),
                (&[error_ms, error_ms], None),
                (&[error_ms, 0, 0], None),
                (&[error_ms, error_ms, 0, 0], None),
                (&[0, 0, 0], Some(0)),
                (&[error_ms, 0, 0, 0], Some(0)),
                (&[error_ms, error_ms, 0, 0, 0], Some(0)),
            ] {
                let mut host = Host::new();
                host.sample_clocks(errors_ms);
                assert_eq!(host.get_error_ms(), expected, "{errors_ms:?}");
            }
        }
    }

    #[test]
    fn running_clock_continues_without_a_majority() {
        let mut host = Host::new();
        host.sample_clocks(&[0; 5]);
        for errors_ms in [&[-40 * DAY_MS, -40 * DAY_MS, 0][..], &[HOUR_MS; 2]] {
            host.elapsed_ms += 60_000;
            host.sample_clocks(errors_ms);
            assert_eq!(host.get_error_ms(), Some(0));
        }
    }

    #[test]
    fn gateway_selects_a_reading_and_adds_no_error_of_its_own() {
        let mut host = Host::new();
        host.sample_clocks(&[-HOUR_MS, -HOUR_MS, 0, 0]);
        assert!(host.describe_problem().starts_with("4 of 5 catalog hosts"));
        host.select_reading(2 * DAY_MS);
        assert_eq!(host.get_error_ms(), None);
        for gateway_error_ms in [-HOUR_MS / 4, -HOUR_MS] {
            host.select_reading(gateway_error_ms);
            assert_eq!(host.get_error_ms(), Some(0));
        }
    }

    #[test]
    fn lead_shrinks_at_half_speed_unless_it_exceeds_a_day() {
        for (lead_ms, expected) in [
            (2 * HOUR_MS, [2 * HOUR_MS, HOUR_MS, 0, 0]),
            (25 * HOUR_MS, [0; 4]),
        ] {
            let mut host = Host::new();
            host.sample_clocks(&[lead_ms; 5]);
            host.sample_clocks(&[0; 5]);
            for (hour_count, expected) in [0, 2, 4, 6].into_iter().zip(expected) {
                host.elapsed_ms = hour_count * HOUR_MS as u64;
                assert!((expected..=expected + 2).contains(&host.get_error_ms().unwrap()));
                let real_unix_ms = host.clock.estimate_real_time(host.get_now()).unwrap();
                assert!(real_unix_ms.abs_diff(host.build_date(0)) <= 2);
                assert_eq!(host.describe_problem().contains("ahead"), expected > 0);
            }
        }
    }

    #[test]
    fn late_reply_adds_no_offset_beside_two_fast_clocks() {
        let mut host = Host::new();
        for _ in 0..2 {
            let sent_at = host.get_now();
            host.elapsed_ms += 420;
            let mut readings = [0, 0, 0, 20_000, 20_000].map(|error| host.build_reading(error));
            readings[0].sent_at = sent_at;
            let own_unix_ms = host.build_date(20_000);
            host.clock
                .set_readings(readings.into(), 5, own_unix_ms, host.get_now());
            assert_eq!(host.get_error_ms(), Some(0));
        }
    }
}
