//! How the kernel schedules the threads of each class of work (journal/cpu-classes.md).
//!
//! The order applies among the threads of one CPU cgroup or autogroup, so the packaged units share
//! `coravel.slice` and the processes of `dev up` share a session.

use crate::Priority;
use coravel_types::WorkClass;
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
    /// Uploads and priority repairs. Yields to reads, but keeps a minimum share.
    Upload,
    /// Yields to reads and uploads, but keeps a minimum share.
    Background,
}

impl CpuClass {
    pub const ALL: [Self; 3] = [Self::Read, Self::Upload, Self::Background];

    /// Lowers the calling thread to this class. An unprivileged thread cannot rise again, and the
    /// threads that it starts inherit its class.
    pub fn lower_current_thread(self) {
        let result = match self {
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
            WorkClass::Upload | WorkClass::PriorityRepair => Self::Upload,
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
#[allow(unsafe_code)]
fn set_scheduling_policy(nice_increment: i32) -> io::Result<()> {
    const CALLING_THREAD: libc::c_long = 0;
    const NO_FLAGS: libc::c_long = 0;
    let process_nice = rustix::process::getpriority_process(Some(rustix::process::getpid()))?;
    let thread_nice = rustix::process::getpriority_process(None)?;
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_BATCH as u32,
        sched_flags: 0,
        sched_nice: (process_nice + nice_increment).clamp(thread_nice, MAX_NICE_VALUE),
        sched_priority: 0,
        sched_runtime: BATCH_TIME_SLICE.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the call only reads `attributes`, which outlives it and states its own size.
    let result = unsafe {
        libc::syscall(
            libc::SYS_sched_setattr,
            CALLING_THREAD,
            &raw const attributes,
            NO_FLAGS,
        )
    };
    if result != 0 {
        return Err(io::Error::last_os_error());
    }
    Ok(())
}
