"""A node that is restarting during `revoke node` of a sibling must get its share once it is up.

The operators' remaining disks are then filled to 80%. In the control, the node restarts before the revocation.
"""

import re
import time
from pathlib import Path

from harness import MIB, log_message, run_case
from known_support import IS_CONTROL, create_cluster, put_objects, require_ready, require_redundancy

OPERATORS = ["op0", "op1"]
SETTINGS = {"node.capacity_bytes": 30 * MIB, "catalog.monitor.mark_in_delay": "3s"}


def count_acknowledged_writes(cluster, prefix, object_count):
    return len(put_objects(cluster, [f"{prefix}{index}" for index in range(object_count)], MIB // 4, 4))


def find_bug():
    with create_cluster("revoke-unbalanced", settings=SETTINGS) as cluster:
        for name in cluster.list_names("node")[2:]:
            path = Path(cluster.processes[name]["config_file"])
            path.write_text(re.sub("capacity_bytes = .*", f"capacity_bytes = {200 * MIB}", path.read_text()))
            cluster.restart_process(name)
            require_ready(cluster, [name])
        for operator in OPERATORS * 2:
            cluster.run_command("dev", "add-node", "--dir", cluster.directory, "--operator", operator)
        cluster.read_description()
        count_acknowledged_writes(cluster, "before", 280)
        require_redundancy(cluster)
        for operator in OPERATORS:
            cluster.kill_process(f"{operator}-node0")
            cluster.kill_process(f"{operator}-node1")
            if IS_CONTROL:
                cluster.start_process(f"{operator}-node1")
                require_ready(cluster, [f"{operator}-node1"])
            time.sleep(2)
            cluster.run_admin_command("revoke", "node", f"{operator}.0")
            if not IS_CONTROL:
                cluster.start_process(f"{operator}-node1")
            require_redundancy(cluster)
        time.sleep(15)
        count_acknowledged_writes(cluster, "growth", 430)
        time.sleep(3)
        acknowledged_count = count_acknowledged_writes(cluster, "after", 20)
        log_message(cluster.run_admin_command("status", "--nodes"))
        status = cluster.get_status()
        full_count = sum(node["disk_health"] == "Full" for node in status["nodes"])
        log_message(f"{acknowledged_count=} of 20, {full_count=} full_redundancy={status['full_redundancy']}")
        return full_count > 0


run_case(find_bug)
