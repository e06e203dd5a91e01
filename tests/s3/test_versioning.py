"""Versions, delete markers and their listing."""

import json
import random
import re
import time
from collections import defaultdict

import pytest
from botocore.exceptions import ClientError

from cluster import expect_error, wait_until
from samples import check_object, list_keys, list_versions, put_version, set_versioning, upload_in_parts


def test_every_operation_takes_a_version_id(cluster, s3, versioned_bucket):
    bucket, name = versioned_bucket, {"Bucket": versioned_bucket, "Key": "k"}
    first = upload_in_parts(s3, bucket, "k", b"first")["VersionId"]
    second = put_version(cluster.create_client(1), bucket, "k", b"second")
    old = name | {"VersionId": first}
    check_object(s3, bucket, "k", b"second")
    check_object(s3, bucket, "k", b"ir", VersionId=first, Range="bytes=1-2")
    assert [s3.head_object(**target)["VersionId"] for target in [name, old]] == [second, first]
    assert s3.get_object_attributes(**old, ObjectAttributes=["ObjectSize"])["ObjectSize"] == 5
    tags = [{"Key": "state", "Value": "old"}]
    assert s3.put_object_tagging(**old, Tagging={"TagSet": tags})["VersionId"] == first
    assert [s3.get_object_tagging(**target)["TagSet"] for target in [name, old]] == [[], tags]

    copy = s3.copy_object(**name, CopySource=old)
    assert copy["CopySourceVersionId"] == first
    check_object(s3, bucket, "k", b"first")
    assert list_versions(s3, bucket) == [("k", copy["VersionId"]), ("k", second), ("k", first)]
    with expect_error("PreconditionFailed"):
        s3.delete_object(**old, IfMatch='"0"')
    assert s3.delete_object(**old)["VersionId"] == first
    s3.delete_object(**old)
    s3.delete_object(**old, IfMatch="*")
    with expect_error("NoSuchVersion"):
        s3.get_object(**old)
    with expect_error("NoSuchVersion"):
        s3.get_object(Bucket=bucket, Key="other", VersionId=second)
    with expect_error("InvalidArgument"):
        s3.delete_object(**name, VersionId="1")


def test_delete_marker_hides_the_key_until_it_is_removed(s3, versioned_bucket):
    bucket, name = versioned_bucket, {"Bucket": versioned_bucket, "Key": "study/1"}
    s3.put_object(**name, Body=b"scan")
    marker = s3.delete_object(**name)["VersionId"]
    for arguments, code in [({}, "NoSuchKey"), ({"VersionId": marker}, "MethodNotAllowed")]:
        with pytest.raises(ClientError, match=code) as raised:
            s3.get_object(**name, **arguments)
        headers = raised.value.response["ResponseMetadata"]["HTTPHeaders"]
        assert (headers["x-amz-delete-marker"], headers["x-amz-version-id"]) == ("true", marker)
    assert s3.list_objects_v2(Bucket=bucket, Delimiter="/")["KeyCount"] == 0
    assert s3.list_object_versions(Bucket=bucket, Delimiter="/")["CommonPrefixes"] == [{"Prefix": "study/"}]
    with expect_error("BucketNotEmpty"):
        s3.delete_bucket(Bucket=bucket)
    assert s3.delete_object(**name, VersionId=marker)["DeleteMarker"]
    check_object(s3, bucket, "study/1", b"scan")


def test_versions_and_markers_are_in_one_order(s3, raw, versioned_bucket):
    name = {"Bucket": versioned_bucket, "Key": "<Size>"}
    for request in [s3.put_object, s3.delete_object] * 2:
        request(**name)
    body = raw.send_signed("GET", f"/{versioned_bucket}?versions").body
    assert re.findall(rb"<(Version|DeleteMarker)>", body) == [b"DeleteMarker", b"Version"] * 2


def list_by_pages(s3, bucket, page_size, **options):
    listing = defaultdict(list)
    for page in s3.get_paginator("list_object_versions").paginate(Bucket=bucket, MaxKeys=page_size, **options):
        kinds = ["Versions", "DeleteMarkers", "CommonPrefixes"]
        assert sum(len(page.get(kind, [])) for kind in kinds) <= page_size
        for kind in kinds:
            listing[kind] += [
                entry.get("Prefix") or (entry["Key"], entry["VersionId"], entry["IsLatest"])
                for entry in page.get(kind, [])
            ]
    return listing


@pytest.mark.parametrize("seed", range(3))
def test_random_history_matches_a_model(cluster, bucket, seed):
    """The model has, for each key, (ID, content or None for a marker), newest first."""
    generator, clients = random.Random(seed), [cluster.create_client(index) for index in range(2)]
    model, status = {key: [] for key in ["a", "b/1", "b/2", "c", "d/1", "e"]}, None
    for step in range(150):
        s3, key = generator.choice(clients), generator.choice(list(model))
        action = generator.choices(["put", "delete", "remove", "switch"], [10, 3, 3, step > 15])[0]
        if action == "switch":
            status = "Suspended" if status == "Enabled" else "Enabled"
            set_versioning(s3, bucket, status)
        elif action == "remove":
            version_id = generator.choice([entry[0] for entry in model[key]] or ["null"])
            s3.delete_object(Bucket=bucket, Key=key, VersionId=version_id)
            model[key] = [entry for entry in model[key] if entry[0] != version_id]
        else:
            body = str(step).encode() if action == "put" else None
            response = (
                s3.put_object(Bucket=bucket, Key=key, Body=body) if body else s3.delete_object(Bucket=bucket, Key=key)
            )
            version_id = response.get("VersionId", "null")
            assert (version_id != "null") == (status == "Enabled")
            added = [(version_id, body)] if body or status else []
            model[key] = added + [entry for entry in model[key] if entry[0] != version_id]
        if step in (15, 149):
            check_model(s3, bucket, model)


def check_model(s3, bucket, model):
    assert list_keys(s3, bucket) == [key for key, versions in model.items() if versions and versions[0][1]]
    for delimiter in ["", "/"]:
        expected = {"Versions": [], "DeleteMarkers": [], "CommonPrefixes": []}
        for key, versions in model.items():
            for index, (version_id, body) in enumerate(versions):
                if not delimiter or "/" not in key:
                    expected["Versions" if body else "DeleteMarkers"].append((key, version_id, index == 0))
                elif key[:2] not in expected["CommonPrefixes"]:
                    expected["CommonPrefixes"].append(key[:2])
        for page_size in [1, 2, 7, 1000]:
            assert list_by_pages(s3, bucket, page_size, Delimiter=delimiter) == expected, page_size
    for key, versions in model.items():
        for version_id, body in versions:
            if body:
                check_object(s3, bucket, key, body, VersionId=version_id)


def test_listing_continues_after_a_version_id_or_a_deleted_version(s3, versioned_bucket):
    bucket = versioned_bucket
    expected = [(key, put_version(s3, bucket, key)) for key in "bbbaaa"][::-1]
    assert list_versions(s3, bucket, KeyMarker="a", VersionIdMarker=expected[0][1]) == expected[1:]
    s3.delete_object(Bucket=bucket, Key="a", VersionId=expected[1][1])
    assert list_versions(s3, bucket, KeyMarker="a", VersionIdMarker=expected.pop(1)[1]) == expected[1:]
    deleted = []
    for page in s3.get_paginator("list_object_versions").paginate(Bucket=bucket, MaxKeys=2):
        objects = [{"Key": entry["Key"], "VersionId": entry["VersionId"]} for entry in page["Versions"]]
        response = s3.delete_objects(Bucket=bucket, Delete={"Objects": objects})
        deleted += [(entry["Key"], entry["VersionId"]) for entry in response["Deleted"]]
    assert deleted == expected
    s3.delete_bucket(Bucket=bucket)


def test_old_versions_can_be_verified(cluster, s3, versioned_bucket):
    versions = [put_version(s3, versioned_bucket, "k", body) for body in [b"1", b"22"]]
    s3.delete_object(Bucket=versioned_bucket, Key="k")
    url = f"s3://{versioned_bucket}/k"
    report = json.loads(cluster.run_gateway_command("object", "inspect", url, "--json", "--version-id", versions[0]))
    assert (report["version"], report["size"]) == (versions[0], 1)
    cluster.wait_for_full_redundancy()
    output = cluster.run_gateway_command("object", "verify", url, "--version-id", versions[0])
    assert versions[0] in output and output.count("equal") == 6


def test_batch_reports_an_invalid_version_id_and_deletes_the_other_entries(cluster, s3, versioned_bucket):
    bucket = versioned_bucket
    version_id = put_version(s3, bucket, "k")
    objects = [{"Key": "k", "VersionId": version_id}, {"Key": "migrated", "VersionId": "other.id"}, {"Key": "marked"}]
    response = s3.delete_objects(Bucket=bucket, Delete={"Objects": objects})
    assert [(entry["Key"], entry["Code"]) for entry in response["Errors"]] == [("migrated", "InvalidArgument")]
    assert list_versions(s3, bucket) == []
    assert list_versions(s3, bucket, "DeleteMarkers") == [("marked", response["Deleted"][1]["DeleteMarkerVersionId"])]
    records = {record["operation"]: record for record in cluster.read_audit_records() if record["bucket"] == bucket}
    assert records["PutObject"]["version_id"] == version_id
    assert records["DeleteObjects"]["version_ids"] == [version_id, "other.id", None]
    assert records["DeleteObjects"]["locked_indexes"] == [1]


def test_version_that_is_current_again_satisfies_no_condition_on_its_successor(cluster, s3, versioned_bucket):
    name, reader = {"Bucket": versioned_bucket, "Key": "k"}, cluster.create_client(1)
    put_version(s3, versioned_bucket, "k", b"AAAA")
    # The second gateway caches the first version with its original date.
    check_object(reader, versioned_bucket, "k", b"AAAA")
    first_date = reader.head_object(**name)["LastModified"]
    wait_until(lambda: time.time() > first_date.timestamp() + 1.1, "the next second")
    newer = put_version(s3, versioned_bucket, "k", b"BBBB")
    date = s3.head_object(**name)["LastModified"]
    s3.delete_object(**name, VersionId=newer)
    with expect_error("PreconditionFailed"):
        reader.get_object(**name, Range="bytes=2-", IfUnmodifiedSince=date)
    check_object(reader, versioned_bucket, "k", b"AAAA", IfModifiedSince=date)
