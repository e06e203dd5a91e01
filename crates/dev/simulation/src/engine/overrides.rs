//! Replaces C library functions for the simulation's thread. Other threads get the real ones.

#![allow(unsafe_code)]

use super::clock::HostClock;
use libc::{c_int, c_uint, c_void};
use rand::{RngCore, SeedableRng, rngs::SmallRng};
use std::cell::{Cell, RefCell};
use std::mem::ManuallyDrop;
use std::task::{Poll, Waker};
use std::time::Duration;
use tokio::runtime::LocalRuntime;

const START_UNIX_TIME: Duration = Duration::from_secs(1_800_000_000);
const START_MONOTONIC_TIME: Duration = Duration::from_hours(24);

// None has a destructor, because the overrides are also called while a thread exits.
thread_local! {
    /// `None` on every other thread.
    static ELAPSED_TIME: Cell<Option<Duration>> = const { Cell::new(None) };
    static CURRENT_CLOCK: Cell<HostClock> = const { Cell::new(HostClock::TRUE_TIME) };
    static ENTROPY: RefCell<Option<SmallRng>> = const { RefCell::new(None) };
    static IDLE_WAKER: ManuallyDrop<Cell<Option<Waker>>> = const { ManuallyDrop::new(Cell::new(None)) };
    static IDLE_TIMEOUT_MS: Cell<Option<c_int>> = const { Cell::new(None) };
}

pub fn enable_overrides(seed: u64) {
    ELAPSED_TIME.set(Some(Duration::ZERO));
    ENTROPY.set(Some(SmallRng::seed_from_u64(!seed)));
}

pub fn is_simulation_thread() -> bool {
    ELAPSED_TIME.get().is_some()
}

/// Returns the true simulated time since the start.
pub fn get_elapsed_time() -> Duration {
    ELAPSED_TIME.get().expect("enable_overrides was called")
}

pub fn set_elapsed_time(time: Duration) {
    assert!(time >= get_elapsed_time(), "time {time:?} is in the past");
    ELAPSED_TIME.set(Some(time));
}

pub fn get_true_unix_ms() -> i64 {
    (START_UNIX_TIME + get_elapsed_time()).as_millis() as i64
}

/// Outside `action` and outside every process, the clocks show the true time.
pub fn run_with_clock<T>(clock: HostClock, action: impl FnOnce() -> T) -> T {
    let previous_clock = CURRENT_CLOCK.replace(clock);
    let result = action();
    CURRENT_CLOCK.set(previous_clock);
    result
}

/// Runs the tasks of `runtime` until all wait. Returns the time until its next timer.
pub fn run_until_idle(runtime: &LocalRuntime) -> Option<Duration> {
    let timeout_ms = runtime.block_on(std::future::poll_fn(|context| {
        IDLE_WAKER.with(|waker| waker.set(Some(context.waker().clone())));
        IDLE_TIMEOUT_MS.take().map_or(Poll::Pending, Poll::Ready)
    }));
    u64::try_from(timeout_ms).ok().map(Duration::from_millis)
}

/// # Safety
///
/// `buffer` must be valid for writes of `size` bytes.
unsafe fn fill_random(buffer: *mut u8, size: usize) {
    if size == 0 {
        return;
    }
    // SAFETY: the caller guarantees the size, and the bytes are initialized before the borrow.
    let buffer = unsafe {
        buffer.write_bytes(0, size);
        std::slice::from_raw_parts_mut(buffer, size)
    };
    ENTROPY.with_borrow_mut(|entropy| match entropy {
        Some(entropy) => entropy.fill_bytes(buffer),
        // SAFETY: the system call writes at most `size` bytes to `buffer`.
        None => _ = unsafe { libc::syscall(libc::SYS_getrandom, buffer.as_mut_ptr(), size, 0) },
    });
}

/// Seeds `rand`, `HashMap`, `select!` and openraft.
#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(buffer: *mut c_void, size: usize, _flags: c_uint) -> isize {
    // SAFETY: the replaced function has the same contract.
    unsafe { fill_random(buffer.cast(), size) };
    size as isize
}

#[unsafe(no_mangle)]
unsafe extern "C" fn __wrap_aws_lc_0_48_0_CRYPTO_sysrand(buffer: *mut u8, size: usize) {
    // SAFETY: the replaced function has the same contract.
    unsafe { fill_random(buffer, size) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn __wrap_aws_lc_0_48_0_CRYPTO_rdrand_multiple8(
    buffer: *mut u8,
    size: usize,
) -> c_int {
    // SAFETY: the replaced function has the same contract.
    unsafe { fill_random(buffer, size) };
    1
}

/// Drives `Instant`, `SystemTime` and tokio's timers.
#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: libc::clockid_t, output: *mut libc::timespec) -> c_int {
    let Some(elapsed_time) = ELAPSED_TIME.get() else {
        // SAFETY: the system call has the contract of the replaced function.
        return unsafe { libc::syscall(libc::SYS_clock_gettime, clock, output) } as c_int;
    };
    let (start_time, error_ns) = match clock {
        libc::CLOCK_REALTIME | libc::CLOCK_REALTIME_COARSE => {
            (START_UNIX_TIME, CURRENT_CLOCK.get().get_wall_error_ns())
        }
        _ => (
            START_MONOTONIC_TIME,
            CURRENT_CLOCK.get().get_monotonic_error_ns(),
        ),
    };
    let true_ns = (start_time + elapsed_time).as_nanos() as u64;
    let time = Duration::from_nanos(true_ns.saturating_add_signed(error_ns));
    let (tv_sec, tv_nsec) = (time.as_secs() as i64, time.subsec_nanos().into());
    // SAFETY: callers of `clock_gettime` pass a valid `output`.
    unsafe { output.write(libc::timespec { tv_sec, tv_nsec }) };
    0
}

/// A tokio runtime calls this with a nonzero timeout when it has no runnable task.
#[unsafe(no_mangle)]
unsafe extern "C" fn epoll_wait(
    epoll: c_int,
    events: *mut libc::epoll_event,
    max_count: c_int,
    timeout_ms: c_int,
) -> c_int {
    if !is_simulation_thread() {
        // SAFETY: without a signal mask, it has the contract of the replaced function.
        return unsafe {
            libc::epoll_pwait(epoll, events, max_count, timeout_ms, std::ptr::null())
        };
    }
    if timeout_ms != 0 {
        IDLE_TIMEOUT_MS.set(Some(timeout_ms));
        let waker = IDLE_WAKER.with(|waker| waker.take());
        waker.expect("only run_until_idle runs a runtime").wake();
    }
    0
}
