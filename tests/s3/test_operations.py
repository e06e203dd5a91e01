"""Limits, reloading and shutdown of a gateway."""

import contextlib
import os
import re
import signal
import ssl
import time
from pathlib import Path

import pytest

from cluster import expect_error, is_listening, run_command, start_cluster, wait_until
from raw_client import RawClient, read_response
from samples import check_object, generate_bytes, list_keys


@pytest.fixture(scope="module")
def cluster():
    limits = {"header_timeout": "2s", "body_timeout": "2s", "max_connection_count": 32}
    settings = [text for key, value in limits.items() for text in ("--set", f"gateway.limits.{key}={value}")]
    with start_cluster("--gateways", 2, *settings) as started:
        yield started


def start_put(raw, path, size):
    """Return a connection on which the gateway is waiting for a body of `size` bytes."""
    connection = raw.open_connection()
    headers = raw.sign_v4("PUT", path, {"content-length": str(size)}) | {"expect": "100-continue"}
    connection.sendall(raw.encode_head("PUT", path, headers))
    assert connection.recv(1024) == b"HTTP/1.1 100 Continue\r\n\r\n"
    return connection


def test_oversized_requests_are_refused_before_their_body(raw, bucket):
    assert raw.send_signed("PUT", f"/{bucket}/k", {"content-length": str(6 << 30)}).outcome == (400, "EntityTooLarge")
    response = raw.send_signed("POST", f"/{bucket}?delete", {"content-length": str(5 << 20)})
    assert response.outcome == (400, "MaxMessageLengthExceeded")
    assert raw.send_request("GET", "/", {"x-large": "a" * 40_000}).status == 431


def test_slow_clients_are_disconnected(cluster, s3, raw, bucket):
    path = f"/{bucket}/large"
    s3.put_object(Bucket=bucket, Key="large", Body=bytes(40 << 20))
    with raw.open_connection() as header, raw.open_connection() as reader, start_put(raw, f"/{bucket}/k", 9) as body:
        header.sendall(b"GET / HTTP/1.1\r\n")
        reader.sendall(raw.encode_head("GET", path, raw.sign_v4("GET", path, {})))
        assert read_response(body).outcome == (400, "RequestTimeout")
        assert header.recv(1024) == b""
        wait_until(lambda: cluster.get_metric("coravel_s3_active_requests") == 0, "end of the unread response")
    assert list_keys(cluster.create_client(), bucket) == ["large"]


def test_pause_of_the_gateway_does_not_exhaust_header_timeout(cluster, raw, bucket):
    head = raw.encode_head("HEAD", f"/{bucket}", raw.sign_v4("HEAD", f"/{bucket}", {}))
    with raw.open_connection() as connection:
        connection.sendall(head)
        assert connection.recv(4096).startswith(b"HTTP/1.1 200")
        with cluster.pause_processes([cluster.get_gateway()]):
            time.sleep(3)
        # An expired timer closes the connection as soon as the gateway resumes.
        time.sleep(0.2)
        connection.sendall(head)
        assert connection.recv(4096).startswith(b"HTTP/1.1 200")


def test_excess_connections_are_refused(cluster, raw, bucket):
    with contextlib.ExitStack() as stack:
        for _ in range(40):
            stack.enter_context(raw.open_connection())
        wait_until(lambda: cluster.get_metric("coravel_s3_refused_connections_total") > 0, "refused connection")
    wait_until(lambda: cluster.get_metric("coravel_s3_connections") == 0, "closed connections")
    assert raw.send_signed("GET", f"/{bucket}").status == 200


def test_shutdown_finishes_requests_in_flight(cluster, s3, bucket):
    raw, gateway, content = RawClient(cluster, 1), cluster.get_gateway(1), generate_bytes(1_000_000)
    with start_put(raw, f"/{bucket}/k", len(content)) as connection:
        os.kill(cluster.get_pid(gateway), signal.SIGTERM)
        wait_until(lambda: not is_listening(raw.endpoint.port), "closed listener")
        connection.sendall(content)
        assert read_response(connection).status == 200
    cluster.wait_for_exit(gateway)
    assert (cluster.read_audit_records(1)[-1]["key"], cluster.read_audit_records(1)[-1]["status"]) == ("k", 200)
    cluster.start_process(gateway)
    check_object(cluster.create_client(1), bucket, "k", content)


def test_audit_log_is_rotated_and_its_failure_stops_service(cluster, s3, raw, bucket):
    path = cluster.get_gateway_file(cluster.get_gateway_config()["audit_log_file"])
    served_keys = []

    def is_refused():
        key = f"probe-{len(served_keys)}"
        status = raw.send_signed("GET", f"/{bucket}/{key}").status
        if status != 503:
            served_keys.append(key)
        return status == 503

    wait_until(lambda: any(record["bucket"] == bucket for record in cluster.read_audit_records()), "audit record")
    path.rename(path.with_suffix(".1"))
    path.mkdir()
    wait_until(is_refused, "refusal")
    with expect_error("ServiceUnavailable"):
        s3.put_object(Bucket=bucket, Key="k")
    path.rmdir()
    wait_until(lambda: not is_refused(), "recovery")
    wait_until(lambda: {record["key"] for record in cluster.read_audit_records()} >= set(served_keys), "records")
    assert path.stat().st_mode & 0o777 == 0o600


def test_memory_does_not_grow_with_object_size(cluster, bucket):
    raw, gateway, block, block_count = RawClient(cluster, 1), cluster.get_gateway(1), generate_bytes(1 << 20), 400
    path = f"/{bucket}/k"
    cluster.stop_process(gateway, signal.SIGTERM)
    cluster.start_process(gateway)
    with start_put(raw, path, len(block) * block_count) as connection:
        for _ in range(block_count):
            connection.sendall(block)
        assert read_response(connection).status == 200
    body = cluster.create_client(1).get_object(Bucket=bucket, Key="k")["Body"]
    assert sum(chunk == block for chunk in body.iter_chunks(len(block))) == block_count
    peak_kib = re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{cluster.get_pid(gateway)}/status").read_text())[1]
    assert int(peak_kib) < 300 << 10


def test_https_certificate_is_reloaded(https_cluster, tmp_path):
    files = {
        name: https_cluster.get_gateway_file(path) for name, path in https_cluster.get_gateway_config()["tls"].items()
    }
    originals = {path: path.read_bytes() for path in files.values()}
    address = ("127.0.0.1", RawClient(https_cluster).endpoint.port)
    original = ssl.get_server_certificate(address)
    try:
        run_command(
            *("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes"),
            *("-subj", "/CN=renewed", "-keyout", files["private_key_file"], "-out", files["certificate_file"]),
        )
        renewed = files["certificate_file"].read_text()
        wait_until(lambda: ssl.get_server_certificate(address) == renewed, "renewed certificate")
    finally:
        for path, content in originals.items():
            path.write_bytes(content)
        wait_until(lambda: ssl.get_server_certificate(address) == original, "original certificate")
