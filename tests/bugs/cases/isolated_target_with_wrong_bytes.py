"""MON-3: `status --unrecoverable` must list objects with wrong bytes while the repairing node reaches no helper.

Two operators store wrong bytes with valid checksums, and a third is emptied behind a firewall. --control sets no
firewall rule, and --down leaves the emptied node stopped. Needs root.
"""

import sys
import time

from harness import log_message, run_case
from known_support import enter_network_namespace, set_filter_rules
from restore_support import IS_CONTROL, RestoreCluster, check_precondition
from wrong_bytes_support import EMPTIED_NODE, put_damaged_objects

GROUP_ID = 109_999


def find_bug():
    enter_network_namespace()
    with RestoreCluster("isolated-target") as cluster:
        objects = put_damaged_objects(cluster, 10)
        ports = [cluster.processes[name]["listen_address"].split(":")[1] for name in cluster.list_names("node")[1:]]
        if not IS_CONTROL:
            set_filter_rules([f"meta skgid {GROUP_ID} tcp dport {{ {', '.join(ports)} }} reject with tcp reset"])
        cluster.processes[EMPTIED_NODE]["command"][:0] = ["setpriv", f"--regid={GROUP_ID}", "--clear-groups"]
        if "--down" not in sys.argv:
            cluster.start_process(EMPTIED_NODE)
        time.sleep(8)
        failed_count = len(cluster.list_failed_reads(objects))
        check_precondition(failed_count == len(objects), "a GET succeeded")
        time.sleep(10)
        listed_count = cluster.run_admin_command("status", "--unrecoverable").count("s3://")
        log_message(f"{failed_count=} {listed_count=} readable={cluster.get_status()['readable']}")
        return listed_count < failed_count


run_case(find_bug)
