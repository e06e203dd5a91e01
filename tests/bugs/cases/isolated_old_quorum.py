"""After a catalog restore, no gateway may answer 404 for an acknowledged object, even if it was down during the
restore and reaches only three replicas of the superseded catalog. --control lets it reach the nodes too.
Needs root and nft.
"""

import re
import signal
import time
from pathlib import Path

from harness import log_message, run_case, wait_until
from known_support import (
    IS_CONTROL,
    enter_network_namespace,
    is_ready,
    pause_process,
    require_condition,
    require_ready,
    set_filter_rules,
)
from restore_support import RestoreCluster, add_catalog_hosts

PARTITIONED_GROUP_ID, OLD_REPLICAS = 61000, ["catalog2", "catalog3", "catalog4"]


def find_bug():
    enter_network_namespace()
    with RestoreCluster("isolated-old-quorum", "--gateways", 2) as cluster:
        for name in ["gateway1", *OLD_REPLICAS]:
            cluster.processes[name]["command"][:0] = ["setpriv", f"--regid={PARTITIONED_GROUP_ID}", "--keep-groups"]
            cluster.restart_process(name)
            require_ready(cluster, [name])
        cluster.put_objects(["earlier"])
        backup_path = cluster.write_backup("catalog.backup")
        cluster.kill_process("gateway1")
        for name in OLD_REPLICAS:
            pause_process(cluster, name)
        cluster.wipe_replicas(["catalog0", "catalog1"])
        add_catalog_hosts(cluster, (5, 6, 7))
        exit_status, output = cluster.run_restore("catalog0", backup_path)
        require_condition(exit_status == 0, output)
        cluster.start_replicas([f"catalog{host}" for host in (0, 1, 5, 6, 7)])
        cluster.put_objects(["study"])
        ports = re.findall(r'(?m)^\d+ = ".*:(\d+)"', Path(cluster.description["admin_config"]).read_text())
        if not IS_CONTROL:
            ports += [cluster.processes[name]["listen_address"].split(":")[1] for name in cluster.list_names("node")]
        set_filter_rules([f"meta skgid {PARTITIONED_GROUP_ID} tcp dport {{ {', '.join(ports)} }} drop"])
        for name in OLD_REPLICAS:
            cluster.send_signal(name, signal.SIGCONT)
        time.sleep(5)
        cluster.start_process("gateway1")
        wait_until(lambda: is_ready(cluster, "gateway1"), 15)
        status = cluster.create_client("gateway1", 15).send_request("GET", "/scans/study")[0]
        log_message(f"GET through gateway1: status={status}")
        return status == 404


run_case(find_bug)
