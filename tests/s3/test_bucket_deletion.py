"""A key without the configure right cannot remove a configuration by deleting its bucket."""

import contextlib
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from botocore.exceptions import ClientError

from cluster import BINARY, PREVIOUS_BINARY, SEALS_NAMES, expect_error, start_cluster
from samples import set_versioning


@pytest.fixture(scope="module")
def level_9_cluster():
    with start_cluster("--gateways", 1, binary=PREVIOUS_BINARY) as cluster:
        gateway = cluster.get_gateway()
        cluster.stop_process(gateway, signal.SIGTERM)
        cluster.start_process(gateway | {"command": [BINARY, *gateway["command"][1:]]})
        yield cluster


def create_configurer(cluster, bucket):
    return cluster.create_client(0, cluster.create_key("--configure", bucket, "--max-retention", "2days"))


def enable_object_lock(s3, bucket):
    set_versioning(s3, bucket)
    configuration = {"ObjectLockEnabled": "Enabled", "Rule": {"DefaultRetention": {"Mode": "COMPLIANCE", "Days": 1}}}
    s3.put_object_lock_configuration(Bucket=bucket, ObjectLockConfiguration=configuration)


def set_tags(s3, bucket):
    s3.put_bucket_tagging(Bucket=bucket, Tagging={"TagSet": [{"Key": "a", "Value": "b"}]})


@pytest.mark.parametrize("cluster_name", ["cluster", "level_9_cluster"])
@pytest.mark.parametrize("configure_bucket", [enable_object_lock, set_versioning, set_tags])
def test_deletion_of_a_configured_bucket_needs_both_rights(request, cluster_name, configure_bucket):
    cluster = request.getfixturevalue(cluster_name)
    s3, bucket = cluster.create_client(), cluster.create_bucket()
    configure_bucket(create_configurer(cluster, bucket), bucket)
    for right in ["--write", "--configure"]:
        with expect_error("AccessDenied"):
            cluster.create_client(0, cluster.create_key(right, bucket)).delete_bucket(Bucket=bucket)
    s3.head_bucket(Bucket=bucket)
    cluster.create_client(0, cluster.create_key("--write", bucket, "--configure", bucket)).delete_bucket(Bucket=bucket)


@pytest.mark.parametrize("cluster_name", ["cluster", "level_9_cluster"])
def test_write_key_deletes_a_bucket_whose_settings_protect_nothing(request, cluster_name):
    cluster = request.getfixturevalue(cluster_name)
    bucket = cluster.create_bucket()
    s3, writer = create_configurer(cluster, bucket), cluster.create_client(0, cluster.create_key("--write", bucket))
    set_versioning(s3, bucket, "Suspended")
    s3.put_public_access_block(Bucket=bucket, PublicAccessBlockConfiguration={"BlockPublicAcls": True})
    rules = [{"AllowedMethods": ["GET"], "AllowedOrigins": ["*"]}]
    writer.put_bucket_cors(Bucket=bucket, CORSConfiguration={"CORSRules": rules})
    writer.put_object(Bucket=bucket, Key="k")
    with expect_error("BucketNotEmpty"):
        writer.delete_bucket(Bucket=bucket)
    writer.delete_object(Bucket=bucket, Key="k", VersionId="null")
    writer.delete_bucket(Bucket=bucket)
    with expect_error("NoSuchBucket"):
        writer.delete_bucket(Bucket=bucket)


@pytest.mark.parametrize("seals_new_buckets", [False, True, None])
def test_write_key_cannot_replace_a_sealed_bucket_with_a_plain_one(seals_new_buckets):
    setting = f"--set=gateway.seal_new_buckets={str(seals_new_buckets).lower()}"
    with start_cluster(*([] if seals_new_buckets is None else [setting])) as cluster:
        s3, writer = cluster.create_client(), cluster.create_client(0, cluster.create_key("--write", "scans"))
        s3.create_bucket(Bucket="scans", CreateBucketConfiguration={"LocationConstraint": "sealed-names"})
        if SEALS_NAMES if seals_new_buckets is None else seals_new_buckets:
            writer.delete_bucket(Bucket="scans")
            with expect_error("AccessDenied"):
                writer.create_bucket(Bucket="scans", CreateBucketConfiguration={"LocationConstraint": "plain-names"})
            writer.create_bucket(Bucket="scans")
        else:
            with expect_error("AccessDenied"):
                writer.delete_bucket(Bucket="scans")
        assert s3.head_bucket(Bucket="scans")["BucketLocationName"] == "sealed-names"


def test_creation_beside_a_deletion_does_not_report_an_absent_bucket(cluster, bucket):
    s3, codes = cluster.create_client(retries={"total_max_attempts": 1}), set()

    def create_repeatedly():
        for _ in range(200):
            try:
                s3.create_bucket(Bucket=bucket, CreateBucketConfiguration={"LocationConstraint": "plain-names"})
                codes.add("OK")
            except ClientError as error:
                codes.add(error.response["Error"]["Code"])

    with ThreadPoolExecutor(2) as pool:
        creations = [pool.submit(create_repeatedly) for _ in range(2)]
        while not all(creation.done() for creation in creations):
            with contextlib.suppress(ClientError):
                s3.delete_bucket(Bucket=bucket)
    for creation in creations:
        creation.result()
    assert "OK" in codes
    assert "NoSuchBucket" not in codes
