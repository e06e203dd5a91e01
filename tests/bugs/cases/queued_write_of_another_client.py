"""A PUT that was abandoned in a proxy's queue must not undo a later PUT of another client.

The proxy forwards a request after its client has disconnected, as HAProxy does without a short `timeout queue`.
In the control, the later PUT is from the same client.
"""

import socket
import time

from harness import Cluster, S3Client, log_message, run_case
from known_support import IS_CONTROL, read_response, require_success


def test_queued_write():
    with Cluster("proxy-queue") as cluster, socket.create_server(("127.0.0.1", 0)) as proxy:
        client = cluster.create_client()
        require_success(client, "PUT", "/scans/")
        queued_client = S3Client(f"127.0.0.1:{proxy.getsockname()[1]}", client.credentials)
        with queued_client.open_request("PUT", "/scans/report", {"Content-Length": 5}) as stream:
            stream.sendall(b"older")
            time.sleep(3)
        with proxy.accept()[0] as connection:
            request = connection.makefile("rb").read()
        require_success(client, "PUT", "/scans/report", b"newer", headers={} if IS_CONTROL else {"User-Agent": "other"})
        time.sleep(1)
        host, port = client.address.split(":")
        with socket.create_connection((host, int(port)), timeout=30) as upstream:
            upstream.sendall(request)
            status = read_response(upstream)[0]
        body = require_success(client, "GET", "/scans/report")[1]
        log_message(f"status of the abandoned PUT={status} body={body}")
        return body != b"newer"


run_case(test_queued_write)
