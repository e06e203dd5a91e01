//! Relays the connections of callers that reach this replica but not its leader.

use super::reply::send_reply;
use crate::error::{RequestError, build_unavailable};
use crate::replica::Replica;
use coravel_transport::{Stream, TunnelTarget};
use coravel_types::CatalogHostId;
use std::time::Duration;
use tokio::time::timeout;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

pub async fn serve_tunnel(
    replica: &Replica,
    stream: &mut Stream,
    host: CatalogHostId,
) -> Result<(), RequestError> {
    if replica.get_view().leader.is_none_or(|id| id.host != host) {
        return Err(build_unavailable(format!("catalog {host} is not its leader")).into());
    }
    let address = replica
        .dialer
        .get_address(host)
        .ok_or(RequestError::UnknownHost { host })?;
    let target = timeout(CONNECT_TIMEOUT, TunnelTarget::connect_address(&address))
        .await?
        .map_err(|error| build_unavailable(format!("cannot connect to {address}: {error}")))?;
    tracing::warn!(caller = %stream.get_peer(), leader = %host, "relaying a connection to the leader; check the caller's route to its port");
    send_reply(stream, ()).await?;
    target.forward_stream(stream).await;
    Ok(())
}
