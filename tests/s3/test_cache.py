"""The gateway's stripe cache and `coravel cache prefetch`."""

import contextlib
import shutil
import subprocess
from pathlib import Path

import pytest

from cluster import BINARY, expect_error, start_cluster, wait_until
from samples import check_object, generate_bytes

DISK_BYTES = 12 << 20
SIZE = 3 << 20
CACHED_BYTES = "coravel_client_cached_read_bytes_total"


@pytest.fixture(scope="module")
def cluster():
    settings = ["--set", "gateway.cache.memory_bytes=4MiB", "--set", f"gateway.cache.disk_bytes={DISK_BYTES}"]
    with start_cluster("--gateways", 2, *settings) as started:
        yield started


@pytest.fixture
def directory(cluster):
    return cluster.get_gateway_file(cluster.get_gateway_config()["data_dir"]) / "cache"


def run_prefetch(cluster, *arguments):
    command = [BINARY, "cache", "prefetch", *arguments, "--config", cluster.get_gateway()["config_file"]]
    return subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)


def put_objects(s3, bucket, keys):
    contents = {key: key.encode().ljust(16) + generate_bytes(SIZE - 16) for key in keys}
    for key, content in contents.items():
        s3.put_object(Bucket=bucket, Key=key, Body=content)
    return contents


def count_cached_bytes(cluster, s3, bucket, key, content):
    initial_size = cluster.get_metric(CACHED_BYTES)
    check_object(s3, bucket, key, content)
    return cluster.get_metric(CACHED_BYTES) - initial_size


@contextlib.contextmanager
def stop_gateway(cluster, bucket):
    cluster.stop_process(cluster.get_gateway())
    yield
    cluster.start_process(cluster.get_gateway())
    # The command waits for the directory's index, even without an object.
    assert "no object matches" in run_prefetch(cluster, f"s3://{bucket}/absent").stderr


def test_prefetched_prefix_survives_a_restart_and_needs_no_node(cluster, s3, bucket, directory):
    contents = put_objects(s3, bucket, ["study/1", "study/2", "other"])
    assert run_prefetch(cluster, f"s3://{bucket}/study/").stdout == "objects read: 2 (6.0 MiB)\n"
    with stop_gateway(cluster, bucket):
        stored = b"".join(path.read_bytes() for path in directory.iterdir())
        assert contents["study/1"][1000:1032] not in stored
    for key in ["study/1", "study/2"]:
        assert count_cached_bytes(cluster, s3, bucket, key, contents[key]) == SIZE
    assert cluster.get_metric("coravel_client_segment_reads_total") == 0
    assert count_cached_bytes(cluster, s3, bucket, "other", contents["other"]) == 0


def test_change_through_another_gateway_is_seen_at_once(cluster, s3, bucket):
    content = put_objects(s3, bucket, ["key"])["key"]
    assert [count_cached_bytes(cluster, s3, bucket, "key", content) for _ in range(2)] == [0, SIZE]
    other_gateway = cluster.create_client(1)
    other_gateway.put_object(Bucket=bucket, Key="key", Body=content[::-1])
    assert count_cached_bytes(cluster, s3, bucket, "key", content[::-1]) == 0
    other_gateway.delete_object(Bucket=bucket, Key="key")
    with expect_error("NoSuchKey"):
        s3.get_object(Bucket=bucket, Key="key")


@pytest.mark.parametrize(
    ("damage", "expected_size"),
    [
        (lambda data, _: data[:2_000_000] + bytes([data[2_000_000] ^ 1]) + data[2_000_001:], 7 << 18),
        (lambda data, _: data[:1_000_000], 3 << 18),
        (lambda _, other_data: other_data, 0),
    ],
    ids=["flipped", "truncated", "swapped"],
)
def test_damage_is_a_miss_and_is_replaced(cluster, s3, bucket, directory, damage, expected_size):
    contents = put_objects(s3, bucket, ["a", "b"])
    with stop_gateway(cluster, bucket):
        shutil.rmtree(directory)
    assert run_prefetch(cluster, f"s3://{bucket}").returncode == 0
    with stop_gateway(cluster, bucket):
        files = {path: path.read_bytes() for path in directory.iterdir()}
        for (path, data), other_data in zip(files.items(), reversed(files.values()), strict=True):
            path.write_bytes(damage(data, other_data))
    for key, content in contents.items():
        assert count_cached_bytes(cluster, s3, bucket, key, content) == expected_size
    assert run_prefetch(cluster, f"s3://{bucket}").returncode == 0
    assert {path: path.read_bytes() for path in directory.iterdir()} == files


def test_deleted_and_overwritten_objects_leave_the_directory(cluster, s3, bucket, directory):
    contents = put_objects(s3, bucket, ["kept", "deleted", "overwritten"])
    shutil.rmtree(directory)
    assert run_prefetch(cluster, f"s3://{bucket}").returncode == 0
    assert len(list(directory.iterdir())) == 3
    other_gateway = cluster.create_client(1)
    other_gateway.put_object(Bucket=bucket, Key="overwritten", Body=b"new")
    wait_until(lambda: len(list(directory.iterdir())) == 2, "removal of the overwritten object")
    with stop_gateway(cluster, bucket):
        other_gateway.delete_object(Bucket=bucket, Key="deleted")
        (directory / f"{'f' * len(next(directory.iterdir()).stem)}.stripes").write_bytes(b"another hospital")
    wait_until(lambda: len(list(directory.iterdir())) == 1, "removal of the deleted object")
    assert count_cached_bytes(cluster, s3, bucket, "kept", contents["kept"]) == SIZE


def test_disabled_cache_clears_its_directory(cluster, s3, bucket, directory):
    put_objects(s3, bucket, ["key"])
    assert run_prefetch(cluster, f"s3://{bucket}").returncode == 0
    config_file = Path(cluster.get_gateway()["config_file"])
    config = config_file.read_text()
    try:
        with stop_gateway(cluster, bucket):
            config_file.write_text(config.replace(f"disk_bytes = {DISK_BYTES}", "disk_bytes = 0"))
        wait_until(lambda: not any(directory.iterdir()), "removal of the cache's files")
    finally:
        with stop_gateway(cluster, bucket):
            config_file.write_text(config)


def test_directory_is_bounded_and_keeps_other_files(cluster, s3, bucket, directory):
    put_objects(s3, bucket, "abcde")
    with stop_gateway(cluster, bucket):
        (directory / "notes").touch()
    result = run_prefetch(cluster, f"s3://{bucket}")
    assert result.returncode == 1 and "exceed the cache's 12.0 MiB" in result.stderr
    assert SIZE < sum(path.stat().st_size for path in directory.iterdir()) <= DISK_BYTES
    (directory / "notes").unlink()


def test_prefetch_fails_if_small_objects_do_not_fit():
    """Each cached file occupies 12 KiB."""
    with start_cluster("--set", "gateway.cache.disk_bytes=6000000") as cluster:
        s3, bucket = cluster.create_client(), cluster.create_bucket()
        for index in range(500):
            s3.put_object(Bucket=bucket, Key=f"ct/{index:03}", Body=generate_bytes(10_000))
        s3.put_object(Bucket=bucket, Key="ct/00-empty", Body=b"")
        assert run_prefetch(cluster, f"s3://{bucket}/ct/00").returncode == 0
        result = run_prefetch(cluster, f"s3://{bucket}/ct/")
        assert result.returncode == 1 and "segments have been evicted" in result.stderr


@pytest.mark.parametrize("tier", ["memory", "disk"])
def test_prefetch_succeeds_only_if_the_whole_object_is_cached(tier):
    """A segment that is evicted during its read keeps its last stripes."""
    with start_cluster("--set", f"gateway.cache.{tier}_bytes=8MiB") as cluster:
        s3, bucket, exit_statuses = cluster.create_client(), cluster.create_bucket(), set()
        for margin in [1000, 50_000, 1_000_000]:
            key, content = f"{margin}/scan", generate_bytes((8 << 20) - margin)
            s3.put_object(Bucket=bucket, Key=key, Body=content)
            exit_status = run_prefetch(cluster, f"s3://{bucket}/{key}").returncode
            assert exit_status == int(count_cached_bytes(cluster, s3, bucket, key, content) < len(content))
            exit_statuses.add(exit_status)
        assert exit_statuses == {0, 1}


def test_list_of_keys_is_read_despite_an_absent_one(cluster, s3, bucket, tmp_path):
    contents = put_objects(s3, bucket, ["p/ ü 1", "p/unlisted"])
    (tmp_path / "keys").write_text("absent\r\n\r\n ü 1\r\n", encoding="utf-8-sig")
    result = run_prefetch(cluster, f"s3://{bucket}/p/", "--keys", tmp_path / "keys")
    assert result.returncode == 1 and 'cannot read "p/absent"' in result.stderr
    assert [count_cached_bytes(cluster, s3, bucket, *item) for item in contents.items()] == [SIZE, 0]
    assert "bucket" in run_prefetch(cluster, "s3://absent-bucket").stderr


def test_prefetch_is_audited(cluster, s3, bucket):
    for key in ["study/1", "study/2", "other"]:
        s3.put_object(Bucket=bucket, Key=key, Body=b"scan")
    assert run_prefetch(cluster, f"s3://{bucket}/study/").returncode == 0
    records = [record for record in cluster.read_audit_records() if record["bucket"] == bucket]
    record = next(record for record in records if record["operation"] == "PrefetchObjects")
    assert (record["method"], record["prefix"], record["keys"]) == ("COMMAND", "study/", ["study/1", "study/2"])
