"""CAT-2: all replicas restart with one dead and one old disk, and must recover by themselves. The old disk is an
image from before that host's last refill. --control takes the image after the refill.
"""

import shutil
import time

from catalog_support import CatalogCluster
from harness import log_message, run_case
from known_support import IS_CONTROL, require_condition, stop_process


def check_recovery():
    with CatalogCluster("former-raft-id") as cluster:
        data_directory, image = cluster.processes["catalog4"]["data_dir"], cluster.directory / "image"
        steps = [lambda: shutil.copytree(data_directory, image), lambda: shutil.rmtree(data_directory)]
        for step in reversed(steps) if IS_CONTROL else steps:
            stop_process(cluster, "catalog4")
            step()
            cluster.start_process("catalog4")
            require_condition(cluster.wait_until_ready() is not None, "the replicas are not ready")
            time.sleep(2)
        for name in cluster.list_names("catalog"):
            cluster.kill_process(name)
        shutil.rmtree(data_directory)
        shutil.copytree(image, data_directory)
        hosts = [0, 1, 2, 4]
        for host in hosts:
            cluster.start_process(f"catalog{host}")
        recovery_s = cluster.wait_until_ready(hosts, 15)
        log_message(f"{recovery_s=}", cluster.read_log("catalog0", 1))
        return recovery_s is None


run_case(check_recovery)
