//! No one operator or hospital can exhaust a node (I17).

use crate::cluster::*;
use coravel_protocol::node::{NodeFailure, NodeReply, NodeRequest};
use coravel_transport::{Endpoint, Stream, StreamOptions};
use coravel_types::*;

/// Sends `count` requests on one connection, and returns once the node has started on all of them.
async fn send_requests(
    node: &Node<'_>,
    endpoint: &Endpoint,
    request: &NodeRequest,
    count: usize,
) -> Vec<Stream> {
    let (peer, address) = (
        Identity::Node(node.id),
        node.config.listen_address.to_string(),
    );
    let mut streams = Vec::new();
    for request in std::iter::repeat_n(request, count).chain([&NodeRequest::Probe]) {
        let stream = endpoint.open_stream(peer, &address, StreamOptions::default());
        let mut stream = stream.await.unwrap();
        stream.send_message(request).await.unwrap();
        streams.push(stream);
    }
    streams.pop().unwrap().receive_bytes().await.unwrap();
    streams
}

#[tokio::test]
async fn reads_that_name_a_future_map_take_no_read_permit() {
    let cluster = Cluster::start();
    let node = cluster.start_node(0, |_| {}).await;
    let projection = node.store_segment(1).await;
    let mut map_version = cluster.get_map_version();
    map_version.index.0 += 1000;
    let request = NodeRequest::ReadProjection {
        header: projection.header,
        stripes: Vec::new(),
        map_version,
    };
    let endpoint = cluster.create_endpoint(Identity::Node(get_node_id(2, 0)));
    let streams = send_requests(&node, &endpoint, &request, 2000).await;
    node.assert_stored(&projection).await;

    let mut busy_count = 0;
    for mut stream in streams {
        let reply: NodeReply<()> = stream.receive_message().await.unwrap();
        busy_count += usize::from(reply.unwrap_err() == NodeFailure::Busy);
    }
    assert!(busy_count > 0, "the waits for the map have no limit");
}

#[tokio::test]
async fn one_hospital_gets_most_upload_permits_and_leaves_some_to_another() {
    let cluster = Cluster::start();
    let node = cluster
        .start_node(0, |config| config.transfer_memory_bytes = 15 << 20)
        .await;
    let mut projection = Projection::generate(1, SLOT);
    let request = NodeRequest::PutProjection {
        header: projection.header,
        map_version: cluster.get_map_version(),
        open_upload_count: None,
    };
    let endpoint = cluster.create_endpoint(GATEWAY);
    let _streams = send_requests(&node, &endpoint, &request, 32).await;
    wait_until("8 of 32 uploads are refused", || {
        node.get_metrics_text().contains("outcome=\"busy\"} 8\n")
    })
    .await;

    let hospital = HospitalId(4);
    projection.header.segment.hospital = hospital;
    let gateway = Identity::Gateway(GatewayId { hospital, index: 0 });
    node.put_projection(gateway, &projection).await.unwrap();
}

#[tokio::test]
async fn one_access_key_leaves_some_of_its_hospitals_upload_permits_to_another() {
    let cluster = Cluster::start();
    let node = cluster
        .start_node(0, |config| config.transfer_memory_bytes = 15 << 20)
        .await;
    let (endpoint, mut streams) = (cluster.create_endpoint(GATEWAY), Vec::new());
    let mut header = Projection::generate(1, SLOT).header;
    for count in 0..32 {
        header.segment.counter = 1000 + count;
        let request = NodeRequest::PutProjection {
            header,
            map_version: cluster.get_map_version(),
            open_upload_count: Some(count),
        };
        streams.push(send_requests(&node, &endpoint, &request, 1).await);
    }
    node.assert_stored(&node.store_segment(2).await).await;
    assert!(node.get_metrics_text().contains("busy"));
}

#[tokio::test]
async fn idle_uploads_leave_the_queue_to_others() {
    let cluster = Cluster::start();
    let node = cluster.start_node(0, |_| {}).await;
    let (endpoint, mut streams) = (cluster.create_endpoint(GATEWAY), Vec::new());
    let mut header = Projection::generate(1, SLOT).header;
    for counter in 1000..1300 {
        header.segment.counter = counter;
        let map_version = cluster.get_map_version();
        let request = NodeRequest::PutProjection {
            header,
            map_version,
            open_upload_count: None,
        };
        streams.push(send_requests(&node, &endpoint, &request, 1).await);
    }
    node.assert_stored(&node.store_segment(2).await).await;
    assert!(!node.get_metrics_text().contains("busy"));
}
