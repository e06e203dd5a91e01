"""One access key's slow or excess requests leave the gateway to the others (I17)."""

import contextlib
import json
import select
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import SEGMENT_SIZE, start_cluster, wait_until
from raw_client import RawClient, read_response
from samples import check_object, generate_bytes, list_keys
from test_queued_writes import create_earlier_client

CONTENT = generate_bytes(SEGMENT_SIZE)
RUNNING_TRANSFER_COUNT = 32
MIN_WAITING_COUNT = 16
CONTINUE = b"HTTP/1.1 100 Continue\r\n\r\n"
SLOW_DOWN = (503, "SlowDown")


@pytest.fixture(scope="module")
def cluster():
    with start_cluster("--gateways", 2, "--set", "gateway.client.silence_timeout=60s") as started:
        yield started


@pytest.fixture
def other_s3(cluster):
    key = json.loads(cluster.run_gateway_command("access-key", "create", "--read", "*", "--write", "*"))
    return cluster.create_client(0, key, retries={"total_max_attempts": 1})


@pytest.fixture
def start_request(cluster, raw):
    """A function that sends a request's header, and returns its connection."""

    def send_head(method, target, headers=None):
        connection = stack.enter_context(raw.open_connection())
        connection.sendall(raw.encode_head(method, target, raw.sign_v4(method, target, headers or {})))
        return connection

    with contextlib.ExitStack() as stack:
        yield send_head
    wait_for_request_count(cluster, 0)


def wait_for_request_count(cluster, count):
    wait_until(lambda: cluster.get_metric("coravel_s3_active_requests") == count, f"{count} active requests")


def test_stalled_clients_do_not_block_their_own_key(s3, bucket, start_request):
    s3.put_object(Bucket=bucket, Key="large", Body=CONTENT)
    downloads = []
    for index in range(3 * RUNNING_TRANSFER_COUNT):
        headers = {"content-length": str(1 << 30), "expect": "100-continue"}
        assert start_request("PUT", f"/{bucket}/{index}", headers).recv(1024) == CONTINUE
        downloads.append(start_request("GET", f"/{bucket}/large"))
        assert select.select(downloads[-1:], [], [], 30)[0]
    s3.put_object(Bucket=bucket, Key="new", Body=CONTENT)
    check_object(s3, bucket, "new", CONTENT)
    for connection in downloads[::8]:
        assert read_response(connection).body == CONTENT


def test_excess_transfers_are_refused_only_for_their_key(cluster, s3, other_s3, bucket, start_request):
    s3.put_object(Bucket=bucket, Key="large", Body=CONTENT)
    admitted_count = RUNNING_TRANSFER_COUNT + MIN_WAITING_COUNT
    with ThreadPoolExecutor(admitted_count + 1) as executor:
        with cluster.pause_processes(cluster.list_processes(role="node")):
            admitted = [start_request("GET", f"/{bucket}/large") for _ in range(admitted_count)]
            wait_for_request_count(cluster, admitted_count)
            time.sleep(1)
            assert read_response(start_request("GET", f"/{bucket}/large")).outcome == SLOW_DOWN
            assert s3.head_object(Bucket=bucket, Key="large")["ContentLength"] == len(CONTENT)
            other_read = executor.submit(check_object, other_s3, bucket, "large", CONTENT)
            wait_for_request_count(cluster, admitted_count + 1)
            assert cluster.is_ready(cluster.get_gateway())
        other_read.result()
        assert all(executor.map(lambda connection: read_response(connection).body == CONTENT, admitted))


def test_queued_write_does_not_undo_a_newer_one(cluster, s3, bucket, start_request):
    s3.put_object(Bucket=bucket, Key="large", Body=CONTENT)
    s3.put_object(Bucket=bucket, Key="k", Body=b"original")
    other_gateway, body = cluster.create_client(1), CONTENT[: 2 << 20]
    other_gateway.head_bucket(Bucket=bucket)
    with ThreadPoolExecutor() as executor:
        with cluster.pause_processes(cluster.list_processes(role="node")):
            headers = {"x-amz-copy-source": f"{bucket}/large"}
            copy_count = RUNNING_TRANSFER_COUNT + MIN_WAITING_COUNT - 1
            copies = [start_request("PUT", f"/{bucket}/{index}", headers) for index in range(copy_count)]
            wait_for_request_count(cluster, copy_count)
            time.sleep(1)
            queued = start_request("PUT", f"/{bucket}/k", {"content-length": str(len(body))})
            sending = executor.submit(queued.sendall, body)
            time.sleep(0.2)
        # The queued write is behind copies that take longer than this deletion.
        other_gateway.delete_object(Bucket=bucket, Key="k")
        for connection in copies:
            connection.close()
        sending.result()
    assert read_response(queued).outcome in [SLOW_DOWN, (200, None)]
    assert "k" not in list_keys(s3, bucket)


def test_write_that_started_at_once_is_refused_with_slow_down_if_others_waited(cluster, s3, raw, bucket, start_request):
    s3.put_object(Bucket=bucket, Key="large", Body=CONTENT)
    # The earlier date makes the write's order unknown without a stall.
    path, earlier = f"/{bucket}/k", create_earlier_client(cluster, 600)
    assert raw.send_signed("PUT", path).status == 200
    assert earlier.send_signed("PUT", path).outcome == (503, "ServiceUnavailable")
    with raw.open_connection() as write:
        headers = earlier.sign_v4("PUT", path, {"content-length": "1", "expect": "100-continue"})
        write.sendall(raw.encode_head("PUT", path, headers))
        assert write.recv(1024) == CONTINUE
        read_count = RUNNING_TRANSFER_COUNT + MIN_WAITING_COUNT
        with cluster.pause_processes(cluster.list_processes(role="node")):
            for _ in range(read_count):
                start_request("GET", f"/{bucket}/large")
            wait_for_request_count(cluster, read_count + 1)
            time.sleep(1)
        write.sendall(b"x")
        assert read_response(write).outcome == SLOW_DOWN


def test_slow_uploads_of_one_key_leave_node_memory_to_another():
    # The hospital gets 24 uploads on each node.
    with (
        start_cluster("--set", f"node.transfer_memory_bytes={15 << 20}") as cluster,
        contextlib.ExitStack() as stack,
    ):
        raw, headers = RawClient(cluster), {"content-length": str(2 << 20)}
        assert raw.send_signed("PUT", "/scans").status == 200
        key = json.loads(cluster.run_gateway_command("access-key", "create", "--write", "*"))
        for _ in range(RUNNING_TRANSFER_COUNT):
            connection = stack.enter_context(raw.open_connection())
            head = raw.encode_head("PUT", "/scans/slow", raw.sign_v4("PUT", "/scans/slow", headers))
            with contextlib.suppress(OSError):
                connection.sendall(head + bytes(1100 << 10))
            time.sleep(0.1)
        cluster.create_client(0, key).put_object(Bucket="scans", Key="k", Body=b"another key")


def test_fast_transfers_wait_for_little_memory_instead_of_being_refused():
    with start_cluster("--set", f"gateway.client.memory_bytes={64 << 20}") as cluster:
        s3 = cluster.create_client(0, retries={"total_max_attempts": 1})
        s3.create_bucket(Bucket="scans")

        def write_and_read(index):
            s3.put_object(Bucket="scans", Key=str(index), Body=CONTENT)
            return all(s3.get_object(Bucket="scans", Key=str(index))["Body"].read() == CONTENT for _ in range(2))

        with ThreadPoolExecutor(6) as pool:
            assert all(pool.map(write_and_read, range(12)))


def test_large_xml_bodies_are_charged_to_their_key(other_s3, bucket, start_request):
    headers = {"content-length": str(4 << 20), "expect": "100-continue"}
    responses = [start_request("POST", f"/{bucket}?delete", headers).recv(4096) for _ in range(150)]
    assert responses[:100] == [CONTINUE] * 100
    assert responses[-1].startswith(b"HTTP/1.1 503")
    objects = [{"Key": f"{index:0200}"} for index in range(1000)]
    assert len(other_s3.delete_objects(Bucket=bucket, Delete={"Objects": objects})["Deleted"]) == 1000
