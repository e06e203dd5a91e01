"""CAT-6: a corrupt replica on a disk that is 82% full, below the alert at 85%, must refill itself. --control leaves the
disk 20% full. Needs root.
"""

from pathlib import Path

from harness import MIB, is_running, log_message, require_root, run_case, wait_until
from known_support import (
    IS_CONTROL,
    create_cluster,
    find_leader,
    is_ready,
    map_keys,
    require_ready,
    require_success,
    stop_process,
)

FILL_PERCENT = 20 if IS_CONTROL else 82


def check_refill():
    require_root()
    with create_cluster("refill-space", settings={"catalog.storage.retained_log_bytes": MIB}) as cluster:
        require_success(cluster.create_client(), "PUT", "/scans/")

        def put_object(client, key):
            require_success(client, "PUT", f"/scans/{key}", b"", headers={"x-amz-meta-note": "x" * 1800})

        map_keys(cluster, list(range(6000)), put_object)
        leader = find_leader(cluster)
        name = next(name for name in cluster.list_names("catalog") if name != leader)
        stop_process(cluster, name)
        data_directory = Path(cluster.processes[name]["data_dir"])
        used_bytes = sum(path.stat().st_size for path in data_directory.rglob("*"))
        cluster.mount_tmpfs(name, str(used_bytes * 100 // FILL_PERCENT))
        cluster.start_process(name)
        require_ready(cluster, [name])
        cluster.kill_process(name)
        with open(data_directory / "state.redb", "r+b") as file:
            file.write(bytes(MIB))

        def has_rejoined():
            if not is_running(cluster.get_pid(name)):
                cluster.start_process(name)
            return is_ready(cluster, name)

        rejoin_s = wait_until(has_rejoined, 20, 1)
        log_message(f"{rejoin_s=}", cluster.read_log(name, 1))
        return rejoin_s is None


run_case(check_refill)
