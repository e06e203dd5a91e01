"""Gateways that cannot reach the leader must write in each of six partitions, one more than handovers could end."""

import time

from harness import find_tag, log_message, run_case, wait_until
from known_support import (
    IS_CONTROL,
    enter_network_namespace,
    find_leader,
    put_objects,
    require_condition,
    require_ready,
    require_redundancy,
    set_filter_rules,
)
from partition_support import SETTINGS, GroupCluster


def check_case():
    enter_network_namespace()
    with GroupCluster("handover-limit", "--gateways", "2", settings=SETTINGS) as cluster:
        gateways = cluster.list_names("gateway")
        for name in gateways:
            cluster.restart_process(name)
        require_ready(cluster, gateways)
        require_condition(put_objects(cluster, ["first"], 100, 1), "the first PUT failed")
        require_redundancy(cluster)
        client = cluster.create_client()

        def put_object():
            status, body, _ = client.send_request("PUT", f"/scans/{time.monotonic()}", b"x")
            log_message(f"PUT: {status} {find_tag('Message', body)}")
            return status == 200

        for index in range(1 if IS_CONTROL else 6):
            leader = find_leader(cluster)
            cluster.drop_packets(leader)
            outage_s = wait_until(put_object, 35)
            log_message(f"partition {index + 1} from {leader}: outage_s={outage_s}")
            if outage_s is None:
                log_message(cluster.run_admin_command("status"))
                return True
            set_filter_rules([])
            time.sleep(1)
        return False


run_case(check_case)
