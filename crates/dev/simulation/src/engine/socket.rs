//! The world as the product's code sees it.

use super::link::Direction;
use super::network::PipeId;
use super::overrides::get_elapsed_time;
use super::world::{HostId, with_world};
use bytes::{Buf, Bytes};
use coravel_runtime::simulator::{
    BoxFuture, IncomingSockets, RoundTrips, SimulatedSocket, Simulator,
};
use std::io::{self, ErrorKind, IoSlice};
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::task::{Context, Poll};
use std::time::Duration;
use tokio::sync::mpsc;

/// The addresses only identify hosts. No real socket is opened.
const FIRST_ADDRESS: u32 = Ipv4Addr::new(127, 1, 0, 0).to_bits();
const SYN_RETRANSMISSION_DELAY: Duration = Duration::from_secs(1);

pub fn get_address(host: HostId) -> SocketAddr {
    (Ipv4Addr::from_bits(FIRST_ADDRESS + host as u32), 7000).into()
}

fn parse_address(address: &str) -> Option<HostId> {
    let bits = address.parse::<SocketAddrV4>().ok()?.ip().to_bits();
    let host = bits.checked_sub(FIRST_ADDRESS)? as usize;
    with_world(|world| host < world.hosts.len()).then_some(host)
}

pub struct WorldSimulator;

impl Simulator for WorldSimulator {
    fn connect_socket(&self, address: &str) -> BoxFuture<io::Result<Box<dyn SimulatedSocket>>> {
        let server = parse_address(address);
        Box::pin(async move { connect_host(server.ok_or(ErrorKind::HostUnreachable)?).await })
    }

    fn bind_listener(&self, _address: SocketAddr) -> io::Result<IncomingSockets> {
        let (sender, receiver) = mpsc::unbounded_channel();
        with_world(|world| world.hosts[world.current_host].listener = Some(sender));
        Ok(receiver)
    }

    fn wait_for_disk(&self, size: u64) -> BoxFuture<()> {
        with_world(|world| {
            let end_time = world.queue_disk_request(size);
            world.sleep_until(end_time)
        })
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<()> {
        with_world(|world| world.sleep_until(get_elapsed_time() + duration))
    }
}

async fn connect_host(server: HostId) -> io::Result<Box<dyn SimulatedSocket>> {
    let client = with_world(|world| world.current_host);
    let round_trip = with_world(|world| world.get_round_trip(client, server));
    WorldSimulator.sleep(round_trip).await;
    while !with_world(|world| {
        world.is_path_open(client, server) && world.is_path_open(server, client)
    }) {
        WorldSimulator.sleep(SYN_RETRANSMISSION_DELAY).await;
    }
    let listener = with_world(|world| world.hosts[server].listener.clone());
    let listener = listener.filter(|listener| !listener.is_closed());
    let listener = listener.ok_or(ErrorKind::ConnectionRefused)?;
    let pipe = with_world(|world| world.open_connection(client, server));
    let accepted = listener.send((Box::new(Socket(pipe ^ 1)), get_address(client)));
    assert!(accepted.is_ok(), "the listener of host {server} is open");
    with_world(|world| world.wake_host(server));
    Ok(Box::new(Socket(pipe)))
}

/// Holds the pipe that it writes to.
struct Socket(PipeId);

impl SimulatedSocket for Socket {
    fn read_bytes(&self, buffer: &mut [u8]) -> io::Result<usize> {
        with_world(|world| {
            let is_closed = world.network.pipes[self.0].is_closed;
            let pipe = &mut world.network.pipes[self.0 ^ 1];
            let size = buffer.len().min(pipe.unread_size);
            if size == 0 && !pipe.has_delivered_end && !is_closed {
                return Err(ErrorKind::WouldBlock.into());
            }
            let mut output = &mut buffer[..size];
            while let Some(burst) = pipe.unread.front_mut().filter(|_| !output.is_empty()) {
                let (head, tail) = output.split_at_mut(output.len().min(burst.len()));
                burst.copy_to_slice(head);
                output = tail;
                pipe.unread.pop_front_if(|burst| burst.is_empty());
            }
            pipe.unread_size -= size;
            world.resume_pipe(self.0 ^ 1, Direction::Egress);
            world.charge_cpu(size);
            Ok(size)
        })
    }

    fn write_slices(&self, slices: &[IoSlice]) -> io::Result<usize> {
        with_world(|world| {
            let has_peer_closed = world.network.pipes[self.0 ^ 1].has_delivered_end;
            let pipe = &world.network.pipes[self.0];
            if pipe.is_closed || has_peer_closed || world.hosts[pipe.sender].is_crashing {
                return Err(ErrorKind::BrokenPipe.into());
            }
            let free_size = pipe.get_free_size();
            if free_size == 0 {
                return Err(ErrorKind::WouldBlock.into());
            }
            let total_size: usize = slices.iter().map(|slice| slice.len()).sum();
            let mut bytes = Vec::with_capacity(total_size.min(free_size));
            for slice in slices {
                bytes.extend_from_slice(&slice[..slice.len().min(free_size - bytes.len())]);
            }
            let size = bytes.len();
            if size > 0 {
                world.send_chunk(self.0, bytes.into());
            }
            world.charge_cpu(size);
            Ok(size)
        })
    }

    fn poll_readable(&self, context: &mut Context) -> Poll<()> {
        with_world(|world| {
            let is_closed = world.network.pipes[self.0].is_closed;
            let pipe = &mut world.network.pipes[self.0 ^ 1];
            if pipe.unread_size > 0 || pipe.has_delivered_end || is_closed {
                return Poll::Ready(());
            }
            pipe.read_waker = Some(context.waker().clone());
            Poll::Pending
        })
    }

    fn poll_writable(&self, context: &mut Context) -> Poll<()> {
        with_world(|world| {
            let pipe = &mut world.network.pipes[self.0];
            if pipe.is_writable() || pipe.is_closed {
                return Poll::Ready(());
            }
            pipe.write_waker = Some(context.waker().clone());
            Poll::Pending
        })
    }

    fn has_unread_input(&self) -> bool {
        with_world(|world| world.network.pipes[self.0 ^ 1].unread_size > 0)
    }

    fn read_round_trips(&self) -> RoundTrips {
        with_world(|world| world.network.pipes[self.0].round_trips)
    }

    fn is_waiting_for_link(&self) -> bool {
        with_world(|world| world.network.pipes[self.0].is_waiting_for_link())
    }

    fn set_max_pacing_rate(&self, rate: Option<u64>) {
        with_world(|world| world.network.pipes[self.0].max_pacing_rate = rate);
    }

    fn shut_down(&self) {
        with_world(|world| {
            if !std::mem::replace(&mut world.network.pipes[self.0].is_closed, true) {
                world.send_chunk(self.0, Bytes::new());
                world.wake_reader(self.0 ^ 1);
            }
        });
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.shut_down();
        let _wakers = with_world(|world| {
            let input = &mut world.network.pipes[self.0 ^ 1];
            (input.unread, input.unread_size) = Default::default();
            let read_waker = input.read_waker.take();
            world.resume_pipe(self.0 ^ 1, Direction::Egress);
            (read_waker, world.network.pipes[self.0].write_waker.take())
        });
    }
}
