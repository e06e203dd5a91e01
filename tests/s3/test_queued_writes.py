"""A request that waited in a proxy's queue does not undo a write that its client signed later (I11)."""

import hashlib
import time
from pathlib import Path

import pytest

from cluster import start_cluster
from raw_client import RawClient, encode_base64, read_response
from samples import check_object, list_keys


def create_earlier_client(cluster, age_s):
    client = RawClient(cluster, 1)
    client.timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime(time.time() - age_s))
    client.scope = client.timestamp[:8] + client.scope[8:]
    return client


@pytest.mark.parametrize(
    ("method", "suffix", "body"), [("PUT", "", b"older"), ("DELETE", "", b""), ("DELETE", "?tagging", b"")]
)
def test_request_that_was_signed_before_a_newer_write_is_refused(cluster, raw, s3, bucket, method, suffix, body):
    queued, path = create_earlier_client(cluster, 60), f"/{bucket}/key"
    assert raw.send_signed("PUT", path, {"x-amz-tagging": "state=newer"}, b"newer").status == 200
    assert queued.send_signed(method, path + suffix, body=body).outcome == (503, "ServiceUnavailable")
    check_object(s3, bucket, "key", b"newer")
    assert s3.get_object_tagging(Bucket=bucket, Key="key")["TagSet"] == [{"Key": "state", "Value": "newer"}]


@pytest.mark.parametrize(
    ("name", "values"),
    [
        ("x-forwarded-for", ["192.0.2.7:50001", "192.0.2.7:50002"]),
        ("x-forwarded-for", ["[2001:db8::7]:50001, 10.0.0.1", "2001:db8::7, 10.0.0.2"]),
        ("forwarded", ['for="192.0.2.7:50001";proto=https', 'for="192.0.2.7:50002";proto=https']),
    ],
)
def test_forwarded_port_and_route_do_not_hide_the_client(cluster, raw, s3, bucket, name, values):
    queued, path = create_earlier_client(cluster, 60), f"/{bucket}/key"
    assert raw.send_signed("PUT", path, {name: values[0]}, b"newer").status == 200
    assert queued.send_signed("PUT", path, {name: values[1]}, b"older").outcome == (503, "ServiceUnavailable")
    check_object(s3, bucket, "key", b"newer")


def test_refusal_outlasts_the_tags_of_another_client(cluster, raw, s3, bucket):
    queued, path = create_earlier_client(cluster, 60), f"/{bucket}/key"
    s3.put_object(Bucket=bucket, Key="key", Body=b"scan")
    for headers in [{}, {"user-agent": "modality/1"}]:
        assert raw.send_signed("DELETE", f"{path}?tagging", headers).status == 204
    assert queued.send_signed("DELETE", path).outcome == (503, "ServiceUnavailable")
    check_object(s3, bucket, "key", b"scan")


def test_refusal_outlasts_the_deletion_of_the_bucket(cluster, raw, s3, bucket):
    queued, path = create_earlier_client(cluster, 60), f"/{bucket}/key"
    assert raw.send_signed("DELETE", path).status == 204
    s3.delete_bucket(Bucket=bucket)
    s3.create_bucket(Bucket=bucket)
    assert queued.send_signed("PUT", path, body=b"older").outcome == (503, "ServiceUnavailable")
    assert list_keys(s3, bucket) == []


@pytest.mark.parametrize("operation", ["part", "abort", "completion", "bucket deletion"])
def test_request_that_was_signed_before_a_newer_part_is_refused(cluster, raw, s3, bucket, operation):
    queued, name = create_earlier_client(cluster, 60), {"Bucket": bucket, "Key": "key"}
    upload_id = s3.create_multipart_upload(**name)["UploadId"]
    path = f"/{bucket}/key?uploadId={upload_id}"
    for number in [1, 2]:
        assert raw.send_signed("PUT", f"{path}&partNumber={number}", body=b"newer").status == 200
    parts = s3.list_parts(**name, UploadId=upload_id)["Parts"]
    first_part = f"<Part><PartNumber>1</PartNumber><ETag>{parts[0]['ETag']}</ETag></Part>"
    method, target, body = {
        "part": ("PUT", f"{path}&partNumber=2", "older"),
        "abort": ("DELETE", path, ""),
        "completion": ("POST", path, f"<CompleteMultipartUpload>{first_part}</CompleteMultipartUpload>"),
        "bucket deletion": ("DELETE", f"/{bucket}", ""),
    }[operation]
    assert queued.send_signed(method, target, body=body.encode()).outcome == (503, "ServiceUnavailable")
    assert s3.list_parts(**name, UploadId=upload_id)["Parts"] == parts


@pytest.mark.parametrize("headers", [{"x-forwarded-for": "192.0.2.1"}, {"user-agent": "modality/1"}])
def test_other_client_with_a_slow_clock_overwrites(cluster, raw, s3, bucket, headers):
    slow, path = create_earlier_client(cluster, 600), f"/{bucket}/key"
    assert raw.send_signed("PUT", path, body=b"older").status == 200
    assert slow.send_signed("PUT", path, headers, b"newer").status == 200
    check_object(s3, bucket, "key", b"newer")


def test_client_overwrites_after_it_has_corrected_a_fast_clock(cluster, s3, bucket):
    path = f"/{bucket}/key"
    assert create_earlier_client(cluster, -600).send_signed("PUT", path, body=b"older").status == 200
    assert create_earlier_client(cluster, -540).send_signed("PUT", path, body=b"queued").status == 503
    assert RawClient(cluster).send_signed("PUT", path, body=b"newer").status == 200
    check_object(s3, bucket, "key", b"newer")


def test_clock_correction_of_five_seconds_looks_like_a_delay(cluster, bucket):
    """The second request equals one that has waited in a queue, and whose client's clock stays fast."""
    fast, corrected = create_earlier_client(cluster, -5), RawClient(cluster, 1)
    statuses = [client.send_signed("PUT", f"/{bucket}/key").status for client in [fast, corrected]]
    assert statuses == [200, 503]
    assert create_earlier_client(cluster, -5).send_signed("PUT", f"/{bucket}/key").status == 200


def test_delayed_request_of_another_client_looks_like_a_new_one(cluster, raw, s3, bucket):
    """It equals the request of `test_other_client_with_a_slow_clock_overwrites`."""
    queued, path = create_earlier_client(cluster, 60), f"/{bucket}/key"
    etag = s3.put_object(Bucket=bucket, Key="key", Body=b"original")["ETag"]
    assert raw.send_signed("PUT", path, {"user-agent": "modality/1"}, b"newer").status == 200
    assert queued.send_signed("PUT", path, {"if-match": etag}, b"older").status == 412
    assert queued.send_signed("PUT", path, body=b"older").status == 200
    check_object(s3, bucket, "key", b"older")


def test_hosts_with_one_identity_and_two_clocks_need_check_signed_dates_off():
    rules = b"<CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule>"
    rules = b"<CORSConfiguration>" + rules + b"</CORSConfiguration>"
    headers = {"content-md5": encode_base64(hashlib.md5(rules).digest())}
    with start_cluster("--gateways", 2) as cluster:
        gateway = cluster.get_gateway(1)

        def send_from_both_hosts(bucket):
            correct, slow = RawClient(cluster, 1), create_earlier_client(cluster, 60)
            for path in [f"/{bucket}", f"/{bucket}/key"]:
                assert correct.send_signed("PUT", path).status == 200
            requests = [(f"/{bucket}/key", {}, b""), (f"/{bucket}?cors", headers, rules)]
            return [slow.send_signed("PUT", *request).status for request in requests]

        assert send_from_both_hosts("checked") == [503, 503]
        cluster.stop_process(gateway)
        config_file = Path(gateway["config_file"])
        config_file.write_text(config_file.read_text().replace("[gateway]", "[gateway]\ncheck_signed_dates = false"))
        cluster.start_process(gateway)
        assert send_from_both_hosts("unchecked") == [200, 200]


def test_slow_upload_supersedes_a_write_that_its_client_signed_later(cluster, s3, bucket):
    path = f"/{bucket}/key"

    def send_slow_upload():
        slow = RawClient(cluster)
        headers = slow.sign_v4("PUT", path, {"content-length": "5"})
        with slow.open_connection() as connection:
            connection.sendall(slow.encode_head("PUT", path, headers) + b"newe")
            time.sleep(3)
            RawClient(cluster).send_signed("PUT", path, body=b"older")
            time.sleep(1)
            connection.sendall(b"r")
            return read_response(connection)

    # A stall of the machine can cause a refusal. One for a date would persist.
    assert any(send_slow_upload().status == 200 for _ in range(3))
    check_object(s3, bucket, "key", b"newer")
