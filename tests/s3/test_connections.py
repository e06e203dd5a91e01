"""The limits on connections end only those that exceed them."""

import contextlib
import http.client
import json
import socket
import time

import pytest

from cluster import start_cluster, wait_until
from raw_client import RawClient, read_response
from samples import generate_bytes

MAX_CONNECTION_COUNT = 16
MIN_BYTES_PER_SECOND = 1024


@pytest.fixture(scope="module")
def cluster():
    limits = {
        "body_timeout": "1s",
        "max_connection_count": MAX_CONNECTION_COUNT,
        "min_bytes_per_second": MIN_BYTES_PER_SECOND,
    }
    settings = [text for key, value in limits.items() for text in ("--set", f"gateway.limits.{key}={value}")]
    with start_cluster(*settings) as started:
        yield started


def send_head(raw, connection, method, path):
    connection.sendall(raw.encode_head(method, path, raw.sign_v4(method, path, {})))


def test_idle_connections_yield_to_a_new_one_and_active_ones_do_not(cluster, raw, bucket):
    path, content = f"/{bucket}/k", generate_bytes(1000)
    assert raw.send_signed("PUT", path, body=content).status == 200
    with contextlib.ExitStack() as stack:
        active = stack.enter_context(raw.open_connection())
        with cluster.pause_processes(cluster.list_processes(role="catalog")):
            send_head(raw, active, "GET", path)
            for _ in range(MAX_CONNECTION_COUNT + 4):
                idle = stack.enter_context(raw.open_connection())
                idle.sendall(raw.encode_head("GET", "/", {}))
                assert read_response(idle).status == 403
            assert cluster.get_metric("coravel_s3_connections") <= MAX_CONNECTION_COUNT
        assert read_response(active).status in (200, 503)
    wait_until(lambda: raw.send_signed("PUT", path).status == 200, "recovery of the catalog")


def test_slow_uploads_of_one_key_leave_connections_to_another():
    with (
        start_cluster("--set", f"gateway.limits.max_connection_count={MAX_CONNECTION_COUNT}") as cluster,
        contextlib.ExitStack() as stack,
    ):
        raw, headers = RawClient(cluster), {"content-length": "1000", "expect": "100-continue"}
        assert raw.send_signed("PUT", "/scans").status == 200
        key = json.loads(cluster.run_gateway_command("access-key", "create", "--read", "*"))
        statuses = []
        for _ in range(MAX_CONNECTION_COUNT):
            connection = stack.enter_context(raw.open_connection())
            connection.sendall(raw.encode_head("PUT", "/scans/k", raw.sign_v4("PUT", "/scans/k", headers)))
            statuses.append(int(connection.recv(4096).split()[1]))
        assert statuses == [100] * 13 + [503] * 3
        cluster.create_client(0, key).head_bucket(Bucket="scans")
        stack.close()
        wait_until(lambda: raw.send_signed("HEAD", "/scans").status == 200, "the release of the connections")


def test_reader_above_the_minimum_rate_gets_the_whole_response(raw, bucket):
    path, content = f"/{bucket}/k", generate_bytes(8_000_000)
    assert raw.send_signed("PUT", path, body=content).status == 200
    with socket.socket() as connection:
        # Its window reopens in steps that take several times body_timeout to read.
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 200_000)
        connection.settimeout(30)
        connection.connect((raw.endpoint.hostname, raw.endpoint.port))
        send_head(raw, connection, "GET", path)
        response = http.client.HTTPResponse(connection)
        response.begin()
        # The window starts small, and grows during a fast read.
        received = response.read(4_000_000)
        for _ in range(12):
            received += response.read(MIN_BYTES_PER_SECOND // 2)
            time.sleep(0.25)
        assert received + response.read() == content
