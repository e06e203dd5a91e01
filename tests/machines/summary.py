"""Prints one line of JSON for each measured step, from a directory with every machine's output.

MB and GB are decimal. Times are seconds from the loss of the operator, or from the start of the step.
"""

import json
import math
import re
import sys
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from itertools import chain, pairwise
from pathlib import Path
from statistics import median

from layout import LARGE_SIZE
from records import Interval, MachineHistory, Record, Series, count_messages, load_histories
from utilization import (
    compute_idle_share,
    compute_limits,
    compute_percentile,
    compute_read_limit,
    compute_time_shares,
    list_percentiles,
    list_servers,
    sum_increases,
    summarize_utilization,
)

FIRST_SECONDS = 5
GAUGE_DELAY_SECONDS = 2
STRAGGLER_COUNT = 5
MAX_STEAL_SHARE = 0.1
PHASE_PERCENTS = (50, 90, 100)
FAILURE_PATTERN = re.compile(r"requests failed, after p50_ms=([\d.]+) p99_ms=([\d.]+)")
RESTORED_BYTES = "repair_restored_bytes_total"


@dataclass(frozen=True)
class TargetProgress:
    machine: MachineHistory
    size: float
    first_attempt_time: float
    first_byte_time: float
    end_time: float


def select_role(machines: list[MachineHistory], role: str) -> list[MachineHistory]:
    return [machine for machine in machines if machine.role == role]


def summarize_latencies(values: list[float]) -> Record:
    return {
        "count": len(values),
        "failed": sum(map(math.isinf, values)),
        "p50_ms": compute_percentile(values, 50),
        "p99_ms": compute_percentile(values, 99),
    }


def summarize_requests(results: list[Record], interval: Interval) -> Record:
    """Covers the requests that were scheduled in `interval`. A failure counts as an infinite latency."""
    latencies: dict[str, list[float]] = {}
    for result in results:
        for kind, requests in result["requests"].items():
            latencies.setdefault(kind, []).extend(ms for time, _, ms in requests if interval[0] <= time < interval[1])
    return {kind: summarize_latencies(values) for kind, values in latencies.items()}


def summarize_reads_by_steal(gateways: list[MachineHistory], step: str, interval: Interval) -> Record:
    """Splits the large reads by whether the host withheld `MAX_STEAL_SHARE` of their gateway's cores."""
    latencies: dict[str, list[float]] = {"low": [], "high": []}
    for gateway in (gateway for gateway in gateways if step in gateway.results):
        for time, _, ms in gateway.results[step]["requests"].get("large_reads", []):
            if interval[0] <= time < interval[1]:
                share = compute_time_shares(gateway, (time - 0.25, time + 0.75))["steal"]
                latencies["low" if share < MAX_STEAL_SHARE else "high"].append(ms)
    return {name: summarize_latencies(values) for name, values in latencies.items()}


def measure_progress(machine: MachineHistory, series: Series, interval: Interval) -> TargetProgress:
    """A target ends with the last byte that it restores before it reports no backlog, which can take it a second."""
    start_time, end_time = interval[0], interval[1] + GAUGE_DELAY_SECONDS

    def count_bytes(time: float) -> float:
        return series.compute_increase(RESTORED_BYTES, (start_time, time))

    def find_time(name: str, is_reached: Callable[[float, float], bool]) -> float:
        values = series.list_values(name, (start_time, end_time))
        return next((time for time, value in values if is_reached(time, value)), end_time)

    half_size = count_bytes(end_time) / 2
    size = count_bytes(find_time("repair_pending_bytes", lambda time, size: not size and count_bytes(time) > half_size))
    return TargetProgress(
        machine,
        size,
        first_attempt_time=find_time("repair_batches_total", lambda _, count: count > 0),
        first_byte_time=find_time("repair_received_bytes_total", lambda _, size: size > 0),
        end_time=min(find_time(RESTORED_BYTES, lambda time, _: count_bytes(time) >= size), interval[1]),
    )


def describe_straggler(target: TargetProgress, targets: list[TargetProgress], start_time: float) -> Record:
    """Ratios are to the median target."""
    machine = target.machine
    description = {
        "machine": machine.index,
        "end": round(target.end_time - start_time, 1),
        "size_ratio": round(target.size / (median(other.size for other in targets) or 1), 2),
        "idle_percent": round(100 * compute_idle_share(machine, (start_time, target.end_time))),
        "steal_percent": round(100 * compute_time_shares(machine, (start_time, target.end_time))["steal"]),
    }
    for name in ("link_rate", "disk_write_rate", "md5_rate") if "probe" in machine.results else ():
        rates = [other.machine.results["probe"][name] for other in targets if "probe" in other.machine.results]
        description[f"{name}_ratio"] = round(machine.results["probe"][name] / median(rates), 2)
    return description


def count_outcomes(servers: list[Series], interval: Interval) -> Counter[str]:
    counts: Counter[str] = Counter()
    for series in servers:
        for name in (name for name in series.columns if name.startswith("repair_attempts_total")):
            counts[name.partition("=")[2].rstrip("}")] += round(series.compute_increase(name, interval))
    return +counts


def summarize_round(machines: list[MachineHistory], name: str, admin: Record) -> Record:
    """The rate counts a quarter of the acknowledged bytes, from the loss to the status that shows the last segment."""
    slots = [round_["replaced_slot"] for round_ in admin["rounds"]]
    groups = {
        "targets": [machine for machine in machines if machine.slot in slots],
        "helpers": [machine for machine in select_role(machines, "storage") if machine.slot not in slots],
        "gateways": select_role(machines, "gateway"),
        "catalog": select_role(machines, "catalog"),
    }
    rebuild = start, end = admin["loss_time"], admin["end_time"]
    loads = [gateway.results[name] for gateway in groups["gateways"] if name in gateway.results]
    write_count = sum(time + ms / 1e3 < start for load in loads for time, _, ms in load["requests"].get("writes", []))
    lost_bytes = len(slots) * (sum(load["stored_bytes"] for load in loads) + LARGE_SIZE * write_count) / 4
    targets = [
        measure_progress(machine, series, rebuild)
        for machine in groups["targets"]
        for series in list_servers([machine], "standby")
    ]
    targets.sort(key=lambda target: target.end_time)
    until_90_percent = start, compute_percentile((target.end_time for target in targets), 90)
    intervals = {
        "healthy": (admin["healthy_time"], start),
        "first_5s": (start, start + FIRST_SECONDS),
        "rebuild": rebuild,
    } | ({"pause": admin["pause_interval"]} if admin["pause_interval"] else {})
    tenths = [start + (end - start) * tenth / 10 for tenth in range(11)]
    return {
        "is_complete": admin["is_complete"],
        "interrupted_machines": [
            machine.index for machine in select_role(machines, "storage") if name not in machine.results
        ],
        "missing_machines": sorted(set(range(admin["machine_count"])) - {machine.index for machine in machines}),
        "lost_gb": round(lost_bytes / 1e9, 1),
        "seconds": round(end - start, 1),
        "limit_seconds": compute_limits(groups["targets"], groups["helpers"], rebuild),
        "gb_per_second": round(lost_bytes / (end - start) / 1e9, 3),
        "mb_per_second_per_node": round(lost_bytes / (end - start) / len(targets) / 1e6, 1),
        "gb_per_second_by_tenth": [
            round(sum_increases(groups["targets"], RESTORED_BYTES, (first, last)) / (last - first) / 1e9, 2)
            for first, last in pairwise(tenths)
        ],
        "replacement_seconds": round(admin["replacement_time"] - start, 1),
        "phases": {
            phase: list_percentiles((getattr(target, f"{phase}_time") - start for target in targets), PHASE_PERCENTS)
            for phase in ("first_attempt", "first_byte", "end")
        },
        "stragglers": [describe_straggler(target, targets, start) for target in targets[-STRAGGLER_COUNT:]],
        "attempts": count_outcomes(list_servers(groups["targets"]), rebuild),
        "received_to_lost_ratio": round(
            sum_increases(groups["targets"], "repair_received_bytes_total", rebuild) / lost_bytes, 3
        ),
        "load_client_cores": list_percentiles(load["client_cpu_seconds"] / admin["load_seconds"] for load in loads),
        "utilization": {role: summarize_utilization(group, until_90_percent) for role, group in groups.items()},
        "requests": {label: summarize_requests(loads, interval) for label, interval in intervals.items()},
        "large_reads_by_steal": summarize_reads_by_steal(groups["gateways"], name, rebuild),
        "large_read_limit": compute_read_limit(groups["gateways"], name, rebuild),
    }


def summarize_stages(machines: list[MachineHistory], name: str, admin: Record) -> Iterator[Record]:
    loads = [gateway.results[name] for gateway in select_role(machines, "gateway") if name in gateway.results]
    start_time = admin["start_time"]
    for stage in admin["stages"]:
        interval = start_time, start_time + stage["seconds"]
        start_time = interval[1]
        roles = ("storage", "gateway", "catalog")
        utilization = {role: summarize_utilization(select_role(machines, role), interval) for role in roles}
        replicas = list_servers(select_role(machines, "catalog"))
        counts = (series.compute_increase("catalog_leader_changes", interval) for series in replicas)
        yield stage | {
            "requests": summarize_requests(loads, interval),
            "leader_change_count": round(max(counts, default=0)),
            "utilization": utilization,
        }


def summarize_failure_durations(machines: list[MachineHistory]) -> Record:
    """Lists the percentiles, among the load processes with a failure, of the time that their failures took."""
    matches = (FAILURE_PATTERN.search(line) for machine in machines for _, line in machine.load_errors)
    columns = zip(*(map(float, match.groups()) for match in matches if match), strict=True)
    return dict(zip(("p50_ms", "p99_ms"), map(list_percentiles, columns), strict=False))


def summarize_probes(probes: list[Record]) -> Record:
    def list_values(name: str) -> list[float]:
        values = [probe[name] for probe in probes]
        if name.endswith("_ms"):
            return list_percentiles(chain(*values), (50, 90, 99))
        return list_percentiles(value / (1e6 if name.endswith("_rate") else 1) for value in values)

    return {name: list_values(name) for name in probes[0]}


def summarize_visit(results: list[Record]) -> Record:
    durations = (result["end_time"] - result["start_time"] for result in results)
    names = ("size_bytes", "failed_request_count", "failed_object_count")
    totals = {name: sum(result[name] for result in results) for name in names}
    return totals | {"gateway_count": len(results), "seconds": list_percentiles(durations, PHASE_PERCENTS)}


def summarize_steps(machines: list[MachineHistory]) -> Iterator[Record]:
    def list_results(role: str, name: str) -> list[Record]:
        return [machine.results[name] for machine in select_role(machines, role) if name in machine.results]

    messages = (message for machine in machines for message in machine.messages)
    load_errors = (message for machine in machines for message in machine.load_errors)
    yield {
        "step": "logs",
        "messages": count_messages(messages),
        "load_errors": count_messages(load_errors),
        "failure_durations": summarize_failure_durations(machines),
    }
    for role in ("storage", "gateway"):
        if probes := list_results(role, "probe"):
            yield {"step": "probe", "role": role} | summarize_probes(probes)
    for name in ("preload", "verify"):
        if results := list_results("gateway", name):
            yield {"step": name} | summarize_visit(results)
    for name, result in select_role(machines, "admin")[0].results.items():
        if name.startswith("round"):
            yield {"step": name} | summarize_round(machines, name, result)
        elif name.startswith("load"):
            yield from ({"step": name} | summary for summary in summarize_stages(machines, name, result))


if __name__ == "__main__":
    for summary in summarize_steps(load_histories(Path(sys.argv[1]))):
        print(json.dumps(summary))
