"""`catalog restore --accept-loss` must pass over an unreadable log directory of an old generation.

--control makes a log file of that generation unreadable instead. Needs root, /dev/fuse and loop devices.
"""

import re
import shutil

from harness import MIB, log_message, run_case, wait_until
from known_support import BLOCK_SIZE, IS_CONTROL, SECTOR_SIZE, FaultyDisk, require_condition, run_program
from restore_support import RestoreCluster

SETTINGS = {"catalog.archive.directory": '"../archives"', "catalog.archive.snapshot_interval": '"4s"'}


def find_bug():
    with FaultyDisk(64 * MIB) as disk, RestoreCluster("bad-directory", settings=SETTINGS) as cluster:
        archive = cluster.directory / "archives/host-0"

        def has_two_generations():
            cluster.put_objects(["study"])
            return len(list(archive.glob("*.v2"))) >= 2

        require_condition(wait_until(has_two_generations, 60) is not None, "host 0 has no second generation")
        cluster.wipe_replicas()
        copy = shutil.copytree(archive, disk.mount / "host-0")
        log_directory = min(copy.glob("*.v2")) / "log"
        path = next(log_directory.glob("*.log")) if IS_CONTROL else log_directory
        run_program("sync", "-f", disk.mount)
        block = int(re.search(r"0:\s+0\.\.\s*\d+:\s+(\d+)", run_program("filefrag", "-v", path).stdout)[1])
        disk.unmount_file_system()
        disk.mount_file_system()
        disk.call_device("__setattr__", "bad_sectors", {block * BLOCK_SIZE // SECTOR_SIZE})
        exit_status, output = cluster.run_restore("catalog0", copy, options=["--accept-loss"])
        log_message(f"exit_status={exit_status}", output)
        return exit_status != 0


run_case(find_bug)
