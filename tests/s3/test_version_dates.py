"""The dates by which rclone, mc and `coravel object restore` select a version."""

import tempfile
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from itertools import pairwise
from pathlib import Path

import pytest

from clients import run_mc, run_rclone, run_s3api
from cluster import expect_error, start_cluster, wait_until
from samples import put_version, read_object, read_time, set_versioning
from test_status_after_restore import restore_catalog


@pytest.fixture
def restore_bucket(cluster, versioned_bucket):
    return lambda to: cluster.run_gateway_command("object", "restore", f"s3://{versioned_bucket}", "--to", to)


@pytest.fixture
def download_files(cluster, versioned_bucket, tmp_path):
    def copy_with_rclone(*options):
        directory = Path(tempfile.mkdtemp(dir=tmp_path))
        run_rclone(cluster, "copy", *options, f"store:{versioned_bucket}", directory)
        return {path.name: path.read_bytes() for path in directory.iterdir()}

    return copy_with_rclone


def test_listed_date_selects_its_version(cluster, s3, versioned_bucket, restore_bucket):
    bodies = {put_version(s3, versioned_bucket, "k", body): body for body in [b"draft", b"final", b"damaged"]}
    for version in run_s3api(cluster, versioned_bucket, "list-object-versions")["Versions"][::-1]:
        # aws-cli omits a fraction of zero.
        restore_bucket(datetime.fromisoformat(version["LastModified"]).isoformat(timespec="milliseconds"))
        assert read_object(s3, versioned_bucket, "k") == bodies[version["VersionId"]]


def test_last_modified_selects_its_version(s3, versioned_bucket, restore_bucket):
    put_version(s3, versioned_bucket, "k", b"final")
    date = s3.head_object(Bucket=versioned_bucket, Key="k")["LastModified"]
    wait_for_later_second(date)
    put_version(s3, versioned_bucket, "k", b"damaged")
    restore_bucket(date.isoformat())
    assert read_object(s3, versioned_bucket, "k") == b"final"


def test_concurrent_writes_of_a_key_leave_a_millisecond_between_their_dates(cluster, versioned_bucket):
    s3 = cluster.create_client(max_pool_connections=32)
    with ThreadPoolExecutor(32) as pool:
        list(pool.map(lambda _: put_version(s3, versioned_bucket, "k"), range(1000)))
    dates = [version["LastModified"] for version in s3.list_object_versions(Bucket=versioned_bucket)["Versions"]]
    assert min(newer - older for newer, older in pairwise(dates)) >= timedelta(milliseconds=2)


def test_future_time_is_refused(restore_bucket):
    with pytest.raises(AssertionError, match="is in the future"):
        restore_bucket((datetime.now(UTC) + timedelta(days=1)).isoformat())


def test_rclone_distinguishes_the_versions_of_one_second(s3, versioned_bucket, download_files):
    bodies = [str(index).encode() for index in range(5)]
    for body in bodies:
        s3.delete_object(Bucket=versioned_bucket, Key="k")
        put_version(s3, versioned_bucket, "k", body)
    intact_time = read_time()
    put_version(s3, versioned_bucket, "k", b"damaged")
    assert sorted(download_files("--s3-versions").values()) == [*bodies, b"damaged"]
    assert download_files("--s3-version-at", intact_time) == {"k": bodies[-1]}


@pytest.mark.parametrize("uses_restore", [False, True], ids=["removal", "restore"])
def test_undone_changes_leave_point_in_time_copies_intact(
    cluster, s3, versioned_bucket, restore_bucket, download_files, uses_restore
):
    bucket, states = versioned_bucket, {}
    for body in [b"draft", b"final"]:
        state = dict.fromkeys(["deleted", "overwritten"], body)
        for key in state:
            put_version(s3, bucket, key, body)
        intact_time = read_time()
        states[intact_time] = state
    changes = {
        "deleted": s3.delete_object(Bucket=bucket, Key="deleted")["VersionId"],
        "overwritten": put_version(s3, bucket, "overwritten", b"damaged"),
    }
    if uses_restore:
        restore_bucket(intact_time)
    else:
        for key, version_id in changes.items():
            s3.delete_object(Bucket=bucket, Key=key, VersionId=version_id)
    states[read_time()] = state
    for key in state:
        put_version(s3, bucket, key, b"latest")
    for point_in_time, expected in states.items():
        assert download_files("--s3-version-at", point_in_time) == expected, point_in_time
        for key, body in expected.items():
            assert run_mc(cluster, "cat", "--rewind", point_in_time, f"store/{bucket}/{key}") == body.decode()


@pytest.mark.xfail(reason="known issue", raises=AssertionError, strict=True)
def test_rclone_selects_a_version_that_a_restore_has_undone(s3, versioned_bucket, restore_bucket, download_files):
    put_version(s3, versioned_bucket, "k", b"intact")
    intact_time = read_time()
    put_version(s3, versioned_bucket, "k", b"damaged")
    damaged_time = read_time()
    restore_bucket(intact_time)
    assert download_files("--s3-version-at", damaged_time) == {"k": b"damaged"}


@pytest.mark.xfail(reason="known issue", raises=AssertionError, strict=True)
def test_listing_has_a_version_that_is_restored_between_its_pages(s3, versioned_bucket, restore_bucket):
    version_ids = [put_version(s3, versioned_bucket, "k") for _ in range(3)]
    first_date = s3.list_object_versions(Bucket=versioned_bucket)["Versions"][-1]["LastModified"]
    listed_ids = []
    for page in s3.get_paginator("list_object_versions").paginate(Bucket=versioned_bucket, MaxKeys=2):
        listed_ids += [version["VersionId"] for version in page.get("Versions", [])]
        restore_bucket(first_date.isoformat(timespec="milliseconds"))
    assert set(listed_ids) == set(version_ids)


def wait_for_later_second(date):
    wait_until(lambda: datetime.now(UTC) > date + timedelta(seconds=1.3), "the next second")


@pytest.mark.parametrize("status", ["Enabled", "Suspended"])
def test_listed_date_of_an_undeleted_version_satisfies_its_deletion(s3, bucket, status):
    name = {"Bucket": bucket, "Key": "k"}
    set_versioning(s3, bucket, status)
    version_id = put_version(s3, bucket, "k")
    set_versioning(s3, bucket)
    wait_for_later_second(s3.head_object(**name)["LastModified"])
    s3.delete_object(**name, VersionId=s3.delete_object(**name)["VersionId"])
    date = s3.list_object_versions(Bucket=bucket)["Versions"][0]["LastModified"]
    with expect_error("PreconditionFailed"):
        s3.delete_object(**name, IfMatchLastModifiedTime=date)
    s3.delete_object(**name, VersionId=version_id, IfMatchLastModifiedTime=date)


def test_date_of_a_version_that_a_catalog_restore_has_lost_confirms_nothing():
    with start_cluster("--set", "catalog.replication.lease_duration=6s") as cluster:
        s3, bucket, backup_path = cluster.create_client(), cluster.create_bucket(), cluster.directory / "backup"
        name = {"Bucket": bucket, "Key": "k"}
        put_version(s3, bucket, "k", b"kept")
        kept_date = s3.head_object(**name)["LastModified"]
        wait_for_later_second(kept_date)
        put_version(s3, bucket, "last write of the backup")
        cluster.run_admin_command("catalog", "backup", "--output", backup_path)
        put_version(s3, bucket, "k", b"lost")
        lost_date = s3.head_object(**name)["LastModified"]
        # A settled request, so that the nodes have a head that the backup lacks.
        s3.delete_bucket(Bucket=cluster.create_bucket())
        restore_catalog(cluster, backup_path)
        s3 = cluster.create_client(retries={"total_max_attempts": 10})
        assert read_object(s3, bucket, "k", IfModifiedSince=lost_date) == b"kept"
        with expect_error("PreconditionFailed"):
            s3.get_object(**name, IfUnmodifiedSince=lost_date, Range="bytes=2-")
        put_version(s3, bucket, "first write after the restore")
        for date in [kept_date, datetime.now(UTC) + timedelta(minutes=1)]:
            with expect_error("304"):
                s3.get_object(**name, IfModifiedSince=date)
