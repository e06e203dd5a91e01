//! The clock that dates versions: the median of the voters' wall clocks, without backward steps.
//!
//! This module does no I/O.

use coravel_catalog_state::MAX_CLOCK_SKEW_MS;
use coravel_types::CatalogHostId;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

/// A wall clock, which continues on this host's monotonic clock.
#[derive(Clone, Copy, Debug)]
pub struct ClockReading {
    pub unix_ms: u64,
    pub read_at: Instant,
}

impl ClockReading {
    /// Returns the reading nearest to `own` that explains the reply `unix_ms` of another host, to a
    /// request from `sent_at`. Network delay so adds no error to clocks that agree.
    pub fn from_reply(unix_ms: u64, sent_at: Instant, own: Self) -> Self {
        let earliest = Self {
            unix_ms,
            read_at: sent_at,
        };
        let max_unix_ms = earliest.get_unix_ms(own.read_at).saturating_add(1);
        Self {
            unix_ms: own.unix_ms.clamp(unix_ms, max_unix_ms),
            read_at: own.read_at,
        }
    }

    fn get_elapsed_ms(self, now: Instant) -> u64 {
        now.saturating_duration_since(self.read_at).as_millis() as u64
    }

    fn get_unix_ms(self, now: Instant) -> u64 {
        self.unix_ms.saturating_add(self.get_elapsed_ms(now))
    }
}

pub struct DateClock {
    /// The last reading of each voter. That of an unreachable one stays in use.
    readings: BTreeMap<CatalogHostId, ClockReading>,
    median: ClockReading,
    /// False until a majority of the voters has a reading. Until then `median` is this host's clock.
    has_majority: bool,
    /// A date that was already in use. It continues at half speed until the median reaches it.
    floor: ClockReading,
}

impl DateClock {
    pub fn new(own: ClockReading) -> Self {
        Self {
            readings: BTreeMap::new(),
            median: own,
            has_majority: false,
            floor: ClockReading { unix_ms: 0, ..own },
        }
    }

    pub fn has_majority(&self) -> bool {
        self.has_majority
    }

    pub fn get_unix_ms(&self, now: Instant) -> u64 {
        let floor_ms = self.floor.unix_ms + self.floor.get_elapsed_ms(now) / 2;
        floor_ms.max(self.median.get_unix_ms(now))
    }

    /// Keeps the clock from preceding `unix_ms`, unless that leads the median by over a day.
    pub fn advance_to(&mut self, unix_ms: u64, now: Instant) {
        let lead_ms = unix_ms.saturating_sub(self.median.get_unix_ms(now));
        if self.get_unix_ms(now) < unix_ms && lead_ms <= MAX_CLOCK_SKEW_MS {
            self.floor = ClockReading {
                unix_ms,
                read_at: now,
            };
        }
    }

    /// The median is the latest time that a majority of `voters` has reached, so a minority cannot
    /// move it forward while other readings are missing.
    pub fn add_reading(
        &mut self,
        host: CatalogHostId,
        reading: ClockReading,
        voters: &BTreeSet<CatalogHostId>,
        now: Instant,
    ) {
        self.readings.insert(host, reading);
        self.readings.retain(|host, _| voters.contains(host));
        let mut readings = Vec::from_iter(self.readings.values().copied());
        readings.sort_by_key(|reading| std::cmp::Reverse(reading.get_unix_ms(now)));
        let Some(&median) = readings.get(voters.len() / 2) else {
            return;
        };
        let last_unix_ms = self.get_unix_ms(now);
        self.median = median;
        self.floor = ClockReading {
            unix_ms: 0,
            ..median
        };
        if std::mem::replace(&mut self.has_majority, true) {
            self.advance_to(last_unix_ms, now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::StdRng};
    use std::time::Duration;

    const START_UNIX_MS: u64 = 1_800_000_000_000;
    const HOUR_MS: i64 = 3_600_000;

    struct Voters {
        clock: DateClock,
        start: Instant,
        elapsed_ms: u64,
    }

    impl Voters {
        fn new(own_error_ms: i64) -> Self {
            let start = Instant::now();
            let clock = DateClock::new(ClockReading {
                unix_ms: START_UNIX_MS.strict_add_signed(own_error_ms),
                read_at: start,
            });
            let elapsed_ms = 0;
            Self {
                clock,
                start,
                elapsed_ms,
            }
        }

        fn get_now(&self) -> Instant {
            self.start + Duration::from_millis(self.elapsed_ms)
        }

        fn add_reading(&mut self, host: u32, error_ms: i64) {
            let reading = ClockReading {
                unix_ms: (START_UNIX_MS + self.elapsed_ms).strict_add_signed(error_ms),
                read_at: self.get_now(),
            };
            let voters = (0..5).map(CatalogHostId).collect();
            self.clock
                .add_reading(CatalogHostId(host), reading, &voters, self.get_now());
        }

        fn sample_all(&mut self, error_ms: i64) {
            (0..5).for_each(|host| self.add_reading(host, error_ms));
        }

        fn get_error_ms(&self) -> i64 {
            self.clock.get_unix_ms(self.get_now()) as i64 - (START_UNIX_MS + self.elapsed_ms) as i64
        }
    }

    #[test]
    fn two_wrong_clocks_have_no_effect_and_the_date_never_steps_back() {
        for (seed, wrong_count) in (0..50).flat_map(|seed| [(seed, 2), (seed, 5)]) {
            let (mut random, mut voters) = (StdRng::seed_from_u64(seed), Voters::new(HOUR_MS));
            voters.sample_all(0);
            let mut last_unix_ms = 0;
            for _ in 0..200 {
                voters.elapsed_ms += random.random_range(0..2000);
                let (host, error_ms) = (
                    random.random_range(0..5),
                    random.random_range(-HOUR_MS..HOUR_MS),
                );
                voters.add_reading(host, if host < wrong_count { error_ms } else { 0 });
                assert!(wrong_count > 2 || voters.get_error_ms() == 0, "seed={seed}");
                let unix_ms = voters.clock.get_unix_ms(voters.get_now());
                assert!(unix_ms >= last_unix_ms, "seed={seed}");
                last_unix_ms = unix_ms;
            }
        }
    }

    #[test]
    fn fast_minority_does_not_advance_the_date_while_readings_are_missing() {
        let mut voters = Voters::new(HOUR_MS);
        (0..2).for_each(|host| voters.add_reading(host, HOUR_MS));
        assert!(!voters.clock.has_majority());
        voters.add_reading(2, 0);
        assert!(voters.clock.has_majority());
        assert_eq!(voters.get_error_ms(), 0);
    }

    #[test]
    fn lead_shrinks_at_half_speed_unless_it_exceeds_a_day() {
        for (lead_ms, expected) in [
            (2 * HOUR_MS, [2 * HOUR_MS, HOUR_MS, 0, 0]),
            (25 * HOUR_MS, [0; 4]),
        ] {
            let mut voters = Voters::new(0);
            voters.sample_all(lead_ms);
            voters.sample_all(0);
            let errors_ms = [0, 2, 4, 6].map(|hour_count| {
                voters.elapsed_ms = hour_count * HOUR_MS as u64;
                voters.get_error_ms()
            });
            assert_eq!(errors_ms, expected);
        }
    }

    #[test]
    fn network_delay_is_no_clock_offset() {
        let sent_at = Instant::now();
        let own = ClockReading {
            unix_ms: 1100,
            read_at: sent_at + Duration::from_millis(100),
        };
        let convert_reply = |unix_ms| ClockReading::from_reply(unix_ms, sent_at, own).unix_ms;
        assert_eq!(
            [500, 1000, 1050, 1100, 1500].map(convert_reply),
            [601, 1100, 1100, 1100, 1500]
        );
    }
}
