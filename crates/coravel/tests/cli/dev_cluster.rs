//! `dev`, and administration of the cluster that it starts.

use crate::support::{Workspace, count_processes, wait_until};
use coravel_devcluster::DevCluster;
use rustix::process::{Pid, Signal, kill_process};
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::{Command, Stdio};

const ADMIN_CONFIG: &str = "cluster/admin.toml";

fn run_admin_command(workspace: &Workspace, arguments: &str) -> String {
    workspace.run_command(&format!("{arguments} --config {ADMIN_CONFIG}"))
}

#[tokio::test(flavor = "multi_thread")]
async fn cluster_reopens_with_its_ports_keys_and_data() {
    let workspace = Workspace::new();
    workspace.run_command(
        "dev up --dir cluster --detach --s3-tls --second-hospital --set log.format=json",
    );
    let metadata = fs::metadata(workspace.get_path("cluster/cluster.json")).unwrap();
    assert_eq!(metadata.permissions().mode() & 0o777, 0o600);
    let cluster = DevCluster::open(&workspace.get_path("cluster")).unwrap();
    let client = cluster.create_s3_clients("scans").unwrap().remove(0);
    client.create_bucket().await.unwrap();
    let upload = client.create_upload("a/b c").await.unwrap();
    let etag = client
        .upload_part("a/b c", &upload, 1, "content")
        .await
        .unwrap();
    client
        .complete_upload("a/b c", &upload, &[etag])
        .await
        .unwrap();

    workspace.run_command("dev down --dir cluster");
    assert_eq!(count_processes(cluster.get_directory()), 0);
    workspace.run_command("dev up --dir cluster --detach");
    assert_eq!(client.get_range("a/b c", 1..=3).await.unwrap(), "ont");
    assert_eq!(
        client.list_objects("a/", None).await.unwrap().objects[0].key,
        "a/b c"
    );
    let other_config = cluster.get_s3_config("hospital1-gateway0").unwrap();
    let other_client = coravel_s3_client::S3Client::new(&other_config, "scans").unwrap();
    assert_eq!(
        other_client
            .get_object("a/b c")
            .await
            .unwrap_err()
            .get_status(),
        Some(404)
    );
    client.delete_object("a/b c").await.unwrap();
    assert_eq!(
        client.head_object("a/b c").await.unwrap_err().get_status(),
        Some(404)
    );
    let log = fs::read_to_string(workspace.get_path("cluster/op0-node0/log")).unwrap();
    assert!(log.starts_with('{'), "{log}");
}

#[tokio::test]
async fn down_ends_paused_and_restarted_processes_only() {
    let workspace = Workspace::new();
    workspace.run_command("dev up --dir cluster --detach");
    let cluster = DevCluster::open(&workspace.get_path("cluster")).unwrap();
    cluster.pause_processes(&["op1-node0", "catalog2"]).unwrap();
    cluster.kill_processes(&["op0-node0"]).unwrap();
    let mut command = workspace.build_command("node --config cluster/op0-node0/config.toml");
    let mut restarted = command.stderr(Stdio::null()).spawn().unwrap();
    cluster.wait_until_ready(&["op0-node0"]).await.unwrap();
    workspace.run_command("dev up --dir cluster --detach");
    let mut foreign = Command::new("sleep").arg("600").spawn().unwrap();
    let mut description = workspace.read_json("cluster/cluster.json");
    description["processes"][0]["pid"] = foreign.id().into();
    fs::write(
        workspace.get_path("cluster/cluster.json"),
        description.to_string(),
    )
    .unwrap();

    workspace.run_command("dev down --dir cluster");
    let foreign_status = foreign.try_wait().unwrap();
    foreign.kill().and_then(|()| foreign.wait()).unwrap();
    assert_eq!(foreign_status, None);
    assert_eq!(count_processes(cluster.get_directory()), 0);
    assert!(restarted.wait().unwrap().success());
}

#[test]
fn administration_commands_change_the_status() {
    let workspace = Workspace::new();
    workspace.run_command("dev up --dir cluster --detach");
    workspace.run_command("dev add-operator --dir cluster --name spare --nodes 1");
    let command = format!("operator replace op1 --with op2 --config {ADMIN_CONFIG}");
    workspace.assert_failure(&command, "bound to slot 2 for life");
    run_admin_command(&workspace, "operator replace op1 --with spare");
    let command = format!("operator replace op2 --with spare --config {ADMIN_CONFIG}");
    workspace.assert_failure(&command, "bound to slot 1 for life");

    workspace.run_command("dev add-node --dir cluster --operator op0");
    run_admin_command(&workspace, "node drain op0.0");
    wait_until("the drain", || {
        let status = workspace.get_status(ADMIN_CONFIG);
        let node = &status["nodes"][0];
        status["full_redundancy"] == true
            && node["group_count"] == 0
            && node["unreleased_group_count"] == 0
    });
    run_admin_command(&workspace, "node mark-in 0.0");
    assert_eq!(
        workspace.get_status(ADMIN_CONFIG)["nodes"][0]["state"],
        "In"
    );
    assert!(run_admin_command(&workspace, "scrub start --wait").contains("on 7 nodes: 0 damaged"));

    run_admin_command(&workspace, "revoke operator op1");
    wait_until("the revocation", || {
        workspace.get_status(ADMIN_CONFIG)["operators"][1]["up_node_count"] == 0
    });
    assert!(run_admin_command(&workspace, "status --nodes").contains("replaced"));
    workspace.run_command("dev up --dir cluster --detach");
}

#[tokio::test]
async fn renewed_certificate_is_loaded_without_a_restart() {
    let workspace = Workspace::new();
    workspace.run_command("dev up --dir cluster --detach");
    let cluster = DevCluster::open(&workspace.get_path("cluster")).unwrap();
    let node = cluster.get_description().get_process("op0-node0").unwrap();
    workspace.run_command(
        "certificate issue node 0 --authority cluster/operators/op0 --dir cluster/op0-node0/credentials --validity 2years",
    );
    kill_process(Pid::from_raw(node.pid.unwrap()).unwrap(), Signal::HUP).unwrap();
    wait_until("the reload", || {
        fs::read_to_string(&node.log_file)
            .unwrap()
            .contains("loaded renewed credentials")
    });
    cluster.kill_processes(&["gateway0", "op1-node0"]).unwrap();
    let mut cluster = cluster;
    cluster.start_processes(&["gateway0"]).unwrap();
    cluster.wait_until_ready(&["gateway0"]).await.unwrap();
    // With op1 down, the write needs a new connection to the renewed node.
    let client = cluster.create_s3_clients("scans").unwrap().remove(0);
    client.create_bucket().await.unwrap();
    client.put_object("key", "content").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn access_key_has_its_rights_until_it_is_revoked() {
    let workspace = Workspace::new();
    workspace.run_command("dev up --dir cluster --detach");
    let run_key_command = |arguments: &str| {
        workspace.run_command(&format!(
            "access-key {arguments} --config cluster/gateway0/config.toml"
        ))
    };
    let key: serde_json::Value =
        serde_json::from_str(&run_key_command("create --write scans")).unwrap();
    let cluster = DevCluster::open(&workspace.get_path("cluster")).unwrap();
    let mut config = cluster.get_s3_config("gateway0").unwrap();
    config.access_key = key["access_key"].as_str().unwrap().to_owned();
    config.secret_key = key["secret_key"].as_str().unwrap().to_owned();
    let client = coravel_s3_client::S3Client::new(&config, "scans").unwrap();
    client.create_bucket().await.unwrap();
    assert_eq!(
        client.get_object("key").await.unwrap_err().get_status(),
        Some(403)
    );

    let listing = run_key_command("list");
    assert!(listing.contains(&config.access_key) && !listing.contains(&config.secret_key));
    run_key_command(&format!("revoke {}", config.access_key));
    assert!(!run_key_command("list").contains(&config.access_key));
}

#[test]
fn outdated_records_reuse_no_operator_id_and_grant_no_second_slot() {
    let workspace = Workspace::new();
    workspace.run_command("dev up --dir cluster --detach");
    workspace.run_command("dev add-operator --dir cluster --name first");
    let records_path = workspace.get_path("cluster/root/records.toml");
    let backup = fs::read(&records_path).unwrap();
    run_admin_command(&workspace, "operator replace op0 --with first");
    workspace.run_command("dev add-operator --dir cluster --name second");
    fs::write(&records_path, backup).unwrap();

    let command = format!("operator replace op1 --with first --config {ADMIN_CONFIG}");
    workspace.assert_failure(&command, "outdated copy");
    workspace.run_command("dev add-operator --dir cluster --name third");
    let [second, third] = ["second", "third"].map(|name| {
        let output =
            workspace.run_command(&format!("certificate show --dir cluster/operators/{name}"));
        output.split_once(" of cluster").unwrap().0.to_owned()
    });
    assert_ne!(second, third);
}

/// Returns the nanoseconds that the threads called `name` of process `pid` have run.
fn read_thread_run_time(pid: i32, name: &str) -> u64 {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
    let run_times = threads.filter_map(|thread| {
        let read_text = |file| fs::read_to_string(thread.path().join(file)).ok();
        read_text("comm").filter(|text| text.trim() == name)?;
        read_text("schedstat")?
            .split(' ')
            .next()?
            .parse::<u64>()
            .ok()
    });
    run_times.sum()
}

#[tokio::test(flavor = "multi_thread")]
async fn only_large_downloads_use_dedicated_threads() {
    let workspace = Workspace::new();
    workspace.run_command("dev up --dir cluster --detach");
    let cluster = DevCluster::open(&workspace.get_path("cluster")).unwrap();
    let client = cluster.create_s3_clients("scans").unwrap().remove(0);
    client.create_bucket().await.unwrap();
    let gateway = cluster.get_description().get_process("gateway0").unwrap();
    let read_run_time = || read_thread_run_time(gateway.pid.unwrap(), "dedicated");
    for (size, uses_dedicated_thread) in [(1 << 20, false), (8 << 20, true)] {
        let content = Vec::from_iter((0..size).map(|index| (index % 251) as u8));
        client.put_object("key", content.clone()).await.unwrap();
        assert!(client.get_object("key").await.unwrap() == content);
        assert_eq!(read_run_time() > 0, uses_dedicated_thread, "size={size}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn processes_share_a_scheduling_group_and_only_large_uploads_use_upload_threads() {
    let workspace = Workspace::new();
    workspace.run_command("dev up --dir cluster --detach");
    let cluster = DevCluster::open(&workspace.get_path("cluster")).unwrap();
    let groups = cluster.list_scheduling_groups().unwrap();
    assert_eq!(groups.len(), 1, "{groups:?}");

    let client = cluster.create_s3_clients("scans").unwrap().remove(0);
    client.create_bucket().await.unwrap();
    let node = cluster.get_description().get_process("op0-node0").unwrap();
    let read_upload_time = || read_thread_run_time(node.pid.unwrap(), "upload");
    let initial_time = read_upload_time();
    client.put_object("small", vec![1; 300_000]).await.unwrap();
    assert_eq!(read_upload_time(), initial_time);
    client.put_object("large", vec![1; 8 << 20]).await.unwrap();
    wait_until("work on the upload threads", || {
        read_upload_time() > initial_time
    });

    let mut command = Command::new("setsid");
    let arguments = ["dev", "add-node", "--operator", "op0", "--dir"];
    command
        .args(["--wait", env!("CARGO_BIN_EXE_coravel")])
        .args(arguments);
    let output = command.arg(cluster.get_directory()).output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{message}");
    let uses_autogroups = groups.iter().any(|group| group.starts_with("session"));
    assert_eq!(
        message.contains("reads do not precede repair"),
        uses_autogroups,
        "{message}"
    );
    workspace.run_command("dev down --dir cluster");
}
