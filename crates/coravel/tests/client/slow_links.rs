//! Reads that share slow links to the nodes.

use crate::support::*;
use coravel_rpc::ClusterView;
use std::net::SocketAddr;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep_until};

const BYTES_PER_SECOND: f64 = 1e6;
/// A late timer lowers the rate only beyond this delay.
const MAX_BURST_DURATION: Duration = Duration::from_millis(200);

/// Limits the traffic from `target` to `bytes_per_second` per connection.
async fn forward_connection(
    mut client: TcpStream,
    target: SocketAddr,
    bytes_per_second: f64,
) -> std::io::Result<()> {
    let mut server = TcpStream::connect(target).await?;
    let (mut client_reader, mut client_writer) = client.split();
    let (mut server_reader, mut server_writer) = server.split();
    let downlink = async {
        let (mut buffer, mut send_at) = (vec![0; 16 << 10], Instant::now());
        while let size @ 1.. = server_reader.read(&mut buffer).await? {
            send_at = send_at.max(Instant::now() - MAX_BURST_DURATION)
                + Duration::from_secs_f64(size as f64 / bytes_per_second);
            sleep_until(send_at).await;
            client_writer.write_all(&buffer[..size]).await?;
        }
        Ok(())
    };
    tokio::select! {
        result = downlink => result,
        result = tokio::io::copy(&mut client_reader, &mut server_writer) => result.map(drop),
    }
}

fn edit_node_config(fixture: &Fixture, name: &str, key: &str, value: &str) {
    let process = fixture.cluster.get_description().get_process(name).unwrap();
    let text = std::fs::read_to_string(&process.config_file).unwrap();
    let mut config: toml::Table = text.parse().unwrap();
    let node = config["node"].as_table_mut().unwrap();
    node.insert(key.into(), value.into());
    std::fs::write(&process.config_file, config.to_string()).unwrap();
}

/// Restarts every node behind a proxy, and waits until the map has the proxies' addresses.
async fn limit_node_links(fixture: &mut Fixture, bytes_per_second: f64) {
    let (names, mut addresses) = (fixture.list_nodes(&[0, 1, 2, 3, 4, 5]), Vec::new());
    fixture.cluster.stop_processes(&names).unwrap();
    for name in &names {
        let process = fixture.cluster.get_description().get_process(name).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, target) = (listener.local_addr().unwrap(), process.listen_address);
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(forward_connection(client, target, bytes_per_second));
            }
        });
        edit_node_config(fixture, name, "advertised_address", &address.to_string());
        addresses.push(address.to_string());
    }
    fixture.cluster.start_processes(&names).unwrap();
    fixture.cluster.wait_until_ready(&names).await.unwrap();
    let view = ClusterView::start(fixture.cluster.get_administrator().get_catalog().clone());
    wait_until("the addresses of the proxies", async || {
        let map = view.get_map();
        let nodes = map.nodes.values();
        let proxied = nodes.filter(|node| addresses.contains(&node.registration.address));
        proxied.count() == names.len()
    })
    .await;
    let client = coravel_s3::start_client(&fixture.context, &fixture.gateway);
    fixture.client = client.await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_that_wait_for_their_turn_on_a_link_outlast_the_stall_timeout() {
    const READ_COUNT: usize = 64;
    let mut fixture = Fixture::start(1, |_| {}).await;
    let content = generate_content(SEGMENT_SIZE - STRIPE_SIZE, 1);
    fixture.put_object("key", &content).await.unwrap();
    fixture.wait_until_intact("key").await;
    // Six links need over 10 s for these reads.
    fixture.gateway.client.stall_timeout = Duration::from_secs(5);
    limit_node_links(&mut fixture, BYTES_PER_SECOND).await;
    let reads = (0..READ_COUNT).map(|_| fixture.assert_content("key", &content));
    futures::future::join_all(reads).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn audit_that_progresses_outlasts_the_stall_timeout() {
    const OBJECT_SIZE: usize = 12 << 20;
    let mut fixture = Fixture::start(1, |config| {
        (config.stripe_data_size, config.segment_size) = (4 * STRIPE_SIZE, OBJECT_SIZE)
    })
    .await;
    let content = generate_content(OBJECT_SIZE, 2);
    fixture.put_object("key", &content).await.unwrap();
    fixture.wait_until_intact("key").await;
    // A projection of 3 MiB needs over 6 s.
    fixture.gateway.client.stall_timeout = Duration::from_secs(5);
    fixture.gateway.client.audit.interval = Duration::from_secs(8);
    fixture.context.metrics = Default::default();
    limit_node_links(&mut fixture, BYTES_PER_SECOND / 2.0).await;
    wait_until("an audit", async || {
        fixture.get_counter("audited_projections") > 0
    })
    .await;
    let status = fixture.cluster.wait_for_redundancy(CONDITION_TIMEOUT).await;
    for operator in status.unwrap().operators {
        assert_eq!(operator.audit_failure_count, 0);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_wait_for_nodes_that_are_busy() {
    const READ_COUNT: usize = 24;
    const OBJECT_SIZE: usize = 12 << 20;
    let mut fixture = Fixture::start(1, |config| {
        (config.stripe_data_size, config.segment_size) = (4 * STRIPE_SIZE, OBJECT_SIZE)
    })
    .await;
    let content = generate_content(OBJECT_SIZE, 3);
    fixture.put_object("key", &content).await.unwrap();
    fixture.wait_until_intact("key").await;
    // A node then has memory for a few of the reads.
    for name in fixture.list_nodes(&[0, 1, 2, 3, 4, 5]) {
        edit_node_config(&fixture, &name, "transfer_memory_bytes", "4 MiB");
    }
    fixture.gateway.client.stall_timeout = Duration::from_secs(60);
    fixture.context.metrics = Default::default();
    limit_node_links(&mut fixture, 10.0 * BYTES_PER_SECOND).await;
    let reads = (0..READ_COUNT).map(|_| fixture.assert_content("key", &content));
    futures::future::join_all(reads).await;
    assert!(fixture.get_counter("source_failures") > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn gateway_that_reaches_no_node_reports_no_projection() {
    let mut fixture = Fixture::start(1, |_| {}).await;
    let content = generate_content(STRIPE_SIZE, 4);
    fixture.put_object("key", &content).await.unwrap();
    fixture.wait_until_intact("key").await;
    fixture.gateway.client.stall_timeout = Duration::from_millis(200);
    fixture.gateway.client.audit.interval = Duration::from_millis(100);
    limit_node_links(&mut fixture, 1.0).await;
    // A projection is reported at its second recheck, after 10 s and the timeouts.
    tokio::time::sleep(Duration::from_secs(20)).await;
    let status = fixture.cluster.wait_for_redundancy(CONDITION_TIMEOUT).await;
    for operator in status.unwrap().operators {
        assert_eq!(operator.audit_failure_count, 0);
    }
}
