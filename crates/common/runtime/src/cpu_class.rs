//! How the kernel schedules the threads of each class of work (journal/cpu-classes.md).
//!
//! The order applies among the threads of one CPU cgroup or autogroup, so the packaged units share
//! `coravel.slice` and the processes of `dev up` share a session.

use crate::Priority;
use coravel_types::WorkClass;
use rustix::thread::{Pid, gettid};
use std::io;
use std::time::Duration;

/// An upload thread then gets a tenth of a CPU that it shares with one read thread.
const UPLOAD_NICE_INCREMENT: i32 = 10;
/// A background thread then gets a thirtieth. With the weight of `SCHED_IDLE`, twelve times less, it
/// would hold its locks and delay its process's exit for many seconds.
const BACKGROUND_NICE_INCREMENT: i32 = 15;
const MAX_NICE_VALUE: i32 = 19;
/// Since Linux 6.12, a thread that wakes preempts one that has a longer time slice.
const BATCH_TIME_SLICE: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CpuClass {
    /// Reads and all control traffic.
    Read,
    /// Yields to reads, but keeps a minimum share.
    Upload,
    /// Yields to reads and uploads, but keeps a minimum share.
    Background,
}

impl CpuClass {
    pub const ALL: [Self; 3] = [Self::Read, Self::Upload, Self::Background];

    /// Lowers the calling thread to this class. An unprivileged thread cannot rise again, and the
    /// threads that it starts inherit its class. An inherited `SCHED_IDLE` ends here, because no
    /// watchdog knows the new thread.
    pub fn lower_current_thread(self) {
        let result = match self {
            Self::Read if has_idle_policy() => set_idle_policy(gettid(), false),
            Self::Read => return,
            Self::Upload => set_scheduling_policy(UPLOAD_NICE_INCREMENT),
            Self::Background => set_scheduling_policy(BACKGROUND_NICE_INCREMENT),
        };
        if let Err(error) = result {
            tracing::warn!(class = ?self, %error, "cannot lower a thread's CPU priority");
        }
    }
}

impl From<WorkClass> for CpuClass {
    fn from(class: WorkClass) -> Self {
        match class {
            WorkClass::Read => Self::Read,
            WorkClass::Upload => Self::Upload,
            WorkClass::Repair | WorkClass::Maintenance => Self::Background,
        }
    }
}

impl From<Priority> for CpuClass {
    fn from(priority: Priority) -> Self {
        match priority {
            Priority::Foreground => Self::Read,
            Priority::Background => Self::Background,
        }
    }
}

/// `nice_increment` is relative to the main thread, so a second call changes nothing.
fn set_scheduling_policy(nice_increment: i32) -> io::Result<()> {
    let process_nice = rustix::process::getpriority_process(Some(rustix::process::getpid()))?;
    let thread_nice = rustix::process::getpriority_process(None)?;
    let nice = (process_nice + nice_increment).clamp(thread_nice, MAX_NICE_VALUE);
    set_attributes(gettid(), libc::SCHED_BATCH, nice)
}

/// Switches a background thread of this process between `SCHED_IDLE` and its normal policy.
pub(crate) fn set_idle_policy(thread_id: Pid, is_idle: bool) -> io::Result<()> {
    let policy = if is_idle {
        libc::SCHED_IDLE
    } else {
        libc::SCHED_BATCH
    };
    let nice = rustix::process::getpriority_process(Some(thread_id))?;
    set_attributes(thread_id, policy, nice)
}

/// Returns whether `RLIMIT_NICE` or a capability lets the calling thread return from `SCHED_IDLE`.
/// If not, it stays there.
pub(crate) fn can_leave_idle_policy() -> bool {
    [true, false]
        .into_iter()
        .all(|is_idle| set_idle_policy(gettid(), is_idle).is_ok())
}

#[allow(unsafe_code)]
fn has_idle_policy() -> bool {
    // SAFETY: the call takes no pointer.
    unsafe { libc::sched_getscheduler(0) == libc::SCHED_IDLE }
}

#[allow(unsafe_code)]
fn set_attributes(thread_id: Pid, policy: i32, nice: i32) -> io::Result<()> {
    const NO_FLAGS: libc::c_long = 0;
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: policy as u32,
        sched_flags: 0,
        sched_nice: nice,
        sched_priority: 0,
        sched_runtime: BATCH_TIME_SLICE.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the call only reads `attributes`, which outlives it and states its own size.
    let result = unsafe {
        libc::syscall(
            libc::SYS_sched_setattr,
            libc::c_long::from(thread_id.as_raw_pid()),
            &raw const attributes,
            NO_FLAGS,
        )
    };
    if result != 0 {
        return Err(io::Error::last_os_error());
    }
    Ok(())
}
