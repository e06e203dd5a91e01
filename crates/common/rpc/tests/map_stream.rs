//! The cluster map's stream, from mock replicas that each send one map per stream.

use coravel_pki::TestCluster;
use coravel_protocol::catalog::{CatalogReply, CatalogRequest, ClusterUpdate};
use coravel_rpc::{CatalogClient, ClusterView};
use coravel_runtime::Executors;
use coravel_transport::{Endpoint, Stream, TransportError};
use coravel_types::{
    CatalogHostId, CatalogIncarnation, ClusterMap, CommitIndex, Identity, MapVersion,
};
use std::collections::BTreeMap;
use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::{Instant, sleep};

fn build_version(index: u64) -> MapVersion {
    MapVersion {
        incarnation: CatalogIncarnation(1),
        index: CommitIndex(index),
    }
}

#[derive(Default)]
struct MockCatalog {
    map_index: AtomicU64,
    stream_count: AtomicU64,
    transfer_time: Duration,
}

impl MockCatalog {
    async fn serve_stream(&self, mut stream: Stream) -> Result<(), TransportError> {
        if let CatalogRequest::WatchCluster { .. } = stream.receive_message().await? {
            self.stream_count.fetch_add(1, Relaxed);
            stream.send_message(&CatalogReply::Ok(())).await?;
            let mut map = Box::new(ClusterMap {
                version: build_version(self.map_index.load(Relaxed)),
                ..ClusterMap::default()
            });
            map.membership.feature_level = coravel_types::FeatureRange::SERVED.min;
            sleep(self.transfer_time).await;
            stream.send_message(&ClusterUpdate::Map(map, None)).await?;
            stream.wait_until_closed().await;
        }
        Ok(())
    }
}

/// Returns once the view has the map with index 0.
async fn start_view(transfer_time: Duration) -> (Arc<MockCatalog>, ClusterView) {
    let pki = TestCluster::new();
    let create_endpoint = |identity| {
        let credentials = pki.issue_credentials(identity);
        Endpoint::new(credentials, Executors::from_current_runtime()).unwrap()
    };
    let catalog = Arc::new(MockCatalog {
        transfer_time,
        ..MockCatalog::default()
    });
    let mut addresses = BTreeMap::new();
    for host in (0..5).map(CatalogHostId) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        addresses.insert(host, listener.local_addr().unwrap().to_string());
        let (endpoint, catalog) = (create_endpoint(Identity::Catalog(host)), catalog.clone());
        let handle_stream = move |stream| {
            let catalog = catalog.clone();
            async move { drop(catalog.serve_stream(stream).await) }
        };
        tokio::spawn(async move { endpoint.serve_streams(listener, handle_stream).await });
    }
    let client = CatalogClient::new(create_endpoint(Identity::Admin), addresses);
    let view = ClusterView::start(client);
    view.subscribe_map().changed().await.unwrap();
    (catalog, view)
}

#[tokio::test]
async fn version_that_a_silent_replica_withholds_arrives_from_another() {
    let (catalog, view) = start_view(Duration::ZERO).await;
    for index in 1..=3 {
        catalog.map_index.store(index, Relaxed);
        view.wait_for_version(build_version(index)).await.unwrap();
    }
}

#[tokio::test]
async fn waiting_request_does_not_restart_a_slow_transfer() {
    let (catalog, view) = start_view(Duration::from_millis(600)).await;
    catalog.map_index.store(1, Relaxed);
    view.wait_for_version(build_version(1)).await.unwrap();
}

#[tokio::test]
async fn requests_for_a_nonexistent_version_open_four_streams_per_second() {
    let start = Instant::now();
    let (catalog, view) = start_view(Duration::ZERO).await;
    let waits = (0..100).map(|_| view.wait_for_version(build_version(1)));
    let results = futures::future::join_all(waits).await;
    assert!(results.iter().all(Result::is_err));
    // A slow reply adds one attempt per 200 ms, during which no replacement starts.
    let max_count = 3 + start.elapsed().as_millis() as u64 / 200;
    let stream_count = catalog.stream_count.load(Relaxed);
    assert!(stream_count <= max_count, "{stream_count} > {max_count}");
}
