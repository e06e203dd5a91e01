"""Writes that are in flight during `upgrade finalize` from 0.9.0 must succeed, and keep their order.

Needs scripts/build-old-release 0.9.
"""

import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import Cluster, log_message, run_case, wait_until
from known_support import (
    PREVIOUS_BINARY,
    pause_process,
    read_response,
    require_condition,
    require_ready,
    require_success,
)


def upgrade_processes(cluster, binary):
    cluster.binary = binary
    for name, process in cluster.processes.items():
        cluster.kill_process(name)
        process["command"][0] = binary
        cluster.start_process(name)
        require_ready(cluster, [name])


def write_sequentially(client, key, is_finished):
    """Return the responses that are not those of a register."""
    failures, index = [], 0
    while not is_finished.is_set():
        index += 1
        body, method = str(index).encode(), "PUT" if index % 3 else "DELETE"
        status = client.send_request(method, f"/scans/{key}", body if method == "PUT" else None)[0]
        read_status, content, _ = client.send_request("GET", f"/scans/{key}")
        if status not in (200, 204) or (content != body if method == "PUT" else read_status != 404):
            failures.append((key, method, status, read_status, content[:100]))
    return failures


def run_scenario():
    require_condition(PREVIOUS_BINARY.exists(), f"{PREVIOUS_BINARY} does not exist")
    new_binary, sys.argv[1] = str(Path(sys.argv[1]).resolve()), str(PREVIOUS_BINARY)
    with Cluster("finalization", "--gateways", "2") as cluster, ThreadPoolExecutor(8) as pool:
        client = cluster.create_client()
        require_success(client, "PUT", "/scans/")
        require_success(client, "PUT", "/scans/slow", b"older")
        upgrade_processes(cluster, new_binary)
        require_success(cluster.create_client("gateway1"), "PUT", "/scans/warm-up", b"0")

        slow_put = client.open_request("PUT", "/scans/slow", {"Content-Length": 5})
        slow_put.sendall(b"newe")
        is_finished = threading.Event()
        writers = [pool.submit(write_sequentially, cluster.create_client(), index, is_finished) for index in range(4)]
        try:
            # This request has its ticket, and sends its commit only at level 10.
            nodes = cluster.list_names("node")[:2]
            for name in nodes:
                pause_process(cluster, name)
            held_put = pool.submit(cluster.create_client("gateway1").send_request, "PUT", "/scans/held", b"held")
            time.sleep(0.3)
            pause_process(cluster, "gateway1")
            for name in nodes:
                cluster.send_signal(name, signal.SIGCONT)
            time.sleep(0.3)
            cluster.run_admin_command("upgrade", "finalize")
            cluster.send_signal("gateway1", signal.SIGCONT)
            wait_until(held_put.done, 60)
            slow_put.sendall(b"r")
            statuses = [read_response(slow_put)[0], held_put.result()[0]]
            time.sleep(0.5)
        finally:
            is_finished.set()
        failures = [failure for writer in writers for failure in writer.result()]
        reader = cluster.create_client()
        contents = [reader.send_request("GET", f"/scans/{key}")[1] for key in ["slow", "held"]]
        log_message(f"{statuses=} {contents=} {failures=}")
        return bool(failures) or statuses != [200, 200] or contents != [b"newer", b"held"]


run_case(run_scenario)
