//! One HTTP/1.1 request, with little enough CPU time to exceed a gateway's capacity many times.

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use std::net::SocketAddr;
use std::time::Duration;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::sleep;

const CHUNK_SIZE: usize = 256 << 10;
const SLOW_CHUNK_SIZE: usize = 16 << 10;
const SLOW_RECEIVE_BUFFER_SIZE: u32 = 128 << 10;

type Connection = BufReader<TcpStream>;

pub struct HttpClient {
    pub address: SocketAddr,
    pub is_upload: bool,
    /// The body of each upload, and the expected body of each download.
    pub content: Vec<u8>,
    pub bytes_per_second: Option<f64>,
    pub idle_connections: Mutex<Vec<Connection>>,
}

struct ResponseHead {
    status: u16,
    body_size: usize,
    is_reusable: bool,
}

async fn read_head(connection: &mut Connection) -> Result<ResponseHead> {
    let mut text = String::new();
    while !text.ends_with("\r\n\r\n") {
        let size = connection.read_line(&mut text).await?;
        ensure!(size > 0, "the connection closed before the response");
    }
    let mut lines = text.lines();
    let body_size = lines.find_map(|line| line.strip_prefix("content-length: "));
    Ok(ResponseHead {
        status: text.get(9..12).context("no status")?.parse()?,
        body_size: body_size.unwrap_or("0").parse()?,
        is_reusable: !text.contains("connection: close"),
    })
}

impl HttpClient {
    /// Returns the status. Panics if a download has wrong bytes.
    pub async fn send_request(&self, target: &str) -> Result<u16> {
        let mut connection = self.open_connection().await?;
        let (address, size) = (self.address, self.content.len());
        let request = if self.is_upload {
            format!(
                "PUT {target} HTTP/1.1\r\nhost: {address}\r\n\
                 content-length: {size}\r\nexpect: 100-continue\r\n\r\n"
            )
        } else {
            format!("GET {target} HTTP/1.1\r\nhost: {address}\r\n\r\n")
        };
        connection.write_all(request.as_bytes()).await?;
        let mut head = read_head(&mut connection).await?;
        if head.status == 100 {
            for chunk in self.content.chunks(self.get_chunk_size()) {
                connection.write_all(chunk).await?;
                self.limit_speed(chunk.len()).await;
            }
            head = read_head(&mut connection).await?;
        }
        if head.status == 200 && !self.is_upload {
            assert_eq!(head.body_size, size, "content-length of {target}");
            let mut buffer = vec![0; self.get_chunk_size().min(size)];
            for expected in self.content.chunks(self.get_chunk_size()) {
                let actual = &mut buffer[..expected.len()];
                connection.read_exact(actual).await?;
                assert!(actual == expected, "{target} has wrong bytes");
                self.limit_speed(expected.len()).await;
            }
        } else {
            connection.read_exact(&mut vec![0; head.body_size]).await?;
        }
        if head.is_reusable {
            self.idle_connections.lock().push(connection);
        }
        Ok(head.status)
    }

    async fn open_connection(&self) -> Result<Connection> {
        if let Some(connection) = self.idle_connections.lock().pop() {
            return Ok(connection);
        }
        let socket = TcpSocket::new_v4()?;
        socket.set_nodelay(true)?;
        if self.bytes_per_second.is_some() {
            socket.set_recv_buffer_size(SLOW_RECEIVE_BUFFER_SIZE)?;
        }
        Ok(BufReader::new(socket.connect(self.address).await?))
    }

    fn get_chunk_size(&self) -> usize {
        self.bytes_per_second
            .map_or(CHUNK_SIZE, |_| SLOW_CHUNK_SIZE)
    }

    async fn limit_speed(&self, byte_count: usize) {
        if let Some(rate) = self.bytes_per_second {
            sleep(Duration::from_secs_f64(byte_count as f64 / rate)).await;
        }
    }
}
