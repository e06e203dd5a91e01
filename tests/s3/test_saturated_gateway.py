"""Large overwrites of one key through a gateway whose CPU is saturated (P2)."""

import contextlib
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from cluster import SEGMENT_SIZE, start_cluster
from raw_client import RawClient

# The gateway runs 32 transfers of this size, and queues 16 more without a refusal.
WRITER_COUNT = 48
CONTENT = bytes(SEGMENT_SIZE)


class OrderRefusalError(Exception):
    """A PUT was refused because its key was written while its body was unread."""


def pin_to_one_cpu(pid):
    cpus = {max(os.sched_getaffinity(0))}
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(task.name), cpus)


@pytest.mark.xfail(reason="known issue", raises=OrderRefusalError, strict=False)
def test_saturated_gateway_accepts_large_overwrites_of_one_key():
    with start_cluster("--gateways", 1) as cluster:
        path, raw = f"/{cluster.create_bucket()}/key", RawClient(cluster)
        headers = raw.sign_v4("PUT", path, {})
        pin_to_one_cpu(cluster.get_pid(cluster.get_gateway()))
        with ThreadPoolExecutor(WRITER_COUNT) as pool:
            futures = [pool.submit(raw.send_attempt, "PUT", path, headers, CONTENT) for _ in range(WRITER_COUNT)]
    # A PUT that reaches the admission queue's timeout can lose its connection before the response.
    responses = [future.result() for future in futures if not future.exception()]
    if refusal_count := sum(b"the request was delayed" in response.body for response in responses):
        raise OrderRefusalError(f"{refusal_count} of {WRITER_COUNT} PUTs were refused")
    assert [response.status for response in responses] == [200] * WRITER_COUNT
