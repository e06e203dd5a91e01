//! The options and statistics of a kernel TCP socket.

use coravel_runtime::simulator::RoundTrips;
use socket2::{SockRef, TcpKeepalive};
use std::os::fd::AsRawFd;
use std::sync::Once;
use std::{io, mem, time::Duration};

/// A path with a longer minimum round trip leaves its site.
pub(crate) const MAX_LOCAL_ROUND_TRIP: Duration = Duration::from_micros(500);
/// Unsent bytes in the kernel, which a newly sent small message cannot overtake.
const MAX_UNSENT_BYTES: u32 = 128 << 10;
/// The kernel detects a vanished host without waking the process, and keeps firewall state alive.
const TCP_KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(120))
    .with_interval(Duration::from_secs(20));

/// Sets the options of a socket before it connects or listens. Accepted sockets inherit them from
/// their listener. Call `select_congestion_control` on each established connection.
pub fn configure_socket(socket: SockRef<'_>) -> io::Result<()> {
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
    socket.set_tcp_keepalive(&TCP_KEEPALIVE)?;
    // A socket that has once used BBR keeps its pacing timers, so each starts with Reno. If the
    // system forbids that, its default is still correct.
    socket.set_tcp_congestion(b"reno").ok();
    Ok(())
}

/// Selects BBR for a path between sites, where random loss would slow Reno and CUBIC. Within a
/// site they recover at once, and BBR's pacing only costs CPU time (journal/transport.md).
pub fn select_congestion_control(socket: SockRef<'_>) {
    static WARNING: Once = Once::new();
    if read_round_trips(&socket).is_some_and(|times| times.min <= MAX_LOCAL_ROUND_TRIP) {
        return;
    }
    if let Err(error) = socket.set_tcp_congestion(b"bbr") {
        WARNING.call_once(|| {
            tracing::warn!(%error, "cannot select BBR, so packet loss will slow transfers: \
                load the kernel module tcp_bbr");
        });
        socket.set_tcp_congestion(b"cubic").ok();
    }
}

#[allow(unsafe_code)]
fn read_tcp_info(socket: &SockRef<'_>) -> Option<libc::tcp_info> {
    // SAFETY: `tcp_info` consists of integers.
    unsafe { read_option(socket, libc::SOL_TCP, libc::TCP_INFO) }.ok()
}

/// The bytes in a socket's receive buffer.
#[derive(Clone, Copy, Debug, Default)]
pub struct UnreadData {
    /// How long ago the kernel received the newest byte.
    pub age: Duration,
    /// Whether they fill enough of the buffer that its window may have blocked the sender.
    pub may_block_sender: bool,
}

/// Returns `None` if there is no unread byte. `socket` must be non-blocking.
#[allow(unsafe_code)]
pub fn inspect_unread_data(socket: SockRef<'_>) -> Option<UnreadData> {
    let peeked_size = socket.peek(&mut [mem::MaybeUninit::uninit()]).ok();
    peeked_size.filter(|&size| size > 0)?;
    let age_ms = read_tcp_info(&socket)?.tcpi_last_data_recv;
    // SAFETY: the value is an array of integers: SK_MEMINFO_RMEM_ALLOC and SK_MEMINFO_RCVBUF.
    let sizes = unsafe { read_option::<[u32; 2]>(&socket, libc::SOL_SOCKET, libc::SO_MEMINFO) };
    Some(UnreadData {
        age: Duration::from_millis(age_ms.into()),
        // Linux keeps the window open while half of the buffer is free.
        may_block_sender: !sizes.is_ok_and(|[used_size, capacity]| used_size < capacity / 3),
    })
}

/// Returns the receive window that the peer advertises, in bytes.
pub fn read_peer_window(socket: SockRef<'_>) -> Option<u32> {
    Some(read_tcp_info(&socket)?.tcpi_snd_wnd)
}

/// Returns `None` before the first sample.
pub(super) fn read_round_trips(socket: &SockRef<'_>) -> Option<RoundTrips> {
    let info = read_tcp_info(socket)?;
    (info.tcpi_rtt > 0).then(|| RoundTrips {
        min: Duration::from_micros(info.tcpi_min_rtt.min(info.tcpi_rtt).into()),
        deviation: Duration::from_micros(info.tcpi_rttvar.into()),
        smoothed: Duration::from_micros(info.tcpi_rtt.into()),
        max_segment_size: info.tcpi_snd_mss,
    })
}

/// Returns whether packets of the socket are in this host's queueing discipline or device.
#[allow(unsafe_code)]
pub(super) fn is_waiting_for_link(socket: &SockRef<'_>) -> bool {
    const INDEX: usize = libc::SK_MEMINFO_WMEM_ALLOC as usize;
    /// Acknowledgements count for a few bytes each.
    const MIN_DATA_SIZE: u32 = 1024;
    // SAFETY: the value is an array of integers.
    let sizes =
        unsafe { read_option::<[u32; INDEX + 1]>(socket, libc::SOL_SOCKET, libc::SO_MEMINFO) };
    sizes.is_ok_and(|sizes| sizes[INDEX] >= MIN_DATA_SIZE)
}

/// `rate` is in bytes per second.
pub(super) fn set_max_pacing_rate(socket: &SockRef<'_>, rate: Option<u64>) -> io::Result<()> {
    let rate = rate.and_then(|rate| u32::try_from(rate).ok());
    write_option(socket, libc::SO_MAX_PACING_RATE, rate.unwrap_or(u32::MAX))
}

/// Grows the receive buffer to hold `size` unread bytes, as a side effect of `SO_RCVLOWAT`.
/// `SO_RCVBUF` would stop at `net.core.rmem_max`, and turn the kernel's autotuning off.
pub fn grow_receive_buffer(socket: &SockRef<'_>, size: u32) -> io::Result<()> {
    set_wakeup_threshold(socket, size)?;
    set_wakeup_threshold(socket, 1)
}

/// Makes the kernel report the socket as readable only from `size` unread bytes, with a full buffer
/// or at its end. A non-blocking read still returns fewer. Lowering it reports what has arrived.
pub(super) fn set_wakeup_threshold(socket: &SockRef<'_>, size: u32) -> io::Result<()> {
    write_option(socket, libc::SO_RCVLOWAT, size)
}

/// # Safety
///
/// Every bit pattern must be a valid `T`.
#[allow(unsafe_code)]
unsafe fn read_option<T>(socket: &SockRef<'_>, level: i32, name: i32) -> io::Result<T> {
    let mut value = mem::MaybeUninit::<T>::zeroed();
    let mut size = size_of::<T>() as libc::socklen_t;
    // SAFETY: the kernel writes at most `size` bytes to `value`, which is initialized throughout.
    unsafe {
        match libc::getsockopt(
            socket.as_raw_fd(),
            level,
            name,
            value.as_mut_ptr().cast(),
            &raw mut size,
        ) {
            0 => Ok(value.assume_init()),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

#[allow(unsafe_code)]
fn write_option(socket: &SockRef<'_>, name: i32, value: u32) -> io::Result<()> {
    let (pointer, size) = (
        (&raw const value).cast(),
        size_of::<u32>() as libc::socklen_t,
    );
    // SAFETY: the kernel only reads the `size` bytes of `value`.
    match unsafe { libc::setsockopt(socket.as_raw_fd(), libc::SOL_SOCKET, name, pointer, size) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
