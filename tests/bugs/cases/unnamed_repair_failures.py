"""MON-3: `status --unrecoverable` must list all objects whose repair fails on wrong bytes, before any GET.

Two operators store wrong bytes with valid checksums, and a third is emptied. --control stores 10 objects.
"""

from harness import log_message, run_case, wait_until
from restore_support import IS_CONTROL, RestoreCluster, check_precondition
from wrong_bytes_support import list_unrecoverable_objects, provoke_repair_failures

# More than the 16 failed repairs and the 128 missing segments that a report of release 0.6.0 names.
OBJECT_COUNT = 10 if IS_CONTROL else 150


def find_bug():
    with RestoreCluster("unnamed-failures") as cluster:
        objects = provoke_repair_failures(cluster, OBJECT_COUNT)
        elapsed_s = wait_until(lambda: list_unrecoverable_objects(cluster)[0] == OBJECT_COUNT, 30, 1)
        listed_count, warnings = list_unrecoverable_objects(cluster)
        log_message(f"{OBJECT_COUNT=} {listed_count=} {elapsed_s=} {warnings=}")
        check_precondition(len(cluster.list_failed_reads(objects)) == OBJECT_COUNT, "a GET succeeded")
        return listed_count < OBJECT_COUNT or "may be incomplete" in warnings


run_case(find_bug)
