"""The long tests of docs/known-issues.md, which scripts/test-long runs. Each is expected to fail."""

import json
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

from cluster import BINARY, start_cluster
from samples import list_keys
from slow_catalog import put_long_delete_markers, throttle_catalog_link
from test_sealed_names import create_bucket


class KnownIssueError(Exception):
    """Distinguishes the issue from a failed set-up."""


pytestmark = pytest.mark.xfail(reason="known issue", raises=KnownIssueError, strict=False)


def check_outcome(is_correct, message):
    if not is_correct:
        raise KnownIssueError(message)


@pytest.mark.parametrize(
    "arguments",
    [
        pytest.param("gateway --clients 64", id="gateway"),
        pytest.param("node --gateways 8 --sync-delay-ms 20 --clients 400", id="nodes"),
        pytest.param("catalog --gateways 16 --clients 2048", id="catalog"),
        pytest.param("catalog --gateways 16 --clients 2048 --zipf-key-count 10000", id="hot_keys"),
    ],
)
def test_write_overload_keeps_goodput_and_refuses_quickly(arguments):
    command = [sys.executable, Path(__file__).with_name("measure_overload.py"), BINARY, *arguments.split()]
    output = subprocess.run(command, stdout=subprocess.PIPE, text=True, timeout=600, check=True).stdout
    print(output)
    figures = json.loads(output)
    _, refusal_p99_ms, _ = figures["refusal_p50_p99_max_ms"]
    is_stable = figures["election_count"] == 0 and figures["recovery_s"] <= 5
    check_outcome(figures["goodput_percent"] >= 90 and float(refusal_p99_ms) <= 1000 and is_stable, output)


def test_sealed_bucket_is_listed_while_its_feed_exceeds_the_link():
    with start_cluster("--gateways", 2) as cluster:
        bucket = create_bucket(cluster.create_client())
        with throttle_catalog_link(cluster, cluster.get_gateway(1), 0, 750_000), ThreadPoolExecutor(1) as pool:
            s3 = cluster.create_client(1)
            assert list_keys(s3, bucket) == []
            put_long_delete_markers(cluster, bucket, 3)
            listing, deadline = pool.submit(s3.list_objects_v2, Bucket=bucket, Prefix="keep/"), time.monotonic() + 20
            while not wait([listing], timeout=0.3).done and time.monotonic() < deadline:
                put_long_delete_markers(cluster, bucket, 1)
            is_listed = listing.done()
            assert listing.result()["KeyCount"] == 0
        check_outcome(is_listed, "the listing took over 20 s")
