"""After a restore, the objects of a node that was drained and retired after the backup must be readable.

Three operators move to a new node, whose disk is then about 55% full. --control fills it to about 30%. Needs root.
"""

import time
from functools import partial

from harness import MIB, log_message, run_case, wait_until
from known_support import require_ready, stop_process
from restore_support import IS_CONTROL, SHORT_LEASE_SETTINGS, RestoreCluster, check_precondition

OPERATORS = ["op0", "op1", "op2"]
SETTINGS = {**SHORT_LEASE_SETTINGS, "catalog.monitor.mark_out_timeout": "5s"}


def find_bug():
    with RestoreCluster("retired-fill", settings=SETTINGS) as cluster:
        objects = cluster.put_objects([f"study{index}" for index in range(25 if IS_CONTROL else 50)], 4 * MIB)
        check_precondition(cluster.wait_for_redundancy(30), "no full redundancy after 30 s")
        backup = cluster.write_backup("backup")
        for operator in OPERATORS:
            cluster.run_command("dev", "add-node", "--dir", cluster.directory, "--operator", operator)
            cluster.read_description()
            name = f"{operator}-node1"
            stop_process(cluster, name)
            cluster.mount_tmpfs(name, "100M")
            cluster.start_process(name)
            require_ready(cluster, [name])
            check_precondition(cluster.wait_for_redundancy(30), "no full redundancy after 30 s")
            drain_node = partial(cluster.run_admin_command, "node", "drain", f"{operator}.0")
            check_precondition(wait_until(drain_node, 20), "no drain")

        def is_released():
            status = cluster.get_status()
            return status["full_redundancy"] and not any(node["unreleased_group_count"] for node in status["nodes"])

        check_precondition(wait_until(is_released, 60), "unreleased groups after 60 s")
        time.sleep(2)
        for operator in OPERATORS:
            cluster.kill_process(f"{operator}-node0")
        check_precondition(not cluster.list_failed_reads(objects), "a GET failed before the restore")
        cluster.restore_catalog(backup)
        cluster.restart_process("gateway0")  # It would read with its map from before the restore.
        readable_after_s = wait_until(lambda: not cluster.list_failed_reads(objects), 30, 2)
        log_message(cluster.run_admin_command("status", "--nodes"))
        log_message(f"{readable_after_s=} failed_read_count={len(cluster.list_failed_reads(objects))}")
        return readable_after_s is None


run_case(find_bug)
