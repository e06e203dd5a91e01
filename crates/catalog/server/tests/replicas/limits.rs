//! What one operator or hospital can take from a replica (I17).

use crate::cluster::{Cluster, GATEWAY, Writer, wait_until};
use coravel_protocol::catalog::{CatalogFailure, CatalogReply, CatalogRequest, QueryOutcome};
use coravel_protocol::command::{Operation, Precondition};
use coravel_protocol::query::{GetVerdicts, ListBuckets};
use coravel_protocol::ticket::TicketScope;
use coravel_transport::{AbortReason, StreamOptions, TransportError};
use coravel_types::{
    CatalogHostId, Identity, MAX_SEGMENTS_PER_OBJECT, NodeId, OperatorId, SegmentId,
};
use futures::future::{join_all, try_join_all};

fn get_node(operator: u32) -> Identity {
    Identity::Node(NodeId {
        operator: OperatorId(operator),
        index: 0,
    })
}

#[tokio::test]
async fn oversized_request_is_refused_before_it_is_decoded() {
    let cluster = Cluster::start().await;
    let segments = vec![SegmentId::from_bytes([0; _]); 2 * MAX_SEGMENTS_PER_OBJECT];
    let request = CatalogRequest::Query(GetVerdicts { segments }.into(), None);

    let (host, endpoint) = (CatalogHostId(0), cluster.create_endpoint(get_node(1)));
    let address = &cluster.addresses[&host];
    let stream = endpoint.open_stream(Identity::Catalog(host), address, StreamOptions::default());
    let mut stream = stream.await.unwrap();
    drop(stream.send_message(&request).await);
    let reply = stream.receive_message::<CatalogReply<QueryOutcome>>().await;
    assert!(
        matches!(
            reply,
            Err(TransportError::StreamAborted {
                reason: AbortReason::TooLarge,
                ..
            })
        ),
        "{reply:?}"
    );

    let endpoint = cluster.create_endpoint(GATEWAY);
    let (reply, _) = cluster
        .call_host::<QueryOutcome>(&endpoint, 0, &request)
        .await;
    assert!(
        matches!(&reply, Err(CatalogFailure::Unavailable { reason }) if reason.contains("at most 131072")),
        "{reply:?}"
    );
}

#[tokio::test]
async fn one_operator_cannot_take_every_watch_stream() {
    let cluster = Cluster::start().await;
    let host = cluster.find_leader().await;
    let request = CatalogRequest::WatchCluster {
        feature_levels: None,
        known_version: None,
        node_scope: None,
    };
    let [greedy, other, gateway] =
        [get_node(1), get_node(2), GATEWAY].map(|identity| cluster.create_endpoint(identity));
    let mut streams = Vec::new();
    for _ in 0..32 {
        let calls = (0..256).map(|_| cluster.call_host::<()>(&greedy, host, &request));
        streams.extend(
            join_all(calls)
                .await
                .into_iter()
                .filter(|(reply, _)| reply.is_ok()),
        );
    }
    assert_eq!(streams.len(), 6144);
    assert_eq!(
        cluster.call_host::<()>(&other, host, &request).await.0,
        Ok(())
    );
    let query = CatalogRequest::Query(ListBuckets {}.into(), None);
    let (reply, _) = cluster
        .call_host::<QueryOutcome>(&gateway, host, &query)
        .await;
    reply.unwrap().unwrap();
}

fn build_large_deletion(request_index: u64) -> Operation {
    Operation::DeleteObjects {
        bucket: "scans".into(),
        keys: Vec::from_iter((0..1000).map(|index| format!("{request_index}/{index}"))),
        precondition: Precondition::None,
    }
}

#[tokio::test]
async fn each_large_deletion_has_its_own_log_entry() {
    const REQUEST_COUNT: u64 = 16;
    let cluster = Cluster::start().await;
    let writer = Writer::open(cluster.create_client(GATEWAY)).await;
    writer.create_bucket("scans").await.unwrap();
    let get_log_index = async || writer.client.get_commit_history().await.unwrap().last_index;
    let initial_index = get_log_index().await;
    let delete_keys = |request_index| writer.run_operation(build_large_deletion(request_index));
    try_join_all((0..REQUEST_COUNT).map(delete_keys))
        .await
        .unwrap();
    let entry_count = get_log_index().await - initial_index;
    assert!(entry_count >= REQUEST_COUNT, "entry_count={entry_count}");
}

#[tokio::test]
async fn leader_signals_a_standing_queue_of_deletions() {
    let cluster = Cluster::start().await;
    let writer = Writer::open(cluster.create_client(GATEWAY)).await;
    writer.create_bucket("scans").await.unwrap();
    assert_eq!(writer.client.get_overload_time(), None);
    let delete_keys = async |request_index| loop {
        let _ = writer
            .run_operation(build_large_deletion(request_index))
            .await;
    };
    let observer = cluster.create_client(GATEWAY);
    let wait_for_signals = async {
        wait_until("a writer is signalled", async || {
            writer.client.get_overload_time()
        })
        .await;
        wait_until("a ticket has the signal", async || {
            drop(
                observer
                    .acquire_ticket(TicketScope::Bucket("other".into()))
                    .await,
            );
            observer.get_overload_time()
        })
        .await
    };
    tokio::select! {
        _ = join_all((0..64).map(delete_keys)) => unreachable!("the load has no end"),
        _ = wait_for_signals => {}
    }
}
