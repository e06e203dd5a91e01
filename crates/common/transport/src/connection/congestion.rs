//! Connects a connection's socket to the link's class gate, delay window and queue monitor.

use super::Connection;
use crate::link::{DelayWindow, Link, compute_hold_duration};
use crate::socket::{MAX_LOCAL_ROUND_TRIP, Socket};
use coravel_runtime::CpuClass;
use coravel_runtime::simulator::RoundTrips;
use coravel_types::WorkClass;
use std::mem;
use std::sync::atomic::Ordering::Relaxed;
use tokio::time::Instant;

const ETHERNET_SEGMENT_SIZE: u32 = 1448;

pub(super) enum SendPolicy {
    /// Holds the class gate while the link delays the connection.
    Foreground {
        /// The class of the latest chunk.
        class: WorkClass,
        blocked_at: Instant,
    },
    Background {
        window: DelayWindow,
        max_rate: Option<u64>,
    },
    /// A background connection within a site. It crosses no uplink, and its round trip would show
    /// a busy receiver rather than a queue (journal/transport.md).
    LocalBackground,
}

impl SendPolicy {
    /// Also selects the socket's congestion control.
    pub fn new(class: CpuClass, socket: &Socket, link: &Link, now: Instant) -> Self {
        if class != CpuClass::Background {
            socket.select_congestion_control();
            let (class, blocked_at) = (WorkClass::Read, now);
            return Self::Foreground { class, blocked_at };
        }
        let round_trips = socket.read_round_trips().unwrap_or_default();
        if !can_reno_recover(round_trips) {
            socket.select_congestion_control();
        }
        if round_trips.min <= MAX_LOCAL_ROUND_TRIP {
            return Self::LocalBackground;
        }
        let window = DelayWindow::new(round_trips.min, &link.background_paths.lock(), now);
        let max_rate = window.compute_max_rate(round_trips);
        socket.set_max_pacing_rate(max_rate);
        Self::Background { window, max_rate }
    }

    pub fn record_chunk(&mut self, chunk_class: WorkClass) {
        if let Self::Foreground { class, .. } = self {
            *class = chunk_class;
        }
    }

    /// `is_blocked` says whether the socket refused more than `size` bytes.
    pub fn record_write(&mut self, socket: &Socket, link: &Link, size: usize, is_blocked: bool) {
        let sent_size = link.sent_size.fetch_add(size as u64, Relaxed);
        match self {
            Self::Foreground { class, blocked_at } => {
                if is_blocked && size > 0 && socket.is_waiting_for_link() {
                    let now = Instant::now();
                    let duration = compute_hold_duration(now - mem::replace(blocked_at, now));
                    link.outbound_gate.extend_hold(*class, now + duration);
                }
            }
            Self::LocalBackground => {}
            Self::Background { window, max_rate } => {
                let now = Instant::now();
                if window.record_write(size, now)
                    && let Some(round_trips) = socket.read_round_trips()
                {
                    let mut paths = link.background_paths.lock();
                    window.update_size(round_trips, &mut paths, now);
                    let common_delay = paths.get_common_delay();
                    drop(paths);
                    link.saturation
                        .lock()
                        .record_sample(common_delay, sent_size, now);
                    let rate = window.compute_max_rate(round_trips);
                    if mem::replace(max_rate, rate) != rate {
                        tracing::debug!(?rate, ?round_trips, "changed a pacing rate");
                        socket.set_max_pacing_rate(rate);
                    }
                }
            }
        }
    }
}

/// Returns whether loss slows Reno no more than within a site. Its rate is proportional to the
/// segment size over the round trip. BBR would be a second delay window, which jitter closes
/// (journal/uneven-machines.md).
fn can_reno_recover(round_trips: RoundTrips) -> bool {
    round_trips.min * ETHERNET_SEGMENT_SIZE <= MAX_LOCAL_ROUND_TRIP * round_trips.max_segment_size
}

impl Connection {
    /// Passes the round trip of an answered probe to the queue monitor.
    pub(super) fn report_probe(&self, now: Instant) {
        let round_trip = self.state.lock().take_probe_round_trip();
        if let Some(round_trip) = round_trip
            && let Some(round_trips) = self.socket.read_round_trips()
        {
            let delay = round_trip.saturating_sub(round_trips.min);
            self.link.inbound_queue.lock().record_delay(delay, now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    #[test]
    fn larger_segments_keep_reno_on_longer_paths() {
        for (max_segment_size, round_trip_ms, expected) in
            [(1448, 1, false), (8948, 3, true), (8948, 4, false)]
        {
            let round_trips = RoundTrips {
                min: Duration::from_millis(round_trip_ms),
                max_segment_size,
                ..RoundTrips::default()
            };
            assert_eq!(can_reno_recover(round_trips), expected, "{round_trips:?}");
        }
    }
}
