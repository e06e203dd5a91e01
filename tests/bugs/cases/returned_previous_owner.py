"""MON-3: once the sources of a failed repair have returned, `status --unrecoverable` must not list readable objects.

The only nodes of two operators stop, a third loses its disk, and empty nodes take the groups of the first two, so
repairs fail. The two return as previous owners, and `max_bytes_per_second` delays the next attempts. --control sets no
rate limit.
"""

import signal
import time

from harness import log_message, run_case, wait_until
from known_support import pause_process, require_ready, sum_metric
from repair_support import replace_disk
from restore_support import IS_CONTROL, RestoreCluster, check_precondition

OPERATORS, EMPTIED_NODE = ["op0", "op1"], "op2-node0"
OBJECT_COUNT, OBJECT_SIZE = 100, 100_000
# Longer than the maximum backoff of a failed repair, 10 s.
SETTLING_TIMEOUT_S = 15
SETTINGS = {
    "catalog.monitor.mark_out_timeout": "5s",
    "catalog.monitor.mark_in_delay": "10min",
    "node.repair.max_bytes_per_second": 0 if IS_CONTROL else 1000,
}


def count_listed_objects(cluster):
    return cluster.run_admin_command("status", "--unrecoverable").count("s3://")


def find_bug():
    with RestoreCluster("returned-source", settings=SETTINGS) as cluster:
        objects = cluster.put_objects([f"study{index}" for index in range(OBJECT_COUNT)], OBJECT_SIZE)
        check_precondition(cluster.wait_for_redundancy(20), "no full redundancy after 20 s")
        for operator in OPERATORS:
            cluster.kill_process(f"{operator}-node0")
        replace_disk(cluster, EMPTIED_NODE)
        for operator in OPERATORS:
            cluster.run_command("dev", "add-node", "--dir", cluster.directory, "--operator", operator)
        cluster.read_description()

        def have_repairs_failed():
            has_moved = sum(node["state"] == "Out" for node in cluster.get_status()["nodes"]) == len(OPERATORS)
            return has_moved and sum_metric(cluster, EMPTIED_NODE, "unrecoverable_segments") == OBJECT_COUNT

        check_precondition(wait_until(have_repairs_failed, 20), "not every repair has failed after 20 s")
        time.sleep(3)  # Attempts reach the empty owners.
        # While only one source has returned, repairs are urgent and exempt from the rate limit.
        pause_process(cluster, EMPTIED_NODE)
        for operator in OPERATORS:
            cluster.start_process(f"{operator}-node0")
        require_ready(cluster, [f"{operator}-node0" for operator in OPERATORS], 15)
        time.sleep(1)
        cluster.send_signal(EMPTIED_NODE, signal.SIGCONT)
        check_precondition(wait_until(lambda: not cluster.list_failed_reads(objects), 15), "a GET fails after 15 s")
        empty_after_s = wait_until(lambda: count_listed_objects(cluster) == 0, SETTLING_TIMEOUT_S, 1)
        listed_count = count_listed_objects(cluster)
        log_message(f"readable_count={len(objects)} {listed_count=} {empty_after_s=}")
        return listed_count > 0


run_case(find_bug)
