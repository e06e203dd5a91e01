"""`coravel object erase`. After a complete receipt, neither salvage nor a byte search finds the data."""

import contextlib
import http.client
import json
import os
import signal
import subprocess
import tempfile
import urllib.parse
from pathlib import Path

import pytest

from cluster import BINARY, expect_error, run_command, start_cluster, wait_until
from recorded_cluster import start_level_6_cluster, upgrade_with_full_stop
from samples import check_object, list_keys, list_versions, put_version, set_versioning, upload_in_parts
from test_mixed_releases import install_binary
from test_status_after_restore import restore_catalog

COMPLETE, FAILED, PENDING = 0, 1, 75
SHORT_GRACE_PERIOD = ("--set", "catalog.monitor.grace_period=1s", "--set", "catalog.monitor.tombstone_retention=1s")
WAIT = ("--wait", "60s")
LATE_RECEIPT = ("--receipt-only", "--exact-names")
BLOCK_SIZE = 4096


def build_erase_command(cluster, *arguments, gateway_index=0):
    config_file = cluster.get_gateway(gateway_index)["config_file"]
    return [BINARY, "object", "erase", *map(str, arguments), "--config", config_file]


def run_erase(cluster, expected_status, *arguments, gateway_index=0):
    command = build_erase_command(cluster, *arguments, gateway_index=gateway_index)
    result = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
    assert result.returncode == expected_status, result.stdout + result.stderr
    return result.stdout + result.stderr


def collect_receipt(cluster, expected_status, *arguments):
    receipt, _ = json.JSONDecoder().raw_decode(run_erase(cluster, expected_status, *arguments, "--json"))
    assert receipt["is_complete"] == (not receipt["outstanding"])
    return receipt


def list_outstanding_types(receipt):
    return {item["type"] for item in receipt["outstanding"]}


def erase_immediately(cluster, *arguments):
    """The receipt needs --exact-names, because an erased lost write leaves no record."""
    request = collect_receipt(cluster, PENDING, *arguments, "--immediate")["immediate_request"]
    cluster.run_admin_command("hospital", "erasure", "approve", request["id"])
    return collect_receipt(cluster, COMPLETE, *arguments, *LATE_RECEIPT, *WAIT)


def list_disks(cluster):
    return [Path(node["data_dir"]) for node in cluster.list_processes(role="node")]


def salvage_contents(cluster):
    """Return the contents of all files that salvage decodes, and its count of undecodable segments."""
    keyring = cluster.get_gateway_file(cluster.get_gateway_config()["keyring_file"])
    with tempfile.TemporaryDirectory() as directory:
        command = [BINARY, "salvage", "--keyring", keyring, "--output", directory, *list_disks(cluster)]
        summary = json.loads(subprocess.run(command, capture_output=True, timeout=120, check=False).stdout)
        files = [path for path in Path(directory).rglob("*") if path.is_file() and path.name != "report.jsonl"]
        return {path.read_bytes() for path in files}, summary["insufficient_segment_count"]


def read_disk_files(cluster, disks=None):
    for disk in disks or list_disks(cluster):
        for directory, _, names in os.walk(disk / "projections"):
            for name in names:
                try:
                    yield Path(directory, name).read_bytes()
                except FileNotFoundError:
                    continue


def sample_records(cluster):
    """Return pieces from the start, middle and end of each projection on the nodes' disks."""
    samples = set()
    for data in read_disk_files(cluster):
        for offset in range(0, len(data), BLOCK_SIZE):
            if data.startswith(b"CORAVELE", offset):
                size = int.from_bytes(data[offset + 26 : offset + 30])
                samples |= {
                    data[start : start + 32] for start in [offset + 640, offset + size // 2, offset + size - 256]
                }
    return {sample for sample in samples if len(set(sample)) > 16}


def count_nodes_with_records(cluster):
    return sum(any(b"CORAVELE" in data for data in read_disk_files(cluster, [disk])) for disk in list_disks(cluster))


@contextlib.contextmanager
def start_partial_upload(url, data):
    """Send `data` as the start of a longer PUT."""
    parts = urllib.parse.urlsplit(url)
    with contextlib.closing(http.client.HTTPConnection(parts.netloc, timeout=60)) as connection:
        connection.request("PUT", f"{parts.path}?{parts.query}", data, {"Content-Length": str(len(data) + (1 << 20))})
        yield


def count_stored_samples(cluster, samples):
    files = list(read_disk_files(cluster))
    return sum(any(sample in data for data in files) for sample in samples)


def put_objects(s3, bucket, prefix, count, size=20_000):
    bodies = {f"{prefix}{index}": os.urandom(size) for index in range(count)}
    for key, body in bodies.items():
        s3.put_object(Bucket=bucket, Key=key, Body=body)
    return bodies


def test_erasure_removes_every_kind_of_data_and_nothing_else():
    with start_cluster() as cluster:
        s3, bucket = cluster.create_client(), cluster.create_bucket()
        kept = put_objects(s3, bucket, "patient10/", 40)
        cluster.wait_for_full_redundancy()
        kept_samples = sample_records(cluster)
        overwritten, deleted, old, current, completed, large = [os.urandom(size) for size in [30_000] * 5 + [6 << 20]]
        for key, body in [("a", overwritten), ("a", old), ("b", deleted)]:
            s3.put_object(Bucket=bucket, Key=f"patient1/{key}", Body=body)
        s3.delete_object(Bucket=bucket, Key="patient1/b")
        set_versioning(s3, bucket)
        put_version(s3, bucket, "patient1/a", current)
        put_version(s3, bucket, "patient1/c", large)
        s3.delete_object(Bucket=bucket, Key="patient1/c")
        upload_in_parts(s3, bucket, "patient1/d", completed)
        upload = {"Bucket": bucket, "Key": "patient1/e"}
        upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
        for _ in range(2):
            s3.upload_part(**upload, PartNumber=1, Body=os.urandom(30_000))
        cluster.wait_for_full_redundancy()
        samples = sample_records(cluster) - kept_samples
        assert count_stored_samples(cluster, samples) == len(samples) > 8 * 6
        selection = f"s3://{bucket}/patient1/", "--prefix"

        assert "5 versions and 1 uploads would be deleted" in run_erase(cluster, COMPLETE, *selection, "--dry-run")
        assert list_outstanding_types(collect_receipt(cluster, FAILED, *selection, "--receipt-only")) >= {"present"}
        receipt = collect_receipt(cluster, PENDING, *selection, "--immediate")
        assert receipt["deleted"] == {"version_count": 5, "upload_count": 1}
        assert list_outstanding_types(receipt) == {"grace_period"} and receipt["erased_segment_count"] == 0
        assert {key for key, _ in list_versions(s3, bucket)} == set(kept)
        assert list_versions(s3, bucket, "DeleteMarkers") == []
        assert "Uploads" not in s3.list_multipart_uploads(Bucket=bucket)
        assert salvage_contents(cluster)[0] >= {overwritten, deleted, old, current, completed, large}

        request_id = receipt["immediate_request"]["id"]
        assert f"{request_id} of hospital hospital0" in cluster.run_admin_command("hospital", "erasure", "list")
        receipt = erase_immediately(cluster, *selection)
        assert receipt["erased_segment_count"] == receipt["segment_count"] >= 8
        assert len(receipt["confirmed_nodes"]) == 6
        assert count_stored_samples(cluster, samples) == 0
        assert salvage_contents(cluster) == (set(kept.values()), 0)
        for key, body in kept.items():
            check_object(s3, bucket, key, body)

        events = cluster.run_admin_command("events", "--json")
        types = [json.loads(line)["event"].get("action", {}).get("type", "") for line in events.splitlines()]
        assert [name for name in types if "erasure" in name] == ["start_erasure", "request_erasure", "approve_erasure"]
        assert "patient" not in events and bucket not in events
        records = [record for record in cluster.read_audit_records() if record["method"] == "COMMAND"]
        (deletion,) = (
            record for record in records if (record["operation"], record["status"]) == ("EraseVersions", 200)
        )
        assert sorted(set(deletion["keys"])) == ["patient1/a", "patient1/c", "patient1/d"]
        last = records[-1]
        assert (last["operation"], last["prefix"], last["status"]) == ("CollectErasureReceipt", "patient1/", 200)


def test_receipt_waits_for_stopped_nodes_after_the_grace_period():
    with start_cluster(*SHORT_GRACE_PERIOD) as cluster:
        s3, bucket, body = cluster.create_client(), cluster.create_bucket(), os.urandom(100_000)
        s3.put_object(Bucket=bucket, Key="scan", Body=body)
        cluster.wait_for_full_redundancy()
        samples, stopped = sample_records(cluster), cluster.list_processes(role="node")[0]
        cluster.stop_process(stopped)
        s3.delete_object(Bucket=bucket, Key="scan")
        s3.delete_bucket(Bucket=bucket)
        url = f"s3://{bucket}/scan"
        wait_until(lambda: collect_receipt(cluster, PENDING, url)["confirmed_nodes"], "the end of the grace period")
        receipt = collect_receipt(cluster, PENDING, url)
        assert [item["node"] for item in receipt["outstanding"]] == ["op0.0"] and receipt["erased_segment_count"] == 0
        assert count_stored_samples(cluster, samples) > 0
        cluster.start_process(stopped)
        assert collect_receipt(cluster, COMPLETE, url, *WAIT)["erased_segment_count"] == 1
        assert count_stored_samples(cluster, samples) == 0


def test_lost_operator_delays_the_receipt_until_it_is_revoked():
    with start_cluster(*SHORT_GRACE_PERIOD) as cluster:
        s3, bucket = cluster.create_client(), cluster.create_bucket()
        url = f"s3://{bucket}/scan"
        s3.put_object(Bucket=bucket, Key="scan", Body=b"scan")
        cluster.wait_for_full_redundancy()
        run_command(BINARY, "dev", "add-operator", "--dir", cluster.directory, "--name", "new", "--nodes", 1)
        with cluster.pause_processes(cluster.list_processes(operator="op0")):
            cluster.run_admin_command("operator", "replace", "op0", "--with", "new")
            cluster.wait_for_full_redundancy()
            wait_until(lambda: collect_receipt(cluster, PENDING, url)["confirmed_nodes"], "the end of the grace period")
            assert [item["node"] for item in collect_receipt(cluster, PENDING, url)["outstanding"]] == ["op0.0"]
            cluster.run_admin_command("revoke", "operator", "op0")
            assert "revoked nodes cannot be asked: op0.0" in run_erase(cluster, COMPLETE, url, *WAIT)


def test_erasure_during_a_rebuild_covers_previous_owners_and_repairs_in_flight():
    with start_cluster("--set", "node.repair.max_helper_bytes_per_second=500000") as cluster:
        s3, bucket = cluster.create_client(), cluster.create_bucket()
        put_objects(s3, bucket, "erased/", 40, 1 << 20)
        kept = put_objects(s3, bucket, "kept/", 4)
        cluster.wait_for_full_redundancy()
        run_command(BINARY, "dev", "add-operator", "--dir", cluster.directory, "--name", "new", "--nodes", 1)
        cluster.run_admin_command("operator", "replace", "op0", "--with", "new")
        new_disk = list_disks(cluster)[-1]
        wait_until(lambda: any(new_disk.glob("projections/*/*.extent")), "the first repair")
        assert not cluster.get_status()["full_redundancy"]
        receipt = erase_immediately(cluster, f"s3://{bucket}/erased/", "--prefix")
        assert {"op0.0", "new.0"} <= set(receipt["confirmed_nodes"])
        assert salvage_contents(cluster) == (set(kept.values()), 0)
        cluster.wait_for_full_redundancy()
        assert salvage_contents(cluster) == (set(kept.values()), 0)


def test_erasure_after_a_restore_covers_returned_keys_and_lost_writes():
    with start_cluster("--set", "catalog.replication.lease_duration=6s") as cluster:
        s3, bucket, backup_path = cluster.create_client(), cluster.create_bucket(), cluster.directory / "backup"
        url = f"s3://{bucket}/scan"
        s3.put_object(Bucket=bucket, Key="scan", Body=b"first")
        cluster.run_admin_command("catalog", "backup", "--output", backup_path)
        erase_immediately(cluster, url)
        s3.put_object(Bucket=bucket, Key="scan", Body=b"under a known lease")
        install_binary(cluster, [cluster.get_gateway()], BINARY)
        s3.put_object(Bucket=bucket, Key="scan", Body=b"under a lost lease")
        # More than a node lists on one page.
        other = put_objects(s3, bucket, "other/", 520, 100)
        cluster.wait_for_full_redundancy()
        restore_catalog(cluster, backup_path)

        receipt = collect_receipt(cluster, FAILED, url, "--receipt-only", *WAIT)
        assert list_outstanding_types(receipt) == {"present", "kept_for_salvage"}
        collect_receipt(cluster, COMPLETE, f"s3://{bucket}/unaffected", *LATE_RECEIPT)
        receipt = collect_receipt(cluster, FAILED, f"s3://{bucket}/other", *LATE_RECEIPT)
        assert list_outstanding_types(receipt) == {"unmatched_name"}
        assert salvage_contents(cluster)[0] == {b"under a known lease", b"under a lost lease", *other.values()}
        erase_immediately(cluster, url)
        assert salvage_contents(cluster) == (set(other.values()), 0)
        erase_immediately(cluster, f"s3://{bucket}/other/", "--prefix")
        assert salvage_contents(cluster) == (set(), 0)


def test_lost_write_needs_its_own_request_and_a_bucket_without_object_lock():
    with start_cluster("--set", "catalog.replication.lease_duration=6s") as cluster:
        s3, backup_path = cluster.create_client(), cluster.directory / "backup"
        s3.create_bucket(Bucket="plain")
        s3.create_bucket(Bucket="locked", ObjectLockEnabledForBucket=True)
        cluster.run_admin_command("catalog", "backup", "--output", backup_path)
        s3.create_bucket(Bucket="lost", ObjectLockEnabledForBucket=True)
        for bucket in ["locked", "lost"]:
            put_version(s3, bucket, "scan", bucket.encode(), ObjectLockLegalHoldStatus="ON")
        for key in ["scan", "other"]:
            s3.put_object(Bucket="plain", Key=key, Body=key.encode())
        cluster.wait_for_full_redundancy()
        restore_catalog(cluster, backup_path)
        cluster.run_gateway_command("object", "confirm-locks")

        collect_receipt(cluster, FAILED, "s3://plain/other", "--receipt-only", *WAIT)
        for bucket in ["locked", "lost"]:
            receipt = collect_receipt(cluster, FAILED, f"s3://{bucket}/scan", "--immediate")
            assert list_outstanding_types(receipt) == {"unknown_lock"} and not receipt.get("immediate_request")
        collect_receipt(cluster, PENDING, "s3://plain/other", "--immediate")
        collect_receipt(cluster, PENDING, "s3://plain/other", "--receipt-only")
        receipt = collect_receipt(cluster, FAILED, "s3://plain/scan", "--receipt-only")
        assert list_outstanding_types(receipt) == {"kept_for_salvage"}
        erase_immediately(cluster, "s3://plain/other")
        collect_receipt(cluster, FAILED, "s3://plain/scan", "--receipt-only")
        assert salvage_contents(cluster) == ({b"locked", b"lost", b"scan"}, 0)


def test_finished_large_request_does_not_cover_other_lost_writes():
    with start_cluster("--set", "catalog.replication.lease_duration=6s") as cluster:
        s3, bucket, backup_path = cluster.create_client(), cluster.create_bucket(), cluster.directory / "backup"
        cluster.run_admin_command("catalog", "backup", "--output", backup_path)
        s3.put_object(Bucket=bucket, Key="scan", Body=b"scan")
        # More than one chunk of a request.
        put_objects(s3, bucket, "other/", 520, 100)
        cluster.wait_for_full_redundancy()
        # A settled request, so that the nodes have a head that the backup lacks.
        s3.delete_bucket(Bucket=cluster.create_bucket())
        restore_catalog(cluster, backup_path)

        collect_receipt(cluster, FAILED, f"s3://{bucket}/scan", "--receipt-only", *WAIT)
        erase_immediately(cluster, f"s3://{bucket}/other/", "--prefix")
        receipt = collect_receipt(cluster, FAILED, f"s3://{bucket}/scan", "--receipt-only")
        assert list_outstanding_types(receipt) == {"kept_for_salvage"}


def test_receipt_needs_the_purge_of_the_gateways_cache():
    with start_cluster("--set", "gateway.cache.disk_bytes=10MiB") as cluster:
        s3, bucket = cluster.create_client(), cluster.create_bucket()
        url, gateway = f"s3://{bucket}/scan", cluster.get_gateway()
        directory = cluster.get_gateway_file(cluster.get_gateway_config()["data_dir"]) / "cache"

        def count_cached_bytes():
            return sum(path.stat().st_size for path in directory.rglob("*") if path.is_file())

        s3.put_object(Bucket=bucket, Key="scan", Body=os.urandom(100_000))
        cluster.run_gateway_command("cache", "prefetch", url)
        assert count_cached_bytes() > 100_000
        assert list_outstanding_types(collect_receipt(cluster, PENDING, url)) == {"grace_period"}
        assert count_cached_bytes() == 0
        cluster.stop_process(gateway, signal.SIGTERM)
        assert list_outstanding_types(collect_receipt(cluster, PENDING, url)) == {"grace_period", "unconfirmed_cache"}


def test_upgraded_cluster_accounts_for_data_that_was_deleted_before_the_finalization():
    with start_level_6_cluster() as cluster:
        s3, bucket = cluster.create_client(), cluster.create_bucket()
        url = f"s3://{bucket}/scan"
        for body in [b"overwritten", b"current"]:
            s3.put_object(Bucket=bucket, Key="scan", Body=body)
        upgrade_with_full_stop(cluster)
        check_object(s3, bucket, "scan", b"current")
        cluster.run_admin_command("upgrade", "finalize")
        request = collect_receipt(cluster, PENDING, url, "--immediate")["immediate_request"]
        cluster.run_admin_command("hospital", "erasure", "approve", request["id"])
        wait_until(lambda: collect_receipt(cluster, PENDING, url)["erased_segment_count"], "the immediate erasure")

        def list_types():
            return list_outstanding_types(collect_receipt(cluster, PENDING, url))

        # A lease from before the full stop counts until the gateway's first report after the finalization.
        wait_until(lambda: "lease_before_rollback" not in list_types(), "the gateway's report")
        assert list_types() == {"deleted_before_upgrade"}
        assert salvage_contents(cluster)[0] & {b"overwritten", b"current"} == {b"overwritten"}
        for replica in cluster.list_processes(role="catalog"):
            with open(replica["config_file"], "a") as config:
                config.write('\n[catalog.monitor]\ngrace_period = "1s"\n')
            install_binary(cluster, [replica], BINARY)
        collect_receipt(cluster, COMPLETE, url, *WAIT)
        contents, undecodable_count = salvage_contents(cluster)
        assert (contents & {b"overwritten", b"current"}, undecodable_count) == (set(), 0)


def test_locked_key_is_named_and_stays_whole(cluster, s3, versioned_bucket):
    bucket = versioned_bucket
    s3.put_object_lock_configuration(Bucket=bucket, ObjectLockConfiguration={"ObjectLockEnabled": "Enabled"})
    held = put_version(s3, bucket, "p/held", ObjectLockLegalHoldStatus="ON")
    retained = put_version(
        s3, bucket, "p/retained", ObjectLockMode="GOVERNANCE", ObjectLockRetainUntilDate="2099-01-01"
    )
    newer = put_version(s3, bucket, "p/held")
    s3.delete_object(Bucket=bucket, Key="p/retained")
    put_version(s3, bucket, "p/free")
    for options in [["--dry-run"], []]:
        output = run_erase(cluster, FAILED, f"s3://{bucket}/p/", "--prefix", *options)
        assert f'"p/held" is locked: version {held} has a legal hold' in output
        assert f"version {retained} has a GOVERNANCE retention until 2099-01-01" in output
    assert list_versions(s3, bucket) == [("p/held", newer), ("p/held", held), ("p/retained", retained)]
    assert list_keys(s3, bucket) == ["p/held"]


def test_key_file_selects_exactly_its_keys(cluster, s3, versioned_bucket, tmp_path):
    bucket, path = versioned_bucket, tmp_path / "keys.txt"
    for key in ["Müller 1", "Müller 10", "b/c", "c"] + ["b"] * 70:
        put_version(s3, bucket, f"ct/{key}")
    path.write_text("Müller 1\r\n\r\nb\r\nb\r\nmistyped \r\n", encoding="utf-16")
    receipt = collect_receipt(cluster, FAILED, f"s3://{bucket}/ct/", "--keys-from", path)
    assert (receipt["unmatched"], receipt["deleted"]["version_count"]) == (["ct/mistyped "], 71)
    assert [key for key, _ in list_versions(s3, bucket)] == ["ct/Müller 10", "ct/b/c", "ct/c"]


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        (["/patient1", "--prefix"], "does not end with '/'"),
        (["/", "--prefix"], "does not end with '/'"),
        (["/"], "expected s3://BUCKET/KEY"),
        (["/patient1/"], "match nothing"),
        (["/patient1/", *LATE_RECEIPT], "add --prefix"),
        (["/patient1", *LATE_RECEIPT], "add --prefix"),
        (["x/patient1/scan", *LATE_RECEIPT], "does not exist"),
        (["/patient1/scam", "--receipt-only"], "match nothing"),
        (["/patient1/scan ", *LATE_RECEIPT], 'it matches "patient1/scan"'),
        (['/"patient1/"', "--prefix", "--force", *LATE_RECEIPT], 'it matches "patient1/scan"'),
    ],
)
def test_doubtful_selection_erases_nothing(cluster, s3, bucket, arguments, expected):
    s3.put_object(Bucket=bucket, Key="patient1/scan")
    output = run_erase(cluster, FAILED, f"s3://{bucket}{arguments[0]}", *arguments[1:])
    assert expected in output and "COMPLETE:" not in output
    assert list_keys(s3, bucket) == ["patient1/scan"]


def test_name_above_deleted_keys_gets_no_complete_receipt(cluster, s3, bucket):
    s3.put_object(Bucket=bucket, Key="patient10/scan", Body=b"scan")
    s3.delete_object(Bucket=bucket, Key="patient10/scan")
    receipt = collect_receipt(cluster, FAILED, f"s3://{bucket}/patient10", *LATE_RECEIPT)
    assert list_outstanding_types(receipt) == {"unmatched_name"}
    collect_receipt(cluster, COMPLETE, f"s3://{bucket}/patient1", *LATE_RECEIPT, *WAIT)


@pytest.mark.parametrize("marker", ["patient1/", "patient1"])
def test_directory_marker_does_not_pass_for_the_keys_under_it(cluster, s3, bucket, marker):
    for key in [marker, "patient1/ct/scan"]:
        s3.put_object(Bucket=bucket, Key=key)
    url = f"s3://{bucket}/{marker}"
    for options in [["--dry-run"], [], ["--receipt-only"]]:
        assert '"patient1/ct/scan" is under a selected name' in run_erase(cluster, FAILED, url, *options)
    assert list_outstanding_types(collect_receipt(cluster, PENDING, url, "--exact-names")) == {"grace_period"}
    assert list_keys(s3, bucket) == ["patient1/ct/scan"]


def test_upload_of_a_gateway_that_died_before_an_election_is_listed_and_erased():
    with start_cluster("--gateways", 2, "--set", "catalog.monitor.lease_timeout=15s") as cluster:
        bucket, gateway = cluster.create_bucket(), cluster.get_gateway(1)
        url = cluster.create_client(1).generate_presigned_url("put_object", {"Bucket": bucket, "Key": "scan"})
        with start_partial_upload(url, os.urandom(23 << 20)):
            wait_until(lambda: count_nodes_with_records(cluster) == 6, "the first segment on every node", timeout_s=60)
            replicas = cluster.list_processes(role="catalog")
            for process in [*replicas, gateway]:
                cluster.stop_process(process)
        for replica in replicas:
            cluster.spawn_process(replica)
        wait_until(lambda: all(map(cluster.is_ready, replicas)), "readiness of the replicas", timeout_s=60)
        receipt = collect_receipt(cluster, FAILED, f"s3://{bucket}/scan", *LATE_RECEIPT, "--wait", "100s")
        assert list_outstanding_types(receipt) == {"kept_for_salvage"}
        erase_immediately(cluster, f"s3://{bucket}/scan")
        assert count_nodes_with_records(cluster) == 0


def test_hospital_can_neither_approve_nor_erase_for_another(cluster, s3, bucket):
    s3.put_object(Bucket=bucket, Key="scan", Body=b"scan")
    url = f"s3://{bucket}/scan"
    assert "does not exist" in run_erase(cluster, FAILED, url, "--immediate", gateway_index=2)
    request = collect_receipt(cluster, PENDING, url, "--immediate")["immediate_request"]
    approval = [
        BINARY,
        "hospital",
        "erasure",
        "approve",
        request["id"],
        "--config",
        cluster.get_gateway()["config_file"],
    ]
    assert subprocess.run(approval, capture_output=True, check=False).returncode == FAILED
    assert collect_receipt(cluster, PENDING, url, "--immediate")["immediate_request"] == request
    with expect_error("NoSuchKey"):
        s3.get_object(Bucket=bucket, Key="scan")


def test_killed_command_is_resumed_by_repeating_it(cluster, s3, versioned_bucket):
    bucket = versioned_bucket
    for _ in range(3):
        s3.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": f"p/{index}"} for index in range(1000)]})
    put_version(s3, bucket, "p/scan", b"scan")
    for index in range(100):
        s3.create_multipart_upload(Bucket=bucket, Key=f"p/{index}")
    selection = f"s3://{bucket}/p/", "--prefix"
    with subprocess.Popen(build_erase_command(cluster, *selection), stdout=subprocess.DEVNULL) as process:
        wait_until(lambda: len(s3.list_multipart_uploads(Bucket=bucket).get("Uploads", [])) < 100, "the first abort")
        process.send_signal(signal.SIGKILL)
    assert erase_immediately(cluster, *selection)["erased_segment_count"] == 1
    s3.delete_bucket(Bucket=bucket)
