//! Leaders and followers that run but cannot serve, and pending changes of the hosts.

use crate::cluster::{Cluster, GATEWAY, HOSTS, Writer, wait_until};
use crate::failed_fsync::FsyncStall;
use crate::proxy::Proxy;
use crate::restarts::{assert_unavailable, list_other_hosts, wait_for_voters};
use coravel_catalog::{CatalogAdmin, CatalogConfig};
use coravel_catalog_raft::storage::DataDir;
use coravel_catalog_raft::types::{ReplicaId, Vote};
use coravel_protocol::catalog::{CatalogReply, CatalogRequest, CommandOutcome};
use coravel_protocol::command::{AdminCommand, Command, Operation, Refusal, SettingName};
use coravel_rpc::{CatalogClient, CatalogError};
use coravel_types::{
    CatalogHostId, Identity, NodeId, OperatorId, Revocation, SegmentId, SoftwareVersion,
};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::{fs, process, time::Duration};
use tempfile::TempDir;

const SETTING_SIZE_BYTES: usize = 256 << 10;
const SETTING_COUNT: usize = 40;
const ROUND_BYTES: usize = SETTING_COUNT * SETTING_SIZE_BYTES;

/// Starts five replicas, and returns the proxy of each by its dialling and its listening host.
async fn start_with_proxies() -> (Cluster, BTreeMap<(u32, u32), Proxy>) {
    start_behind_proxies(Cluster::create()).await
}

async fn start_behind_proxies(mut cluster: Cluster) -> (Cluster, BTreeMap<(u32, u32), Proxy>) {
    let mut proxies = BTreeMap::new();
    let addresses = cluster.addresses.clone();
    for host in HOSTS {
        for (target, address) in cluster.addresses.iter_mut().filter(|(id, _)| id.0 != host) {
            let proxy = Proxy::start(address.clone(), Duration::ZERO).await;
            address.clone_from(&proxy.address);
            proxies.insert((host, target.0), proxy);
        }
        cluster.spawn_host(host);
        cluster.addresses.clone_from(&addresses);
    }
    cluster.start_hosts(&[]).await;
    (cluster, proxies)
}

async fn wait_for_other_leader(cluster: &Cluster, observer: u32, old_leader: u32) {
    wait_until("another replica leads", async || {
        cluster
            .describe_host(observer)
            .await
            .leader
            .filter(|leader| leader.0 != old_leader)
    })
    .await;
}

#[tokio::test]
async fn leader_without_a_quorum_releases_its_last_follower() {
    let (mut cluster, proxies) = start_with_proxies().await;
    let leader = cluster.find_leader().await;
    let followers = list_other_hosts(&[leader]);
    cluster.crash_hosts(&followers[..1]).await;
    for &host in &followers[2..] {
        proxies[&(leader, host)].is_blocked.store(true, Relaxed);
        proxies[&(host, leader)].is_blocked.store(true, Relaxed);
    }
    wait_for_other_leader(&cluster, followers[1], leader).await;
}

#[tokio::test]
async fn leader_with_a_blocked_port_hands_over() {
    let (cluster, proxies) = start_with_proxies().await;
    let leader = cluster.find_leader().await;
    let followers = list_other_hosts(&[leader]);
    for &host in &followers {
        proxies[&(host, leader)].is_blocked.store(true, Relaxed);
    }
    wait_for_other_leader(&cluster, followers[0], leader).await;
}

#[tokio::test]
async fn leader_hands_over_to_a_quorum_that_cannot_reach_its_site() {
    let (cluster, proxies) = start_with_proxies().await;
    let leader = cluster.find_leader().await;
    let followers = list_other_hosts(&[leader]);
    let (site, others) = ([leader, followers[0]], &followers[1..]);
    for &host in others {
        for target in site {
            proxies[&(host, target)].is_blocked.store(true, Relaxed);
        }
    }
    wait_until("the other site is ready under its own leader", async || {
        let leader = cluster.describe_host(others[0]).await.leader?;
        let is_ready = others.iter().all(|&host| cluster.is_host_ready(host));
        (others.contains(&leader.0) && is_ready).then_some(())
    })
    .await;
    cluster.list_buckets_on_host(others[0]).await.unwrap();
}

/// Runs `inject_fault`, which receives the leader, and requires that no election follows.
async fn assert_leader_stays(
    inject_fault: impl AsyncFnOnce(&Cluster, &BTreeMap<(u32, u32), Proxy>, u32),
) {
    let mut cluster = Cluster::create();
    cluster.adjust_config =
        Box::new(|config| config.replication.election_timeout = Duration::from_secs(10));
    let (cluster, proxies) = start_behind_proxies(cluster).await;
    let leader = cluster.find_leader().await;
    let term = cluster.describe_host(leader).await.term;
    inject_fault(&cluster, &proxies, leader).await;
    // A handover that has begun delays the write until an election.
    cluster.create_bucket("first").await;
    assert_eq!(cluster.describe_host(leader).await.term, term);
}

#[tokio::test]
async fn leader_stays_beside_three_followers_with_blocked_outgoing_traffic() {
    assert_leader_stays(async |_, proxies, leader| {
        let blocked_hosts = &list_other_hosts(&[leader])[1..];
        for ((host, _), proxy) in proxies {
            proxy
                .is_blocked
                .store(blocked_hosts.contains(host), Relaxed);
        }
        tokio::time::sleep(Duration::from_secs(8)).await;
    })
    .await;
}

#[tokio::test]
async fn overloaded_leader_stays_although_pings_time_out() {
    assert_leader_stays(async |cluster, _, leader| {
        for _ in 0..8 {
            let pause = cluster.pause_host(leader).await;
            tokio::time::sleep(Duration::from_millis(1700)).await;
            drop(pause);
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    })
    .await;
}

/// Returns the replicas' addresses, with a blocked proxy in place of the leader's.
async fn block_leader_address(cluster: &Cluster) -> BTreeMap<CatalogHostId, String> {
    let mut addresses = cluster.addresses.clone();
    let address = addresses
        .get_mut(&CatalogHostId(cluster.find_leader().await))
        .unwrap();
    let proxy = Proxy::start(address.clone(), Duration::ZERO).await;
    proxy.is_blocked.store(true, Relaxed);
    *address = proxy.address;
    addresses
}

/// Starts replicas that keep their connections to the leader but get no new one, as a tunnel needs.
async fn start_without_tunnels() -> Cluster {
    let (cluster, proxies) = start_with_proxies().await;
    cluster.assert_buckets(&[]).await;
    let leader = cluster.find_leader().await;
    for host in list_other_hosts(&[leader]) {
        proxies[&(host, leader)]
            .refuses_connections
            .store(true, Relaxed);
    }
    cluster
}

#[tokio::test]
async fn leader_that_two_operators_cannot_reach_hands_over() {
    let cluster = start_without_tunnels().await;
    let addresses = block_leader_address(&cluster).await;
    let [first, second] = [1, 2].map(|operator| {
        let node = Identity::Node(NodeId {
            operator: OperatorId(operator),
            index: 0,
        });
        CatalogClient::new(cluster.create_endpoint(node), addresses.clone())
    });
    wait_until("a leader answers", async || {
        let results = tokio::join!(first.open_report_stream(), second.open_report_stream());
        results.0.and(results.1).ok()
    })
    .await;
}

#[tokio::test]
async fn leader_that_a_gateway_cannot_reach_hands_over() {
    let cluster = start_without_tunnels().await;
    let addresses = block_leader_address(&cluster).await;
    let client = CatalogClient::new(cluster.create_endpoint(GATEWAY), addresses);
    wait_until("a leader answers", async || {
        client.list_findings().await.ok()
    })
    .await;
}

#[tokio::test]
async fn first_command_reaches_a_blocked_or_refusing_leader_through_a_follower() {
    let cluster = Cluster::start().await;
    let mut refusing = cluster.addresses.clone();
    let address = refusing
        .get_mut(&CatalogHostId(cluster.find_leader().await))
        .unwrap();
    let proxy = Proxy::start(address.clone(), Duration::ZERO).await;
    proxy.refuses_connections.store(true, Relaxed);
    *address = proxy.address;
    let blocked = block_leader_address(&cluster).await;
    for (addresses, bucket) in [(blocked, "first"), (refusing, "second")] {
        let client = CatalogClient::new(cluster.create_endpoint(GATEWAY), addresses);
        let writer = Writer::open(client).await;
        writer.create_bucket(bucket).await.unwrap();
    }
    cluster.assert_buckets(&["first", "second"]).await;
}

#[tokio::test]
async fn single_node_reports_to_a_blocked_leader_through_a_follower() {
    let cluster = Cluster::start().await;
    let endpoint = cluster.create_endpoint(Identity::Node(NodeId {
        operator: OperatorId(1),
        index: 0,
    }));
    let client = CatalogClient::new(endpoint, block_leader_address(&cluster).await);
    client.open_report_stream().await.unwrap();
}

#[tokio::test]
async fn replica_opens_a_tunnel_only_to_its_leader() {
    let cluster = Cluster::start().await;
    let endpoint = cluster.create_endpoint(GATEWAY);
    let followers = list_other_hosts(&[cluster.find_leader().await]);
    let _pause = cluster.pause_host(followers[0]).await;
    let request = CatalogRequest::OpenTunnel(CatalogHostId(followers[0]));
    let call = cluster.call_host::<()>(&endpoint, followers[1], &request);
    let failure = call.await.0.unwrap_err().to_string();
    assert!(failure.contains("is not its leader"), "{failure}");
}

#[tokio::test]
async fn leader_without_a_quorum_ends_its_monitor() {
    let mut cluster = Cluster::start().await;
    let leader = cluster.find_leader().await;
    let followers = list_other_hosts(&[leader]);
    cluster.crash_hosts(&followers[..3]).await;
    let (endpoint, request) = (
        cluster.create_endpoint(GATEWAY),
        CatalogRequest::ListFindings,
    );
    wait_until("the monitor has ended", async || {
        let call = cluster.call_host::<Vec<(NodeId, SegmentId)>>(&endpoint, leader, &request);
        call.await.0.err()
    })
    .await;
}

/// Makes the next append of `host` block when it opens the end marker.
fn stall_log(cluster: &Cluster, host: u32) {
    let fifo_path = cluster.get_path("fifo");
    let status = process::Command::new("mkfifo").arg(&fifo_path).status();
    assert!(status.unwrap().success());
    fs::rename(fifo_path, cluster.get_data_dir(host).join("log/0.end")).unwrap();
}

#[tokio::test]
async fn stalled_disks_of_a_quorum_end_readiness() {
    let cluster = Cluster::start().await;
    let followers = list_other_hosts(&[cluster.find_leader().await]);
    let writer = Writer::open(cluster.create_client(GATEWAY)).await;
    followers[1..]
        .iter()
        .for_each(|&host| stall_log(&cluster, host));
    tokio::spawn(async move { writer.create_bucket("first").await });
    wait_until("the stalled replicas are not ready", async || {
        followers[1..]
            .iter()
            .all(|&host| !cluster.is_host_ready(host))
            .then_some(())
    })
    .await;
    let admin = cluster.create_client(Identity::Admin);
    let find_problem = async || admin.get_status().await.ok()?.processes.problems.pop();
    let problem = wait_until("the status has a problem", find_problem).await;
    assert!(
        problem.description.contains("no quorum has stored"),
        "{problem:?}"
    );
}

#[tokio::test]
async fn two_followers_rejoin_beside_one_with_a_frozen_disk() {
    let mut cluster = Cluster::start().await;
    let followers = list_other_hosts(&[cluster.find_leader().await]);
    stall_log(&cluster, followers[0]);
    cluster.create_bucket("first").await;
    cluster.crash_hosts(&followers[2..]).await;
    followers[2..]
        .iter()
        .for_each(|&host| cluster.spawn_host(host));
    wait_until("the restarted replicas are ready", async || {
        followers[2..]
            .iter()
            .all(|&host| cluster.is_host_ready(host))
            .then_some(())
    })
    .await;
    cluster.create_bucket("second").await;
}

#[tokio::test]
async fn four_replicas_restart_beside_a_follower_that_stalls_on_an_uncommitted_entry() {
    let mut cluster = Cluster::start().await;
    let writer = Writer::open(cluster.create_client(GATEWAY)).await;
    writer.create_bucket("first").await.unwrap();
    cluster.assert_buckets(&["first"]).await;
    let leader = cluster.find_leader().await;
    let followers = list_other_hosts(&[leader]);
    let pause = cluster.pause_host(leader).await;
    cluster.save_disk(leader, "image");
    drop(pause);
    let last_index = cluster.describe_host(followers[0]).await.last_log_index;
    let stall = FsyncStall::new(cluster.get_data_dir(followers[0]).join("log"));
    cluster.crash_hosts(&followers[1..]).await;
    let registration = Command::RegisterSoftware(SoftwareVersion::get_own());
    let command = tokio::spawn(async move { writer.client.run_command(registration).await });
    wait_until("the follower has received an entry", async || {
        (cluster.describe_host(followers[0]).await.last_log_index > last_index).then_some(())
    })
    .await;
    command.abort();
    cluster.crash_hosts(&[leader]).await;
    cluster.roll_back_disk(leader, "image");
    // After 5 s the follower answers no probe.
    tokio::time::sleep(Duration::from_secs(6)).await;
    let hosts = list_other_hosts(&followers[..1]);
    hosts.iter().for_each(|&host| cluster.spawn_host(host));
    for host in hosts {
        let list_buckets = async || cluster.list_buckets_on_host(host).await.ok();
        cluster.describe_host(host).await;
        let buckets = wait_until("the replica answers", list_buckets).await;
        assert_eq!(Vec::from_iter(buckets), ["first"]);
    }
    cluster.create_bucket("second").await;
    drop(stall);
    cluster.assert_buckets(&["first", "second"]).await;
}

/// One follower syncs the creation of a bucket, and stalls at its next write. If that entry
/// `is_committed`, a second follower has it too, and is rolled back with the leader.
async fn check_entry_of_stalled_follower_is_copied(is_committed: bool, has_later_votes: bool) {
    let mut cluster = Cluster::create();
    // The leader must outlast the copy of its disk.
    cluster.adjust_config =
        Box::new(|config| config.replication.election_timeout = Duration::from_secs(3));
    cluster.start_hosts(&HOSTS).await;
    let writer = Writer::open(cluster.create_client(GATEWAY)).await;
    writer.create_bucket("first").await.unwrap();
    cluster.assert_buckets(&["first"]).await;
    let command = writer.build_mutation(Operation::CreateBucket {
        bucket: "second".into(),
        created_unix_ms: 0,
    });
    let command = command.await.unwrap();
    let leader = cluster.find_leader().await;
    let followers = list_other_hosts(&[leader]);
    let old_hosts = &[leader, followers[1]][..1 + usize::from(is_committed)];
    for &host in old_hosts {
        let _pause = cluster.pause_host(host).await;
        cluster.save_disk(host, &format!("image{host}"));
    }
    let last_index = cluster.describe_host(followers[0]).await.last_log_index;
    cluster.crash_hosts(&followers[old_hosts.len()..]).await;
    let command = tokio::spawn(async move { writer.client.run_command(command).await });
    wait_until("the follower has received an entry", async || {
        (cluster.describe_host(followers[0]).await.last_log_index > last_index).then_some(())
    })
    .await;
    if is_committed {
        command.await.unwrap().unwrap();
    } else {
        command.abort();
    }
    cluster.crash_hosts(old_hosts).await;
    // The follower's promise of an epoch syncs its directory. Its log is not affected.
    let stall = FsyncStall::for_single_path(cluster.get_data_dir(followers[0]));
    for &host in old_hosts {
        cluster.roll_back_disk(host, &format!("image{host}"));
    }
    let hosts = list_other_hosts(&followers[..1]);
    for &host in hosts.iter().filter(|_| has_later_votes) {
        let directory = DataDir::open(&cluster.get_data_dir(host)).unwrap();
        let mut record = directory.load_record(CatalogHostId(host)).unwrap();
        let candidate = ReplicaId::from_founding_host(CatalogHostId(followers[3]));
        record.vote = record
            .vote
            .map(|vote| Vote::new(vote.leader_id.term + 1, candidate));
        directory.save_record(&record).unwrap();
    }
    hosts.iter().for_each(|&host| cluster.spawn_host(host));
    for host in hosts {
        let list_buckets = async || cluster.list_buckets_on_host(host).await.ok();
        cluster.describe_host(host).await;
        let buckets = wait_until("the replica answers", list_buckets).await;
        assert_eq!(Vec::from_iter(buckets), ["first", "second"]);
    }
    drop(stall);
    cluster.assert_buckets(&["first", "second"]).await;
}

#[tokio::test]
async fn four_replicas_copy_the_uncommitted_entry_of_a_stalled_follower() {
    check_entry_of_stalled_follower_is_copied(false, false).await;
}

#[tokio::test]
async fn two_old_disks_copy_the_commit_of_a_stalled_follower() {
    check_entry_of_stalled_follower_is_copied(true, false).await;
}

#[tokio::test]
async fn four_replicas_with_later_votes_copy_the_entry_of_a_stalled_follower() {
    check_entry_of_stalled_follower_is_copied(false, true).await;
}

/// Commits the bucket `first` on the leader and two followers, then stops those two and rolls them
/// back. The leader's links to the others pass no read above `max_size_bytes`.
/// Returns the leader and the hosts with old disks.
async fn roll_back_beside_lagging_followers(
    cluster: &mut Cluster,
    proxies: &BTreeMap<(u32, u32), Proxy>,
    max_size_bytes: usize,
) -> (u32, [u32; 2]) {
    let writer = Writer::open(cluster.create_client(GATEWAY)).await;
    let leader = cluster.find_leader().await;
    let followers = list_other_hosts(&[leader]);
    for &host in &followers[2..] {
        proxies[&(leader, host)]
            .max_size_bytes
            .store(max_size_bytes, Relaxed);
    }
    let old_hosts = [followers[0], followers[1]];
    for host in old_hosts {
        let _pause = cluster.pause_host(host).await;
        cluster.save_disk(host, &format!("image{host}"));
    }
    let name = SettingName {
        bucket: None,
        name: "setting".into(),
    };
    let sealed = vec![0; SETTING_SIZE_BYTES].into();
    writer.create_setting(name, sealed).await.unwrap();
    writer.create_bucket("first").await.unwrap();
    // Several heartbeats.
    tokio::time::sleep(Duration::from_secs(1)).await;
    cluster.crash_hosts(&old_hosts).await;
    for host in old_hosts {
        cluster.roll_back_disk(host, &format!("image{host}"));
    }
    (leader, old_hosts)
}

#[tokio::test]
async fn two_old_disks_await_a_paused_leader_that_announced_its_commit() {
    let (mut cluster, proxies) = start_with_proxies().await;
    let (leader, old_hosts) =
        roll_back_beside_lagging_followers(&mut cluster, &proxies, 8192).await;
    let pause = cluster.pause_host(leader).await;
    old_hosts.iter().for_each(|&host| cluster.spawn_host(host));
    // Each of the four probe rounds before an epoch awaits the leader for 500 ms.
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert_unavailable(&cluster, &old_hosts).await;
    for proxy in proxies.values() {
        proxy.max_size_bytes.store(usize::MAX, Relaxed);
    }
    drop(pause);
    cluster.assert_buckets(&["first"]).await;
}

#[tokio::test]
async fn two_old_disks_await_a_leader_with_a_frozen_disk() {
    let (mut cluster, proxies) = start_with_proxies().await;
    let (leader, old_hosts) = roll_back_beside_lagging_followers(&mut cluster, &proxies, 0).await;
    let stall = FsyncStall::new(cluster.get_data_dir(leader).join("log"));
    old_hosts.iter().for_each(|&host| cluster.spawn_host(host));
    // The write of their fresh entry counts as stalled after 5 s. Until then a quorum is active.
    tokio::time::sleep(Duration::from_secs(12)).await;
    assert_unavailable(&cluster, &old_hosts).await;
    for proxy in proxies.values() {
        proxy.max_size_bytes.store(usize::MAX, Relaxed);
    }
    drop(stall);
    cluster.start_hosts(&[]).await;
    cluster.create_bucket("second").await;
    cluster.assert_buckets(&["first", "second"]).await;
}

#[tokio::test]
async fn two_old_disks_await_an_active_quorum_that_commits_nothing() {
    let (mut cluster, proxies) = start_with_proxies().await;
    let (_, old_hosts) = roll_back_beside_lagging_followers(&mut cluster, &proxies, 0).await;
    old_hosts.iter().for_each(|&host| cluster.spawn_host(host));
    // Their first request for a fresh entry times out after 5 s.
    tokio::time::sleep(Duration::from_secs(7)).await;
    assert_unavailable(&cluster, &old_hosts).await;
    for proxy in proxies.values() {
        proxy.max_size_bytes.store(usize::MAX, Relaxed);
    }
    cluster.assert_buckets(&["first"]).await;
}

async fn start_without_retained_log(
    mut cluster: Cluster,
    adjust_config: fn(&mut CatalogConfig),
) -> Cluster {
    cluster.adjust_config = Box::new(move |config| {
        config.storage.checkpoint_interval = Duration::from_millis(200);
        config.storage.retained_log_bytes = 0;
        adjust_config(config);
    });
    cluster.start_hosts(&HOSTS).await;
    cluster
}

/// Logs at least three times `max_bytes`, and requires a smaller log on `leader` after each round.
async fn assert_log_is_bounded(cluster: &Cluster, leader: u32, max_bytes: usize) {
    let writer = Writer::open(cluster.create_client(GATEWAY)).await;
    // Each round fills more than one log file.
    for _ in 0..3 * max_bytes.div_ceil(ROUND_BYTES) {
        for _ in 0..SETTING_COUNT {
            let name = SettingName {
                bucket: None,
                name: "setting".into(),
            };
            let creation = writer.create_setting(name, vec![0; SETTING_SIZE_BYTES].into());
            let full_error = CatalogError::Refused(Refusal::CatalogFull);
            assert_ne!(creation.await, Err(full_error));
        }
        tokio::time::sleep(Duration::from_millis(500)).await;
        wait_until("the log is purged", async || {
            let size_bytes = cluster.get_metric(leader, "log_bytes") as usize;
            (size_bytes < max_bytes).then_some(())
        })
        .await;
    }
}

/// The target is a learner, because a silent voter retains a sixteenth of the file system.
#[tokio::test]
async fn silent_snapshot_target_does_not_retain_the_log() {
    let mut cluster = start_without_retained_log(Cluster::create(), |_| ()).await;
    let leader = cluster.find_leader().await;
    let proxy = Proxy::start(cluster.add_address(5), Duration::ZERO).await;
    proxy.is_blocked.store(true, Relaxed);
    replace_host(&cluster, (leader + 1) % 5, 5, proxy.address.clone()).await;
    cluster.spawn_host(5);
    wait_until("the learner has joined", async || {
        (cluster.describe_host(5).await.phase == "catching up").then_some(())
    })
    .await;
    assert_log_is_bounded(&cluster, leader, ROUND_BYTES).await;
}

async fn check_paused_voter(cluster: Cluster, max_bytes: usize) {
    let leader = cluster.find_leader().await;
    let _pause = cluster.pause_host((leader + 1) % 5).await;
    assert_log_is_bounded(&cluster, leader, max_bytes).await;
}

#[tokio::test]
async fn paused_voter_does_not_retain_the_log_beyond_max_log_bytes() {
    let limit_log = |config: &mut CatalogConfig| config.storage.max_log_bytes = 1 << 20;
    let cluster = start_without_retained_log(Cluster::create(), limit_log).await;
    check_paused_voter(cluster, ROUND_BYTES).await;
}

#[tokio::test]
async fn paused_voter_does_not_retain_the_log_on_a_low_disk() {
    let reserve_disk = |config: &mut CatalogConfig| config.storage.reserved_bytes = Some(u64::MAX);
    let cluster = start_without_retained_log(Cluster::create(), reserve_disk).await;
    check_paused_voter(cluster, ROUND_BYTES).await;
}

struct TmpfsMount(PathBuf);

impl TmpfsMount {
    fn new(path: &Path, size_bytes: usize) -> Self {
        let mut command = process::Command::new("mount");
        command.args(["-t", "tmpfs", "-o", &format!("size={size_bytes}"), "tmpfs"]);
        assert!(command.arg(path).status().unwrap().success());
        Self(path.to_owned())
    }
}

impl Drop for TmpfsMount {
    fn drop(&mut self) {
        let mut command = process::Command::new("umount");
        drop(command.arg("--lazy").arg(&self.0).status());
    }
}

#[tokio::test]
#[ignore = "mounts a file system, which needs root"]
async fn paused_voter_retains_at_most_a_sixteenth_of_the_file_system() {
    const SIZE_BYTES: usize = 384 << 20;
    let directory = TempDir::new().unwrap();
    let mount = TmpfsMount::new(directory.path(), SIZE_BYTES);
    let cluster = Cluster::create_in(TempDir::new_in(&mount.0).unwrap());
    let cluster = start_without_retained_log(cluster, |_| ()).await;
    // A purge removes whole log files.
    let file_bytes = SIZE_BYTES / 64 + SETTING_SIZE_BYTES;
    check_paused_voter(cluster, SIZE_BYTES / 16 + file_bytes).await;
}

#[tokio::test]
#[ignore = "mounts a file system, which needs root"]
async fn refill_deletes_old_files_early_only_after_a_complete_export() {
    let (mut cluster, proxies) = start_with_proxies().await;
    let writer = Writer::open(cluster.create_client(GATEWAY)).await;
    writer.create_bucket("first").await.unwrap();
    cluster.stop_host(0).await;
    let data_dir = cluster.get_data_dir(0);
    let record = fs::read(data_dir.join("replica")).unwrap();
    let _mount = TmpfsMount::new(&data_dir, 28 << 20);
    fs::write(data_dir.join("replica"), record).unwrap();
    fs::write(data_dir.join("state.redb"), vec![0; 22 << 20]).unwrap();
    for index in 0..SETTING_COUNT {
        let (bucket, name) = (None, format!("setting{index}"));
        let sealed = vec![0; SETTING_SIZE_BYTES].into();
        writer
            .create_setting(SettingName { bucket, name }, sealed)
            .await
            .unwrap();
    }
    let limit_transfers = |max_bytes| {
        for host in list_other_hosts(&[0]) {
            proxies[&(host, 0)]
                .max_total_bytes
                .store(max_bytes, Relaxed);
        }
    };
    limit_transfers(ROUND_BYTES * 9 / 10);
    cluster.spawn_host(0);
    wait_until("the replica has joined", async || {
        (cluster.describe_host(0).await.phase == "catching up").then_some(())
    })
    .await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert!(data_dir.join("retired/0-1/state.redb").exists());
    limit_transfers(usize::MAX);
    cluster.start_hosts(&[]).await;
    cluster.assert_buckets(&["first"]).await;
}

async fn replace_host(cluster: &Cluster, old: u32, new: u32, address: String) {
    let admin = cluster.create_admin();
    admin
        .replace_host(CatalogHostId(old), CatalogHostId(new), address)
        .await
        .unwrap();
}

#[tokio::test]
async fn corrected_address_of_a_new_host_is_used() {
    let mut cluster = Cluster::start().await;
    cluster.crash_hosts(&[2]).await;
    let [mistyped, corrected] = [5, 5].map(|host| cluster.add_address(host));
    replace_host(&cluster, 2, 5, mistyped).await;
    replace_host(&cluster, 5, 2, cluster.addresses[&CatalogHostId(2)].clone()).await;
    replace_host(&cluster, 2, 5, corrected).await;
    cluster.start_hosts(&[5]).await;
    wait_for_voters(&cluster, &[0, 1, 3, 4, 5]).await;
}

#[tokio::test]
async fn leader_that_is_elected_during_a_replacement_accepts_commands() {
    let mut cluster = Cluster::start().await;
    cluster.crash_hosts(&[3, 4]).await;
    let root = cluster.pki.get_authority(coravel_pki::Subject::Root);
    for host in [3, 4] {
        let revocation = Revocation::Identity(Identity::Catalog(CatalogHostId(host)));
        let command = Command::Revoke(root.sign_revocation(revocation).unwrap());
        cluster
            .create_client(Identity::Admin)
            .run_command(command)
            .await
            .unwrap();
    }
    let address = cluster.add_address(5);
    replace_host(&cluster, 3, 5, address).await;
    wait_until("three voters remain", async || {
        let status = cluster
            .create_client(Identity::Admin)
            .get_status()
            .await
            .ok()?;
        (status
            .catalog
            .replicas
            .iter()
            .filter(|replica| replica.is_voter)
            .count()
            == 3)
            .then_some(())
    })
    .await;
    let leader = cluster.find_leader().await;
    let pause = cluster.pause_host(leader).await;
    wait_for_other_leader(&cluster, (leader + 1) % 3, leader).await;
    drop(pause);
    cluster.create_bucket("first").await;
}

#[tokio::test]
async fn replaced_host_rejoins_while_it_votes() {
    let mut cluster = Cluster::start().await;
    let address = cluster.add_address(5);
    replace_host(&cluster, 0, 5, address).await;
    cluster.stop_host(0).await;
    cluster.start_hosts(&[0]).await;
    cluster.crash_hosts(&[3, 4]).await;
    cluster.create_bucket("first").await;
}

#[tokio::test]
async fn successor_of_the_running_leader_joins_without_its_address() {
    let mut cluster = Cluster::start().await;
    let (leader, address) = (cluster.find_leader().await, cluster.add_address(5));
    replace_host(&cluster, leader, 5, address).await;
    let leader_address = cluster.addresses.remove_entry(&CatalogHostId(leader));
    cluster.spawn_host(5);
    cluster.addresses.extend(leader_address);
    let mut voters = list_other_hosts(&[leader]);
    voters.push(5);
    wait_for_voters(&cluster, &voters).await;
    cluster.create_bucket("first").await;
}

#[tokio::test]
async fn replaced_leader_hands_over_before_its_successor_starts() {
    let mut cluster = Cluster::start().await;
    let (leader, address) = (cluster.find_leader().await, cluster.add_address(5));
    replace_host(&cluster, leader, 5, address).await;
    wait_for_other_leader(&cluster, (leader + 1) % 5, leader).await;
    cluster.create_bucket("first").await;
}

#[tokio::test]
async fn corrupt_replica_counts_a_replaced_voter_whose_address_it_lacks() {
    let mut cluster = Cluster::start().await;
    cluster.create_bucket("first").await;
    let address = cluster.add_address(5);
    replace_host(&cluster, 0, 5, address).await;
    cluster.crash_hosts(&[1, 2]).await;
    std::fs::write(cluster.get_data_dir(1).join("state.redb"), [0; 1 << 16]).unwrap();
    let replaced_address = cluster.addresses.remove_entry(&CatalogHostId(0));
    cluster.spawn_host(1);
    cluster.addresses.extend(replaced_address);
    cluster.start_hosts(&[]).await;
    assert_eq!(cluster.get_metric(1, "refills_total"), 1.0);
}

#[tokio::test]
async fn follower_that_receives_no_large_message_is_not_ready() {
    let (cluster, proxies) = start_with_proxies().await;
    let follower = list_other_hosts(&[cluster.find_leader().await])[0];
    for (max_size_bytes, expected) in [(9000, false), (usize::MAX, true)] {
        for host in list_other_hosts(&[follower]) {
            let proxy = &proxies[&(host, follower)];
            proxy.max_size_bytes.store(max_size_bytes, Relaxed);
        }
        wait_until("the readiness has changed", async || {
            (cluster.is_host_ready(follower) == expected).then_some(())
        })
        .await;
    }
}

#[tokio::test]
async fn reported_leader_hands_over_again_until_every_replica_is_reported() {
    let mut cluster = Cluster::start().await;
    let (endpoint, first_leader) = (
        cluster.create_endpoint(GATEWAY),
        cluster.find_leader().await,
    );
    let report_leader = async |cluster: &Cluster, leader: u32| {
        let request = CatalogRequest::ReportUnreachableLeader(CatalogHostId(leader));
        let call = cluster.call_host::<()>(&endpoint, (leader + 1) % 5, &request);
        call.await.0.unwrap();
        tokio::time::sleep(Duration::from_secs(1)).await;
        Some(cluster.find_leader().await).filter(|&host| host != leader)
    };
    let description = "the leader hands over";
    wait_until(description, async || {
        report_leader(&cluster, first_leader).await
    })
    .await;
    while let leader = cluster.find_leader().await
        && leader != first_leader
    {
        cluster.stop_host(leader).await;
        cluster.start_hosts(&[leader]).await;
    }
    wait_until(description, async || {
        report_leader(&cluster, first_leader).await
    })
    .await;
    let mut handover_count = 0;
    while report_leader(&cluster, cluster.find_leader().await)
        .await
        .is_some()
    {
        handover_count += 1;
        assert!(
            handover_count <= 2 * HOSTS.len(),
            "handover_count={handover_count}"
        );
    }
}

#[tokio::test]
async fn first_of_two_new_hosts_takes_the_vote_of_its_predecessor() {
    let mut cluster = Cluster::start().await;
    let [first_address, second_address] = [5, 6].map(|host| cluster.add_address(host));
    replace_host(&cluster, 3, 5, first_address).await;
    replace_host(&cluster, 4, 6, second_address).await;
    cluster.spawn_host(5);
    let client = cluster.create_client(Identity::Admin);
    let voter_hosts = wait_until("host 5 is one of five voters", async || {
        let replicas = client.get_status().await.ok()?.catalog.replicas;
        let voters = replicas.iter().filter(|replica| replica.is_voter);
        let hosts = Vec::from_iter(voters.map(|replica| replica.host.0));
        (hosts.len() == 5 && hosts.contains(&5)).then_some(hosts)
    })
    .await;
    assert_eq!(voter_hosts, [0, 1, 2, 4, 5]);
}

#[tokio::test]
async fn deposed_leader_does_not_plan_with_its_outdated_reports() {
    let cluster = Cluster::start().await;
    let leader = cluster.find_leader().await;
    let (endpoint, host) = (
        cluster.create_endpoint(Identity::Admin),
        CatalogHostId(leader),
    );
    let address = &cluster.addresses[&host];
    let opening = endpoint.open_stream(Identity::Catalog(host), address, Default::default());
    let mut stream = opening.await.unwrap();
    let pause = cluster.pause_host(leader).await;
    let node = NodeId {
        operator: OperatorId(1),
        index: 0,
    };
    let command = Command::Administer(AdminCommand::DrainNode { node });
    let request = CatalogRequest::Command(command, None, None);
    stream.send_message(&request).await.unwrap();
    wait_for_other_leader(&cluster, (leader + 1) % 5, leader).await;
    drop(pause);
    let reply: CatalogReply<CommandOutcome> = stream.receive_message().await.unwrap();
    assert!(reply.is_err(), "{reply:?}");
}

#[tokio::test]
async fn follower_that_cannot_reach_the_leader_is_not_ready() {
    let (cluster, proxies) = start_with_proxies().await;
    let follower = list_other_hosts(&[cluster.find_leader().await])[0];
    for (max_size_bytes, expected) in [(0, false), (usize::MAX, true)] {
        for host in list_other_hosts(&[follower]) {
            let proxy = &proxies[&(follower, host)];
            proxy.max_size_bytes.store(max_size_bytes, Relaxed);
        }
        wait_until("the readiness has changed", async || {
            (cluster.is_host_ready(follower) == expected).then_some(())
        })
        .await;
        let reply = cluster.list_buckets_on_host(follower).await;
        assert_eq!(reply.is_ok(), expected, "{reply:?}");
    }
}

#[tokio::test]
async fn leader_that_is_paused_during_a_replacement_takes_no_voter_for_silent() {
    const ELECTION_TIMEOUT: Duration = Duration::from_secs(2);
    let mut cluster = Cluster::create();
    cluster.adjust_config =
        Box::new(|config| config.replication.election_timeout = ELECTION_TIMEOUT);
    cluster.start_hosts(&HOSTS).await;
    let leader = cluster.find_leader().await;
    let followers = list_other_hosts(&[leader]);
    let (address, mut addresses) = (cluster.add_address(5), cluster.addresses.clone());
    addresses.retain(|host, _| host.0 == leader);
    let admin = CatalogAdmin::new(cluster.create_endpoint(Identity::Admin), addresses);
    admin.describe_replicas().await;
    // The leader waits for their answers to a heartbeat.
    let follower_pauses = [
        cluster.pause_host(followers[1]).await,
        cluster.pause_host(followers[2]).await,
    ];
    let pause_leader = async {
        tokio::time::sleep(ELECTION_TIMEOUT / 10).await;
        let _pause = cluster.pause_host(leader).await;
        drop(follower_pauses);
        tokio::time::sleep(ELECTION_TIMEOUT).await;
    };
    let [old, new] = [followers[0], 5].map(CatalogHostId);
    let replacement = admin.replace_host(old, new, address.clone());
    let replacement = tokio::time::timeout(ELECTION_TIMEOUT * 2, replacement);
    // A deposed leader keeps answering `NotLeader`.
    if let (Ok(result), ()) = tokio::join!(replacement, pause_leader) {
        result.unwrap();
    }
    replace_host(&cluster, old.0, new.0, address).await;
}

#[tokio::test]
async fn leader_without_a_quorum_stops_exporting_its_leadership() {
    let mut cluster = Cluster::start().await;
    let leader = cluster.find_leader().await;
    cluster.crash_hosts(&list_other_hosts(&[leader])).await;
    let is_zero = async || (cluster.get_metric(leader, "is_leader") == 0.0).then_some(());
    wait_until("is_leader=0", is_zero).await;
}
