"""Measure one gateway under overload and with slow clients, on a new cluster of real processes.

    cargo build --release -p coravel -p coravel-http-load
    python tests/s3/measure_admission.py overload --size 60000000 [--upload] [--factors 1.5 5]
    unshare -rn python tests/s3/measure_admission.py --link-mbit 1000 overload --size 300000
    python tests/s3/measure_admission.py slow-clients
    python tests/s3/measure_admission.py closed-loop --size 60000000

CORAVEL_BINARY selects the release. Each result is one JSON line; an error is an infinite latency.
"""

import argparse
import json
import math
import os
import re
import resource
import subprocess
import tempfile
import time
from pathlib import Path
from typing import NamedTuple
from urllib.parse import urlsplit

from cluster import REPOSITORY, run_command, start_cluster

GENERATOR = os.environ.get("CORAVEL_HTTP_LOAD", REPOSITORY / "target/release/coravel-http-load")
CAPACITY_DURATION_S = 8
UNFINISHED_STATUS = 1


class Outcome(NamedTuple):
    start: float
    end: float
    status: int
    error: str

    @property
    def latency_ms(self):
        return (self.end - self.start) * 1000 if self.status == 200 else math.inf


def compute_quantile(values, fraction):
    values = sorted(values)
    value = values[min(len(values) - 1, int(len(values) * fraction))] if values else 0
    return round(value) if math.isfinite(value) else "inf"


def summarize_outcomes(outcomes):
    latencies = [outcome.latency_ms for outcome in outcomes]
    quantiles = {f"p{percent}_ms": compute_quantile(latencies, percent / 100) for percent in [50, 99]}
    return {"count": len(latencies), "errors": latencies.count(math.inf), **quantiles}


def compute_goodput(outcomes, end):
    """Return the successes per second after the first third of the time."""
    start = end / 3
    return sum(outcome.status == 200 and start <= outcome.end < end for outcome in outcomes) / (end - start)


def collect_outcomes(generator, output_file):
    assert generator.wait(timeout=300) == 0, "the load generator failed"
    rows = (line.split(" ", 3) for line in output_file.read_text().splitlines())
    return [Outcome(float(start), float(end), int(status), error.strip()) for start, end, status, error in rows]


class Workload:
    """Downloads or uploads of one size, with an access key of their own unless `key` is given."""

    def __init__(self, cluster, size, is_upload=False, gateway_index=0, key=None):
        key = key or json.loads(cluster.run_gateway_command("access-key", "create", "--read", "*", "--write", "*"))
        s3, directory = cluster.create_client(gateway_index, key), Path(tempfile.mkdtemp(dir=cluster.directory))
        bucket, content = f"bucket-{os.urandom(8).hex()}", os.urandom(size)
        s3.create_bucket(Bucket=bucket)
        if is_upload:
            names = [str(index) for index in range(2000)]
        else:
            names = ["0", "1", "0", "2", "0", "1", "0", "3"]
            for name in set(names):
                s3.put_object(Bucket=bucket, Key=name, Body=content)
        operation = "put_object" if is_upload else "get_object"
        urls = [urlsplit(s3.generate_presigned_url(operation, {"Bucket": bucket, "Key": name})) for name in names]
        (directory / "targets").write_text("".join(f"{url.path}?{url.query}\n" for url in urls))
        (directory / "content").write_bytes(content)
        self.output_file = directory / "outcomes"
        self.command = [GENERATOR, "--address", urls[0].netloc, *(["--upload"] if is_upload else [])]
        self.command += ["--targets-file", directory / "targets", "--content-file", directory / "content"]

    def start_load(self, **options):
        arguments = [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
        with self.output_file.open("w") as output:
            self.process = subprocess.Popen(self.command + arguments, stdout=output)
        return self

    def collect_outcomes(self):
        return collect_outcomes(self.process, self.output_file)


def limit_link(cluster, mbit):
    """Limit each direction of the first gateway's traffic with its clients and the nodes."""
    run_command("tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb")
    node_ports = [node["listen_address"].rpartition(":")[2] for node in cluster.list_processes(role="node")]
    s3_port = urlsplit(cluster.get_gateway()["s3_endpoint"]).port
    for index, (node_field, s3_field) in enumerate([("sport", "dport"), ("dport", "sport")], 1):
        commands = [f"class add dev lo parent 1: classid 1:{index} htb rate {mbit}mbit burst 1m cburst 1m"]
        commands.append(f"qdisc add dev lo parent 1:{index} bfifo limit {mbit * 2500}")
        for field, port in [(s3_field, s3_port), *((node_field, port) for port in node_ports)]:
            commands.append(
                f"filter add dev lo parent 1: protocol ip u32 match ip {field} {port} 0xffff flowid 1:{index}"
            )
        for command in commands:
            run_command("tc", *command.split())


def count_unready_probes(cluster, workload):
    count = 0
    while workload.process.poll() is None:
        count += not cluster.is_ready(cluster.get_gateway())
        time.sleep(0.2)
    return count


def read_cpu_seconds(cluster, process=None):
    fields = (
        Path(f"/proc/{cluster.get_pid(process or cluster.get_gateway())}/stat").read_text().rpartition(") ")[2].split()
    )
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def read_peak_memory_mib(cluster):
    status = Path(f"/proc/{cluster.get_gateway()['pid']}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) >> 10


def measure_overload(cluster, options):
    workload, other = Workload(cluster, options.size, options.upload), Workload(cluster, 1024)
    if options.link_mbit:
        limit_link(cluster, options.link_mbit)
    else:
        cores = sorted(os.sched_getaffinity(0))[-options.cores :]
        run_command("taskset", "-apc", ",".join(map(str, cores)), cluster.get_gateway()["pid"])
    seconds, client_count = options.seconds, 8 if options.size > 10_000_000 else 128
    cpu_seconds = read_cpu_seconds(cluster)
    outcomes = workload.start_load(seconds=CAPACITY_DURATION_S, client_count=client_count).collect_outcomes()
    capacity = compute_goodput(outcomes, CAPACITY_DURATION_S)
    capacity_cores = (read_cpu_seconds(cluster) - cpu_seconds) / CAPACITY_DURATION_S
    for factor in options.factors:
        other.start_load(seconds=seconds, rates=20)
        workload.start_load(seconds=f"{seconds},6", rates=f"{factor * capacity},{0.3 * capacity}")
        cpu_seconds = read_cpu_seconds(cluster)
        unready_count = count_unready_probes(cluster, other)
        cpu_seconds = read_cpu_seconds(cluster) - cpu_seconds
        unready_count += count_unready_probes(cluster, workload)
        outcomes = workload.collect_outcomes()
        refusals = [(outcome.end - outcome.start) * 1000 for outcome in outcomes if outcome.status == 503]
        # Normal is a success within half a second plus the time of four transfers.
        abnormal = [outcome.start for outcome in outcomes if outcome.latency_ms > 500 + 4000 / capacity]
        yield {
            "factor": factor,
            "capacity_per_s": round(capacity, 1),
            "capacity_cores": round(capacity_cores, 2),
            "goodput_percent": round(100 * compute_goodput(outcomes, seconds) / capacity),
            "gateway_cores": round(cpu_seconds / seconds, 2),
            "refused": len(refusals),
            "failed": sum(outcome.status not in (200, 503) for outcome in outcomes),
            "refusal_ms": [compute_quantile(refusals, fraction) for fraction in [0.5, 0.99]],
            "success_p99_ms": compute_quantile([it.latency_ms for it in outcomes if it.status == 200], 0.99),
            "recovery_s": round(max([seconds, *abnormal]) - seconds, 1),
            "unready_probes": unready_count,
            "other_key": summarize_outcomes(other.collect_outcomes()),
            "peak_mib": read_peak_memory_mib(cluster),
        }


def measure_closed_loop(cluster, options):
    workload = Workload(cluster, options.size, options.upload)
    outcomes = workload.start_load(seconds=options.seconds, client_count=options.clients).collect_outcomes()
    finished = [outcome for outcome in outcomes if outcome.status != UNFINISHED_STATUS]
    yield {"goodput_per_s": round(compute_goodput(outcomes, options.seconds), 1), **summarize_outcomes(finished)}


def measure_slow_clients(cluster, options):
    hospital_key = cluster.description["second_hospital_s3"]
    probes = {
        "small_read": (Workload(cluster, 1024), 100),
        "small_write": (Workload(cluster, 1024, is_upload=True), 50),
        "large_read": (Workload(cluster, 60_000_000), 4),
        "other_hospital": (Workload(cluster, 4_000_000, gateway_index=1, key=hospital_key), 20),
    }

    def run_probes():
        for workload, rate in probes.values():
            workload.start_load(seconds=options.seconds, rates=rate)
        return {name: summarize_outcomes(workload.collect_outcomes()) for name, (workload, _) in probes.items()}

    uploads, downloads = Workload(cluster, 60_000_000, is_upload=True), Workload(cluster, 60_000_000)
    yield {"phase": "before", **run_probes()}
    ramp_s = 20
    seconds = ramp_s + options.seconds + 1
    uploads.start_load(seconds=seconds, client_count=options.uploads, bytes_per_second=100_000)
    downloads.start_load(seconds=seconds, client_count=options.downloads, bytes_per_second=50_000)
    time.sleep(ramp_s)
    result = {"phase": "during", **run_probes(), "peak_mib": read_peak_memory_mib(cluster)}
    for name, workload in [("uploads", uploads), ("downloads", downloads)]:
        outcomes = workload.collect_outcomes()
        running = [it for it in outcomes if it.status == UNFINISHED_STATUS and it.start < ramp_s]
        result[name] = {"running": len(running), "errors": sum(it.status != UNFINISHED_STATUS for it in outcomes)}
    yield result


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seconds", type=int, default=8, help="the duration of each measured phase")
    parser.add_argument("--cores", type=int, default=1, help="the gateway's cores under overload")
    parser.add_argument("--link-mbit", type=int, help="limit the link instead; needs a new network namespace")
    commands = parser.add_subparsers(required=True)
    overload = commands.add_parser("overload")
    closed_loop = commands.add_parser("closed-loop")
    for command in [overload, closed_loop]:
        command.add_argument("--size", type=int, required=True)
        command.add_argument("--upload", action="store_true")
    closed_loop.add_argument("--clients", type=int, default=32)
    closed_loop.set_defaults(measure=measure_closed_loop)
    overload.add_argument("--factors", type=float, nargs="+", default=[1.5, 5])
    overload.set_defaults(measure=measure_overload)
    slow_clients = commands.add_parser("slow-clients")
    slow_clients.add_argument("--uploads", type=int, default=500)
    slow_clients.add_argument("--downloads", type=int, default=5000)
    slow_clients.set_defaults(measure=measure_slow_clients)
    options = parser.parse_args()

    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    os.environ |= {"AWS_CONFIG_FILE": os.devnull, "AWS_EC2_METADATA_DISABLED": "true", "no_proxy": "*"}
    if options.link_mbit:
        if "UP" in run_command("ip", "link", "show", "lo"):
            parser.error("--link-mbit changes the loopback device, so run it under `unshare -rn`")
        run_command("ip", "link", "set", "lo", "up")
    is_confined = options.measure is measure_overload and not options.link_mbit
    setting = f"runtime.foreground_thread_count={options.cores if is_confined else 8}"
    with start_cluster("--gateways", 1, "--second-hospital", "--set", setting) as cluster:
        for result in options.measure(cluster, options):
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
