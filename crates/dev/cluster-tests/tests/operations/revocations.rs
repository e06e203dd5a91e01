//! Revocations outlast a catalog restore, and a party continues after its key is revoked.

use crate::support::*;
use anyhow::{Result, ensure};
use coravel_admin::{ConfigFile, Role};
use coravel_client::SettingName;
use coravel_cluster_tests::{TestCluster, TestOptions, retry_until_ok, wait_until};
use coravel_pki::Credentials;
use coravel_protocol::query::GetPosition;
use coravel_runtime::Executors;
use coravel_s3::GatewayConfig;
use coravel_s3_client::{S3Client, S3Config};
use coravel_transport::Endpoint;
use std::fs;

fn load_credentials(cluster: &TestCluster, directory: &str) -> Result<Credentials> {
    Ok(Credentials::load(&cluster.get_directory().join(directory))?)
}

/// Waits until every replica refuses `credentials` as revoked.
async fn wait_for_refusal(cluster: &TestCluster, credentials: &Credentials) -> Result<()> {
    let endpoint = Endpoint::new(credentials.clone(), Executors::from_current_runtime())?;
    for replica in cluster.get_description().list_processes(Role::Catalog) {
        let address = replica.listen_address.to_string();
        wait_until("the refusal", async || {
            let stream = endpoint.open_stream(replica.identity, &address, Default::default());
            let exchange = async {
                let mut stream = stream.await?;
                let query =
                    coravel_protocol::catalog::CatalogRequest::Query(GetPosition {}.into(), None);
                stream.send_message(&query).await?;
                stream.receive_bytes().await.map(drop)
            };
            Ok(exchange
                .await
                .is_err_and(|error| error.to_string().contains("Revoked")))
        })
        .await?;
    }
    Ok(())
}

async fn get_read_status(client: &S3Client) -> Option<u16> {
    client
        .get_object("absent")
        .await
        .err()
        .and_then(|error| error.get_status())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restored_catalog_gets_every_revocation_back() -> Result<()> {
    let mut cluster = TestCluster::start(&TestOptions::default().with_gateways(3)).await?;
    let gateway = "--config DIR/gateway0/config.toml";
    let key = run_words(&cluster, &format!("access-key create --read * {gateway}")).await?;
    let key: serde_json::Value = serde_json::from_str(&key)?;
    let id = key["access_key"].as_str().unwrap_or_default();
    let config = S3Config {
        access_key: id.into(),
        secret_key: key["secret_key"].as_str().unwrap_or_default().into(),
        ..cluster.get_s3_config("gateway1")?
    };
    let client = S3Client::new(&config, coravel_cluster_tests::BUCKET)?;
    assert_eq!(get_read_status(&client).await, Some(404));
    let issue = "certificate issue admin --authority DIR/root --dir DIR/disclosed";
    run_words(&cluster, issue).await?;
    run_words(&cluster, "catalog backup --output DIR/backup").await?;

    for command in [
        "revoke key DIR/disclosed/certificates.pem",
        "revoke gateway hospital0.2",
        "revoke operator op5",
        &format!("access-key revoke {id} {gateway}"),
    ] {
        run_words(&cluster, command).await?;
    }
    wait_until("403", async || {
        Ok(get_read_status(&client).await == Some(403))
    })
    .await?;

    // Only gateway 1 returns with its disk, so its own record is the one source of the revocations.
    cluster.stop_processes(&["gateway0", "gateway1", "gateway2"])?;
    let nodes = cluster.list_names(Role::Node);
    cluster.wipe_processes(&nodes)?;
    let replicas = cluster.list_names(Role::Catalog);
    cluster.wipe_processes(&replicas)?;
    let restore = "catalog restore --from DIR/backup --config DIR/catalog0/config.toml";
    run_words(&cluster, restore).await?;
    cluster.start_processes(&replicas)?;
    cluster.accept_unfenced_restore().await?;
    cluster.start_processes(&nodes)?;
    cluster.start_and_wait(&["gateway1"]).await?;
    assert_eq!(get_read_status(&client).await, Some(403));
    for directory in ["disclosed", "gateway2/credentials", "op5-node0/credentials"] {
        wait_for_refusal(&cluster, &load_credentials(&cluster, directory)?).await?;
    }
    wait_until("the access key's removal", async || {
        let keys = run_words(&cluster, &format!("access-key list {gateway}")).await?;
        Ok(keys.lines().count() == 1 && !keys.contains(id))
    })
    .await?;
    wait_for_metric(&cluster, "gateway1", "gateway_catalog_restores_total", 1.0).await?;
    assert!(cluster.read_log("gateway1")?.contains("new incarnation"));
    cluster.finish()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn parties_continue_under_new_keys() -> Result<()> {
    let mut cluster = TestCluster::start(&TestOptions::default()).await?;
    let objects = cluster.put_objects("before", OBJECT_SIZES).await?;
    for (kind, party, leaf_kind, process) in [
        ("operator", "op1", "node", "op1-node0"),
        ("hospital", "hospital0", "gateway", "gateway0"),
    ] {
        let disclosed = load_credentials(&cluster, &format!("{process}/credentials"))?;
        for command in [
            format!("certificate request --dir DIR/{party}-new --output DIR/request"),
            format!("{kind} enrol {party} --new-key --request DIR/request --output DIR/answer"),
            format!("certificate install DIR/answer --dir DIR/{party}-new"),
            format!(
                "certificate issue {leaf_kind} 0 --authority DIR/{party}-new \
                 --dir DIR/{process}/credentials"
            ),
            format!("revoke key DIR/{kind}s/{party}/certificates.pem"),
        ] {
            run_words(&cluster, &command).await?;
        }
        wait_for_refusal(&cluster, &disclosed).await?;
        cluster.stop_processes(&[process])?;
        cluster.start_and_wait(&[process]).await?;
    }

    let disclosed = load_credentials(&cluster, "catalog4/credentials")?;
    let output = run_words(&cluster, "certificate show --dir DIR/catalog4/credentials").await?;
    let key = output
        .split([' ', ','])
        .find(|word| word.len() == 64)
        .unwrap_or_default();
    run_words(&cluster, &format!("revoke key {key}")).await?;
    cluster.stop_processes(&["catalog4"])?;
    fs::remove_dir_all(&cluster.get_process("catalog4")?.credentials_dir)?;
    let issue = "certificate issue catalog 4 --authority DIR/root --dir DIR/catalog4/credentials";
    run_words(&cluster, issue).await?;
    cluster.start_and_wait(&["catalog4"]).await?;
    wait_for_refusal(&cluster, &disclosed).await?;
    cluster.wait_for_catalog_voters().await?;

    // The repair needs op1 as a helper, under its new certificate.
    cluster.stop_processes(&["op5-node0"])?;
    cluster.wipe_processes(&["op0-node0"])?;
    cluster.start_and_wait(&["op0-node0"]).await?;
    retry_until_ok("the repair", async || {
        cluster
            .find_projections("op0-node0", "before2")
            .await
            .and_then(|projections| {
                ensure!(
                    projections.iter().all(|projection| projection.exists()),
                    "{projections:?} are absent"
                );
                Ok(())
            })
    })
    .await?;
    cluster.check_objects(&objects).await?;

    // The command does not depend on the key that it revokes.
    let disclosed = load_credentials(&cluster, "admin")?;
    run_words(&cluster, "revoke key DIR/admin/certificates.pem").await?;
    wait_for_refusal(&cluster, &disclosed).await?;
    fs::remove_dir_all(cluster.get_directory().join("admin"))?;
    run_words(
        &cluster,
        "certificate issue admin --authority DIR/root --dir DIR/admin",
    )
    .await?;
    run_words(&cluster, "status").await?;
    cluster.finish()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keyring_opens_the_access_keys_but_not_their_secrets() -> Result<()> {
    let cluster = TestCluster::start(&TestOptions::default()).await?;
    let file = ConfigFile::read(&cluster.get_process("gateway0")?.config_file)?;
    let (service, config) = file.parse_process::<GatewayConfig>(Role::Gateway)?;
    let context = service.create_context(Role::Gateway, Executors::from_current_runtime())?;
    let client = coravel_s3::start_client(&context, &config).await?;
    let name = SettingName {
        bucket: None,
        name: "access-keys".into(),
    };
    let setting = client.get_setting(&name).await?;
    let content = String::from_utf8(
        setting
            .map(|setting| setting.content.to_vec())
            .unwrap_or_default(),
    )?;
    let access = &cluster.get_description().s3;
    assert!(content.contains(&access.access_key) && !content.contains(&access.secret_key));
    cluster.finish()
}
