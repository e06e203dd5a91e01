"""Helpers of the scripts in which nodes store wrong bytes with valid checksums."""

import http.client
import random
import re
import shutil
import struct
import subprocess

from harness import MIB, log_message, wait_until, wait_while_progressing
from known_support import create_cluster, generate_body, list_extents, put_objects, require_redundancy
from restore_support import check_precondition

EMPTIED_NODE = "op0-node0"
# Adding the generator polynomial of CRC64-NVME leaves a block's checksum unchanged.
POLYNOMIAL = (0x9A6C9329AC4BC9B5 << 1 | 1).to_bytes(9, "little")
CHECKSUM_ERROR = b"123456789"


def corrupt_blocks(path):
    content = bytearray(path.read_bytes())
    for match in list(re.finditer(b"CORAVELP", bytes(content))):
        for offset in random.sample(range(match.start() + 512, match.start() + 5500, 64), 40):
            for index, value in enumerate(POLYNOMIAL):
                content[offset + index] ^= value
    with open(path, "r+b") as file:
        file.write(content)


def put_damaged_objects(cluster, object_count):
    """Store objects, stop and empty EMPTIED_NODE, and corrupt the projections of two other operators."""
    objects = cluster.put_objects([f"study{index}" for index in range(object_count)])
    check_precondition(cluster.wait_for_redundancy(30), "no full redundancy after 30 s")
    cluster.kill_process(EMPTIED_NODE)
    shutil.rmtree(cluster.processes[EMPTIED_NODE]["data_dir"])
    for path in list_extents(cluster, "op1-node0") + list_extents(cluster, "op2-node0"):
        corrupt_blocks(path)
    return objects


def provoke_repair_failures(cluster, object_count):
    """Store damaged objects, and return them once the catalog counts a failed repair for each."""
    objects = put_damaged_objects(cluster, object_count)
    cluster.start_process(EMPTIED_NODE)

    def get_failure_count():
        return cluster.get_status()["repair"]["unrecoverable_count"]

    have_repairs_failed = wait_while_progressing(
        lambda: get_failure_count() >= object_count, lambda: [get_failure_count()], 30, 0.5
    )
    check_precondition(have_repairs_failed, f"failure_count={get_failure_count()} of {object_count=} stalled for 30 s")
    return objects


def list_unrecoverable_objects(cluster, includes_unverified=True):
    """Return the number of objects that `status --unrecoverable` lists, and its standard error."""
    command = [cluster.binary, "status", "--unrecoverable", "--config", cluster.description["admin_config"]]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60, check=True)
    lines = [line for line in result.stdout.splitlines() if includes_unverified or not line.endswith("(unverified)")]
    return len(lines), result.stderr


def corrupt_stripes(cluster, name, stripes, position, pattern=POLYNOMIAL):
    """XOR `pattern` into each of the data `stripes` of every projection, at byte `position` of the block."""
    for path in list_extents(cluster, name):
        content = path.read_bytes()
        with open(path, "r+b") as file:
            for start in [match.start() for match in re.finditer(b"CORAVELP", content)]:
                column_count, stripe_count = struct.unpack_from(">2H", content, start + 38)
                extra_bin_count = 3 * abs(content[start + 12] - 2)
                header_size = -(-(246 + 8 * (stripe_count + 2)) // 64) * 64
                for stripe in stripes:
                    bin_index = 8 + extra_bin_count + stripe * (column_count + extra_bin_count)
                    offset = start + header_size + 64 * bin_index + position
                    file.seek(offset)
                    file.write(
                        bytes(old ^ mask for old, mask in zip(content[offset : offset + 9], pattern, strict=False))
                    )


def is_object_readable(cluster, key, size):
    try:
        return cluster.create_client().send_request("GET", f"/scans/{key}")[1] == generate_body(key, size)
    except (OSError, http.client.HTTPException):
        return False


def omits_unreadable_objects(name, corrupt_projections):
    """Return whether the status misses an object that `corrupt_projections` makes unreadable, before any repair."""
    keys, size = [f"study{index}" for index in range(4)], 4 * MIB
    with create_cluster(name, settings={"node.repair.max_helper_bytes_per_second": 10_000}) as cluster:
        check_precondition(len(put_objects(cluster, keys, size, 2)) == len(keys), "a PUT failed")
        require_redundancy(cluster)
        corrupt_projections(cluster)
        cluster.run_admin_command("scrub", "start")
        elapsed_s = wait_until(lambda: cluster.get_status()["repair"]["pending_count"] == 3 * len(keys), 60)
        check_precondition(elapsed_s is not None, "the scrub has not found the damage after 60 s")
        listed_count, _ = list_unrecoverable_objects(cluster)
        is_readable = cluster.get_status()["readable"]
        log_message(f"{listed_count=} {is_readable=}")
        check_precondition(not any(is_object_readable(cluster, key, size) for key in keys), "a GET succeeded")
        return is_readable or listed_count < len(keys)
