"""Block devices with latency. Needs root, /dev/fuse and loop devices."""

import contextlib
import multiprocessing
import os
import time

import known_support
from catalog_support import CatalogCluster
from harness import MIB
from known_support import (
    FUSE_FSYNC,
    FUSE_READ,
    FUSE_WRITE,
    DeviceImage,
    FaultyDisk,
)


class SlowImage(DeviceImage):
    """Serves one request at a time. Each read, write and flush takes its configured latency."""

    read_latency_s = write_latency_s = flush_latency_s = 0

    def set_latency(self, read_latency_s, write_latency_s, flush_latency_s):
        self.read_latency_s, self.write_latency_s, self.flush_latency_s = (
            read_latency_s,
            write_latency_s,
            flush_latency_s,
        )

    def handle_request(self, opcode, inode, body):
        latency_s = {
            FUSE_READ: self.read_latency_s,
            FUSE_WRITE: self.write_latency_s,
            FUSE_FSYNC: self.flush_latency_s,
        }.get(opcode)
        while self.stall_flag.value and os.getppid() != 1:
            time.sleep(0.02)
        if latency_s:
            time.sleep(latency_s)
        return super().handle_request(opcode, inode, body)


known_support.DeviceImage = SlowImage


class SlowDisk(FaultyDisk):
    def __init__(self, size):
        self.stall_flag = SlowImage.stall_flag = multiprocessing.RawValue("b", 0)  # The forked server inherits it.
        super().__init__(size)

    def set_latency(self, read_s=0, write_s=0, flush_s=0):
        self.call_device("set_latency", read_s, write_s, flush_s)

    def set_stalled(self, is_stalled):
        """A stalled device completes no request, and fails none."""
        self.stall_flag.value = is_stalled


class DiskCluster(CatalogCluster):
    def __init__(self, *arguments, **options):
        self.disks = {}
        super().__init__(*arguments, **options)

    def __exit__(self, *arguments):
        for disk in self.disks.values():
            disk.set_stalled(False)
            with contextlib.suppress(OSError, EOFError):
                disk.set_latency()
        super().__exit__(*arguments)
        for disk in self.disks.values():
            disk.__exit__()

    def attach_disk(self, name, size=200 * MIB):
        disk = self.disks[name] = SlowDisk(size)
        disk.attach_node(self, name)
        return disk
