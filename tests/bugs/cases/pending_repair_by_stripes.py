"""`status --unrecoverable` must mark readable objects as unverified while their repair by stripes is pending.

Three operators have checksum errors in different stripes. --control damages two operators.
"""

import subprocess
import time

from harness import MIB, log_message, run_case
from known_support import IS_CONTROL, create_cluster, generate_body, put_objects, require_condition, require_redundancy
from wrong_bytes_support import CHECKSUM_ERROR, corrupt_stripes, list_unrecoverable_objects


def run_scenario():
    with create_cluster("pending-stripes") as cluster:
        keys = put_objects(cluster, [f"study{index}" for index in range(24)], 16 * MIB, 2)
        require_condition(len(keys) == 24, "a PUT failed")
        require_redundancy(cluster)
        for index in range(2 if IS_CONTROL else 3):
            corrupt_stripes(cluster, f"op{index}-node0", range(index, 45, 3), 30000, CHECKSUM_ERROR)
        command = [cluster.binary, "scrub", "start", "--wait", "--config", cluster.description["admin_config"]]
        scrub = subprocess.Popen(command)
        cluster.children.append(scrub)
        listed_counts, deadline = [0], time.monotonic() + 60
        while scrub.poll() is None and time.monotonic() < deadline:
            listed_counts.append(list_unrecoverable_objects(cluster, includes_unverified=False)[0])
            listed_counts.append(cluster.get_status()["repair"]["unrecoverable_count"])
            time.sleep(0.2)
        client = cluster.create_client()
        are_readable = all(
            client.send_request("GET", f"/scans/{key}")[1] == generate_body(key, 16 * MIB) for key in keys
        )
        log_message(f"{scrub.poll()=} {max(listed_counts)=} {are_readable=}")
        require_condition(are_readable, "a GET failed")
        return max(listed_counts) > 0


run_case(run_scenario)
