"""All replicas restart, with one dead and one on an image from before its host's last refill. The other three
cannot show that their disks are current, so the catalog must wait, and must recover after `confirm-disk`.
--control takes the image after the refill, and must recover by itself.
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
        if IS_CONTROL or recovery_s is not None:
            return (recovery_s is None) == IS_CONTROL
        for host in hosts[:3]:
            cluster.run_command("catalog", "confirm-disk", str(host), "--config", cluster.description["admin_config"])
        return cluster.wait_until_ready(hosts, 30) is None


run_case(check_recovery)
