"""Every signing mode stores the same bytes, and a body that fails a check stores nothing."""

import calendar
import hashlib
import socket
import time
from email.utils import formatdate
from urllib.parse import quote

import pytest

from raw_client import (
    SIGNED_CHUNKS,
    SIGNED_TRAILER,
    UNSIGNED_TRAILER,
    RawClient,
    compute_sha256,
    encode_base64,
    read_response,
)
from samples import check_object, generate_bytes, list_keys

CHUNKED_MODES = [SIGNED_CHUNKS, SIGNED_TRAILER, UNSIGNED_TRAILER]
CONTENT = generate_bytes(700_001)


@pytest.fixture
def existing_path(s3, bucket):
    """The path of an object that the test must leave unchanged."""
    s3.put_object(Bucket=bucket, Key="k", Body=b"original")
    yield f"/{bucket}/k"
    check_object(s3, bucket, "k", b"original")


@pytest.mark.parametrize("content", [b"", b"0\r\n\r\n", CONTENT], ids=len)
def test_every_signing_mode_stores_the_same_bytes(each_cluster, content):
    s3, raw, bucket = each_cluster.create_client(), RawClient(each_cluster), each_cluster.create_bucket()
    responses = []
    for mode in ["UNSIGNED-PAYLOAD", compute_sha256(content)]:
        responses.append(raw.send_signed("PUT", f"/{bucket}/{mode}", {"x-amz-content-sha256": mode}, content))
    for mode in CHUNKED_MODES:
        headers, frames = raw.encode_chunked_put(f"/{bucket}/{mode}", content, mode)
        responses.append(raw.send_request("PUT", f"/{bucket}/{mode}", headers, b"".join(frames)))
    responses.append(raw.send_request("PUT", f"/{bucket}/v2", raw.sign_v2("PUT", f"/{bucket}/v2", {}), content))
    for version in ["s3", "s3v4"]:
        signer, name = each_cluster.create_client(signature_version=version), {"Bucket": bucket, "Key": version}
        responses.append(raw.send_url("PUT", signer.generate_presigned_url("put_object", name), body=content))
        assert raw.send_url("GET", signer.generate_presigned_url("get_object", name)).body == content
    assert [response.outcome for response in responses] == [(200, None)] * 8
    keys = list_keys(s3, bucket)
    assert len(keys) == 8
    for key in keys:
        check_object(s3, bucket, key, content)
        assert "ContentEncoding" not in s3.head_object(Bucket=bucket, Key=key)


@pytest.mark.parametrize(
    ("name", "value", "code"),
    [
        ("content-md5", encode_base64(bytes(16)), "BadDigest"),
        ("content-md5", "AAAA", "InvalidDigest"),
        ("x-amz-checksum-crc32", encode_base64(bytes(4)), "BadDigest"),
        ("x-amz-checksum-crc32c", encode_base64(bytes(4)), "BadDigest"),
        ("x-amz-checksum-crc64nvme", encode_base64(bytes(8)), "BadDigest"),
        ("x-amz-checksum-sha1", encode_base64(bytes(20)), "BadDigest"),
        ("x-amz-checksum-sha256", encode_base64(bytes(32)), "BadDigest"),
        ("x-amz-content-sha256", "0" * 64, "XAmzContentSHA256Mismatch"),
        ("x-amz-content-sha256", "00", "InvalidArgument"),
        ("x-amz-content-sha256", UNSIGNED_TRAILER, "InvalidRequest"),
        ("x-amz-decoded-content-length", "1", "InvalidRequest"),
    ],
)
def test_body_that_contradicts_a_header_is_refused(raw, bucket, existing_path, name, value, code):
    assert raw.send_signed("PUT", existing_path, {name: value}, CONTENT).outcome == (400, code)
    headers = raw.sign_v2("PUT", existing_path, {name: value})
    assert raw.send_request("PUT", existing_path, headers, CONTENT).outcome == (400, code)
    document = b"<Delete><Object><Key>k</Key></Object></Delete>"
    assert raw.send_signed("POST", f"/{bucket}?delete", {name: value}, document).outcome == (400, code)


@pytest.mark.parametrize("mode", CHUNKED_MODES)
def test_damaged_chunked_body_is_refused(raw, existing_path, mode):
    headers, frames = raw.encode_chunked_put(existing_path, CONTENT, mode)
    body = b"".join(frames)
    damaged = [
        b"".join(frames[:3]),
        b"".join(frames[:-2]),
        b"".join(frames[:3] + frames[-2:]),
        b"".join(frames[:1] + frames),
        body[:100_000],
        body[:1000] + bytes([body[1000] ^ 1]) + body[1001:],
    ]
    if mode != SIGNED_CHUNKS:
        damaged += [b"".join([*frames[:-1], b"\r\n"])]
    if mode == SIGNED_TRAILER:
        damaged += [body[:-68] + b"0" * 64 + body[-4:], body[: body.rindex(b"x-amz-trailer-signature")]]
    for body in damaged:
        assert raw.send_request("PUT", existing_path, headers, body).status in [400, 403]


@pytest.mark.parametrize("mode", CHUNKED_MODES)
def test_chunk_has_no_size_limit(s3, raw, bucket, mode):
    content = generate_bytes(20 << 20)
    headers, frames = raw.encode_chunked_put(f"/{bucket}/k", content, mode, chunk_size=len(content))
    assert raw.send_request("PUT", f"/{bucket}/k", headers, b"".join(frames)).outcome == (200, None)
    check_object(s3, bucket, "k", content)


def test_connection_that_ends_inside_the_body_stores_nothing(raw, existing_path):
    headers = raw.sign_v4("PUT", existing_path, {"content-length": str(len(CONTENT))})
    with raw.open_connection() as connection:
        connection.sendall(raw.encode_head("PUT", existing_path, headers) + CONTENT[:-1])
        connection.shutdown(socket.SHUT_WR)
        assert read_response(connection).outcome == (400, "IncompleteBody")


def test_invalid_signatures_are_refused(cluster, raw, bucket, existing_path):
    signed = raw.sign_v4("PUT", existing_path, {})
    for headers, code in [
        ({}, "AccessDenied"),
        (raw.sign_v4("PUT", f"/{bucket}/other", {}), "SignatureDoesNotMatch"),
        (signed | {"x-amz-meta-unsigned": "1"}, "AccessDenied"),
        (raw.sign_v2("PUT", existing_path, {}, skew_s=1000), "RequestTimeTooSkewed"),
        (raw.sign_v2("PUT", existing_path, {}, skew_s=-1000), "RequestTimeTooSkewed"),
    ]:
        assert raw.send_request("PUT", existing_path, headers, b"new").outcome == (403, code)
    for version in ["s3", "s3v4"]:
        presign = cluster.create_client(signature_version=version).generate_presigned_url
        name = {"Bucket": bucket, "Key": "k"}
        too_long = raw.send_url("PUT", presign("put_object", name, ExpiresIn=8 * 86400))
        assert too_long.outcome == (400, "AuthorizationQueryParametersError")
        assert raw.send_url("PUT", presign("put_object", name, ExpiresIn=-5)).status in [400, 403]
        assert raw.send_url("PUT", presign("get_object", name)).status == 403
        assert raw.send_url("PUT", presign("put_object", name) + "&x-amz-meta-a=1").status == 403
        assert raw.send_url("PUT", presign("put_object", name), {"x-amz-copy-source": f"{bucket}/k"}).status == 403


def test_presigned_url_carries_headers_as_parameters(s3, raw, bucket):
    name = {"Bucket": bucket, "Key": "k"}
    md5 = encode_base64(hashlib.md5(b"123").digest())
    url = s3.generate_presigned_url("put_object", name | {"Metadata": {"a": "1"}, "ContentMD5": md5})
    assert raw.send_url("PUT", url, body=b"124").outcome == (400, "BadDigest")
    assert raw.send_url("PUT", url, body=b"123").status == 200
    assert s3.head_object(**name)["Metadata"] == {"a": "1"}


def test_presigned_url_carries_capitalized_headers_as_parameters(s3, raw, bucket):
    md5 = encode_base64(hashlib.md5(b"123").digest())
    url = s3.generate_presigned_url(
        "put_object", {"Bucket": bucket, "Key": "k", "ContentType": "a/b", "ContentMD5": md5}
    )
    url = url.replace("content-type=", "Content-Type=").replace("content-md5=", "Content-MD5=")
    headers = {
        "Cache-Control": "no-store",
        "Content-Disposition": "inline",
        "Content-Encoding": "br",
        "Content-Language": "en",
    }
    url += "".join(f"&{name}={value}" for name, value in headers.items())
    assert raw.send_url("PUT", url, body=b"124").outcome == (400, "BadDigest")
    assert raw.send_url("PUT", url.replace("Content-Type=a", "Content-Type=c"), body=b"123").status == 403
    assert raw.send_url("PUT", f"{url}&content-type=c", body=b"123").outcome == (400, "InvalidArgument")
    assert raw.send_url("PUT", url, body=b"123").status == 200
    stored = raw.send_signed("GET", f"/{bucket}/k").headers
    assert ({name: stored[name] for name in headers}, stored["Content-Type"]) == (headers, "a/b")


def test_read_accepts_a_cache_control_header_that_differs_from_its_parameter(s3, raw, bucket):
    s3.put_object(Bucket=bucket, Key="k", Body=b"123")
    url = s3.generate_presigned_url("get_object", {"Bucket": bucket, "Key": "k"})
    assert raw.send_url("GET", f"{url}&Cache-Control=no-cache", headers={"Cache-Control": "max-age=0"}).status == 200
    assert raw.send_url("GET", f"{url}&Content-Language=en", headers={"Content-Language": "de"}).status == 200
    assert raw.send_url("GET", f"{url}&Content-Type=a").status == 200


def test_presigned_url_ignores_only_the_checksum_that_an_sdk_computed_without_a_body(cluster, s3, raw, bucket):
    name = {"Bucket": bucket, "Key": "k"}

    def upload_body(query, operation="put_object", **arguments):
        def add_query(request, **_):
            request.url += f"{'&' if '?' in request.url else '?'}{query}"

        client = cluster.create_client(signature_version="s3v4")
        client.meta.events.register("before-sign.s3", add_query)
        return raw.send_url("PUT", client.generate_presigned_url(operation, name | arguments), body=b"123")

    empty_checksum, algorithm = "x-amz-checksum-crc32=AAAAAA%3D%3D", "&x-amz-sdk-checksum-algorithm=CRC32"
    for query in [empty_checksum, "x-amz-checksum-crc32=BAAAAA%3D%3D" + algorithm]:
        assert upload_body(query).outcome == (400, "BadDigest")
    assert upload_body(empty_checksum + algorithm).status == 200
    response = s3.get_object(**name, ChecksumMode="ENABLED")
    assert (response["Body"].read(), response["ChecksumCRC32"]) == (b"123", "iEhj0g==")
    upload_id = s3.create_multipart_upload(**name)["UploadId"]
    assert upload_body(empty_checksum + algorithm, "upload_part", UploadId=upload_id, PartNumber=1).status == 200
    parts = [{"PartNumber": 1, "ETag": response["ETag"]}]
    s3.complete_multipart_upload(**name, UploadId=upload_id, MultipartUpload={"Parts": parts})


def test_payload_hash_in_a_presigned_url_is_verified(cluster, raw, bucket):
    def presign(operation, payload_hash, **arguments):
        def add_hash(request, **_):
            request.url += f"{'&' if '?' in request.url else '?'}X-Amz-Content-Sha256={payload_hash}"

        client = cluster.create_client(signature_version="s3v4")
        client.meta.events.register("before-sign.s3", add_hash)
        return client.generate_presigned_url(operation, {"Bucket": bucket, "Key": "k"} | arguments)

    payload_hash = hashlib.sha256(b"123").hexdigest()
    upload_id = cluster.create_client().create_multipart_upload(Bucket=bucket, Key="k")["UploadId"]
    for url in [
        presign("put_object", payload_hash),
        presign("upload_part", payload_hash, UploadId=upload_id, PartNumber=1),
    ]:
        assert raw.send_url("PUT", url, body=b"124").outcome == (400, "XAmzContentSHA256Mismatch")
        assert raw.send_url("PUT", url, body=b"123").status == 200
    assert raw.send_url("PUT", presign("put_object", "other"), body=b"123").outcome == (400, "InvalidArgument")
    for headers in [{}, {"x-amz-content-sha256": payload_hash}]:
        assert raw.send_url("PUT", presign("put_object", "UNSIGNED-PAYLOAD"), headers, b"123").status == 200


def test_authorization_cannot_claim_an_unsigned_header(s3, raw, bucket, existing_path):
    s3.put_object(Bucket=bucket, Key="other", Body=b"other")
    signed, names = raw.sign_v4("PUT", existing_path, {}), "SignedHeaders=host;x-amz-date;x-amz-copy-source"
    authorization = signed["authorization"]
    for altered, status in [
        (authorization.replace("AWS4-HMAC-SHA256", names), 403),
        (authorization.replace("Credential=", f"{names}, Credential="), 400),
        (authorization.replace("x-amz-date,", "x-amz-date;x-amz-copy-source,"), 403),
        (f"{authorization}, {names}", 400),
    ]:
        headers = signed | {"authorization": altered, "x-amz-copy-source": f"{bucket}/other"}
        assert raw.send_request("PUT", existing_path, headers).status == status, altered


def test_expired_signature_cannot_be_given_a_new_date(raw, existing_path):
    old_time, new_date = time.time() - 30 * 86400, {"date": formatdate(usegmt=True)}
    raw.timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime(old_time))
    raw.scope = raw.timestamp[:8] + raw.scope[8:]
    version_2 = raw.sign_v2("PUT", existing_path, {"x-amz-date": formatdate(old_time, usegmt=True)})
    for headers in [version_2, raw.sign_v4("PUT", existing_path, {})]:
        assert raw.send_request("PUT", existing_path, headers | new_date).outcome == (403, "RequestTimeTooSkewed")
        target = f"{existing_path}?x-amz-date={quote(headers.pop('x-amz-date'))}"
        assert raw.send_request("PUT", target, headers | new_date).outcome == (403, "RequestTimeTooSkewed")


def test_request_with_two_signatures_is_refused(s3, raw, bucket, existing_path):
    url = s3.generate_presigned_url("put_object", {"Bucket": bucket, "Key": "k"})
    assert raw.send_url("PUT", url, raw.sign_v4("PUT", existing_path, {})).outcome == (400, "InvalidArgument")
    assert raw.send_url("PUT", f"{url}&X-Amz-Signature=0").outcome == (400, "InvalidArgument")


def test_signatures_with_unusual_dates_regions_and_paths(s3, raw, bucket):
    s3.put_object(Bucket=bucket, Key="a=b", Body=b"123")
    path, signed_at = f"/{bucket}/a=b", calendar.timegm(time.strptime(raw.timestamp, "%Y%m%dT%H%M%SZ"))
    for date in [raw.timestamp, formatdate(signed_at), formatdate(signed_at, usegmt=True)]:
        assert raw.send_signed("GET", path, {"date": date}).body == b"123", date
    assert raw.send_request("GET", path, raw.sign_v4("GET", path.replace("=", "%3D"), {})).body == b"123"
    assert raw.send_request("GET", path, raw.sign_v2("GET", path, {"x-amz-date": formatdate()})).body == b"123"
    host = {"host": f"{bucket}.localhost"}
    assert raw.send_request("GET", "/a=b", raw.sign_v2("GET", path, host)).body == b"123"
    raw.scope = raw.scope.replace("us-east-1", "US")
    assert raw.send_signed("GET", path).body == b"123"
