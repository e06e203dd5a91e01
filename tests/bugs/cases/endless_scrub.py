"""MON-10: `scrub start --wait` must exit with 1 if a node has more irreparable projections than it parks (4,096).

The projections of three operators are damaged. --control stores 3,000 objects.
"""

import re
import subprocess

from harness import log_message, run_case, wait_while_progressing
from known_support import list_extents, put_objects, require_condition, require_redundancy, sum_metric
from restore_support import IS_CONTROL, RestoreCluster

OBJECT_COUNT = 3000 if IS_CONTROL else 8000
OBJECT_SIZE = 8000
DAMAGED_NODES = [f"op{index}-node0" for index in range(3)]
PENDING_METRIC = "coravel_repair_pending_segments"
# Three times the 10 s without a restored byte after which a node stops waiting. The scrub runs at background
# priority, so its total duration depends on the machine's load.
STALL_TIMEOUT_S = 30
# The attempts after which a node parks a segment. It may count all as unrecoverable before their last attempts.
MAX_ATTEMPT_COUNT = 16


def read_progress(cluster):
    """Return each node's verified bytes, damaged projections, failed repairs and attempts, up to those of one pass."""
    counters = []
    for metrics in map(cluster.get_metrics, cluster.list_names("node")):
        attempts = [count for name, count in metrics.items() if name.startswith("coravel_repair_attempts_total")]
        counters += [
            min(sum(attempts), MAX_ATTEMPT_COUNT * OBJECT_COUNT),
            min(metrics["coravel_node_scrubbed_bytes_total"], OBJECT_COUNT * OBJECT_SIZE),
            min(metrics[PENDING_METRIC], OBJECT_COUNT),
            min(metrics["coravel_repair_unrecoverable_segments"], OBJECT_COUNT),
        ]
    return counters


def find_bug():
    with RestoreCluster("endless-scrub") as cluster:
        keys = put_objects(cluster, [f"study{index}" for index in range(OBJECT_COUNT)], OBJECT_SIZE)
        require_condition(len(keys) > 0.9 * OBJECT_COUNT, f"only {len(keys)} of {OBJECT_COUNT} PUTs succeeded")
        require_redundancy(cluster)
        for path in [path for name in DAMAGED_NODES for path in list_extents(cluster, name)]:
            with open(path, "r+b") as file:
                for match in re.finditer(b"CORAVELP", path.read_bytes()):
                    file.seek(match.start() + 1024)
                    file.write(bytes(2560))
        command = [cluster.binary, "scrub", "start", "--wait", "--config", cluster.description["admin_config"]]
        log_message("starting the scrub")
        scrub = subprocess.Popen(command)
        cluster.children.append(scrub)
        has_exited = wait_while_progressing(
            lambda: scrub.poll() is not None, lambda: read_progress(cluster), STALL_TIMEOUT_S, 1
        )
        pending_counts = [sum_metric(cluster, name, PENDING_METRIC) for name in DAMAGED_NODES]
        log_message(f"{has_exited=} {scrub.poll()=} {pending_counts=}", cluster.get_status()["repair"])
        return scrub.poll() != 1 or min(pending_counts) < len(keys)


run_case(find_bug)
