"""Modification times from a gateway whose clock is wrong."""

import shutil
import time

import pytest

from cluster import run_command, start_cluster


@pytest.mark.skipif(not shutil.which("faketime"), reason="needs faketime")
def test_fast_gateway_dates_no_version_in_the_future():
    library = run_command("faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD").strip()
    variables = [f"LD_PRELOAD={library}", "FAKETIME=+600", "DONT_FAKE_MONOTONIC=1"]
    with start_cluster("--gateways", 2) as cluster:
        gateway, bucket = cluster.get_gateway(1), cluster.create_bucket()
        cluster.stop_process(gateway)
        cluster.start_process(gateway | {"command": ["env", *variables, *gateway["command"]]})
        for gateway_index in [1, 0]:
            client, started_at = cluster.create_client(gateway_index), time.time()
            client.put_object(Bucket=bucket, Key="report", Body=b"scan")
            modified_at = client.head_object(Bucket=bucket, Key="report")["LastModified"].timestamp()
            assert started_at - 2 < modified_at < started_at + 300
