"""After a catalog rollback, salvage must rank a key's current version above the older, lost one.
--control keeps the replicas' current disks."""

import shutil
import time

from harness import log_message, run_case, wait_until
from repair_support import is_ready
from restore_support import IS_CONTROL, RestoreCluster, check_precondition


def find_bug():
    with RestoreCluster("salvage-rank") as cluster:
        cluster.put_objects(["earlier"])
        replicas = cluster.list_names("catalog")
        for name in replicas[:2]:
            cluster.kill_process(name)
            shutil.copytree(cluster.processes[name]["data_dir"], cluster.directory / f"{name}.image")
            cluster.start_process(name)
            check_precondition(wait_until(lambda name=name: is_ready(cluster, name), 30), f"{name} is not ready")
        for name in replicas[2:4]:
            cluster.kill_process(name)
        cluster.put_objects([f"other{index}" for index in range(200)], 100)
        cluster.put_objects(["study"])
        time.sleep(2)
        for name in replicas:
            cluster.kill_process(name)
        for name in [] if IS_CONTROL else replicas[:2]:
            shutil.rmtree(cluster.processes[name]["data_dir"])
            shutil.copytree(cluster.directory / f"{name}.image", cluster.processes[name]["data_dir"])
        for name in replicas[:4]:
            cluster.start_process(name)
        time.sleep(5)
        current_objects = cluster.put_objects(["study"])
        check_precondition(not cluster.list_failed_reads(current_objects), "GET does not return the overwrite")
        output_directory = cluster.directory / "salvaged"
        data_directories = [cluster.processes[name]["data_dir"] for name in cluster.list_names("node")]
        keyring = cluster.directory / "hospitals/hospital0/keyring"
        cluster.run_unchecked("salvage", "--keyring", keyring, "--output", output_directory, *data_directories)
        bodies = [(output_directory / f"candidates/{rank}/objects/scans/study").read_bytes() for rank in (1, 2)]
        current_rank = bodies.index(current_objects["study"]) + 1
        log_message(f"current_rank={current_rank}")
        return current_rank != 1


run_case(find_bug)
