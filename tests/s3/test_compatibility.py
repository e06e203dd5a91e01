"""Requests that S3 accepts although they are unusual, or name a feature that Coravel has in one form only."""

import hashlib
from datetime import UTC, datetime

import pytest

from cluster import MIN_PART_SIZE, expect_error
from raw_client import compute_crc32, encode_base64
from samples import check_object, list_keys, load_dicom_files


def test_options_that_are_already_true_are_accepted(s3, raw, bucket):
    options = {"ServerSideEncryption": "AES256", "ACL": "bucket-owner-full-control", "ExpectedBucketOwner": "1" * 12}
    for request, arguments in [
        (s3.put_object, {"Key": "k", "Body": b"123"}),
        (s3.copy_object, {"Key": "copy", "CopySource": f"{bucket}/k", "ExpectedSourceBucketOwner": "1" * 12}),
        (s3.create_multipart_upload, {"Key": "parts"}),
    ]:
        assert request(Bucket=bucket, **arguments, **options)["ServerSideEncryption"] == "AES256"
    check_object(s3, bucket, "copy", b"123", ExpectedBucketOwner="1" * 12, RequestPayer="requester")
    # s3fs-fuse sends this for `cp -p`.
    headers = {"x-amz-metadata-directive": "REPLACE", "x-amz-meta-mode": "33188"}
    assert raw.send_signed("PUT", f"/{bucket}/k", headers, b"456").status == 200
    assert s3.head_object(Bucket=bucket, Key="k")["Metadata"] == {"mode": "33188"}
    url = s3.generate_presigned_url("get_object", {"Bucket": bucket, "Key": "k"})
    assert raw.send_url("GET", f"{url}&_=1700000000").body == b"456"
    assert raw.send_signed("GET", f"/{bucket}/k?nocache=1").body == b"456"


def test_options_that_would_be_ignored_are_refused(s3, raw, bucket):
    with expect_error("NotImplemented"):
        s3.create_bucket(Bucket=f"{bucket}-2", CreateBucketConfiguration={"Tags": [{"Key": "a", "Value": "b"}]})
    s3.put_object(Bucket=bucket, Key="k")
    assert raw.send_signed("GET", f"/{bucket}/k?versionId=1").outcome == (400, "InvalidArgument")
    for query in ["retention", "legal-hold"]:
        assert raw.send_signed("GET", f"/{bucket}/k?{query}").outcome == (400, "InvalidRequest")


def test_only_the_owner_has_a_grant(s3, bucket):
    name = {"Bucket": bucket, "Key": "k"}
    with expect_error("NoSuchKey"):
        s3.get_object_acl(**name)
    s3.put_object(**name)
    for acl in [s3.get_bucket_acl(Bucket=bucket), s3.get_object_acl(**name)]:
        assert acl["Grants"] == [{"Grantee": acl["Owner"] | {"Type": "CanonicalUser"}, "Permission": "FULL_CONTROL"}]
    policy = {"Owner": acl["Owner"], "Grants": acl["Grants"]}
    s3.put_object_acl(**name, AccessControlPolicy=policy)
    s3.put_object_acl(**name, ACL="private")
    policy["Grants"].append({"Grantee": {"Type": "CanonicalUser", "ID": "other"}, "Permission": "READ"})
    for option in [{"AccessControlPolicy": policy}, {"ACL": "public-read"}, {"GrantRead": "id=other"}]:
        with expect_error("NotImplemented"):
            s3.put_object_acl(**name, **option)
    with expect_error("NoSuchBucketPolicy"):
        s3.get_bucket_policy(Bucket=bucket)


def test_object_attributes(s3, bucket):
    name = {"Bucket": bucket, "Key": "k"}

    def get_attributes(*names):
        response = s3.get_object_attributes(**name, ObjectAttributes=names)
        return {key: value for key, value in response.items() if key not in ["ResponseMetadata", "LastModified"]}

    etag = s3.put_object(**name, Body=b"123")["ETag"]
    assert get_attributes("ETag", "Checksum", "ObjectParts", "ObjectSize", "StorageClass") == {
        "ETag": etag.strip('"'),
        "Checksum": {"ChecksumCRC32": compute_crc32(b"123"), "ChecksumType": "FULL_OBJECT"},
        "ObjectSize": 3,
        "StorageClass": "STANDARD",
    }
    upload = name | {"UploadId": s3.create_multipart_upload(**name)["UploadId"]}
    etags = [s3.upload_part(**upload, PartNumber=number, Body=bytes(MIN_PART_SIZE))["ETag"] for number in [1, 2]]
    parts = [{"PartNumber": number, "ETag": etag} for number, etag in enumerate(etags, 1)]
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    page = {"PartNumberMarker": 0, "NextPartNumberMarker": 2, "MaxParts": 1000, "IsTruncated": False}
    page["Parts"] = [{"PartNumber": number, "Size": MIN_PART_SIZE} for number in [1, 2]]
    assert get_attributes("ObjectParts") == {"ObjectParts": page | {"TotalPartsCount": 2}}
    with expect_error("InvalidArgument"):
        get_attributes("Size")


@pytest.mark.parametrize(
    ("name", "value", "expected"),
    [
        ("expires", "0", "0"),
        ("expires", "Sat, 2 Jan 2027 00:00:00 GMT", "Sat, 2 Jan 2027 00:00:00 GMT"),
        ("content-disposition", 'attachment; filename="é"', 'attachment; filename="é"'),
        ("content-encoding", "gzip, aws-chunked", "gzip"),
        ("content-encoding", "aws-chunked, deflate, gzip", "deflate, gzip"),
    ],
)
def test_unusual_header_is_stored(raw, bucket, name, value, expected):
    assert raw.send_signed("PUT", f"/{bucket}/k", {name: value}, b"123").status == 200
    response = raw.send_signed("GET", f"/{bucket}/k")
    assert (response.body, response.headers[name].encode("latin-1").decode()) == (b"123", expected)


def test_unusual_ranges_and_dates(s3, raw, bucket):
    path = f"/{bucket}/k"
    s3.put_object(Bucket=bucket, Key="k", Body=b"123")
    for headers in [{"range": "bytes=1-0"}, {"range": "bytes=0-0,2-2"}, {"if-unmodified-since": "0"}]:
        response = raw.send_signed("GET", path, headers)
        assert (response.status, response.body) == (200, b"123"), headers
    for date in ["Sun, 6 Nov 1994 08:49:37 GMT", "Sunday, 06-Nov-94 08:49:37 GMT", "Sun Nov  6 08:49:37 1994"]:
        headers = raw.sign_v4("GET", path, {}) | {"if-unmodified-since": date}
        assert raw.send_request("GET", path, headers).status == 412, date
    next_year = datetime(datetime.now(UTC).year + 1, 1, 1, tzinfo=UTC).strftime("%a, 1 %b %Y 00:00:00 GMT")
    assert raw.send_signed("GET", path, {"if-modified-since": next_year}).status == 304
    assert raw.send_signed("GET", f"{path}?response-expires=0").headers["expires"] == "0"
    headers = {"x-amz-copy-source": f"{bucket}/k", "x-amz-copy-source-if-unmodified-since": "0"}
    assert raw.send_signed("PUT", f"/{bucket}/copy", headers).outcome == (400, "InvalidArgument")


def test_character_references_above_the_basic_plane(s3, raw, bucket):
    for key in ["a😀;", "😀&😀", "&#x1F600;"]:
        s3.put_object(Bucket=bucket, Key=key)
    document = b"<Delete><Object><Key>a&#x1F600;;</Key></Object><Object><Key>%b</Key></Object></Delete>"
    assert raw.send_signed("POST", f"/{bucket}?delete", body=document % b"&#128512;&amp;&#x1f600;").status == 200
    assert list_keys(s3, bucket) == ["&#x1F600;"]
    assert raw.send_signed("POST", f"/{bucket}?delete", body=document % b"&amp;#x1F600;").status == 200
    assert list_keys(s3, bucket) == []


def test_error_body_has_the_request_id(raw, bucket):
    for response in [raw.send_signed("GET", f"/{bucket}/absent"), raw.send_request("GET", "/?a&a", {})]:
        assert f"<RequestId>{response.headers['x-amz-request-id']}</RequestId>".encode() in response.body


def test_requests_of_orthanc(raw, bucket):
    """Its S3 plugin uses virtual-host addressing, and reads an object's size from a listing."""
    host, key = {"host": f"{bucket}.localhost:{raw.endpoint.port}"}, "0a1b2c3d-4e5f.dcm"
    content = next(iter(load_dicom_files().values()))
    headers = host | {"content-md5": encode_base64(hashlib.md5(content).digest()), "x-amz-storage-class": "STANDARD_IA"}
    assert raw.send_signed("PUT", f"/{key}", headers | {"x-amz-api-version": "2006-03-01"}, content).status == 200
    tags = b"<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>"
    assert raw.send_signed("PUT", f"/{key}?tagging", host, tags).status == 200
    assert f"<Size>{len(content)}</Size>".encode() in raw.send_signed("GET", f"/?prefix={key}", host).body
    assert raw.send_signed("GET", f"/{key}", host | {"range": "bytes=0-131"}).body == content[:132]
    assert raw.send_signed("GET", f"/{key}", host).body == content
    assert [raw.send_signed("DELETE", f"/{key}", host).status for _ in range(2)] == [204, 204]
    assert b"<Contents>" not in raw.send_signed("GET", f"/?prefix={key}", host).body


def test_object_attributes_may_be_on_several_lines(s3, raw, bucket):
    s3.put_object(Bucket=bucket, Key="k", Body=b"123")
    target, name = f"/{bucket}/k?attributes", "x-amz-object-attributes"
    headers = raw.sign_v4("GET", target, {name: "ETag,ObjectSize"}) | {name: "ETag", name.upper(): "ObjectSize"}
    body = raw.send_request("GET", target, headers).body
    assert b"<ETag>" in body and b"<ObjectSize>3<" in body


def test_version_2_signature_of_a_bucket_request(cluster):
    client = cluster.create_client(signature_version="s3")
    client.create_bucket(Bucket="version-2")
    client.put_object(Bucket="version-2", Key="k")
    assert list_keys(client, "version-2") == ["k"] and client.get_bucket_acl(Bucket="version-2")["Grants"]


def test_copy_accepts_the_tag_count_that_s3cmd_sends_back(s3, raw, bucket):
    s3.put_object(Bucket=bucket, Key="k", Tagging="a=b")
    headers = {"x-amz-copy-source": f"/{bucket}/k", "x-amz-metadata-directive": "REPLACE", "x-amz-tagging-count": "1"}
    assert raw.send_signed("PUT", f"/{bucket}/k", headers).status == 200
    assert s3.get_object_tagging(Bucket=bucket, Key="k")["TagSet"] == [{"Key": "a", "Value": "b"}]


def test_encryption_header_is_accepted_in_every_request_of_an_upload(s3, raw, bucket):
    etag = s3.put_object(Bucket=bucket, Key="source", Body=b"scan")["ETag"]
    path = f"/{bucket}/key?uploadId=" + s3.create_multipart_upload(Bucket=bucket, Key="key")["UploadId"]
    part = f"<Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part>"
    for method, suffix, headers, body in [
        ("PUT", "&partNumber=1", {}, "scan"),
        ("PUT", "&partNumber=1", {"x-amz-copy-source": f"{bucket}/source"}, ""),
        ("POST", "", {}, f"<CompleteMultipartUpload>{part}</CompleteMultipartUpload>"),
    ]:
        for algorithm, expected_status in [("aws:kms", 501), ("AES256", 200)]:
            headers["x-amz-server-side-encryption"] = algorithm
            assert raw.send_signed(method, path + suffix, headers, body.encode()).status == expected_status


def test_self_copy_may_request_only_encryption(s3, bucket):
    name = {"Bucket": bucket, "Key": "key"}
    s3.put_object(**name, Body=b"scan", Metadata={"modality": "CT"})
    s3.copy_object(**name, CopySource=name, ServerSideEncryption="AES256")
    response = s3.get_object(**name)
    assert (response["Body"].read(), response["Metadata"]) == (b"scan", {"modality": "CT"})


@pytest.mark.parametrize("element", [{"Tags": []}, {"Bucket": {}}, {"Location": {}}])
def test_empty_element_of_create_bucket_requests_no_feature(s3, bucket, element):
    name = f"{bucket}-2"
    s3.create_bucket(Bucket=name, CreateBucketConfiguration={"LocationConstraint": "eu-west-2"} | element)
    assert name in [entry["Name"] for entry in s3.list_buckets()["Buckets"]]
