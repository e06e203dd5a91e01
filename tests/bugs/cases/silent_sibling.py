"""One silent node must not delay the deletion of groups that were released to a responsive node.

In the control the node is killed, and so refuses connections.
"""

import signal

from harness import MIB, log_message, run_case, wait_until
from known_support import IS_CONTROL, create_cluster, put_objects, require_condition, require_redundancy


def find_bug():
    with create_cluster("silent-sibling") as cluster:

        def list_nodes():
            return [node for node in cluster.get_status()["nodes"] if node["id"]["operator"] == 0]

        def is_released():
            return not any(node["unreleased_group_count"] for node in list_nodes())

        def count_deleted_groups():
            return cluster.read_log("op0-node0", 10000).count("deleted a released group")

        for _ in range(2):
            cluster.run_command("dev", "add-node", "--dir", cluster.directory, "--operator", "op0")
        cluster.read_description()
        put_objects(cluster, [f"study{index}" for index in range(680)], MIB // 4, 4)
        require_redundancy(cluster)
        initial_group_count = list_nodes()[2]["group_count"]
        cluster.kill_process("op0-node0")
        cluster.run_admin_command("node", "drain", "op0.0")
        require_condition(wait_until(is_released, 40) is not None, "op0.0 has unreleased groups")
        expected_count = list_nodes()[2]["group_count"] - initial_group_count
        cluster.send_signal("op0-node1", signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
        cluster.start_process("op0-node0")
        elapsed_s = wait_until(lambda: count_deleted_groups() >= expected_count - 2, 60)
        log_message(f"{elapsed_s=} deleted_count={count_deleted_groups()} {expected_count=}")
        return elapsed_s is None


run_case(find_bug)
