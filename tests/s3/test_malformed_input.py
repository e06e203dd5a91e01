"""Malformed values in any header, parameter or XML body get a client error and leave the gateway running."""

import random
from urllib.parse import quote

VALUES = [
    *["", "0", "-1", "+1", "1.5", "65536", "2147483648", "9223372036854775807", "-9223372036854775808", "9" * 30],
    *["é", "%", "%ff", "/", "a/", "a/b?versionId", "*", '"', 'W/"', "=?utf-8?B?/w==?=", "=?utf-8?Q?=0A?=", "a" * 3000],
    *["bytes=-", "bytes=1-0", "bytes=-0", "bytes=0-0,1-1", "bytes=0-9223372036854775807", "arn:aws:s3:::", "AWS :"],
    *["Fri, 31 Dec 9999 23:59:60 GMT", "Mon, 01 Jan -9999 00:00:00 GMT", "99999999T999999Z", "0000000éT00000Z"],
    *["AWS4-HMAC-SHA256 Credential=a/20270101/r/s3/aws4_request,SignedHeaders=,Signature=", "STREAMING-", "CRC32"],
]
HEADER_NAMES = """authorization content-md5 content-type date expires if-match if-modified-since if-none-match if-range
    origin range x-amz-checksum-algorithm x-amz-checksum-crc32 x-amz-checksum-type x-amz-content-sha256
    x-amz-copy-source x-amz-copy-source-range x-amz-date x-amz-decoded-content-length x-amz-meta-a
    x-amz-mp-object-size x-amz-tagging x-amz-trailer""".split()  # noqa: SIM905
PARAMETER_NAMES = """continuation-token delimiter key-marker marker max-buckets max-keys max-parts max-uploads
    part-number-marker partNumber prefix response-content-type response-expires start-after
    upload-id-marker uploadId""".split()  # noqa: SIM905
CLIENT_STATUSES = [200, 204, 206, 304, 400, 403, 404, 411, 412, 416, 501]


def check_response(response, *request):
    assert response.status in CLIENT_STATUSES, (request, response.body)


def test_malformed_headers_and_parameters(s3, raw, bucket):
    s3.put_object(Bucket=bucket, Key="k", Body=b"123")
    upload = f"uploadId={s3.create_multipart_upload(Bucket=bucket, Key='k')['UploadId']}&"
    key, copy = f"/{bucket}/k?", {"x-amz-copy-source": f"{bucket}/k"}
    requests = [("GET", f"/{bucket}?{query}", {}) for query in ["", "list-type=2&", "uploads&"]]
    requests += [("GET", "/?", {}), ("GET", key + upload, {}), ("POST", f"{key}uploads&", {})]
    requests += [("PUT", key, {}), ("GET", key, {}), ("HEAD", key, {}), ("PUT", f"{key}{upload}partNumber=1&", copy)]
    for method, target, headers in requests:
        for value in VALUES:
            for name in HEADER_NAMES:
                signed = raw.sign_v4(method, target, headers | {name: value}) | {name: value}
                check_response(raw.send_request(method, target, signed, b"1"), method, target, name, value)
            for name in PARAMETER_NAMES:
                extended = f"{target}{name}={quote(value, safe='')}"
                check_response(raw.send_signed(method, extended, headers), method, extended)


def test_malformed_presigned_urls(cluster, raw, bucket):
    for version in ["s3", "s3v4"]:
        signer = cluster.create_client(signature_version=version)
        path, query = signer.generate_presigned_url("get_object", {"Bucket": bucket, "Key": "k"}).split("?")
        parameters = dict(parameter.split("=") for parameter in query.split("&"))
        for name in parameters:
            for value in VALUES:
                query = "&".join(map("=".join, (parameters | {name: quote(value, safe="")}).items()))
                assert raw.send_url("GET", f"{path}?{query}").status in [400, 403, 501], query


def test_malformed_documents(s3, raw, bucket):
    s3.put_object(Bucket=bucket, Key="k")
    upload_id = s3.create_multipart_upload(Bucket=bucket, Key="k")["UploadId"]
    generator = random.Random(1)
    fragments = [*VALUES, "<", "&", "&#0;", "&#x110000;", "<![CDATA[", "<!DOCTYPE a>", "<a>" * 5000, "</a>"]
    for method, target, elements in [
        ("POST", f"/{bucket}?delete", "Delete/Object/Key,ETag,Size,LastModifiedTime"),
        ("PUT", f"/{bucket}/k?tagging", "Tagging/TagSet/Tag/Key,Value"),
        ("PUT", f"/{bucket}?cors", "CORSConfiguration/CORSRule/AllowedMethod,AllowedOrigin,MaxAgeSeconds"),
        ("POST", f"/{bucket}/k?uploadId={upload_id}", "CompleteMultipartUpload/Part/PartNumber,ETag"),
    ]:
        *parents, leaves = elements.split("/")
        for _ in range(200):
            names = [name for name in leaves.split(",") if generator.random() < 0.7]
            document = "".join(f"<{name}>{generator.choice(fragments)}</{name}>" for name in names)
            for parent in reversed(parents):
                document = f"<{parent}>{document}</{parent}>"
            check_response(raw.send_signed(method, target, body=document.encode()), target, document)


def test_cdata_section_does_not_delete_another_key(s3, raw, bucket):
    for key in ["scan", "scan&1"]:
        s3.put_object(Bucket=bucket, Key=key)
    document = b"<Delete><Object><Key>scan<![CDATA[&1]]></Key></Object></Delete>"
    assert raw.send_signed("POST", f"/{bucket}?delete", body=document).outcome == (501, "NotImplemented")
    assert s3.list_objects_v2(Bucket=bucket)["KeyCount"] == 2


def test_metadata_in_encoded_words_is_stored_whole_or_refused(s3, raw, bucket):
    for value in ["=?UTF-8?Q?a?= b =?UTF-8?Q?c?=", "=?=", "=?UTF-8?Q?a?= =?="]:
        response = raw.send_signed("PUT", f"/{bucket}/k", {"x-amz-meta-a": value})
        assert response.outcome == (400, "InvalidArgument"), value
    for value, expected in [("=?UTF-8?Q?a?= =?UTF-8?B?Yw==?=", "ac"), ("a =?= b", "a =?= b")]:
        s3.put_object(Bucket=bucket, Key="k", Metadata={"a": value})
        assert s3.head_object(Bucket=bucket, Key="k")["Metadata"] == {"a": expected}
