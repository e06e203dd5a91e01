//! A TCP proxy that pauses, throttles or strands connections.

use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::{sync::watch, task::JoinSet};
use tokio_util::task::AbortOnDropHandle;

#[derive(Clone, Copy, Default)]
pub struct Conditions {
    /// Connections with a lower index forward nothing.
    pub first_forwarded_index: usize,
    /// The delay before each read of at most 16 KiB.
    pub read_delay: Duration,
}

pub struct Proxy {
    pub address: String,
    conditions: watch::Sender<Conditions>,
    _task: AbortOnDropHandle<()>,
}

impl Proxy {
    pub async fn start(target: String) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (conditions, receiver) = watch::channel(Conditions::default());
        let task = tokio::spawn(async move {
            let mut tasks = JoinSet::new();
            for index in 0.. {
                let client = listener.accept().await.unwrap().0.into_split();
                let server = TcpStream::connect(&target).await.unwrap().into_split();
                tasks.spawn(forward_bytes(client.0, server.1, index, receiver.clone()));
                tasks.spawn(forward_bytes(server.0, client.1, index, receiver.clone()));
            }
        });
        Self {
            address,
            conditions,
            _task: AbortOnDropHandle::new(task),
        }
    }

    pub fn block_connections(&self, connection_count: usize) {
        self.conditions
            .send_modify(|conditions| conditions.first_forwarded_index = connection_count);
    }

    pub fn set_read_delay(&self, delay: Duration) {
        self.conditions
            .send_modify(|conditions| conditions.read_delay = delay);
    }
}

async fn forward_bytes(
    mut source: OwnedReadHalf,
    mut destination: OwnedWriteHalf,
    index: usize,
    mut conditions: watch::Receiver<Conditions>,
) -> Option<()> {
    let mut buffer = vec![0; 16 << 10];
    loop {
        let size = source
            .read(&mut buffer)
            .await
            .ok()
            .filter(|size| *size > 0)?;
        let forwarding =
            conditions.wait_for(|conditions| index >= conditions.first_forwarded_index);
        let delay = forwarding.await.ok()?.read_delay;
        destination.write_all(&buffer[..size]).await.ok()?;
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
    }
}
