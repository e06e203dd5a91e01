"""After a confirmed restore on three hosts, a gateway that starts must become ready.

--control starts four hosts.
"""

import http.client
import time

from harness import log_message, run_case, wait_until
from restore_support import IS_CONTROL, SHORT_LEASE_SETTINGS, RestoreCluster, check_precondition


def fetch_readiness(cluster, name):
    connection = http.client.HTTPConnection(cluster.processes[name]["metrics_address"], timeout=5)
    connection.request("GET", "/health/ready")
    response = connection.getresponse()
    return response.status, response.read()


def check_readiness():
    with RestoreCluster("three-hosts", settings=SHORT_LEASE_SETTINGS) as cluster:
        objects = cluster.put_objects(["key"])
        check_precondition(cluster.wait_for_redundancy(20), "no initial redundancy")
        backup = cluster.write_backup("backup")
        cluster.kill_process("gateway0")
        cluster.wipe_replicas()
        check_precondition(cluster.run_restore("catalog0", backup)[0] == 0, "the restore failed")
        for host in range(4 if IS_CONTROL else 3):
            cluster.start_process(f"catalog{host}")
        time.sleep(3)
        if not IS_CONTROL:  # Release 0.5.0 needs no confirmation, and refuses it.
            cluster.run_unchecked("catalog", "confirm-disk", 0, "--config", cluster.description["admin_config"])
        cluster.start_process("gateway0")

        def is_readable():
            cluster.accept_lost_head()
            return not cluster.list_failed_reads(objects)

        check_precondition(wait_until(is_readable, 60), "a direct GET fails")
        elapsed_s = wait_until(lambda: fetch_readiness(cluster, "gateway0")[0] == 200, 20)
        log_message("readiness:", fetch_readiness(cluster, "gateway0"))
        exit_status, output = cluster.run_unchecked("status", "--config", cluster.description["admin_config"])
        log_message(f"status: {exit_status=} {output[:200]!r}")
        return elapsed_s is None


run_case(check_readiness)
