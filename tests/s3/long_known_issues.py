"""The long tests of docs/known-issues.md, which scripts/test-long runs. Each is expected to fail."""

import os
import re
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from cluster import BINARY, start_cluster, wait_until
from lifecycle_rules import SHORT_DAYS, put_rules, sum_metric
from samples import list_versions, read_object, set_versioning
from test_keyring import get_keyring_path, rotate_key
from test_sealed_names import create_bucket

MIB = 1 << 20


class KnownIssueError(Exception):
    """Distinguishes the issue from a failed set-up."""


pytestmark = pytest.mark.xfail(reason="known issue", raises=KnownIssueError, strict=False)


def check_outcome(is_correct, message):
    if not is_correct:
        raise KnownIssueError(message)


def check_within_timeout(condition, description, timeout_s):
    deadline = time.monotonic() + timeout_s
    while not condition():
        check_outcome(time.monotonic() < deadline, f"{description}: not reached in {timeout_s} s")
        time.sleep(0.5)


def run_program(*arguments):
    return subprocess.run([BINARY, *map(str, arguments)], capture_output=True, text=True, timeout=300, check=False)


def put_objects(cluster, bucket, keys, body=b""):
    s3 = cluster.create_client(max_pool_connections=16)
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda key: s3.put_object(Bucket=bucket, Key=key, Body=body), keys))


def test_keyring_from_before_a_rotation_opens_no_name_of_a_later_bucket():
    with start_cluster() as cluster:
        old_keyring, config = cluster.directory / "old-keyring", Path(cluster.get_gateway()["config_file"])
        old_keyring.write_bytes(get_keyring_path(cluster, 0).read_bytes())
        old_keyring.chmod(0o600)
        old_config = config.with_name("old.toml")
        old_config.write_text(re.sub("keyring_file = .*", f'keyring_file = "{old_keyring}"', config.read_text()))
        rotate_key(cluster, 0)
        bucket = create_bucket(cluster.create_client())
        message = run_program("object", "inspect", f"s3://{bucket}/k", "--config", old_config).stderr
        check_outcome("opens the name key" in message, f"the old keyring has sealed a name: {message}")


def test_core_dump_of_a_gateway_has_no_memory(cluster):
    """RLIMIT_CORE does not apply to a dump that is piped to a program."""
    process = Path(f"/proc/{cluster.get_pid(cluster.get_gateway())}")
    mask = int((process / "coredump_filter").read_text(), 16)
    check_outcome(mask == 0, f"coredump_filter={mask:#x}")


def test_memory_cache_stays_near_its_size():
    with start_cluster("--set", f"gateway.cache.memory_bytes={512 * MIB}") as cluster:
        bucket, keys, gateway = cluster.create_bucket(), [str(index) for index in range(12)], cluster.get_gateway()
        put_objects(cluster, bucket, keys, os.urandom(60 * MIB))
        cluster.stop_process(gateway, signal.SIGTERM)
        cluster.start_process(gateway)
        s3 = cluster.create_client()
        for reader_count in [1, 4, 1, 1]:
            with ThreadPoolExecutor(reader_count) as pool:
                list(pool.map(lambda key: len(read_object(s3, bucket, key)), keys * 8))
        status = Path(f"/proc/{cluster.get_pid(gateway)}/status")
        # The buffer pools release their free regions within 40 s.
        check_within_timeout(
            lambda: int(re.search(r"VmRSS:\s*(\d+)", status.read_text())[1]) << 10 < 960 * MIB, "960 MiB", 50
        )


def test_old_delete_markers_expire_beside_a_retained_count():
    with start_cluster(*SHORT_DAYS) as cluster:
        s3, bucket = cluster.create_client(), cluster.create_bucket()
        set_versioning(s3, bucket)
        for _ in range(3):
            s3.delete_object(Bucket=bucket, Key="k")
        put_rules(s3, bucket, {"NoncurrentVersionExpiration": {"NoncurrentDays": 1, "NewerNoncurrentVersions": 1}})
        wait_until(lambda: sum_metric(cluster, "completed_scans_total"), "a scan")
        check_within_timeout(lambda: len(list_versions(s3, bucket, "DeleteMarkers")) == 1, "the expiry", 20)


def test_running_node_repairs_removed_extents():
    with start_cluster() as cluster:
        bucket, node = cluster.create_bucket(), cluster.list_processes(role="node")[1]
        put_objects(cluster, bucket, [f"old{index}" for index in range(1000)], bytes(1000))
        cluster.wait_for_full_redundancy()
        for path in list(Path(node["data_dir"]).rglob("*.extent")):
            path.unlink()
        put_objects(cluster, bucket, [f"new{index}" for index in range(1000)], bytes(1000))
        run_program("scrub", "start", "--wait", "--config", cluster.description["admin_config"])
        check_within_timeout(lambda: cluster.is_ready(node) and cluster.get_status()["full_redundancy"], "repair", 30)


def test_prefetch_fails_if_small_objects_do_not_fit():
    """Each cached file occupies 12 KiB."""
    with start_cluster("--set", "gateway.cache.disk_bytes=6000000") as cluster:
        bucket, config = cluster.create_bucket(), cluster.get_gateway()["config_file"]
        put_objects(cluster, bucket, [f"ct/{index}" for index in range(500)], os.urandom(10_000))
        result = run_program("cache", "prefetch", f"s3://{bucket}/ct/", "--config", config)
        check_outcome(result.returncode == 1, f"exit_status={result.returncode}")
