"""The S3 operations in the states of a rolling upgrade and of its roll-back."""

import os
import signal
import urllib.request

from cluster import (
    BINARY,
    MIN_PART_SIZE,
    PREVIOUS_BINARY,
    expect_error,
    run_command,
    start_cluster,
    wait_until,
)


def install_binary(cluster, processes, binary):
    for process in processes:
        cluster.stop_process(process, signal.SIGTERM)
        cluster.start_process(process | {"command": [binary, *process["command"][1:]]})


def read_body(s3, **arguments):
    return s3.get_object(**arguments)["Body"].read()


def check_object_operations(s3, bucket, body):
    name = {"Bucket": bucket, "Key": "object"}
    etag = s3.put_object(**name, Body=body, Metadata={"a": "b"}, Tagging="c=d", IfNoneMatch="*")["ETag"]
    assert read_body(s3, **name) == body
    assert read_body(s3, **name, Range="bytes=5-99", IfMatch=etag) == body[5:100]
    assert s3.head_object(**name)["Metadata"] == {"a": "b"}
    assert s3.get_object_attributes(**name, ObjectAttributes=["ObjectSize"])["ObjectSize"] == len(body)
    with expect_error("304"):
        s3.get_object(**name, IfNoneMatch=etag)
    with expect_error("PreconditionFailed"):
        s3.put_object(**name, Body=b"", IfNoneMatch="*")

    assert s3.get_object_tagging(**name)["TagSet"] == [{"Key": "c", "Value": "d"}]
    s3.put_object_tagging(**name, Tagging={"TagSet": [{"Key": "e", "Value": "f"}]})
    assert s3.get_object_tagging(**name)["TagSet"] == [{"Key": "e", "Value": "f"}]
    s3.delete_object_tagging(**name)
    assert s3.get_object_tagging(**name)["TagSet"] == []

    s3.put_object(**name, Body=body, IfMatch=etag)
    s3.copy_object(Bucket=bucket, Key="copy", CopySource=name)
    assert read_body(s3, Bucket=bucket, Key="copy") == body


def check_multipart_operations(s3, bucket, copied_body):
    """Return the body of the key `multipart`. Its second part is a copy of the key `object`."""
    name = {"Bucket": bucket, "Key": "multipart"}
    s3.abort_multipart_upload(**name, UploadId=s3.create_multipart_upload(**name)["UploadId"])
    upload = name | {"UploadId": s3.create_multipart_upload(**name)["UploadId"]}
    first_part = os.urandom(MIN_PART_SIZE)
    s3.upload_part(**upload, PartNumber=1, Body=first_part)
    s3.upload_part_copy(**upload, PartNumber=2, CopySource=f"{bucket}/object")
    assert [it["UploadId"] for it in s3.list_multipart_uploads(Bucket=bucket)["Uploads"]] == [upload["UploadId"]]
    parts = [{"PartNumber": it["PartNumber"], "ETag": it["ETag"]} for it in s3.list_parts(**upload)["Parts"]]
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    assert read_body(s3, **name, PartNumber=2) == copied_body
    return first_part + copied_body


def check_deletions(s3, bucket):
    s3.create_bucket(Bucket=bucket)
    for key in "abc":
        s3.put_object(Bucket=bucket, Key=key, Body=b"")
    with expect_error("BucketNotEmpty"):
        s3.delete_bucket(Bucket=bucket)
    with expect_error("PreconditionFailed"):
        s3.delete_object(Bucket=bucket, Key="a", IfMatch=f'"{"0" * 32}"')
    s3.delete_object(Bucket=bucket, Key="a")
    objects = [{"Key": "b"}, {"Key": "c", "VersionId": "null"}]
    assert len(s3.delete_objects(Bucket=bucket, Delete={"Objects": objects})["Deleted"]) == 2
    with expect_error("NoSuchKey"):
        s3.get_object(Bucket=bucket, Key="b")
    s3.delete_bucket(Bucket=bucket)
    with expect_error("404"):
        s3.head_bucket(Bucket=bucket)


def check_operations(s3, bucket):
    """Create `bucket` and run each operation in it. Return the body of its key `multipart`."""
    s3.create_bucket(Bucket=bucket)
    assert bucket in [it["Name"] for it in s3.list_buckets()["Buckets"]]
    rules = [{"AllowedMethods": ["GET"], "AllowedOrigins": ["*"]}]
    s3.put_bucket_cors(Bucket=bucket, CORSConfiguration={"CORSRules": rules})
    assert s3.get_bucket_cors(Bucket=bucket)["CORSRules"] == rules
    body = os.urandom(300_000)
    check_object_operations(s3, bucket, body)
    multipart_body = check_multipart_operations(s3, bucket, body)
    for list_objects in [s3.list_objects, s3.list_objects_v2]:
        assert [it["Key"] for it in list_objects(Bucket=bucket)["Contents"]] == ["copy", "multipart", "object"]
    check_deletions(s3, f"{bucket}-deleted")
    return multipart_body


def read_counter(replica, name):
    with urllib.request.urlopen(replica["metrics_url"], timeout=5) as response:
        samples = dict(line.rsplit(" ", 1) for line in response.read().decode().splitlines())
    return float(samples[f"coravel_catalog_{name}_total"])


def check_state_hashes(replicas):
    """Check that a majority confirms each replica's current state, and that none has needed a refill."""
    # The first confirmation may be that of an earlier state.
    expected_counts = [read_counter(it, "state_hash_confirmations") + 2 for it in replicas]
    for replica, count in zip(replicas, expected_counts, strict=True):
        wait_until(
            lambda replica=replica, count=count: read_counter(replica, "state_hash_confirmations") >= count,
            f"a confirmed state hash of {replica['name']}",
        )
        assert read_counter(replica, "snapshots_installed") == 0, replica["name"]


def test_gateways_of_both_releases_serve_each_operation_before_finalize():
    with start_cluster("--gateways", 2, binary=PREVIOUS_BINARY) as cluster:
        replicas, nodes = (cluster.list_processes(role=role) for role in ["catalog", "node"])
        clients = {"old": cluster.create_client(0), "new": cluster.create_client(1)}
        install_binary(cluster, [cluster.get_gateway(1)], BINARY)
        bodies = {}
        # While any old replica runs, it can answer a query that the new ones cannot decode.
        for stage, processes, binary in [
            ("mixed", [*replicas[:3], *nodes[:3]], BINARY),
            ("upgraded", [*replicas[3:], *nodes[3:]], BINARY),
            ("rolled-back", replicas, PREVIOUS_BINARY),
        ]:
            install_binary(cluster, processes, binary)
            cluster.wait_for_full_redundancy()
            for release, s3 in clients.items():
                bodies[f"{stage}-{release}"] = check_operations(s3, f"{stage}-{release}")
            for s3 in clients.values():
                for bucket, body in bodies.items():
                    assert read_body(s3, Bucket=bucket, Key="multipart") == body, f"{bucket} in stage {stage}"
            check_state_hashes(replicas)
            cluster.wait_for_full_redundancy()
            for status_binary in [PREVIOUS_BINARY, BINARY]:
                text = run_command(status_binary, "status", "--config", cluster.description["admin_config"])
                assert f"Objects:     {3 * len(bodies)} in " in text, text
