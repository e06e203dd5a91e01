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
    /// Whether an upload's body waits for `100 Continue`.
    pub expects_continue: bool,
    /// The body of each upload, and the expected body of each download.
    pub content: Vec<u8>,
    pub bytes_per_second: Option<f64>,
    pub idle_connections: Mutex<Vec<Connection>>,
}

pub struct Response {
    pub status: u16,
    /// The code and the message of an error.
    pub error: String,
}

impl Response {
    pub fn from_status(status: u16) -> Self {
        let error = String::new();
        Self { status, error }
    }
}

fn describe_error(document: &str) -> String {
    let find_element = |name| {
        let (_, text) = document.split_once(&format!("<{name}>"))?;
        text.split(['<', '\n']).next()
    };
    let texts = ["Code", "Message"].map(find_element);
    texts.map(Option::unwrap_or_default).join(" ")
}

struct ResponseHead {
    status: u16,
    body_size: usize,
    is_reusable: bool,
    is_close_delimited: bool,
}

async fn read_head(connection: &mut Connection) -> Result<ResponseHead> {
    let mut text = String::new();
    while !text.ends_with("\r\n\r\n") {
        let size = connection.read_line(&mut text).await?;
        ensure!(size > 0, "the connection closed before the response");
    }
    let mut lines = text.lines();
    let body_size = lines.find_map(|line| line.strip_prefix("content-length: "));
    let is_reusable = !text.contains("connection: close");
    Ok(ResponseHead {
        status: text.get(9..12).context("no status")?.parse()?,
        body_size: body_size.unwrap_or("0").parse()?,
        is_reusable,
        is_close_delimited: !is_reusable && body_size.is_none(),
    })
}

impl HttpClient {
    /// Panics if a download has wrong bytes.
    pub async fn send_request(&self, target: &str) -> Result<Response> {
        let mut connection = self.open_connection().await?;
        let (address, size) = (self.address, self.content.len());
        let (method, fields) = match (self.is_upload, self.expects_continue) {
            (false, _) => ("GET", String::new()),
            (true, false) => ("PUT", format!("content-length: {size}\r\n")),
            (true, true) => (
                "PUT",
                format!("content-length: {size}\r\nexpect: 100-continue\r\n"),
            ),
        };
        let mut request =
            format!("{method} {target} HTTP/1.1\r\nhost: {address}\r\n{fields}\r\n").into_bytes();
        if self.is_upload && !self.expects_continue {
            request.extend_from_slice(&self.content);
        }
        connection.write_all(&request).await?;
        let mut head = read_head(&mut connection).await?;
        if head.status == 100 {
            for chunk in self.content.chunks(self.get_chunk_size()) {
                connection.write_all(chunk).await?;
                self.limit_speed(chunk.len()).await;
            }
            head = read_head(&mut connection).await?;
        }
        let mut response = Response::from_status(head.status);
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
            let mut body = vec![0; head.body_size];
            connection.read_exact(&mut body).await?;
            if head.is_close_delimited {
                connection.read_to_end(&mut body).await?;
            }
            response.error = describe_error(&String::from_utf8_lossy(&body));
        }
        if head.is_reusable {
            self.idle_connections.lock().push(connection);
        }
        Ok(response)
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
