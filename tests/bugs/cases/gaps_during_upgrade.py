"""The status must show a wiped node's gaps while the leader, the nodes and the command run different releases.

Two operators are down, and a third is emptied. Needs scripts/build-old-release 0.9.
"""

import shutil
import sys
from pathlib import Path

from harness import log_message, run_case, wait_until
from known_support import PREVIOUS_BINARY, require_ready, sum_metric
from restore_support import RestoreCluster, check_precondition
from wrong_bytes_support import EMPTIED_NODE, list_unrecoverable_objects

OBJECT_COUNT = 150


def restart_processes(cluster, names, binary):
    for name in names:
        cluster.kill_process(name)
        cluster.processes[name]["command"][0] = binary
        cluster.start_process(name)
        require_ready(cluster, [name])


def find_bug():
    check_precondition(PREVIOUS_BINARY.exists(), f"{PREVIOUS_BINARY} does not exist")
    old_binary, new_binary = str(PREVIOUS_BINARY), str(Path(sys.argv[1]).resolve())
    sys.argv[1] = old_binary
    with RestoreCluster("gaps-during-upgrade") as cluster:
        cluster.put_objects([f"study{index}" for index in range(OBJECT_COUNT)])
        check_precondition(cluster.wait_for_redundancy(30), "no full redundancy after 30 s")
        for name in [EMPTIED_NODE, "op1-node0", "op2-node0"]:
            cluster.kill_process(name)
        # The node keeps its disk's identity, so that four operators renew the catalog's lease.
        data_directory = Path(cluster.processes[EMPTIED_NODE]["data_dir"])
        for group_directory in (data_directory / "projections").iterdir():
            shutil.rmtree(group_directory)
        (data_directory / "checkpoint").unlink(missing_ok=True)
        cluster.processes[EMPTIED_NODE]["command"][0] = new_binary
        cluster.start_process(EMPTIED_NODE)

        def have_repairs_failed():
            return sum_metric(cluster, EMPTIED_NODE, "coravel_repair_unrecoverable_segments") == OBJECT_COUNT

        def shows_gaps(description):
            require_ready(cluster, [EMPTIED_NODE])
            check_precondition(wait_until(have_repairs_failed, 30), "not every repair has failed after 30 s")
            results = []
            for cluster.binary in [old_binary, new_binary]:
                results.append((cluster.get_status()["readable"], list_unrecoverable_objects(cluster)[0]))
            log_message(f"{description}: {results=}")
            return results == [(False, OBJECT_COUNT)] * 2

        results = [shows_gaps("old leader, new node")]
        restart_processes(cluster, cluster.list_names("catalog"), new_binary)
        results.append(shows_gaps("new leader, new node"))
        restart_processes(cluster, [EMPTIED_NODE], old_binary)
        results.append(shows_gaps("new leader, old node"))
        return not all(results)


run_case(find_bug)
