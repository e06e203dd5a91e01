//! The wall clock. No safety property depends on it (I15).

/// Returns milliseconds since the Unix epoch, or 0 if the clock is before it.
pub fn read_wall_clock_ms() -> u64 {
    let since_epoch = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
    since_epoch.as_millis() as u64
}
