"""If two outdated catalog disks roll back a PUT that was acknowledged just before the catalog crashed, the nodes
must keep its projections for salvage, even if its gateway stays down. --control waits 3 s before the crash.
"""

import os
import shutil
import signal
import tempfile
import time
from pathlib import Path

from harness import log_message, run_case, wait_until
from known_support import (
    IS_CONTROL,
    create_cluster,
    find_leader,
    pause_process,
    put_objects,
    require_condition,
    require_ready,
    require_success,
    run_program,
    sum_metric,
)

SETTINGS = {
    "catalog.monitor.lease_timeout": '"15s"',
    "catalog.monitor.grace_period": '"2s"',  # Bounds the retention of an expired lease's segments.
    "node.sweep_interval": '"2s"',
}


def is_salvageable(cluster):
    output_directory = Path(tempfile.mkdtemp(dir=cluster.directory))
    run_program(
        cluster.binary,
        "salvage",
        "--keyring",
        cluster.directory / "hospitals/hospital0/keyring",
        "--output",
        output_directory,
        *[cluster.processes[name]["data_dir"] for name in cluster.list_names("node")],
        check=False,
    )
    return any(output_directory.rglob("study*"))


def find_bug():
    with create_cluster("last-second-rollback", settings=SETTINGS) as cluster:
        require_condition(put_objects(cluster, ["earlier"], 1000), "the first PUT failed")
        leader = find_leader(cluster)
        followers = [name for name in cluster.list_names("catalog") if name != leader]
        for name in followers[:2]:
            pause_process(cluster, name)
            shutil.copytree(cluster.processes[name]["data_dir"], cluster.directory / f"{name}.snapshot")
            cluster.send_signal(name, signal.SIGCONT)
        time.sleep(2)
        for name in followers[2:]:
            cluster.send_signal(name, signal.SIGKILL)
        require_success(cluster.create_client(), "PUT", "/scans/study", os.urandom(100_000))
        time.sleep(3 if IS_CONTROL else 0)
        for name in [leader, *followers[:2]]:
            cluster.send_signal(name, signal.SIGSTOP)
        for name in [leader, *followers, "gateway0"]:
            cluster.kill_process(name)
        require_condition(is_salvageable(cluster), "salvage does not find the object before the rollback")
        for name in followers[:2]:
            shutil.rmtree(cluster.processes[name]["data_dir"])
            shutil.copytree(cluster.directory / f"{name}.snapshot", cluster.processes[name]["data_dir"])
        for name in followers:
            cluster.start_process(name)
        require_ready(cluster, followers, 15)
        erased_after_s = wait_until(lambda: not is_salvageable(cluster), 35, 1)
        detecting_node_count = sum(
            sum_metric(cluster, name, "catalog_rolled_back") for name in cluster.list_names("node")
        )
        log_message(f"erased_after_s={erased_after_s} detecting_node_count={detecting_node_count}")
        return erased_after_s is not None


run_case(find_bug)
