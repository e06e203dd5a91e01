//! The CPU priority of the replicas and gateways of a large cluster (journal/node-storms.md).
//!
//! The kernel divides the CPUs among runnable threads. When a thousand nodes wake at once, the leader
//! that answers all of them gets a thousandth per thread, and its followers replace it.

use crate::description::ClusterSettings;
use coravel_admin::Role;
use rustix::process::{getpriority_process, setpriority_process};
use std::thread;

/// Smaller clusters keep one order of CPU classes across all roles.
const MIN_NODES_PER_OPERATOR: u16 = 32;
/// Gives each thread 28 times the weight of a node's.
const NICE_DECREMENT: i32 = 15;

/// Runs `spawn_child` on a thread whose priority the process of `role` is to inherit. Without
/// `CAP_SYS_NICE` or a sufficient `RLIMIT_NICE`, that is the caller's.
pub(crate) fn run_with_role_priority<T: Send>(
    settings: &ClusterSettings,
    role: Role,
    spawn_child: impl FnOnce() -> T + Send,
) -> T {
    if role == Role::Node || settings.nodes_per_operator < MIN_NODES_PER_OPERATOR {
        return spawn_child();
    }
    let spawn_with_priority = || {
        let nice = getpriority_process(None);
        let _ = nice.and_then(|nice| setpriority_process(None, nice - NICE_DECREMENT));
        spawn_child()
    };
    thread::scope(|scope| scope.spawn(spawn_with_priority).join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
