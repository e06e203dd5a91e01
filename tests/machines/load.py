"""The objects of a run, and `coravel bench load` processes that write, read and verify them."""

import math
import os
import subprocess
import zlib
from dataclasses import dataclass, replace
from itertools import groupby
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


def get_large_objects(layout: Layout, gateway_index: int) -> ObjectRange:
    """Each gateway has its own buckets, and so its own popular files."""
    total_count = 4 * layout.gb_per_node * 1e9 * layout.nodes_per_operator / LARGE_SIZE
    count = math.ceil(total_count / len(layout.list_machines("gateway")))
    return ObjectRange(f"large{gateway_index}", LARGE_SIZE, 0, count)


def get_small_objects(layout: Layout, gateway_index: int) -> ObjectRange:
    count = min(4 * get_large_objects(layout, gateway_index).end, MAX_SMALL_OBJECT_COUNT)
    return ObjectRange(f"small{gateway_index}", SMALL_SIZE, 0, count)


def get_tiny_objects(layout: Layout, gateway_index: int) -> ObjectRange:
    return ObjectRange(f"tiny{gateway_index}", layout.tiny_size, 0, 1)


def merge_indexes(objects: ObjectRange, indexes: list[int]) -> list[ObjectRange]:
    """Returns the fewest ranges in the bucket of `objects` that cover exactly `indexes`."""
    runs = (list(run) for _, run in groupby(enumerate(sorted(indexes)), lambda pair: pair[1] - pair[0]))
    return [replace(objects, start=run[0][1], end=run[-1][1] + 1) for run in runs]


@dataclass(frozen=True)
class LoadClient:
    binary: Path
    endpoint: str
    access_key: dict[str, str]
    log_path: Path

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
        with self.log_path.open("ab") as log:
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": log}
            return subprocess.Popen(command, env=environment, text=True, **pipes)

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
