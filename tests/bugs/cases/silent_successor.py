"""An operator that gets its slot back must not wait for its silent successor before it frees space.

In the control the successor is killed, and so refuses connections.
"""

import re
import signal
import time
from pathlib import Path

from harness import MIB, log_message, run_case, wait_until
from known_support import IS_CONTROL, create_cluster, put_objects, require_condition, require_ready, require_redundancy

NODES = [f"op0-node{index}" for index in range(3)]


def find_bug():
    with create_cluster("silent-successor", settings={"node.capacity_bytes": 20 * MIB}) as cluster:

        def is_released():
            return not any(node["unreleased_group_count"] for node in cluster.get_status()["nodes"])

        def has_deleted_group():
            return any("deleted a released group" in cluster.read_log(name, 1000) for name in NODES)

        for name in cluster.list_names("node")[1:]:
            path = Path(cluster.processes[name]["config_file"])
            path.write_text(re.sub("capacity_bytes = .*", f"capacity_bytes = {200 * MIB}", path.read_text()))
            cluster.restart_process(name)
            require_ready(cluster, [name])
        for _ in NODES[1:]:
            cluster.run_command("dev", "add-node", "--dir", cluster.directory, "--operator", "op0")
        cluster.run_command("dev", "add-operator", "--dir", cluster.directory, "--name", "omega", "--nodes", 3)
        cluster.read_description()
        put_objects(cluster, [f"study{index}" for index in range(680)], MIB // 4, 4)
        require_redundancy(cluster)
        for name in NODES:
            cluster.kill_process(name)
            Path(cluster.processes[name]["log_file"]).write_text("")
        cluster.run_admin_command("operator", "replace", "op0", "--with", "omega")
        require_condition(wait_until(is_released, 40) is not None, "op0 has unreleased groups")
        # A node regains the groups that it stores, so one of them is exchanged for an empty node.
        cluster.run_admin_command("node", "drain", "op0.2")
        cluster.run_command("dev", "add-node", "--dir", cluster.directory, "--operator", "op0")
        for index in range(3):
            cluster.send_signal(f"omega-node{index}", signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
        for name in NODES:
            cluster.start_process(name)
        time.sleep(8)
        cluster.run_admin_command("operator", "replace", "omega", "--with", "op0")
        first_deletion_s = wait_until(has_deleted_group, 120)
        full_count = sum(node["disk_health"] == "Full" for node in cluster.get_status()["nodes"])
        log_message(f"{first_deletion_s=} {full_count=}")
        return first_deletion_s is None


run_case(find_bug)
