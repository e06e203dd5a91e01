"""`catalog replace-host` must succeed for an administrator that reaches every replica but the leader.

--control drops the packets to a follower instead.
"""

import subprocess

from harness import log_message, run_case
from known_support import enter_network_namespace
from partition_support import GROUP_ID, SETTINGS, GroupCluster
from restore_support import IS_CONTROL, check_precondition


def check_replacement():
    with GroupCluster("replace-host", settings=SETTINGS) as cluster:

        def run_filtered_command(*arguments):
            command = [cluster.binary, *map(str, arguments), "--config", cluster.description["admin_config"]]
            return subprocess.run(command, capture_output=True, text=True, group=GROUP_ID, timeout=60)

        leader = cluster.get_status()["catalog"]["leader"]
        cluster.drop_packets(f"catalog{(leader + 2 * IS_CONTROL) % 5}")
        log_message("status:", run_filtered_command("status").returncode)
        result = run_filtered_command(
            "catalog", "replace-host", (leader + 1) % 5, "--with", 5, "--address", "127.0.0.1:9390"
        )
        log_message("replace-host:", result.returncode, result.stderr)
        check_precondition(cluster.get_status()["catalog"]["leader"] == leader, "the leader changed")
        return result.returncode != 0


enter_network_namespace()
run_case(check_replacement)
