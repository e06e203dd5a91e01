"""An upload must be stored again under a new lease, also if its gateway was silent for six times lease_timeout."""

import http.client
import os
import signal
import sys
import time

from harness import Cluster, find_tag, log_message

with Cluster("expired-lease", settings={"catalog.monitor.lease_timeout": '"15s"'}) as cluster:
    client, body = cluster.create_client(), os.urandom(40_000_000)
    client.send_request("PUT", "/scans/")
    stream = client.open_request("PUT", "/scans/study", {"Content-Length": len(body)})
    stream.sendall(body[:35_000_000])
    time.sleep(1)
    cluster.send_signal("gateway0", signal.SIGSTOP)
    time.sleep(90)
    cluster.send_signal("gateway0", signal.SIGCONT)
    stream.sendall(body[35_000_000:])
    response = http.client.HTTPResponse(stream)
    response.begin()
    log_message(find_tag("Message", response.read()))
    is_stored = cluster.create_client().send_request("GET", "/scans/study")[1] == body
    print(f"status={response.status} is_stored={is_stored}, expected 200")
    sys.exit(0 if response.status == 200 and is_stored else 1)
