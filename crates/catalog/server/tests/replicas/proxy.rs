//! A TCP proxy that delays or discards the traffic to one replica.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};

#[derive(Clone)]
pub struct Proxy {
    pub address: String,
    pub is_blocked: Arc<AtomicBool>,
    /// Established connections continue.
    pub refuses_connections: Arc<AtomicBool>,
    /// A larger read ends its connection's traffic, as on a path that drops full packets.
    pub max_size_bytes: Arc<AtomicUsize>,
    /// A connection ends once it has carried more than this in one direction.
    pub max_total_bytes: Arc<AtomicUsize>,
    delay: Duration,
}

impl Proxy {
    pub async fn start(target_address: String, delay: Duration) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let proxy = Self {
            address: listener.local_addr().unwrap().to_string(),
            is_blocked: Arc::default(),
            refuses_connections: Arc::default(),
            max_size_bytes: Arc::new(usize::MAX.into()),
            max_total_bytes: Arc::new(usize::MAX.into()),
            delay,
        };
        tokio::spawn(proxy.clone().accept_connections(listener, target_address));
        proxy
    }

    async fn accept_connections(self, listener: TcpListener, target_address: String) {
        while let Ok((client, _)) = listener.accept().await {
            if !self.refuses_connections.load(Relaxed)
                && let Ok(target) = TcpStream::connect(&target_address).await
            {
                let [client, target] = [client, target].map(|stream| {
                    drop(stream.set_nodelay(true));
                    stream.into_split()
                });
                tokio::spawn(self.clone().forward_bytes(client.0, target.1));
                tokio::spawn(self.clone().forward_bytes(target.0, client.1));
            }
        }
    }

    async fn forward_bytes(self, mut reader: OwnedReadHalf, mut writer: OwnedWriteHalf) {
        let (mut buffer, mut total_bytes) = (vec![0; 1 << 16], 0);
        while let Ok(size @ 1..) = reader.read(&mut buffer).await {
            total_bytes += size;
            if size > self.max_size_bytes.load(Relaxed)
                || total_bytes > self.max_total_bytes.load(Relaxed)
            {
                return;
            }
            tokio::time::sleep(self.delay).await;
            if !self.is_blocked.load(Relaxed) && writer.write_all(&buffer[..size]).await.is_err() {
                return;
            }
        }
    }
}
