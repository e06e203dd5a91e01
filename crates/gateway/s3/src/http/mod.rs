//! Everything between the socket and s3s.

mod arrival;
mod chunk_decoder;
mod client_socket;
mod client_timer;
mod connection;
mod connection_limit;
mod documents;
mod driver_handoff;
mod form;
mod handler;
mod headers;
mod host;
mod interim_response;
mod keep_alive;
mod rate_guard;
mod refusal_pacer;
mod request_state;
mod s3s_request;
mod schema;
mod wait_sampler;

pub(crate) use arrival::StallMonitor;
pub(crate) use connection::{HttpServer, bind_listener};
pub(crate) use connection_limit::{ConnectionLimit, ConnectionShares};
pub(crate) use documents::{check_xml_text, is_xml_text};
pub(crate) use form::FormFields;
pub(crate) use handler::RequestHandler;
#[cfg(test)]
pub(crate) use headers::parse_query;
pub(crate) use headers::{
    ESCAPED_PATH_BYTES, Query, get_header_text, is_header_parameter, parse_http_date,
};
pub(crate) use host::HostParser;
pub(crate) use request_state::{RequestHead, RequestState};
