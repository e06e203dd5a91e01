"""After five requested handovers within an hour, gateways that cannot reach the leader write nothing."""

import subprocess
import time

from harness import Cluster, find_tag, log_message, run_case, wait_until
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

GROUP_ID = 61000
SETTINGS = {"runtime.foreground_thread_count": 2, "runtime.background_thread_count": 2}


class GroupCluster(Cluster):
    def start_process(self, name):
        """A restarted process has GROUP_ID, by which nft recognizes its sockets."""
        with open(self.processes[name]["log_file"], "ab") as log:
            command = self.processes[name]["command"]
            self.pids[name] = subprocess.Popen(command, stdout=log, stderr=log, group=GROUP_ID).pid

    def drop_packets(self, replica):
        port = self.processes[replica]["listen_address"].rsplit(":", 1)[1]
        set_filter_rules([f"meta skgid {GROUP_ID} tcp dport {port} drop"])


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
