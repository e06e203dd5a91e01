//! Writes of a gateway that receives a cluster map later than the nodes.

use crate::support::*;
use coravel_admin::{ConfigFile, Role};
use coravel_runtime::Executors;
use coravel_s3::GatewayConfig;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::sleep;

/// Holds the traffic from `target` back while `is_paused` is true.
async fn forward_connection(
    mut client: TcpStream,
    target: String,
    mut is_paused: watch::Receiver<bool>,
) -> std::io::Result<()> {
    let mut server = TcpStream::connect(target).await?;
    let (mut client_reader, mut client_writer) = client.split();
    let (mut server_reader, mut server_writer) = server.split();
    let downlink = async {
        let mut buffer = vec![0; 16 << 10];
        while let size @ 1.. = server_reader.read(&mut buffer).await? {
            drop(is_paused.wait_for(|is_paused| !is_paused).await);
            client_writer.write_all(&buffer[..size]).await?;
        }
        Ok(())
    };
    tokio::select! {
        result = downlink => result,
        result = tokio::io::copy(&mut client_reader, &mut server_writer) => result.map(drop),
    }
}

/// Replaces the fixture's client by one that reaches the catalog through proxies.
async fn insert_catalog_proxies(fixture: &mut Fixture, is_paused: watch::Receiver<bool>) {
    let process = fixture.cluster.get_description().get_process("gateway0");
    let config = ConfigFile::read(&process.unwrap().config_file).unwrap();
    let (service, _): (_, GatewayConfig) = config.parse_process(Role::Gateway).unwrap();
    let mut context = service
        .create_context(Role::Gateway, Executors::from_current_runtime())
        .unwrap();
    for address in context.catalog_addresses.values_mut() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let target = std::mem::replace(address, listener.local_addr().unwrap().to_string());
        let is_paused = is_paused.clone();
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(forward_connection(
                    client,
                    target.clone(),
                    is_paused.clone(),
                ));
            }
        });
    }
    let client = coravel_s3::start_client(&context, &fixture.gateway).await;
    (fixture.client, fixture.context) = (client.unwrap(), context);
}

#[tokio::test(flavor = "multi_thread")]
async fn write_waits_for_the_map_in_which_a_node_has_lost_its_group() {
    let mut fixture = Fixture::start(1, |_| {}).await;
    let (pause_sender, is_paused) = watch::channel(false);
    insert_catalog_proxies(&mut fixture, is_paused).await;
    fixture.cluster.add_operator("spare", None).await.unwrap();
    let dead_nodes = fixture.list_nodes(&[0]);
    fixture.cluster.kill_processes(&dead_nodes).unwrap();
    let content = generate_content(4 * SEGMENT_SIZE, 1);
    fixture.put_object("first", &content).await.unwrap();
    let (name, size) = (build_name("key"), content.len() as u64);
    let attributes = Default::default();
    let start = fixture.client.start_put(&name, size, &attributes);
    let mut writer = start.await.unwrap();

    pause_sender.send_replace(true);
    let administrator = fixture.cluster.get_administrator();
    administrator
        .replace_operator("op1", "spare")
        .await
        .unwrap();
    // The nodes receive the map meanwhile.
    sleep(Duration::from_millis(500)).await;
    let write_object = async {
        writer.write_chunk(content.clone()).await?;
        commit_object(writer).await
    };
    let resume_catalog = async {
        sleep(Duration::from_millis(500)).await;
        pause_sender.send_replace(false);
    };
    tokio::join!(write_object, resume_catalog).0.unwrap();
    fixture.assert_content("key", &content).await;
}
