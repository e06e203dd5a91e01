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

/// Limits the traffic from `target` to `BYTES_PER_SECOND` per connection.
async fn forward_connection(mut client: TcpStream, target: SocketAddr) -> std::io::Result<()> {
    let mut server = TcpStream::connect(target).await?;
    let (mut client_reader, mut client_writer) = client.split();
    let (mut server_reader, mut server_writer) = server.split();
    let downlink = async {
        let (mut buffer, mut send_at) = (vec![0; 16 << 10], Instant::now());
        while let size @ 1.. = server_reader.read(&mut buffer).await? {
            send_at = send_at.max(Instant::now() - MAX_BURST_DURATION)
                + Duration::from_secs_f64(size as f64 / BYTES_PER_SECOND);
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

/// Restarts every node behind a proxy, and waits until the map has the proxies' addresses.
async fn limit_node_links(fixture: &mut Fixture) {
    let (names, mut addresses) = (fixture.list_nodes(&[0, 1, 2, 3, 4, 5]), Vec::new());
    fixture.cluster.stop_processes(&names).unwrap();
    for name in &names {
        let process = fixture.cluster.get_description().get_process(name).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, target) = (listener.local_addr().unwrap(), process.listen_address);
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(forward_connection(client, target));
            }
        });
        let text = std::fs::read_to_string(&process.config_file).unwrap();
        let mut config: toml::Table = text.parse().unwrap();
        let node = config["node"].as_table_mut().unwrap();
        node.insert("advertised_address".into(), address.to_string().into());
        std::fs::write(&process.config_file, config.to_string()).unwrap();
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
    limit_node_links(&mut fixture).await;
    let reads = (0..READ_COUNT).map(|_| fixture.assert_content("key", &content));
    futures::future::join_all(reads).await;
}
