//! Partitions and delays, through TCP proxies on loopback.
//!
//! A blocked link holds its bytes and its close, as a network that drops packets does. Healing
//! delivers them late, as retransmission does.

use parking_lot::Mutex;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

const BUFFER_SIZE: usize = 32 << 10;
/// A delayed link holds at most 6 MiB, like the largest TCP window of a default kernel.
const DELAYED_CHUNK_SIZE: usize = 256 << 10;
const DELAYED_CHUNK_COUNT: usize = 24;

/// The traffic that a partition blocks, as seen from the isolated processes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BlockedTraffic {
    Inbound,
    Outbound,
    Both,
    /// Both directions between a node and its callers. It keeps reporting to the catalog.
    NodeCallers,
    /// Both directions of links to catalog replicas. A node keeps serving its callers.
    CatalogLinks,
}

struct Partition {
    names: Vec<String>,
    traffic: BlockedTraffic,
}

/// A process name. `None` is the unknown caller of a node, which is outside every partition.
type LinkEnd = Option<String>;

impl Partition {
    fn blocks_traffic(&self, sender: &LinkEnd, receiver: &LinkEnd) -> bool {
        let is_inside = |end: &LinkEnd| end.as_ref().is_some_and(|name| self.names.contains(name));
        let is_node_link = sender.is_none() || receiver.is_none();
        is_inside(sender) != is_inside(receiver)
            && match self.traffic {
                BlockedTraffic::Inbound => is_inside(receiver),
                BlockedTraffic::Outbound => is_inside(sender),
                BlockedTraffic::Both => true,
                BlockedTraffic::NodeCallers => is_node_link,
                BlockedTraffic::CatalogLinks => !is_node_link,
            }
    }
}

/// Dropping it closes its proxies.
#[derive(Default)]
pub struct Network {
    partitions: watch::Sender<Vec<Partition>>,
    proxies: Mutex<JoinSet<()>>,
}

impl Network {
    /// Blocks links between `names` and all other processes, in addition to earlier partitions.
    ///
    /// A node has one address for all its callers, so its proxy cannot tell them apart: an isolated
    /// process loses the catalog and its own callers, but still reaches nodes that are not isolated.
    pub fn isolate_processes(&self, names: &[impl AsRef<str>], traffic: BlockedTraffic) {
        let names = names.iter().map(|name| name.as_ref().to_owned()).collect();
        self.partitions
            .send_modify(|partitions| partitions.push(Partition { names, traffic }));
    }

    /// Ends the partitions that isolate any of `names`.
    pub fn heal_processes(&self, names: &[impl AsRef<str>]) {
        let is_named = |name: &String| names.iter().any(|candidate| candidate.as_ref() == name);
        self.partitions
            .send_modify(|all| all.retain(|partition| !partition.names.iter().any(is_named)));
    }

    /// Returns an address at which `caller` reaches `callee`, which listens on `target`.
    /// Partitions do not affect the established connections of a link with a `round_trip`.
    pub(crate) async fn add_proxy(
        &self,
        caller: Option<&str>,
        callee: &str,
        target: SocketAddr,
        round_trip: Duration,
    ) -> io::Result<SocketAddr> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let address = listener.local_addr()?;
        let link = Arc::new(Link {
            caller: caller.map(str::to_owned),
            callee: Some(callee.to_owned()),
            target,
            delay: round_trip / 2,
            partitions: self.partitions.subscribe(),
        });
        self.proxies.lock().spawn(async move {
            let mut connections = JoinSet::new();
            loop {
                let (socket, _) = listener
                    .accept()
                    .await
                    .expect("the proxy accepts connections");
                while connections.try_join_next().is_some() {}
                connections.spawn(link.clone().serve_connection(socket));
            }
        });
        Ok(address)
    }
}

struct Link {
    caller: LinkEnd,
    callee: LinkEnd,
    target: SocketAddr,
    delay: Duration,
    partitions: watch::Receiver<Vec<Partition>>,
}

impl Link {
    async fn serve_connection(self: Arc<Self>, mut caller: TcpStream) -> io::Result<()> {
        self.wait_until_open(&self.caller, &self.callee).await;
        self.wait_until_open(&self.callee, &self.caller).await;
        let mut callee = TcpStream::connect(self.target).await?;
        caller.set_nodelay(true)?;
        callee.set_nodelay(true)?;
        let (caller_reader, caller_writer) = caller.split();
        let (callee_reader, callee_writer) = callee.split();
        tokio::join!(
            self.forward_bytes((&self.caller, caller_reader), (&self.callee, callee_writer)),
            self.forward_bytes((&self.callee, callee_reader), (&self.caller, caller_writer)),
        );
        Ok(())
    }

    async fn forward_bytes(
        &self,
        (sender, mut reader): (&LinkEnd, ReadHalf<'_>),
        (receiver, mut writer): (&LinkEnd, WriteHalf<'_>),
    ) {
        if !self.delay.is_zero() {
            return forward_with_delay(reader, writer, self.delay).await;
        }
        let mut buffer = vec![0; BUFFER_SIZE];
        loop {
            let size = reader.read(&mut buffer).await.unwrap_or(0);
            self.wait_until_open(sender, receiver).await;
            if size == 0 || writer.write_all(&buffer[..size]).await.is_err() {
                // Fails only if the receiver has closed the connection already.
                let _ = writer.shutdown().await;
                return;
            }
        }
    }

    async fn wait_until_open(&self, sender: &LinkEnd, receiver: &LinkEnd) {
        let is_open = |all: &Vec<Partition>| {
            !all.iter()
                .any(|partition| partition.blocks_traffic(sender, receiver))
        };
        // An error means that the network was dropped, which also aborts this task.
        let _ = self.partitions.clone().wait_for(is_open).await;
    }
}

async fn forward_with_delay(mut reader: ReadHalf<'_>, mut writer: WriteHalf<'_>, delay: Duration) {
    let (sender, mut receiver) = mpsc::channel(DELAYED_CHUNK_COUNT);
    let receive_chunks = async move {
        loop {
            let mut chunk = Vec::with_capacity(DELAYED_CHUNK_SIZE);
            if reader.read_buf(&mut chunk).await.unwrap_or(0) == 0
                || sender.send((Instant::now() + delay, chunk)).await.is_err()
            {
                return;
            }
        }
    };
    let send_chunks = async move {
        while let Some((due_at, chunk)) = receiver.recv().await {
            if due_at > Instant::now() {
                sleep_until(due_at).await;
            }
            writer.write_all(&chunk).await?;
        }
        writer.shutdown().await
    };
    // An error means that the receiver has closed the connection.
    let _ = tokio::join!(receive_chunks, send_chunks);
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::timeout;

    #[tokio::test]
    async fn one_way_partition_holds_bytes_until_it_is_healed() -> io::Result<()> {
        let network = Network::default();
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let address = network
            .add_proxy(Some("a"), "b", listener.local_addr()?, Duration::ZERO)
            .await?;
        let mut caller = TcpStream::connect(address).await?;
        let (mut callee, _) = listener.accept().await?;

        network.isolate_processes(&["a"], BlockedTraffic::Outbound);
        caller.write_u8(1).await?;
        callee.write_u8(2).await?;
        assert_eq!(caller.read_u8().await?, 2);
        drop(caller);
        assert!(
            timeout(Duration::from_millis(100), callee.read_u8())
                .await
                .is_err()
        );

        network.heal_processes(&["a"]);
        assert_eq!(callee.read_u8().await?, 1);
        assert!(callee.read_u8().await.is_err());
        Ok(())
    }
}
