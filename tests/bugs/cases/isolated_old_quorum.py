"""A restored catalog must not serve while the nodes reach only three replicas of the one that it replaces. Once it has
served, those replicas must make no node delete a projection of an object that it has. Needs root and nft.
"""

import re
import signal
from pathlib import Path

from harness import log_message, run_case, wait_until
from known_support import (
    enter_network_namespace,
    pause_process,
    require_condition,
    require_ready,
    require_success,
    set_filter_rules,
    sum_metric,
)
from restore_support import SHORT_LEASE_SETTINGS, RestoreCluster, add_catalog_hosts

PARTITIONED_GROUP_ID, OLD_REPLICAS = 61000, ["catalog2", "catalog3", "catalog4"]


def find_bug():
    enter_network_namespace()
    settings = SHORT_LEASE_SETTINGS | {"catalog.monitor.grace_period": '"30s"'}
    with RestoreCluster("isolated-old-quorum", settings=settings) as cluster:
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
        set_filter_rules(rules)
        exit_status, output = cluster.run_restore("catalog0", backup_path)
        require_condition(exit_status == 0, output)
        for host in (0, 1, 5, 6, 7):
            cluster.start_process(f"catalog{host}")
        require_condition(wait_until(cluster.get_status, 60) is not None, "the restored catalog has no status")

        def is_serving():
            cluster.accept_lost_head()
            status = cluster.get_status()
            return not any("refuses requests" in it["description"] for it in status["problems"])

        if wait_until(is_serving, 15) is not None:
            log_message("the restored catalog serves without an answer of any node")
            return True
        set_filter_rules([])
        require_condition(wait_until(is_serving, 60) is not None, "the restored catalog does not serve")
        set_filter_rules(rules)
        for name in OLD_REPLICAS:
            cluster.send_signal(name, signal.SIGCONT)

        def has_deletion():
            return any(sum_metric(cluster, name, "deleted_projections") for name in nodes)

        deleted_after_s = wait_until(has_deletion, 45, 1)
        log_message(f"deleted_after_s={deleted_after_s}")
        return deleted_after_s is not None


run_case(find_bug)
