"""Multipart uploads."""

import hashlib
import io
import time
import zlib
from concurrent.futures import ThreadPoolExecutor

import pytest
from botocore.exceptions import ClientError

from cluster import MIN_PART_SIZE, expect_error
from raw_client import compute_crc32, encode_base64
from samples import check_object, generate_bytes, list_keys

CONTENTS = [generate_bytes(MIN_PART_SIZE + 1), generate_bytes(1000)]


def create_upload(s3, bucket, key="k", **options):
    upload_id = s3.create_multipart_upload(Bucket=bucket, Key=key, **options)["UploadId"]
    return {"Bucket": bucket, "Key": key, "UploadId": upload_id}


def upload_parts(s3, upload, contents, **options):
    return [
        {"PartNumber": number, "ETag": s3.upload_part(PartNumber=number, Body=content, **upload, **options)["ETag"]}
        for number, content in enumerate(contents, 1)
    ]


def complete_upload(s3, upload, parts, **options):
    return s3.complete_multipart_upload(MultipartUpload={"Parts": parts}, **upload, **options)


def test_default_transfer_manager(each_cluster):
    s3, bucket = each_cluster.create_client(), each_cluster.create_bucket()
    content, output = generate_bytes(60_000_000), io.BytesIO()
    s3.upload_fileobj(io.BytesIO(content), bucket, "k", ExtraArgs={"Metadata": {"a": "1"}})
    s3.copy({"Bucket": bucket, "Key": "k"}, bucket, "copy")
    s3.download_fileobj(bucket, "copy", output)
    assert hashlib.md5(output.getvalue()).digest() == hashlib.md5(content).digest()
    head = s3.head_object(Bucket=bucket, Key="k", PartNumber=8)
    assert (head["PartsCount"], head["ContentLength"], head["Metadata"]) == (8, len(content) % (8 << 20), {"a": "1"})


def test_completion_checks_its_parts(s3, bucket):
    upload = create_upload(s3, bucket, Tagging="a=1")
    replaced = upload_parts(s3, upload, [b"replaced"])
    first, second, third = upload_parts(s3, upload, [*CONTENTS, b"unused"])
    for code, parts in [
        ("InvalidPartOrder", [second, first]),
        ("InvalidPart", replaced),
        ("InvalidPart", [first | {"PartNumber": 9}]),
        ("EntityTooSmall", [first, second, third]),
    ]:
        with expect_error(code):
            complete_upload(s3, upload, parts)
    with expect_error("InvalidRequest"):
        complete_upload(s3, upload, [first], MpuObjectSize=1)
    assert list_keys(s3, bucket) == []
    md5 = hashlib.md5(b"".join(hashlib.md5(content).digest() for content in CONTENTS))
    for _ in range(2):
        assert complete_upload(s3, upload, [first, second], IfNoneMatch="*")["ETag"] == f'"{md5.hexdigest()}-2"'
    with expect_error("NoSuchUpload"):
        complete_upload(s3, upload, [first])
    with expect_error("NoSuchUpload"):
        complete_upload(s3, upload, [first, second | {"PartNumber": 9}])
    with expect_error("NoSuchUpload"):
        upload_parts(s3, upload, [b"late"])
    check_object(s3, bucket, "k", b"".join(CONTENTS))
    check_object(s3, bucket, "k", CONTENTS[1], PartNumber=2)
    with expect_error("InvalidPartNumber"):
        s3.get_object(Bucket=bucket, Key="k", PartNumber=3)
    assert s3.get_object_tagging(Bucket=bucket, Key="k")["TagSet"] == [{"Key": "a", "Value": "1"}]
    upload = create_upload(s3, bucket)
    with expect_error("PreconditionFailed"):
        complete_upload(s3, upload, upload_parts(s3, upload, [b""]), IfNoneMatch="*")


def test_listings_of_uploads_and_parts(s3, bucket):
    uploads = [create_upload(s3, bucket, key) for key in ["a", "a", "a", "b/1", "b/2", "c"]]
    paging = {"PaginationConfig": {"PageSize": 2}}
    listing = s3.get_paginator("list_multipart_uploads").paginate(Bucket=bucket, Delimiter="/", **paging)
    listing = listing.build_full_result()
    expected = sorted((upload["Key"], upload["UploadId"]) for upload in uploads if "/" not in upload["Key"])
    assert [(upload["Key"], upload["UploadId"]) for upload in listing["Uploads"]] == expected
    assert listing["CommonPrefixes"] == [{"Prefix": "b/"}]
    upload_parts(s3, uploads[0], [bytes(size) for size in range(5)])
    parts = s3.get_paginator("list_parts").paginate(**uploads[0], **paging).build_full_result()["Parts"]
    assert [(part["PartNumber"], part["Size"]) for part in parts] == [(size + 1, size) for size in range(5)]
    for upload in uploads:
        s3.abort_multipart_upload(**upload)
    assert "Uploads" not in s3.list_multipart_uploads(Bucket=bucket)


@pytest.mark.parametrize(
    ("algorithm", "compute_digest"),
    [
        ("CRC32", lambda data: zlib.crc32(data).to_bytes(4, "big")),
        ("SHA1", lambda data: hashlib.sha1(data).digest()),
        ("SHA256", lambda data: hashlib.sha256(data).digest()),
    ],
)
def test_composite_checksums(s3, bucket, algorithm, compute_digest):
    field = f"Checksum{algorithm}"
    upload = create_upload(s3, bucket, ChecksumAlgorithm=algorithm)
    parts = upload_parts(s3, upload, CONTENTS, ChecksumAlgorithm=algorithm)
    digests = [compute_digest(content) for content in CONTENTS]
    with expect_error("InvalidPart"):
        complete_upload(s3, upload, [parts[0] | {field: encode_base64(digests[1])}])
    parts = [part | {field: encode_base64(digest)} for part, digest in zip(parts, digests, strict=True)]
    expected = f"{encode_base64(compute_digest(b''.join(digests)))}-2"
    assert complete_upload(s3, upload, parts)[field] == expected
    head = s3.head_object(Bucket=bucket, Key="k", ChecksumMode="ENABLED")
    assert (head[field], head["ChecksumType"]) == (expected, "COMPOSITE")


def test_full_object_checksum(s3, bucket):
    upload = create_upload(s3, bucket, ChecksumAlgorithm="CRC32", ChecksumType="FULL_OBJECT")
    parts, expected = upload_parts(s3, upload, CONTENTS), compute_crc32(b"".join(CONTENTS))
    with expect_error("BadDigest"):
        complete_upload(s3, upload, parts, ChecksumCRC32=compute_crc32(b""))
    with expect_error("BadDigest"):
        complete_upload(s3, upload, parts, ChecksumType="COMPOSITE")
    size = sum(map(len, CONTENTS))
    for _ in range(2):
        complete_upload(s3, upload, parts, ChecksumCRC32=expected, ChecksumType="FULL_OBJECT", MpuObjectSize=size)
    with expect_error("BadDigest"):
        complete_upload(s3, upload, parts, ChecksumCRC32=compute_crc32(b""))
    with expect_error("InvalidRequest"):
        complete_upload(s3, upload, parts, MpuObjectSize=size + 1)
    assert s3.get_object(Bucket=bucket, Key="k", ChecksumMode="ENABLED")["ChecksumCRC32"] == expected


def is_successful(request):
    try:
        request.result()
    except ClientError as error:
        assert error.response["Error"]["Code"] == "NoSuchUpload"
        return False
    return True


def test_abort_and_second_complete_race_with_complete(cluster, s3, bucket):
    other = cluster.create_client(1)
    with ThreadPoolExecutor(3) as pool:
        for index in range(24):
            upload = create_upload(s3, bucket, str(index))
            parts = upload_parts(s3, upload, CONTENTS)
            requests = {
                b"".join(CONTENTS): pool.submit(complete_upload, s3, upload, parts),
                CONTENTS[0]: pool.submit(complete_upload, other, upload, parts[:1]),
            }
            # The number of round trips before the abort varies its order in the race.
            for _ in range(index % 4):
                other.head_bucket(Bucket=bucket)
            requests[None] = pool.submit(other.abort_multipart_upload, **upload)
            [winner] = [content for content, request in requests.items() if is_successful(request)]
            if winner is None:
                assert str(index) not in list_keys(s3, bucket)
            else:
                check_object(s3, bucket, str(index), winner)


def test_multipart_object_is_dated_after_a_listing_that_lacked_it(s3, bucket):
    """That date also follows any edit of the source file during the upload."""
    name = {"Bucket": bucket, "Key": "key"}
    upload = {**name, "UploadId": s3.create_multipart_upload(**name)["UploadId"]}
    etag = s3.upload_part(**upload, PartNumber=1, Body=b"scan")["ETag"]
    time.sleep(1.1)
    listed_at = int(time.time())
    assert s3.list_objects_v2(Bucket=bucket)["KeyCount"] == 0
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})
    assert s3.head_object(**name)["LastModified"].timestamp() >= listed_at


def test_completed_object_keeps_the_checksums_of_its_parts(s3, bucket):
    name, contents, parts = {"Bucket": bucket, "Key": "k"}, [bytes(MIN_PART_SIZE), b"last"], []
    upload = name | {"UploadId": s3.create_multipart_upload(**name, ChecksumAlgorithm="SHA256")["UploadId"]}
    for number, content in enumerate(contents, 1):
        part = s3.upload_part(**upload, PartNumber=number, Body=content, ChecksumAlgorithm="SHA256")
        parts.append({"PartNumber": number, "ETag": part["ETag"], "ChecksumSHA256": part["ChecksumSHA256"]})
    checksums = [part["ChecksumSHA256"] for part in parts]
    assert [part["ChecksumSHA256"] for part in s3.list_parts(**upload)["Parts"]] == checksums
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    for index, content in enumerate(contents):
        options = {"ObjectAttributes": ["ObjectParts"], "MaxParts": 1, "PartNumberMarker": index}
        page = s3.get_object_attributes(**name, **options)["ObjectParts"]
        assert page["Parts"] == [{"PartNumber": index + 1, "Size": len(content), "ChecksumSHA256": checksums[index]}]
        assert page["IsTruncated"] == (index == 0)
        response = s3.get_object(**name, PartNumber=index + 1, ChecksumMode="ENABLED")
        assert (response["Body"].read(), response["ChecksumSHA256"]) == (content, checksums[index])
