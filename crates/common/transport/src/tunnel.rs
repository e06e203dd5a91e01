//! Carries a connection inside a stream to a relay, for a dialer without a route to its peer.
//!
//! TLS runs from end to end, so the peer authenticates, limits and revokes the dialer as on any
//! other connection, and the relay can neither read nor change a message.

use crate::Stream;
use crate::admission::get_descriptor_limit;
use crate::connection::Payload;
use crate::socket::{Socket, connect_socket, create_socket_pair, register_socket};
use coravel_runtime::simulator::BoxFuture;
use std::future::pending;
use std::{io, sync::Arc};

/// The largest message on a tunnel's stream. A relay holds one for each direction.
const MAX_FORWARDED_SIZE: usize = 16 << 10;
const MAX_TUNNEL_COUNT: usize = 2048;

/// Opens a stream that the relay passes to `TunnelTarget::forward_stream`.
pub type TunnelOpener = Arc<dyn Fn() -> BoxFuture<io::Result<Stream>> + Send + Sync>;

/// Returns the limit on a relay's tunnels, each of which takes a file descriptor.
pub fn get_max_tunnel_count() -> usize {
    MAX_TUNNEL_COUNT.min(get_descriptor_limit() / 16)
}

/// A relay's socket to the peer of a tunnel.
pub struct TunnelTarget(Socket);

impl TunnelTarget {
    /// Retries while `address` does not answer, so the caller must set a timeout.
    pub async fn connect_address(address: &str) -> io::Result<Self> {
        connect_socket(address).await.map(Self)
    }

    /// Returns when the dialer or the peer has ended the connection.
    pub async fn forward_stream(self, stream: &mut Stream) {
        forward_bytes(stream, self.0).await;
    }
}

/// Returns the dialer's socket of the tunnel on `stream`.
pub(crate) fn create_tunnel_socket(stream: Stream) -> Socket {
    let [socket, forwarded_socket] = create_socket_pair();
    tokio::spawn(async move { forward_bytes(&stream, forwarded_socket).await });
    socket
}

/// After a failed write, the opposite direction still delivers what the closed end has sent.
async fn forward_bytes(stream: &Stream, socket: Socket) {
    let Ok(socket) = register_socket(Arc::new(socket)) else {
        return;
    };
    let write_to_socket = async {
        while let Ok(message) = stream.receive_buffer().await
            && message.len() <= MAX_FORWARDED_SIZE
        {
            drop(socket.write_all(&message).await);
        }
    };
    let read_from_socket = async {
        let mut buffer = vec![0; MAX_FORWARDED_SIZE];
        while let Ok(size @ 1..) = socket.read_available_bytes(&mut buffer).await {
            if stream
                .send_payload(Payload::Borrowed(&buffer[..size]))
                .await
                .is_err()
            {
                pending::<()>().await;
            }
        }
    };
    tokio::select! {
        biased;
        () = write_to_socket => {}
        () = read_from_socket => {}
        _ = stream.wait_until_failed() => {}
    }
}
