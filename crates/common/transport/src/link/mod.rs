//! What the connections of an endpoint share: the process's own network link.

mod background_paths;
mod class_gate;
mod delay_window;
mod queue_monitor;
mod saturation;
mod splice_budget;

pub(crate) use background_paths::BackgroundPaths;
pub(crate) use class_gate::{ClassGate, compute_hold_duration};
pub(crate) use delay_window::DelayWindow;
pub(crate) use queue_monitor::QueueMonitor;
pub(crate) use saturation::SaturationMonitor;
pub(crate) use splice_budget::SpliceBudget;

use parking_lot::Mutex;
use std::sync::atomic::AtomicU64;

#[derive(Default)]
pub(crate) struct Link {
    pub outbound_gate: ClassGate,
    pub background_paths: Mutex<BackgroundPaths>,
    /// The bytes that all connections have written.
    pub sent_size: AtomicU64,
    pub saturation: Mutex<SaturationMonitor>,
    pub inbound_queue: Mutex<QueueMonitor>,
    pub splice_budget: SpliceBudget,
}
