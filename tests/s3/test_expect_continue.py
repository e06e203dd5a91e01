"""`Expect: 100-continue`, without relying on `Connection: close`, which a proxy does not forward."""

import time

import pytest

from cluster import expect_error
from raw_client import RawClient, read_response
from samples import check_object, generate_bytes

CONTINUE = b"HTTP/1.1 100 Continue\r\n\r\n"


def encode_put(raw, path, size, headers=None):
    headers = raw.sign_v4("PUT", path, {"content-length": str(size)} | (headers or {}))
    return raw.encode_head("PUT", path, headers | {"expect": "100-Continue"})


def read_status(stream):
    """Consume a response's header, and return its status."""
    status_line, *_ = iter(lambda: stream.readline().strip(), b"")
    return int(status_line.split()[1])


def test_empty_put_gets_100_continue(each_cluster):
    raw, bucket = RawClient(each_cluster), each_cluster.create_bucket()
    with raw.open_connection() as connection, connection.makefile("rb") as stream:
        for name, status in [(bucket, 200), (bucket, 200), ("absent-bucket", 404)]:
            connection.sendall(encode_put(raw, f"/{name}/marker", 0))
            assert stream.read(len(CONTINUE)) == CONTINUE
            assert read_status(stream) == status


def test_100_continue_follows_the_whole_previous_response(each_cluster):
    raw, bucket, content = RawClient(each_cluster), each_cluster.create_bucket(), generate_bytes(12_000_000)
    each_cluster.create_client().put_object(Bucket=bucket, Key="large", Body=content)
    path = f"/{bucket}/large"
    with raw.open_connection() as connection, connection.makefile("rb") as stream:
        get_request = raw.encode_head("GET", path, raw.sign_v4("GET", path, {}))
        connection.sendall(get_request + encode_put(raw, f"/{bucket}/marker", 0))
        assert read_status(stream) == 200
        # Lets the socket's buffers fill.
        time.sleep(0.2)
        assert stream.read(len(content)) == content
        assert stream.read(len(CONTINUE)) == CONTINUE
        assert read_status(stream) == 200


@pytest.mark.parametrize(
    ("headers", "outcome"),
    [({"if-match": '"outdated"'}, (412, "PreconditionFailed")), ({"x-amz-unknown": "1"}, (501, "NotImplemented"))],
)
def test_refusal_before_100_continue_ends_with_the_connection(each_cluster, headers, outcome):
    raw, bucket, s3 = RawClient(each_cluster), each_cluster.create_bucket(), each_cluster.create_client()
    s3.put_object(Bucket=bucket, Key="k", Body=b"original")
    with raw.open_connection() as connection:
        connection.sendall(encode_put(raw, f"/{bucket}/k", 60_000_000, headers))
        response = read_response(connection)
    assert response.outcome == outcome
    assert (response.headers["content-length"], response.headers["transfer-encoding"]) == (None, None)
    with expect_error("PreconditionFailed"):
        s3.put_object(Bucket=bucket, Key="k", Body=b"refused", IfMatch='"outdated"')
    check_object(s3, bucket, "k", b"original")


@pytest.mark.parametrize(("size", "content"), [(4, b"scan"), (60_000_000, b"scan"), (5, b"0\r\n\r\n")])
def test_refusal_has_a_length_if_the_client_does_not_wait_for_100_continue(each_cluster, size, content):
    """The AWS Common Runtime sends its body at once, and reads a response without a length as empty."""
    raw, bucket = RawClient(each_cluster), each_cluster.create_bucket()
    with raw.open_connection() as connection:
        connection.sendall(encode_put(raw, f"/{bucket}/k", size, {"x-amz-unknown": "1"}) + content)
        response = read_response(connection)
    assert response.outcome == (501, "NotImplemented")
    assert int(response.headers["content-length"]) > 0


def test_body_of_the_previous_request_does_not_count_as_that_of_a_refused_one(each_cluster):
    raw, bucket = RawClient(each_cluster), each_cluster.create_bucket()
    path = f"/{bucket}/k"
    with raw.open_connection() as connection:
        connection.sendall(raw.encode_head("PUT", path, raw.sign_v4("PUT", path, {"content-length": "4"})) + b"\n\nab")
        assert read_response(connection).status == 200
        connection.sendall(b"\r\n\r\n" + encode_put(raw, path, 4, {"x-amz-unknown": "1"}))
        response = read_response(connection)
    assert (response.outcome, response.headers["content-length"]) == ((501, "NotImplemented"), None)
