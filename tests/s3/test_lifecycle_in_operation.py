"""Lifecycle rules with wrong clocks, dead gateways and a restored catalog, in a rebuild, and across an upgrade."""

import json
import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from clients import run_mc, run_s3api
from cluster import BINARY, run_command, start_cluster, wait_until
from lifecycle_rules import AFTER_ONE_DAY, DAY_S, SHORT_DAYS, list_expired_keys, put_rules, sum_metric, wait_for_absence
from recorded_cluster import start_level_6_cluster, upgrade_with_full_stop
from samples import check_object, generate_bytes, list_keys, list_versions, put_version, set_versioning
from test_clock_skew import add_faketime, requires_faketime
from test_status_after_restore import restore_catalog

SHORT_LEASE = ("--set", "catalog.replication.lease_duration=6s")
DEVELOPMENT_URI = "urn:coravel:1:development"


def wait_for_scans(cluster, scan_count):
    expected = sum_metric(cluster, "completed_scans_total") + scan_count
    wait_until(lambda: sum_metric(cluster, "completed_scans_total") >= expected, f"scan_count={scan_count}")


@requires_faketime
def test_fast_gateway_expires_nothing_early():
    with start_cluster("--gateways", 1, *SHORT_DAYS) as cluster:
        s3, bucket, gateway = cluster.create_client(), cluster.create_bucket(), cluster.get_gateway()
        for key in ["due", "kept"]:
            s3.put_object(Bucket=bucket, Key=key)
        cluster.stop_process(gateway, signal.SIGTERM)
        cluster.start_process(add_faketime(gateway, f"FAKETIME=+{400 * DAY_S}"))
        put_rules(s3, bucket, {"Expiration": {"Days": 200}}, {"Filter": {"Prefix": "due"}} | AFTER_ONE_DAY)
        wait_for_absence(s3, bucket, "due")
        wait_for_scans(cluster, 2)
        assert list_keys(s3, bucket) == ["kept"]


def reissue_root_certificate(cluster, is_development):
    """Replace the gateway's root certificate by one with the same key and name."""
    extensions = ["-addext", f"subjectAltName=URI:{DEVELOPMENT_URI}"] if is_development else []
    key_file = cluster.directory / "root/key.pem"
    root = run_command("openssl", "req", "-x509", "-key", key_file, "-subj", "/O=Coravel/CN=root", *extensions)
    path = cluster.get_gateway_file("credentials/certificates.pem")
    path.write_text(path.read_text().rpartition("-----BEGIN CERTIFICATE-----")[0] + root)


def test_short_day_needs_a_development_root_even_on_loopback(tmp_path):
    run_command(BINARY, "trust", "init", "--dir", tmp_path, "--catalog", "127.0.0.1:1")
    assert DEVELOPMENT_URI not in run_command("openssl", "x509", "-text", "-in", tmp_path / "root/certificates.pem")
    with start_cluster("--gateways", 1, *SHORT_DAYS) as cluster:
        gateway = cluster.get_gateway()
        cluster.stop_process(gateway, signal.SIGTERM)
        reissue_root_certificate(cluster, is_development=False)
        cluster.spawn_process(gateway)
        cluster.wait_for_exit(gateway)
        assert "not that of a development cluster: remove the setting" in Path(gateway["log_file"]).read_text()


def add_delete_markers(s3, bucket, marker_count):
    set_versioning(s3, bucket)
    for start in range(0, marker_count, 1000):
        objects = [{"Key": f"{index:05}"} for index in range(start, start + 1000)]
        s3.delete_objects(Bucket=bucket, Delete={"Objects": objects})


def test_gateways_share_one_scan_per_interval():
    marker_count, interval_s = 2000, 2
    with start_cluster("--gateways", 2, "--set", f"gateway.lifecycle.interval={interval_s}s") as cluster:
        s3, bucket = cluster.create_client(), cluster.create_bucket()
        add_delete_markers(s3, bucket, marker_count)
        started_at = time.monotonic()
        put_rules(s3, bucket, AFTER_ONE_DAY)
        wait_for_scans(cluster, 4)
        scan_count = sum_metric(cluster, "scanned_entries_total") / marker_count
        assert 4 <= scan_count <= (time.monotonic() - started_at) / interval_s + 1


def test_another_gateway_continues_at_the_cursor_of_a_dead_one():
    with start_cluster("--gateways", 2, *SHORT_DAYS) as cluster:
        s3, bucket = cluster.create_client(), cluster.create_bucket()
        add_delete_markers(s3, bucket, 30_000)
        put_rules(s3, bucket, {"Expiration": {"ExpiredObjectDeleteMarker": True}})

        def list_scanning_indexes():
            name = "coravel_lifecycle_scanned_entries_total"
            return [index for index in range(2) if cluster.get_metric(name, index) >= 5000]

        [dead_index] = wait_until(list_scanning_indexes, "a scan that has stored its cursor", timeout_s=60)
        cluster.stop_process(cluster.get_gateway(dead_index))
        survivor = cluster.create_client(1 - dead_index)
        survivor.delete_object(Bucket=bucket, Key="!before-the-cursor")
        wait_until(lambda: "!before-the-cursor" in list_expired_keys(cluster, bucket), "the next scan", timeout_s=60)
        assert not list_versions(survivor, bucket, "DeleteMarkers")
        keys = [key for record in cluster.read_audit_records(1 - dead_index) for key in record.get("keys", [])]
        assert keys[-1] == "!before-the-cursor"


def delete_rules(s3, bucket):
    s3.delete_bucket_lifecycle(Bucket=bucket)
    # The nodes store the catalog's position once a second.
    time.sleep(3)


def lose_deletion_in_restore(cluster, s3, bucket):
    cluster.run_admin_command("catalog", "backup", "--output", cluster.directory / "backup")
    delete_rules(s3, bucket)
    restore_catalog(cluster, cluster.directory / "backup")


def lose_deletion_in_rollback(cluster, s3, bucket):
    replicas = cluster.list_processes(role="catalog")

    def restart_replicas(change_directory):
        for replica in replicas:
            cluster.stop_process(replica, signal.SIGTERM)
        for replica in replicas:
            change_directory(replica["data_dir"], f"{replica['data_dir']}.snapshot")
            cluster.spawn_process(replica)

    restart_replicas(shutil.copytree)
    wait_until(lambda: all(map(cluster.is_ready, replicas)), "readiness of the replicas", timeout_s=60)
    delete_rules(s3, bucket)
    restart_replicas(lambda directory, snapshot: (shutil.rmtree(directory), os.rename(snapshot, directory)))
    wait_until(lambda: "in a rollback of its disks" in json.dumps(cluster.get_status()), "the refusal", timeout_s=60)
    cluster.run_admin_command("catalog", "backup", "--output", cluster.directory / "backup")
    restore_catalog(cluster, cluster.directory / "backup")


@pytest.mark.parametrize("lose_deletion", [lose_deletion_in_restore, lose_deletion_in_rollback])
def test_revived_rules_are_paused_until_they_are_put_again(lose_deletion):
    with start_cluster("--gateways", 1, *SHORT_DAYS, *SHORT_LEASE) as cluster:
        s3, bucket = cluster.create_client(), cluster.create_bucket()
        s3.put_object(Bucket=bucket, Key="k", Body=b"scan")
        rule = {"Filter": {"Tag": {"Key": "kind", "Value": "draft"}}} | AFTER_ONE_DAY
        put_rules(s3, bucket, rule)
        lose_deletion(cluster, s3, bucket)
        message = f"the lifecycle rules of {bucket} are paused"
        wait_until(lambda: message in json.dumps(cluster.get_status()), "the problem in the status", timeout_s=60)
        assert sum_metric(cluster, "paused_buckets") == 1
        s3.put_object_tagging(Bucket=bucket, Key="k", Tagging={"TagSet": [rule["Filter"]["Tag"]]})
        time.sleep(2 * DAY_S)
        check_object(s3, bucket, "k", b"scan")
        put_rules(s3, bucket, rule)
        wait_for_absence(s3, bucket, "k")
        wait_until(lambda: message not in json.dumps(cluster.get_status()), "the end of the problem", timeout_s=60)


def test_rules_of_aws_cli_and_mc_apply_during_a_rebuild():
    with start_cluster("--gateways", 1, *SHORT_DAYS) as cluster:
        s3, bucket, content = cluster.create_client(), cluster.create_bucket(), generate_bytes(1 << 20)
        set_versioning(s3, bucket)
        keys = [f"{prefix}/{index}" for prefix in ["aws", "kept", "mc"] for index in range(10)]
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda key: s3.put_object(Bucket=bucket, Key=key, Body=content, Tagging="a=b"), keys))
        cluster.wait_for_full_redundancy()
        run_command(BINARY, "dev", "add-operator", "--dir", cluster.directory, "--name", "new", "--nodes", 1)
        [lost_node], [new_node] = cluster.list_processes(operator="op0"), cluster.list_processes(operator="new")
        cluster.stop_process(lost_node)
        shutil.rmtree(lost_node["data_dir"])
        cluster.run_admin_command("operator", "replace", "op0", "--with", "new")
        # The rebuild cannot end while its target is paused.
        with cluster.pause_processes([new_node]):
            noncurrent = {"NoncurrentVersionExpiration": {"NoncurrentDays": 1}}
            rule = {"ID": "aws", "Status": "Enabled", "Filter": {"Prefix": "aws/"}} | AFTER_ONE_DAY | noncurrent
            document = json.dumps({"Rules": [rule]})
            run_s3api(cluster, bucket, "put-bucket-lifecycle-configuration", "--lifecycle-configuration", document)
            assert run_s3api(cluster, bucket, "get-bucket-lifecycle-configuration")["Rules"] == [rule]
            options = ["--prefix", "mc/", "--tags", "a=b", "--size-gt", "1KiB", "--expire-days", 1]
            run_mc(cluster, "ilm", "rule", "add", f"store/{bucket}", *options, "--noncurrent-expire-days", 1)
            run_mc(cluster, "ilm", "rule", "add", f"store/{bucket}", "--expire-delete-marker")
            assert len(json.loads(run_mc(cluster, "ilm", "rule", "export", f"store/{bucket}"))["Rules"]) == 3
            wait_for_absence(s3, bucket, "mc/")
        wait_until(lambda: [key for key, _ in list_versions(s3, bucket)] == keys[10:20], "the expiry of the versions")
        wait_until(lambda: not list_versions(s3, bucket, "DeleteMarkers"), "the expiry of the markers")
        run_mc(cluster, "ilm", "rule", "rm", "--id", "aws", f"store/{bucket}")
        run_s3api(cluster, bucket, "delete-bucket-lifecycle")
        cluster.wait_for_full_redundancy()
        for operator in ["op1", "op2"]:
            cluster.stop_process(*cluster.list_processes(operator=operator))
        for key in keys[10:20]:
            check_object(s3, bucket, key, content)


def test_upgraded_cluster_applies_rules_to_its_old_objects():
    with start_level_6_cluster() as cluster:
        s3, bucket = cluster.create_client(), cluster.create_bucket()
        put_version(s3, bucket, "k", Tagging="a=b")
        # `coravel dev up` of earlier releases does not mark its root.
        reissue_root_certificate(cluster, is_development=True)
        upgrade_with_full_stop(cluster, "--set", f"gateway.lifecycle.test_day_duration={DAY_S}s")
        s3 = cluster.create_client(0, cluster.create_key("--read", bucket, "--write", bucket, "--configure", bucket))
        rule = {"Filter": {"Tag": {"Key": "a", "Value": "b"}}, "NoncurrentVersionExpiration": {"NoncurrentDays": 1}}
        cluster.run_admin_command("upgrade", "finalize")
        put_rules(s3, bucket, rule)
        set_versioning(s3, bucket)
        current_id = put_version(s3, bucket, "k", Tagging="a=b")
        wait_until(lambda: list_expired_keys(cluster, bucket) == ["k"], "the expiry")
        assert list_versions(s3, bucket) == [("k", current_id)]
