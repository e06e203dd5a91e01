"""The main job and its promises, through boto3 with default settings."""

import contextlib
import http.client
import io
import random
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from cluster import BINARY, SEGMENT_SIZE, STRIPE_SIZE, expect_error, run_command, start_cluster, wait_until
from raw_client import RawClient
from samples import check_object, generate_bytes, list_keys, load_dicom_files

MARKER = "PATIENT-4f1c9e27"


@pytest.fixture
def cluster():
    with start_cluster("--gateways", 1) as started:
        yield started


@contextlib.contextmanager
def stop_operators(cluster, operators):
    nodes = [node for operator in operators for node in cluster.list_processes(operator=operator)]
    for node in nodes:
        cluster.stop_process(node)
    yield
    for node in nodes:
        cluster.start_process(node)


@contextlib.contextmanager
def read_continuously(s3, bucket, objects):
    """Read random objects until the block ends. Any failed or wrong read fails the test."""
    is_done = threading.Event()

    def read_objects(seed):
        generator, keys = random.Random(seed), list(objects)
        while not is_done.is_set():
            key = generator.choice(keys)
            check_object(s3, bucket, key, objects[key])

    with ThreadPoolExecutor(2) as pool:
        readers = [pool.submit(read_objects, seed) for seed in range(2)]
        try:
            yield
        finally:
            is_done.set()
        for reader in readers:
            reader.result()


def find_marker(paths):
    files = [file for path in map(Path, paths) for file in [path, *path.rglob("*")] if file.is_file()]
    assert files
    return [file for file in files if MARKER in str(file) or MARKER.encode() in file.read_bytes()]


def test_every_slot_is_rebuilt_during_reads(cluster, s3, bucket):
    sizes = [0, 1, STRIPE_SIZE - 1, STRIPE_SIZE, STRIPE_SIZE + 1, SEGMENT_SIZE, SEGMENT_SIZE + 1]
    generated = {f"size-{size}": generate_bytes(size) for size in sizes} | {MARKER: MARKER.encode() * 50_000}
    objects = load_dicom_files() | generated
    for key, content in objects.items():
        s3.put_object(Bucket=bucket, Key=key, Body=content, Metadata={"name": MARKER}, Tagging=f"name={MARKER}")
    objects["multipart"] = generate_bytes(2 * SEGMENT_SIZE + 1)
    cluster.create_client().upload_fileobj(io.BytesIO(objects["multipart"]), bucket, "multipart")
    operators = [f"op{slot}" for slot in range(6)]
    for slot in range(6):
        cluster.wait_for_full_redundancy()
        run_command(BINARY, "dev", "add-operator", "--dir", cluster.directory, "--name", f"new{slot}", "--nodes", 1)
        with read_continuously(s3, bucket, objects):
            for node in cluster.list_processes(operator=operators[slot]):
                cluster.stop_process(node)
                assert find_marker([node["data_dir"], node["log_file"]]) == []
                shutil.rmtree(node["data_dir"])
            cluster.run_admin_command("operator", "replace", operators[slot], "--with", f"new{slot}")
            operators[slot] = f"new{slot}"
            cluster.wait_for_full_redundancy()
        with ThreadPoolExecutor(4) as pool:
            urls = [f"s3://{bucket}/{key}" for key in [*generated, "multipart", "CT_small.dcm"]]
            list(pool.map(lambda url: cluster.run_gateway_command("object", "verify", url), urls))
        with stop_operators(cluster, [operators[(slot + offset) % 6] for offset in (1, 3)]):
            for key, content in objects.items():
                check_object(s3, bucket, key, content)
    nodes = [node for operator in operators for node in cluster.list_processes(operator=operator)]
    assert find_marker([node[field] for node in nodes for field in ("data_dir", "log_file")]) == []
    # The search does find the marker where it belongs.
    assert find_marker([cluster.get_gateway_file(cluster.get_gateway_config()["audit_log_file"])])


def test_writes_need_five_operators_and_reads_four(cluster, s3, bucket):
    name, content = {"Bucket": bucket, "Key": "k"}, generate_bytes(STRIPE_SIZE + 1)
    upload = name | {"UploadId": s3.create_multipart_upload(**name)["UploadId"]}
    parts = {"Parts": [{"PartNumber": 1, "ETag": s3.upload_part(**upload, PartNumber=1, Body=b"part")["ETag"]}]}
    with stop_operators(cluster, ["op0"]):
        s3.put_object(**name, Body=content)
        with stop_operators(cluster, ["op1"]):
            for request, arguments in [
                (s3.put_object, name | {"Body": b"refused"}),
                (s3.put_object, {"Bucket": bucket, "Key": "empty"}),
                (s3.delete_object, name),
                (s3.complete_multipart_upload, upload | {"MultipartUpload": parts}),
            ]:
                with expect_error("ServiceUnavailable"):
                    request(**arguments)
            check_object(s3, bucket, "k", content)
            with stop_operators(cluster, ["op2"]), expect_error("ServiceUnavailable"):
                s3.get_object(**name)
    cluster.wait_for_full_redundancy()
    cluster.run_gateway_command("object", "verify", f"s3://{bucket}/k")
    assert list_keys(s3, bucket) == ["k"]
    check_object(s3, bucket, "k", content)


def test_read_that_cannot_finish_aborts_its_connection(cluster, s3, bucket):
    raw, content = RawClient(cluster), generate_bytes(12 * SEGMENT_SIZE)
    s3.put_object(Bucket=bucket, Key="k", Body=content)
    with raw.open_connection() as connection:
        connection.sendall(raw.encode_head("GET", f"/{bucket}/k", raw.sign_v4("GET", f"/{bucket}/k", {})))
        response = http.client.HTTPResponse(connection)
        response.begin()
        assert response.status == 200
        with stop_operators(cluster, ["op0", "op2", "op4"]), pytest.raises(http.client.IncompleteRead) as raised:
            response.read()
    is_prefix = content.startswith(raised.value.partial)
    assert is_prefix
    wait_until(lambda: any(record["error"] == "ResponseAborted" for record in cluster.read_audit_records()), "audit")
