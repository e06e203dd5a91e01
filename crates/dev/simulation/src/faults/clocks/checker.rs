//! Compares dates, and the ends of retentions and lifecycle ages, with the true time.
//!
//! A date may be wrong only by an error of most catalog hosts. A period may end early only by an
//! error that those share with a gateway.

use std::ops::RangeInclusive;

/// Covers the round trip of a clock's reading over a slowed link.
const TOLERANCE_MS: i64 = 1000;

/// The true start and end of a request, in Unix milliseconds.
pub type Interval = RangeInclusive<i64>;

/// How far a clock may be behind the true time, and how far ahead of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ErrorBounds {
    pub lag_ms: i64,
    pub lead_ms: i64,
}

impl ErrorBounds {
    pub fn from_error(error_ms: i64) -> Self {
        Self {
            lag_ms: (-error_ms).max(0),
            lead_ms: error_ms.max(0),
        }
    }

    pub fn merge_bounds(self, other: Self) -> Self {
        Self {
            lag_ms: self.lag_ms.max(other.lag_ms),
            lead_ms: self.lead_ms.max(other.lead_ms),
        }
    }

    pub fn add_bounds(self, other: Self) -> Self {
        Self {
            lag_ms: self.lag_ms + other.lag_ms,
            lead_ms: self.lead_ms + other.lead_ms,
        }
    }
}

/// Lasts until the start of the next one.
#[derive(Clone, Copy, Debug)]
pub struct ErrorPeriod {
    pub start_unix_ms: i64,
    pub catalog: ErrorBounds,
    pub gateways: ErrorBounds,
}

#[derive(Clone, Debug)]
pub enum Observation {
    /// The first version of a key has the date `unix_ms`.
    Date { write: Interval, unix_ms: i64 },
    /// `removal` has deleted a version that `write` retained until `until_unix_ms`.
    RetentionEnd {
        write: Interval,
        until_unix_ms: i64,
        removal: Interval,
    },
    /// `removal` has expired a version whose age of `age_ms` started with `write`.
    Expiry {
        write: Interval,
        age_ms: i64,
        removal: Interval,
    },
    /// A write was acknowledged that was sent over `FENCE_TOLERANCE` after another one had arrived.
    Overwrite { is_undone: bool },
}

#[derive(Default)]
pub struct ClockChecker {
    /// In the order of their starts.
    pub periods: Vec<ErrorPeriod>,
    /// How much slews have added to the catalog's time.
    pub slew_lead_ms: i64,
}

impl ClockChecker {
    /// Returns the greatest errors of the catalog and of a gateway.
    fn find_bounds(&self, interval: &Interval) -> [ErrorBounds; 2] {
        let count_started = |unix_ms: i64| {
            self.periods
                .partition_point(|period| period.start_unix_ms <= unix_ms)
        };
        let periods =
            &self.periods[count_started(*interval.start()) - 1..count_started(*interval.end())];
        periods
            .iter()
            .fold(Default::default(), |[catalog, gateways], period| {
                [
                    catalog.merge_bounds(period.catalog),
                    gateways.merge_bounds(period.gateways),
                ]
            })
    }

    fn find_shared_bounds(&self, interval: &Interval) -> ErrorBounds {
        let [catalog, gateways] = self.find_bounds(interval);
        ErrorBounds {
            lag_ms: catalog.lag_ms.min(gateways.lag_ms),
            lead_ms: catalog.lead_ms.min(gateways.lead_ms),
        }
    }

    /// Returns a description of the promise that `observation` breaks.
    pub fn find_violation(&self, observation: &Observation) -> Option<String> {
        let check_error = |subject: &str, error_ms: i64, max_error_ms: i64| {
            (error_ms > max_error_ms + TOLERANCE_MS).then(|| {
                format!("{subject} by {error_ms} ms, of which wrong clocks permit {max_error_ms}")
            })
        };
        match observation {
            Observation::Date { write, unix_ms } => {
                let [ErrorBounds { lag_ms, lead_ms }, _] = self.find_bounds(write);
                check_error("a version is backdated", write.start() - unix_ms, lag_ms).or_else(
                    || check_error("a version is postdated", unix_ms - write.end(), lead_ms),
                )
            }
            Observation::RetentionEnd {
                write,
                until_unix_ms,
                removal,
            } => {
                // Both its duration and its date must have passed.
                let duration_error_ms = self.find_shared_bounds(write).lead_ms + self.slew_lead_ms;
                let max_error_ms = duration_error_ms.min(self.find_shared_bounds(removal).lead_ms);
                let error_ms = until_unix_ms - removal.end();
                check_error("a retention ended early", error_ms, max_error_ms)
            }
            Observation::Expiry {
                write,
                age_ms,
                removal,
            } => {
                let max_error_ms = self.find_shared_bounds(write).lag_ms
                    + self.find_shared_bounds(removal).lead_ms;
                let error_ms = write.start() + age_ms - removal.end();
                check_error("a version expired early", error_ms, max_error_ms)
            }
            Observation::Overwrite { is_undone } => {
                is_undone.then(|| "a stalled write undid a later one".to_owned())
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP_MS: i64 = 60_000;

    /// The clocks are wrong from 10 s to 20 s.
    fn build_checker(catalog_error_ms: i64, gateway_error_ms: i64) -> ClockChecker {
        let periods =
            [(0, 0), (10_000, 1), (20_000, 0)].map(|(start_unix_ms, factor)| ErrorPeriod {
                start_unix_ms,
                catalog: ErrorBounds::from_error(factor * catalog_error_ms),
                gateways: ErrorBounds::from_error(factor * gateway_error_ms),
            });
        ClockChecker {
            periods: periods.into(),
            slew_lead_ms: 0,
        }
    }

    #[test]
    fn only_the_catalog_error_during_a_write_may_misdate_it() {
        for (errors_ms, write_ms, is_valid) in [
            ((STEP_MS, 0), 15_000, true),
            ((STEP_MS, 0), 5000, false),
            ((STEP_MS, 0), 25_000, false),
            ((-STEP_MS, 0), 15_000, false),
            ((0, STEP_MS), 15_000, false),
        ] {
            let observation = Observation::Date {
                write: write_ms..=write_ms,
                unix_ms: write_ms + STEP_MS,
            };
            let violation = build_checker(errors_ms.0, errors_ms.1).find_violation(&observation);
            assert_eq!(violation.is_none(), is_valid, "{errors_ms:?} {write_ms}");
        }
    }

    #[test]
    fn only_a_shared_error_may_end_a_period_early() {
        for (errors_ms, write_ms, removal_ms, expected) in [
            ((STEP_MS, STEP_MS), 11_000, 12_000, [true, true]),
            ((STEP_MS, STEP_MS), 5000, 12_000, [false, true]),
            ((STEP_MS, STEP_MS), 11_000, 21_000, [false, false]),
            ((-STEP_MS, -STEP_MS), 11_000, 21_000, [false, true]),
            ((STEP_MS, 0), 11_000, 12_000, [false, false]),
            ((0, STEP_MS), 11_000, 12_000, [false, false]),
            ((-STEP_MS, 0), 11_000, 21_000, [false, false]),
            ((0, 0), 11_000, 41_000, [true, true]),
        ] {
            let (write, removal) = (write_ms..=write_ms, removal_ms..=removal_ms);
            let observations = [
                Observation::RetentionEnd {
                    write: write.clone(),
                    until_unix_ms: write_ms + 30_000,
                    removal: removal.clone(),
                },
                Observation::Expiry {
                    write,
                    age_ms: 30_000,
                    removal,
                },
            ];
            let checker = build_checker(errors_ms.0, errors_ms.1);
            let actual = observations.map(|item| checker.find_violation(&item).is_none());
            assert_eq!(actual, expected, "{errors_ms:?} {write_ms} {removal_ms}");
        }
    }
}
