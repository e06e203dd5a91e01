"""Measures the stalls of the test machine, independently of the clusters' processes.

After a stall of 200 ms, a gateway may refuse a write that overlaps another of its key (I11). A write that follows
another can be refused only after a stall of 1 s, which the gateway cannot tell from a pause of its VM.
"""

import contextlib
import math
import os
import tempfile
import threading
import time
from pathlib import Path

PROBE_INTERVAL_S = 0.01
# The gateway's limits, less the interval of its heartbeat.
MIN_STALL_S, MIN_PAUSE_S = 0.18, 0.98
# A gateway attributes a stall to the requests of the next 200 ms, and may resume later than the probe.
STALL_MARGIN_S = 0.3
ORDER_REFUSAL = b"the request was delayed, and another write may have followed it"
MAX_ATTEMPT_COUNT = 3


class StallProbe(threading.Thread):
    """Sleeps and syncs one byte on the clusters' file system, in a loop."""

    def __init__(self) -> None:
        super().__init__(daemon=True)
        self.iteration_started_at = math.inf
        self.stalls: list[tuple[float, float]] = []

    def run(self) -> None:
        with tempfile.TemporaryFile() as file:
            while True:
                now = time.monotonic()
                if now - self.iteration_started_at >= MIN_STALL_S:
                    self.stalls.append((self.iteration_started_at, now))
                self.iteration_started_at = now
                time.sleep(PROBE_INTERVAL_S)
                os.pwrite(file.fileno(), b"0", 0)
                os.fdatasync(file.fileno())

    def has_stalled_since(self, started_at: float, min_duration_s: float = MIN_STALL_S) -> bool:
        iterations = [(self.iteration_started_at, time.monotonic()), *self.stalls]
        return any(end - start >= min_duration_s and end >= started_at - STALL_MARGIN_S for start, end in iterations)

    def is_refused_by_stall(self, status: int, body: bytes, started_at: float) -> bool:
        """Return whether a response is I11's refusal, and a pause explains it even for a sequential write."""
        return status == 503 and ORDER_REFUSAL in body and self.has_stalled_since(started_at, MIN_PAUSE_S)


class OverlapProbe:
    """Explains the refusal of a write that overlaps another. Upload threads have a low priority, so they can wait
    for a core while `STALL_PROBE` does not."""

    def __init__(self, gateway_pids: list[int]) -> None:
        self.gateway_pids, self.started_at = gateway_pids, time.monotonic()
        self.initial_waits = self.read_cpu_waits()

    def read_cpu_waits(self) -> dict[Path, float]:
        """Return the seconds that each thread has spent in a run queue."""
        waits = {}
        for pid in self.gateway_pids:
            for task in Path(f"/proc/{pid}/task").iterdir():
                with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                    waits[task] = int((task / "schedstat").read_text().split()[1]) / 1e9
        return waits

    def is_refused_by_stall(self, status: int, body: bytes) -> bool:
        if status != 503 or ORDER_REFUSAL not in body:
            return False
        waits = [wait_s - self.initial_waits.get(task, 0) for task, wait_s in self.read_cpu_waits().items()]
        # A request's stall can consist of the waits of several threads.
        return max(waits, default=0) >= MIN_STALL_S / 3 or STALL_PROBE.has_stalled_since(self.started_at)


# Reports no stall until it is started.
STALL_PROBE = StallProbe()
