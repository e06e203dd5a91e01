"""A stalled mutation does not undo a newer write, although its gateway never sees the disconnect (I11)."""

import hashlib
import time
from concurrent.futures import Future, ThreadPoolExecutor

import pytest

from proxy import start_proxy
from raw_client import RawClient, encode_base64, read_response
from samples import check_object, generate_bytes, list_keys
from stall_probe import OverlapProbe

CLIENT_TIMEOUT_S = 0.3
REFUSAL = (503, "ServiceUnavailable")
NEWER_TAGS = [{"Key": "state", "Value": "newer"}]
# Larger than the gateway's socket buffers, so that its end waits in the proxy.
LARGE_BODY = generate_bytes(12 << 20)


class AbandonedRequests:
    """One request of each kind for gateway 1, and a newer write of what each one changes."""

    def __init__(self, cluster, s3, bucket):
        self.raw, self.s3, self.bucket = RawClient(cluster, 1), s3, bucket
        for key in ["source", "delete", "delete-objects", "put-tags", "delete-tags", "replaced-tags"]:
            s3.put_object(Bucket=bucket, Key=key, Body=b"original")
        self.uploads = {
            key: s3.create_multipart_upload(Bucket=bucket, Key=key)["UploadId"]
            for key in ["part", "part-copy", "complete"]
        }
        etag = self.upload_part("complete", b"older")
        copy = {"x-amz-copy-source": f"{bucket}/source"}
        tagging = b"<Tagging><TagSet><Tag><Key>state</Key><Value>older</Value></Tag></TagSet></Tagging>"
        part = f"<Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part>"
        completion = f"<CompleteMultipartUpload>{part}</CompleteMultipartUpload>".encode()
        self.requests = {
            "put": self.encode_request("PUT", "/put", b"older"),
            "large-put": self.encode_request("PUT", "/large-put", LARGE_BODY),
            "deleted-put": self.encode_request("PUT", "/deleted-put", b"older"),
            "delete": self.encode_request("DELETE", "/delete"),
            "delete-objects": self.encode_request(
                "POST", "?delete", b"<Delete><Object><Key>delete-objects</Key></Object></Delete>"
            ),
            "copy": self.encode_request("PUT", "/copy", headers=copy),
            "put-tags": self.encode_request("PUT", "/put-tags?tagging", tagging),
            "delete-tags": self.encode_request("DELETE", "/delete-tags?tagging"),
            "replaced-tags": self.encode_request("PUT", "/replaced-tags?tagging", tagging),
            "part": self.encode_request("PUT", f"/part?partNumber=1&uploadId={self.uploads['part']}", b"older"),
            "part-copy": self.encode_request(
                "PUT", f"/part-copy?partNumber=1&uploadId={self.uploads['part-copy']}", headers=copy
            ),
            "complete": self.encode_request("POST", f"/complete?uploadId={self.uploads['complete']}", completion),
        }

    def encode_request(self, method, suffix, body=b"", headers=None):
        target = f"/{self.bucket}{suffix}"
        headers = {"content-length": str(len(body))} | (headers or {})
        if body:
            headers["content-md5"] = encode_base64(hashlib.md5(body).digest())
        return self.raw.encode_head(method, target, self.raw.sign_v4(method, target, headers)) + body

    def upload_part(self, key, body):
        upload = {"Bucket": self.bucket, "Key": key, "UploadId": self.uploads[key]}
        return self.s3.upload_part(**upload, PartNumber=1, Body=body)["ETag"]

    def write_newer_value(self, key):
        name = {"Bucket": self.bucket, "Key": key}
        if key in ["part", "part-copy"]:
            self.upload_part(key, b"newer")
        elif key in ["put-tags", "delete-tags"]:
            self.s3.put_object_tagging(**name, Tagging={"TagSet": NEWER_TAGS})
        elif key == "deleted-put":
            self.s3.delete_object(**name)
        else:
            self.s3.put_object(**name, Body=b"newer", Tagging="state=newer")

    def check_newer_value(self, key):
        name = {"Bucket": self.bucket, "Key": key}
        if key in ["part", "part-copy"]:
            [part] = self.s3.list_parts(**name, UploadId=self.uploads[key])["Parts"]
            assert part["ETag"].strip('"') == hashlib.md5(b"newer").hexdigest()
        elif key == "deleted-put":
            assert key not in list_keys(self.s3, self.bucket)
        elif key.endswith("-tags"):
            assert self.s3.get_object_tagging(**name)["TagSet"] == NEWER_TAGS
        else:
            check_object(self.s3, self.bucket, key, b"newer")


@pytest.fixture
def abandoned(cluster, s3, bucket):
    return AbandonedRequests(cluster, s3, bucket)


@pytest.fixture
def proxy(abandoned):
    with start_proxy(abandoned.raw.endpoint) as started:
        yield started


def get_outcome(response: Future):
    return response.result(timeout=60).outcome


KINDS = [
    *("put", "large-put", "deleted-put", "delete", "delete-objects", "copy"),
    *("put-tags", "delete-tags", "replaced-tags", "part", "part-copy", "complete"),
]


@pytest.mark.parametrize("kind", KINDS)
def test_request_that_waited_for_a_paused_gateway_undoes_no_newer_write(cluster, abandoned, proxy, kind):
    with cluster.pause_processes([cluster.get_gateway(1)]):
        response = proxy.abandon_request(abandoned.requests[kind])
        time.sleep(CLIENT_TIMEOUT_S)
        abandoned.write_newer_value(kind)
    outcome = get_outcome(response)
    abandoned.check_newer_value(kind)
    assert outcome == REFUSAL


def overtake_before_commit(cluster, abandoned, proxy, kind):
    """Paused nodes hold the request after it has its ticket, until the gateway is paused beyond its timeout."""
    gateway = cluster.get_gateway(1)
    with cluster.pause_processes(cluster.list_processes(role="node")[:2]) as resume_nodes:
        response = proxy.abandon_request(abandoned.requests[kind])
        time.sleep(CLIENT_TIMEOUT_S)
        with cluster.pause_processes([gateway]):
            resume_nodes()
            time.sleep(CLIENT_TIMEOUT_S)
            abandoned.write_newer_value(kind)
    outcome = get_outcome(response)
    abandoned.check_newer_value(kind)
    return outcome


@pytest.mark.parametrize("kind", KINDS)
def test_request_that_was_paused_before_its_commit_undoes_no_newer_write(cluster, abandoned, proxy, kind):
    overtake_before_commit(cluster, abandoned, proxy, kind)


@pytest.mark.parametrize("kind", ["put", "deleted-put", "part", "delete", "delete-objects", "delete-tags"])
def test_request_that_resumes_within_its_ticket_precedes_a_newer_write(cluster, abandoned, proxy, kind):
    # A connection that directly follows the gateway's last pause is dated at its start.
    time.sleep(CLIENT_TIMEOUT_S)
    probe = OverlapProbe([cluster.get_pid(cluster.get_gateway(1))])
    with ThreadPoolExecutor(1) as pool, cluster.pause_processes(cluster.list_processes(role="node")[:2]) as resume:
        response = proxy.abandon_request(abandoned.requests[kind])
        time.sleep(CLIENT_TIMEOUT_S)
        with cluster.pause_processes([cluster.get_gateway(1)]):
            resume()
            newer_write = pool.submit(abandoned.write_newer_value, kind)
            time.sleep(CLIENT_TIMEOUT_S)
    newer_write.result()
    result = response.result(timeout=60)
    abandoned.check_newer_value(kind)
    # Only a stall can have kept the request from its ticket until the pause.
    if not probe.is_refused_by_stall(result.status, result.body):
        assert result.outcome in [(200, None), (204, None)]


def test_delayed_requests_take_effect_without_a_newer_write(cluster, s3, bucket, abandoned, proxy):
    # A pause that directly follows the gateway's last one is dated at its start, which precedes the preparation.
    time.sleep(CLIENT_TIMEOUT_S)
    with cluster.pause_processes([cluster.get_gateway(1)]):
        responses = {kind: proxy.abandon_request(request) for kind, request in abandoned.requests.items()}
        time.sleep(CLIENT_TIMEOUT_S)
        s3.put_object(Bucket=bucket, Key="unrelated")
    for kind, response in responses.items():
        assert get_outcome(response) in [(200, None), (204, None)], kind
    check_object(s3, bucket, "large-put", LARGE_BODY)
    assert not {"delete", "delete-objects"} & set(list_keys(s3, bucket))


def test_delayed_bucket_requests_undo_no_newer_change(cluster, s3, bucket, abandoned, proxy):
    recreated, deleted = cluster.create_bucket(), f"{bucket}-x"
    rules = [{"AllowedMethods": ["GET"], "AllowedOrigins": ["*"]}]
    requests = [abandoned.encode_request("DELETE", "?cors"), abandoned.encode_request("PUT", "-x")]
    target = f"/{recreated}"
    requests.append(abandoned.raw.encode_head("DELETE", target, abandoned.raw.sign_v4("DELETE", target, {})))
    with cluster.pause_processes([cluster.get_gateway(1)]):
        responses = [proxy.abandon_request(request) for request in requests]
        time.sleep(CLIENT_TIMEOUT_S)
        s3.put_bucket_cors(Bucket=bucket, CORSConfiguration={"CORSRules": rules})
        s3.delete_bucket(Bucket=recreated)
        for name in [recreated, deleted]:
            s3.create_bucket(Bucket=name)
        s3.delete_bucket(Bucket=deleted)
    assert [get_outcome(response) for response in responses] == [REFUSAL] * 3
    assert s3.get_bucket_cors(Bucket=bucket)["CORSRules"] == rules
    assert {entry["Name"] for entry in s3.list_buckets()["Buckets"]} & {recreated, deleted} == {recreated}


def test_abandoned_put_does_not_undo_an_upload_that_began_before_it(cluster, s3, raw, bucket, abandoned, proxy):
    request = raw.encode_head("PUT", f"/{bucket}/put", raw.sign_v4("PUT", f"/{bucket}/put", {"content-length": "5"}))
    with raw.open_connection() as upload:
        upload.sendall(request)
        time.sleep(CLIENT_TIMEOUT_S)
        cluster.create_client(1).put_object(Bucket=bucket, Key="unrelated")
        with cluster.pause_processes([cluster.get_gateway(1)]):
            response = proxy.abandon_request(abandoned.requests["put"])
            time.sleep(CLIENT_TIMEOUT_S)
            upload.sendall(b"newer")
            assert read_response(upload).outcome == (200, None)
    assert get_outcome(response) == REFUSAL
    abandoned.check_newer_value("put")


@pytest.mark.parametrize("is_copy", [False, True])
def test_abandoned_write_does_not_undo_newer_tags(cluster, bucket, abandoned, proxy, is_copy):
    headers = {"x-amz-tagging": "state=older"}
    if is_copy:
        headers["x-amz-copy-source"] = f"{bucket}/put-tags"
        headers["x-amz-metadata-directive"] = headers["x-amz-tagging-directive"] = "REPLACE"
    with cluster.pause_processes([cluster.get_gateway(1)]):
        response = proxy.abandon_request(abandoned.encode_request("PUT", "/put-tags", headers=headers))
        time.sleep(CLIENT_TIMEOUT_S)
        abandoned.write_newer_value("put-tags")
    assert get_outcome(response) == REFUSAL
    abandoned.check_newer_value("put-tags")


def test_overtaken_part_is_not_acknowledged(cluster, abandoned, proxy):
    time.sleep(CLIENT_TIMEOUT_S)
    assert overtake_before_commit(cluster, abandoned, proxy, "part") == REFUSAL


def test_deletion_that_is_overtaken_in_one_key_deletes_no_other(cluster, s3, bucket, abandoned, proxy):
    body = b"<Delete><Object><Key>delete-objects</Key></Object><Object><Key>source</Key></Object></Delete>"
    abandoned.requests["delete-objects"] = abandoned.encode_request("POST", "?delete", body)
    time.sleep(CLIENT_TIMEOUT_S)
    assert overtake_before_commit(cluster, abandoned, proxy, "delete-objects") == REFUSAL
    check_object(s3, bucket, "source", b"original")


def test_pipelined_request_that_waited_for_a_paused_gateway_undoes_no_newer_write(cluster, abandoned):
    last_request = abandoned.encode_request("PUT", "/large-put", LARGE_BODY, {"connection": "close"})
    with abandoned.raw.open_connection() as connection, ThreadPoolExecutor(1) as pool:
        with cluster.pause_processes([cluster.get_gateway(1)]):
            sending = pool.submit(connection.sendall, abandoned.encode_request("HEAD", "/source") + last_request)
            time.sleep(CLIENT_TIMEOUT_S)
            abandoned.write_newer_value("large-put")
        sending.result()
        with connection.makefile("rb") as stream:
            responses = stream.read()
    abandoned.check_newer_value("large-put")
    assert b"HTTP/1.1 503" in responses


@pytest.mark.parametrize("method", ["PUT", "DELETE"])
def test_write_during_a_pause_of_the_catalog_supersedes_an_earlier_one_of_another_gateway(cluster, s3, bucket, method):
    raw = RawClient(cluster, 1)
    time.sleep(CLIENT_TIMEOUT_S)
    for key in map(str, range(4)):
        s3.put_object(Bucket=bucket, Key=key, Body=b"older")
        with ThreadPoolExecutor(1) as pool, cluster.pause_processes(cluster.list_processes(role="catalog")):
            response = pool.submit(raw.send_signed, method, f"/{bucket}/{key}")
            time.sleep(0.3)
        assert get_outcome(response) in [(200, None), (204, None)]
    sizes = [entry["Size"] for entry in s3.list_objects_v2(Bucket=bucket).get("Contents", [])]
    assert sizes == ([0] * 4 if method == "PUT" else [])


def test_write_whose_ticket_waits_for_a_paused_gateway_supersedes_an_earlier_one(cluster, s3, bucket):
    raw, gateway = RawClient(cluster, 1), cluster.get_gateway(1)
    time.sleep(CLIENT_TIMEOUT_S)
    s3.put_object(Bucket=bucket, Key="key", Body=b"older")
    with ThreadPoolExecutor(1) as pool, cluster.pause_processes(cluster.list_processes(role="catalog")) as resume:
        response = pool.submit(raw.send_signed, "DELETE", f"/{bucket}/key")
        time.sleep(0.1)
        with cluster.pause_processes([gateway]):
            resume()
            time.sleep(0.7)
    assert get_outcome(response) == (204, None)
    assert list_keys(s3, bucket) == []
