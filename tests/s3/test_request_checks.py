"""No part of a request is silently altered or ignored."""

import contextlib
import hashlib
import select
from email.header import decode_header, make_header

import pytest

from cluster import expect_error, wait_until
from raw_client import compute_crc32, compute_sha256, encode_base64, read_response
from samples import list_keys

CORS_RULES = {"CORSRules": [{"AllowedOrigins": ["*"], "AllowedMethods": ["GET"]}]}


@pytest.mark.parametrize(
    ("expected", "charset"),
    [
        *[("山田^太郎", "ISO-2022-JP"), ("毛", "GB2312"), ("Иван", "UTF-16BE"), ("Müller", "ISO-8859-1")],
        *[("Müller", "utf-8"), (" DOE^JANE ", "utf-8"), ("=?UTF-8?Q?a?=", "utf-8"), ("\u3000山田\u00a0", None)],
    ],
)
def test_metadata_keeps_its_meaning_in_any_charset(s3, raw, bucket, expected, charset):
    value = f"=?{charset}?B?{encode_base64(expected.encode(charset))}?=" if charset else expected
    assert raw.send_signed("PUT", f"/{bucket}/k", {"x-amz-meta-patient": value}).status == 200
    returned = s3.head_object(Bucket=bucket, Key="k")["Metadata"]["patient"]
    assert str(make_header(decode_header(returned))) == expected


def test_percent_encoded_text_must_be_utf8(s3, raw, bucket):
    path = f"/{bucket}/k"
    assert raw.send_signed("PUT", path, {"x-amz-tagging": "patient=M%FCller"}).outcome == (400, "InvalidTag")
    # Version 2 does not sign the parameter.
    headers = raw.sign_v2("GET", f"/{bucket}/", {})
    assert raw.send_request("GET", f"/{bucket}/?prefix=M%FCller", headers).outcome == (400, "InvalidArgument")
    assert list_keys(s3, bucket) == []
    assert raw.send_signed("PUT", path, {"x-amz-tagging": "patient=M%C3%BCller"}).status == 200
    assert s3.get_object_tagging(Bucket=bucket, Key="k")["TagSet"] == [{"Key": "patient", "Value": "Müller"}]


def test_unknown_copy_source_condition_is_refused(s3, raw, bucket):
    s3.put_object(Bucket=bucket, Key="source")
    headers = {"x-amz-copy-source": f"{bucket}/source", "x-amz-copy-source-if-matches": '"outdated"'}
    assert raw.send_signed("PUT", f"/{bucket}/copy", headers).outcome == (501, "NotImplemented")
    assert list_keys(s3, bucket) == ["source"]


def test_object_attributes_obey_conditions(s3, raw, bucket):
    etag = s3.put_object(Bucket=bucket, Key="k")["ETag"]
    for name, value, status in [("if-match", '"old"', 412), ("if-match", etag, 200), ("if-none-match", etag, 304)]:
        headers = {"x-amz-object-attributes": "ObjectSize", name: value}
        assert raw.send_signed("GET", f"/{bucket}/k?attributes", headers).status == status


@pytest.mark.parametrize(
    ("name", "compute_hash", "code"),
    [
        ("x-amz-content-sha256", compute_sha256, "XAmzContentSHA256Mismatch"),
        ("content-md5", lambda body: encode_base64(hashlib.md5(body).digest()), "BadDigest"),
        ("x-amz-checksum-crc32", compute_crc32, "BadDigest"),
    ],
)
def test_empty_xml_body_is_verified(s3, raw, bucket, name, compute_hash, code):
    assert raw.send_signed("PUT", f"/{bucket}-2", {name: compute_hash(b"<removed/>")}).outcome == (400, code)
    with expect_error("404"):
        s3.head_bucket(Bucket=f"{bucket}-2")
    assert raw.send_signed("PUT", f"/{bucket}-2", {name: compute_hash(b"")}).status == 200


def test_unauthenticated_cors_lookups_pass_admission(cluster, s3, raw, bucket):
    s3.put_bucket_cors(Bucket=bucket, CORSConfiguration=CORS_RULES)
    path, headers = f"/{bucket}/k", {"origin": "https://viewer.example", "access-control-request-method": "GET"}

    def find_answered_preflight():
        connections = [stack.enter_context(raw.open_connection()) for _ in range(8)]
        poller = select.poll()
        poller.register(connections[0], select.POLLIN)
        for connection in connections:
            connection.sendall(raw.encode_head("OPTIONS", path, headers))
        return poller.poll(10) and connections[0]

    with contextlib.ExitStack() as stack, cluster.pause_processes(cluster.list_processes(role="catalog")):
        assert read_response(wait_until(find_answered_preflight, "refusal", 9)).outcome == (503, "SlowDown")
    wait_until(lambda: raw.send_signed("PUT", path).status == 200, "recovery of the catalog")
    for response, status in [
        (raw.send_request("GET", path, headers), 403),
        (raw.send_signed("GET", path, headers), 200),
    ]:
        assert (response.status, response.headers["access-control-allow-origin"]) == (status, "*")


def test_deletion_with_a_wrong_hash_has_no_effect(s3, raw, bucket):
    s3.put_object(Bucket=bucket, Key="k")
    headers = {"content-md5": encode_base64(bytes(16))}
    assert raw.send_signed("DELETE", f"/{bucket}/k", headers).outcome == (400, "BadDigest")
    assert list_keys(s3, bucket) == ["k"]


def test_unknown_xml_elements_are_refused(s3, raw, bucket):
    s3.put_object(Bucket=bucket, Key="k", Tagging="old=1")
    upload_id = s3.create_multipart_upload(Bucket=bucket, Key="k")["UploadId"]
    etag = s3.upload_part(Bucket=bucket, Key="k", UploadId=upload_id, PartNumber=1, Body=b"1")["ETag"]
    parts = f"<Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part><part><PartNumber>2</PartNumber></part>"
    for method, target, document in [
        ("PUT", "k?tagging", "<Tagging><TagSet><tag><Key>new</Key><Value>2</Value></tag></TagSet></Tagging>"),
        ("POST", "?delete", "<Delete><Object><Key>k</Key></Object><Key>other</Key></Delete>"),
        ("POST", f"k?uploadId={upload_id}", f"<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>"),
    ]:
        assert raw.send_signed(method, f"/{bucket}/{target}", body=document.encode()).outcome == (400, "MalformedXML")
    assert s3.get_object_tagging(Bucket=bucket, Key="k")["TagSet"] == [{"Key": "old", "Value": "1"}]


def test_xml_may_have_whitespace_around_integers_and_elements(s3, raw, bucket):
    for part_number, separator in [("1\n", ""), ("\n  1\n", ""), ("1", "&#xA;")]:
        upload_id = s3.create_multipart_upload(Bucket=bucket, Key="k")["UploadId"]
        etag = s3.upload_part(Bucket=bucket, Key="k", UploadId=upload_id, PartNumber=1, Body=b"1")["ETag"]
        part = f"<Part><PartNumber>{part_number}</PartNumber>{separator}<ETag>{etag}</ETag></Part>"
        document = f"<CompleteMultipartUpload>{separator}{part}</CompleteMultipartUpload>"
        assert raw.send_signed("POST", f"/{bucket}/k?uploadId={upload_id}", body=document.encode()).status == 200
        assert s3.get_object(Bucket=bucket, Key="k")["Body"].read() == b"1"
        s3.delete_object(Bucket=bucket, Key="k")


def test_multipart_upload_may_have_a_multipart_content_type(s3, bucket):
    name, content_type = {"Bucket": bucket, "Key": "k"}, 'multipart/related; type="application/dicom"; boundary=b'
    upload = name | {"UploadId": s3.create_multipart_upload(**name, ContentType=content_type)["UploadId"]}
    etag = s3.upload_part(**upload, PartNumber=1, Body=b"study")["ETag"]
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})
    assert s3.head_object(**name)["ContentType"] == content_type


def test_cors_rules_apply_before_the_signature_is_checked(cluster, s3, raw, bucket):
    s3.put_bucket_cors(Bucket=bucket, CORSConfiguration=CORS_RULES)
    signer = cluster.create_client(signature_version="s3v4")
    url = signer.generate_presigned_url("get_object", {"Bucket": bucket, "Key": "k", "Range": "bytes=0-1"})
    headers = {"origin": "https://viewer.example", "access-control-request-method": "GET"}
    for method, status in [("OPTIONS", 200), ("GET", 403)]:
        response = raw.send_url(method, url, headers)
        assert (response.status, response.headers["access-control-allow-origin"]) == (status, "*")
