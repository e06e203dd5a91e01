//! Bounds the time for which a node that is cut off from the catalog serves a revoked gateway.
//!
//! The node knows the current revocations from its map stream, or from a list that a gateway relays.

use super::authorization::deny_request;
use super::{REQUEST_TIMEOUT, RequestError, apply_revocations, report_unavailable, send_reply};
use crate::context::NodeContext;
use coravel_pki::list_public_keys;
use coravel_protocol::node::NodeFailure;
use coravel_protocol::revocation::{
    REVOCATION_LIST_DOMAIN, RevocationChallenge, RevocationList, RevocationNonce,
    SignedRevocationList,
};
use coravel_transport::{Endpoint, Stream};
use coravel_types::{Identity, tagged::decode_value};
use std::time::SystemTime;
use tokio::time::{Instant, timeout};

/// Fails if `caller` is a gateway that may have been revoked `max_revocation_age` ago.
pub fn check_revocation_age(context: &NodeContext, caller: Identity) -> Result<(), NodeFailure> {
    let max_age = context.config.max_revocation_age;
    let is_recent = |time: Instant| time.elapsed() <= max_age;
    let is_permitted = !matches!(caller, Identity::Gateway(_))
        || is_recent(context.view.get_last_update_time())
        || context
            .revocation_relay_time
            .0
            .lock()
            .is_some_and(is_recent);
    if is_permitted {
        return Ok(());
    }
    Err(report_unavailable(format!(
        "it has not received the catalog's revocations within max_revocation_age={max_age:?}"
    )))
}

pub(super) async fn receive_revocation_list(
    context: &NodeContext,
    stream: &mut Stream,
) -> Result<(), RequestError> {
    let (nonce, nonce_time) = (RevocationNonce(rand::random()), Instant::now());
    let challenge = RevocationChallenge {
        nonce,
        max_revocation_age: context.config.max_revocation_age,
    };
    send_reply(stream, challenge).await?;
    let signed = timeout(REQUEST_TIMEOUT, stream.receive_message()).await??;
    let list = verify_list(context.view.get_endpoint(), &signed, nonce)?;
    apply_revocations(context, list.revocations).await?;
    {
        let mut relay_time = context.revocation_relay_time.0.lock();
        *relay_time = relay_time.max(Some(nonce_time));
    }
    send_reply(stream, ()).await
}

fn verify_list(
    endpoint: &Endpoint,
    signed: &SignedRevocationList,
    nonce: RevocationNonce,
) -> Result<RevocationList, NodeFailure> {
    let SignedRevocationList {
        payload,
        signer_chain,
        signature,
    } = signed;
    let credentials = endpoint.get_credentials();
    let anchor = credentials.get_trust_anchor();
    let signer = anchor
        .verify_chain(signer_chain, SystemTime::now())
        .and_then(|_| {
            anchor.verify_statement(REVOCATION_LIST_DOMAIN, payload, signer_chain, signature)
        })
        .map_err(deny_request)?;
    let signer_keys = list_public_keys(signer_chain).map_err(deny_request)?;
    if !matches!(signer, Identity::Catalog(_)) || endpoint.is_revoked(signer, &signer_keys) {
        return Err(deny_request(format!(
            "the list's signer, {signer}, is not an unrevoked catalog host"
        )));
    }
    let list: RevocationList = decode_value(payload).map_err(deny_request)?;
    if list.nonce != nonce {
        return Err(deny_request("the list has the nonce of another request"));
    }
    let incarnation = list.incarnation;
    if endpoint
        .get_superseded_incarnations()
        .contains(&incarnation)
    {
        return Err(deny_request(format!(
            "a restore has superseded the list's incarnation {incarnation}"
        )));
    }
    Ok(list)
}
