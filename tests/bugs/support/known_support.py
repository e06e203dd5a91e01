"""Helpers of the cases with process and disk faults."""

import contextlib
import ctypes
import errno
import http.client
import mmap
import multiprocessing
import os
import random
import select
import signal
import struct
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import MIB, Cluster, is_running, require_capability, require_programs, require_root, wait_until

DEFAULT_PREVIOUS_BINARY = Path(__file__).resolve().parents[3] / "target/tools/release-0.9/coravel"
PREVIOUS_BINARY = Path(os.environ.get("CORAVEL_0_9_BINARY", DEFAULT_PREVIOUS_BINARY))
IS_CONTROL = "--control" in sys.argv
BLOCK_SIZE = 4096
SECTOR_SIZE = 512
(
    FUSE_LOOKUP,
    FUSE_FORGET,
    FUSE_GETATTR,
    FUSE_OPEN,
    FUSE_READ,
    FUSE_WRITE,
    FUSE_STATFS,
    FUSE_RELEASE,
    FUSE_FSYNC,
    FUSE_FLUSH,
    FUSE_INIT,
    FUSE_INTERRUPT,
    FUSE_BATCH_FORGET,
) = 1, 2, 3, 14, 15, 16, 17, 18, 20, 25, 26, 36, 42


class DeviceImage:
    """The contents of a block device with a volatile write cache. A write remaps a bad sector."""

    def __init__(self, size):
        self.size, self.contents = size, mmap.mmap(-1, size, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS)
        self.undo_log, self.bad_sectors, self.unwritable_offsets = [], set(), []
        self.fails_reads = self.fails_writes = False
        self.error_probability = self.error_count = self.exempt_request_count = self.lost_write_count = 0
        self.loses_power_at_flush, self.failing_pattern = False, None

    def set_errors(self, fails_reads, fails_writes, error_probability=1.0, exempt_request_count=0):
        """The first exempt_request_count requests that would fail still succeed."""
        self.fails_reads, self.fails_writes, self.error_probability = fails_reads, fails_writes, error_probability
        self.exempt_request_count, self.loses_power_at_flush = exempt_request_count, False

    def lose_power(self):
        self.set_errors(True, True)
        loss_probability = random.choice([0.1, 0.5, 1.0])
        for offset, previous in reversed(self.undo_log):
            step = random.choice([BLOCK_SIZE, len(previous)])
            for start in range(0, len(previous), step):
                if random.random() < loss_probability:
                    part = previous[start : start + step]
                    self.contents[offset + start : offset + start + len(part)] = part
        self.lost_write_count += len(self.undo_log)
        self.undo_log = []
        return self.lost_write_count

    def inject_error(self, is_enabled, is_certain=False):
        if is_enabled and self.exempt_request_count:
            self.exempt_request_count -= 1
        elif is_certain or (is_enabled and random.random() < self.error_probability):
            self.error_count += 1
            raise OSError(errno.EIO, "injected")

    def read_range(self, offset, size):
        self.inject_error(
            self.fails_reads, any(offset <= sector * SECTOR_SIZE < offset + size for sector in self.bad_sectors)
        )
        return self.contents[offset : offset + size]

    def write_range(self, offset, data):
        self.inject_error(False, self.failing_pattern is not None and self.failing_pattern in bytes(data))
        self.inject_error(
            self.fails_writes, any(offset <= position < offset + len(data) for position in self.unwritable_offsets)
        )
        self.undo_log.append((offset, self.contents[offset : offset + len(data)]))
        self.contents[offset : offset + len(data)] = data
        self.bad_sectors = {
            sector for sector in self.bad_sectors if not offset <= sector * SECTOR_SIZE < offset + len(data)
        }

    def flush_cache(self):
        if self.loses_power_at_flush and self.undo_log and random.random() < 0.1:
            self.lose_power()
        self.inject_error(self.fails_writes)
        self.undo_log = []

    def encode_attributes(self, inode):
        mode, size = (0o40755, 0) if inode == 1 else (0o100600, self.size)
        return struct.pack("<6Q10I", inode, size, size // 512, 0, 0, 0, 0, 0, 0, mode, 1, 0, 0, 0, BLOCK_SIZE, 0)

    def handle_request(self, opcode, inode, body):
        if opcode == FUSE_INIT:
            big_writes_and_max_pages = (1 << 5) | (1 << 22)
            return struct.pack("<4I2H2I2H8I", 7, 31, 0, big_writes_and_max_pages, 16, 12, MIB, 1, 256, 0, *[0] * 8)
        if opcode == FUSE_LOOKUP:
            if bytes(body) != b"image\0":
                raise OSError(errno.ENOENT, "unknown name")
            return struct.pack("<4Q2I", 2, 0, 3600, 3600, 0, 0) + self.encode_attributes(2)
        if opcode == FUSE_GETATTR:
            return struct.pack("<Q2I", 3600, 0, 0) + self.encode_attributes(inode)
        if opcode == FUSE_OPEN:
            return struct.pack("<Q2I", 0, 1, 0)  # FOPEN_DIRECT_IO
        if opcode in (FUSE_READ, FUSE_WRITE):
            _, offset, size = struct.unpack_from("<2QI", body)
            if opcode == FUSE_READ:
                return self.read_range(offset, size)
            self.write_range(offset, body[40 : 40 + size])
            return struct.pack("<2I", size, 0)
        if opcode == FUSE_STATFS:
            return struct.pack("<5Q10I", 0, 0, 0, 0, 0, BLOCK_SIZE, 255, BLOCK_SIZE, *[0] * 7)
        if opcode == FUSE_FSYNC:
            self.flush_cache()
        elif opcode not in (FUSE_RELEASE, FUSE_FLUSH):
            raise OSError(errno.ENOSYS, "unsupported opcode")
        return b""


def serve_image(descriptor, size, pipe, parent_pipe):
    parent_pipe.close()
    image, buffer = DeviceImage(size), memoryview(bytearray(MIB + BLOCK_SIZE))
    while True:
        readable = select.select([descriptor, pipe], [], [])[0]
        try:
            if pipe in readable:
                method, arguments = pipe.recv()
                pipe.send(getattr(image, method)(*arguments))
                continue
            length = os.readv(descriptor, [buffer])
        except (BlockingIOError, FileNotFoundError):
            continue
        except (EOFError, OSError):
            return
        _, opcode, request_id, inode = struct.unpack_from("<2I2Q", buffer)
        if opcode in (FUSE_FORGET, FUSE_INTERRUPT, FUSE_BATCH_FORGET):
            continue
        try:
            status, reply = 0, image.handle_request(opcode, inode, buffer[40:length])
        except OSError as error:
            status, reply = -error.errno, b""
        with contextlib.suppress(OSError):
            os.writev(descriptor, [struct.pack("<IiQ", 16 + len(reply), status, request_id), reply])


def run_program(*arguments, check=True):
    return subprocess.run(list(map(str, arguments)), check=check, capture_output=True, text=True, timeout=120)


def find_faketime_library():
    """The `faketime` command would print the path, but fails if a killed process has left a semaphore under its PID."""
    library = next(Path("/usr").glob("lib*/**/faketime/libfaketimeMT.so.1"), None)
    require_capability(library, "faketime")
    return str(library)


class FaultyDisk:
    """ext4 or XFS on a loop device whose image is a DeviceImage, served through FUSE by a child process."""

    def __init__(self, size=400 * MIB, file_system="ext4"):
        require_root()
        require_capability(Path("/dev/fuse").exists(), "/dev/fuse")
        require_capability(Path("/dev/loop-control").exists(), "loop devices")
        require_programs(f"mkfs.{file_system}")
        self.root = Path(tempfile.mkdtemp(prefix="faulty-disk-"))
        self.fuse_mount, self.mount = self.root / "fuse", self.root / "mount"
        self.image = self.fuse_mount / "image"
        self.fuse_mount.mkdir()
        self.mount.mkdir()
        descriptor = os.open("/dev/fuse", os.O_RDWR | os.O_NONBLOCK)
        options = f"fd={descriptor},rootmode=40000,user_id=0,group_id=0,allow_other".encode()
        if ctypes.CDLL(None, use_errno=True).mount(
            b"image", bytes(self.fuse_mount), b"fuse", ctypes.c_ulong(0), options
        ):
            raise OSError(ctypes.get_errno(), f"cannot mount FUSE at {self.fuse_mount}")
        self.pipe, child_pipe = multiprocessing.Pipe()
        self.server = multiprocessing.get_context("fork").Process(
            target=serve_image, args=(descriptor, size, child_pipe, self.pipe), daemon=True
        )
        self.server.start()
        os.close(descriptor)
        child_pipe.close()
        options = (
            ["-F", "-b", BLOCK_SIZE, "-N", 8192, "-E", "nodiscard,lazy_itable_init=0"]
            if file_system == "ext4"
            else ["-f", "-K"]
        )
        run_program(f"mkfs.{file_system}", "-q", *options, self.image)
        self.mount_file_system()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.call_device("set_errors", False, False)
        self.unmount_file_system()
        if wait_until(lambda: run_program("umount", self.fuse_mount, check=False).returncode == 0, 5) is None:
            run_program("umount", "-l", self.fuse_mount, check=False)
        self.server.kill()
        for directory in (self.mount, self.fuse_mount, self.root):
            with contextlib.suppress(OSError):
                directory.rmdir()

    def call_device(self, method, *arguments):
        self.pipe.send((method, arguments))
        return self.pipe.recv()

    def mount_file_system(self):
        def mount_image():
            return run_program("mount", "-o", "loop", self.image, self.mount, check=False).returncode == 0

        require_condition(wait_until(mount_image, 10) is not None, f"cannot mount {self.image}")

    def unmount_file_system(self):
        wait_until(lambda: run_program("umount", self.mount, check=False).returncode == 0, 10)

    def attach_node(self, cluster, name):
        stop_process(cluster, name)
        cluster.move_data_directory(name, self.mount)
        (self.mount / "data/checkpoint").unlink(missing_ok=True)
        run_program("sync", "-f", self.mount)
        cluster.start_process(name)
        require_condition(
            wait_until(lambda: is_ready(cluster, name), 60) is not None, f"{name} is not ready on its new disk"
        )


def require_condition(condition, message):
    if not condition:
        raise RuntimeError(f"precondition failed: {message}")


def stop_process(cluster, name):
    pid = cluster.get_pid(name)
    cluster.send_signal(name, signal.SIGTERM)
    require_condition(
        wait_until(lambda: not is_running(pid), 60, 0.05) is not None, f"{name} did not exit after SIGTERM"
    )


def is_ready(cluster, name):
    connection = http.client.HTTPConnection(cluster.processes[name]["metrics_address"], timeout=5)
    connection.request("GET", "/health/ready")
    return connection.getresponse().status == 200


def sum_metric(cluster, name, *substrings):
    return sum(value for key, value in cluster.get_metrics(name).items() if all(part in key for part in substrings))


def map_keys(cluster, keys, function, thread_count=8):
    """Return {key: function(client, key)}, computed on thread_count connections."""
    keys = list(keys)

    def map_partition(index):
        client = cluster.create_client()
        return [(key, function(client, key)) for key in keys[index::thread_count]]

    with ThreadPoolExecutor(thread_count) as pool:
        return {key: value for partition in pool.map(map_partition, range(thread_count)) for key, value in partition}


def generate_body(key, size):
    return random.Random(key).randbytes(size)


def put_objects(cluster, keys, size, thread_count=8):
    """Return the keys whose PUT was acknowledged."""
    cluster.create_client().send_request("PUT", "/scans/")
    statuses = map_keys(
        cluster,
        keys,
        lambda client, key: client.send_request("PUT", f"/scans/{key}", generate_body(key, size))[0],
        thread_count,
    )
    return [key for key, status in statuses.items() if status == 200]


def require_success(client, method, path, *arguments, **options):
    """Return the response of a set-up request. Retries 503, which a busy machine can cause."""
    for _ in range(10):
        response = client.send_request(method, path, *arguments, **options)
        if response[0] in (200, 204):
            return response
        if response[0] != 503:
            break
        time.sleep(0.3)
    raise RuntimeError(f"{method} {path}: status={response[0]} body={response[1][:300]}")


def pause_process(cluster, name):
    cluster.send_signal(name, signal.SIGSTOP)
    tasks = Path(f"/proc/{cluster.get_pid(name)}/task")
    wait_until(
        lambda: all((task / "stat").read_text().rsplit(")", 1)[1].split()[0] == "T" for task in tasks.iterdir()),
        2,
        0.02,
    )


def read_response(stream):
    response = http.client.HTTPResponse(stream)
    response.begin()
    return response.status, response.read()


def enter_network_namespace():
    """Run this script again in a private network namespace, so that nft affects nothing else."""
    require_root()
    require_programs("ip", "nft", "unshare")
    current = os.readlink("/proc/self/ns/net")
    if os.environ.get("KNOWN_PARENT_NAMESPACE", current) == current:
        os.environ["KNOWN_PARENT_NAMESPACE"] = current
        require_capability(subprocess.run(["unshare", "-n", "true"]).returncode == 0, "network namespaces")
        os.execvp("unshare", ["unshare", "-n", sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def set_filter_rules(rules):
    parent = os.environ.get("KNOWN_PARENT_NAMESPACE")
    require_condition(parent and parent != os.readlink("/proc/self/ns/net"), "not in a private network namespace")
    body = "\n".join(rules)
    text = (
        f"flush ruleset\ntable inet faults {{\nchain output {{\ntype filter hook output priority 0;\n{body}\n}}\n}}\n"
    )
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True, timeout=20)


def create_cluster(name, *options, settings=None):
    thread_counts = {"runtime.foreground_thread_count": 2, "runtime.background_thread_count": 2}
    return Cluster(name, *options, settings={**thread_counts, **(settings or {})})


def require_ready(cluster, names, timeout_s=60):
    require_condition(
        wait_until(lambda: all(is_ready(cluster, name) for name in names), timeout_s) is not None,
        f"{names} are not ready",
    )


def require_redundancy(cluster):
    require_condition(cluster.wait_for_redundancy(90) is not None, "no full redundancy")


def find_leader(cluster, names=None):
    return next(
        name
        for name in names or cluster.list_names("catalog")
        if sum_metric(cluster, name, "coravel_catalog_is_leader")
    )


def list_extents(cluster, name):
    return sorted(Path(cluster.processes[name]["data_dir"]).glob("projections/group-*/*.extent"))
