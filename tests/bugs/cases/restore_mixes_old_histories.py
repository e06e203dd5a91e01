"""`catalog restore` must give every commit of the named archives or fail, also after a rollback of the catalog.

Hosts 0 to 3 are rolled back with their archives, host 4 stays down, and clients write again. The control starts
host 4 too. Release 0.4.0 writes the archives, and the binary under test restores them.
"""

import collections
import os
import shutil
import sys
import time
from pathlib import Path

from harness import log_message, run_case, wait_until
from restore_support import IS_CONTROL, RestoreCluster, check_precondition

DEFAULT_OLD_BINARY = Path(__file__).resolve().parents[3] / "target/tools/release-0.4/coravel"


def run_scenario():
    new_binary, sys.argv[1] = sys.argv[1], os.environ.get("CORAVEL_0_4_BINARY", str(DEFAULT_OLD_BINARY))
    settings = {"catalog.archive.directory": '"../archives"', "catalog.archive.snapshot_interval": '"8s"'}
    with RestoreCluster("diverged", settings=settings) as cluster:
        replicas, archive = cluster.list_names("catalog"), cluster.directory / "archives"
        cluster.put_objects(["first"])
        check_precondition(
            wait_until(lambda: len(list(archive.glob("host-*/*.v2"))) >= 5, 30), "a host has no generation"
        )
        for name in replicas:
            cluster.kill_process(name)
        for name in replicas:
            shutil.copytree(cluster.processes[name]["data_dir"], cluster.directory / f"{name}.snapshot")
        shutil.copytree(archive, cluster.directory / "archives.snapshot")
        cluster.start_replicas()
        cluster.put_objects([f"before-rollback{index}" for index in range(300)], 100)
        time.sleep(20)  # Two snapshot intervals, so that rotation removes the generations from before these commits.
        for name in replicas:
            cluster.kill_process(name)
        for name in replicas:
            shutil.rmtree(cluster.processes[name]["data_dir"])
            shutil.copytree(cluster.directory / f"{name}.snapshot", cluster.processes[name]["data_dir"])
        for host_name in [f"host-{index}" for index in range(4)]:
            shutil.rmtree(archive / host_name)
            shutil.copytree(cluster.directory / "archives.snapshot" / host_name, archive / host_name)
        for name in replicas if IS_CONTROL else replicas[:4]:
            cluster.start_process(name)
        cluster.restart_process("gateway0")
        time.sleep(5)
        objects = cluster.put_objects([f"after-rollback{index}" for index in range(20)], 100)
        time.sleep(3)
        cluster.wipe_replicas()
        for path in sorted(archive.glob("host-[04]/*")):
            log_message(path.relative_to(archive), f"is_diverged={(path / 'diverged').exists()}")
        cluster.binary = new_binary
        for name in replicas:
            cluster.processes[name]["command"][0] = new_binary
        exit_status, output = cluster.run_restore("catalog0", archive)
        log_message(f"restore: exit_status={exit_status}", output)
        if exit_status:
            return False
        for name in replicas:
            cluster.start_process(name)
        client = cluster.create_client()
        check_precondition(
            wait_until(lambda: client.send_request("GET", "/scans/first")[0] == 200, 40),
            "the restored catalog serves no read",
        )
        failures = cluster.list_failed_reads(objects)
        time.sleep(3)
        print(cluster.run_unchecked("status", "--config", cluster.description["admin_config"])[1])
        log_message(f"failed reads={dict(collections.Counter(failures.values()))} of {len(objects)}, expected none")
        return bool(failures)


run_case(run_scenario)
