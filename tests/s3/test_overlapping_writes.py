"""The order of writes that overlap (I11), and conditions that must not be ignored."""

import contextlib
import hashlib
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import SEGMENT_SIZE, expect_error, wait_until
from raw_client import RawClient, read_response
from samples import check_object, generate_bytes, list_keys
from stall_probe import OverlapProbe

CONTENT = generate_bytes(SEGMENT_SIZE + 1000)
MAX_ATTEMPT_COUNT = 8
SEGMENT_COUNTER = "coravel_client_segment_writes_total"


class StallRefusalError(Exception):
    """A stall of the machine has dated an upload before the write that it overlaps."""


def start_overlap_probe(cluster):
    return OverlapProbe([cluster.get_pid(gateway) for gateway in cluster.list_processes(role="gateway")])


def repeat_after_stall(scenario):
    for _ in range(MAX_ATTEMPT_COUNT - 1):
        with contextlib.suppress(StallRefusalError):
            return scenario()
    return scenario()


@contextlib.contextmanager
def delay_last_byte(cluster, raw, target, content):
    """Send a PUT whose first segment is stored before the block, and whose last byte follows the block."""
    headers = raw.sign_v4("PUT", target, {"content-length": str(len(content))})
    segment_count, probe = cluster.get_metric(SEGMENT_COUNTER), start_overlap_probe(cluster)
    with raw.open_connection() as connection:
        connection.sendall(raw.encode_head("PUT", target, headers) + content[:-1])
        wait_until(lambda: cluster.get_metric(SEGMENT_COUNTER) > segment_count, "the first segment")
        yield
        connection.sendall(content[-1:])
        response = read_response(connection)
        if probe.is_refused_by_stall(response.status, response.body):
            raise StallRefusalError
        assert response.outcome == (200, None)


@contextlib.contextmanager
def delay_copy(cluster, **arguments):
    """Pause gateway 0 during the block, in the middle of a copy of several segments. Yield the copy's future."""
    s3 = cluster.create_client(retries={"total_max_attempts": 1})
    segment_count = cluster.get_metric("coravel_client_segment_reads_total")
    with ThreadPoolExecutor(1) as pool:
        copy = pool.submit(s3.copy_object, **arguments)
        while cluster.get_metric("coravel_client_segment_reads_total") == segment_count:
            assert not copy.done(), copy.result()
        with cluster.pause_processes([cluster.get_gateway()]):
            yield copy


def test_put_supersedes_what_was_acknowledged_before_its_last_byte(cluster, s3, raw, bucket):
    name, other_content = {"Bucket": bucket, "Key": "k"}, generate_bytes(len(CONTENT), seed=1)

    def overlap_writes():
        for write in [s3.put_object, s3.delete_object]:
            with delay_last_byte(cluster, raw, f"/{bucket}/k", CONTENT):
                write(**name)
            check_object(s3, bucket, "k", CONTENT)
        outer, inner = (delay_last_byte(cluster, raw, f"/{bucket}/k", content) for content in [other_content, CONTENT])
        with outer, inner:
            pass

    repeat_after_stall(overlap_writes)
    check_object(s3, bucket, "k", other_content)


def test_part_supersedes_what_was_acknowledged_before_its_last_byte(cluster, s3, raw, bucket):
    upload = {"Bucket": bucket, "Key": "k"}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]

    def overlap_parts():
        with delay_last_byte(cluster, raw, f"/{bucket}/k?partNumber=1&uploadId={upload['UploadId']}", CONTENT):
            s3.upload_part(**upload, PartNumber=1, Body=b"earlier")

    repeat_after_stall(overlap_parts)
    parts = [{"PartNumber": 1, "ETag": hashlib.md5(CONTENT).hexdigest()}]
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    check_object(s3, bucket, "k", CONTENT)


def test_eight_writers_of_one_large_key_are_not_refused(cluster, s3, bucket):
    contents = [generate_bytes(8 << 20, seed=index) for index in range(8)]

    def put_content(index):
        client, path = RawClient(cluster, index % 2), f"/{bucket}/k"
        headers = client.sign_v4("PUT", path, {"user-agent": f"writer{index}"})
        return client.send_attempt("PUT", path, headers, contents[index])

    with ThreadPoolExecutor(len(contents)) as pool:
        for _ in range(10):
            probe = start_overlap_probe(cluster)
            responses = list(pool.map(put_content, range(len(contents))))
            acknowledged = [contents[index] for index, response in enumerate(responses) if response.status == 200]
            is_acknowledged = s3.get_object(Bucket=bucket, Key="k")["Body"].read() in acknowledged
            assert is_acknowledged
            for response in responses:
                assert response.status == 200 or probe.is_refused_by_stall(response.status, response.body), (
                    response.body
                )


def test_stalled_copy_undoes_no_write_that_followed_its_last_byte(cluster, s3, bucket):
    other = cluster.create_client(1)
    s3.put_object(Bucket=bucket, Key="source", Body=CONTENT * 8)
    with delay_copy(cluster, Bucket=bucket, Key="k", CopySource=f"{bucket}/source") as copy:
        time.sleep(0.3)
        other.put_object(Bucket=bucket, Key="k", Body=b"newer")
    # The newer write has waited for the timeout of the copy's ticket, unless the copy had committed.
    error = copy.exception()
    assert error is None or error.response["Error"]["Code"] == "ServiceUnavailable"
    check_object(s3, bucket, "k", b"newer")


def test_stalled_put_undoes_no_upload_that_its_gateway_has_slowed(cluster, s3, bucket):
    """The open connection stands for a proxy that hides the first client's disconnect."""
    path, contents = f"/{bucket}/k", [b"stalled", generate_bytes(100 << 20)]
    gateways, clients = cluster.list_processes(role="gateway"), [RawClient(cluster, index) for index in range(2)]
    heads = [
        client.encode_head("PUT", path, client.sign_v4("PUT", path, {"content-length": str(len(content))}))
        for client, content in zip(clients, contents, strict=True)
    ]
    with clients[0].open_connection() as stalled, clients[1].open_connection() as upload, ThreadPoolExecutor(1) as pool:
        stalled.sendall(heads[0] + contents[0][:-1])
        with contextlib.ExitStack() as stall:
            with cluster.pause_processes(cluster.list_processes(role="node")):
                sending = pool.submit(upload.sendall, heads[1] + contents[1])
                time.sleep(0.8)
                stall.enter_context(cluster.pause_processes(gateways[:1]))
                stalled.sendall(contents[0][-1:])
                time.sleep(0.3)
            sending.result()
            assert read_response(upload).outcome == (200, None)
        assert read_response(stalled).status == 503
    check_object(s3, bucket, "k", contents[1])


def test_copy_onto_itself_undoes_no_change(cluster, s3, bucket):
    name, other = {"Bucket": bucket, "Key": "k"}, cluster.create_client(1)
    arguments = name | {"CopySource": f"{bucket}/k", "MetadataDirective": "REPLACE", "Metadata": {"a": "1"}}
    s3.put_object(**name, Body=CONTENT * 8, Tagging="state=old")
    tags = [{"Key": "state", "Value": "new"}]
    with ThreadPoolExecutor(1) as pool, delay_copy(cluster, **arguments) as copy:
        tagging = pool.submit(other.put_object_tagging, **name, Tagging={"TagSet": tags})
        time.sleep(0.5)
        assert other.head_object(**name)["Metadata"] == {}
    tagging.result()
    copy.result()
    assert s3.get_object_tagging(**name)["TagSet"] == tags
    assert s3.head_object(**name)["Metadata"] == {"a": "1"}
    with delay_copy(cluster, **arguments, IfMatch="*") as copy:
        other.put_object(**name, Body=b"newer")
    with expect_error("ConditionalRequestConflict"):
        copy.result()
    check_object(s3, bucket, "k", b"newer")


def test_abandoned_request_does_not_undo_its_retry(cluster, s3, bucket):
    """A paused gateway finds each request whole in its socket, after its client has moved to another gateway."""
    stalled, keys = RawClient(cluster, 1), [str(index) for index in range(16)]
    cluster.create_client(1).put_object(Bucket=bucket, Key="0")
    with cluster.pause_processes([cluster.get_gateway(1)]):
        for key, method in zip(keys, ["PUT", "DELETE"] * 8, strict=True):
            headers = stalled.sign_v4(method, f"/{bucket}/{key}", {"content-length": "0"})
            with stalled.open_connection() as connection:
                # hyper does not read the end of the stream while the second request is buffered.
                connection.sendall(stalled.encode_head(method, f"/{bucket}/{key}", headers) + b"GET /")
            s3.put_object(Bucket=bucket, Key=key, Body=b"retry")

    def count_records():
        return sum(record["bucket"] == bucket for record in cluster.read_audit_records(1))

    wait_until(lambda: count_records() > len(keys), "the end of the abandoned requests")
    assert list_keys(s3, bucket) == sorted(keys)
    for key in keys:
        check_object(s3, bucket, key, b"retry")


@pytest.mark.parametrize("name", ["if-match", "if-none-match", "if-unmodified-since", "x-amz-if-match-size"])
def test_write_with_an_empty_or_repeated_condition_is_refused(s3, raw, bucket, name):
    etag = s3.put_object(Bucket=bucket, Key="k", Body=b"original")["ETag"]
    for method in ["PUT", "DELETE"]:
        signed = raw.sign_v4(method, f"/{bucket}/k", {name: ""})
        assert raw.send_request(method, f"/{bucket}/k", signed).outcome == (400, "InvalidArgument")
        repeated = raw.sign_v4(method, f"/{bucket}/k", {}) | {name: etag, name.upper(): '"0"'}
        assert raw.send_request(method, f"/{bucket}/k", repeated).outcome == (400, "InvalidArgument")
    check_object(s3, bucket, "k", b"original")


def test_empty_condition_on_a_source_is_not_ignored(s3, raw, bucket):
    s3.put_object(Bucket=bucket, Key="k")
    assert raw.send_signed("GET", f"/{bucket}/k", {"if-match": ""}).status == 412
    repeated = raw.sign_v4("GET", f"/{bucket}/k", {}) | {"if-none-match": '"0"', "If-None-Match": "*"}
    assert raw.send_request("GET", f"/{bucket}/k", repeated).status == 304
    headers = {"x-amz-copy-source": f"{bucket}/k", "x-amz-copy-source-if-match": ""}
    assert raw.send_signed("PUT", f"/{bucket}/copy", headers).outcome == (400, "InvalidArgument")
