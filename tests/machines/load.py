"""The objects of a run, and `coravel bench load` processes that write, read and verify them."""

import math
import os
import subprocess
import zlib
from dataclasses import dataclass, replace
from pathlib import Path

from layout import LARGE_SIZE, SMALL_SIZE, Layout

MAX_SMALL_OBJECT_COUNT = 100

# The scheduled Unix time, the object's index, and the latency in ms, which is infinite after a failure.
Request = tuple[float, int, float]


@dataclass(frozen=True)
class ObjectRange:
    bucket: str
    size: int
    start: int
    end: int

    def count_bytes(self) -> int:
        return (self.end - self.start) * self.size


def get_large_objects(layout: Layout) -> ObjectRange:
    """Each gateway reads its own hospital's buckets, as each hospital has its own popular files."""
    total_count = 4 * layout.gb_per_node * 1e9 * layout.nodes_per_operator / LARGE_SIZE
    return ObjectRange("large", LARGE_SIZE, 0, math.ceil(total_count / len(layout.list_machines("gateway"))))


def get_small_objects(layout: Layout) -> ObjectRange:
    return ObjectRange("small", SMALL_SIZE, 0, min(4 * get_large_objects(layout).end, MAX_SMALL_OBJECT_COUNT))


@dataclass(frozen=True)
class LoadClient:
    binary: Path
    endpoint: str
    access_key: dict[str, str]

    def start_load(self, mode: str, objects: ObjectRange, rate: float = 0) -> "subprocess.Popen[str]":
        environment = {
            **os.environ,
            "AWS_ACCESS_KEY_ID": self.access_key["access_key"],
            "AWS_SECRET_ACCESS_KEY": self.access_key["secret_key"],
        }
        values = {
            "endpoint": self.endpoint,
            "bucket": objects.bucket,
            "object-size": objects.size,
            "first-index": objects.start,
            "object-count": objects.end,
            "seed": zlib.crc32(objects.bucket.encode()),
            "concurrency": 3,
            "rate": rate,
        }
        command = [str(self.binary), "bench", "load", mode, *(f"--{name}={value}" for name, value in values.items())]
        return subprocess.Popen(command, env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def count_failures(self, mode: str, objects: ObjectRange, retry_count: int = 0) -> tuple[int, int]:
        """Visits each object. Returns how many requests failed, and how many objects failed in every attempt."""
        requests = finish_load(self.start_load(mode, objects))
        failed_indexes = set(range(objects.start, objects.end)) - {
            index for _, index, ms in requests if math.isfinite(ms)
        }
        if not retry_count:
            return len(failed_indexes), len(failed_indexes)
        ranges = [replace(objects, start=index, end=index + 1) for index in failed_indexes]
        retries = [self.count_failures(mode, failed, retry_count - 1) for failed in ranges]
        return len(failed_indexes) + sum(counts[0] for counts in retries), sum(counts[1] for counts in retries)


def finish_load(process: "subprocess.Popen[str]") -> list[Request]:
    """Ends an open loop, and waits for the requests in flight."""
    rows = (line.split(",") for line in process.communicate()[0].splitlines())
    return [(float(time), int(index), float(latency_ms)) for time, index, latency_ms in rows]
