//! Everything between the socket and s3s.

mod chunk_splitter;
mod connection;
mod handler;
mod headers;
mod host;
mod rate_guard;
mod request_state;

pub(crate) use connection::{HttpServer, bind_listener};
pub(crate) use handler::RequestHandler;
pub(crate) use headers::{Query, get_header_text, is_header_parameter};
pub(crate) use host::HostParser;
pub(crate) use request_state::RequestState;
