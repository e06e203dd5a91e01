"""MON-2, MON-3: once a node has repaired its wrong bytes, `status --unrecoverable` must not list the readable objects.

GETs fail while two operators are down and a third has wrong bytes with valid checksums. The two return, the third
repairs its projections, and the two stop again. --control finds the damage with a scrub instead of GETs.
"""

from harness import log_message, run_case, wait_until
from known_support import list_extents, require_ready, require_redundancy
from restore_support import IS_CONTROL, RestoreCluster, check_precondition
from wrong_bytes_support import corrupt_blocks, list_unrecoverable_objects

OBJECT_COUNT, STOPPED_NODES = 250, ["op0-node0", "op3-node0"]
# Six times the 5 s after which docs/internals/gateway.md#audit reads a wrong projection again.
TIMEOUT_S = 30


def find_bug():
    with RestoreCluster("stale-findings", settings={"gateway.client.audit.segment_count": 0}) as cluster:
        objects = cluster.put_objects([f"study{index}" for index in range(OBJECT_COUNT)])
        require_redundancy(cluster)
        for name in STOPPED_NODES:
            cluster.kill_process(name)
        for path in list_extents(cluster, "op1-node0"):
            corrupt_blocks(path)
        if not IS_CONTROL:
            check_precondition(len(cluster.list_failed_reads(objects)) == OBJECT_COUNT, "a GET succeeded")
            wait_until(lambda: list_unrecoverable_objects(cluster)[0] == OBJECT_COUNT, 5)
        for name in STOPPED_NODES:
            cluster.start_process(name)
        require_ready(cluster, STOPPED_NODES)
        for _ in range(2):
            log_message(cluster.run_admin_command("scrub", "start", "--wait").strip())
        log_message("redundant_after_s =", cluster.wait_for_redundancy(10))
        for name in STOPPED_NODES:
            cluster.kill_process(name)
        check_precondition(not cluster.list_failed_reads(objects), "a GET failed after the repair")
        wait_until(lambda: not cluster.get_status()["writable"], 5)
        wait_until(lambda: list_unrecoverable_objects(cluster)[0] == 0, TIMEOUT_S, 1)
        listed_count, warnings = list_unrecoverable_objects(cluster)
        log_message(f"{listed_count=} {warnings=} readable={cluster.get_status()['readable']}")
        return listed_count > 0


run_case(find_bug)
