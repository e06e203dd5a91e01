"""After a catalog restore, no node may delete a projection of an object that the restored catalog has, even if it
reaches only three replicas of the superseded one. --control lets it reach the restored catalog. Needs root and nft.
"""

import re
import signal
from pathlib import Path

from harness import log_message, run_case, wait_until
from known_support import (
    IS_CONTROL,
    enter_network_namespace,
    pause_process,
    require_condition,
    require_ready,
    require_success,
    set_filter_rules,
    sum_metric,
)
from restore_support import RestoreCluster, add_catalog_hosts

PARTITIONED_GROUP_ID, OLD_REPLICAS = 61000, ["catalog2", "catalog3", "catalog4"]


def find_bug():
    enter_network_namespace()
    with RestoreCluster("isolated-old-quorum", settings={"catalog.monitor.grace_period": '"30s"'}) as cluster:
        nodes = cluster.list_names("node")
        for name in [*nodes, *OLD_REPLICAS]:
            cluster.processes[name]["command"][:0] = ["setpriv", f"--regid={PARTITIONED_GROUP_ID}", "--keep-groups"]
            cluster.restart_process(name)
            require_ready(cluster, [name])
        cluster.put_objects(["study"])
        backup_path = cluster.write_backup("catalog.backup")
        require_success(cluster.create_client(), "DELETE", "/scans/study")
        for name in OLD_REPLICAS:
            pause_process(cluster, name)
        cluster.wipe_replicas(["catalog0", "catalog1"])
        add_catalog_hosts(cluster, (5, 6, 7))
        ports = re.findall(r'(?m)^\d+ = ".*:(\d+)"', Path(cluster.description["admin_config"]).read_text())
        rules = [f"meta skgid {PARTITIONED_GROUP_ID} tcp dport {{ {', '.join(ports)} }} drop"]
        if not IS_CONTROL:
            set_filter_rules(rules)
        exit_status, output = cluster.run_restore("catalog0", backup_path)
        require_condition(exit_status == 0, output)
        for host in (0, 1, 5, 6, 7):
            cluster.start_process(f"catalog{host}")
        require_ready(cluster, ["catalog0", "catalog1"])
        for name in OLD_REPLICAS:
            cluster.send_signal(name, signal.SIGCONT)

        def has_deletion():
            return any(sum_metric(cluster, name, "deleted_projections") for name in nodes)

        deleted_after_s = wait_until(has_deletion, 45, 1)
        log_message(f"deleted_after_s={deleted_after_s}")
        return deleted_after_s is not None


run_case(find_bug)
