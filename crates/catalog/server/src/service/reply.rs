//! The replies that all handlers share.

use crate::error::{RequestError, build_unavailable};
use coravel_protocol::catalog::CatalogFailure;
use coravel_transport::Stream;
use coravel_types::Identity;
use minicbor::Encode;

pub async fn send_reply(stream: &mut Stream, reply: impl Encode<()>) -> Result<(), RequestError> {
    Ok(stream.send_message(&Ok::<_, CatalogFailure>(reply)).await?)
}

pub fn build_role_failure(caller: Identity) -> RequestError {
    build_unavailable(format!(
        "permission denied: {caller} may not send this request"
    ))
    .into()
}
