"""The archive's features through aws-cli, mc and boto3, while an operator is being rebuilt.

test_versions_in_operation.py and test_lifecycle_in_operation.py have aws-cli's and mc's versions, locks and rules.
"""

import base64
import hashlib
import json
import shlex
import shutil
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

import clients
from cluster import BINARY, expect_error, run_command, start_cluster, wait_until
from raw_client import RawClient
from samples import check_object, generate_bytes, list_keys, list_versions, put_version
from test_erasure import COMPLETE, PENDING, WAIT, collect_receipt
from test_forms import post_form
from test_sealed_names import PATIENT, create_bucket, is_sealed

# aws-cli and mc upload this size in parts.
LARGE_CONTENT = generate_bytes(17 << 20)
KEY = f"{PATIENT}/scan"
TAGGING = {"TagSet": [{"Key": "a", "Value": "b"}]}


def check_aws_cli(cluster, large_path, small_path):
    run_aws, endpoint = partial(clients.run_s3api, cluster, "aws-cli"), cluster.get_gateway()["s3_endpoint"]
    run_aws("create-bucket", "--create-bucket-configuration", "LocationConstraint=sealed-names")
    command = ["aws", "--endpoint-url", endpoint, "s3", "cp", "--checksum-algorithm", "SHA256", "--sse", "AES256"]
    run_command(*command, large_path, f"s3://aws-cli/{KEY}", env=clients.create_environment(cluster))
    parts = run_aws("get-object-attributes", "--key", KEY, "--object-attributes", "ObjectParts")["ObjectParts"]["Parts"]
    assert base64.b64decode(parts[0]["ChecksumSHA256"]) == hashlib.sha256(LARGE_CONTENT[: parts[0]["Size"]]).digest()
    run_aws("put-bucket-tagging", "--tagging", json.dumps(TAGGING))
    assert run_aws("get-bucket-tagging") == TAGGING
    assert "AES256" in str(run_aws("get-bucket-encryption"))
    key = cluster.create_key("--read", f"aws-cli/{PATIENT}/", "--append", f"aws-cli/{PATIENT}/")
    assert run_aws("put-object", "--key", f"{KEY}-2", "--body", small_path, key=key)["ServerSideEncryption"] == "AES256"
    run_aws("get-object", "--key", f"{KEY}-2", small_path.with_name("output"), key=key)
    assert len(run_aws("list-objects-v2", "--prefix", f"{PATIENT}/", key=key)["Contents"]) == 2
    for arguments in [("put-object", "--key", KEY), ("put-object", "--key", "other")]:
        with pytest.raises(AssertionError, match="AccessDenied"):
            run_aws(*arguments, key=key)
    return key


def check_mc(cluster, large_path, small_path):
    run_mc, bucket = partial(clients.run_mc, cluster), "store/minio-client"
    run_mc("mb", "--region", "sealed-names", bucket)
    run_mc("cp", "--checksum", "CRC32C", "--tags", "a=b", large_path, f"{bucket}/{KEY}")
    status = json.loads(run_mc("stat", "--json", f"{bucket}/{KEY}"))
    assert "CRC32C" in status["checksum"] and status["etag"].endswith("-2")
    assert status["metadata"]["X-Amz-Server-Side-Encryption"] == "AES256"
    run_mc("tag", "set", bucket, "a=b")
    for name in [bucket, f"{bucket}/{KEY}"]:
        assert json.loads(run_mc("tag", "list", "--json", name))["tagset"] == {"a": "b"}
    run_mc("encrypt", "set", "sse-s3", bucket)
    assert "AES256" in run_mc("encrypt", "info", "--json", bucket)
    key = cluster.create_key("--read", f"minio-client/{PATIENT}/", "--append", f"minio-client/{PATIENT}/")
    form = json.loads(run_mc("share", "upload", "--json", f"{bucket}/{KEY}-2", key=key))["share"]
    run_command(*shlex.split(form.replace("<FILE>", str(small_path))), "--fail")
    run_mc("cp", small_path, f"{bucket}/{KEY}-3", key=key)
    assert run_mc("cat", f"{bucket}/{KEY}-2", key=key) == small_path.read_text()
    assert len(run_mc("ls", f"{bucket}/{PATIENT}/", key=key).splitlines()) == 3
    for arguments in [("cp", small_path, f"{bucket}/{KEY}"), ("cp", small_path, f"{bucket}/other")]:
        with pytest.raises(AssertionError, match="Insufficient permissions"):
            run_mc(*arguments, key=key)
    return key


def check_boto3(cluster, large_path, small_path):
    s3, name = cluster.create_client(), {"Bucket": "boto3", "Key": KEY}
    bucket = create_bucket(s3, bucket="boto3", ObjectLockEnabledForBucket=True)
    s3.upload_file(large_path, bucket, KEY, {"ChecksumAlgorithm": "SHA1"})
    part = s3.get_object(**name, PartNumber=2, ChecksumMode="ENABLED")
    assert base64.b64decode(part["ChecksumSHA1"]) == hashlib.sha1(part["Body"].read()).digest()
    assert part["ServerSideEncryption"] == "AES256"
    s3.put_bucket_tagging(Bucket=bucket, Tagging=TAGGING)
    assert s3.get_bucket_tagging(Bucket=bucket)["TagSet"] == TAGGING["TagSet"]
    rule = {"ID": "year", "Status": "Enabled", "Filter": {}, "Expiration": {"Days": 365}}
    s3.put_bucket_lifecycle_configuration(Bucket=bucket, LifecycleConfiguration={"Rules": [rule]})
    wait_until(lambda: "year" in s3.head_object(**name).get("Expiration", ""), "the expiry date")
    version_id = put_version(s3, bucket, "held", ObjectLockLegalHoldStatus="ON")
    with expect_error("AccessDenied"):
        s3.delete_object(Bucket=bucket, Key="held", VersionId=version_id)
    key = cluster.create_key("--read", f"boto3/{PATIENT}/", "--append", f"boto3/{PATIENT}/")
    limited = cluster.create_client(0, key)
    form = limited.generate_presigned_post(bucket, f"{KEY}-2")["fields"]
    assert post_form(RawClient(cluster), bucket, form, small_path.read_bytes()).status == 204
    check_object(limited, bucket, f"{KEY}-2", small_path.read_bytes())
    with expect_error("AccessDenied"):
        limited.put_object(Bucket=bucket, Key="other")
    return key


CHECKS = {"aws-cli": check_aws_cli, "minio-client": check_mc, "boto3": check_boto3}


def check_audit_query(cluster, bucket, key):
    cluster.run_gateway_command("access-key", "revoke", key["access_key"])
    log_path = cluster.get_gateway_file(cluster.get_gateway_config()["audit_log_file"])
    lines = run_command(BINARY, "audit", "query", "--object", f"s3://{bucket}/{KEY}-2", "--reads", log_path)
    assert {json.loads(line)["access_key"] for line in lines.splitlines()} == {key["access_key"]}


def check_quota(cluster, small_path):
    (usage,) = cluster.get_status()["usage"]
    cluster.run_admin_command("hospital", "quota", usage["hospital"], 1)
    with pytest.raises(AssertionError, match="quota"):
        clients.run_s3api(cluster, "aws-cli", "put-object", "--key", "k", "--body", small_path)
    # mc replaces the message of every AccessDenied.
    with pytest.raises(AssertionError, match="Insufficient permissions"):
        clients.run_mc(cluster, "cp", small_path, "store/minio-client/k")
    with expect_error("AccessDenied"):
        cluster.create_client().put_object(Bucket="boto3", Key="k", Body=b"k")


def test_each_client_uses_each_feature_during_a_rebuild(tmp_path):
    large_path, small_path = tmp_path / "large", tmp_path / "small"
    large_path.write_bytes(LARGE_CONTENT)
    small_path.write_text("erased")
    with start_cluster("--gateways", 1) as cluster:
        s3, old_bucket = cluster.create_client(), cluster.create_bucket()
        s3.put_object(Bucket=old_bucket, Key="k", Body=b"rebuilt")
        cluster.wait_for_full_redundancy()
        run_command(BINARY, "dev", "add-operator", "--dir", cluster.directory, "--name", "new", "--nodes", 1)
        [lost_node], new_nodes = cluster.list_processes(operator="op0"), cluster.list_processes(operator="new")
        cluster.stop_process(lost_node)
        shutil.rmtree(lost_node["data_dir"])
        # The rebuild cannot end while its target is paused.
        with cluster.pause_processes(new_nodes), ThreadPoolExecutor() as pool:
            cluster.run_admin_command("operator", "replace", "op0", "--with", "new")
            keys = pool.map(lambda check: check(cluster, large_path, small_path), CHECKS.values())
            for bucket, key in zip(CHECKS, keys, strict=True):
                assert is_sealed(s3, bucket)
                check_audit_query(cluster, bucket, key)
            check_quota(cluster, small_path)
            urls = [f"s3://{bucket}/{KEY}-" for bucket in CHECKS]
            for url in urls:
                request = collect_receipt(cluster, PENDING, url, "--prefix", "--force", "--immediate")
                cluster.run_admin_command("hospital", "erasure", "approve", request["immediate_request"]["id"])
            assert not cluster.get_status()["full_redundancy"]
        cluster.wait_for_full_redundancy()
        assert list_keys(s3, "aws-cli") == list_keys(s3, "minio-client") == [KEY]
        assert [key for key, _ in list_versions(s3, "boto3")] == ["held", KEY]
        # A receipt waits for the lost node until its operator is revoked.
        cluster.run_admin_command("revoke", "operator", "op0")
        for url in urls:
            receipt = collect_receipt(cluster, COMPLETE, url, "--prefix", "--force", "--receipt-only", *WAIT)
            assert "new.0" in receipt["confirmed_nodes"]

        # Every read now needs the rebuilt projections.
        for operator in ["op1", "op2"]:
            cluster.stop_process(*cluster.list_processes(operator=operator))
        check_object(s3, old_bucket, "k", b"rebuilt")
        for bucket in CHECKS:
            check_object(s3, bucket, KEY, LARGE_CONTENT)
