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
