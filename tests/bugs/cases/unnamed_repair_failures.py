"""MON-3: `status --unrecoverable` must list all 40 objects whose repair and GET fail on wrong bytes.

Two operators store wrong bytes with valid checksums, and a third is emptied. --control stores 10 objects.
"""

from harness import log_message, run_case
from restore_support import IS_CONTROL, RestoreCluster
from wrong_bytes_support import list_unrecoverable_objects, provoke_repair_failures

OBJECT_COUNT = 10 if IS_CONTROL else 40


def find_bug():
    with RestoreCluster("unnamed-failures") as cluster:
        provoke_repair_failures(cluster, OBJECT_COUNT)
        listed_count, warnings = list_unrecoverable_objects(cluster)
        log_message(f"{OBJECT_COUNT=} {listed_count=} {warnings=}")
        return listed_count < OBJECT_COUNT


run_case(find_bug)
