//! Failover between mock catalog replicas with fixed replies.

use coravel_pki::TestCluster;
use coravel_protocol::catalog::{Acknowledgement, CatalogFailure, CatalogReply, CatalogRequest};
use coravel_protocol::command::*;
use coravel_protocol::history::{BranchId, BranchPosition};
use coravel_rpc::{CatalogClient, CatalogError};
use coravel_runtime::{Executors, MAX_TIMER_DELAY};
use coravel_transport::{Endpoint, Stream};
use coravel_types::{CatalogHostId, GatewayId, HospitalId, Identity, LeaseId};
use std::collections::BTreeMap;
use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::timeout;

/// Each client starts at a random replica.
const CLIENT_COUNT: usize = 40;

fn build_redirect(leader: u32) -> CatalogReply<()> {
    let leader = Some(CatalogHostId(leader));
    Err(CatalogFailure::NotLeader { leader })
}

fn build_mutation() -> Command {
    let mutation = Mutation {
        request_id: RequestId {
            lease: LeaseId([1; 16]),
            sequence: 0,
        },
        start: CatalogPosition {
            incarnation: Default::default(),
            index: Default::default(),
        },
        operation: Operation::DeleteBucket {
            bucket: "scans".into(),
        },
        order: MutationOrder::StartOrConflict,
        tags_index: None,
        signature: None,
        proposed_unix_ms: None,
        sent_unix_ms: None,
        name_key_id: None,
    };
    Command::Mutate(Box::new(mutation))
}

/// Starts five replicas whose `handle_request` gets the host's index and the stream of each
/// request. Returns a function that creates a client.
fn start_replicas<F: Future<Output = ()> + Send + 'static>(
    handle_request: impl Fn(usize, Stream) -> F + Clone + Send + Sync + 'static,
) -> impl Fn() -> CatalogClient {
    start_replicas_for_caller(Identity::Admin, move |index, _, stream| {
        handle_request(index, stream)
    })
}

/// Like `start_replicas`, for clients of `caller`. `handle_request` also gets the request.
fn start_replicas_for_caller<F: Future<Output = ()> + Send + 'static>(
    caller: Identity,
    handle_request: impl Fn(usize, CatalogRequest, Stream) -> F + Clone + Send + Sync + 'static,
) -> impl Fn() -> CatalogClient {
    let pki = TestCluster::new();
    let create_endpoint = |identity| {
        let credentials = pki.issue_credentials(identity);
        Endpoint::new(credentials, Executors::from_current_runtime()).unwrap()
    };
    let mut addresses = BTreeMap::new();
    for host in (0..5).map(CatalogHostId) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        addresses.insert(host, listener.local_addr().unwrap().to_string());
        let endpoint = create_endpoint(Identity::Catalog(host));
        let handle_request = handle_request.clone();
        let handle_stream = move |mut stream: Stream| {
            let handle_request = handle_request.clone();
            async move {
                if let Ok(request) = stream.receive_message().await {
                    handle_request(host.0 as usize, request, stream).await;
                }
            }
        };
        tokio::spawn(async move { endpoint.serve_streams(listener, handle_stream).await });
    }
    let endpoint = create_endpoint(caller);
    move || CatalogClient::new(endpoint.clone(), addresses.clone())
}

/// Host `i` answers every request with `replies[i]`.
async fn check_leader_is_found(replies: [CatalogReply<()>; 5]) {
    let create_client = start_replicas(move |index, mut stream| {
        let reply = replies[index].clone();
        async move { drop(stream.send_message(&reply).await) }
    });
    for _ in 0..CLIENT_COUNT {
        create_client().open_report_stream().await.unwrap();
    }
}

#[tokio::test]
async fn replica_that_names_a_restarted_leader_does_not_hide_the_new_one() {
    let reason = "it has not caught up since its restart".to_owned();
    let restarted = Err(CatalogFailure::Unavailable { reason });
    let [current, stale] = [4, 1].map(build_redirect);
    check_leader_is_found([current.clone(), restarted, stale, current, Ok(())]).await;
}

#[tokio::test]
async fn replicas_that_name_each_other_do_not_hide_the_leader() {
    let [first, second, third, fourth] = [1, 0, 3, 2].map(build_redirect);
    check_leader_is_found([first, second, third, fourth, Ok(())]).await;
}

#[tokio::test]
async fn queued_mutation_is_sent_again_beside_an_undecided_hedge() {
    let (has_hedge, reply_count) = (Arc::new(Notify::new()), Arc::new(AtomicUsize::new(0)));
    let create_client = start_replicas(move |index, mut stream| {
        let (has_hedge, reply_count) = (has_hedge.clone(), reply_count.clone());
        async move {
            if index > 0 {
                has_hedge.notify_one();
                return std::future::pending().await;
            }
            let refusal = if reply_count.fetch_add(1, Relaxed) == 0 {
                has_hedge.notified().await;
                Refusal::QueueTimeout
            } else {
                Refusal::BucketNotEmpty
            };
            let reply: CatalogReply<Result<(), Refusal>> = Ok(Err(refusal));
            drop(stream.send_message(&reply).await);
        }
    });
    let result = create_client().run_command(build_mutation()).await;
    assert_eq!(result, Err(Refusal::BucketNotEmpty.into()));
}

#[tokio::test]
async fn request_times_out_although_every_timer_is_late() {
    let (pki, host) = (TestCluster::new(), CatalogHostId(0));
    let [replica, endpoint] = [Identity::Catalog(host), Identity::Admin].map(|identity| {
        let credentials = pki.issue_credentials(identity);
        Endpoint::new(credentials, Executors::from_current_runtime()).unwrap()
    });
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let addresses = [(host, listener.local_addr().unwrap().to_string())].into();
    // Keeps the stream open without a reply, and blocks the runtime's only thread.
    let handle_stream = async |_stream: Stream| loop {
        std::thread::sleep(2 * MAX_TIMER_DELAY);
        tokio::task::yield_now().await;
    };
    tokio::spawn(async move { replica.serve_streams(listener, handle_stream).await });
    let client = CatalogClient::new(endpoint, addresses);
    let result = timeout(Duration::from_secs(60), client.get_status()).await;
    let error = result.expect("no timeout within 60 s").unwrap_err();
    assert!(matches!(error, CatalogError::Unavailable { .. }), "{error}");
}

/// Host 0 leads, answers renewals, and never answers a mutation.
#[tokio::test]
async fn waiting_mutations_share_their_hedges_and_do_not_report_a_leader_that_answers() {
    const MUTATION_COUNT: usize = 500;
    let requests = Arc::new(parking_lot::Mutex::new(Vec::new()));
    let follower_requests = requests.clone();
    let identity = Identity::Gateway(GatewayId {
        hospital: HospitalId(1),
        index: 0,
    });
    let create_client = start_replicas_for_caller(identity, move |index, request, mut stream| {
        let requests = follower_requests.clone();
        async move {
            let reply: CatalogReply<Result<(), Refusal>> = match (index, request) {
                (0, CatalogRequest::Command(Command::Mutate(_), ..)) => {
                    std::future::pending().await
                }
                (0, _) => Ok(Ok(())),
                (_, request) => {
                    requests.lock().push(request);
                    build_redirect(0).map(Ok)
                }
            };
            drop(stream.send_message(&reply).await);
        }
    });
    let client = create_client();
    let renewal = Command::RenewLease {
        lease: LeaseId([1; 16]),
        incarnation: Default::default(),
    };
    client.run_command(renewal.clone()).await.unwrap();
    let started_at = std::time::Instant::now();
    let mutations = (0..MUTATION_COUNT).map(|_| client.run_command(build_mutation()));
    let renew_lease = async {
        loop {
            client.run_command(renewal.clone()).await.unwrap();
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        results = futures::future::join_all(mutations) => assert!(results.iter().all(Result::is_err)),
        () = renew_lease => {}
    }
    // A burst of 64, and 50 a second.
    let max_count = 64 + started_at.elapsed().as_millis() as usize / 20;
    let requests = requests.lock();
    let is_mutation =
        |request: &&_| matches!(request, CatalogRequest::Command(Command::Mutate(_), ..));
    let hedge_count = requests.iter().filter(is_mutation).count();
    assert!(
        (1..=max_count).contains(&hedge_count),
        "hedge_count={hedge_count}"
    );
    let is_report = |request: &_| matches!(request, CatalogRequest::ReportUnreachableLeader(_));
    assert!(!requests.iter().any(is_report));
}

#[tokio::test]
async fn closure_of_a_lease_carries_the_acknowledged_positions() {
    let position = BranchPosition {
        incarnation: Default::default(),
        index: Default::default(),
        branch: Some(BranchId(7)),
    };
    let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
    let identity = Identity::Gateway(GatewayId {
        hospital: HospitalId(1),
        index: 0,
    });
    let create_client = start_replicas_for_caller(identity, move |_, request, mut stream| {
        let sender = sender.clone();
        async move {
            let CatalogRequest::Command(command, _, positions) = request else {
                return drop(stream.send_message(&CatalogReply::Ok(())).await);
            };
            let mut acknowledgement = Acknowledgement::default();
            match command {
                Command::Mutate(_) => acknowledgement.position = Some(position),
                _ => drop(sender.send(positions)),
            }
            let reply: CatalogReply<Result<_, Refusal>> = Ok(Ok(acknowledgement));
            drop(stream.send_message(&reply).await);
        }
    });
    let client = create_client();
    client.run_command(build_mutation()).await.unwrap();
    let lease = LeaseId([1; 16]);
    let closure = Command::CloseLease { lease };
    client.run_command(closure).await.unwrap();
    assert_eq!(receiver.recv().await.unwrap(), Some(vec![position]));
}
