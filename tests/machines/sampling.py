"""Samples of a process's metrics and of its machine's CPU time."""

import threading
import time
import urllib.request
from contextlib import suppress
from pathlib import Path

METRIC_NAMES = (
    "catalog_map_sent_bytes_total",
    "disk_background_rate_limit",
    "process_cpu_seconds_total",
    "process_resident_memory_bytes",
    "repair_attempts_in_flight",
    "repair_helper_sent_bytes_total",
    "repair_pending_bytes",
    "repair_received_bytes_total",
    "repair_restored_bytes_total",
)
CLOCK_TICKS_PER_SECOND = 100

Sample = dict[str, float]


class Sampler:
    def __init__(self, metrics_address: str, interval_seconds: float) -> None:
        self.url, self.interval_seconds = f"http://{metrics_address}/metrics", interval_seconds
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        self.samples: list[Sample] = []
        self.stop = threading.Event()
        self.thread = threading.Thread(target=self.run_sampling, daemon=True)
        self.thread.start()

    def run_sampling(self) -> None:
        while True:
            is_last = self.stop.is_set()
            # A paused process gives no sample.
            with suppress(OSError):
                self.samples.append(self.read_sample())
            if is_last:
                return
            self.stop.wait(self.interval_seconds)

    def read_sample(self) -> Sample:
        with self.opener.open(self.url, timeout=2) as response:
            lines = response.read().decode().splitlines()
        pairs = (line.removeprefix("coravel_").split(" ", 1) for line in lines if " " in line)
        user, nice, system, _, _, irq, softirq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
        return {name: float(value) for name, value in pairs if name in METRIC_NAMES} | {
            "time": round(time.time(), 3),
            "busy_seconds": (user + nice + system + irq + softirq) / CLOCK_TICKS_PER_SECOND,
            "steal_seconds": steal / CLOCK_TICKS_PER_SECOND,
        }

    def finish_sampling(self) -> list[Sample]:
        self.stop.set()
        self.thread.join()
        return self.samples
