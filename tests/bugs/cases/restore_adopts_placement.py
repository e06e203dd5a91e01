"""A restored catalog must find the nodes and the operator that received its data after the backup.

Three slots have moved to processes that the backup does not know, and their former holders are gone.
"""

import re

from harness import log_message, run_case, wait_until
from restore_support import RestoreCluster, check_precondition

SETTINGS = {"catalog.replication.lease_duration": '"6s"'}


def find_bug():
    with RestoreCluster("adopt-placement", settings=SETTINGS) as cluster:
        admin_options = ["--config", cluster.description["admin_config"]]

        def is_settled():
            status = cluster.get_status()
            return status["full_redundancy"] and not any(node["unreleased_group_count"] for node in status["nodes"])

        def find_lost_head():
            _, status = cluster.run_unchecked("status", "--json", *admin_options)
            return re.search(r"accept-loss (\d+) --through (\d+)", status)

        def accept_loss(*arguments):
            return cluster.run_unchecked("catalog", "accept-loss", *arguments, *admin_options)

        objects = cluster.put_objects([f"study{index}" for index in range(40)])
        backup = cluster.write_backup("backup")
        cluster.run_command("dev", "add-operator", "--dir", cluster.directory, "--name", "successor")
        for operator in ["op0", "op1"]:
            cluster.run_command("dev", "add-node", "--dir", cluster.directory, "--operator", operator)
        cluster.read_description()
        for command in [
            ("node", "drain", "op0.0"),
            ("node", "drain", "op1.0"),
            ("operator", "replace", "op2", "--with", "successor"),
        ]:
            check_precondition(wait_until(is_settled, 60), f"groups still move before {command}")
            cluster.run_admin_command(*command)
        check_precondition(wait_until(is_settled, 60), "groups still move after 60 s")
        for operator in ["op0", "op1", "op2"]:
            cluster.kill_process(f"{operator}-node0")

        cluster.wipe_replicas()
        check_precondition(cluster.run_restore("catalog0", backup)[0] == 0, "the restore failed")
        for name in cluster.list_names("catalog"):
            cluster.start_process(name)
        check_precondition(wait_until(find_lost_head, 60), "the status names no lost head")
        incarnation, index = find_lost_head().groups()
        for arguments in [[incarnation], [incarnation, "--through", int(index) + 1]]:
            exit_status, output = accept_loss(*arguments)
            if exit_status == 0 or "--through" not in output:
                log_message(f"{arguments=} {exit_status=} {output=}")
                return True

        def is_writable():
            if lost_head := find_lost_head():
                log_message(accept_loss(lost_head[1], "--through", lost_head[2]))
            return cluster.get_status()["writable"]

        writable_after_s = wait_until(is_writable, 60)
        # A gateway that restarts has no map from before the restore.
        cluster.restart_process("gateway0")
        readable_after_s = wait_until(lambda: not cluster.list_failed_reads(objects), 60)
        settled_after_s = wait_until(is_settled, 60)
        log_message(cluster.run_unchecked("status", "--nodes", *admin_options)[1])
        log_message(f"{writable_after_s=} {readable_after_s=} {settled_after_s=}")
        return None in (writable_after_s, readable_after_s, settled_after_s)


run_case(find_bug)
