"""MON-3: `status --unrecoverable` must list all objects whose repair fails on wrong bytes that no source reports.

Two operators store wrong bytes with valid checksums and still run 0.9.0. A third is emptied.
--control upgrades those two as well. Needs scripts/build-old-release 0.9.
"""

import sys
from pathlib import Path

from harness import log_message, run_case, wait_until
from known_support import PREVIOUS_BINARY, require_ready
from restore_support import IS_CONTROL, RestoreCluster, check_precondition
from wrong_bytes_support import list_unrecoverable_objects, provoke_repair_failures

OLD_NODES = [] if IS_CONTROL else ["op1-node0", "op2-node0"]
OBJECT_COUNT = 40


def find_bug():
    check_precondition(PREVIOUS_BINARY.exists(), f"{PREVIOUS_BINARY} does not exist")
    new_binary, sys.argv[1] = str(Path(sys.argv[1]).resolve()), str(PREVIOUS_BINARY)
    with RestoreCluster("unverified-sources") as cluster:
        cluster.binary = new_binary
        for name, process in cluster.processes.items():
            if name not in OLD_NODES:
                cluster.kill_process(name)
                process["command"][0] = new_binary
                cluster.start_process(name)
                require_ready(cluster, [name])
        objects = provoke_repair_failures(cluster, OBJECT_COUNT)
        wait_until(lambda: list_unrecoverable_objects(cluster)[0] == OBJECT_COUNT, 30, 1)
        listed_count, warnings = list_unrecoverable_objects(cluster)
        log_message(f"{OBJECT_COUNT=} {listed_count=} {warnings=}")
        check_precondition(len(cluster.list_failed_reads(objects)) == OBJECT_COUNT, "a GET succeeded")
        return listed_count < OBJECT_COUNT


run_case(find_bug)
