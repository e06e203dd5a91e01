"""One node of each operator cannot reach the leader: status must not call readable objects unrecoverable.

--control blocks a follower.
"""

import time

from harness import log_message, run_case
from known_support import (
    IS_CONTROL,
    enter_network_namespace,
    find_leader,
    put_objects,
    require_condition,
    require_ready,
    require_redundancy,
)
from partition_support import SETTINGS, GroupCluster


def check_case():
    enter_network_namespace()
    with GroupCluster("nodes-without-leader", "--nodes-per-operator", "2", settings=SETTINGS) as cluster:
        nodes = [name for name in cluster.list_names("node") if name.endswith("node0")]
        for name in nodes:
            cluster.restart_process(name)
        require_ready(cluster, nodes)
        require_condition(len(put_objects(cluster, map(str, range(20)), 10_000)) == 20, "a PUT failed")
        require_redundancy(cluster)
        leader = find_leader(cluster)
        follower = next(name for name in cluster.list_names("catalog") if name != leader)
        cluster.drop_packets(follower if IS_CONTROL else leader)
        time.sleep(30)
        client = cluster.create_client()
        read_count = sum(client.send_request("GET", f"/scans/{key}")[0] == 200 for key in range(20))
        status = cluster.get_status()
        log_message(f"read_count={read_count} readable={status['readable']} writable={status['writable']}")
        log_message(cluster.run_admin_command("status")[:900])
        log_message(cluster.run_admin_command("status", "--unrecoverable")[-300:])
        return read_count == 20 and not status["readable"]


run_case(check_case)
