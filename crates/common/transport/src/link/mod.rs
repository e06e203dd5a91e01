//! What the connections of an endpoint share: the process's own network link.

mod background_paths;
mod class_gate;
mod delay_window;
mod queue_monitor;
mod splice_budget;

pub(crate) use background_paths::BackgroundPaths;
pub(crate) use class_gate::{ClassGate, compute_hold_duration};
pub(crate) use delay_window::DelayWindow;
pub(crate) use queue_monitor::QueueMonitor;
pub(crate) use splice_budget::SpliceBudget;

use parking_lot::Mutex;

#[derive(Default)]
pub(crate) struct Link {
    pub outbound_gate: ClassGate,
    pub background_paths: Mutex<BackgroundPaths>,
    pub inbound_queue: Mutex<QueueMonitor>,
    pub splice_budget: SpliceBudget,
}
