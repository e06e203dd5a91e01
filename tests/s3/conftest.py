"""Fixtures. Tests share two clusters, each test in a bucket of its own."""

import os
import time
from collections.abc import Iterator
from typing import Any

import pytest

from cluster import Cluster, start_cluster
from raw_client import RawClient
from samples import set_versioning
from stall_probe import MAX_ATTEMPT_COUNT, STALL_MARGIN_S, STALL_PROBE

# The clients must use neither the developer's settings nor any host but the cluster.
for name in list(os.environ):
    if name.startswith(("AWS_", "MC_", "RCLONE_", "RESTIC_", "S3CMD_")):
        del os.environ[name]
os.environ |= {
    "AWS_CONFIG_FILE": os.devnull,
    "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
    "AWS_EC2_METADATA_DISABLED": "true",
    "NO_PROXY": "*",
    "no_proxy": "*",
}


def pytest_sessionstart() -> None:
    STALL_PROBE.start()


@pytest.fixture(scope="session")
def cluster() -> Iterator[Cluster]:
    with start_cluster("--gateways", 2, "--second-hospital") as started:
        yield started


@pytest.fixture(scope="session")
def https_cluster() -> Iterator[Cluster]:
    with start_cluster("--gateways", 1, "--s3-tls") as started:
        yield started


@pytest.fixture(params=["cluster", "https_cluster"], ids=["http", "https"])
def each_cluster(request: pytest.FixtureRequest) -> Cluster:
    return request.getfixturevalue(request.param)


@pytest.fixture
def s3(cluster: Cluster) -> Any:
    """boto3 that repeats only a write that a measured stall has refused. Other retries would hide a failed request."""

    def record_start(request: Any, **_: Any) -> None:
        request.context["started_at"] = time.monotonic()

    def get_retry_delay(response: Any, attempts: int, request_dict: dict[str, Any], **_: Any) -> float | None:
        if not response or response[0].status_code != 503 or attempts >= MAX_ATTEMPT_COUNT:
            return None
        is_refused = STALL_PROBE.is_refused_by_stall(503, response[0].content, request_dict["context"]["started_at"])
        return STALL_MARGIN_S if is_refused else None

    client = cluster.create_client(retries={"total_max_attempts": 1})
    client.meta.events.register("request-created.s3", record_start)
    client.meta.events.register_first("needs-retry.s3", get_retry_delay)
    return client


@pytest.fixture
def bucket(cluster: Cluster) -> str:
    return cluster.create_bucket()


@pytest.fixture
def versioned_bucket(s3: Any, bucket: str) -> str:
    set_versioning(s3, bucket)
    return bucket


@pytest.fixture
def raw(cluster: Cluster) -> RawClient:
    return RawClient(cluster)
