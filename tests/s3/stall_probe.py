"""Measures the stalls of the test machine, independently of the clusters' processes.

After a stall of 100 ms, a gateway may refuse a write whose key has just changed (I11), even by the same client.
"""

import math
import os
import tempfile
import threading
import time

PROBE_INTERVAL_S = 0.01
# The gateway's tolerance, less the interval of its heartbeat.
MIN_STALL_S = 0.08
# A gateway attributes a stall to the requests of the next 100 ms, and may resume later than the probe.
STALL_MARGIN_S = 0.2
ORDER_REFUSAL = b"the request was delayed, and another write may have followed it"
MAX_ATTEMPT_COUNT = 3


class StallProbe(threading.Thread):
    """Sleeps and syncs one byte on the clusters' file system, in a loop."""

    def __init__(self) -> None:
        super().__init__(daemon=True)
        self.iteration_started_at, self.stall_ended_at = math.inf, -math.inf

    def run(self) -> None:
        with tempfile.TemporaryFile() as file:
            while True:
                now = time.monotonic()
                if self.is_iteration_late(now):
                    self.stall_ended_at = now
                self.iteration_started_at = now
                time.sleep(PROBE_INTERVAL_S)
                os.pwrite(file.fileno(), b"0", 0)
                os.fdatasync(file.fileno())

    def is_iteration_late(self, now: float) -> bool:
        return now - self.iteration_started_at >= PROBE_INTERVAL_S + MIN_STALL_S

    def has_stalled_since(self, started_at: float) -> bool:
        return self.is_iteration_late(time.monotonic()) or self.stall_ended_at >= started_at - STALL_MARGIN_S

    def is_refused_by_stall(self, status: int, body: bytes, started_at: float) -> bool:
        """Return whether a response is I11's refusal, and its request has met a stall."""
        return status == 503 and ORDER_REFUSAL in body and self.has_stalled_since(started_at)


# Reports no stall until it is started.
STALL_PROBE = StallProbe()
