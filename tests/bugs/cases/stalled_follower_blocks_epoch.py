"""Four restarted replicas, one on an old disk, must serve beside a stalled follower. Needs root."""

import collections
import shutil
import signal
import time
from pathlib import Path

from harness import MIB, log_message, run_case, wait_until
from known_support import IS_CONTROL, enter_network_namespace, require_condition
from slow_disk_support import DiskCluster

enter_network_namespace()


def run_scenario():
    settings = {"catalog.storage.reserved_bytes": MIB}
    with DiskCluster("stalled-follower", settings=settings) as cluster:

        def get_directory(host):
            return Path(cluster.processes[f"catalog{host}"]["data_dir"]).resolve()

        def kill_hosts(*hosts):
            for host in hosts:
                cluster.kill_process(f"catalog{host}")

        def start_hosts(*hosts):
            for host in hosts:
                cluster.start_process(f"catalog{host}")

        def wipe_disk(host):
            for path in get_directory(host).iterdir():
                shutil.rmtree(path) if path.is_dir() else path.unlink()

        def save_image(host):
            cluster.send_signal(f"catalog{host}", signal.SIGSTOP)
            time.sleep(0.05)
            shutil.copytree(get_directory(host), cluster.directory / f"image{host}")
            cluster.send_signal(f"catalog{host}", signal.SIGCONT)

        def roll_back_disk(host):
            wipe_disk(host)
            shutil.copytree(cluster.directory / f"image{host}", get_directory(host), dirs_exist_ok=True)

        def put_objects(count):
            for _ in range(count):
                key = f"/scans/{time.monotonic_ns()}"
                if client.send_request("PUT", key, key.encode(), headers={"x-amz-meta-a": "x" * 2000})[0] == 200:
                    keys.append(key)

        def check_service(hosts):
            ready_s = cluster.wait_until_ready(hosts, 40)
            writable_s = (
                None
                if ready_s is None
                else wait_until(lambda: client.send_request("PUT", "/scans/later", b"x")[0] == 200, 40)
            )
            statuses = collections.Counter(
                client.send_request("GET", key)[0] for key in (keys if writable_s is not None else keys[:1])
            )
            log_message(f"RESULT {hosts=} {ready_s=} {writable_s=} {dict(statuses)}")
            if writable_s is None:
                print(cluster.run_admin_command("catalog", "replicas"))
                for host in range(5):
                    print(host, cluster.read_log(f"catalog{host}", 2))
            return writable_s is not None and set(statuses) == {200}

        for host in range(5):
            cluster.attach_disk(f"catalog{host}", 100 * MIB)
        require_condition(cluster.wait_until_ready() is not None, "the replicas are not ready")
        client, keys = cluster.create_client(timeout_s=5), []
        wait_until(lambda: client.send_request("PUT", "/scans/")[0] == 200, 20)
        put_objects(20)
        time.sleep(3)
        leader = cluster.find_leader()
        followers = [host for host in range(5) if host != leader]
        hosts = list(range(5))
        log_message(f"{leader=}")
        save_image(leader)
        time.sleep(1)
        require_condition(cluster.find_leader() == leader, "the leader changed")
        for host in followers[1:]:
            cluster.send_signal(f"catalog{host}", signal.SIGKILL)
        kill_hosts(followers[1])
        start_hosts(followers[1])  # Its join appends an entry.
        time.sleep(1)
        kill_hosts(leader, *followers[1:])
        # The follower has synced that entry. Its next write is the promise of an epoch.
        cluster.disks[f"catalog{followers[0]}"].set_stalled(True)
        roll_back_disk(leader)
        if IS_CONTROL:
            cluster.send_signal(f"catalog{followers[0]}", signal.SIGKILL)
        time.sleep(6)
        hosts.remove(followers[0])
        start_hosts(*hosts)
        return not check_service(hosts)


run_case(run_scenario)
