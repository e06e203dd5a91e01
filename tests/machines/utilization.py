"""Where the machines' time went, and the least time that their measured capacity permits."""

import math
from collections import Counter
from collections.abc import Iterable
from itertools import pairwise
from statistics import mean

from layout import LARGE_SIZE, SMALL_SIZE
from records import Interval, MachineHistory, Record, Series
from sampling import BUSY_STATES

HELPER_COUNT = 4


def compute_percentile(values: Iterable[float], percent: int) -> float:
    ordered = sorted(values)
    return ordered[max(math.ceil(len(ordered) * percent / 100) - 1, 0)] if ordered else math.nan


def list_percentiles(values: Iterable[float], percents: tuple[int, ...] = (0, 10, 50, 90, 100)) -> list[float]:
    ordered = sorted(values)
    return [round(compute_percentile(ordered, percent), 2) for percent in percents]


def list_servers(machines: list[MachineHistory], prefix: str = "") -> list[Series]:
    items = (item for machine in machines for item in machine.series.items())
    return [series for name, series in items if name != "machine" and name.startswith(prefix)]


def sum_increases(machines: list[MachineHistory], prefix: str, interval: Interval) -> float:
    return sum(series.compute_increase(prefix, interval) for series in list_servers(machines))


def get_wait_cause(servers: list[Series], unix_time: float) -> str:
    """Names what an idle core waits for, by the furthest state that a server of its machine is in."""
    for name, cause in [
        ("repair_receiving_attempts", "wait_for_blocks"),
        ("repair_attempts_in_flight", "wait_for_first_block"),
        ("repair_helper_streams", "wait_for_chain_neighbors"),
        ("s3_active_requests", "wait_for_nodes"),
    ]:
        if any(series.interpolate_value(name, unix_time) >= 0.5 for series in servers):
            return cause
    return "no_work"


def compute_time_shares(machine: MachineHistory, interval: Interval) -> dict[str, float]:
    """Returns shares of the time of all cores, which add up to 1.

    `other_processes` is the remaining busy time: network processing outside Coravel, and a gateway's load client.
    """
    series, servers = machine.series["machine"], list_servers([machine])

    def get_seconds(state: str, part: Interval = interval) -> float:
        return series.compute_increase(f"{state}_seconds_total", part)

    seconds = Counter(
        coravel_user=sum_increases([machine], "user_seconds_total", interval),
        coravel_system=sum_increases([machine], "system_seconds_total", interval),
        sampler=get_seconds("sampler"),
    )
    seconds["other_processes"] = sum(map(get_seconds, BUSY_STATES)) - seconds.total()
    seconds.update(steal=get_seconds("steal"), wait_for_disk=get_seconds("iowait"))
    times = [unix_time for unix_time, _ in series.list_values("unix_seconds", interval)]
    for part in pairwise([interval[0], *times, interval[1]]):
        seconds[get_wait_cause(servers, mean(part))] += get_seconds("idle", part)
    return {name: value / (seconds.total() or 1) for name, value in seconds.items()}


def compute_idle_share(machine: MachineHistory, interval: Interval) -> float:
    return sum(share for name, share in compute_time_shares(machine, interval).items() if name[:4] in ("wait", "no_w"))


def summarize_utilization(machines: list[MachineHistory], interval: Interval) -> Record:
    """Lists have the minimum, the 10th, 50th and 90th percentiles, and the maximum of the machines."""
    shares: Counter[str] = Counter()
    for machine in machines:
        shares.update(compute_time_shares(machine, interval))

    def list_rates(name: str, unit: float) -> list[float]:
        increases = (machine.series["machine"].compute_increase(name, interval) for machine in machines)
        return list_percentiles(increase / (interval[1] - interval[0]) / unit for increase in increases)

    sizes = (item.list_values("process_resident_memory_bytes", interval) for item in list_servers(machines))
    return {
        "core_percent": {name: round(100 * total / len(machines), 1) for name, total in shares.items()},
        "idle_percent": list_percentiles(100 * compute_idle_share(machine, interval) for machine in machines),
        "disk_busy_percent": list_rates("disk_seconds_total", 0.01),
        "sent_mb_per_second": list_rates("link_sent_bytes_total", 1e6),
        "received_mb_per_second": list_rates("link_received_bytes_total", 1e6),
        "tcp_opens_per_second": list_rates("tcp_opens_total", 1),
        "peak_rss_mb": round(max((size for values in sizes for _, size in values), default=0) / 1e6),
    }


def compute_limits(targets: list[MachineHistory], helpers: list[MachineHistory], interval: Interval) -> Record:
    """Returns the seconds that each resource needs for the restored bytes, if it were evenly used.

    The measured rate of reads and uploads is subtracted from each capacity. Empty without the step `probe`.
    """
    if not all("probe" in machine.results for machine in targets + helpers):
        return {}
    size = sum_increases(targets, "repair_restored_bytes_total", interval)

    def compute_seconds(machines: list[MachineHistory], capacity: str, foreground_counter: str) -> float:
        foreground_rate = sum_increases(machines, foreground_counter, interval) / (interval[1] - interval[0])
        return size / (sum(machine.results["probe"][capacity] for machine in machines) - foreground_rate)

    limits = {
        "helper_links": HELPER_COUNT * compute_seconds(helpers, "link_rate", "node_sent_bytes_total"),
        "helper_disks": HELPER_COUNT * compute_seconds(helpers, "disk_read_rate", "node_sent_bytes_total"),
        "target_links": compute_seconds(targets, "receive_rate", "node_received_bytes_total"),
        "target_disks": compute_seconds(targets, "disk_write_rate", "node_received_bytes_total"),
    }
    return {name: round(seconds, 1) for name, seconds in limits.items()}


def compute_read_limit(gateways: list[MachineHistory], step: str, interval: Interval) -> Record:
    """Returns the latency of the large reads if each gateway served its arrivals in order, at its link's rate.

    Nodes, round trips and uploads take no time. Empty without the step `probe`.
    """
    sizes, latencies = {"large_reads": LARGE_SIZE, "small_reads": SMALL_SIZE}, []
    for results in (gateway.results for gateway in gateways if gateway.results.keys() >= {"probe", step}):
        requests, end_time = results[step]["requests"], 0.0
        for time, size in sorted((row[0], size) for kind, size in sizes.items() for row in requests.get(kind, [])):
            end_time = max(end_time, time) + size / results["probe"]["receive_rate"]
            if size == LARGE_SIZE and interval[0] <= time < interval[1]:
                latencies.append(1e3 * (end_time - time))
    return {f"p{percent}_ms": round(compute_percentile(latencies, percent)) for percent in (50, 99) if latencies}
