//! Formats Unix times in RFC 3339. A time after the year 9999 is clamped, because it has no such form.

use std::time::{Duration, UNIX_EPOCH};

/// The last second of the year 9999.
const MAX_UNIX_SECONDS: u64 = 253_402_300_799;

pub fn format_unix_seconds(unix_seconds: u64) -> String {
    let time = UNIX_EPOCH + Duration::from_secs(unix_seconds.min(MAX_UNIX_SECONDS));
    humantime::format_rfc3339_seconds(time).to_string()
}

#[test]
fn time_after_the_year_9999_is_clamped() {
    assert_eq!(format_unix_seconds(1), "1970-01-01T00:00:01Z");
    assert_eq!(format_unix_seconds(u64::MAX), "9999-12-31T23:59:59Z");
}
