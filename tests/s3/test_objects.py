"""Buckets, objects, listings, copies and tags through boto3."""

import gzip
import hashlib
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from urllib.parse import quote
from xml.etree import ElementTree

import pytest
from botocore.exceptions import ClientError

from cluster import SEGMENT_SIZE, STRIPE_SIZE, expect_error
from samples import check_object, generate_bytes, list_keys, read_object

# 16 is the authentication tag, 256 a grid column and 2048 the smallest grid.
BOUNDARIES = [1, 64, 256, 2048 - 16, 2048, 65536, STRIPE_SIZE - 16, STRIPE_SIZE, 2 * STRIPE_SIZE, SEGMENT_SIZE]
SIZES = [size + offset for size in BOUNDARIES for offset in (-1, 0, 1)]
SIZES += [2 * SEGMENT_SIZE - 1, 2 * SEGMENT_SIZE, 3 * SEGMENT_SIZE + 1]


def test_sizes_around_every_boundary(each_cluster):
    s3, bucket = each_cluster.create_client(), each_cluster.create_bucket()
    for size in SIZES:
        content = generate_bytes(size)
        response = s3.put_object(Bucket=bucket, Key=str(size), Body=content)
        assert response["ETag"] == f'"{hashlib.md5(content).hexdigest()}"'
        assert response["ResponseMetadata"]["RetryAttempts"] == 0
        check_object(s3, bucket, str(size), content)


def test_upload_after_an_empty_upload(cluster, bucket):
    s3 = cluster.create_client(read_timeout=10, retries={"total_max_attempts": 1})
    for content in [b"", b"1"]:
        assert s3.put_object(Bucket=bucket, Key="k", Body=content)["ETag"] == f'"{hashlib.md5(content).hexdigest()}"'


def test_concurrent_uploads_have_their_own_md5(cluster, bucket):
    s3 = cluster.create_client(max_pool_connections=24)

    def check_upload(index):
        content = generate_bytes(3_000_000 + 1001 * index)
        etag = s3.put_object(Bucket=bucket, Key=str(index), Body=content)["ETag"]
        assert etag == f'"{hashlib.md5(content).hexdigest()}"'

    with ThreadPoolExecutor(24) as pool:
        list(pool.map(check_upload, range(24)))


def test_ranges(s3, bucket):
    content = generate_bytes(2 * SEGMENT_SIZE + 5)
    s3.put_object(Bucket=bucket, Key="k", Body=content)
    for boundary in [1, STRIPE_SIZE, SEGMENT_SIZE, 2 * SEGMENT_SIZE]:
        for first, last in [(-1, -1), (-1, 0), (0, 0), (1, STRIPE_SIZE + 1)]:
            first, last = boundary + first, boundary + last
            check_object(s3, bucket, "k", content[first : last + 1], Range=f"bytes={first}-{last}")
    check_object(s3, bucket, "k", content[-7:], Range="bytes=-7")
    check_object(s3, bucket, "k", content[SEGMENT_SIZE:], Range=f"bytes={SEGMENT_SIZE}-")
    head = s3.head_object(Bucket=bucket, Key="k", Range="bytes=2-4")
    assert (head["ResponseMetadata"]["HTTPStatusCode"], head["ContentLength"]) == (206, 3)
    with expect_error("InvalidRange"):
        read_object(s3, bucket, "k", Range=f"bytes={len(content)}-")


def test_headers_and_metadata_come_back_as_stored(each_cluster):
    s3, bucket = each_cluster.create_client(), each_cluster.create_bucket()
    stored = {
        "ContentType": "multipart/related; type=application/dicom",
        "ContentEncoding": "gzip",
        "CacheControl": "no-cache",
        "ContentDisposition": 'attachment; filename="a b"',
        "ContentLanguage": "cy",
        "StorageClass": "STANDARD_IA",
        "Metadata": {"patient": "Doe^Jane", "mtime": "1.5"},
    }
    s3.put_object(Bucket=bucket, Key="k", Body=gzip.compress(b"{}"), ACL="private", **stored)
    for response in [s3.head_object(Bucket=bucket, Key="k"), s3.get_object(Bucket=bucket, Key="k")]:
        assert {name: response[name] for name in stored} == stored
    s3.copy_object(Bucket=bucket, Key="copy", CopySource=f"{bucket}/k")
    listing = s3.list_objects(Bucket=bucket)["Contents"]
    assert [entry["StorageClass"] for entry in listing] == ["STANDARD", "STANDARD_IA"]
    for read in [s3.head_object, s3.get_object]:
        assert read(Bucket=bucket, Key="k", ResponseContentType="a/b")["ContentType"] == "a/b"
    with expect_error("MetadataTooLarge"):
        s3.put_object(Bucket=bucket, Key="k", Metadata={"a": "b" * 2048})


def test_bucket_lifecycle(s3, bucket):
    s3.create_bucket(Bucket=bucket)
    s3.head_bucket(Bucket=bucket)
    assert s3.get_bucket_location(Bucket=bucket)["LocationConstraint"] is None
    assert "Status" not in s3.get_bucket_versioning(Bucket=bucket)
    assert [entry["Name"] for entry in s3.list_buckets(Prefix=bucket)["Buckets"]] == [bucket]
    s3.put_object(Bucket=bucket, Key="k")
    with expect_error("BucketNotEmpty"):
        s3.delete_bucket(Bucket=bucket)
    for _ in range(2):
        s3.delete_object(Bucket=bucket, Key="k")
    with expect_error("NoSuchKey"):
        read_object(s3, bucket, "k")
    s3.delete_bucket(Bucket=bucket)
    for size in [1, SEGMENT_SIZE]:
        with expect_error("NoSuchBucket"):
            s3.put_object(Bucket=bucket, Key="k", Body=bytes(size))
    with expect_error("NoSuchBucket"):
        list_keys(s3, bucket)


def test_metadata_with_a_tab_is_returned_as_it_was_sent(s3, bucket):
    metadata = {"series": "CT\t512x512", "site": "north"}
    s3.put_object(Bucket=bucket, Key="k", Metadata=metadata)
    for send_request in [s3.head_object, s3.get_object]:
        assert send_request(Bucket=bucket, Key="k")["Metadata"] == metadata


def test_unusual_keys(s3, bucket):
    keys = [
        "a",
        "a/",
        "a/b",
        "a//b",
        "/a",
        "a b+c%20",
        "<&>\"'",
        " x ",
        "ü/影像",
        "\x01\n",
        "?#",
        "../x",
        "a\r\n",
        "k" * 1024,
    ]
    for key in keys:
        s3.put_object(Bucket=bucket, Key=key, Body=key.encode())
        s3.copy_object(Bucket=bucket, Key="copy", CopySource={"Bucket": bucket, "Key": key})
        check_object(s3, bucket, key, key.encode())
        check_object(s3, bucket, "copy", key.encode())
    assert list_keys(s3, bucket) == sorted([*keys, "copy"], key=str.encode)
    with expect_error("KeyTooLongError"):
        s3.put_object(Bucket=bucket, Key="k" * 1025)
    keys.remove("\x01\n")
    deleted = s3.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": key} for key in [*keys, "absent"]]})
    assert [entry["Key"] for entry in deleted["Deleted"]] == [*keys, "absent"]
    assert list_keys(s3, bucket) == ["\x01\n", "copy"]


def test_plus_in_a_copy_source_is_a_space(s3, raw, bucket):
    for key in ["a b", "a+b"]:
        s3.put_object(Bucket=bucket, Key=key, Body=key.encode())
    for source, expected in [("a+b", b"a b"), ("a%2Bb", b"a+b"), ("a%20b", b"a b")]:
        assert raw.send_signed("PUT", f"/{bucket}/copy", {"x-amz-copy-source": f"{bucket}/{source}"}).status == 200
        check_object(s3, bucket, "copy", expected)


@pytest.mark.parametrize("key", ["a\x01b", "a\uffffb"])
def test_responses_omit_a_key_that_xml_cannot_represent(s3, bucket, key):
    upload = {"Bucket": bucket, "Key": key}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    etag = s3.upload_part(**upload, PartNumber=1, Body=b"part")["ETag"]
    assert [part["ETag"] for part in s3.list_parts(**upload)["Parts"]] == [etag]
    assert s3.list_multipart_uploads(Bucket=bucket, EncodingType="url")["Uploads"][0]["Key"] == quote(key)
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})
    check_object(s3, bucket, key, b"part")
    assert s3.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": key}]})["Deleted"] == [{}]
    assert list_keys(s3, bucket) == []


def test_listing_of_a_control_character_needs_encoding_type(s3, raw, bucket):
    """A documented limit: without encoding-type, the key has a reference that XML 1.0 forbids."""
    s3.put_object(Bucket=bucket, Key="a\x01b")
    body = raw.send_signed("GET", f"/{bucket}").body
    assert b"<Key>a&#1;b</Key>" in body
    with pytest.raises(ElementTree.ParseError):
        ElementTree.fromstring(body)
    encoded = ElementTree.fromstring(raw.send_signed("GET", f"/{bucket}?encoding-type=url").body)
    assert [key.text for key in encoded.iterfind(".//{*}Key")] == ["a%01b"]


@pytest.mark.parametrize("operation", ["list_objects", "list_objects_v2"])
def test_listing_pages(s3, bucket, operation):
    for key in ["a", "a/1", "a/2", "a0", "b c/1", "b c/d/1", "b c/d/2", "e/1", "f"]:
        s3.put_object(Bucket=bucket, Key=key, Body=b"123")
    for prefix, expected in [("", ["a", "a/", "a0", "b c/", "e/", "f"]), ("b c/", ["b c/1", "b c/d/"]), ("g", [])]:
        for page_size in [1, 2, 1000]:
            names = []
            for page in s3.get_paginator(operation).paginate(
                Bucket=bucket, Prefix=prefix, Delimiter="/", PaginationConfig={"PageSize": page_size}
            ):
                names += [entry["Key"] for entry in page.get("Contents", [])]
                names += [entry["Prefix"] for entry in page.get("CommonPrefixes", [])]
            assert sorted(names) == expected
    list_objects = getattr(s3, operation)
    [entry] = list_objects(Bucket=bucket, Prefix="a0")["Contents"]
    head = s3.head_object(Bucket=bucket, Key="a0")
    assert (entry["Size"], entry["ETag"], entry["LastModified"]) == (3, head["ETag"], head["LastModified"])
    assert "Contents" not in list_objects(Bucket=bucket, MaxKeys=0)


def test_conditional_reads(s3, raw, bucket):
    etag = s3.put_object(Bucket=bucket, Key="k", Body=b"123")["ETag"]
    modified = s3.head_object(Bucket=bucket, Key="k")["LastModified"]
    earlier = modified - timedelta(seconds=1)
    for condition in [{"IfMatch": f'"0", {etag}', "IfUnmodifiedSince": earlier}, {"IfModifiedSince": earlier}]:
        check_object(s3, bucket, "k", b"123", **condition)
    for code, condition in [
        ("PreconditionFailed", {"IfMatch": '"0"'}),
        ("PreconditionFailed", {"IfUnmodifiedSince": earlier}),
        ("304", {"IfNoneMatch": etag}),
        ("304", {"IfModifiedSince": modified}),
    ]:
        with expect_error(code):
            read_object(s3, bucket, "k", **condition)
    for validator, expected in [(etag, b"1"), ('"0"', b"123")]:
        assert raw.send_signed("GET", f"/{bucket}/k", {"range": "bytes=0-0", "if-range": validator}).body == expected


def test_conditional_writes_have_one_winner(cluster, s3, bucket):
    clients = [cluster.create_client(index) for index in range(2)]

    def write_conditionally(index, condition):
        try:
            return clients[index % 2].put_object(Bucket=bucket, Key="k", Body=b"%d" % index, **condition)["ETag"]
        except ClientError as error:
            assert error.response["Error"]["Code"] in ["PreconditionFailed", "ConditionalRequestConflict"]
            return None

    condition = {"IfNoneMatch": "*"}
    with ThreadPoolExecutor(8) as pool:
        for start in range(0, 40, 8):
            [etag] = filter(None, pool.map(write_conditionally, range(start, start + 8), [condition] * 8))
            assert s3.head_object(Bucket=bucket, Key="k")["ETag"] == etag
            condition = {"IfMatch": etag}
    with expect_error("PreconditionFailed"):
        s3.delete_object(Bucket=bucket, Key="k", IfMatch='"0"')
    s3.delete_object(Bucket=bucket, Key="k", **condition)
    assert list_keys(s3, bucket) == []


def test_copies_and_tags(s3, bucket):
    content, source = generate_bytes(SEGMENT_SIZE + 1), f"{bucket}/source"
    etag = s3.put_object(Bucket=bucket, Key="source", Body=content, Metadata={"a": "1"}, Tagging="b=2%263")["ETag"]
    assert s3.copy_object(Bucket=bucket, Key="copy", CopySource=source)["CopyObjectResult"]["ETag"] == etag
    with expect_error("PreconditionFailed"):
        s3.copy_object(Bucket=bucket, Key="other", CopySource=source, CopySourceIfNoneMatch=etag)
    with expect_error("InvalidRequest"):
        s3.copy_object(Bucket=bucket, Key="source", CopySource=source)
    s3.copy_object(Bucket=bucket, Key="source", CopySource=source, MetadataDirective="REPLACE", Metadata={"c": "3"})
    for key, metadata in [("source", {"c": "3"}), ("copy", {"a": "1"})]:
        check_object(s3, bucket, key, content)
        assert s3.head_object(Bucket=bucket, Key=key)["Metadata"] == metadata
        assert s3.get_object_tagging(Bucket=bucket, Key=key)["TagSet"] == [{"Key": "b", "Value": "2&3"}]
    tags = [{"Key": "<x>", "Value": ""}, {"Key": "y", "Value": "ü"}]
    s3.put_object_tagging(Bucket=bucket, Key="copy", Tagging={"TagSet": tags})
    with expect_error("InvalidTag"):
        s3.put_object_tagging(Bucket=bucket, Key="copy", Tagging={"TagSet": tags * 2})
    assert s3.get_object_tagging(Bucket=bucket, Key="copy")["TagSet"] == tags
    s3.delete_object_tagging(Bucket=bucket, Key="copy")
    assert s3.get_object_tagging(Bucket=bucket, Key="copy")["TagSet"] == []


def test_unsupported_features_are_refused(s3, raw, bucket):
    for option in [
        {"ACL": "public-read"},
        {"GrantRead": "id=1"},
        {"ServerSideEncryption": "aws:kms"},
        {"SSECustomerAlgorithm": "AES256", "SSECustomerKey": "k" * 32},
        {"StorageClass": "GLACIER"},
        {"WebsiteRedirectLocation": "/other"},
        {"WriteOffsetBytes": 1},
    ]:
        with expect_error("NotImplemented"):
            s3.put_object(Bucket=bucket, Key="k", Body=b"1", **option)
    with expect_error("NotImplemented"):
        s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled", "MFADelete": "Enabled"})
    with expect_error("InvalidRequest"):
        s3.put_object(Bucket=bucket, Key="k", Body=b"1", ObjectLockLegalHoldStatus="ON")
    with expect_error("InvalidArgument"):
        s3.delete_object(Bucket=bucket, Key="k", VersionId="1")
    for method, target, headers in [
        ("DELETE", f"/{bucket}?metadataConfiguration", {}),
        ("PUT", f"/{bucket}/k?renameObject", {}),
        ("PUT", f"/{bucket}/k?partNumber=1", {}),
        ("PUT", f"/{bucket}/k", {"content-range": "bytes 0-0/2"}),
    ]:
        assert raw.send_signed(method, target, headers).outcome == (501, "NotImplemented")
    assert list_keys(s3, bucket) == []


def test_virtual_host_addressing(s3, raw, bucket):
    host = {"host": f"{bucket}.localhost:{raw.endpoint.port}"}
    assert raw.send_signed("PUT", "/a/b", host, b"123").status == 200
    assert b"<Key>a/b</Key>" in raw.send_signed("GET", "/?prefix=a", host).body
    check_object(s3, bucket, "a/b", b"123")


def test_cors(s3, raw, bucket):
    origin = {"origin": "https://viewer.hospital.test"}
    preflight = origin | {"access-control-request-method": "GET", "access-control-request-headers": "Range"}
    rule = {
        "AllowedOrigins": ["https://*.hospital.test"],
        "AllowedMethods": ["GET"],
        "AllowedHeaders": ["range"],
        "ExposeHeaders": ["ETag"],
    }
    assert raw.send_request("OPTIONS", f"/{bucket}/k", preflight).status == 403
    s3.put_bucket_cors(Bucket=bucket, CORSConfiguration={"CORSRules": [rule]})
    assert s3.get_bucket_cors(Bucket=bucket)["CORSRules"] == [rule]
    for response in [
        raw.send_request("OPTIONS", f"/{bucket}/k", preflight),
        raw.send_signed("GET", f"/{bucket}/k", origin),
    ]:
        assert response.headers["access-control-allow-origin"] == origin["origin"]
    for change in [
        {"origin": "https://other.test"},
        {"access-control-request-method": "PUT"},
        {"access-control-request-headers": "range, x-other"},
    ]:
        assert raw.send_request("OPTIONS", f"/{bucket}/k", preflight | change).status == 403
    s3.delete_bucket_cors(Bucket=bucket)
    with expect_error("NoSuchCORSConfiguration"):
        s3.get_bucket_cors(Bucket=bucket)


def test_subresource_is_not_answered_with_the_object(s3, raw, bucket):
    """Covers every subresource that the installed SDK knows, so that a new one fails this test."""
    s3.put_object(Bucket=bucket, Key="k", Body=b"content")
    model = s3.meta.service_model
    queries = {model.operation_model(name).http["requestUri"].partition("?")[2] for name in model.operation_names}
    for query in (queries | {"annotation", "annotation&annotationName=a"}) - {""}:
        assert raw.send_signed("HEAD", f"/{bucket}/k?{query}").status == 501, query
        if query in ["legal-hold", "retention"]:
            assert raw.send_signed("GET", f"/{bucket}/k?{query}").outcome == (400, "InvalidRequest"), query
        elif query not in ["acl", "attributes", "tagging"]:
            assert raw.send_signed("GET", f"/{bucket}/k?{query}").outcome == (501, "NotImplemented"), query
    assert raw.send_signed("GET", f"/{bucket}/k?cache-key=1").body == b"content"
