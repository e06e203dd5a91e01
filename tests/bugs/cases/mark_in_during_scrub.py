"""MON-10: `scrub start --wait` must not exit with 0 while a node that is marked in during the scrub has damage.

A draining node has damaged projections, and a rate limit keeps its successor's scrub waiting. --control marks the node
in before the scrub.
"""

import re
import time
from concurrent.futures import ThreadPoolExecutor

from harness import log_message, run_case, wait_until
from known_support import list_extents, sum_metric
from restore_support import IS_CONTROL, RestoreCluster, check_precondition
from wrong_bytes_support import corrupt_blocks

SETTINGS = {"node.repair.max_bytes_per_second": 20_000, "gateway.client.audit.segment_count": 0}


def find_bug():
    with RestoreCluster("mark-in", "--nodes-per-operator", 2, settings=SETTINGS) as cluster:
        cluster.put_objects([f"study{index}" for index in range(40)], 40_000)
        check_precondition(cluster.wait_for_redundancy(30), "no full redundancy after 30 s")
        for path in list_extents(cluster, "op0-node0"):
            corrupt_blocks(path)
        cluster.run_admin_command("node", "drain", "op0.0")
        if IS_CONTROL:
            cluster.run_admin_command("node", "mark-in", "op0.0")
        arguments = ["scrub", "start", "--wait", "--config", cluster.description["admin_config"]]
        with ThreadPoolExecutor() as pool:
            scrub = pool.submit(cluster.run_unchecked, *arguments)
            if not IS_CONTROL:
                has_ended = wait_until(lambda: sum_metric(cluster, "op0-node0", "scrub_passes") > 0, 20, 0.05)
                check_precondition(has_ended is not None and not scrub.done(), "the scrub is not waiting")
                cluster.run_admin_command("node", "mark-in", "op0.0")
        log_message(scrub.result())
        time.sleep(3)
        output = cluster.run_unchecked(*arguments)[1]
        log_message(output)
        return scrub.result()[0] == 0 and int(re.search(r"(\d+) damaged", output)[1]) > 0


run_case(find_bug)
