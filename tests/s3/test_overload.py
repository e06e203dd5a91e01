"""What a refused write costs its client and its gateway (I17)."""

import contextlib

from cluster import start_cluster
from raw_client import RawClient, read_response

MAX_CONNECTION_COUNT = 20
# One access key's share of the connections.
ADMITTED_COUNT = 16


def test_refusal_of_a_small_put_keeps_its_connection():
    setting = f"gateway.limits.max_connection_count={MAX_CONNECTION_COUNT}"
    with start_cluster("--set", setting) as cluster, contextlib.ExitStack() as stack:
        path, raw = f"/{cluster.create_bucket()}/key", RawClient(cluster)
        headers = raw.sign_v4("PUT", path, {"content-length": "1024"})
        for _ in range(ADMITTED_COUNT):
            connection = stack.enter_context(raw.open_connection())
            connection.sendall(raw.encode_head("PUT", path, headers | {"expect": "100-continue"}))
            assert connection.recv(1024).startswith(b"HTTP/1.1 100")
        connection = stack.enter_context(raw.open_connection())
        for _ in range(2):
            connection.sendall(raw.encode_head("PUT", path, headers) + bytes(1024))
            response = read_response(connection)
            assert (response.outcome, response.headers["connection"]) == ((503, "SlowDown"), None)
