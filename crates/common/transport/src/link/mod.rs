//! What the connections of an endpoint share: the process's own network link.

mod class_gate;
mod delay_window;
mod queue_monitor;
mod splice_budget;

pub(crate) use class_gate::{ClassGate, compute_hold_duration};
pub(crate) use delay_window::{DelayWindow, StartRate};
pub(crate) use queue_monitor::QueueMonitor;
pub(crate) use splice_budget::SpliceBudget;

use parking_lot::Mutex;

#[derive(Default)]
pub(crate) struct Link {
    pub outbound_gate: ClassGate,
    pub background_start_rate: Mutex<StartRate>,
    pub inbound_queue: Mutex<QueueMonitor>,
    pub splice_budget: SpliceBudget,
}
