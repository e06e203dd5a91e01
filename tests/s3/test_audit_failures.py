"""No answered request lacks its audit record."""

import os
import select
from http.client import IncompleteRead

import pytest

from cluster import start_cluster, wait_until
from raw_client import read_response
from samples import generate_bytes

LARGE_CONTENT = generate_bytes(1_000_000)


@pytest.fixture(scope="module")
def cluster():
    with start_cluster() as started:
        yield started


@pytest.fixture
def log_path(cluster):
    return cluster.get_gateway_file(cluster.get_gateway_config()["audit_log_file"])


def test_record_precedes_the_end_of_the_response(cluster, raw, bucket):
    for content in [b"", b"small", LARGE_CONTENT]:
        for method in ["PUT", "GET", "HEAD", "DELETE", "GET", "HEAD"]:
            body = content if method == "PUT" else b""
            response = raw.send_signed(method, f"/{bucket}/k", body=body)
            records = {record["request_id"]: record for record in cluster.read_audit_records()}
            expected = {"status": response.status, "received_bytes": len(body), "sent_bytes": len(response.body)}
            assert expected.items() <= records[response.headers["x-amz-request-id"]].items()


@pytest.mark.parametrize(
    ("method", "size", "outcome"),
    [
        ("GET", 5, (503, "ServiceUnavailable")),
        ("GET", len(LARGE_CONTENT), (200, "ResponseAborted")),
        ("DELETE", 5, (500, "InternalError")),
    ],
)
def test_response_fails_if_its_record_cannot_be_written(cluster, raw, bucket, log_path, method, size, outcome):
    assert raw.send_signed("PUT", f"/{bucket}/k", body=LARGE_CONTENT[:size]).status == 200
    log_path.unlink()
    log_path.mkdir()
    try:
        actual = raw.send_signed(method, f"/{bucket}/k").outcome
    except IncompleteRead:
        actual = (200, "ResponseAborted")
    log_path.rmdir()
    wait_until(lambda: raw.send_signed("HEAD", f"/{bucket}").status == 200, "recovery")
    assert actual == outcome
    assert [(record["status"], record["error"]) for record in cluster.read_audit_records() if record["key"]] == [
        outcome
    ]


def test_hung_log_withholds_responses_and_ends_readiness(cluster, raw, bucket, log_path):
    path = f"/{bucket}"
    wait_until(lambda: cluster.is_ready(cluster.get_gateway()), "readiness")
    log_path.unlink()
    os.mkfifo(log_path)
    with log_path.open("r+b", buffering=0) as pipe, raw.open_connection() as connection:
        os.set_blocking(pipe.fileno(), False)
        while pipe.write(bytes(4096)):
            pass
        connection.sendall(raw.encode_head("GET", path, raw.sign_v4("GET", path, {})))
        wait_until(lambda: cluster.get_metric("coravel_s3_active_requests") == 1, "a waiting request")
        wait_until(lambda: not cluster.is_ready(cluster.get_gateway()), "end of readiness")
        assert not select.select([connection], [], [], 0)[0]
        assert raw.send_signed("GET", path).outcome == (503, "ServiceUnavailable")
        log_path.unlink()
        pipe.read()
        response = read_response(connection)
        assert response.status == 200
        # The log was rotated during the write, so the old file may be gone.
        assert response.headers["x-amz-request-id"] in [it["request_id"] for it in cluster.read_audit_records()]
    wait_until(lambda: raw.send_signed("GET", path).status == 200, "recovery")


def test_response_fails_if_the_log_hangs_for_long(cluster, raw, bucket, log_path):
    path = f"/{bucket}"
    wait_until(lambda: cluster.is_ready(cluster.get_gateway()), "readiness")
    log_path.unlink()
    os.mkfifo(log_path)
    with log_path.open("r+b", buffering=0) as pipe, raw.open_connection() as connection:
        os.set_blocking(pipe.fileno(), False)
        while pipe.write(bytes(4096)):
            pass
        connection.settimeout(90)
        connection.sendall(raw.encode_head("GET", path, raw.sign_v4("GET", path, {})))
        response = read_response(connection)
        log_path.unlink()
        pipe.read()
        assert response.outcome == (503, "ServiceUnavailable")
        wait_until(lambda: raw.send_signed("GET", path).status == 200, "recovery")
    statuses = {record["request_id"]: record["status"] for record in cluster.read_audit_records()}
    assert statuses[response.headers["x-amz-request-id"]] == 503
