"""Prints the figures of each round, from a directory with every machine's output. MB and GB are decimal."""

import json
import math
import sys
from bisect import bisect_right
from pathlib import Path
from statistics import mean
from typing import Any

from layout import LARGE_SIZE
from sampling import Sample

Record = dict[str, Any]
Interval = tuple[float, float]
STEP_SECONDS = 0.25
FIRST_SECONDS = 5


def compute_percentile(values: list[float], percent: int) -> float:
    return sorted(values)[max(math.ceil(len(values) * percent / 100) - 1, 0)] if values else math.nan


def interpolate_value(samples: list[Sample], name: str, time: float) -> float:
    if not samples:
        return 0
    index = bisect_right(samples, time, key=lambda sample: sample["time"])
    before, after = samples[max(index - 1, 0)], samples[min(index, len(samples) - 1)]
    weight = (time - before["time"]) / (after["time"] - before["time"]) if after["time"] > before["time"] else 0
    return (1 - weight) * before.get(name, 0) + weight * after.get(name, 0)


def list_rates(machines: list[Record], name: str, interval: Interval) -> list[float]:
    values = ([interpolate_value(machine["samples"], name, time) for time in interval] for machine in machines)
    return [(last - first) / (interval[1] - interval[0]) for first, last in values]


def summarize_requests(gateways: list[Record], kind: str, interval: Interval) -> Record:
    """Covers the requests that were scheduled in `interval`."""
    latencies = [ms for gateway in gateways for time, _, ms in gateway[kind] if interval[0] <= time < interval[1]]
    return {
        "count": len(latencies),
        "failed": sum(map(math.isinf, latencies)),
        "p50_ms": compute_percentile(latencies, 50),
        "p99_ms": compute_percentile(latencies, 99),
    }


def summarize_cores(machines: list[Record], interval: Interval) -> Record:
    """Gives the mean and the maximum for Coravel, the whole machine, and what its host withheld."""
    names = {"process": "process_cpu_seconds_total", "machine": "busy_seconds", "steal": "steal_seconds"}
    rates = {label: list_rates(machines, name, interval) for label, name in names.items()}
    peak_bytes = max(
        item.get("process_resident_memory_bytes", 0) for machine in machines for item in machine["samples"]
    )
    cores = {label: [round(mean(values), 2), round(max(values), 2)] for label, values in rates.items()}
    return cores | {"peak_rss_mb": round(peak_bytes / 1e6)}


def summarize_round(record: Record) -> Record:
    """The rate counts a quarter of the acknowledged bytes, from the loss to the status that shows the last segment."""
    groups: dict[str, list[Record]] = {}
    for machine in record["machines"]:
        is_target = machine["slot"] == record["round"]["replaced_slot"]
        groups.setdefault("target" if is_target else machine["role"], []).append(machine)
    gateways, targets = groups["gateway"], groups["target"]
    rebuild = start, end = record["loss_time"], record["end_time"]
    write_ends = [time + ms / 1e3 for gateway in gateways for time, _, ms in gateway["writes"] if math.isfinite(ms)]
    lost_bytes = (
        sum(gateway["stored_bytes"] for gateway in gateways) + LARGE_SIZE * sum(time < start for time in write_ends)
    ) / 4

    def sum_targets(name: str, time: float) -> float:
        return sum(interpolate_value(target["samples"], name, time) for target in targets)

    times = [start + STEP_SECONDS * step for step in range(math.ceil((end - start) / STEP_SECONDS))]
    final_bytes = sum_targets("repair_restored_bytes_total", end + 1)
    tail_start = next(
        (item for item in times if sum_targets("repair_restored_bytes_total", item) >= 0.95 * final_bytes), end
    )
    target_rates = list_rates(targets, "repair_restored_bytes_total", (start, (start + end) / 2))
    intervals = {
        "healthy": (record["healthy_time"], start),
        "first_5s": (start, start + FIRST_SECONDS),
        "rebuild": rebuild,
    }
    summary = {
        "round": record["round"]["index"],
        "missing_machines": record["missing_machines"],
        "is_complete": record["status"] is not None,
        "lost_gb": round(lost_bytes / 1e9, 1),
        "seconds": round(end - start, 1),
        "gb_per_second": round(lost_bytes / (end - start) / 1e9, 3),
        "mb_per_second_per_node": round(lost_bytes / (end - start) / record["nodes_per_operator"] / 1e6, 1),
        "tail_time_ratio": round((end - tail_start) / (end - start), 3),
        "received_to_lost_ratio": round(sum_targets("repair_received_bytes_total", end) / lost_bytes, 3),
        "pending_percent_by_tenth": [
            round(100 * sum_targets("repair_pending_bytes", start + (end - start) * item / 10) / lost_bytes)
            for item in range(1, 10)
        ],
        "first_half_target_mb_per_second": [
            round(compute_percentile(target_rates, item) / 1e6) for item in (0, 10, 50, 90, 100)
        ],
        "map_mb": round(
            sum(list_rates(groups["catalog"], "catalog_map_sent_bytes_total", rebuild)) * (end - start) / 1e6
        ),
        "paced_helper_count": sum(
            any(item.get("disk_background_rate_limit") for item in helper["samples"]) for helper in groups["storage"]
        ),
        "written_bytes": LARGE_SIZE * len(write_ends),
        "cores": {role: summarize_cores(machines, rebuild) for role, machines in groups.items()},
    }
    for kind in ("small_reads", "large_reads", "writes"):
        summary[kind] = {name: summarize_requests(gateways, kind, interval) for name, interval in intervals.items()}
    summary["worst_gateway_p99_ms"] = sorted(
        summarize_requests([item], "small_reads", rebuild)["p99_ms"] for item in gateways
    )[-3:]
    if pause := record["pause_interval"]:
        counts = [sum_targets("repair_attempts_in_flight", item) for item in times if pause[0] <= item < pause[1]]
        summary["in_flight_during_pause"] = [round(compute_percentile(counts or [0], item)) for item in (0, 50, 100)]
        summary["gb_per_second_during_pause"] = round(
            sum(list_rates(targets, "repair_restored_bytes_total", pause)) / 1e9, 3
        )
    return summary


def merge_records(records: list[Record]) -> Record:
    """A machine that lost power during the round has no record, so the sums of samples omit item."""
    [admin] = [record for record in records if record["role"] == "admin"]
    missing_indexes = set(range(admin["machine_count"])) - {record["index"] for record in records}
    machines = [record for record in records if record.get("samples")]
    return admin | {"machines": machines, "missing_machines": sorted(missing_indexes)}


if __name__ == "__main__":
    paths = list(Path(sys.argv[1]).rglob("round*.json"))
    for name in sorted({path.name for path in paths}):
        records = [json.loads(path.read_text()) for path in paths if path.name == name]
        print(json.dumps(summarize_round(merge_records(records))))
