"""A process that appends samples of its machine and of that machine's servers to a file, until it is killed."""

import argparse
import json
import os
import re
import time
import tomllib
import urllib.request
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

INTERVAL_SECONDS = 0.5
SAMPLES_FILE_NAME = "samples.jsonl"
METRIC_PATTERN = re.compile(
    r"^(?:coravel_)?((?:repair_|client_|catalog_(?:is_leader|leader_changes|failed|applied)"
    r"|catalog_\w+_seconds_(?:sum|count)|node_(?:sent|received|requests)|disk_(?:bytes|cached|queued|background)"
    r"|s3_active|process_resident|ready)\S*) (\S+)$",
    re.MULTILINE,
)
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
BUSY_STATES = ("user", "nice", "system", "irq", "softirq")
TCP_COUNTERS = {"ActiveOpens": "tcp_opens_total", "RetransSegs": "tcp_retransmits_total", "CurrEstab": "tcp_sockets"}
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
SECTOR_SIZE = 512

# The values of one source at one time. A name that contains "_total" is a counter.
Sample = dict[str, float]


def read_process_times(pid: int | str) -> Sample:
    user, system = map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13])
    return {"user_seconds_total": user / TICKS_PER_SECOND, "system_seconds_total": system / TICKS_PER_SECOND}


def read_machine_sample() -> Sample:
    """Of several disks or interfaces the busiest counts, because a stacked device repeats the work of another."""
    ticks = Path("/proc/stat").read_text().split()[1:]
    sample = {f"{name}_seconds_total": int(ticks[index]) / TICKS_PER_SECOND for index, name in enumerate(CPU_STATES)}
    sample["sampler_seconds_total"] = sum(read_process_times("self").values())
    with suppress(OSError):
        for name in ("cpu", "io"):
            microseconds = Path(f"/proc/pressure/{name}").read_text().split()[4].removeprefix("total=")
            sample[f"{name}_pressure_seconds_total"] = int(microseconds) / 1e6
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    for name, column, unit in [
        ("read_bytes", 5, SECTOR_SIZE),
        ("written_bytes", 9, SECTOR_SIZE),
        ("seconds", 12, 1e-3),
    ]:
        sample[f"disk_{name}_total"] = max((int(row[column]) for row in disks), default=0) * unit
    links = [line.split() for line in Path("/proc/net/dev").read_text().splitlines()[2:] if " lo:" not in line]
    for name, column in [("received", 1), ("sent", 9)]:
        sample[f"link_{name}_bytes_total"] = max((int(row[column]) for row in links), default=0)
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    return sample | {label: int(values[names.index(name)]) for name, label in TCP_COUNTERS.items()}


def read_server_sample(metrics_address: str, directory: Path) -> Sample:
    """Raises `OSError` if the server is stopped or paused."""
    opener = urllib.request.OpenerDirector()
    opener.add_handler(urllib.request.HTTPHandler())
    with opener.open(f"http://{metrics_address}/metrics", timeout=2) as response:
        pairs = METRIC_PATTERN.findall(response.read().decode())
    sample = {name.replace('"', ""): float(value) for name, value in pairs}
    return sample | read_process_times((directory / "pid").read_text()) | {"unix_seconds": time.time()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--config", type=Path, required=True, help="each service's metrics address")
    config_path = parser.parse_args().config
    addresses: dict[str, str] = tomllib.loads(config_path.read_text())
    requests: dict[str, Future[Sample]] = {}
    with ThreadPoolExecutor() as pool, config_path.with_name(SAMPLES_FILE_NAME).open("a", buffering=1) as output:
        # A power loss may have cut the last line.
        output.write("\n")
        while True:
            samples = {"machine": read_machine_sample() | {"unix_seconds": time.time()}}
            for service, address in addresses.items():
                if (request := requests.get(service)) and not request.done():
                    continue
                if request and not request.exception():
                    samples[service] = request.result()
                requests[service] = pool.submit(read_server_sample, address, config_path.parents[1] / service)
            output.write(json.dumps(samples) + "\n")
            time.sleep(INTERVAL_SECONDS)


if __name__ == "__main__":
    main()
