"""Lifecycle rules beside many delete markers, many buckets, or a long or blocked scan."""

import signal
from concurrent.futures import ThreadPoolExecutor

from cluster import start_cluster, wait_until
from lifecycle_rules import AFTER_ONE_DAY, SHORT_DAYS, put_rules, sum_metric, wait_for_absence
from samples import list_keys, list_versions, put_version, set_versioning
from test_sealed_names import block_index_file, create_bucket

RETAIN_ONE_VERSION = {"NoncurrentVersionExpiration": {"NoncurrentDays": 1, "NewerNoncurrentVersions": 1}}


def test_old_delete_markers_expire_beside_a_retained_count():
    with start_cluster(*SHORT_DAYS) as cluster:
        s3, bucket = cluster.create_client(), cluster.create_bucket()
        set_versioning(s3, bucket)
        for _ in range(3):
            s3.delete_object(Bucket=bucket, Key="k")
        put_rules(s3, bucket, RETAIN_ONE_VERSION)
        wait_until(lambda: len(list_versions(s3, bucket, "DeleteMarkers")) == 1, "the expiry")


def test_versions_expire_below_many_markers_that_the_rule_does_not_match():
    with start_cluster(*SHORT_DAYS) as cluster:
        s3, bucket = cluster.create_client(), cluster.create_bucket()
        set_versioning(s3, bucket)
        version_ids = [put_version(s3, bucket, "k", b"scan") for _ in range(3)]
        for _ in range(1002):
            s3.delete_object(Bucket=bucket, Key="k")
        put_rules(s3, bucket, RETAIN_ONE_VERSION | {"Filter": {"ObjectSizeGreaterThan": 1}})

        def list_version_ids():
            pages = s3.get_paginator("list_object_versions").paginate(Bucket=bucket)
            return [version["VersionId"] for page in pages for version in page.get("Versions", [])]

        wait_until(lambda: list_version_ids() == version_ids[2:], "the expiry")


def test_changed_rules_apply_during_another_scan():
    """The scan of the large bucket takes at least 5 s, and is interrupted every 100 ms."""
    marker_count = 100_000
    with start_cluster("--gateways", 1, *SHORT_DAYS) as cluster:
        s3, bucket, large_bucket = cluster.create_client(), cluster.create_bucket(), cluster.create_bucket()
        for name in (bucket, large_bucket):
            set_versioning(s3, name)
        s3.delete_object(Bucket=bucket, Key="k")
        for start in range(0, marker_count, 1000):
            objects = [{"Key": str(index)} for index in range(start, start + 1000)]
            s3.delete_objects(Bucket=large_bucket, Delete={"Objects": objects, "Quiet": True})
        put_rules(s3, large_bucket, {"Expiration": {"Days": 3000}})
        wait_until(lambda: sum_metric(cluster, "scanned_entries_total"), "the start of the scan")
        put_rules(s3, bucket, {"Expiration": {"ExpiredObjectDeleteMarker": True}})
        wait_until(lambda: not list_versions(s3, bucket, "DeleteMarkers"), "the expiry", timeout_s=120)
        assert sum_metric(cluster, "scanned_entries_total") < marker_count


def test_rules_apply_while_other_buckets_wait_for_their_indexes():
    with start_cluster("--gateways", 1, *SHORT_DAYS) as cluster:
        s3, gateway = cluster.create_client(), cluster.get_gateway()
        sealed_buckets, bucket = [create_bucket(s3), create_bucket(s3)], create_bucket(s3, "plain-names")
        for name in sealed_buckets:
            s3.put_object(Bucket=name, Key="k")
            assert list_keys(s3, name) == ["k"]
        cluster.stop_process(gateway, signal.SIGTERM)
        with block_index_file(cluster):
            cluster.start_process(gateway)
            s3 = cluster.create_client()
            for name in [*sealed_buckets, bucket]:
                put_rules(s3, name, AFTER_ONE_DAY)
            s3.put_object(Bucket=bucket, Key="k")
            wait_for_absence(s3, bucket, "k")
            assert all(s3.head_object(Bucket=name, Key="k") for name in sealed_buckets)
        for name in sealed_buckets:
            wait_for_absence(s3, name, "k")


def test_rules_apply_with_thousands_of_buckets():
    with start_cluster("--gateways", 1, "--set", "gateway.lifecycle.test_day_duration=10s") as cluster:
        s3, buckets = cluster.create_client(max_pool_connections=64), [f"b{index:062}" for index in range(8000)]

        def create_bucket_with_rule(bucket):
            s3.create_bucket(Bucket=bucket)
            put_rules(s3, bucket, AFTER_ONE_DAY)

        with ThreadPoolExecutor(64) as pool:
            list(pool.map(create_bucket_with_rule, buckets))
        s3.put_object(Bucket=buckets[0], Key="k")
        wait_for_absence(s3, buckets[0], "k", timeout_s=180)
        assert sum_metric(cluster, "failed_scans_total") == 0
