//! Upgrades the whole `dev up` directory that each earlier release left after a crash.
//!
//! `fixtures/write_dev_cluster_fixture.py` shows their history. The replicas have different
//! checkpoints and logs, placement changes follow the checkpoints, and the last entry is uncommitted.

use crate::format_fixture::{compute_digest, run_tar};
use crate::support::*;
use anyhow::{Context, Result, bail, ensure};
use coravel_cluster_tests::{
    BUCKET, ReleaseVersion, TestCluster, TestOptions, generate_content, retry_until_ok, wait_until,
};
use coravel_devcluster::{ClusterOptions, DevCluster, Role};
use coravel_protocol::command::CatalogPosition;
use coravel_protocol::query::GetProcess;
use coravel_protocol::status::ClusterStatus;
use coravel_protocol::versions::BucketChange;
use coravel_s3_client::{S3Client, S3Config};
use coravel_types::{FeatureLevel, FeatureRange, GatewayId, Identity, NodeState};
use serde::Deserialize;
use serde_json::Value;
use std::collections::BTreeMap;
use std::fs;
use std::process::Stdio;
use std::time::Duration;
use tokio::process::Command;
use tokio::time::timeout;

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/fixtures");
const FINALIZE: &str = "upgrade finalize";
/// A gateway whose catalog serves answers within this time.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(4);
const MIN_PART_SIZE: usize = 5 << 20;

#[derive(Clone, Copy)]
struct Fixture {
    /// The end of the archive's file name.
    name: &'static str,
    level: FeatureLevel,
}

/// The MD5 of each object's body, by key.
type Digests = BTreeMap<String, String>;

#[derive(Deserialize)]
struct FixtureIndex {
    read_only_key: AccessKey,
    before_backup: Digests,
    after_backup: Digests,
    /// Acknowledged just before the crash, so an archive may lack them.
    #[serde(default)]
    under_load: Digests,
    #[serde(default)]
    unacknowledged: Digests,
    /// The digests of the key `locked` in the bucket `locked`, by version ID.
    #[serde(default)]
    locked_versions: Digests,
    /// All objects of the bucket `sealed`, which has had erasures. A lifecycle rule covers them.
    #[serde(default)]
    sealed_objects: Digests,
    upload_id: String,
    last_part_etag: String,
}

#[derive(Deserialize)]
struct AccessKey {
    access_key: String,
    secret_key: String,
}

/// Returns a stopped cluster that differs from the fixture only in its directory and ports. They
/// are those of a new cluster of the same size.
async fn extract_cluster(
    fixture: Fixture,
    release: ReleaseVersion,
) -> Result<(TestCluster, FixtureIndex)> {
    let mut cluster = TestCluster::start(&TestOptions::default()).await?;
    for operator in ["op0", "op1"] {
        cluster.add_node(operator).await?;
    }
    cluster.kill_processes(&list_process_names(&cluster))?;
    let directory = cluster.get_directory().to_owned();
    let description_file = directory.join("cluster.json");
    let read_description = || {
        anyhow::Ok(serde_json::from_slice::<Value>(&fs::read(
            &description_file,
        )?)?)
    };
    let (template, processes) = (
        read_description()?,
        cluster.get_description().processes.clone(),
    );
    // The directory itself must remain, because it holds the claim on the ports.
    for entry in fs::read_dir(&directory)? {
        let path = entry?.path();
        fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path))?;
    }
    let archive = format!("{FIXTURE_DIRECTORY}/dev-cluster-{}", fixture.name);
    run_tar(
        &directory,
        &["--extract", "--no-same-owner", "--file", &archive],
    )?;

    let original = read_description()?;
    let mut replacements = vec![(
        original["settings"]["directory"]
            .as_str()
            .context("no directory")?
            .to_owned(),
        directory.display().to_string(),
    )];
    for (old, new) in original["processes"]
        .as_array()
        .context("no processes")?
        .iter()
        .zip(&processes)
    {
        ensure!(old["name"] == new.name, "old={old} new={new:?}");
        for (field, address) in [
            ("listen_address", new.listen_address),
            ("metrics_address", new.metrics_address),
        ] {
            replacements.push((
                old[field].as_str().context(field)?.to_owned(),
                address.to_string(),
            ));
        }
    }
    let config_files = processes.iter().map(|process| process.config_file.clone());
    for path in config_files.chain([description_file.clone(), directory.join("admin.toml")]) {
        let text = fs::read_to_string(&path)?;
        fs::write(
            path,
            replacements
                .iter()
                .fold(text, |text, (old, new)| text.replace(old, new)),
        )?;
    }
    let mut description = read_description()?;
    for field in ["ports", "catalog_ports", "first_s3_port"] {
        description["settings"][field] = template["settings"][field].clone();
    }
    fs::write(&description_file, description.to_string())?;

    *cluster = DevCluster::open(&directory)?;
    cluster.s3 = cluster.create_s3_clients(BUCKET)?;
    let names = list_process_names(&cluster);
    cluster.set_binary(&names, &release.find_binary()?)?;
    let index = serde_json::from_slice(&fs::read(directory.join("index.json"))?)?;
    Ok((cluster, index))
}

/// Starts every process, and takes the administrator's steps: a raise below the served levels, and
/// from level 7 a start without a fence, because the nodes' directories are copies.
async fn start_and_raise_level(cluster: &mut TestCluster, level: FeatureLevel) -> Result<()> {
    let names = list_process_names(cluster);
    cluster.start_processes(&names)?;
    if level < FeatureRange::SERVED.min {
        for name in ["catalog0", "op2-node0", "gateway0"] {
            wait_for_raise_advice(cluster, name, level).await?;
        }
        let text = run_words(cluster, FINALIZE).await?;
        ensure!(text.contains(&format!("from {level} to 9")), "{text}");
    }
    if level >= FeatureLevel::TICKETS_AND_LEASES {
        accept_copied_nodes(cluster).await?;
    }
    cluster.wait_until_ready(&names).await?;
    cluster.wait_for_catalog_voters().await?;
    cluster
        .wait_for("writable", |status| status.writable)
        .await
        .map(drop)
}

/// Also accepts the loss of the commits after a backup, if the nodes report one.
async fn accept_copied_nodes(cluster: &TestCluster) -> Result<()> {
    let catalog = cluster.get_administrator().get_catalog();
    retry_until_ok("a lease", async || {
        let status = catalog.get_lease_status().await?;
        if status.problem.is_none() && status.settled.is_some() {
            return Ok(());
        }
        let position = status.lost_head.map(|head| CatalogPosition {
            incarnation: head.position.incarnation,
            index: head.position.index,
        });
        catalog.accept_lost_head(position, true).await?;
        bail!("{status:?}")
    })
    .await
}

async fn wait_for_raise_advice(
    cluster: &TestCluster,
    name: &str,
    level: FeatureLevel,
) -> Result<()> {
    let expected = [
        &format!("at feature level {level},"),
        "`coravel upgrade finalize`",
    ];
    retry_until_ok("the advice to raise the level", async || {
        let text = cluster.request_monitoring(name, "/health/ready").await?;
        ensure!(
            text.contains(" 503 ") && expected.iter().all(|part| text.contains(part)),
            "{name}: {text}"
        );
        Ok(())
    })
    .await
}

async fn raise_restored_level(cluster: &TestCluster, level: FeatureLevel) -> Result<()> {
    wait_for_raise_advice(cluster, "catalog0", level).await?;
    let raising = retry_until_ok("the raise", async || run_words(cluster, FINALIZE).await);
    raising.await.map(drop)
}

/// Returns those of `candidates` that exist.
async fn filter_existing(s3: &S3Client, candidates: &Digests) -> Result<Digests> {
    let mut digests = Digests::new();
    for (key, digest) in candidates {
        match s3.head_object(key).await {
            Err(error) if error.get_status() == Some(404) => {}
            result => {
                result.context(key.clone())?;
                digests.insert(key.clone(), digest.clone());
            }
        }
    }
    Ok(digests)
}

async fn check_digests(s3: &S3Client, digests: &Digests) -> Result<()> {
    for (key, expected) in digests {
        let body = s3.get_object(key).await.context(key.clone())?;
        assert_eq!(&compute_digest(&body), expected, "key={key}");
    }
    Ok(())
}

async fn check_locked_versions(cluster: &TestCluster, index: &FixtureIndex) -> Result<()> {
    let s3 = S3Client::new(&cluster.get_s3_config("gateway0")?, "locked")?;
    for (version_id, expected) in &index.locked_versions {
        let denial = s3.delete_version("locked", version_id).await.unwrap_err();
        assert_eq!(denial.get_status(), Some(403), "{denial}");
        let body = s3.get_version("locked", version_id).await?;
        assert_eq!(&compute_digest(&body), expected, "version_id={version_id}");
    }
    Ok(())
}

async fn check_sealed_objects(cluster: &TestCluster, index: &FixtureIndex) -> Result<()> {
    let Some(key) = index.sealed_objects.keys().next() else {
        return Ok(());
    };
    let s3 = S3Client::new(&cluster.get_s3_config("gateway0")?, "sealed")?;
    let page = s3.list_objects("", None).await?;
    let keys = Vec::from_iter(page.objects.iter().map(|object| &object.key));
    assert_eq!(keys, Vec::from_iter(index.sealed_objects.keys()));
    check_digests(&s3, &index.sealed_objects).await?;
    retry_until_ok("the expiry date", async || {
        let response = s3.head_object(key).await?;
        let text = response.get_header("x-amz-expiration").unwrap_or_default();
        ensure!(text.contains("century"), "x-amz-expiration={text}");
        Ok(())
    })
    .await
}

/// Returns the key and the digest of the object.
async fn complete_upload(s3: &S3Client, index: &FixtureIndex) -> Result<(String, String)> {
    let (key, upload) = ("unfinished", &index.upload_id);
    let first_part = generate_content(1, MIN_PART_SIZE);
    let etags = [
        s3.upload_part(key, upload, 1, first_part.clone()).await?,
        index.last_part_etag.clone(),
    ];
    s3.complete_upload(key, upload, &etags).await?;
    let response = s3.head_object(key).await?;
    assert_eq!(
        response.get_header("content-type"),
        Some("application/dicom")
    );
    Ok((
        key.to_owned(),
        compute_digest(&[&first_part[..], b"last part"].concat()),
    ))
}

async fn check_upgrade_and_rebuild(fixture: Fixture) -> Result<()> {
    let (mut cluster, index) = extract_cluster(fixture, ReleaseVersion::Current).await?;
    start_and_raise_level(&mut cluster, fixture.level).await?;
    let mut digests = filter_existing(&cluster.s3[0], &index.unacknowledged).await?;
    for acknowledged in [&index.before_backup, &index.after_backup, &index.under_load] {
        digests.extend(acknowledged.clone());
    }
    check_digests(&cluster.s3[0], &digests).await?;
    let text = run_words(&cluster, FINALIZE).await?;
    let FeatureRange { min, max } = FeatureRange::SERVED;
    let expected = format!("from {} to {max}", fixture.level.max(min));
    ensure!(text.contains(&expected), "{text}");

    let map = cluster.get_administrator().open_view().await?.get_map();
    let get_identity = |name| anyhow::Ok(cluster.get_process(name)?.identity);
    let (Identity::Node(node), Identity::Gateway(gateway)) =
        (get_identity("op0-node0")?, get_identity("gateway0")?)
    else {
        unreachable!("the names give the roles");
    };
    assert_eq!(map.nodes[&node].state, NodeState::Draining);
    assert!(map.is_revoked(Identity::Gateway(GatewayId {
        index: 7,
        ..gateway
    })));

    let config = S3Config {
        access_key: index.read_only_key.access_key.clone(),
        secret_key: index.read_only_key.secret_key.clone(),
        ..cluster.get_s3_config("gateway0")?
    };
    let reader = S3Client::new(&config, BUCKET)?;
    let denial = reader.put_object("denied", "denied").await.unwrap_err();
    assert_eq!(denial.get_status(), Some(403));
    digests.extend([complete_upload(&cluster.s3[0], &index).await?]);
    cluster.wait_until_repaired().await?;

    cluster.wipe_processes(&cluster.list_node_names("op1")?)?;
    cluster.replace_operator("op1", "op6").await?;
    let status = cluster.wait_until_repaired().await?;
    let object_count = digests.len() + index.sealed_objects.len();
    assert_eq!(status.object_count, object_count as u64);
    cluster.verify_objects(digests.keys()).await?;
    check_locked_versions(&cluster, &index).await?;
    // Every read now needs the rebuilt operator.
    cluster.kill_processes(&["op2-node0", "op3-node0"])?;
    check_digests(&reader, &digests).await?;
    check_sealed_objects(&cluster, &index).await?;
    // No replica has stopped for a different state hash, or discarded its upgraded state.
    cluster.wait_for_catalog_voters().await?;
    for name in cluster.list_names(Role::Catalog) {
        let snapshot_count = cluster
            .read_metric(&name, "catalog_snapshots_installed")
            .await?;
        assert_eq!(snapshot_count, 0.0, "name={name}");
    }
    cluster.finish()
}

async fn restore_catalog(cluster: &TestCluster, source: &str) -> Result<()> {
    cluster.wipe_processes(&cluster.list_names(Role::Catalog))?;
    let command = format!("catalog restore --from DIR/{source} --config DIR/catalog0/config.toml");
    run_words(cluster, &command).await.map(drop)
}

/// Checks that the cluster has exactly the objects of `digests`, and the open upload.
async fn finish_with_digests(
    cluster: TestCluster,
    index: &FixtureIndex,
    mut digests: Digests,
) -> Result<()> {
    digests.extend([complete_upload(&cluster.s3[0], index).await?]);
    check_digests(&cluster.s3[0], &digests).await?;
    check_locked_versions(&cluster, index).await?;
    check_sealed_objects(&cluster, index).await?;
    let status = cluster.wait_until_repaired().await?;
    let object_count = digests.len() + index.sealed_objects.len();
    assert_eq!(status.object_count, object_count as u64);
    cluster.verify_objects(digests.keys()).await?;
    cluster.finish()
}

/// Below level 7, starts the cluster as `coravel dev up` does, which raises the level itself.
async fn check_archive_restore(fixture: Fixture) -> Result<()> {
    let (mut cluster, index) = extract_cluster(fixture, ReleaseVersion::Current).await?;
    restore_catalog(&cluster, "archive/host-0").await?;
    if fixture.level >= FeatureLevel::TICKETS_AND_LEASES {
        start_and_raise_level(&mut cluster, fixture.level).await?;
    } else {
        let options = ClusterOptions::new(ReleaseVersion::Current.find_binary()?);
        *cluster = DevCluster::start(cluster.get_directory(), &options).await?;
    }
    cluster.wait_for_catalog_voters().await?;
    let mut digests = index.before_backup.clone();
    digests.extend(index.after_backup.clone());
    for candidates in [&index.under_load, &index.unacknowledged] {
        digests.extend(filter_existing(&cluster.s3[0], candidates).await?);
    }
    finish_with_digests(cluster, &index, digests).await
}

async fn check_backup_restore(fixture: Fixture) -> Result<()> {
    let (mut cluster, index) = extract_cluster(fixture, ReleaseVersion::Current).await?;
    restore_catalog(&cluster, "backup").await?;
    start_and_raise_level(&mut cluster, fixture.level).await?;
    finish_with_digests(cluster, &index, index.before_backup.clone()).await
}

macro_rules! define_fixture_tests {
    ($($module:ident: $name:literal, $level:literal;)*) => {$(
        mod $module {
            use super::*;

            pub const FIXTURE: Fixture = Fixture { name: $name, level: FeatureLevel($level) };

            #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn upgraded_cluster_survives_the_loss_of_an_operator() -> Result<()> {
                check_upgrade_and_rebuild(FIXTURE).await
            }

            #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn archive_is_restored() -> Result<()> {
                check_archive_restore(FIXTURE).await
            }

            #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn backup_file_is_restored() -> Result<()> {
                check_backup_restore(FIXTURE).await
            }
        }
    )*};
}

define_fixture_tests! {
    release_0_1: "0.1.0.tar.gz", 1;
    release_0_2: "0.2.0.tar.xz", 2;
    release_0_3: "0.3.0.tar.xz", 3;
    release_0_4: "0.4.0.tar.xz", 4;
    release_0_5: "0.5.0.tar.xz", 5;
    release_0_6_unfinalized: "0.6.0-unfinalized.tar.xz", 5;
    release_0_6: "0.6.0.tar.xz", 6;
    release_0_7: "0.7.0.tar.xz", 7;
    release_0_8: "0.8.0.tar.xz", 8;
    release_0_9: "0.9.0.tar.xz", 9;
}

/// Level 9 has versioning, but its catalog does not check a bucket's configuration at the deletion.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn write_key_deletes_a_bucket_at_level_9_unless_versioning_is_enabled() -> Result<()> {
    let (mut cluster, _) = extract_cluster(release_0_8::FIXTURE, ReleaseVersion::Current).await?;
    start_and_raise_level(&mut cluster, release_0_8::FIXTURE.level).await?;
    // Release 0.6.0 created the access key, so it has no configure right. Neither bucket is empty.
    let config = cluster.get_s3_config("gateway0")?;
    for (bucket, expected_status) in [("locked", 403), (BUCKET, 409)] {
        let result = S3Client::new(&config, bucket)?.delete_bucket().await;
        assert_eq!(result.unwrap_err().get_status(), Some(expected_status));
    }
    let client = cluster.start_client().await?;
    client.create_bucket("suspended").await?;
    for is_enabled in [true, false] {
        let change = BucketChange::SetVersioning { is_enabled };
        client.change_bucket("suspended", change).await?;
        let result = S3Client::new(&config, "suspended")?.delete_bucket().await;
        let expected = if is_enabled { Err(Some(403)) } else { Ok(()) };
        assert_eq!(result.map_err(|error| error.get_status()), expected);
    }
    client.shut_down().await;
    cluster.finish()
}

/// Finalizes the latest level, and then restores the fixture's backup, which lacks the nodes' heads.
async fn check_restore_after_finalization(fixture: Fixture) -> Result<()> {
    let (mut cluster, index) = extract_cluster(fixture, ReleaseVersion::Current).await?;
    let replicas = cluster.list_names(Role::Catalog);
    for name in &replicas {
        cluster.set_config_value(name, "catalog.replication.lease_duration", "6s")?;
    }
    start_and_raise_level(&mut cluster, fixture.level).await?;
    let catalog = cluster.get_administrator().get_catalog().clone();
    run_words(&cluster, FINALIZE).await?;
    retry_until_ok("a settled head", async || {
        let status = catalog.get_lease_status().await?;
        status.settled.context("no head is settled")
    })
    .await?;
    // A head can settle before the nodes have the map of the finalization.
    let expected = format!("has reached feature level {}", FeatureRange::SERVED.max);
    for name in cluster.list_names(Role::Node) {
        let has_level = async || Ok(cluster.read_log(&name)?.contains(&expected));
        wait_until(&format!("the latest level on {name}"), has_level).await?;
    }

    cluster.kill_processes(&replicas)?;
    restore_catalog(&cluster, "backup").await?;
    cluster.start_processes(&replicas)?;
    raise_restored_level(&cluster, fixture.level).await?;
    retry_until_ok("the advice to accept the loss", async || {
        let text = run_words(&cluster, "status").await?;
        ensure!(text.contains("--through"), "{text}");
        Ok(())
    })
    .await?;
    assert!(cluster.accept_lost_heads().await?.is_some());
    let status = cluster
        .wait_for("writable", |status| status.writable)
        .await?;
    assert!(status.processes.feature_level >= FeatureRange::SERVED.min);
    let has_latest_level =
        |status: &ClusterStatus| status.processes.feature_level == FeatureRange::SERVED.max;
    cluster
        .wait_for("the latest level", has_latest_level)
        .await?;
    let names = list_process_names(&cluster);
    cluster.wait_until_ready(&names).await?;
    finish_with_digests(cluster, &index, index.before_backup.clone()).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backup_of_level_5_is_restored_after_the_finalization() -> Result<()> {
    check_restore_after_finalization(release_0_5::FIXTURE).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backup_of_level_6_is_restored_after_the_finalization() -> Result<()> {
    check_restore_after_finalization(release_0_6::FIXTURE).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backup_of_level_8_is_restored_after_the_finalization() -> Result<()> {
    check_restore_after_finalization(release_0_8::FIXTURE).await
}

/// Fails unless the gateway answers a lookup of `key` with 503, or not within `REFUSAL_TIMEOUT`.
async fn check_lookup_is_refused(cluster: &TestCluster, key: &str) -> Result<()> {
    if let Ok(result) = timeout(REFUSAL_TIMEOUT, cluster.s3[0].head_object(key)).await {
        let status = result.as_ref().err().map(|error| error.get_status());
        ensure!(matches!(status, Some(None | Some(503))), "{result:?}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backup_without_an_epoch_answers_no_gateway_before_the_nodes_report() -> Result<()> {
    let (mut cluster, _) = extract_cluster(release_0_6::FIXTURE, ReleaseVersion::Current).await?;
    start_and_raise_level(&mut cluster, release_0_6::FIXTURE.level).await?;
    run_words(&cluster, FINALIZE).await?;
    cluster.s3[0].put_object("later", "later").await?;
    let catalog = cluster.get_administrator().get_catalog().clone();
    retry_until_ok("a settled head", async || {
        let status = catalog.get_lease_status().await?;
        status.settled.context("no head is settled")
    })
    .await?;

    let (replicas, nodes) = (
        cluster.list_names(Role::Catalog),
        cluster.list_names(Role::Node),
    );
    cluster.kill_processes(&replicas)?;
    cluster.pause_processes(&nodes)?;
    restore_catalog(&cluster, "backup").await?;
    cluster.start_processes(&replicas)?;
    raise_restored_level(&cluster, release_0_6::FIXTURE.level).await?;
    let status = retry_until_ok("a leader", async || Ok(catalog.get_lease_status().await?)).await?;
    check_lookup_is_refused(&cluster, "later").await?;
    let problem = status.problem.context("the status has no problem")?;
    ensure!(problem.contains("refuses gateways"), "{problem}");

    cluster.kill_processes(&["gateway0"])?;
    cluster.start_processes(&["gateway0"])?;
    retry_until_ok("a started gateway without a map", async || {
        let text = cluster
            .request_monitoring("gateway0", "/health/ready")
            .await?;
        ensure!(text.contains("has sent no cluster map"), "{text}");
        Ok(())
    })
    .await?;

    cluster.resume_processes(&nodes)?;
    let find_lost_head = retry_until_ok("a lost head", async || {
        let status = catalog.get_lease_status().await?;
        status.lost_head.context("no head is lost")
    });
    tokio::try_join!(find_lost_head, check_lookup_is_refused(&cluster, "later"))?;
    cluster.finish()
}

/// Runs `arguments` with release 0.9.0, in the cluster's directory.
async fn run_previous_release(cluster: &TestCluster, arguments: &str) -> Result<()> {
    let status = Command::new(ReleaseVersion::Previous.find_binary()?)
        .current_dir(cluster.get_directory())
        .args(arguments.split(' '))
        .stdout(Stdio::null())
        .status()
        .await?;
    ensure!(status.success(), "release 0.9.0: {arguments}: {status}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restored_backup_of_level_6_fences_nodes_of_the_previous_release() -> Result<()> {
    let fixture = release_0_6::FIXTURE;
    let (mut cluster, index) = extract_cluster(fixture, ReleaseVersion::Current).await?;
    let nodes = cluster.list_names(Role::Node);
    cluster.set_binary(&nodes, &ReleaseVersion::Previous.find_binary()?)?;
    restore_catalog(&cluster, "backup").await?;
    start_and_raise_level(&mut cluster, fixture.level).await?;
    check_digests(&cluster.s3[0], &index.before_backup).await?;
    let catalog = cluster.get_administrator().get_catalog().clone();
    retry_until_ok("a settled head", async || {
        let status = catalog.get_lease_status().await?;
        status.settled.context("no head is settled")
    })
    .await?;
    cluster.finish()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn catalog_that_the_previous_release_has_restored_serves_throughout_its_upgrade() -> Result<()>
{
    let (mut cluster, index) =
        extract_cluster(release_0_6::FIXTURE, ReleaseVersion::Previous).await?;
    let replicas = cluster.list_names(Role::Catalog);
    cluster.wipe_processes(&replicas)?;
    let restore = "catalog restore --from backup --config catalog0/config.toml";
    run_previous_release(&cluster, restore).await?;
    let names = list_process_names(&cluster);
    cluster.start_and_wait(&names).await?;
    cluster.wait_for_catalog_voters().await?;
    run_previous_release(&cluster, "upgrade finalize --config admin.toml").await?;
    for name in &replicas {
        cluster
            .install_release(&[name], ReleaseVersion::Current)
            .await?;
        check_digests(&cluster.s3[0], &index.before_backup).await?;
    }
    cluster.finish()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unfenced_restore_of_level_6_serves_without_a_fence_quorum() -> Result<()> {
    let (mut cluster, index) =
        extract_cluster(release_0_6::FIXTURE, ReleaseVersion::Current).await?;
    restore_catalog(&cluster, "backup").await?;
    let absent_nodes = ["op3-node0", "op4-node0", "op5-node0"];
    let mut names = list_process_names(&cluster);
    names.retain(|name| !absent_nodes.contains(&name.as_str()));
    cluster.start_processes(&names)?;
    raise_restored_level(&cluster, release_0_6::FIXTURE.level).await?;
    let catalog = cluster.get_administrator().get_catalog().clone();
    let status = retry_until_ok("a leader", async || Ok(catalog.get_lease_status().await?)).await?;
    let problem = status.problem.context("the status has no problem")?;
    ensure!(problem.contains("accept-loss --unfenced"), "{problem}");

    run_words(&cluster, "catalog accept-loss --unfenced").await?;
    let key = index.before_backup.keys().next().context("no object")?;
    retry_until_ok("a lookup", async || {
        Ok(cluster.s3[0].head_object(key).await?)
    })
    .await?;
    cluster.start_and_wait(&absent_nodes).await?;
    check_digests(&cluster.s3[0], &index.before_backup).await?;
    cluster.finish()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn running_process_of_an_older_release_blocks_the_raise() -> Result<()> {
    let fixture = release_0_6::FIXTURE;
    let (mut cluster, index) = extract_cluster(fixture, ReleaseVersion::Current).await?;
    // This release supports the lowest served level, and blocks nothing.
    cluster.set_binary(&["op2-node0"], &ReleaseVersion::Previous.find_binary()?)?;
    let names = list_process_names(&cluster);
    cluster.start_processes(&names)?;
    wait_for_raise_advice(&cluster, "op2-node0", fixture.level).await?;
    let (min, max) = (FeatureLevel(6), FeatureLevel(8));
    let old_gateway = cluster.connect_as_gateway()?;
    // The queries of releases 0.6.0 and 0.8.0.
    for feature_levels in [None, Some(FeatureRange { min, max })] {
        let send_query = async || drop(old_gateway.run_query(GetProcess { feature_levels }).await);
        // Its retries reach every replica, so the leader knows the gateway before the command.
        send_query().await;
        let send_queries = async {
            loop {
                send_query().await;
            }
        };
        let error = tokio::select! {
            biased;
            () = send_queries => unreachable!("the loop does not end"),
            result = run_words(&cluster, FINALIZE) => result.unwrap_err().to_string(),
        };
        for process in &cluster.get_description().processes {
            let advice = format!("stop or upgrade them: {}", process.identity);
            assert_eq!(
                error.contains(&advice),
                process.name == "gateway0",
                "{error}"
            );
        }
    }

    start_and_raise_level(&mut cluster, fixture.level).await?;
    check_digests(&cluster.s3[0], &index.after_backup).await?;
    cluster.finish()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rolling_upgrade_waits_for_the_finalization_of_the_previous_release() -> Result<()> {
    let (mut cluster, index) =
        extract_cluster(release_0_8::FIXTURE, ReleaseVersion::Previous).await?;
    let all_names = list_process_names(&cluster);
    cluster.start_processes(&all_names)?;
    accept_copied_nodes(&cluster).await?;
    cluster.wait_until_ready(&all_names).await?;
    let error = run_words(&cluster, FINALIZE).await.unwrap_err().to_string();
    ensure!(
        error.contains("from 8 to 9") && error.contains("run release 0.9.0"),
        "{error}"
    );

    let names = ["catalog1", "op2-node0", "gateway0"];
    cluster.stop_processes(&names)?;
    cluster.set_binary(&names, &ReleaseVersion::Current.find_binary()?)?;
    cluster.start_processes(&names)?;
    wait_until("the exits", async || Ok(!cluster.is_any_running(&names)?)).await?;
    for name in names {
        let log = cluster.read_log(name)?;
        let expected = ["serves feature level 8", "`coravel upgrade finalize`"];
        ensure!(
            expected.iter().all(|part| log.contains(part)),
            "{name}: {log}"
        );
    }

    cluster
        .install_release(&names, ReleaseVersion::Previous)
        .await?;
    run_previous_release(&cluster, "upgrade finalize --config admin.toml").await?;
    cluster
        .install_release(&names, ReleaseVersion::Current)
        .await?;
    check_digests(&cluster.s3[0], &index.after_backup).await?;
    cluster.finish()
}
