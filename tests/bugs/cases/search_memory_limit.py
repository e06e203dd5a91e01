"""A readable object with six projections is not repaired, and is listed as unrecoverable (P4).

Two operators have wrong bytes with valid checksums in the same 15 contiguous stripes, and a third in one other stripe.
Every stripe has four intact blocks. --control uses 14 stripes, whose alternatives fit into MAX_ALTERNATIVE_BYTES.
"""

import subprocess

from harness import MIB, log_message, run_case
from known_support import IS_CONTROL, create_cluster, generate_body, put_objects, require_condition, require_redundancy
from wrong_bytes_support import corrupt_stripes, list_unrecoverable_objects


def run_scenario():
    with create_cluster("search-memory-limit") as cluster:
        require_condition(put_objects(cluster, ["study"], 16 * MIB, 1), "the PUT failed")
        require_redundancy(cluster)
        stripes = range(14 if IS_CONTROL else 15)
        corrupt_stripes(cluster, "op0-node0", stripes, 30000)
        corrupt_stripes(cluster, "op1-node0", stripes, 30640)
        corrupt_stripes(cluster, "op2-node0", [59], 30000)
        command = [cluster.binary, "scrub", "start", "--wait", "--config", cluster.description["admin_config"]]
        exit_status = subprocess.run(command, timeout=90).returncode
        is_restored = exit_status == 0 or cluster.wait_for_redundancy(15) is not None
        is_readable = cluster.create_client().send_request("GET", "/scans/study")[1] == generate_body("study", 16 * MIB)
        log_message(f"{exit_status=} {is_restored=} {is_readable=} listed={list_unrecoverable_objects(cluster)}")
        return not is_restored


run_case(run_scenario)
