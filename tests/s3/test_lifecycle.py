"""What lifecycle rules accept and expire, on two gateways whose days are short."""

import time
from datetime import UTC, datetime, timedelta
from email.utils import format_datetime

import pytest

from cluster import expect_error, start_cluster, wait_until
from lifecycle_rules import AFTER_ONE_DAY, DAY_S, SHORT_DAYS, list_expired_keys, put_rules, sum_metric, wait_for_absence
from samples import check_object, list_keys, list_versions, put_version, set_versioning, upload_in_parts
from test_queued_writes import create_earlier_client
from test_sealed_names import create_bucket

PAST_DATE = {"Expiration": {"Date": datetime(2001, 1, 1, tzinfo=UTC)}}
ONE_DAY_XML = "<Status>Enabled</Status><Expiration><Days>1</Days></Expiration>"


@pytest.fixture(scope="module")
def cluster():
    with start_cluster("--gateways", 2, *SHORT_DAYS) as started:
        yield started


def get_rules(s3, bucket):
    return s3.get_bucket_lifecycle_configuration(Bucket=bucket)["Rules"]


def build_document(rule):
    return f"<LifecycleConfiguration><Rule>{rule}</Rule></LifecycleConfiguration>".encode()


def test_only_matching_objects_expire_and_not_early(cluster, s3, bucket):
    tag, expiration = {"Key": "kind", "Value": "draft"}, {"Expiration": {"Days": 2}}
    conditions = {"Prefix": "a/", "Tags": [tag], "ObjectSizeGreaterThan": 1, "ObjectSizeLessThan": 3}
    rules = put_rules(
        s3,
        bucket,
        {"Filter": {"And": conditions}} | expiration,
        {"Filter": {"Prefix": "disabled"}, "Status": "Disabled"} | expiration,
        {"Filter": {"Prefix": "future"}, "Expiration": {"Date": datetime(2200, 1, 1, tzinfo=UTC)}},
        {"Filter": {"Prefix": "past"}} | PAST_DATE,
        {"Filter": {"Prefix": " "}} | expiration,
    )
    assert get_rules(cluster.create_client(1), bucket) == rules
    initial_count = sum_metric(cluster, 'expirations_total{kind="current"}')
    kept = {"a/large": b"123", "a/small": b"1", "b/outside": b"12", "disabled": b"12", "future": b"12"}
    for key, body in (kept | {"past": b""}).items():
        s3.put_object(Bucket=bucket, Key=key, Body=body, Tagging="kind=draft")
    s3.put_object(Bucket=bucket, Key="a/other-tag", Body=b"12", Tagging="kind=final")
    started_at = time.monotonic()
    s3.put_object(Bucket=bucket, Key="a/match", Body=b"12", Tagging="kind=draft")
    wait_for_absence(s3, bucket, "a/match")
    assert time.monotonic() - started_at >= 2 * DAY_S
    wait_until(lambda: list_expired_keys(cluster, bucket) == ["a/match", "past"], "one audit record for each key")
    assert list_keys(s3, bucket) == sorted([*kept, "a/other-tag"])
    assert sum_metric(cluster, 'expirations_total{kind="current"}') == initial_count + 2


def test_responses_name_the_first_expiry(cluster, s3, versioned_bucket):
    bucket, name = versioned_bucket, {"Bucket": versioned_bucket, "Key": "a/k"}
    first = {"ID": 'first "rule"', "Filter": {"Prefix": "a/"}, "Expiration": {"Days": 1000}}
    put_rules(s3, bucket, {"Filter": {"Prefix": "a"}, "Expiration": {"Days": 2000}}, first)
    assert "Expiration" not in s3.put_object(Bucket=bucket, Key="b")
    for write_object in [
        lambda: s3.put_object(**name),
        lambda: s3.copy_object(**name, CopySource=f"{bucket}/b"),
        lambda: upload_in_parts(s3, bucket, "a/k", b"scan"),
    ]:
        responses = [write_object(), s3.get_object(**name), s3.head_object(**name)]
        date = responses[-1]["LastModified"].astimezone(UTC).replace(hour=0, minute=0, second=0) + timedelta(days=1001)
        expected = f'expiry-date="{format_datetime(date, usegmt=True)}", rule-id="first%20%22rule%22"'
        assert [response["Expiration"] for response in responses] == [expected] * 3
    other_s3 = cluster.create_client(1)
    wait_until(lambda: other_s3.head_object(**name).get("Expiration") == expected, "the header on another gateway")
    s3.delete_bucket_lifecycle(Bucket=bucket)
    assert "Expiration" not in s3.head_object(**name)


def test_copy_may_repeat_the_expiration_header(s3, raw, bucket):
    """`s3cmd modify` does."""
    put_rules(s3, bucket, {"Expiration": {"Days": 1000}})
    headers = {"x-amz-expiration": s3.put_object(Bucket=bucket, Key="k")["Expiration"]}
    headers |= {"x-amz-copy-source": f"/{bucket}/k", "x-amz-metadata-directive": "REPLACE"}
    assert raw.send_signed("PUT", f"/{bucket}/k", headers).status == 200


def test_minimum_size_header_is_returned(s3, bucket):
    """Terraform waits for it."""
    put_rules(s3, bucket, AFTER_ONE_DAY, TransitionDefaultMinimumObjectSize="varies_by_storage_class")
    response = s3.get_bucket_lifecycle_configuration(Bucket=bucket)
    assert response["TransitionDefaultMinimumObjectSize"] == "varies_by_storage_class"


def test_each_key_gets_one_delete_marker(s3, versioned_bucket):
    bucket, keys = versioned_bucket, [f"{index:02}" for index in range(30)]
    versions = [(key, put_version(s3, bucket, key)) for key in keys]
    put_rules(s3, bucket, AFTER_ONE_DAY)
    wait_for_absence(s3, bucket, "")
    assert [key for key, _ in list_versions(s3, bucket, "DeleteMarkers")] == keys
    assert list_versions(s3, bucket) == versions


def test_old_versions_expire_unless_retained_or_locked(s3, versioned_bucket):
    bucket = versioned_bucket
    s3.put_object_lock_configuration(Bucket=bucket, ObjectLockConfiguration={"ObjectLockEnabled": "Enabled"})
    lock = {"ObjectLockMode": "GOVERNANCE", "ObjectLockRetainUntilDate": datetime.now(UTC) + timedelta(days=1)}
    options = [{"ObjectLockLegalHoldStatus": "ON"}, lock, {}, {}, {}, {}]
    versions = [("k", put_version(s3, bucket, "k", **option)) for option in options]
    put_version(s3, bucket, "gone")
    s3.delete_object(Bucket=bucket, Key="gone")
    put_rules(
        s3,
        bucket,
        {"NoncurrentVersionExpiration": {"NoncurrentDays": 1, "NewerNoncurrentVersions": 1}},
        {
            "Filter": {"Prefix": "gone"},
            "NoncurrentVersionExpiration": {"NoncurrentDays": 2},
            "Expiration": {"ExpiredObjectDeleteMarker": True},
        },
    )
    wait_until(lambda: not list_versions(s3, bucket, "DeleteMarkers"), "the expiry of the marker")
    assert list_versions(s3, bucket) == [versions[index] for index in [5, 4, 1, 0]]


def test_versions_of_a_key_span_several_pages(s3, bucket):
    s3.put_object(Bucket=bucket, Key="k")
    set_versioning(s3, bucket)
    for _ in range(1100):
        s3.delete_object(Bucket=bucket, Key="k")
    versions = [("k", put_version(s3, bucket, "k")) for _ in range(3)]
    put_rules(s3, bucket, {"NoncurrentVersionExpiration": {"NoncurrentDays": 1, "NewerNoncurrentVersions": 2}})
    wait_until(lambda: list_versions(s3, bucket) == versions[::-1], "the expiry of the null version")
    wait_until(lambda: not list_versions(s3, bucket, "DeleteMarkers"), "the expiry of the markers")
    assert list_versions(s3, bucket) == versions[::-1]


def test_unversioned_objects_span_several_pages(s3, bucket):
    keys = [f"{index:04}" for index in range(1100)]
    for index, key in enumerate(keys):
        s3.put_object(Bucket=bucket, Key=key, Body=b"1" * (index % 2))
    put_rules(s3, bucket, {"Filter": {"ObjectSizeGreaterThan": 0}} | AFTER_ONE_DAY)
    wait_for_absence(s3, bucket, keys[-1])
    assert list_keys(s3, bucket) == keys[::2]


@pytest.mark.parametrize("rule", [AFTER_ONE_DAY, PAST_DATE], ids=["days", "date"])
def test_version_that_becomes_current_again_gets_a_full_day(s3, versioned_bucket, rule):
    name = {"Bucket": versioned_bucket, "Key": "k"}
    put_version(s3, versioned_bucket, "k")
    put_rules(s3, versioned_bucket, rule)
    wait_for_absence(s3, versioned_bucket, "k")
    [(_, marker_id)], started_at = list_versions(s3, versioned_bucket, "DeleteMarkers"), time.monotonic()
    s3.delete_object(**name, VersionId=marker_id)
    wait_for_absence(s3, versioned_bucket, "k")
    assert time.monotonic() - started_at >= DAY_S


def test_abandoned_uploads_are_aborted(cluster, s3, bucket):
    expired_keys = ["a/1"] * 20 + ["a/2"]
    for key in [*expired_keys, "b/1"]:
        s3.create_multipart_upload(Bucket=bucket, Key=key)
    rules = [
        {"Filter": {"Prefix": prefix}, "AbortIncompleteMultipartUpload": {"DaysAfterInitiation": days}}
        for prefix, days in [("a/", 1), ("b/", 100_000)]
    ]
    put_rules(s3, bucket, *rules)
    wait_until(lambda: list_expired_keys(cluster, bucket, "ExpireUploads") == expired_keys, "the aborts")
    assert [upload["Key"] for upload in s3.list_multipart_uploads(Bucket=bucket)["Uploads"]] == ["b/1"]


def test_rules_need_the_configure_right(cluster, s3, bucket):
    rules = put_rules(s3, bucket, {"Expiration": {"Days": 1000}})
    writer = cluster.create_client(0, cluster.create_key("--read", bucket, "--write", bucket))
    for send_request in [
        lambda: put_rules(writer, bucket, AFTER_ONE_DAY),
        lambda: writer.delete_bucket_lifecycle(Bucket=bucket),
        lambda: writer.delete_bucket(Bucket=bucket),
    ]:
        with expect_error("AccessDenied"):
            send_request()
    assert get_rules(writer, bucket) == rules
    s3.delete_bucket(Bucket=bucket)
    with expect_error("NoSuchBucket"):
        get_rules(s3, bucket)
    s3.create_bucket(Bucket=bucket)
    with expect_error("NoSuchLifecycleConfiguration"):
        get_rules(s3, bucket)


@pytest.mark.parametrize("has_rules", [False, True])
def test_delayed_request_does_not_install_deleted_rules(cluster, s3, bucket, has_rules):
    target, document = f"/{bucket}?lifecycle", build_document(f"<Filter/>{ONE_DAY_XML}")
    delayed_client = create_earlier_client(cluster, 10)
    if has_rules:
        assert delayed_client.send_signed("PUT", target, body=document).status == 200
    assert create_earlier_client(cluster, 0).send_signed("DELETE", target).status == 204
    assert delayed_client.send_signed("PUT", target, body=document).status == 503
    with expect_error("NoSuchLifecycleConfiguration"):
        get_rules(s3, bucket)


def build_action(action):
    return f"<Filter/><Status>Enabled</Status>{action}"


@pytest.mark.parametrize(
    "rule",
    [
        ONE_DAY_XML,
        f"<Filter>tmp/</Filter>{ONE_DAY_XML}",
        f"<Filter><prefix>tmp/</prefix></Filter>{ONE_DAY_XML}",
        f'<Filter Prefix="tmp/"/>{ONE_DAY_XML}',
        f"<Filter><Prefix>tmp/</Prefix><Prefix/></Filter>{ONE_DAY_XML}",
        f"<Filter><Prefix>tmp/</Prefix></Filter><Filter/>{ONE_DAY_XML}",
        f"<Filter/><Prefix>tmp/</Prefix>{ONE_DAY_XML}",
        f"<Filter><Prefix>a</Prefix><And><Prefix>b</Prefix></And></Filter>{ONE_DAY_XML}",
        f"<ID>\x1b[1m</ID><Filter/>{ONE_DAY_XML}",
        f"<Filter><Prefix>&#27;</Prefix></Filter>{ONE_DAY_XML}",
        f"<Filter><And/></Filter>{ONE_DAY_XML}",
        f"<Filter><Tag/></Filter>{ONE_DAY_XML}",
        f"<Filter><Tag><Key>a</Key></Tag><Tag><Key>b</Key></Tag></Filter>{ONE_DAY_XML}",
        f"<Filter><ObjectSizeGreaterThan>-1</ObjectSizeGreaterThan></Filter>{ONE_DAY_XML}",
        f"<Filter><ObjectSizeGreaterThan>1e9</ObjectSizeGreaterThan></Filter>{ONE_DAY_XML}",
        f"<Filter><ObjectSizeLessThan>0</ObjectSizeLessThan></Filter>{ONE_DAY_XML}",
        f"<ID>a</ID><Filter/>{ONE_DAY_XML}</Rule><Rule><ID>a</ID><Filter/>{ONE_DAY_XML}",
        "<Filter/><Status>disabled</Status><Expiration><Days>1</Days></Expiration>",
        "<Filter><Tag><Key>a</Key><Value/></Tag></Filter><Status>Enabled</Status>"
        "<AbortIncompleteMultipartUpload><DaysAfterInitiation>1</DaysAfterInitiation></AbortIncompleteMultipartUpload>",
        build_action(""),
        *[
            build_action(f"<Expiration>{content}</Expiration>")
            for content in [
                "",
                "<Days>0</Days>",
                "<Days>1.5</Days>",
                "<Days>4294967297</Days>",
                "<Years>8</Years>",
                "<Date>2200-01-01T12:00:00Z</Date>",
                "<Date>2200-01-01T00:00:00+01:00</Date>",
                "<Date>1900-01-01T00:00:00Z</Date>",
                "<Days>1</Days><Date>2200-01-01T00:00:00Z</Date>",
                "<Days>1</Days><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker>",
                "<ExpiredObjectDeleteMarker>yes</ExpiredObjectDeleteMarker>",
            ]
        ],
        *[
            build_action(f"<NoncurrentVersionExpiration>{content}</NoncurrentVersionExpiration>")
            for content in [
                "<NewerNoncurrentVersions>1</NewerNoncurrentVersions>",
                "<NoncurrentDays>1</NoncurrentDays><NewerNoncurrentVersions>-1</NewerNoncurrentVersions>",
                "<NoncurrentDays>1</NoncurrentDays><NewerNoncurrentVersions>101</NewerNoncurrentVersions>",
            ]
        ],
    ],
)
def test_document_that_is_not_fully_understood_changes_nothing(s3, raw, bucket, rule):
    rules = put_rules(s3, bucket, {"Status": "Disabled"} | AFTER_ONE_DAY)
    response = raw.send_signed("PUT", f"/{bucket}?lifecycle", body=build_document(rule))
    assert response.status == 400, response.body
    assert get_rules(s3, bucket) == rules


def test_text_around_a_comment_is_one_prefix(s3, raw, bucket):
    s3.put_object(Bucket=bucket, Key="k", Body=b"scan")
    document = build_document(f"<Filter><Prefix><!-- a -->k<!-- b -->&amp;/ </Prefix></Filter>{ONE_DAY_XML}")
    assert raw.send_signed("PUT", f"/{bucket}?lifecycle", body=document).status == 200
    assert get_rules(s3, bucket)[0]["Filter"] == {"Prefix": "k&/ "}
    s3.put_object(Bucket=bucket, Key="k&/ 1")
    wait_for_absence(s3, bucket, "k&")
    check_object(s3, bucket, "k", b"scan")


def test_transition_is_refused(s3, bucket):
    with pytest.raises(s3.exceptions.ClientError, match="InvalidStorageClass.*transitions are not supported"):
        put_rules(s3, bucket, AFTER_ONE_DAY | {"Transitions": [{"Days": 1, "StorageClass": "GLACIER"}]})


def test_prefix_and_tags_apply_to_sealed_names(cluster, s3):
    bucket = create_bucket(s3)
    set_versioning(s3, bucket)
    for key, tags in [("a/match", "kind=draft"), ("a/untagged", ""), ("b/outside", "kind=draft")]:
        s3.put_object(Bucket=bucket, Key=key, Tagging=tags)
        s3.create_multipart_upload(Bucket=bucket, Key=key)
    put_rules(
        s3,
        bucket,
        {"Filter": {"And": {"Prefix": "a/", "Tags": [{"Key": "kind", "Value": "draft"}]}}}
        | AFTER_ONE_DAY
        | {"NoncurrentVersionExpiration": {"NoncurrentDays": 1}},
        {
            "Filter": {"Prefix": "a/"},
            "Expiration": {"ExpiredObjectDeleteMarker": True},
            "AbortIncompleteMultipartUpload": {"DaysAfterInitiation": 1},
        },
    )
    wait_until(lambda: list_expired_keys(cluster, bucket) == ["a/match"] * 3, "the expiry of key, version and marker")
    assert [key for key, _ in list_versions(s3, bucket)] == ["a/untagged", "b/outside"]
    assert [upload["Key"] for upload in s3.list_multipart_uploads(Bucket=bucket)["Uploads"]] == ["b/outside"]
