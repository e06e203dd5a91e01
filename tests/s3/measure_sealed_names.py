"""Time a gateway's start and its listings of one large sealed bucket, and check every answer.

    python tests/s3/measure_sealed_names.py --key-count 1000000 [--plain]

It starts a cluster of CORAVEL_BINARY. The keys are delete markers, which need no node, and have the 40 bytes of
Orthanc's. Each result is one JSON line.
"""

import argparse
import bisect
import json
import random
import re
import signal
import statistics
import time
import urllib.request
import uuid
from pathlib import Path
from typing import Any

from cluster import Cluster, start_cluster
from samples import set_versioning

BUCKET = "scans"
RUN_COUNT = 3


def time_listing(s3: Any, keys: list[str], start_index: int, page_size: int) -> float:
    """Return the milliseconds of a presigned request, which leave out boto3's parser."""
    marker = keys[start_index][:-1]
    parameters = {"Bucket": BUCKET, "KeyMarker": marker, "MaxKeys": page_size}
    url = s3.generate_presigned_url("list_object_versions", parameters)
    started_at = time.monotonic()
    with urllib.request.urlopen(url, timeout=60) as response:
        document = response.read().decode()
    duration_ms = 1000 * (time.monotonic() - started_at)
    first_index = bisect.bisect_right(keys, marker)
    assert re.findall("<Key>(.*?)</Key>", document) == keys[first_index : first_index + page_size]
    return duration_ms


def measure_start(cluster: Cluster, keys: list[str], has_index: bool) -> dict[str, float]:
    gateway, s3 = cluster.get_gateway(), cluster.create_client(signature_version="s3v4")
    index_path = cluster.get_gateway_file(cluster.get_gateway_config()["data_dir"]) / "name-index"
    cluster.stop_process(gateway, signal.SIGKILL)
    if not has_index:
        index_path.unlink(missing_ok=True)
    started_at = time.monotonic()
    cluster.start_process(gateway)
    result = {"ready_s": time.monotonic() - started_at}
    time_listing(s3, keys, 0, 1)
    result["first_listing_s"] = time.monotonic() - started_at
    for page_size, count in [(1, 300), (1000, 30)]:
        durations = [time_listing(s3, keys, random.randrange(len(keys)), page_size) for _ in range(count)]
        result[f"median_{page_size}_ms"] = statistics.median(durations)
        result[f"max_{page_size}_ms"] = max(durations)
    for line in Path(f"/proc/{cluster.get_pid(gateway)}/status").read_text().splitlines():
        if line.startswith(("VmHWM", "VmRSS")):
            result[f"{line[2:5].lower()}_mb"] = int(line.split()[1]) * 1024 / 1e6
    result["index_mb"] = index_path.stat().st_blocks * 512 / 1e6 if index_path.exists() else 0
    return {name: round(value, 2) for name, value in result.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--key-count", type=int, default=100_000)
    parser.add_argument("--plain", action="store_true", help="use a plain bucket, for comparison")
    arguments = parser.parse_args()
    keys = [f"{uuid.uuid4()}.dcm" for _ in range(arguments.key_count)]
    with start_cluster("--gateways", 1) as cluster:
        s3, option = cluster.create_client(), "plain-names" if arguments.plain else "sealed-names"
        s3.create_bucket(Bucket=BUCKET, CreateBucketConfiguration={"LocationConstraint": option})
        set_versioning(s3, BUCKET)
        for index in range(0, len(keys), 1000):
            objects = [{"Key": key} for key in keys[index : index + 1000]]
            s3.delete_objects(Bucket=BUCKET, Delete={"Objects": objects, "Quiet": True})
        keys.sort()
        for has_index in [False, True] * RUN_COUNT:
            print(json.dumps({"has_index": has_index} | measure_start(cluster, keys, has_index)), flush=True)


if __name__ == "__main__":
    main()
