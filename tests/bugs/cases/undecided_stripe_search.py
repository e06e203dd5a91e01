"""`status --unrecoverable` must mark a readable object as unverified if its repairs reach the search's limit.

One operator is emptied, and two have wrong bytes with valid checksums in alternating stripes. --control damages one.
"""

import shutil

from harness import MIB, log_message, run_case, wait_until
from known_support import IS_CONTROL, create_cluster, put_objects, require_condition, require_redundancy
from wrong_bytes_support import EMPTIED_NODE, corrupt_stripes, is_object_readable, list_unrecoverable_objects

SIZE = 16 * MIB


def run_scenario():
    with create_cluster("undecided-search") as cluster:
        require_condition(put_objects(cluster, ["study"], SIZE, 1), "the PUT failed")
        require_redundancy(cluster)
        cluster.kill_process(EMPTIED_NODE)
        shutil.rmtree(cluster.processes[EMPTIED_NODE]["data_dir"])
        for index in range(1 if IS_CONTROL else 2):
            corrupt_stripes(cluster, f"op{index + 1}-node0", range(index, 62, 2), 30000)
        cluster.start_process(EMPTIED_NODE)

        def have_repairs_ended():
            status = cluster.get_status()
            return status["full_redundancy"] if IS_CONTROL else len(status["repair_failing_nodes"]) == 3

        require_condition(wait_until(have_repairs_ended, 120, 0.5) is not None, "the repairs have not ended")
        listed_count, _ = list_unrecoverable_objects(cluster, includes_unverified=False)
        log_message(f"{listed_count=} {cluster.get_status()['unverified_segment_count']=}")
        require_condition(is_object_readable(cluster, "study", SIZE), "the GET failed")
        return listed_count > 0


run_case(run_scenario)
