"""`coravel object restore`."""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import BINARY, PREVIOUS_BINARY, expect_error, run_command, start_cluster
from samples import list_keys, list_versions, put_version, read_object, read_time, set_versioning


def read_bucket(s3, bucket):
    return {key: read_object(s3, bucket, key) for key in list_keys(s3, bucket)}


def restore_location(cluster, location, to, *options):
    return cluster.run_gateway_command("object", "restore", f"s3://{location}", "--to", to, *options).splitlines()[-1]


def test_restore_is_repeatable_and_reversible(cluster, s3, bucket):
    put_version(s3, bucket, "a/null", b"before versioning")
    set_versioning(s3, bucket)
    for key in ["a/overwritten", "a/overwritten", "a/deleted", "a/recreated", "a/untouched", "b/overwritten"]:
        put_version(s3, bucket, key, f"{key} {time.time()}".encode())
    s3.delete_object(Bucket=bucket, Key="a/recreated")
    intact, intact_time = read_bucket(s3, bucket), read_time()
    for key in ["a/null", "a/overwritten", "a/overwritten", "a/recreated", "a/new", "b/overwritten"]:
        put_version(s3, bucket, key, b"damaged")
    s3.delete_object(Bucket=bucket, Key="a/deleted")
    damaged, damaged_time, versions = read_bucket(s3, bucket), read_time(), sorted(list_versions(s3, bucket))

    counts = "3 restored, 2 deleted, 1 unchanged, 0 skipped."
    assert restore_location(cluster, f"{bucket}/a/", intact_time, "--dry-run") == f"Dry run: {counts}"
    assert read_bucket(s3, bucket) == damaged
    assert restore_location(cluster, f"{bucket}/a/", intact_time) == f"Keys: {counts}"
    assert read_bucket(s3, bucket) == intact | {"b/overwritten": b"damaged"}
    assert restore_location(cluster, bucket, intact_time) == "Keys: 1 restored, 0 deleted, 6 unchanged, 0 skipped."
    restored_time = read_time()
    for to, expected in [(damaged_time, damaged), (intact_time, intact), (restored_time, intact)] * 2:
        restore_location(cluster, bucket, to)
        assert read_bucket(s3, bucket) == expected, to
    assert sorted(list_versions(s3, bucket)) == versions


def test_removed_version_is_reported_and_new_keys_can_be_kept(cluster, s3, versioned_bucket):
    bucket = versioned_bucket
    _, removed = (put_version(s3, bucket, "k", body) for body in [b"outdated", b"intact"])
    intact_time = read_time()
    for key in ["k", "new"]:
        put_version(s3, bucket, key, b"later")
    s3.delete_object(Bucket=bucket, Key="k", VersionId=removed)
    with pytest.raises(AssertionError, match='skip "k": its version of that time has been removed or replaced'):
        restore_location(cluster, bucket, intact_time, "--keep-new-keys")
    assert read_bucket(s3, bucket) == {"k": b"later", "new": b"later"}


def test_key_whose_only_earlier_version_was_removed_is_not_hidden(cluster, s3, versioned_bucket):
    removed = put_version(s3, versioned_bucket, "k", b"intact")
    intact_time = read_time()
    put_version(s3, versioned_bucket, "k", b"later")
    s3.delete_object(Bucket=versioned_bucket, Key="k", VersionId=removed)
    with pytest.raises(AssertionError, match="1 keys were skipped"):
        restore_location(cluster, versioned_bucket, intact_time)
    assert read_bucket(s3, versioned_bucket) == {"k": b"later"}


def test_restored_version_gets_a_new_date(cluster, s3, versioned_bucket):
    name = {"Bucket": versioned_bucket, "Key": "k"}
    version_id = put_version(s3, versioned_bucket, "k", b"AAAA")
    intact_time = read_time()
    put_version(s3, versioned_bucket, "k", b"BBBB")
    date = s3.head_object(**name)["LastModified"]
    restore_location(cluster, versioned_bucket, intact_time)
    with expect_error("PreconditionFailed"):
        s3.get_object(**name, Range="bytes=2-", IfUnmodifiedSince=date)
    assert s3.get_object(**name, IfModifiedSince=date)["VersionId"] == version_id


def test_mistyped_prefix_is_an_error(cluster, versioned_bucket):
    with pytest.raises(AssertionError, match="no version under the prefix"):
        restore_location(cluster, f"{versioned_bucket}/absent", read_time())


def test_unversioned_bucket_is_refused(cluster, s3, bucket):
    to = read_time()
    put_version(s3, bucket, "k")
    with pytest.raises(AssertionError, match="needs the bucket's versioning to be enabled"):
        restore_location(cluster, bucket, to)
    assert list_keys(s3, bucket) == ["k"]


@pytest.mark.parametrize("is_written_again", [False, True])
def test_key_that_lost_all_versions_is_reported(cluster, s3, versioned_bucket, is_written_again):
    bucket = versioned_bucket
    removed = [put_version(s3, bucket, "p/k", body) for body in [b"outdated", b"intact"]]
    put_version(s3, bucket, "q/other", b"intact")
    intact_time = read_time()
    for version_id in removed:
        s3.delete_object(Bucket=bucket, Key="p/k", VersionId=version_id)
    absent_time = read_time()
    if is_written_again:
        put_version(s3, bucket, "p/k", b"later")
    expected = read_bucket(s3, bucket)
    with pytest.raises(AssertionError, match='skip "p/k": its version of that time has been removed'):
        restore_location(cluster, bucket, intact_time)
    assert read_bucket(s3, bucket) == expected
    assert restore_location(cluster, f"{bucket}/q/", intact_time).endswith("1 unchanged, 0 skipped.")
    restore_location(cluster, bucket, absent_time)
    assert list_keys(s3, bucket) == ["q/other"]


def test_time_before_versioning_is_reported_as_incomplete(cluster, s3, bucket):
    for key in ["deleted", "kept"]:
        put_version(s3, bucket, key, b"intact")
    intact_time = read_time()
    s3.delete_object(Bucket=bucket, Key="deleted")
    set_versioning(s3, bucket)
    put_version(s3, bucket, "kept", b"damaged")
    with pytest.raises(AssertionError, match="the result may be incomplete"):
        restore_location(cluster, bucket, intact_time)
    assert read_bucket(s3, bucket) == {"kept": b"intact"}


def test_version_is_restored_after_many_delete_markers(cluster, s3, versioned_bucket):
    name = {"Bucket": versioned_bucket, "Key": "k"}

    def add_and_remove_marker():
        s3.delete_object(**name, VersionId=s3.delete_object(**name)["VersionId"])

    put_version(s3, versioned_bucket, "k", b"intact")
    add_and_remove_marker()
    intact_time = read_time()
    for _ in range(40):
        add_and_remove_marker()
    put_version(s3, versioned_bucket, "k", b"damaged")
    restore_location(cluster, versioned_bucket, intact_time)
    assert read_bucket(s3, versioned_bucket) == {"k": b"intact"}


def test_changes_are_audited_before_and_after_they_are_made(cluster, s3, versioned_bucket):
    bucket = versioned_bucket
    version_id = put_version(s3, bucket, "old", b"intact")
    put_version(s3, bucket, "untouched")
    intact_time = read_time()
    for key in ["new", "old"]:
        put_version(s3, bucket, key, b"damaged")
    restore_location(cluster, bucket, intact_time, "--dry-run")
    restore_location(cluster, bucket, intact_time)
    records = [record for record in cluster.read_audit_records() if record["bucket"] == bucket]
    fields = ["operation", "user_id", "keys", "version_ids", "status"]
    assert [[record[field] for field in fields] for record in records if record["method"] == "COMMAND"] == [
        ["RestoreObjects", os.geteuid(), ["new", "old"], [None, version_id], status] for status in [None, 200]
    ]


def test_suspension_stops_the_restore_and_removes_no_null_version(cluster, s3, bucket):
    set_versioning(s3, bucket, "Suspended")
    empty_time = read_time()
    # The command prints more than a pipe holds, so it cannot end before its output is read.
    keys = [f"{index:03}{'k' * 1000}" for index in range(300)]
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda key: put_version(s3, bucket, key), keys))
    set_versioning(s3, bucket)
    arguments = [f"s3://{bucket}", "--to", empty_time, "--config", cluster.get_gateway()["config_file"]]
    command = [BINARY, "object", "restore", *arguments]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as restore:
        assert restore.stdout.readline().startswith("delete")
        set_versioning(s3, bucket, "Suspended")
        _, error = restore.communicate()
    assert len(list_versions(s3, bucket)) == len(keys)
    assert restore.returncode == 1
    assert "versioning is not enabled" in error


def test_null_version_gets_no_delete_marker_before_the_finalization():
    with start_cluster("--gateways", 1, binary=PREVIOUS_BINARY) as cluster:
        s3, bucket = cluster.create_client(), cluster.create_bucket()
        set_versioning(s3, bucket, "Suspended")
        empty_time = read_time()
        put_version(s3, bucket, "null")
        set_versioning(s3, bucket)
        put_version(s3, bucket, "unique")
        arguments = [f"s3://{bucket}", "--to", empty_time, "--config", cluster.get_gateway()["config_file"]]
        with pytest.raises(AssertionError, match='skip "null": it has a null version'):
            run_command(BINARY, "object", "restore", *arguments)
        assert list_keys(s3, bucket) == ["null"]


def test_later_null_version_does_not_count_as_the_replaced_one(cluster, s3, bucket):
    name = {"Bucket": bucket, "Key": "k"}
    put_version(s3, bucket, "k", b"intact")
    set_versioning(s3, bucket)
    for index in range(17):
        s3.delete_object(**name, VersionId=s3.delete_object(**name)["VersionId"])
        if index == 0:
            intact_time = read_time()
    for status, body in [("Suspended", b"later"), ("Enabled", b"latest")]:
        set_versioning(s3, bucket, status)
        put_version(s3, bucket, "k", body)
    with pytest.raises(AssertionError, match='skip "k": its version of that time has been removed or replaced'):
        restore_location(cluster, bucket, intact_time)
    assert read_bucket(s3, bucket) == {"k": b"latest"}
