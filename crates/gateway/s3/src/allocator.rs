//! Settings of the system allocator for the gateway process.

/// Keeps freed read buffers in the heap. hyper allocates a buffer for nearly every read of a body,
/// and by default glibc returns it to the kernel, so the next read faults its pages in again
/// (journal/gateway.md).
#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[allow(unsafe_code)]
pub(crate) fn retain_freed_buffers() {
    const MMAP_THRESHOLD_BYTES: libc::c_int = 4 << 20;
    const TRIM_THRESHOLD_BYTES: libc::c_int = 64 << 20;
    // SAFETY: `mallopt` takes no pointers and locks the allocator. These parameters only select
    // when memory is mapped and unmapped, which glibc itself changes while threads are running.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, MMAP_THRESHOLD_BYTES);
        libc::mallopt(libc::M_TRIM_THRESHOLD, TRIM_THRESHOLD_BYTES);
    }
}

#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
pub(crate) fn retain_freed_buffers() {}
