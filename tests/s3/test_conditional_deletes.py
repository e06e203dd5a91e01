"""Deletions with conditions on the ETag, the size and the date."""

import time
from base64 import b64encode
from datetime import timedelta
from zlib import crc32

import pytest

from cluster import expect_error
from samples import list_keys, list_versions, put_version

PARAMETERS = {"ETag": "IfMatch", "Size": "IfMatchSize", "LastModifiedTime": "IfMatchLastModifiedTime"}


def put_object(s3, bucket, key):
    """Return the values that match the object, and values that do not."""
    s3.put_object(Bucket=bucket, Key=key, Body=b"scan")
    response = s3.head_object(Bucket=bucket, Key=key)
    matching = {"ETag": response["ETag"], "Size": 4, "LastModifiedTime": response["LastModified"]}
    return matching, {"ETag": '"0"', "Size": 0, "LastModifiedTime": response["LastModified"] + timedelta(seconds=1)}


def delete_entries(s3, bucket, *objects):
    started_at = time.monotonic()
    response = s3.delete_objects(Bucket=bucket, Delete={"Objects": list(objects)})
    # A commit that does not use the ticket of the lookups waits 30 s for it.
    assert time.monotonic() - started_at < 15
    results = {entry["Key"]: "Deleted" for entry in response.get("Deleted", [])}
    return results | {entry["Key"]: entry["Code"] for entry in response.get("Errors", [])}


@pytest.mark.parametrize("field", PARAMETERS)
def test_every_condition_of_delete_object_must_hold(s3, bucket, field):
    matching, others = put_object(s3, bucket, "k")
    conditions = {PARAMETERS[name]: value for name, value in matching.items()}
    for base in [{}, conditions]:
        with expect_error("PreconditionFailed"):
            s3.delete_object(Bucket=bucket, Key="k", **base | {PARAMETERS[field]: others[field]})
    assert list_keys(s3, bucket) == ["k"]
    s3.delete_object(Bucket=bucket, Key="k", **{PARAMETERS[field]: matching[field]})
    assert list_keys(s3, bucket) == []


@pytest.mark.parametrize("field", PARAMETERS)
def test_delete_objects_decides_each_entry(s3, versioned_bucket, field):
    bucket = versioned_bucket
    values = {key: put_object(s3, bucket, key) for key in ["kept", "marker", "matching", "plain"]}
    s3.delete_object(Bucket=bucket, Key="marker")
    assert delete_entries(
        s3,
        bucket,
        {"Key": "absent", field: values["kept"][0][field]},
        {"Key": "kept", field: values["kept"][1][field]},
        {"Key": "marker", field: values["marker"][0][field]},
        {"Key": "matching", field: values["matching"][0][field]},
        {"Key": "plain"},
    ) == {
        "absent": "NoSuchKey" if field == "ETag" else "Deleted",
        "kept": "PreconditionFailed",
        "marker": "PreconditionFailed",
        "matching": "Deleted",
        "plain": "Deleted",
    }
    assert [key for key, _ in list_versions(s3, bucket, "DeleteMarkers")] == ["marker", "matching", "plain"]


def test_date_of_two_versions_identifies_neither_without_an_id(s3, versioned_bucket):
    name, dates = {"Bucket": versioned_bucket, "Key": "k"}, []
    while len(dates) < 2 or dates[-1] != dates[-2]:
        version_id = put_version(s3, versioned_bucket, "k")
        dates.append(s3.head_object(**name)["LastModified"])
    with expect_error("PreconditionFailed"):
        s3.delete_object(**name, IfMatchLastModifiedTime=dates[-1])
    s3.delete_object(**name, VersionId=version_id, IfMatchLastModifiedTime=dates[-1])
    assert len(list_versions(s3, versioned_bucket)) == len(dates) - 1


@pytest.mark.parametrize("field", PARAMETERS)
def test_condition_needs_the_read_right(cluster, s3, bucket, field):
    value = put_object(s3, bucket, "k")[0][field]
    writer = cluster.create_client(0, cluster.create_key("--write", bucket))
    with expect_error("AccessDenied"):
        writer.delete_object(Bucket=bucket, Key="k", **{PARAMETERS[field]: value})
    with expect_error("AccessDenied"):
        delete_entries(writer, bucket, {"Key": "k", field: value})
    assert list_keys(s3, bucket) == ["k"]


@pytest.mark.parametrize("size", ["4x", "4.5", "4,096"])
def test_malformed_size_deletes_nothing(s3, raw, bucket, size):
    s3.put_object(Bucket=bucket, Key="k", Body=b"scan")
    response = raw.send_signed("DELETE", f"/{bucket}/k", {"x-amz-if-match-size": size})
    assert response.outcome == (400, "InvalidArgument")
    assert list_keys(s3, bucket) == ["k"]


@pytest.mark.parametrize("etag", ['"*"', "&quot;*&quot;", "&#34;&#42;&#x22;"])
def test_quoted_asterisk_is_not_a_wildcard(s3, bucket, etag):
    def replace_etag(request, **_):
        request.data = request.data.replace(b"ETAG", etag.encode())
        request.headers.replace_header("x-amz-checksum-crc32", b64encode(crc32(request.data).to_bytes(4)).decode())

    s3.put_object(Bucket=bucket, Key="k", Body=b"scan")
    s3.meta.events.register("before-sign.s3.DeleteObjects", replace_etag)
    try:
        assert delete_entries(s3, bucket, {"Key": "k", "ETag": "ETAG"}) == {"k": "PreconditionFailed"}
    finally:
        s3.meta.events.unregister("before-sign.s3.DeleteObjects", replace_etag)
    assert list_keys(s3, bucket) == ["k"]


def test_weak_etag_is_not_a_wildcard(s3, bucket):
    s3.put_object(Bucket=bucket, Key="k", Body=b"scan")
    assert delete_entries(s3, bucket, {"Key": "k", "ETag": 'W/"*"'}) == {"k": "PreconditionFailed"}
    assert delete_entries(s3, bucket, {"Key": "k", "ETag": "*"}) == {"k": "Deleted"}
