"""An overwrite must not get 503 for its order if the key's last write was acknowledged well before it was sent.

The catalog pauses for 0.4 s at the overwrite's arrival. In the control, both writes go through one gateway.
"""

import signal
import time

from harness import Cluster, log_message, run_case
from known_support import IS_CONTROL, pause_process, read_response, require_success


def test_overwrite_during_catalog_pause():
    with Cluster("late-position", "--gateways", 2) as cluster:
        first, second = (cluster.create_client(name) for name in ["gateway1" if IS_CONTROL else "gateway0", "gateway1"])
        require_success(first, "PUT", "/scans/")
        responses = []
        for index in range(3):
            require_success(second, "PUT", "/scans/other", b"scan")
            require_success(first, "PUT", f"/scans/{index}", b"older")
            time.sleep(0.5)
            for name in cluster.list_names("catalog"):
                pause_process(cluster, name)
            with second.open_request("PUT", f"/scans/{index}", {"Content-Length": 0}) as stream:
                time.sleep(0.4)
                for name in cluster.list_names("catalog"):
                    cluster.send_signal(name, signal.SIGCONT)
                responses.append(read_response(stream))
        log_message([status for status, _ in responses])
        return any(b"the request was delayed" in body for _, body in responses)


run_case(test_overwrite_during_catalog_pause)
