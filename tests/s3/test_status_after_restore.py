"""The status after the restore of a catalog backup that is older than `grace_period`."""

import re
import shutil
import time
import urllib.request

from cluster import BINARY, expect_error, run_command, start_cluster, wait_until

# More than the 128 missing segments that a node's report can name.
DELETED_COUNT = 300
INTACT_COUNT = 200
# Several reports of each node.
STABLE_DURATION_S = 5
SHORT_PERIODS = ["--set", "catalog.monitor.grace_period=1s", "--set", "catalog.replication.lease_duration=6s"]


def build_body(index):
    return f"{index:100}".encode()


def count_deleted_projections(cluster):
    lines = []
    for node in cluster.list_processes(role="node"):
        with urllib.request.urlopen(node["metrics_url"], timeout=5) as response:
            lines += response.read().decode().splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith("coravel_node_deleted_projections"))


def start_restored_catalog(cluster, backup_path):
    replicas = cluster.list_processes(role="catalog")
    for replica in replicas:
        cluster.stop_process(replica)
        shutil.rmtree(replica["data_dir"])
    run_command(BINARY, "catalog", "restore", "--from", backup_path, "--config", replicas[0]["config_file"])
    for replica in replicas:
        cluster.spawn_process(replica)


def restore_catalog(cluster, backup_path):
    start_restored_catalog(cluster, backup_path)
    replicas = cluster.list_processes(role="catalog")

    def find_advice():
        problems = cluster.get_status()["problems"]
        return re.search(r"accept-loss \d+ --through \d+", str(problems))

    wait_until(find_advice, "the report of the lost commits", timeout_s=60)
    cluster.run_admin_command("catalog", *find_advice()[0].split())
    wait_until(lambda: cluster.get_status()["writable"], "the catalog's lease", timeout_s=60)
    wait_until(lambda: all(map(cluster.is_ready, replicas)), "readiness of the replicas", timeout_s=60)


def restore_collected_objects(cluster):
    """Return the bucket, whose first DELETED_COUNT objects exist on no node."""
    s3, bucket, backup_path = cluster.create_client(), cluster.create_bucket(), cluster.directory / "backup"
    for index in range(DELETED_COUNT + INTACT_COUNT):
        s3.put_object(Bucket=bucket, Key=str(index), Body=build_body(index))
    cluster.wait_for_full_redundancy()
    cluster.run_admin_command("catalog", "backup", "--output", backup_path)
    s3.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": str(index)} for index in range(DELETED_COUNT)]})
    wait_until(lambda: count_deleted_projections(cluster) >= 6 * DELETED_COUNT, "deletion on the nodes")
    restore_catalog(cluster, backup_path)
    return bucket


def test_drain_ends_beside_collected_objects():
    with start_cluster(*SHORT_PERIODS, nodes_per_operator=2) as cluster:
        restore_collected_objects(cluster)
        wait_until(lambda: all(node["disk_health"] for node in cluster.get_status()["nodes"]), "all nodes' reports")
        cluster.run_admin_command("node", "drain", "op0.0")

        def has_drain_ended():
            status = cluster.get_status()
            nodes, intact_count = status["nodes"], status["segments_by_reachable_projections"][6]
            is_released = not any(node["unreleased_group_count"] for node in nodes)
            return nodes[0]["group_count"] == 0 and is_released and intact_count == INTACT_COUNT

        wait_until(has_drain_ended, "the end of the drain", timeout_s=90)


def test_rebuild_ends_beside_collected_objects():
    with start_cluster(*SHORT_PERIODS) as cluster:
        restore_collected_objects(cluster)
        run_command(BINARY, "dev", "add-operator", "--dir", cluster.directory, "--name", "new")
        wait_until(lambda: all(node["disk_health"] for node in cluster.get_status()["nodes"]), "all nodes' reports")
        cluster.run_admin_command("operator", "replace", "op0", "--with", "new")

        def has_rebuild_ended():
            return not any(operator["rebuilding"] for operator in cluster.get_status()["operators"])

        wait_until(has_rebuild_ended, "the end of the rebuild", timeout_s=180)


def test_intact_segments_do_not_count_as_unrecoverable():
    with start_cluster(*SHORT_PERIODS) as cluster:
        s3, bucket = cluster.create_client(), restore_collected_objects(cluster)

        def get_counts():
            status = cluster.get_status()
            return status["repair"]["unrecoverable_count"], status["segments_by_reachable_projections"][6]

        expected = DELETED_COUNT, INTACT_COUNT
        wait_until(lambda: get_counts() == expected, f"unrecoverable_count={DELETED_COUNT}")
        deadline = time.monotonic() + STABLE_DURATION_S
        while time.monotonic() < deadline:
            assert get_counts() == expected
            time.sleep(0.2)
        for index in range(DELETED_COUNT, DELETED_COUNT + INTACT_COUNT):
            assert s3.get_object(Bucket=bucket, Key=str(index))["Body"].read() == build_body(index)
        for index in (0, DELETED_COUNT - 1):
            assert s3.head_object(Bucket=bucket, Key=str(index))["ContentLength"] == len(build_body(index))
            with expect_error("ServiceUnavailable"):
                s3.get_object(Bucket=bucket, Key=str(index))
        assert get_counts() == expected
