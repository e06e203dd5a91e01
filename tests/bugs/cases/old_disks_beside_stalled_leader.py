"""CAT-1: two replicas are rolled back while the other three stay active, and no acknowledged write may be lost.

The leader's links to two followers are slow, so those lag, and its disk is slow from the rollback on.
--control leaves the leader's disk fast. --flush=SECONDS is the latency of a device flush. Needs root.
"""

import collections
import shutil
import signal
import sys
import time
from pathlib import Path

from datapath_support import BASE_PORT, Proxy
from harness import MIB, log_message, run_case, wait_until
from known_support import IS_CONTROL, require_condition, stop_process
from slow_disk_support import DiskCluster

FLUSH_LATENCY_S = next((float(argument[8:]) for argument in sys.argv if argument.startswith("--flush=")), 1.5)
LEADER, RESTORED_NAMES, LAGGING_NAMES = "catalog0", ["catalog1", "catalog2"], ["catalog3", "catalog4"]
LINK_BYTES_PER_SECOND, OBJECT_COUNT, SLOW_DURATION_S = 50_000, 600, 15


def run_scenario():
    with DiskCluster("stalled-leader", settings={"catalog.storage.reserved_bytes": MIB}) as cluster:
        path, proxies = Path(cluster.processes[LEADER]["config_file"]), []
        for index, name in enumerate(LAGGING_NAMES):
            address = cluster.processes[name]["listen_address"]
            proxies.append(Proxy(BASE_PORT + 94 + index, address))
            path.write_text(path.read_text().replace(f'"{address}"', f'"{proxies[-1].address}"'))
        disk = cluster.attach_disk(LEADER)
        for _ in range(40):
            require_condition(cluster.wait_until_ready() is not None, "the replicas are not ready")
            if (host := cluster.find_leader()) == 0:
                break
            stop_process(cluster, f"catalog{host}")
            cluster.start_process(f"catalog{host}")
        client = cluster.create_client(timeout_s=10)
        require_condition(
            wait_until(lambda: client.send_request("PUT", "/scans/")[0] == 200, 20) is not None, "no bucket"
        )
        time.sleep(2)
        for name in RESTORED_NAMES:
            cluster.send_signal(name, signal.SIGSTOP)
            time.sleep(0.05)
            shutil.copytree(cluster.processes[name]["data_dir"], cluster.directory / f"image-{name}")
            cluster.send_signal(name, signal.SIGCONT)
        for proxy in proxies:
            proxy.uplink.bytes_per_second = LINK_BYTES_PER_SECOND
        headers = {"x-amz-meta-report": "x" * 2000}
        keys = [
            key
            for key in range(OBJECT_COUNT)
            if client.send_request("PUT", f"/scans/{key}", b"study", headers=headers)[0] == 200
        ]
        require_condition(cluster.find_leader() == 0, "catalog0 is not the leader")
        log_message(f"acknowledged_count={len(keys)}\n" + cluster.run_admin_command("catalog", "replicas"))
        disk.set_latency(flush_s=0 if IS_CONTROL else FLUSH_LATENCY_S)
        for name in RESTORED_NAMES:
            cluster.kill_process(name)
            shutil.rmtree(cluster.processes[name]["data_dir"])
            shutil.copytree(cluster.directory / f"image-{name}", cluster.processes[name]["data_dir"])
        for name in RESTORED_NAMES:
            cluster.start_process(name)
        time.sleep(3)
        log_message("3 s after the rollback\n" + cluster.run_admin_command("catalog", "replicas"))
        time.sleep(SLOW_DURATION_S - 3)
        disk.set_latency()
        for proxy in proxies:
            proxy.uplink.bytes_per_second = None
        writable_after_s = wait_until(lambda: client.send_request("PUT", "/scans/later", b"x")[0] == 200, 30)
        statuses = collections.Counter(
            client.send_request("GET", f"/scans/{key}")[0]
            for key in keys[:: 1 if writable_after_s is not None else 200]
        )
        log_message(f"{writable_after_s=} GET statuses={dict(statuses)}")
        return writable_after_s is None or statuses[404] > 0


run_case(run_scenario)
