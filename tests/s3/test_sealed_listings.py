"""Listings of a sealed bucket whose index is behind, or is still being built."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import start_cluster, wait_until
from raw_client import RawClient
from samples import list_keys, list_versions
from slow_catalog import put_long_delete_markers, throttle_catalog_link
from test_sealed_names import block_index_file, create_bucket

TWO_THREADS = ("--set", "runtime.foreground_thread_count=2", "--set", "runtime.background_thread_count=2")
# The gateway runs 64 reads per thread.
LISTING_COUNT = 150


def test_waiting_listings_do_not_block_other_reads():
    """The scan takes 40 s."""
    with start_cluster("--gateways", 2, *TWO_THREADS) as cluster:
        cluster.stop_process(cluster.get_gateway(1))
        s3 = cluster.create_client()
        bucket, sealed_bucket = create_bucket(s3, "plain-names"), create_bucket(s3)
        s3.put_object(Bucket=bucket, Key="k", Body=b"report")
        put_long_delete_markers(cluster, sealed_bucket, 22)
        with (
            throttle_catalog_link(cluster, cluster.get_gateway(1), 0, 750_000),
            ThreadPoolExecutor(LISTING_COUNT) as pool,
        ):
            raw, outcomes = RawClient(cluster, 1), set()
            targets = [f"/{sealed_bucket}?prefix={index}" for index in range(LISTING_COUNT)]
            listings = [pool.submit(raw.send_signed, "GET", target) for target in targets]
            while not listings[0].done():
                outcomes.add(raw.send_signed("GET", f"/{bucket}/k").outcome)
                time.sleep(0.5)
        assert outcomes == {(200, None)}


def test_listings_that_wait_for_the_index_file_do_not_block_other_reads():
    with start_cluster("--gateways", 1, *TWO_THREADS) as cluster, ThreadPoolExecutor(LISTING_COUNT) as pool:
        raw, gateway, bucket = RawClient(cluster), cluster.get_gateway(), create_bucket(cluster.create_client())
        assert raw.send_signed("PUT", f"/{bucket}/k", body=b"scan").status == 200
        assert raw.send_signed("GET", f"/{bucket}").status == 200
        cluster.stop_process(gateway, signal.SIGTERM)
        with block_index_file(cluster):
            cluster.start_process(gateway)
            listings = [pool.submit(raw.send_signed, "GET", f"/{bucket}") for _ in range(LISTING_COUNT)]
            wait_until(lambda: cluster.get_metric("coravel_s3_active_requests") == LISTING_COUNT, "the listings")
            assert raw.send_signed("GET", f"/{bucket}/k").outcome == (200, None)
        assert all(b"<Key>k</Key>" in listing.result().body for listing in listings)


def test_sealed_bucket_is_listed_during_a_recursive_deletion():
    """Several keys are deleted within each round trip of the listing's gateway."""
    with start_cluster("--gateways", 2) as cluster:
        s3, keys = cluster.create_client(max_pool_connections=16), [f"2019/{index:04}" for index in range(1000)]
        bucket = create_bucket(s3)
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(lambda key: s3.put_object(Bucket=bucket, Key=key), [*keys, "2026/0"]))
        with throttle_catalog_link(cluster, cluster.get_gateway(1), 0.3), ThreadPoolExecutor(1) as pool:
            raw, target = RawClient(cluster, 1), f"/{bucket}?delimiter=%2F"
            assert b"2019/" in raw.send_signed("GET", target).body
            deletions = [
                pool.submit(lambda key: (s3.delete_object(Bucket=bucket, Key=key), time.sleep(0.02)), key)
                for key in keys
            ]
            deletions[20].result()
            response = raw.send_signed("GET", target)
            first_page = raw.send_signed("GET", f"/{bucket}?max-keys=1")
            pool.shutdown(cancel_futures=True)
        assert b"2019/" in response.body, response.body
        assert b"2026/" in response.body, response.body
        assert b"<Key>2019/" in first_page.body, first_page.body


def test_scan_continues_after_a_restart():
    """The scan takes 20 s. Keys change before and after its checkpoint while the gateway is down."""
    with start_cluster("--gateways", 2) as cluster:
        s3, gateway = cluster.create_client(), cluster.get_gateway(1)
        cluster.stop_process(gateway)
        bucket, log = create_bucket(s3), Path(gateway["log_file"])
        for index in range(40):
            s3.put_object(Bucket=bucket, Key=f"old/{index}")
        put_long_delete_markers(cluster, bucket, 11)
        config = Path(gateway["config_file"])
        direct_config = config.read_text()
        with throttle_catalog_link(cluster, gateway, 0, 750_000):
            wait_until(lambda: "has stored a checkpoint" in log.read_text(), "the first checkpoint", 60)
            cluster.stop_process(gateway)
        for index in range(20):
            s3.delete_object(Bucket=bucket, Key=f"old/{index}")
            s3.put_object(Bucket=bucket, Key=f"new/{index}")
        config.write_text(direct_config)
        cluster.start_process(gateway)
        other = cluster.create_client(1)
        assert list_keys(other, bucket) == list_keys(s3, bucket)
        assert list_versions(other, bucket, "DeleteMarkers") == list_versions(s3, bucket, "DeleteMarkers")
        assert "continues from its checkpoint" in log.read_text()
