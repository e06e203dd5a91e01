"""`status` must not count intact segments as unrecoverable, also if a node lacks more than the 128 that it can name.

It restores a backup that is older than grace_period (scaled to 1 s), after 300 deletions. --control deletes 100.
"""

import time

from harness import log_message, run_case
from restore_support import IS_CONTROL, RestoreCluster, check_precondition

DESTROYED_COUNT = 100 if IS_CONTROL else 300


def find_bug():
    with RestoreCluster("unrecoverable", settings={"catalog.monitor.grace_period": '"1s"'}) as cluster:
        destroyed = cluster.put_objects([f"destroyed{index}" for index in range(DESTROYED_COUNT)], 100)
        intact = cluster.put_objects([f"intact{index}" for index in range(200)], 100)
        backup_path = cluster.write_backup("backup")
        check_precondition(cluster.create_client().delete_keys("scans", destroyed)[0] == 200, "DeleteObjects failed")
        time.sleep(6)
        cluster.restore_catalog(backup_path)
        time.sleep(15)
        check_precondition(not cluster.list_failed_reads(intact), "an intact object is unreadable")
        count = cluster.get_status()["repair"]["unrecoverable_count"]
        log_message(f"unrecoverable_count={count} destroyed_count={DESTROYED_COUNT}")
        return count > DESTROYED_COUNT


run_case(find_bug)
