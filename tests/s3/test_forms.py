"""POST form uploads."""

import os
import zlib

import pytest

from raw_client import encode_base64
from samples import check_object, list_keys


def post_form(raw, bucket, fields, content=b"scan", ending=b"--\r\n", name='filename="dir/ü 1.dcm"', headers=None):
    start = "--B\r\nContent-Disposition: form-data; name="
    head = "".join(f'{start}"{name}"\r\n\r\n{value}\r\n' for name, value in fields.items())
    body = f'{head}{start}"file"; {name}\r\n\r\n'.encode() + content + b"\r\n--B" + ending
    headers = {"content-type": "multipart/form-data; boundary=B"} | (headers or {})
    return raw.send_request("POST", f"/{bucket}", headers, body)


@pytest.mark.parametrize("signature_version", ["s3", "s3v4"])
@pytest.mark.parametrize("size", [0, 3 << 20])
def test_form_stores_its_file_and_fields(cluster, s3, raw, bucket, signature_version, size):
    tags = "<Tagging><TagSet><Tag><Key>a b</Key><Value>&amp;</Value></Tag></TagSet></Tagging>"
    fields = {"Content-Type": "image/x", "x-amz-meta-a": "1", "tagging": tags, "success_action_status": "201"}
    conditions = [["content-length-range", size, size], *({name: value} for name, value in fields.items())]
    signer = cluster.create_client(signature_version=signature_version)
    form = signer.generate_presigned_post(bucket, "ct/${filename}", fields, conditions)["fields"]
    content, key = os.urandom(size), "ct/ü 1.dcm"
    response = post_form(raw, bucket, form, content)
    assert response.status == 201 and f"<Key>{key}</Key>".encode() in response.body
    check_object(s3, bucket, key, content)
    head = s3.head_object(Bucket=bucket, Key=key)
    assert (head["ContentType"], head["Metadata"], head["ETag"]) == ("image/x", {"a": "1"}, response.headers["etag"])
    assert s3.get_object_tagging(Bucket=bucket, Key=key)["TagSet"] == [{"Key": "a b", "Value": "&"}]
    (record,) = (item for item in cluster.read_audit_records() if item["bucket"] == bucket and item["method"] == "POST")
    assert (record["operation"], record["key"], record["is_authenticated"]) == ("PostObject", key, True)


def test_form_of_an_append_key_cannot_set_a_legal_hold(cluster, s3, raw, versioned_bucket):
    bucket, fields = versioned_bucket, {"x-amz-object-lock-legal-hold": "ON"}
    s3.put_object_lock_configuration(Bucket=bucket, ObjectLockConfiguration={"ObjectLockEnabled": "Enabled"})
    signer = cluster.create_client(0, cluster.create_key("--append", bucket), signature_version="s3v4")
    form = signer.generate_presigned_post(bucket, "k", dict(fields), [fields])["fields"]
    assert post_form(raw, bucket, form).outcome == (403, "AccessDenied")
    assert list_keys(s3, bucket) == []


def test_form_outside_its_policy_stores_nothing(cluster, s3, raw, bucket):
    signer, other_bucket = cluster.create_client(signature_version="s3v4"), cluster.create_bucket()
    conditions = [["content-length-range", 1, 200]]
    form = signer.generate_presigned_post(bucket, "ct/${filename}", Conditions=conditions)["fields"]
    expired = signer.generate_presigned_post(bucket, "k", ExpiresIn=-1)["fields"]
    copy = {"x-amz-copy-source": f"{bucket}/k"}
    wrong_checksum = {"x-amz-checksum-crc32": encode_base64(zlib.crc32(b"other").to_bytes(4))}
    later_field = b'\r\nContent-Disposition: form-data; name="a"\r\n\r\n1\r\n--B--\r\n'
    for response, expected in [
        (post_form(raw, bucket, form | {"key": "mr/1"}), (403, "AccessDenied")),
        (post_form(raw, bucket, form | {"x-amz-meta-a": "1"}), (403, "AccessDenied")),
        (post_form(raw, other_bucket, form | {"bucket": bucket}), (403, "AccessDenied")),
        (post_form(raw, other_bucket, form), (403, "AccessDenied")),
        (post_form(raw, bucket, expired), (403, "AccessDenied")),
        (post_form(raw, bucket, {"key": "k"}), (403, "AccessDenied")),
        (post_form(raw, bucket, form | {"x-amz-signature": "0" * 64}), (403, "SignatureDoesNotMatch")),
        (post_form(raw, bucket, form, b""), (400, "EntityTooSmall")),
        (post_form(raw, bucket, form, bytes(201)), (400, "EntityTooLarge")),
        (post_form(raw, bucket, form | wrong_checksum), (400, "BadDigest")),
        (post_form(raw, bucket, form, ending=later_field), (400, "MalformedPOSTRequest")),
        (
            post_form(raw, bucket, signer.generate_presigned_post(bucket, "k", copy, [copy])["fields"]),
            (501, "NotImplemented"),
        ),
    ]:
        assert response.outcome == expected, response.body
    assert list_keys(s3, bucket) == list_keys(s3, other_bucket) == []


def test_form_has_only_the_rights_of_its_access_key(cluster, s3, raw, bucket):
    signer = cluster.create_client(0, cluster.create_key("--append", f"{bucket}/ct/"))
    redirect = {"success_action_redirect": "https://portal.hospital.test/done"}
    forms = [signer.generate_presigned_post(bucket, key, dict(redirect), [redirect])["fields"] for key in ["ct/1", "2"]]
    response = post_form(raw, bucket, forms[0])
    assert response.status == 303 and f"/done?bucket={bucket}&key=ct%2F1&etag=" in response.headers["location"]
    for form in forms:
        assert post_form(raw, bucket, form, b"other").outcome == (403, "AccessDenied")
    check_object(s3, bucket, "ct/1", b"scan")


def test_files_of_different_names_get_different_keys(s3, raw, bucket):
    form = s3.generate_presigned_post(bucket, "in/${filename}")["fields"]
    names = {'in/a "1"': r'filename="a \"1\""', 'in/a "2"': r'filename="a \"2\""', "in/ö": "filename*=utf-8''%C3%B6"}
    names |= {"in/ü?.dcm": 'filename="=?utf-8?B?w7w/LmRjbQ==?="'}
    for name in names.values():
        assert post_form(raw, bucket, form, name=name).status == 204
    for name in ["size=4", 'filename=""', 'filename="ct/"']:
        assert post_form(raw, bucket, form, name=name).outcome == (400, "InvalidArgument")
    assert list_keys(s3, bucket) == list(names)


def test_file_name_is_expanded_as_text_in_every_field(s3, raw, bucket):
    fields = {
        "x-amz-meta-name": "${filename}",
        "Content-Disposition": 'attachment; filename="${filename}"',
        "tagging": "<Tagging><TagSet><Tag><Key>name</Key><Value>${filename}</Value></Tag></TagSet></Tagging>",
        "success_action_redirect": "https://portal.hospital.test/done?name=${filename}",
    }
    conditions = [["starts-with", f"${name}", ""] for name in fields]
    form = s3.generate_presigned_post(bucket, "k", fields, conditions)["fields"]
    response = post_form(raw, bucket, form, name=r'filename="a&b\"<"')
    assert response.status == 303 and "?name=a%26b%22%3C&bucket=" in response.headers["location"]
    head = s3.head_object(Bucket=bucket, Key="k")
    assert (head["Metadata"], head["ContentDisposition"]) == ({"name": 'a&b"<'}, r'attachment; filename="a&b\"<"')
    assert s3.get_object_tagging(Bucket=bucket, Key="k")["TagSet"] == [{"Key": "name", "Value": 'a&b"<'}]


def test_file_name_adds_no_tag(s3, raw, bucket):
    fields, conditions = {"x-amz-tagging": "name=${filename}"}, [["starts-with", "$x-amz-tagging", "name="]]
    form = s3.generate_presigned_post(bucket, "k", fields, conditions)["fields"]
    assert post_form(raw, bucket, form, name='filename="a+b&expire=yes"').status == 204
    assert s3.get_object_tagging(Bucket=bucket, Key="k")["TagSet"] == [{"Key": "name", "Value": "a+b&expire=yes"}]


@pytest.mark.parametrize(
    "header", ["if-none-match", "if-match", "content-md5", "x-amz-checksum-crc32", "x-amz-object-lock-legal-hold"]
)
def test_form_with_a_header_that_would_be_ignored_is_refused(s3, raw, bucket, header):
    form = s3.generate_presigned_post(bucket, "k")["fields"]
    assert post_form(raw, bucket, form, headers={header: "*"}).outcome == (501, "NotImplemented")
    assert list_keys(s3, bucket) == []


@pytest.mark.parametrize("path_suffix", ["/", "%2F"])
@pytest.mark.parametrize("key", ["in/1", "/in/1"])
def test_form_writes_the_key_of_its_policy_under_any_path(s3, raw, bucket, path_suffix, key):
    form = s3.generate_presigned_post(bucket, key)["fields"]
    assert post_form(raw, bucket + path_suffix, form).status == 204
    assert list_keys(s3, bucket) == [key]
