"""Measures the capacity of a machine's link, disk and cores without Coravel, in bytes per second."""

import hashlib
import mmap
import os
import random
import socket
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

from member import Member
from processes import sleep_until
from sampling import BUSY_STATES, read_machine_sample

BLOCK_SIZE = 1 << 20
PEER_COUNT = 4
DISK_THREAD_COUNT = 4
DISK_BLOCK_COUNT = 64
SOCKET_TIMEOUT_SECONDS = 10
ROUND_TRIP_HOST_COUNT = 24


def measure_rate(process_block: Callable[[int], int], thread_count: int, end_time: float) -> float:
    """Calls `process_block(thread_index)`, which returns a size, on each thread until `end_time`."""

    def count_bytes(thread_index: int) -> int:
        size = 0
        while time.time() < end_time:
            size += process_block(thread_index)
        return size

    start_time = time.time()
    with ThreadPoolExecutor(thread_count) as pool:
        return sum(pool.map(count_bytes, range(thread_count))) / (time.time() - start_time)


def measure_cores(seconds: float) -> float:
    block = bytes(BLOCK_SIZE)
    return measure_rate(lambda _: hashlib.md5(block).digest() and BLOCK_SIZE, os.cpu_count(), time.time() + seconds)


def measure_disk(directory: Path, seconds: float) -> dict[str, float]:
    """Uses direct I/O, as a node does. The writes extend their files, up to `DISK_BLOCK_COUNT` blocks each."""
    paths = [directory / f"probe{index}" for index in range(DISK_THREAD_COUNT)]
    files = [os.open(path, os.O_RDWR | os.O_CREAT | os.O_DIRECT) for path in paths]
    buffer, read_counts = mmap.mmap(-1, BLOCK_SIZE), [0] * len(files)
    buffer.write(os.urandom(BLOCK_SIZE))

    def write_file(file: int) -> int:
        size = sum(os.write(file, buffer) for _ in range(DISK_BLOCK_COUNT))
        os.fdatasync(file)
        return size

    def read_block(index: int) -> int:
        read_counts[index] += 1
        return os.preadv(files[index], [buffer], read_counts[index] % DISK_BLOCK_COUNT * BLOCK_SIZE)

    start_time = time.time()
    with ThreadPoolExecutor(len(files)) as pool:
        write_rate = sum(pool.map(write_file, files)) / (time.time() - start_time)
    read_rate = measure_rate(read_block, len(files), time.time() + seconds)
    for file, path in zip(files, paths, strict=True):
        os.close(file)
        path.unlink()
    return {"disk_write_rate": write_rate, "disk_read_rate": read_rate}


def measure_link(member: Member, start_time: float, seconds: float) -> dict[str, float]:
    """Every machine of a role sends to `PEER_COUNT` others, and receives from as many.

    The quarters of the time are a warm-up, both directions at once, and one direction at a time.
    """
    layout, machine = member.layout, member.machine
    peers, quarter_seconds = layout.list_machines(machine.role), seconds / 4
    receiving_quarter = 2 + machine.role_index % 2
    received_sizes: list[int] = []

    def receive_bytes(listener: socket.socket) -> None:
        with suppress(OSError), listener.accept()[0] as connection:
            buffer = bytearray(BLOCK_SIZE)
            while size := connection.recv_into(buffer):
                received_sizes.append(size)

    def send_bytes(host: str) -> None:
        address, block = (host, layout.get_probe_port()), os.urandom(BLOCK_SIZE)
        with suppress(OSError), socket.create_connection(address, SOCKET_TIMEOUT_SECONDS) as connection:
            while (quarter := int((time.time() - start_time) / quarter_seconds)) < 4:
                if quarter == receiving_quarter:
                    sleep_until(start_time + (quarter + 1) * quarter_seconds)
                else:
                    connection.sendall(block)

    def measure_quarter(quarter: int) -> tuple[float, float]:
        """Returns the received bytes per second and the busy cores. Queues drain during the first fifth."""
        totals = []
        for position in (quarter + 0.2, quarter + 1):
            sleep_until(start_time + position * quarter_seconds)
            sample = read_machine_sample()
            busy_seconds = sum(sample[f"{name}_seconds_total"] for name in BUSY_STATES)
            totals.append((time.time(), sum(received_sizes), busy_seconds))
        duration, size, busy_seconds = (last - first for first, last in zip(*totals, strict=True))
        return size / duration, busy_seconds / duration

    address = (machine.host if layout.listens_on_host_address else "0.0.0.0", layout.get_probe_port())
    with socket.create_server(address) as listener:
        sleep_until(start_time)
        # At an odd distance, a machine's peers send while it only receives.
        for distance in range(1, 2 * PEER_COUNT, 2):
            host = peers[(machine.role_index + distance) % len(peers)].host
            threading.Thread(target=receive_bytes, args=[listener], daemon=True).start()
            threading.Thread(target=send_bytes, args=[host], daemon=True).start()
        (link_rate, busy_cores), (receive_rate, _) = map(measure_quarter, (1, receiving_quarter))
        sleep_until(start_time + seconds)
    return {"link_rate": link_rate, "link_busy_cores": busy_cores, "receive_rate": receive_rate}


def measure_round_trips(member: Member, end_time: float) -> dict[str, list[float]]:
    """Connects twice to some storage machines, whose probe port is closed. Some networks delay a first packet."""

    def measure_refusal(host: str) -> float:
        start_time = time.time()
        with suppress(OSError):
            socket.create_connection((host, member.layout.get_probe_port()), SOCKET_TIMEOUT_SECONDS).close()
        return round(1e3 * (time.time() - start_time), 1)

    hosts = [machine.host for machine in member.layout.list_machines("storage")]
    result: dict[str, list[float]] = {"first_round_trips_ms": [], "later_round_trips_ms": []}
    for host in random.sample(hosts, min(ROUND_TRIP_HOST_COUNT, len(hosts))):
        for samples in result.values():
            samples.append(measure_refusal(host))
        if time.time() > end_time:
            break
    return result


def measure_machine(member: Member, start_time: float, seconds: float) -> dict[str, Any]:
    result: dict[str, Any] = measure_link(member, start_time, seconds) | {"core_count": os.cpu_count()}
    if member.machine.role == "storage":
        result |= measure_disk(member.work_directory, seconds / 10)
    else:
        result |= measure_round_trips(member, time.time() + seconds / 4)
    return result | {"md5_rate": measure_cores(seconds / 10)}
