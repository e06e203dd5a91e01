"""No restore or rollback of the catalog silently loses a lock or the deletion of a lifecycle rule."""

import contextlib
import json
import os
import shutil
import subprocess
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from email.utils import format_datetime
from pathlib import Path
from typing import Any

import pytest

from cluster import BINARY, PREVIOUS_BINARY, Cluster, expect_error, is_listening, run_command, start_cluster, wait_until
from lifecycle_rules import AFTER_ONE_DAY, put_rules
from raw_client import RawClient
from samples import check_object, put_version, read_time, set_versioning
from test_erasure import (
    COMPLETE,
    FAILED,
    LATE_RECEIPT,
    WAIT,
    collect_receipt,
    erase_immediately,
    list_outstanding_types,
    run_erase,
    salvage_contents,
)
from test_mixed_releases import install_binary
from test_status_after_restore import restore_catalog, start_restored_catalog

SHORT_LEASE = ("--set", "catalog.replication.lease_duration=6s")
BUCKET = "scans"


def enable_object_lock(s3: Any) -> None:
    set_versioning(s3, BUCKET)
    s3.put_object_lock_configuration(Bucket=BUCKET, ObjectLockConfiguration={"ObjectLockEnabled": "Enabled"})


def set_legal_hold(s3: Any) -> None:
    s3.put_object_legal_hold(Bucket=BUCKET, Key="held", LegalHold={"Status": "ON"})


def delete_rules(s3: Any) -> None:
    s3.delete_bucket_lifecycle(Bucket=BUCKET)


def has_problem(cluster: Cluster, text: str) -> bool:
    return text in json.dumps(cluster.get_status())


def snapshot_replicas(cluster: Cluster) -> None:
    replicas = cluster.list_processes(role="catalog")
    with cluster.pause_processes(replicas):
        for replica in replicas:
            shutil.copytree(replica["data_dir"], f"{replica['data_dir']}.snapshot")


def roll_back_replicas(cluster: Cluster, *other_processes: dict[str, Any]) -> None:
    """Kill the replicas and `other_processes`, and start the replicas on their snapshots."""
    replicas = cluster.list_processes(role="catalog")
    for process in [*replicas, *other_processes]:
        cluster.stop_process(process)
    for replica in replicas:
        shutil.rmtree(replica["data_dir"])
        os.rename(f"{replica['data_dir']}.snapshot", replica["data_dir"])
        cluster.spawn_process(replica)


@pytest.mark.parametrize("backup_has_object_lock", [True, False])
def test_lost_legal_hold_protects_its_data_until_the_locks_are_confirmed(backup_has_object_lock: bool) -> None:
    with start_cluster(*SHORT_LEASE) as cluster:
        s3, backup_path = cluster.create_client(), cluster.directory / "backup"
        s3.create_bucket(Bucket=BUCKET, ObjectLockEnabledForBucket=backup_has_object_lock)
        versions = {key: s3.put_object(Bucket=BUCKET, Key=key, Body=key.encode()) for key in ["held", "free"]}
        cluster.run_admin_command("catalog", "backup", "--output", backup_path)
        if not backup_has_object_lock:
            enable_object_lock(s3)
        set_legal_hold(s3)
        cluster.wait_for_full_redundancy()
        restore_catalog(cluster, backup_path)

        assert "confirm-locks" in run_erase(cluster, FAILED, f"s3://{BUCKET}/held", "--immediate")
        assert has_problem(cluster, "confirm-locks")
        with expect_error("AccessDenied"):
            s3.delete_object(Bucket=BUCKET, Key="held", VersionId=versions["held"].get("VersionId", "null"))
        enable_object_lock(s3)
        set_legal_hold(s3)
        assert "Confirmed" in cluster.run_gateway_command("object", "confirm-locks")
        assert not has_problem(cluster, "confirm-locks")
        assert "has a legal hold" in run_erase(cluster, FAILED, f"s3://{BUCKET}/held", "--immediate")
        erase_immediately(cluster, f"s3://{BUCKET}/free")
        check_object(s3, BUCKET, "held", b"held")
        assert salvage_contents(cluster)[0] == {b"held"}


@pytest.mark.parametrize("are_nodes_running", [True, False])
@pytest.mark.parametrize("protect", [delete_rules, set_legal_hold])
def test_rollback_of_an_acknowledged_protection_stops_the_catalog(
    protect: Callable[[Any], None], are_nodes_running: bool
) -> None:
    with start_cluster("--gateways", 1) as cluster:
        s3 = cluster.create_client(retries={"total_max_attempts": 1})
        s3.create_bucket(Bucket=BUCKET, ObjectLockEnabledForBucket=True)
        s3.put_object(Bucket=BUCKET, Key="held")
        put_rules(s3, BUCKET, AFTER_ONE_DAY)
        # Without nodes, no periodic head can reveal the rollback.
        for node in [] if are_nodes_running else cluster.list_processes(role="node"):
            cluster.stop_process(node)
        snapshot_replicas(cluster)
        wait_until(lambda: s3.list_buckets(), "an answer of the catalog")

        # A protection that no node can store must not be acknowledged.
        with contextlib.nullcontext() if are_nodes_running else expect_error("InternalError", "ServiceUnavailable"):
            protect(s3)
        if are_nodes_running:
            roll_back_replicas(cluster, cluster.get_gateway())
            wait_until(lambda: has_problem(cluster, "in a rollback of its disks"), "the refusal", timeout_s=60)


def test_rollback_of_a_finished_object_restore_stops_the_catalog() -> None:
    with start_cluster("--gateways", 1) as cluster:
        s3, bucket = cluster.create_client(), cluster.create_bucket()
        set_versioning(s3, bucket)
        put_version(s3, bucket, "scan", b"scan")
        time = read_time()
        s3.delete_object(Bucket=bucket, Key="scan")
        snapshot_replicas(cluster)
        cluster.run_gateway_command("object", "restore", f"s3://{bucket}", "--to", time)
        roll_back_replicas(cluster)
        wait_until(lambda: has_problem(cluster, "in a rollback of its disks"), "the refusal", timeout_s=60)


def test_confirmed_disks_count_as_a_loss_until_every_gateway_has_reported() -> None:
    with start_cluster("--gateways", 2) as cluster:
        s3, bucket = cluster.create_client(1), cluster.create_bucket()
        s3.put_object(Bucket=bucket, Key="scan", Body=b"scan")
        date = s3.head_object(Bucket=bucket, Key="scan")["LastModified"] + timedelta(seconds=1)
        wait_until(lambda: datetime.now(UTC) > date + timedelta(seconds=1), "a later second")
        raw, replicas = RawClient(cluster, 1), cluster.list_processes(role="catalog")

        def get_conditional_status() -> int:
            headers = {"if-modified-since": format_datetime(date.astimezone(UTC), usegmt=True)}
            return raw.send_signed("GET", f"/{bucket}/scan", headers).status

        assert get_conditional_status() == 304
        for process in [*replicas, cluster.get_gateway(0)]:
            cluster.stop_process(process)
        for host, replica in enumerate(replicas[:3]):
            cluster.spawn_process(replica)
            wait_until(
                lambda replica=replica: is_listening(int(replica["listen_address"].split(":")[1])), "the replica's port"
            )
            cluster.run_admin_command("catalog", "confirm-disk", host)
        statuses = []
        wait_until(lambda: statuses.append(get_conditional_status()) or statuses[-1] < 500, "a reply", timeout_s=60)
        assert statuses[-1] == 200
        cluster.start_process(cluster.get_gateway(0))
        wait_until(lambda: get_conditional_status() == 304, "the gateway's report", timeout_s=60)


def test_object_restore_refuses_a_time_whose_writes_may_be_lost() -> None:
    with start_cluster(*SHORT_LEASE) as cluster:
        s3, bucket, backup_path = cluster.create_client(), cluster.create_bucket(), cluster.directory / "backup"
        set_versioning(s3, bucket)
        put_version(s3, bucket, "report", b"draft")
        cluster.run_admin_command("catalog", "backup", "--output", backup_path)
        put_version(s3, bucket, "report", b"final")
        time = read_time()
        cluster.wait_for_full_redundancy()
        # A settled request, so that the nodes have a head that the backup lacks.
        s3.delete_bucket(Bucket=cluster.create_bucket())
        restore_catalog(cluster, backup_path)
        put_version(s3, bucket, "report", b"final")

        command = [BINARY, "object", "restore", f"s3://{bucket}", "--config", cluster.get_gateway()["config_file"]]
        result = subprocess.run([*command, "--to", time], capture_output=True, text=True, timeout=120, check=False)
        assert result.returncode == 1 and "may have lost the writes" in result.stderr
        check_object(s3, bucket, "report", b"final")
        run_command(*command, "--to", result.stderr.split("up to ")[1].split(",")[0])
        check_object(s3, bucket, "report", b"draft")


def test_retried_creation_of_a_locked_bucket_needs_a_settled_head() -> None:
    with start_cluster("--gateways", 1) as cluster:
        s3 = cluster.create_client(retries={"total_max_attempts": 1})
        s3.create_bucket(Bucket="earlier", ObjectLockEnabledForBucket=True)
        for node in cluster.list_processes(role="node"):
            cluster.stop_process(node)
        for _ in range(2):
            with expect_error("InternalError", "ServiceUnavailable"):
                s3.create_bucket(Bucket=BUCKET, ObjectLockEnabledForBucket=True)


def restore_without_nodes(cluster: Cluster, backup_path: Path) -> None:
    for node in cluster.list_processes(role="node"):
        cluster.stop_process(node)
    start_restored_catalog(cluster, backup_path)
    wait_until(lambda: has_problem(cluster, "after its restore or restart"), "the missing lease", timeout_s=60)


def test_outdated_catalog_does_not_call_a_hospital_empty() -> None:
    with start_cluster("--gateways", 1, *SHORT_LEASE) as cluster:
        s3, backup_path = cluster.create_client(), cluster.directory / "backup"
        s3.create_bucket(Bucket=BUCKET)
        cluster.run_admin_command("catalog", "backup", "--output", backup_path)
        s3.put_object(Bucket=BUCKET, Key="scan")
        restore_without_nodes(cluster, backup_path)
        command = [BINARY, "revoke", "hospital", "hospital0", "--config", cluster.description["admin_config"]]
        result = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
        assert result.returncode == 1 and "may lack objects" in result.stderr, result.stderr


def test_unfenced_restore_protects_older_versions() -> None:
    with start_cluster("--gateways", 1, *SHORT_LEASE) as cluster:
        s3, backup_path = cluster.create_client(), cluster.directory / "backup"
        s3.create_bucket(Bucket=BUCKET, ObjectLockEnabledForBucket=True)
        version_id = put_version(s3, BUCKET, "held")
        cluster.run_admin_command("catalog", "backup", "--output", backup_path)
        set_legal_hold(s3)
        restore_without_nodes(cluster, backup_path)
        cluster.run_admin_command("catalog", "accept-loss", "--unfenced")
        wait_until(lambda: has_problem(cluster, "confirm-locks"), "the report of the lost locks", timeout_s=60)
        for node in cluster.list_processes(role="node"):
            cluster.spawn_process(node)
        wait_until(lambda: cluster.get_status()["writable"], "the catalog's lease", timeout_s=60)
        with expect_error("AccessDenied"):
            s3.delete_object(Bucket=BUCKET, Key="held", VersionId=version_id)


def test_receipt_does_not_wait_for_the_age_of_a_lease_from_before_a_rollback() -> None:
    with start_cluster("--gateways", 1) as cluster:
        s3, nodes = cluster.create_client(), cluster.list_processes(role="node")
        s3.create_bucket(Bucket=BUCKET)
        for node in nodes:
            cluster.stop_process(node)
        snapshot_replicas(cluster)
        s3.create_bucket(Bucket="lost")
        roll_back_replicas(cluster)
        for node in nodes:
            cluster.spawn_process(node)
        wait_until(lambda: has_problem(cluster, "has lost in a rollback"), "the gateway's report", timeout_s=60)
        # A used lease is otherwise rotated after 300 s.
        run_erase(cluster, COMPLETE, f"s3://{BUCKET}/absent", *LATE_RECEIPT, "--wait", "100s")


def test_protective_requests_succeed_without_one_operator_and_during_its_rebuild() -> None:
    with start_cluster("--gateways", 1, "--set", "node.repair.max_helper_bytes_per_second=100000") as cluster:
        s3, other_bucket = cluster.create_client(retries={"total_max_attempts": 1}), cluster.create_bucket()
        for index in range(20):
            s3.put_object(Bucket=other_bucket, Key=str(index), Body=os.urandom(1 << 20))

        def send_protective_requests() -> None:
            s3.create_bucket(Bucket=BUCKET, ObjectLockEnabledForBucket=True)
            version_id = put_version(s3, BUCKET, "held")
            set_legal_hold(s3)
            put_rules(s3, BUCKET, AFTER_ONE_DAY)
            delete_rules(s3)
            s3.put_object_legal_hold(Bucket=BUCKET, Key="held", LegalHold={"Status": "OFF"})
            s3.delete_object(Bucket=BUCKET, Key="held", VersionId=version_id)
            s3.delete_bucket(Bucket=BUCKET)

        cluster.wait_for_full_redundancy()
        cluster.stop_process(*cluster.list_processes(operator="op0", role="node"))
        send_protective_requests()
        run_command(BINARY, "dev", "add-operator", "--dir", cluster.directory, "--name", "new", "--nodes", 1)
        cluster.run_admin_command("operator", "replace", "op0", "--with", "new")
        send_protective_requests()
        assert not cluster.get_status()["full_redundancy"]


def test_parts_of_a_lost_locked_completion_are_not_erased() -> None:
    with start_cluster(*SHORT_LEASE) as cluster:
        s3, backup_path = cluster.create_client(), cluster.directory / "backup"
        s3.create_bucket(Bucket=BUCKET, ObjectLockEnabledForBucket=True)
        upload = {"Bucket": BUCKET, "Key": "held"}
        upload["UploadId"] = s3.create_multipart_upload(**upload, ObjectLockLegalHoldStatus="ON")["UploadId"]
        part = {"PartNumber": 1, "ETag": s3.upload_part(**upload, PartNumber=1, Body=b"held")["ETag"]}
        cluster.run_admin_command("catalog", "backup", "--output", backup_path)
        s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]})
        cluster.wait_for_full_redundancy()
        # A settled request, so that the nodes have a head that the backup lacks.
        put_rules(s3, BUCKET, AFTER_ONE_DAY)
        restore_catalog(cluster, backup_path)

        assert not has_problem(cluster, "confirm-locks")
        receipt = collect_receipt(cluster, FAILED, f"s3://{BUCKET}/held", "--immediate", *WAIT)
        assert list_outstanding_types(receipt) == {"unknown_lock"} and not receipt.get("immediate_request")
        assert salvage_contents(cluster)[0] == {b"held"}


@pytest.mark.parametrize("backup_has_bucket", [True, False])
def test_plain_successor_of_a_locked_bucket_does_not_expose_its_lost_writes(backup_has_bucket: bool) -> None:
    with start_cluster("--gateways", 1, *SHORT_LEASE) as cluster:
        s3, backup_path = cluster.create_client(), cluster.directory / "backup"
        if backup_has_bucket:
            s3.create_bucket(Bucket=BUCKET, ObjectLockEnabledForBucket=True)
        cluster.run_admin_command("catalog", "backup", "--output", backup_path)
        if not backup_has_bucket:
            s3.create_bucket(Bucket=BUCKET, ObjectLockEnabledForBucket=True)
        put_version(s3, BUCKET, "held", b"held", ObjectLockLegalHoldStatus="ON")
        # A settled request, so that the nodes have a head that the backup lacks.
        put_rules(s3, BUCKET, AFTER_ONE_DAY)
        cluster.wait_for_full_redundancy()
        restore_catalog(cluster, backup_path)

        if backup_has_bucket:
            s3.delete_bucket(Bucket=BUCKET)
        else:
            cluster.run_gateway_command("object", "confirm-locks")
        s3.create_bucket(Bucket=BUCKET)
        receipt = collect_receipt(cluster, FAILED, f"s3://{BUCKET}/held", "--immediate", *WAIT)
        assert list_outstanding_types(receipt) == {"unknown_lock"} and not receipt.get("immediate_request")
        assert salvage_contents(cluster)[0] == {b"held"}


def test_backup_of_the_previous_release_protects_a_later_hold_in_each_restore() -> None:
    with start_cluster("--gateways", 1, *SHORT_LEASE, binary=PREVIOUS_BINARY) as cluster:
        s3, backup_path = cluster.create_client(), cluster.directory / "backup"
        s3.create_bucket(Bucket=BUCKET, ObjectLockEnabledForBucket=True)
        version_id = put_version(s3, BUCKET, "held")
        cluster.run_admin_command("catalog", "backup", "--output", backup_path)
        for role in ["catalog", "node", "gateway"]:
            install_binary(cluster, cluster.list_processes(role=role), BINARY)
            set_legal_hold(s3)
        cluster.run_admin_command("upgrade", "finalize")
        # A settled request, so that the nodes have a head of the new level.
        put_rules(s3, BUCKET, AFTER_ONE_DAY)
        description_path = cluster.directory / "cluster.json"
        description_path.write_text(description_path.read_text().replace(str(Path(PREVIOUS_BINARY).resolve()), BINARY))
        for _ in range(2):
            restore_catalog(cluster, backup_path)
            with expect_error("AccessDenied"):
                s3.delete_object(Bucket=BUCKET, Key="held", VersionId=version_id)
            assert "Confirmed" in cluster.run_gateway_command("object", "confirm-locks")
