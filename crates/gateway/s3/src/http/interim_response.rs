//! The two answers to `Expect: 100-continue` that hyper cannot send.
//!
//! One is `100 Continue` for an empty body. If the final response arrives instead, botocore reports
//! its status for the connection's next PUT too.
//!
//! The other is a refusal without a length. A client that is refused before `100 Continue` omits the
//! body, so a proxy would take its next request for that body. A proxy drops `Connection: close`,
//! but must close the client's connection after a response that has no length. The AWS Common
//! Runtime reads no such response's body. It sends its own without waiting, and so gets a length.

use hyper::body::Body;
use hyper::header::EXPECT;
use hyper::{Request, Response, Version};
use parking_lot::Mutex;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::Notify;

const CONTINUE_RESPONSE: &[u8] = b"HTTP/1.1 100 Continue\r\n\r\n";
const STATUS_LINE_VERSION: &[u8] = b"HTTP/1.1";

pub(super) fn expects_continue<B>(request: &Request<B>) -> bool {
    let mut values = request.headers().get_all(EXPECT).iter();
    request.version() == Version::HTTP_11
        && values.any(|value| value.as_bytes().eq_ignore_ascii_case(b"100-continue"))
}

/// Where the bytes end that hyper has read since the last response.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum InputPosition {
    #[default]
    BeforeHeader,
    InLine,
    LineStart,
    HeaderEnd,
    Body,
}

/// Shared by one connection's service and its `InterimStream`.
#[derive(Default)]
pub(super) struct InterimResponse {
    /// Set while the service waits for `completion`.
    unsent_bytes: Mutex<Option<&'static [u8]>>,
    completion: Notify,
    /// Replaces the next bytes that hyper writes.
    replacement_bytes: Mutex<&'static [u8]>,
    input_position: Mutex<InputPosition>,
}

impl InterimResponse {
    /// Returns once the final response to `request` may be written.
    pub async fn send_omitted_continue(&self, request: &Request<impl Body>) {
        if request.body().is_end_stream() && expects_continue(request) {
            self.send_bytes(CONTINUE_RESPONSE).await;
        }
    }

    /// Returns whether hyper has read a byte after the request's header. Call once for each response.
    pub fn take_has_body_input(&self) -> bool {
        std::mem::take(&mut *self.input_position.lock()) == InputPosition::Body
    }

    fn record_input(&self, bytes: &[u8]) {
        let mut position = self.input_position.lock();
        for &byte in bytes {
            *position = match (*position, byte) {
                (InputPosition::Body, _) => return,
                (InputPosition::HeaderEnd, _) => InputPosition::Body,
                (InputPosition::BeforeHeader, b'\r' | b'\n') => InputPosition::BeforeHeader,
                (InputPosition::LineStart, b'\n') => InputPosition::HeaderEnd,
                (InputPosition::LineStart, b'\r') | (_, b'\n') => InputPosition::LineStart,
                _ => InputPosition::InLine,
            };
        }
    }

    /// Makes the end of the connection end `response`, whose body must have no size hint. hyper
    /// does that only for HTTP/1.0, so the stream replaces that version.
    pub async fn start_close_delimited<B>(&self, response: &mut Response<B>) {
        *response.version_mut() = Version::HTTP_10;
        // Waits until hyper has written the previous response.
        self.send_bytes(b"").await;
        *self.replacement_bytes.lock() = STATUS_LINE_VERSION;
    }

    async fn send_bytes(&self, bytes: &'static [u8]) {
        *self.unsent_bytes.lock() = Some(bytes);
        self.completion.notified().await;
    }
}

/// Writes the bytes of `response` in `poll_flush`. hyper calls that after each poll of the service, and
/// only when its own buffer is empty, so the bytes follow the whole previous response.
pub(super) struct InterimStream<'a, S> {
    pub stream: S,
    pub response: &'a InterimResponse,
}

impl<S: AsyncRead + Unpin> AsyncRead for InterimStream<'_, S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let start = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        self.response.record_input(&buffer.filled()[start..]);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for InterimStream<'_, S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(buffer)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let mut replacement = self.response.replacement_bytes.lock();
        if !replacement.is_empty() {
            let mut bytes =
                Vec::from_iter(buffers.iter().flat_map(|buffer| buffer.iter().copied()));
            bytes
                .iter_mut()
                .zip(*replacement)
                .for_each(|(byte, new)| *byte = *new);
            let size = ready!(Pin::new(&mut self.stream).poll_write(context, &bytes))?;
            *replacement = replacement.get(size..).unwrap_or_default();
            return Poll::Ready(Ok(size));
        }
        Pin::new(&mut self.stream).poll_write_vectored(context, buffers)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut unsent_bytes = self.response.unsent_bytes.lock();
        while let Some(bytes @ [_, ..]) = *unsent_bytes {
            match ready!(Pin::new(&mut self.stream).poll_write(context, bytes))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                size => *unsent_bytes = Some(&bytes[size..]),
            }
        }
        if unsent_bytes.take().is_some() {
            self.response.completion.notify_one();
        }
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
