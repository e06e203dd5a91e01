//! Connections through a relay.

use crate::fixture::{CLIENT, Fixture, SERVER, check_transfer, create_endpoint, run_with_timeout};
use coravel_transport::{
    ConnectionError, Stream, StreamOptions, TransportError, TunnelOpener, TunnelTarget,
};
use coravel_types::{CatalogHostId, Identity, Revocation};
use std::{io, net::TcpListener, sync::Arc};
use tokio_util::task::{AbortOnDropHandle, TaskTracker};

const RELAY: Identity = Identity::Catalog(CatalogHostId(0));

/// Forwards every stream to the fixture's server.
struct Relay {
    tunnel: TunnelOpener,
    handlers: TaskTracker,
    _listener_task: AbortOnDropHandle<io::Result<()>>,
}

impl Relay {
    fn start(fixture: &Fixture) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (target_address, handlers) = (fixture.address.clone(), TaskTracker::new());
        let tracker = handlers.clone();
        let forward_stream = move |mut stream| {
            let address = target_address.clone();
            tracker.track_future(async move {
                let target = TunnelTarget::connect_address(&address).await.unwrap();
                target.forward_stream(&mut stream).await;
            })
        };
        let endpoint = create_endpoint(&fixture.cluster, RELAY);
        let task = async move { endpoint.serve_streams(listener, forward_stream).await };
        let client = fixture.client.clone();
        let tunnel: TunnelOpener = Arc::new(move || {
            let (client, address) = (client.clone(), address.clone());
            Box::pin(async move {
                let opening = client.open_stream(RELAY, &address, StreamOptions::default());
                opening.await.map_err(io::Error::other)
            })
        });
        Self {
            tunnel,
            handlers,
            _listener_task: AbortOnDropHandle::new(tokio::spawn(task)),
        }
    }

    async fn open_stream(
        &self,
        fixture: &Fixture,
        peer: Identity,
    ) -> Result<Stream, TransportError> {
        let options = StreamOptions::default();
        fixture
            .client
            .open_relayed_stream(peer, RELAY, &self.tunnel, options)
            .await
    }

    async fn open_pair(&self, fixture: &mut Fixture) -> (Stream, Stream) {
        let stream = self.open_stream(fixture, SERVER).await.unwrap();
        (stream, fixture.accept_stream().await)
    }
}

#[tokio::test]
async fn one_tunnel_carries_large_messages_in_both_directions_at_once() {
    let mut fixture = Fixture::start();
    let relay = Relay::start(&fixture);
    let mut first = relay.open_pair(&mut fixture).await;
    let mut second = relay.open_pair(&mut fixture).await;
    assert_eq!((first.0.get_peer(), first.1.get_peer()), (SERVER, CLIENT));
    for size in [0, 1, 70_001, 24 << 20] {
        tokio::join!(
            check_transfer(&mut first.0, &mut first.1, size),
            check_transfer(&mut second.1, &mut second.0, size)
        );
    }
    assert_eq!(relay.handlers.len(), 1);
}

#[tokio::test]
async fn revocation_that_the_relay_lacks_ends_the_tunnel() {
    let mut fixture = Fixture::start();
    let relay = Relay::start(&fixture);
    let (mut dialed, _accepted) = relay.open_pair(&mut fixture).await;
    fixture
        .server
        .set_revocations([Revocation::Identity(CLIENT)].into());
    let error = run_with_timeout(dialed.receive_bytes()).await.err();
    assert!(error.as_ref().unwrap().is_own_revocation(), "{error:?}");
    relay.handlers.close();
    run_with_timeout(relay.handlers.wait()).await;
}

#[tokio::test]
async fn relay_cannot_substitute_another_peer() {
    let fixture = Fixture::start();
    let peer = Identity::Catalog(CatalogHostId(1));
    let result = Relay::start(&fixture).open_stream(&fixture, peer).await;
    let Err(TransportError::Connect { cause, .. }) = result else {
        panic!("{result:?}");
    };
    assert!(
        matches!(cause, ConnectionError::WrongPeer { .. }),
        "{cause}"
    );
}

#[tokio::test]
async fn loss_of_the_relay_fails_both_ends() {
    let mut fixture = Fixture::start();
    let relay = Relay::start(&fixture);
    let (dialed, accepted) = relay.open_pair(&mut fixture).await;
    drop(relay);
    for stream in [dialed, accepted] {
        let error = run_with_timeout(stream.wait_until_failed()).await;
        assert!(
            matches!(error, TransportError::ConnectionLost { .. }),
            "{error}"
        );
    }
}
