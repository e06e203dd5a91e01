"""Offer a multiple of a new cluster's write capacity in an open loop, with one role as the bottleneck.

    cargo build --release -p coravel -p coravel-http-load
    TMPDIR=/dev/shm python tests/s3/measure_overload.py target/release/coravel catalog --gateways 16
    TMPDIR=/dev/shm python tests/s3/measure_overload.py target/release/coravel node --sync-delay-ms 8

The bottleneck's processes share the first `--cores` CPUs of this process, or have slow disks. The peak is the best
goodput of several closed loops, before and after the overload. Prints one JSON line.
Latency counts from the scheduled time.
"""

import argparse
import collections
import hmac
import itertools
import json
import os
import random
import re
import resource
import signal
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path
from urllib.parse import quote

from cluster import run_command, start_cluster, wait_until
from measure_admission import GENERATOR, collect_outcomes, compute_goodput, compute_quantile, read_cpu_seconds
from raw_client import RawClient, compute_sha256

RECOVERY_DURATION_S = 12
# Of the peak, before and after the overload.
NORMAL_LOAD_FACTOR = 0.3
NORMAL_DURATION_S = 5
# Larger bodies wait for `100 Continue`, as those of most SDKs do.
MAX_IMMEDIATE_BODY_SIZE = 64 << 10
VERIFIED_OBJECT_COUNT = 20
NODE_CORE_COUNT = 2


def presign_uploads(client, paths):
    """Return the request targets. boto3 would take a minute for as many."""
    key = f"AWS4{client.settings['secret_key']}".encode()
    for message in client.scope.split("/"):
        key = hmac.digest(key, message.encode(), "sha256")
    credential = quote(f"{client.settings['access_key']}/{client.scope}", safe="")
    query = f"X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Credential={credential}&X-Amz-Date={client.timestamp}"
    query += "&X-Amz-Expires=3600&X-Amz-SignedHeaders=host"
    for path in paths:
        request = f"PUT\n{path}\n{query}\nhost:{client.endpoint.netloc}\n\nhost\nUNSIGNED-PAYLOAD"
        text = f"AWS4-HMAC-SHA256\n{client.timestamp}\n{client.scope}\n{compute_sha256(request.encode())}"
        yield f"{path}?{query}&X-Amz-Signature={hmac.digest(key, text.encode(), 'sha256').hex()}\n"


class UploadLoad:
    """Uploads to a new bucket, from one generator for each gateway."""

    def __init__(self, cluster, options, request_count):
        self.cluster, self.bucket, self.content = cluster, cluster.create_bucket(), os.urandom(options.size)
        self.directory = Path(tempfile.mkdtemp(dir=cluster.directory))
        (self.directory / "content").write_bytes(self.content)
        self.commands, count = [], int(request_count / options.gateways) + 1
        for index in range(options.gateways):
            client, keys = RawClient(cluster, index), [f"{number}-{index}" for number in range(count)]
            if options.zipf_key_count:
                ranks = range(1, options.zipf_key_count + 1)
                keys = random.choices(ranks, [1 / rank for rank in ranks], k=count)
            targets_file = self.directory / f"targets-{index}"
            targets_file.write_text("".join(presign_uploads(client, [f"/{self.bucket}/{key}" for key in keys])))
            command = [GENERATOR, "--upload", "--address", client.endpoint.netloc, f"--seed={index}"]
            command += [
                "--timeout-seconds=60",
                "--targets-file",
                targets_file,
                "--content-file",
                self.directory / "content",
            ]
            self.commands.append(command + ["--no-expect"] * (options.size <= MAX_IMMEDIATE_BODY_SIZE))

    def start_generators(self, *arguments):
        self.generators = {}
        for index, command in enumerate(self.commands):
            output_file = self.directory / f"outcomes-{index}"
            with output_file.open("w") as output:
                self.generators[output_file] = subprocess.Popen([*command, *arguments], stdout=output)

    def collect_outcomes(self):
        return [it for file, generator in self.generators.items() for it in collect_outcomes(generator, file)]

    def verify_objects(self, expected_count):
        """Check that the bucket has at least `expected_count` objects, and the bytes of a sample."""
        s3 = self.cluster.create_client()
        pages = s3.get_paginator("list_objects_v2").paginate(Bucket=self.bucket)
        keys = [entry["Key"] for page in pages for entry in page.get("Contents", [])]
        assert len(keys) >= expected_count, f"listed {len(keys)} objects, expected at least {expected_count}"
        for key in random.sample(keys, min(len(keys), VERIFIED_OBJECT_COUNT)):
            assert s3.get_object(Bucket=self.bucket, Key=key)["Body"].read() == self.content, f"wrong bytes of {key}"


def read_metric(process, name):
    with urllib.request.urlopen(process["metrics_url"], timeout=60) as response:
        match = re.search(rf"^{name} (\S+)", response.read().decode(), re.MULTILINE)
    return float(match[1]) if match else 0


def count_elections(cluster):
    replicas = cluster.list_processes(role="catalog")
    return int(max(read_metric(replica, "coravel_catalog_leader_changes_total") for replica in replicas))


def restart_with_slow_disks(cluster, processes, delay_ms):
    """Return the file whose creation starts the delay."""
    library, source = cluster.directory / "slow_disk.so", Path(__file__).with_name("slow_disk.c")
    flag_file = cluster.directory / "slow_disk_enabled"
    definitions = [f"-DDELAY_US={int(delay_ms * 1000)}", f'-DFLAG_FILE="{flag_file}"']
    run_command("cc", "-shared", "-fPIC", *definitions, "-o", library, source)
    for process in processes:
        cluster.stop_process(process, signal.SIGTERM)
        cluster.start_process(process | {"command": ["env", f"LD_PRELOAD={library}", *process["command"]]})
    wait_until(lambda: cluster.get_status()["writable"], "a writable cluster", timeout_s=120)
    return flag_file


def confine_processes(cluster, role, core_count):
    cpus = sorted(os.sched_getaffinity(0))
    # The nodes' upload threads yield to others, so the gateways' refusals would make them the bottleneck.
    node_end = core_count + (0 if role == "node" else NODE_CORE_COUNT)
    assert node_end < len(cpus), f"--cores={core_count} leaves none of the {len(cpus)} CPUs to the other processes"
    cpus_by_role = {"node": cpus[core_count:node_end]} | {role: cpus[:core_count]}
    os.sched_setaffinity(0, cpus[node_end:])
    for process in cluster.list_processes():
        assigned = cpus_by_role.get(process["role"], cpus[node_end:])
        run_command("taskset", "-apc", ",".join(map(str, assigned)), cluster.get_pid(process))


def measure_closed_loop(cluster, options, client_count):
    duration_s = options.peak_seconds
    load = UploadLoad(cluster, options, 10_000 * duration_s)
    load.start_generators(f"--seconds={duration_s}", f"--client-count={client_count // options.gateways}")
    return round(compute_goodput(load.collect_outcomes(), duration_s), 1)


def sum_cpu_seconds(cluster):
    totals = collections.Counter()
    for process in cluster.list_processes():
        totals[process["role"]] += read_cpu_seconds(cluster, process)
    return totals


def compute_quantiles_ms(outcomes, fractions=(0.5, 0.99, 1)):
    return [compute_quantile([(it.end - it.start) * 1000 for it in outcomes], fraction) for fraction in fractions]


def summarize_overload(outcomes, peak, start, end):
    """`start` and `end` are those of the overload, in seconds."""
    successes = [it for it in outcomes if it.status == 200]
    refusals = [it for it in outcomes if it.error.startswith("SlowDown")]
    counts = collections.Counter(int(it.end) for it in successes)
    goodput = sum(counts[second] for second in range(start, end)) / (end - start)
    normal_ms = compute_quantile([it.latency_ms for it in outcomes if it.start < start - 1], 0.99)
    later_ms = [
        compute_quantile([it.latency_ms for it in outcomes if int(it.start) == second], 0.99)
        for second in range(end, end + RECOVERY_DURATION_S)
    ]
    # In a normal second, the p99 is within twice that before the overload, plus 100 ms.
    abnormal = [index + 1 for index, it in enumerate(later_ms) if float(it) > 2 * float(normal_ms) + 100]
    errors = (
        f"{it.status} {re.sub(r'[0-9][0-9a-f.:-]*(ms|s)?', 'N', it.error)[:100]}" for it in outcomes if it.status != 200
    )
    return {
        "goodput_per_s": round(goodput, 1),
        "goodput_percent": round(100 * goodput / peak),
        "goodputs_per_5_s": [sum(counts[it + offset] for offset in range(5)) // 5 for it in range(start, end - 4, 5)],
        "success_p50_p99_max_ms": compute_quantiles_ms([it for it in successes if start <= it.start < end]),
        "refusal_count": len(refusals),
        "refusal_p50_p99_max_ms": compute_quantiles_ms(refusals),
        "refusals_over_1_s": sum(it.end - it.start > 1 for it in refusals),
        "status_500_count": sum(it.status == 500 for it in outcomes),
        "other_failure_count": len(outcomes) - len(successes) - len(refusals),
        "normal_p99_ms": normal_ms,
        "later_p99s_ms": later_ms,
        "recovery_s": max(abnormal, default=0),
        "errors": dict(collections.Counter(errors).most_common(8)),
    }


def measure_overload(cluster, options):
    peaks = {count: measure_closed_loop(cluster, options, count) for count in options.clients}
    peak = max(peaks.values())
    durations = [NORMAL_DURATION_S, options.seconds, RECOVERY_DURATION_S]
    rates = [factor * peak for factor in [NORMAL_LOAD_FACTOR, options.factor, NORMAL_LOAD_FACTOR]]
    load = UploadLoad(
        cluster, options, 1.1 * sum(rate * seconds for rate, seconds in zip(rates, durations, strict=True))
    )
    election_count = count_elections(cluster)
    load.start_generators(
        f"--seconds={','.join(map(str, durations))}", f"--rates={','.join(str(it / options.gateways) for it in rates)}"
    )
    time.sleep(NORMAL_DURATION_S)
    cpu_seconds, started_at, limits = sum_cpu_seconds(cluster), time.monotonic(), []
    while time.monotonic() + 2 < started_at + options.seconds:
        time.sleep(2)
        limits.append(int(read_metric(cluster.get_gateway(), "coravel_client_write_limit")))
    cpu_seconds, duration_s = sum_cpu_seconds(cluster) - cpu_seconds, time.monotonic() - started_at
    outcomes = load.collect_outcomes()
    election_count = count_elections(cluster) - election_count
    later_peak = measure_closed_loop(cluster, options, max(peaks, key=peaks.get))
    result = {
        "peaks_per_s": peaks | {"later": later_peak},
        "offered_per_s": round(rates[1]),
        **summarize_overload(outcomes, max(peak, later_peak), *itertools.accumulate(durations[:2])),
        "election_count": election_count,
        "cores": {role: round(seconds / duration_s, 2) for role, seconds in cpu_seconds.items()},
        "first_gateway_write_limits": limits,
    }
    load.verify_objects(1 if options.zipf_key_count else sum(it.status == 200 for it in outcomes))
    return result


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=Path)
    parser.add_argument("bottleneck", choices=["catalog", "node", "gateway"])
    parser.add_argument("--cores", type=int, default=1, help="that all processes of the bottleneck share")
    parser.add_argument("--sync-delay-ms", type=float, help="slow the bottleneck's disks instead; needs cc")
    parser.add_argument("--gateways", type=int, default=1)
    parser.add_argument("--nodes-per-operator", type=int, default=1)
    parser.add_argument("--size", type=int, default=1024, help="of each object, in bytes")
    parser.add_argument("--zipf-key-count", type=int, help="overwrite this many keys with a Zipf distribution")
    parser.add_argument("--clients", type=int, nargs="+", default=[256, 2048], help="of each closed loop")
    parser.add_argument("--factor", type=float, default=5, help="the offered load, as a multiple of the peak")
    parser.add_argument("--seconds", type=int, default=60, help="the duration of the overload")
    parser.add_argument("--peak-seconds", type=int, default=9, help="the duration of each closed loop")
    parser.add_argument("--base-port", type=int)
    options = parser.parse_args()

    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    os.environ |= {"AWS_CONFIG_FILE": os.devnull, "AWS_EC2_METADATA_DISABLED": "true", "no_proxy": "*"}
    # Eight threads give a gateway its largest write limit.
    thread_count = options.cores if options.bottleneck == "gateway" else 8
    arguments = ["--gateways", options.gateways, "--set", f"runtime.foreground_thread_count={thread_count}"]
    arguments += ["--base-port", options.base_port] if options.base_port else []
    binary = str(options.binary.resolve())
    with start_cluster(*arguments, nodes_per_operator=options.nodes_per_operator, binary=binary) as cluster:
        if options.sync_delay_ms:
            processes = cluster.list_processes(role=options.bottleneck)
            flag_file = restart_with_slow_disks(cluster, processes, options.sync_delay_ms)
            # The first write to each group costs a node several syncs, so its capacity would keep growing.
            measure_closed_loop(cluster, argparse.Namespace(**vars(options) | {"size": 1024}), 512)
            flag_file.touch()
        else:
            confine_processes(cluster, options.bottleneck, options.cores)
        print(json.dumps(measure_overload(cluster, options)), flush=True)


if __name__ == "__main__":
    main()
