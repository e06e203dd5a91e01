//! Data that release 0.1.0 wrote in format version 1. Every later release must read it.
//!
//! The archive has each node's and replica's data directory, a keyring with two keys, the expected
//! objects, and a root key that exists only for this test. The node certificates in its catalog have
//! expired and its addresses are stale, so the test issues new credentials and uses new ports.

use crate::certificates::renew_certificate;
use crate::support::*;
use anyhow::{Context, Result, ensure};
use coravel_client::{ETag, ObjectAttributes, ObjectName, Precondition};
use coravel_cluster_tests::disk::copy_directory;
use coravel_cluster_tests::{BUCKET, TestCluster, TestOptions, generate_content};
use coravel_devcluster::{DevCluster, Role};
use coravel_pki::{Authority, Subject};
use coravel_s3_client::{S3Client, S3Config};
use coravel_types::Identity;
use md5::{Digest, Md5};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::path::Path;
use std::{fs, process::Command};

const ARCHIVE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/fixtures/format-1.tar.gz");
const KEYRING: &str = "hospitals/hospital0/keyring";
const INDEX_FILE_NAME: &str = "index.json";
const STORED_HEADERS: [(&str, &str); 2] = [
    ("content-type", "application/dicom"),
    ("x-amz-meta-study", "1.2.3"),
];

#[derive(Serialize, Deserialize)]
struct FixtureIndex {
    access_key: String,
    secret_key: String,
    /// By process name.
    identities: BTreeMap<String, Identity>,
    /// The MD5 of each object's body, by key. Only a multipart object lacks `STORED_HEADERS`.
    digests: BTreeMap<String, String>,
}

pub fn compute_digest(body: &[u8]) -> String {
    hex::encode(Md5::digest(body))
}

pub fn run_tar(directory: &Path, arguments: &[&str]) -> Result<()> {
    let status = Command::new("tar")
        .current_dir(directory)
        .args(arguments)
        .status()?;
    ensure!(status.success(), "tar {arguments:?}: {status}");
    Ok(())
}

/// Returns the names of the catalog replicas and nodes.
fn list_stateful_names(cluster: &TestCluster) -> Vec<String> {
    [Role::Catalog, Role::Node]
        .map(|role| cluster.list_names(role))
        .concat()
}

fn replace_credentials(root: &Authority, identity: Identity, directory: &Path) -> Result<()> {
    let issuer = match identity {
        Identity::Node(id) => root.issue_authority(Subject::Operator(id.operator))?,
        Identity::Gateway(id) => root.issue_authority(Subject::Hospital(id.hospital))?,
        Identity::Catalog(_) | Identity::Admin => root.clone(),
    };
    fs::remove_dir_all(directory)?;
    Ok(issuer.issue_credentials(identity)?.save(directory)?)
}

/// Gives the processes of a new cluster the data and the root of `fixture`.
async fn start_fixture_cluster(fixture: &Path, index: &FixtureIndex) -> Result<TestCluster> {
    let mut cluster = TestCluster::start(&TestOptions::default()).await?;
    cluster.kill_processes(&list_process_names(&cluster))?;
    let (directory, root) = (
        cluster.get_directory().to_owned(),
        Authority::load(&fixture.join("root"))?,
    );
    replace_credentials(&root, Identity::Admin, &directory.join("admin"))?;
    for process in &cluster.get_description().processes {
        replace_credentials(
            &root,
            index.identities[&process.name],
            &process.credentials_dir,
        )?;
    }
    let names = list_stateful_names(&cluster);
    for name in &names {
        copy_directory(
            &fixture.join(name).join("data"),
            &cluster.get_process(name)?.data_dir,
        )?;
    }
    fs::copy(fixture.join(KEYRING), directory.join(KEYRING))?;
    *cluster = DevCluster::open(&directory)?;
    cluster.start_processes(&names)?;
    let text = run_words(&cluster, "upgrade finalize").await?;
    ensure!(text.contains("from 1 to 9"), "{text}");
    // A ready node has registered its new address.
    cluster.start_and_wait(&names).await?;
    cluster.start_and_wait(&["gateway0"]).await?;
    Ok(cluster)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn format_version_1_is_served_repaired_and_salvaged() -> Result<()> {
    let fixture = tempfile::tempdir()?;
    let fixture = fixture.path();
    run_tar(
        fixture,
        &["--extract", "--no-same-owner", "--file", ARCHIVE],
    )?;
    let index: FixtureIndex = serde_json::from_slice(&fs::read(fixture.join(INDEX_FILE_NAME))?)?;
    let mut cluster = start_fixture_cluster(fixture, &index).await?;
    let config = S3Config {
        access_key: index.access_key,
        secret_key: index.secret_key,
        ..cluster.get_s3_config("gateway0")?
    };
    let s3 = S3Client::new(&config, BUCKET)?;
    let status = cluster.wait_until_repaired().await?;
    assert_eq!(
        (status.object_count, status.repair.restored_bytes),
        (index.digests.len() as u64, 0)
    );
    for (key, expected) in &index.digests {
        let response = s3.open_object(key).await.context(key.clone())?;
        for (name, value) in STORED_HEADERS.iter().filter(|_| key != "multipart") {
            assert_eq!(response.get_header(name), Some(*value), "key={key}");
        }
        assert_eq!(
            &compute_digest(&response.read_body().await?),
            expected,
            "key={key}"
        );
    }
    cluster.verify_objects(index.digests.keys()).await?;
    cluster.wipe_processes(&["op0-node0"])?;
    cluster.start_and_wait(&["op0-node0"]).await?;
    s3.put_object("new", "new").await?;
    cluster.wait_until_repaired().await?;
    cluster.verify_objects(index.digests.keys()).await?;

    let paths = [
        KEYRING,
        "salvaged",
        "op0-node0",
        "op2-node0",
        "op3-node0",
        "op5-node0",
    ];
    let paths = paths.map(|path| fixture.join(path).display().to_string());
    let mut arguments = vec!["salvage", "--keyring", &paths[0], "--output"];
    arguments.extend(paths[1..].iter().map(String::as_str));
    let error = cluster.run_command(&arguments).await.unwrap_err();
    let expected = "1 keys are ambiguous and 0 writes are incomplete (see report.jsonl), 0 segments \
                    have fewer than 4 projections, 0 do not open with this keyring, and 0 directories";
    ensure!(error.to_string().contains(expected), "{error}");
    for (key, expected) in &index.digests {
        let directory = match key.as_str() {
            "overwritten" => "salvaged/candidates/1/objects",
            _ => "salvaged/objects",
        };
        let body = fs::read(fixture.join(directory).join(BUCKET).join(key))?;
        assert_eq!(&compute_digest(&body), expected, "key={key}");
    }
    cluster.finish()
}

/// Returns the body. S3 requires parts of 5 MiB, so the SDK completes the upload.
async fn write_multipart_object(cluster: &TestCluster, key: &str) -> Result<Vec<u8>> {
    let upload = cluster.s3[0].create_upload(key).await?;
    cluster.s3[0]
        .upload_part(key, &upload, 1, "superseded")
        .await?;
    let bodies = [generate_content(101, 20_000), generate_content(102, 500)];
    for (part_number, body) in (1..).zip(&bodies) {
        cluster.s3[0]
            .upload_part(key, &upload, part_number, body.clone())
            .await?;
    }
    let name = ObjectName {
        bucket: BUCKET.to_owned(),
        key: key.to_owned(),
    };
    let client = cluster.start_client().await?;
    let list = client.list_all_parts(&name, upload.parse()?).await?;
    let attributes = ObjectAttributes {
        etag: ETag {
            md5: Md5::digest(bodies.each_ref().map(Md5::digest).concat()).into(),
            part_count: Some(2),
        },
        part_sizes: bodies.iter().map(|body| body.len() as u64).collect(),
        ..list.upload.attributes
    };
    let (upload, tags) = (list.upload.upload, &list.upload.tags);
    client
        .complete_upload(
            &name,
            upload,
            &list.parts,
            &attributes,
            tags,
            Precondition::None,
        )
        .await?;
    client.shut_down().await;
    Ok(bodies.concat())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "writes a fixture to target/tmp, for a new format version; never replace a released one"]
async fn write_fixture() -> Result<()> {
    let settings = [
        "gateway.client.stripe_data_size=4096",
        "gateway.client.segment_size=16384",
    ];
    let mut cluster = TestCluster::start(&TestOptions::default().with_settings(&settings)).await?;
    let s3 = cluster.s3[0].with_header("x-amz-tagging", "kind=scan");
    let s3 = STORED_HEADERS
        .iter()
        .fold(s3, |s3, (name, value)| s3.with_header(name, value));
    let mut digests = BTreeMap::new();
    let mut put_object = async |key: &str, size: usize| {
        let body = generate_content(size as u64, size);
        digests.insert(key.to_owned(), compute_digest(&body));
        s3.put_object(key, body).await
    };
    for (key, size) in [
        ("empty", 0),
        ("one-byte", 1),
        ("one-stripe", 4096),
        ("overwritten", 100),
        ("overwritten", 200),
    ] {
        put_object(key, size).await?;
    }
    let output = run_words(&cluster, &format!("keyring add-key --file DIR/{KEYRING}")).await?;
    let id = output.split(' ').nth(2).context("no key ID")?;
    run_words(
        &cluster,
        &format!("keyring backup --file DIR/{KEYRING} --output DIR/backup"),
    )
    .await?;
    run_words(
        &cluster,
        &format!("keyring activate-key {id} --file DIR/{KEYRING} --backup DIR/backup"),
    )
    .await?;
    wait_for_metric(&cluster, "gateway0", "keyring_sealing_key_id", id.parse()?).await?;
    put_object("second-key/étude 1", 1000).await?;
    put_object("three-segments", 2 * 16384 + 1).await?;
    let body = write_multipart_object(&cluster, "multipart").await?;
    digests.insert("multipart".to_owned(), compute_digest(&body));
    cluster.wait_until_repaired().await?;
    for name in cluster.list_names(Role::Node) {
        renew_certificate(&cluster, &name, "20s").await?;
        cluster.stop_processes(&[&name])?;
        cluster.start_and_wait(&[&name]).await?;
    }
    cluster.stop_cluster()?;

    let access = cluster.get_s3_config("gateway0")?;
    let processes = cluster.get_description().processes.iter();
    let identities = processes
        .map(|process| (process.name.clone(), process.identity))
        .collect();
    let index = FixtureIndex {
        identities,
        access_key: access.access_key,
        secret_key: access.secret_key,
        digests,
    };
    fs::write(
        cluster.get_directory().join(INDEX_FILE_NAME),
        serde_json::to_vec_pretty(&index)?,
    )?;
    let archive = concat!(env!("CARGO_TARGET_TMPDIR"), "/format.tar.gz");
    let mut arguments = vec![
        "--create",
        "--gzip",
        "--file",
        archive,
        "root",
        KEYRING,
        INDEX_FILE_NAME,
    ];
    let data_dirs: Vec<_> = list_stateful_names(&cluster)
        .iter()
        .map(|name| format!("{name}/data"))
        .collect();
    arguments.extend(data_dirs.iter().map(String::as_str));
    run_tar(cluster.get_directory(), &arguments)?;
    cluster.finish()
}
