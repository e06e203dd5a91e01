"""Requests that wait for the catalog must succeed, although their gateway is paused beyond the catalog's timeout."""

import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import find_tag, log_message, run_case
from known_support import create_cluster, pause_process, require_success

REQUEST_COUNT, PAUSE_S = 16, 11


def find_bug():
    with create_cluster("paused-gateway") as cluster, ThreadPoolExecutor(REQUEST_COUNT) as pool:
        client, replicas = cluster.create_client(), cluster.list_names("catalog")
        require_success(client, "PUT", "/scans/")
        require_success(client, "PUT", "/scans/study", b"scan")

        def read_object(delay_s):
            time.sleep(delay_s)
            status, body, _ = cluster.create_client().send_request("GET", "/scans/study")
            return status, find_tag("Message", body)

        for name in replicas:
            pause_process(cluster, name)
        # The later requests wait for a refresh of the access keys, the earlier ones for their lookups.
        results = pool.map(read_object, [index * 0.1 for index in range(REQUEST_COUNT)])
        time.sleep(2)
        pause_process(cluster, "gateway0")
        time.sleep(PAUSE_S)
        for name in ["gateway0", *replicas]:
            cluster.send_signal(name, signal.SIGCONT)
        counts = Counter(results)
        log_message(counts)
        return set(counts) != {(200, None)}


run_case(find_bug)
