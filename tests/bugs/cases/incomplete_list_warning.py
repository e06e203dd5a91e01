"""`status --unrecoverable` must warn if more repairs fail on wrong bytes than the 16 that a report names.

Two operators store wrong bytes with valid checksums, and a third is emptied. --control stores 10 objects.
"""

from harness import log_message, run_case
from restore_support import IS_CONTROL, RestoreCluster, check_precondition
from wrong_bytes_support import list_unrecoverable_objects, provoke_repair_failures

OBJECT_COUNT = 10 if IS_CONTROL else 40


def find_bug():
    with RestoreCluster("incomplete-list") as cluster:
        objects = provoke_repair_failures(cluster, OBJECT_COUNT)
        check_precondition(len(cluster.list_failed_reads(objects)) == OBJECT_COUNT, "a GET succeeded")
        listed_count, warnings = list_unrecoverable_objects(cluster)
        log_message(f"{OBJECT_COUNT=} {listed_count=} {warnings=}")
        if IS_CONTROL:
            return listed_count < OBJECT_COUNT
        return "this list may be incomplete, because nodes have more failed repairs" not in warnings


run_case(find_bug)
