"""Shared helpers of the repair reproduction scripts."""

import http.client
import os
import random
import shutil
import sys
import threading
import traceback
from concurrent.futures import ThreadPoolExecutor

from harness import wait_until

BASE_SETTINGS = {"runtime.foreground_thread_count": 2, "runtime.background_thread_count": 2}


class SetupError(Exception):
    pass


def require_precondition(condition, message):
    if not condition:
        raise SetupError(message)


def run_case(case):
    """Exit with 1 if case(is_control) returns True, 0 if False, and 2 if it raises."""
    try:
        has_bug = case("--control" in sys.argv[2:])
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("BUG" if has_bug else "OK")
    sys.exit(1 if has_bug else 0)


def generate_body(key, size):
    return random.Random(key).randbytes(size)


def map_keys(cluster, keys, operation, thread_count=8):
    state = threading.local()

    def run_operation(key):
        if not hasattr(state, "client"):
            state.client = cluster.create_client()
        return operation(state.client, key)

    with ThreadPoolExecutor(thread_count) as pool:
        return list(pool.map(run_operation, keys))


def put_objects(cluster, keys, size, thread_count=8):
    def put_object(client, key):
        return any(client.send_request("PUT", f"/scans/{key}", generate_body(key, size))[0] == 200 for _ in range(5))

    cluster.create_client().send_request("PUT", "/scans/")
    require_precondition(all(map_keys(cluster, keys, put_object, thread_count)), "a PUT of the preload failed")


def require_redundancy(cluster, timeout_s=60):
    require_precondition(cluster.wait_for_redundancy(timeout_s) is not None, f"no full_redundancy in {timeout_s} s")


def is_ready(cluster, name):
    connection = http.client.HTTPConnection(cluster.processes[name]["metrics_address"], timeout=5)
    connection.request("GET", "/health/ready")
    return connection.getresponse().status == 200


def start_node(cluster, name):
    cluster.start_process(name)
    require_precondition(wait_until(lambda: is_ready(cluster, name), 40) is not None, f"{name} is not ready")


def replace_disk(cluster, name):
    """Restart the node with an empty data_dir, as in docs/operations/disk.md."""
    cluster.kill_process(name)
    shutil.rmtree(cluster.processes[name]["data_dir"], ignore_errors=True)
    os.mkdir(cluster.processes[name]["data_dir"], 0o700)
    start_node(cluster, name)
