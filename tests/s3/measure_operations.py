"""Time S3 operations on small and large inputs with closed-loop clients, and check every answer.

    python tests/s3/measure_operations.py [--operations put_small get_small ...]
    AWS_ACCESS_KEY_ID=... AWS_SECRET_ACCESS_KEY=... python tests/s3/measure_operations.py --endpoints URL...

Without --endpoints it starts a cluster of CORAVEL_BINARY, and `churn` reports the space that the nodes use.
It stores about 10 GB in new buckets and leaves them there. Each result is one JSON line. A wrong answer or an
error ends the run. Each client is a process, and frequent requests are signed before they are timed.
"""

import argparse
import contextlib
import hashlib
import http.client
import json
import multiprocessing
import os
import random
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import urlsplit

import boto3
from botocore.config import Config

from cluster import Cluster, run_command, start_cluster

SMALL_SIZE, MEDIUM_SIZE, SLIDE_SIZE = 300_000, 37_000_001, 1_300_000_003
PART_SIZE = 8 << 20
# Every object is a range of this sequence, repeated. The length is prime, so a misplaced part differs.
PATTERN_SIZE = 100_000_007
PATTERN = memoryview(random.Random(1).randbytes(PATTERN_SIZE) * 2)
LISTED_DIRECTORY_COUNT, LISTED_KEYS_PER_DIRECTORY = 32, 400

Request = Callable[[], object]


class Target(NamedTuple):
    endpoints: list[str]
    access_key: str
    secret_key: str
    region: str
    bucket: str


def get_content(offset: int, size: int) -> memoryview:
    return PATTERN[offset % PATTERN_SIZE :][:size]


class Client:
    """One of `count` concurrent clients. Its `prepare_*` methods return the requests to be timed."""

    def __init__(self, target: Target, index: int, count: int) -> None:
        self.bucket, self.index, self.count, self.random = target.bucket, index, count, random.Random(index)
        url = urlsplit(target.endpoints[index % len(target.endpoints)])
        self.s3 = boto3.client(
            "s3",
            endpoint_url=url.geturl(),
            aws_access_key_id=target.access_key,
            aws_secret_access_key=target.secret_key,
            region_name=target.region,
            config=Config(signature_version="s3v4", s3={"addressing_style": "path"}, retries={"total_max_attempts": 1}),
        )
        connection_class = http.client.HTTPSConnection if url.scheme == "https" else http.client.HTTPConnection
        self.connection = connection_class(url.netloc, timeout=120)

    def sign_request(self, operation: str, key: str, **parameters: object) -> str:
        url = urlsplit(self.s3.generate_presigned_url(operation, {"Bucket": self.bucket, "Key": key, **parameters}))
        return f"{url.path}?{url.query}"

    def send_request(self, method: str, path: str, status: int, **options: Any) -> http.client.HTTPResponse:
        self.connection.request(method, path, **options)
        response = self.connection.getresponse()
        assert response.status == status, f"{method} {path}: status {response.status}, {response.read()[:300]!r}"
        if method != "GET":
            response.read()
        return response

    def upload_content(self, path: str, offset: int, size: int) -> str:
        return self.send_request("PUT", path, 200, body=get_content(offset, size)).headers["ETag"]

    def check_content(self, path: str, offset: int, size: int, is_range: bool = False) -> None:
        headers = {"Range": f"bytes={offset}-{offset + size - 1}"} if is_range else {}
        response, end = self.send_request("GET", path, 206 if is_range else 200, headers=headers), offset + size
        while chunk := response.read(1 << 20):
            assert chunk.startswith(get_content(offset, len(chunk))), f"{path}: wrong bytes at offset {offset}"
            offset += len(chunk)
        assert offset == end, f"{path}: ends at offset {offset}, expected {end}"

    def upload_parts(self, key: str, size: int, source_key: str | None = None) -> None:
        """Upload `size` bytes in parts, or copy them in parts from `source_key`."""
        upload = {"UploadId": self.s3.create_multipart_upload(Bucket=self.bucket, Key=key)["UploadId"]}
        parts = []
        for number, offset in enumerate(range(0, size, PART_SIZE), 1):
            part_size = min(PART_SIZE, size - offset)
            if source_key:
                source = {"CopySource": f"{self.bucket}/{source_key}"}
                source["CopySourceRange"] = f"bytes={offset}-{offset + part_size - 1}"
                result = self.s3.upload_part_copy(Bucket=self.bucket, Key=key, PartNumber=number, **upload, **source)
                etag = result["CopyPartResult"]["ETag"]
            else:
                path = self.sign_request("upload_part", key, PartNumber=number, **upload)
                etag = self.upload_content(path, offset, part_size)
            parts.append({"PartNumber": number, "ETag": etag})
        result = self.s3.complete_multipart_upload(
            Bucket=self.bucket, Key=key, MultipartUpload={"Parts": parts}, **upload
        )
        digest = hashlib.md5(b"".join(bytes.fromhex(part["ETag"].strip('"')) for part in parts)).hexdigest()
        assert result["ETag"] == f'"{digest}-{len(parts)}"', f"{key}: wrong ETag {result['ETag']}"

    def list_keys(self, prefix: str, count: int) -> list[str]:
        return [f"{prefix}/{self.index:02}/{number:05}" for number in range(count)]

    def prepare_uploads(self, prefix: str, count: int, size: int) -> list[Request]:
        paths = [self.sign_request("put_object", key) for key in self.list_keys(prefix, count)]
        return [partial(self.upload_content, path, number, size) for number, path in enumerate(paths)]

    def prepare_downloads(self, prefix: str, count: int, size: int, repeat_count: int) -> list[Request]:
        paths = [self.sign_request("get_object", key) for key in self.list_keys(prefix, count)]
        numbers = self.random.choices(range(count), [1 / (rank + 1) for rank in range(count)], k=repeat_count)
        return [partial(self.check_content, paths[number], number, size) for number in numbers]

    def prepare_heads(self, prefix: str, count: int, status: int) -> list[Request]:
        paths = [self.sign_request("head_object", key) for key in self.list_keys(prefix, count)]
        return [partial(self.send_request, "HEAD", path, status) for path in paths]

    def prepare_multipart_uploads(self, prefix: str, count: int, size: int, source: str | None = None) -> list[Request]:
        source_key = source and self.list_keys(source, 1)[0]
        return [partial(self.upload_parts, key, size, source_key) for key in self.list_keys(prefix, count)]

    def prepare_ranges(self, prefix: str, count: int, size: int) -> list[Request]:
        path = self.sign_request("get_object", f"{prefix}/00/00000")
        offsets = [self.random.randrange(SLIDE_SIZE - size) for _ in range(count)]
        return [partial(self.check_content, path, offset, size, is_range=True) for offset in offsets]

    def prepare_copies(self, prefix: str, count: int, source: str) -> list[Request]:
        copy = partial(self.s3.copy_object, Bucket=self.bucket)
        pairs = zip(self.list_keys(prefix, count), self.list_keys(source, count), strict=True)
        return [partial(copy, Key=key, CopySource=f"{self.bucket}/{source_key}") for key, source_key in pairs]

    def prepare_checks(self, prefix: str, count: int, size: int, is_multipart: bool = False) -> list[Request]:
        paths = [self.sign_request("get_object", key) for key in self.list_keys(prefix, count)]
        return [partial(self.check_content, it, 0 if is_multipart else index, size) for index, it in enumerate(paths)]

    def prepare_listings(self, prefix: str, count: int, expected: list[str], **parameters: object) -> list[Request]:
        def check_listing() -> None:
            pages = self.s3.get_paginator("list_objects_v2").paginate(Bucket=self.bucket, Prefix=prefix, **parameters)
            names = [name for name in pages.search("[Contents[].Key, CommonPrefixes[].Prefix][]") if name]
            assert names == expected, f"listing of {prefix}: {len(names)} names, expected {len(expected)}"

        return [check_listing] * count

    def prepare_deletes(self, prefix: str, count: int) -> list[Request]:
        paths = [self.sign_request("delete_object", key) for key in self.list_keys(prefix, count)]
        return [partial(self.send_request, "DELETE", path, 204) for path in paths]

    def prepare_batch_deletes(self, prefix: str, count: int) -> list[Request]:
        def delete_keys() -> None:
            objects = [{"Key": key} for key in self.list_keys(prefix, count)]
            result = self.s3.delete_objects(Bucket=self.bucket, Delete={"Objects": objects})
            assert len(result["Deleted"]) == count, result.get("Errors")

        return [delete_keys]


class Operation(NamedTuple):
    name: str
    client_count: int
    prepare: Callable[..., list[Request]]
    arguments: tuple[object, ...]
    # Reads back the effect with the same number of clients, untimed.
    check: tuple[Any, ...] | None = None


DIRECTORIES = [f"tiny/{index:02}/" for index in range(LISTED_DIRECTORY_COUNT)]
TINY_KEYS = [f"{directory}{number:05}" for directory in DIRECTORIES for number in range(LISTED_KEYS_PER_DIRECTORY)]
OPERATIONS = [
    Operation("put_small", 32, Client.prepare_uploads, ("small", 400, SMALL_SIZE)),
    Operation("get_small", 32, Client.prepare_downloads, ("small", 400, SMALL_SIZE, 600)),
    Operation("put_tiny", 32, Client.prepare_uploads, ("tiny", LISTED_KEYS_PER_DIRECTORY, 700)),
    Operation("put_serial", 1, Client.prepare_uploads, ("serial", 200, SMALL_SIZE)),
    Operation("get_serial", 1, Client.prepare_checks, ("serial", 200, SMALL_SIZE)),
    Operation("head", 32, Client.prepare_heads, ("small", 400, 200)),
    Operation("multipart", 8, Client.prepare_multipart_uploads, ("medium", 4, MEDIUM_SIZE)),
    Operation("get_multipart", 8, Client.prepare_checks, ("medium", 4, MEDIUM_SIZE, True)),
    Operation("multipart_slide", 1, Client.prepare_multipart_uploads, ("slide", 1, SLIDE_SIZE)),
    Operation("get_slide", 1, Client.prepare_checks, ("slide", 1, SLIDE_SIZE)),
    Operation("range_20kb", 32, Client.prepare_ranges, ("slide", 300, 20_000)),
    Operation("range_3mb", 8, Client.prepare_ranges, ("slide", 100, 3_000_000)),
    Operation(
        "copy_small", 32, Client.prepare_copies, ("small-copy", 50, "small"),
        (Client.prepare_checks, ("small-copy", 50, SMALL_SIZE)),
    ),
    Operation(
        "copy_medium", 8, Client.prepare_copies, ("medium-copy", 2, "medium"),
        (Client.prepare_checks, ("medium-copy", 2, MEDIUM_SIZE, True)),
    ),
    Operation(
        "copy_parts", 8, Client.prepare_multipart_uploads, ("part-copy", 2, MEDIUM_SIZE, "medium"),
        (Client.prepare_checks, ("part-copy", 2, MEDIUM_SIZE, True)),
    ),
    Operation("list_all", 1, Client.prepare_listings, ("tiny/", 1, TINY_KEYS)),
    Operation("list_one", 1, Client.prepare_listings, (TINY_KEYS[777], 50, [TINY_KEYS[777]])),
    Operation("list_directories", 1, partial(Client.prepare_listings, Delimiter="/"), ("tiny/", 50, DIRECTORIES)),
    Operation("delete", 32, Client.prepare_deletes, ("small", 200), (Client.prepare_heads, ("small", 200, 404))),
    Operation(
        "delete_batch", 32, Client.prepare_batch_deletes, ("tiny", LISTED_KEYS_PER_DIRECTORY),
        (Client.prepare_heads, ("tiny", 50, 404)),
    ),
]  # fmt: skip


def run_client(target: Target, operation: Operation, barrier: Any, index: int) -> list[tuple[float, float]]:
    """Return the start and the end of each request."""
    requests = operation.prepare(Client(target, index, operation.client_count), *operation.arguments)
    barrier.wait(timeout=60)
    intervals = []
    for request in requests:
        start = time.monotonic()
        request()
        intervals.append((start, time.monotonic()))
    return intervals


def measure_operation(target: Target, operation: Operation) -> dict[str, float]:
    context, count = multiprocessing.get_context("fork"), operation.client_count
    with context.Manager() as manager, ProcessPoolExecutor(count, context) as executor:
        results = executor.map(partial(run_client, target, operation, manager.Barrier(count)), range(count))
        intervals = [interval for result in results for interval in result]
    if operation.check:
        measure_operation(target, Operation(operation.name, count, *operation.check))
    duration_s = max(end for _, end in intervals) - min(start for start, _ in intervals)
    latencies = sorted((end - start) * 1000 for start, end in intervals)
    quantiles = {f"p{percent}_ms": round(latencies[len(latencies) * percent // 100], 1) for percent in [50, 99]}
    return {"per_s": round(len(intervals) / duration_s, 1), **quantiles}


def measure_churn(target: Target, cluster: Cluster, duration_s: int) -> Iterator[dict[str, object]]:
    """Overwrite and delete interleaved objects, then report the nodes' allocated bytes per live byte."""
    for count in [200, 150, 100, 50]:
        measure_operation(target, Operation("churn", 32, Client.prepare_uploads, ("churn", count, SMALL_SIZE)))
        measure_operation(target, Operation("churn", 8, Client.prepare_uploads, ("large", count // 50, MEDIUM_SIZE)))
    measure_operation(target, Operation("churn", 16, Client.prepare_deletes, ("churn", 200)))
    pages = Client(target, 0, 1).s3.get_paginator("list_objects_v2").paginate(Bucket=target.bucket)
    live_bytes = sum(pages.search("Contents[].Size"))
    directories = [node["data_dir"] for node in cluster.list_processes(role="node")]
    for step in range(5):
        time.sleep(duration_s / 4 if step else 0)
        used_bytes = int(run_command("du", "-scB1", *directories).split()[-2])
        yield {"elapsed_s": step * duration_s / 4, "live_bytes": live_bytes, "ratio": round(used_bytes / live_bytes, 3)}


def read_cpu_seconds(cluster: Cluster | None) -> dict[str, float]:
    totals: dict[str, float] = {}
    for process in cluster.list_processes() if cluster else []:
        fields = Path(f"/proc/{process['pid']}/stat").read_text().rpartition(") ")[2].split()
        seconds = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
        totals[process["role"]] = totals.get(process["role"], 0) + seconds
    return totals


def main() -> None:
    names = [operation.name for operation in OPERATIONS]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--endpoints", nargs="+", help="path-style S3 endpoints, instead of a new cluster")
    parser.add_argument("--region", default="us-east-1", help="the region of --endpoints")
    parser.add_argument(
        "--operations",
        nargs="+",
        choices=[*names, "churn"],
        default=names,
        help="later ones read earlier ones' objects",
    )
    parser.add_argument("--churn-seconds", type=int, default=120, help="how long to observe space after churn")
    parser.add_argument("--set", action="append", default=[], help="a setting of the new cluster, as in `dev up`")
    options = parser.parse_args()
    if options.endpoints and "churn" in options.operations:
        parser.error("churn measures the nodes' directories, so it cannot be used with --endpoints")
    os.environ |= {"AWS_CONFIG_FILE": os.devnull, "AWS_EC2_METADATA_DISABLED": "true", "no_proxy": "*"}

    with contextlib.ExitStack() as stack:
        bucket, cluster = f"operations-{os.urandom(6).hex()}", None
        if options.endpoints:
            key = os.environ["AWS_ACCESS_KEY_ID"], os.environ["AWS_SECRET_ACCESS_KEY"]
            target = Target(options.endpoints, *key, options.region, bucket)
        else:
            settings = [f"--set={setting}" for setting in options.set]
            cluster = stack.enter_context(start_cluster("--gateways", 4, *settings, nodes_per_operator=2))
            endpoints = [gateway["s3_endpoint"] for gateway in cluster.list_processes(role="gateway")]
            s3 = cluster.description["s3"]
            target = Target(endpoints, s3["access_key"], s3["secret_key"], s3["region"], bucket)
        Client(target, 0, 1).s3.create_bucket(Bucket=bucket)
        for operation in OPERATIONS:
            if operation.name in options.operations:
                before = read_cpu_seconds(cluster)
                result = measure_operation(target, operation)
                cpu_s = {role: round(total - before[role], 2) for role, total in read_cpu_seconds(cluster).items()}
                print(json.dumps({"operation": operation.name, **result, "cpu_s": cpu_s}), flush=True)
        if cluster and "churn" in options.operations:
            for sample in measure_churn(target, cluster, options.churn_seconds):
                print(json.dumps({"operation": "churn", **sample}), flush=True)


if __name__ == "__main__":
    main()
