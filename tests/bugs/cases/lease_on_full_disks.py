"""Nodes whose file systems have no free block must store heads and a new placement map. Needs root."""

import contextlib
import time

from harness import MIB, log_message, run_case, wait_until
from restore_support import SHORT_LEASE_SETTINGS, RestoreCluster, check_precondition

# The other three operators are no lease quorum.
FULL_NODES = ["op0-node0", "op1-node0", "op2-node0"]
OBSERVATION_S = 15


def find_bug():
    with RestoreCluster("lease-on-full-disks", settings=SHORT_LEASE_SETTINGS) as cluster:
        objects = cluster.put_objects(["study"])
        check_precondition(cluster.wait_for_redundancy(30), "no initial redundancy")
        mounts = []
        for name in FULL_NODES:
            cluster.kill_process(name)
            mounts.append(cluster.mount_tmpfs(name, "64m"))
            with contextlib.suppress(OSError), (mounts[-1] / "filler").open("wb", buffering=0) as filler:
                while True:
                    filler.write(bytes(MIB))
            cluster.start_process(name)

        def read_placements():
            return [[path.read_bytes() for path in sorted(mount.glob("data/placement.*"))] for mount in mounts]

        previous_placements = read_placements()
        # Its new disk changes the roster, which is part of the placement map.
        cluster.wipe_replicas(["op5-node0"])
        cluster.start_process("op5-node0")

        def has_new_placements():
            return all(old != new for old, new in zip(previous_placements, read_placements(), strict=True))

        if wait_until(has_new_placements, 60) is None:
            log_message("a full node has not stored the new placement map")
            return True
        time.sleep(OBSERVATION_S)
        return wait_until(lambda: not cluster.list_failed_reads(objects), 30) is None


run_case(find_bug)
