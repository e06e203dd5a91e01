"""Access keys, their rights and the audit log."""

import contextlib
import json
from pathlib import Path

from botocore.exceptions import ClientError

from cluster import BINARY, expect_error, run_command, wait_until
from samples import check_object, list_keys


def test_rights_are_per_bucket(cluster, s3):
    readable, writable, hidden = (cluster.create_bucket() for _ in range(3))
    for bucket in [readable, writable, hidden]:
        s3.put_object(Bucket=bucket, Key="k", Body=bucket.encode())
    limited = cluster.create_client(1, cluster.create_key("--read", readable, "--write", writable))
    assert {entry["Name"] for entry in limited.list_buckets()["Buckets"]} == {readable, writable}
    check_object(limited, readable, "k", readable.encode())
    limited.copy_object(Bucket=writable, Key="copy", CopySource=f"{readable}/k")
    upload = {"Bucket": writable, "Key": "parts"}
    upload["UploadId"] = limited.create_multipart_upload(**upload)["UploadId"]
    for bucket in [writable, hidden]:
        for request, arguments in [
            (limited.get_object, {"Bucket": bucket, "Key": "k"}),
            (limited.get_object_tagging, {"Bucket": bucket, "Key": "k"}),
            (limited.list_objects, {"Bucket": bucket}),
            (limited.copy_object, {"Bucket": writable, "Key": "other", "CopySource": f"{bucket}/k"}),
            (limited.upload_part_copy, upload | {"PartNumber": 1, "CopySource": f"{bucket}/k"}),
        ]:
            with expect_error("AccessDenied"):
                request(**arguments)
    for bucket in [readable, hidden]:
        for request, arguments in [
            (limited.put_object, {"Key": "k"}),
            (limited.delete_object, {"Key": "k"}),
            (limited.delete_objects, {"Delete": {"Objects": [{"Key": "k"}]}}),
            (limited.create_multipart_upload, {"Key": "k"}),
            (limited.delete_bucket, {}),
        ]:
            with expect_error("AccessDenied"):
                request(Bucket=bucket, **arguments)
        check_object(s3, bucket, "k", bucket.encode())
    assert list_keys(s3, writable) == ["copy", "k"]


def test_write_only_key_cannot_test_a_guess_of_the_content(cluster, s3, bucket):
    source_bucket = cluster.create_bucket()
    s3.put_object(Bucket=source_bucket, Key="k")
    etag = s3.put_object(Bucket=bucket, Key="k", Body=b"secret")["ETag"]
    writer = cluster.create_client(0, cluster.create_key("--write", bucket, "--read", source_bucket))
    for key, guess in [("k", etag), ("k", '"0"'), ("absent", etag)]:
        name = {"Bucket": bucket, "Key": key}
        upload = {"UploadId": writer.create_multipart_upload(**name)["UploadId"]}
        part = {"PartNumber": 1, "ETag": writer.upload_part(**name, **upload, PartNumber=1)["ETag"]}
        for request, arguments in [
            (writer.put_object, {"ContentMD5": "A" * 22 + "=="}),
            (writer.delete_object, {}),
            (writer.copy_object, {"CopySource": f"{source_bucket}/k"}),
            (writer.complete_multipart_upload, upload | {"MultipartUpload": {"Parts": [part]}}),
        ]:
            with expect_error("AccessDenied"):
                request(**name, **arguments, IfMatch=guess)
    check_object(s3, bucket, "k", b"secret")
    writer.put_object(Bucket=bucket, Key="new", IfNoneMatch="*")


def test_prefix_limits_every_operation(cluster, s3, bucket):
    for key in ["ct/1", "ct2", "mr/1"]:
        s3.put_object(Bucket=bucket, Key=key, Body=key.encode())
    limited = cluster.create_client(1, cluster.create_key("--read", f"{bucket}/ct/", "--write", f"{bucket}/ct/"))
    limited.head_bucket(Bucket=bucket)
    limited.create_bucket(Bucket=bucket)
    limited.copy_object(Bucket=bucket, Key="ct/2", CopySource=f"{bucket}/ct/1")
    assert limited.list_objects_v2(Bucket=bucket, Prefix="ct/", StartAfter="a")["KeyCount"] == 2
    for request, arguments in [
        (limited.get_object, {"Key": "ct2"}),
        (limited.put_object, {"Key": "mr/1"}),
        (limited.delete_object, {"Key": "mr/1"}),
        (limited.create_multipart_upload, {"Key": "mr/1"}),
        (limited.copy_object, {"Key": "ct/3", "CopySource": f"{bucket}/mr/1"}),
        (limited.delete_objects, {"Delete": {"Objects": [{"Key": "ct/1"}, {"Key": "mr/1"}]}}),
        (limited.list_objects, {}),
        (limited.list_objects_v2, {"Prefix": "ct"}),
        (limited.list_multipart_uploads, {}),
        (limited.delete_bucket_cors, {}),
        (limited.delete_bucket, {}),
    ]:
        with expect_error("AccessDenied"):
            request(Bucket=bucket, **arguments)
    limited.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": "ct/2"}]})
    assert list_keys(s3, bucket) == ["ct/1", "ct2", "mr/1"]


def test_append_key_neither_replaces_nor_deletes(cluster, s3, bucket):
    appender = cluster.create_client(1, cluster.create_key("--append", bucket, "--read", bucket))
    etag = appender.put_object(Bucket=bucket, Key="k", Body=b"scan")["ETag"]
    appender.copy_object(Bucket=bucket, Key="copy", CopySource=f"{bucket}/k")

    def upload_in_parts(**name):
        upload = name | {"UploadId": appender.create_multipart_upload(**name)["UploadId"]}
        part = {"PartNumber": 1, "ETag": appender.upload_part(**upload, PartNumber=1, Body=b"part")["ETag"]}
        appender.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]})

    upload_in_parts(Bucket=bucket, Key="parts")
    for request, arguments in [
        (appender.put_object, {}),
        (appender.put_object, {"IfMatch": etag}),
        (appender.copy_object, {"CopySource": f"{bucket}/parts"}),
        (appender.copy_object, {"CopySource": f"{bucket}/k", "MetadataDirective": "REPLACE"}),
        (upload_in_parts, {}),
        (appender.delete_object, {}),
        (appender.delete_object_tagging, {}),
    ]:
        with expect_error("AccessDenied"):
            request(Bucket=bucket, Key="k", **arguments)
    with expect_error("PreconditionFailed"):
        appender.put_object(Bucket=bucket, Key="k", IfNoneMatch="*")
    with expect_error("AccessDenied"):
        appender.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": "k"}]})
    check_object(s3, bucket, "k", b"scan")
    assert list_keys(s3, bucket) == ["copy", "k", "parts"]


def test_key_expires(cluster, bucket):
    lasting, expiring = (cluster.create_key("--read", bucket, "--expires", time) for time in ["1h", "4s"])
    wait_until(lambda: is_key_refused(cluster.create_client(1, expiring), "AccessDenied"), "the expiry")
    cluster.create_client(1, lasting).head_bucket(Bucket=bucket)


def test_write_key_cannot_enable_object_lock(cluster):
    writer = cluster.create_client(0, cluster.create_key("--write", "*"))
    with expect_error("AccessDenied"):
        writer.create_bucket(Bucket="never-created", ObjectLockEnabledForBucket=True)


def test_audit_query_names_the_readers_of_an_object_after_their_revocation(cluster, s3, bucket):
    name, key = {"Bucket": bucket, "Key": "ct/a b+ü"}, cluster.create_key("--read", bucket, "--description", "viewer")
    s3.put_object(**name)
    s3.put_object(Bucket=bucket, Key=name["Key"] + "2")
    s3.get_object(Bucket=bucket, Key=name["Key"] + "2")
    cluster.create_client(1, key).get_object(**name)
    s3.copy_object(Bucket=bucket, Key="copy", CopySource=name)
    with expect_error("AccessDenied"):
        cluster.create_client(0, cluster.create_key("--write", bucket)).get_object(**name)
    cluster.run_gateway_command("access-key", "revoke", key["access_key"])
    logs = [cluster.get_gateway_file(cluster.get_gateway_config(index)["audit_log_file"], index) for index in range(2)]

    def query_logs(*arguments):
        records = map(json.loads, run_command(BINARY, "audit", "query", *arguments, *logs).splitlines())
        return [(record["operation"], record.get("access_key_description")) for record in records]

    url = f"s3://{bucket}/{name['Key']}"
    assert query_logs("--object", url, "--reads") == [("GetObject", "viewer"), ("CopyObject", "dev up")]
    assert len(query_logs("--object", url)) == 4
    assert len(query_logs("--prefix", f"s3://{bucket}/ct/")) == 6
    assert query_logs("--access-key", key["access_key"]) == [("GetObject", "viewer")]
    assert query_logs("--object", url, "--until", "2020-01-01T00:00:00Z") == []


def test_audit_record_has_every_key_of_a_refused_deletion(cluster, s3, bucket):
    objects = [{"Key": "a", "ETag": '"0"'}, {"Key": "b"}, {"Key": "c", "VersionId": "invalid"}]
    s3.put_object(Bucket=bucket, Key="a")
    s3.delete_objects(Bucket=bucket, Delete={"Objects": objects})
    limited_client = cluster.create_client(0, cluster.create_key("--write", f"{bucket}/ct/"))
    with expect_error("AccessDenied"):
        limited_client.delete_objects(Bucket=bucket, Delete={"Objects": objects})
    records = [record for record in cluster.read_audit_records() if record["bucket"] == bucket and "keys" in record]
    actual = [(record["status"], record["keys"], record.get("locked_indexes")) for record in records]
    assert actual == [(200, ["a", "b", "c"], [0, 2]), (403, ["a", "b", "c"], None)]


def test_hospitals_are_isolated(cluster, s3, bucket):
    s3.put_object(Bucket=bucket, Key="k", Body=b"first")
    other_key = cluster.description["second_hospital_s3"]
    assert is_key_refused(cluster.create_client(0, other_key))
    other = cluster.create_client(2, other_key)
    assert other.list_buckets()["Buckets"] == []
    for request in [other.get_object, other.delete_object]:
        with expect_error("NoSuchBucket"):
            request(Bucket=bucket, Key="k")
    other.create_bucket(Bucket=bucket)
    assert list_keys(other, bucket) == []
    other.put_object(Bucket=bucket, Key="k", Body=b"second")
    check_object(s3, bucket, "k", b"first")
    check_object(other, bucket, "k", b"second")


def is_key_refused(client, code="InvalidAccessKeyId"):
    try:
        client.list_buckets()
    except ClientError as error:
        return error.response["Error"]["Code"] == code
    return False


def test_keys_change_on_every_gateway_without_a_restart(cluster):
    key = cluster.create_key("--read", "*", "--description", "viewer")
    clients = [cluster.create_client(index, key) for index in range(2)]
    assert not any(map(is_key_refused, clients))
    listing = cluster.run_gateway_command("access-key", "list")
    assert key["access_key"] in listing and "viewer" in listing and key["secret_key"] not in listing
    cluster.run_gateway_command("access-key", "revoke", key["access_key"])
    wait_until(lambda: all(map(is_key_refused, clients)), "revocation", timeout_s=3)
    assert key["access_key"] not in cluster.run_gateway_command("access-key", "list")
    for path in Path(cluster.directory).rglob("*"):
        if path.is_file() and path.parts[len(cluster.directory.parts)].startswith(("catalog", "gateway")):
            # A running process can rename its temporary file, or purge a log file.
            with contextlib.suppress(FileNotFoundError):
                assert key["secret_key"].encode() not in path.read_bytes(), path


def test_audit_log_records_a_request_whose_client_left_before_it_was_read(cluster, raw, bucket):
    methods, path = ["DELETE", "GET", "HEAD", "PUT"], f"/{bucket}/key"
    with cluster.pause_processes([cluster.get_gateway()]):
        for method in methods:
            with raw.open_connection() as connection:
                connection.sendall(raw.encode_head(method, path, raw.sign_v4(method, path, {"content-length": "0"})))

    def list_methods():
        records = cluster.read_audit_records()
        return sorted(record["method"] for record in records if (record["bucket"], record["key"]) == (bucket, "key"))

    wait_until(lambda: list_methods() == methods, "one audit record per request")


def test_audit_log_records_who_did_what(cluster, s3, raw, bucket):
    key, access_key = 'a"\n{b', cluster.description["s3"]["access_key"]
    request_id = s3.put_object(Bucket=bucket, Key=key, Body=b"123")["ResponseMetadata"]["RequestId"]
    check_object(s3, bucket, key, b"123")
    s3.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": "x"}, {"Key": "y"}]})
    raw.send_request("GET", f"/{bucket}/anonymous", {})
    raw.send_request("GET", f"/{bucket}/mismatch", raw.sign_v4("GET", "/", {}))

    def read_records():
        records = [record for record in cluster.read_audit_records() if record["bucket"] == bucket]
        return len(records) == 6 and sorted(records, key=lambda record: record["time"])

    records = wait_until(read_records, "audit records")
    fields = ["operation", "key", "access_key", "is_authenticated", "status", "error"]
    assert [tuple(record[field] for field in fields) for record in records] == [
        ("CreateBucket", None, access_key, True, 200, None),
        ("PutObject", key, access_key, True, 200, None),
        ("GetObject", key, access_key, True, 200, None),
        ("DeleteObjects", None, access_key, True, 200, None),
        ("GetObject", "anonymous", None, False, 403, "AccessDenied"),
        ("GetObject", "mismatch", access_key, False, 403, "SignatureDoesNotMatch"),
    ]
    assert (records[1]["request_id"], records[1]["received_bytes"]) == (request_id, 3)
    assert (records[2]["sent_bytes"], records[3]["keys"]) == (3, ["x", "y"])
    assert cluster.get_metric('coravel_s3_requests_total{operation="GetObject",status="403"}') >= 1
