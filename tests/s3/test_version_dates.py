"""The dates by which rclone, mc and `coravel object restore` select a version."""

import tempfile
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest

from clients import run_mc, run_rclone, run_s3api
from cluster import wait_until
from samples import put_version, read_object, read_time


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
    wait_until(lambda: datetime.now(UTC) > date + timedelta(seconds=1.3), "the next second")
    put_version(s3, versioned_bucket, "k", b"damaged")
    restore_bucket(date.isoformat())
    assert read_object(s3, versioned_bucket, "k") == b"final"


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
