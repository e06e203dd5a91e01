"""Versions, locks, sealed names and lifecycle rules through an upgrade from the previous release, and a rebuild."""

import os
import shutil
from datetime import UTC, datetime, timedelta

from cluster import BINARY, PREVIOUS_BINARY, expect_error, run_command, start_cluster, wait_until
from lifecycle_rules import put_rules
from samples import check_object, list_versions, put_version, set_versioning, upload_in_parts
from test_mixed_releases import check_deletions, check_state_hashes, install_binary
from test_sealed_names import create_bucket, is_sealed

LOCKED_BUCKETS = ["plain", "sealed"]


def create_buckets(s3):
    s3.create_bucket(Bucket="plain", ObjectLockEnabledForBucket=True)
    create_bucket(s3, bucket="sealed", ObjectLockEnabledForBucket=True)
    s3.create_bucket(Bucket="expiring")
    set_versioning(s3, "expiring")
    put_rules(s3, "expiring", {"Expiration": {"ExpiredObjectDeleteMarker": True}})


def write_versions(s3, bucket, key):
    """Return the bodies of the remaining versions by ID, from the newest. All are locked."""
    name, bodies = {"Bucket": bucket, "Key": key}, [os.urandom(size) for size in [1000, 300_000]]
    retention = {"ObjectLockRetainUntilDate": datetime.now(UTC) + timedelta(days=365)}
    held_id = put_version(s3, bucket, key, bodies[0])
    s3.put_object_legal_hold(**name, VersionId=held_id, LegalHold={"Status": "ON"})
    retained_id = upload_in_parts(s3, bucket, key, bodies[1], ObjectLockMode="COMPLIANCE", **retention)["VersionId"]
    source = name | {"VersionId": held_id}
    copy_id = s3.copy_object(**name, CopySource=source, ObjectLockLegalHoldStatus="ON")["VersionId"]
    # Each removal makes an earlier version current.
    removed_id = put_version(s3, bucket, key, b"removed", ObjectLockMode="GOVERNANCE", **retention)
    s3.delete_object(**name, VersionId=s3.delete_object(**name)["VersionId"])
    s3.delete_object(**name, VersionId=removed_id, BypassGovernanceRetention=True)
    s3.put_object_tagging(**name, VersionId=retained_id, Tagging={"TagSet": [{"Key": "a", "Value": "b"}]})
    return {copy_id: bodies[0], retained_id: bodies[1], held_id: bodies[0]}


def check_suspended_versioning(s3, bucket):
    s3.create_bucket(Bucket=bucket)
    set_versioning(s3, bucket)
    version_id = put_version(s3, bucket, "k", b"versioned")
    set_versioning(s3, bucket, "Suspended")
    put_version(s3, bucket, "k", b"null")
    s3.delete_object(Bucket=bucket, Key="k")
    assert list_versions(s3, bucket) == [("k", version_id)]
    for removed_id in ["null", version_id]:
        s3.delete_object(Bucket=bucket, Key="k", VersionId=removed_id)
    s3.delete_bucket(Bucket=bucket)


def check_versions(s3, versions):
    for (bucket, key), bodies in versions.items():
        assert list_versions(s3, bucket, Prefix=key) == [(key, version_id) for version_id in bodies]
        check_object(s3, bucket, key, next(iter(bodies.values())))
        for version_id, body in bodies.items():
            check_object(s3, bucket, key, body, VersionId=version_id)


def replace_operator(cluster, operator):
    run_command(BINARY, "dev", "add-operator", "--dir", cluster.directory, "--name", "new", "--nodes", 1)
    [node] = cluster.list_processes(operator=operator)
    cluster.stop_process(node)
    shutil.rmtree(node["data_dir"])
    cluster.run_admin_command("operator", "replace", operator, "--with", "new")
    cluster.wait_for_full_redundancy()


def test_data_of_each_stage_of_an_upgrade_survives_a_rebuild():
    with start_cluster("--gateways", 2, "--set", "gateway.lifecycle.interval=400ms", binary=PREVIOUS_BINARY) as cluster:
        replicas, nodes, gateways = (cluster.list_processes(role=role) for role in ["catalog", "node", "gateway"])
        clients, versions = [cluster.create_client(index) for index in range(2)], {}

        def run_operations(stage):
            for index, s3 in enumerate(clients):
                key = f"{stage}/gateway{index}"
                versions.update({(bucket, key): write_versions(s3, bucket, key) for bucket in LOCKED_BUCKETS})
                check_suspended_versioning(s3, f"suspended{index}")
                check_deletions(s3, f"deleted{index}")
                s3.delete_object(Bucket="expiring", Key=key)

        create_buckets(clients[0])
        run_operations("previous")
        # Replicas of both releases apply the commands of gateways of both releases.
        for process in [gateways[1], *nodes[:3], *replicas, *nodes[3:], gateways[0]]:
            install_binary(cluster, [process], BINARY)
            cluster.wait_for_full_redundancy()
            run_operations(process["name"])
            if process in replicas:
                check_state_hashes(replicas)
        assert "from 9 to 10" in cluster.run_admin_command("upgrade", "finalize")
        run_operations("finalized")
        wait_until(lambda: not list_versions(clients[0], "expiring", "DeleteMarkers"), "the expiry of the markers")
        cluster.wait_for_full_redundancy()
        replace_operator(cluster, "op0")
        check_state_hashes(replicas)

        assert [is_sealed(clients[0], bucket) for bucket in LOCKED_BUCKETS] == [False, True]
        for (bucket, key), bodies in versions.items():
            for version_id in bodies:
                with expect_error("AccessDenied"):
                    clients[0].delete_object(Bucket=bucket, Key=key, VersionId=version_id)
        # Every read now needs the rebuilt projections.
        for operator in ["op1", "op2"]:
            cluster.stop_process(*cluster.list_processes(operator=operator))
        check_versions(clients[1], versions)


def test_new_buckets_are_sealed_from_the_finalization():
    with start_cluster("--gateways", 2, binary=PREVIOUS_BINARY) as cluster:
        gateways, s3 = cluster.list_processes(role="gateway"), cluster.create_client()
        credentials = cluster.create_key("--write", "before", "--write", "chosen")
        install_binary(cluster, gateways[:1], BINARY)
        writer = cluster.create_client(0, credentials)
        writer.create_bucket(Bucket="before")
        create_bucket(s3, bucket="chosen")
        # The other gateway would create it again as a plain bucket.
        with expect_error("AccessDenied"):
            writer.delete_bucket(Bucket="chosen")
        others = [*gateways[1:], *cluster.list_processes(role="node"), *cluster.list_processes(role="catalog")]
        install_binary(cluster, others, BINARY)
        cluster.wait_for_full_redundancy()
        assert "from 9 to 10" in cluster.run_admin_command("upgrade", "finalize")
        cluster.create_client(1).create_bucket(Bucket="after")
        writer.create_bucket(Bucket="before")
        writer.delete_bucket(Bucket="chosen")
        with expect_error("AccessDenied"):
            create_bucket(writer, "plain-names", "chosen")
        writer.create_bucket(Bucket="chosen")
        assert [is_sealed(s3, bucket) for bucket in ["before", "after", "chosen"]] == [False, True, True]
