"""Retention, legal holds, and the right to lift them."""

import json
import time
import uuid
from datetime import UTC, datetime, timedelta

import pytest
from botocore.exceptions import ClientError

from cluster import expect_error, wait_until
from raw_client import RawClient
from samples import check_object, list_versions, put_version, set_versioning, upload_in_parts

DATE = datetime.now(UTC).replace(microsecond=0) + timedelta(days=30)
BYPASS = {"BypassGovernanceRetention": True}


@pytest.fixture
def bucket(s3):
    name = f"locked-{uuid.uuid4().hex}"
    s3.create_bucket(Bucket=name, ObjectLockEnabledForBucket=True)
    return name


@pytest.fixture
def writer(cluster, bucket):
    """Has every right on objects but the bypass."""
    rights = ["--read", bucket, "--write", bucket, "--max-retention", "60d"]
    return cluster.create_client(1, json.loads(cluster.run_gateway_command("access-key", "create", *rights)))


def put_locked_version(s3, bucket, mode, date=DATE):
    version_id = put_version(s3, bucket, "k", b"scan", ObjectLockMode=mode, ObjectLockRetainUntilDate=date)
    return {"Bucket": bucket, "Key": "k", "VersionId": version_id}


def check_lock_holds(client, version):
    weaker_retentions = [{}, {"Mode": "GOVERNANCE", "RetainUntilDate": DATE - timedelta(days=1)}]
    for retention in weaker_retentions:
        with expect_error("AccessDenied"):
            client.put_object_retention(**version, **BYPASS, Retention=retention)
    with expect_error("AccessDenied"):
        client.delete_object(**version, **BYPASS)
    check_object(client, version["Bucket"], "k", b"scan", VersionId=version["VersionId"])


def test_compliance_retention_yields_to_no_key(s3, bucket):
    version = put_locked_version(s3, bucket, "COMPLIANCE")
    put_version(s3, bucket, "k", b"newer")
    check_lock_holds(s3, version)
    with expect_error("InvalidBucketState"):
        set_versioning(s3, bucket, "Suspended")
    extended = {"Mode": "COMPLIANCE", "RetainUntilDate": DATE + timedelta(days=1)}
    s3.put_object_retention(**version, Retention=extended)
    assert s3.get_object_retention(**version)["Retention"] == extended


def test_governance_retention_yields_to_the_right_and_the_header_together(s3, writer, bucket):
    version = put_locked_version(writer, bucket, "GOVERNANCE")
    check_lock_holds(writer, version)
    with expect_error("AccessDenied"):
        s3.delete_object(**version)
    unlocked = put_version(writer, bucket, "k")
    objects = [{"Key": "k", "VersionId": version_id} for version_id in [version["VersionId"], unlocked]]
    response = writer.delete_objects(Bucket=bucket, Delete={"Objects": objects})
    assert [(entry["VersionId"], entry["Code"]) for entry in response["Errors"]] == [
        (version["VersionId"], "AccessDenied")
    ]
    assert list_versions(s3, bucket) == [("k", version["VersionId"])]
    s3.delete_object(**version, **BYPASS)
    assert list_versions(s3, bucket) == []


def test_retention_ends_at_its_date(s3, bucket):
    date = datetime.now(UTC).replace(microsecond=0) + timedelta(seconds=4)
    version = put_locked_version(s3, bucket, "COMPLIANCE", date)

    def try_deletion():
        try:
            return s3.delete_object(**version)
        except ClientError as error:
            assert error.response["Error"]["Code"] == "AccessDenied"

    wait_until(try_deletion, "the end of the retention")
    assert datetime.now(UTC) >= date - timedelta(milliseconds=1)


def test_only_the_bypass_right_releases_a_legal_hold(cluster, s3, raw, writer, bucket):
    version = {"Bucket": bucket, "Key": "k", "VersionId": put_version(writer, bucket, "k")}
    writer.put_object_legal_hold(**version, LegalHold={"Status": "ON"})
    with expect_error("AccessDenied"):
        writer.put_object_legal_hold(**version, LegalHold={"Status": "OFF"})
    url = cluster.create_client(signature_version="s3").generate_presigned_url(
        "put_object", {"Bucket": bucket, "Key": "k"}
    )
    response = raw.send_url("PUT", f"{url}&legal-hold", body=b"<LegalHold><Status>OFF</Status></LegalHold>")
    assert response.outcome == (403, "SignatureDoesNotMatch")
    with expect_error("AccessDenied"):
        s3.delete_object(**version, **BYPASS)
    s3.put_object_legal_hold(**version, LegalHold={"Status": "OFF"})
    writer.delete_object(**version)


def test_every_kind_of_write_gets_its_own_or_the_default_lock(s3, bucket):
    configuration = {"ObjectLockEnabled": "Enabled", "Rule": {"DefaultRetention": {"Mode": "GOVERNANCE", "Days": 2}}}
    s3.put_object_lock_configuration(Bucket=bucket, ObjectLockConfiguration=configuration)
    assert s3.get_object_lock_configuration(Bucket=bucket)["ObjectLockConfiguration"] == configuration
    lock = {"ObjectLockMode": "COMPLIANCE", "ObjectLockRetainUntilDate": DATE, "ObjectLockLegalHoldStatus": "ON"}
    for write in [
        lambda **options: s3.put_object(Bucket=bucket, Key="k", **options),
        lambda **options: s3.copy_object(
            Bucket=bucket, Key="k", CopySource=f"{bucket}/k", MetadataDirective="REPLACE", **options
        ),
        lambda **options: upload_in_parts(s3, bucket, "k", b"parts", **options),
    ]:
        write(**lock)
        assert lock.items() <= s3.head_object(Bucket=bucket, Key="k").items()
        write()
        response = s3.head_object(Bucket=bucket, Key="k")
        assert response["ObjectLockMode"] == "GOVERNANCE" and "ObjectLockLegalHoldStatus" not in response
        assert round((response["ObjectLockRetainUntilDate"] - response["LastModified"]) / timedelta(hours=1)) == 48


def test_lock_that_cannot_apply_is_refused(cluster, s3, bucket):
    plain = cluster.create_bucket()
    for request in [s3.put_object, s3.create_multipart_upload]:
        with expect_error("InvalidRequest"):
            request(Bucket=plain, Key="k", ObjectLockLegalHoldStatus="ON")
        for lock in [{}, {"ObjectLockRetainUntilDate": datetime(2001, 1, 1, tzinfo=UTC)}]:
            with expect_error("InvalidArgument"):
                request(Bucket=bucket, Key="k", ObjectLockMode="GOVERNANCE", **lock)
    with expect_error("InvalidBucketState"):
        s3.create_bucket(Bucket=plain, ObjectLockEnabledForBucket=True)
    s3.create_bucket(Bucket=bucket, ObjectLockEnabledForBucket=True)
    assert list_versions(s3, plain) == list_versions(s3, bucket) == []


def test_write_key_neither_configures_the_bucket_nor_exceeds_its_retention_limit(writer, bucket):
    version = put_locked_version(writer, bucket, "COMPLIANCE")
    date = DATE + timedelta(days=60)
    for send_request in [
        lambda: set_versioning(writer, bucket),
        lambda: writer.put_object_lock_configuration(
            Bucket=bucket, ObjectLockConfiguration={"ObjectLockEnabled": "Enabled"}
        ),
        lambda: put_locked_version(writer, bucket, "COMPLIANCE", date),
        lambda: writer.put_object_retention(**version, Retention={"Mode": "COMPLIANCE", "RetainUntilDate": date}),
    ]:
        with expect_error("AccessDenied"):
            send_request()


def test_key_without_max_retention_cannot_replace_the_default_retention(cluster, s3, bucket):
    configuration = {"ObjectLockEnabled": "Enabled", "Rule": {"DefaultRetention": {"Mode": "COMPLIANCE", "Days": 1}}}
    s3.put_object_lock_configuration(Bucket=bucket, ObjectLockConfiguration=configuration)
    client = cluster.create_client(0, cluster.create_key("--write", bucket))
    version_id = put_version(client, bucket, "k")
    # InvalidArgument is the result if the date has passed when the request arrives.
    with expect_error("AccessDenied", "InvalidArgument"):
        put_locked_version(client, bucket, "GOVERNANCE", datetime.now(UTC) + timedelta(milliseconds=900))
    assert list_versions(s3, bucket) == [("k", version_id)]


def test_audit_log_has_the_values_of_each_lock(cluster, s3, bucket):
    version = put_locked_version(s3, bucket, "GOVERNANCE")
    s3.put_object_retention(**version, **BYPASS, Retention={"Mode": "COMPLIANCE", "RetainUntilDate": DATE})
    s3.put_object_legal_hold(**version, LegalHold={"Status": "ON"})
    rule = {"DefaultRetention": {"Mode": "GOVERNANCE", "Years": 2}}
    configuration = {"ObjectLockEnabled": "Enabled", "Rule": rule}
    s3.put_object_lock_configuration(Bucket=bucket, ObjectLockConfiguration=configuration)
    date = {"retain-until-date": DATE.strftime("%Y-%m-%dT%H:%M:%S.000Z")}
    records = [record for record in cluster.read_audit_records() if record["bucket"] == bucket]
    assert [record.get("lock") for record in records] == [
        {"bucket": "Enabled"},
        {"mode": "GOVERNANCE"} | date,
        {"mode": "COMPLIANCE"} | date,
        {"legal-hold": "ON"},
        {"bucket": "Enabled", "mode": "GOVERNANCE", "years": "2"},
    ]


def test_limit_in_years_allows_an_equal_default_retention(cluster, bucket):
    client = cluster.create_client(0, cluster.create_key("--configure", bucket, "--max-retention", "10years"))

    def set_default_retention(year_count):
        rule = {"DefaultRetention": {"Mode": "GOVERNANCE", "Years": year_count}}
        configuration = {"ObjectLockEnabled": "Enabled", "Rule": rule}
        client.put_object_lock_configuration(Bucket=bucket, ObjectLockConfiguration=configuration)

    set_default_retention(10)
    with expect_error("AccessDenied"):
        set_default_retention(11)


def test_append_key_cannot_set_a_legal_hold(cluster, s3, bucket):
    key = cluster.create_key("--read", bucket, "--append", bucket, "--max-retention", "1d")
    client = cluster.create_client(0, key)
    version_id = put_version(client, bucket, "source", ObjectLockLegalHoldStatus="OFF")
    request = {"Bucket": bucket, "Key": "k", "ObjectLockLegalHoldStatus": "ON"}
    for send_request in [
        lambda: client.put_object(**request),
        lambda: client.copy_object(**request, CopySource=f"{bucket}/source"),
        lambda: client.create_multipart_upload(**request),
    ]:
        with expect_error("AccessDenied"):
            send_request()
    assert list_versions(s3, bucket) == [("source", version_id)]
    put_version(
        cluster.create_client(0, cluster.create_key("--write", bucket)), bucket, "k", ObjectLockLegalHoldStatus="ON"
    )


def format_configuration(children):
    return (
        f"<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled>{children}</ObjectLockConfiguration>"
    )


def format_default_retention(period):
    return f"<DefaultRetention><Mode>GOVERNANCE</Mode>{period}</DefaultRetention>"


def test_document_that_is_not_understood_changes_nothing(s3, raw, bucket):
    retention = format_default_retention("<Days>1</Days>")
    assert (
        raw.send_signed(
            "PUT", f"/{bucket}?object-lock", body=format_configuration(f"<Rule>{retention}</Rule>").encode()
        ).status
        == 200
    )
    s3.put_object(Bucket=bucket, Key="k", ObjectLockLegalHoldStatus="ON")

    def read_protection():
        version = s3.head_object(Bucket=bucket, Key="k")
        fields = [version[f"ObjectLock{name}"] for name in ["Mode", "RetainUntilDate", "LegalHoldStatus"]]
        return fields, s3.get_object_lock_configuration(Bucket=bucket)["ObjectLockConfiguration"]

    expected, date = read_protection(), f"{DATE:%FT%TZ}"
    periods = [
        "",
        "<Days>0</Days>",
        "<Days>1.5</Days>",
        "<Days>1</Days><Years>1</Years>",
        "<Days>2</Days><Days>1</Days>",
    ]
    rules = [f"<Rule>{format_default_retention(period)}</Rule>" for period in periods]
    rules += [retention, f"<rule>{retention}</rule>", "<Rule/>", "text"]
    documents = {
        "?object-lock": ["", *map(format_configuration, rules)],
        "?versioning": [
            "",
            "<VersioningConfiguration/>",
            "<VersioningConfiguration><Status>On</Status></VersioningConfiguration>",
        ],
        "/k?retention": [
            "",
            "<Retention>COMPLIANCE</Retention>",
            "<LegalHold/>",
            "<Retention><Mode>COMPLIANCE</Mode></Retention>",
            f"<Retention><RetainUntilDate>{date}</RetainUntilDate></Retention>",
            f"<Retention><mode>COMPLIANCE</mode><retainUntilDate>{date}</retainUntilDate></Retention>",
            "<Retention><Mode>COMPLIANCE</Mode><RetainUntilDate>tomorrow</RetainUntilDate></Retention>",
        ],
        "/k?legal-hold": ["", "<LegalHold/>", "<LegalHold><Status>on</Status></LegalHold>"],
    }
    for target, bodies in documents.items():
        headers = {"x-amz-bypass-governance-retention": "true"} if "retention" in target else {}
        for body in bodies:
            assert raw.send_signed("PUT", f"/{bucket}{target}", headers, body.encode()).status == 400, body
    assert read_protection() == expected


def test_request_from_a_queue_lifts_no_newer_protection(cluster, s3, bucket):
    """`RawClient` signs with the time of its creation."""
    version = {"Bucket": bucket, "Key": "k", "VersionId": put_version(s3, bucket, "k")}
    delayed, signed_at = RawClient(cluster), time.time()
    wait_until(lambda: time.time() > signed_at + 3, "the end of the delay")
    rule = f"<Rule>{format_default_retention('<Days>1</Days>')}</Rule>"
    retention = f"<Retention><Mode>GOVERNANCE</Mode><RetainUntilDate>{DATE:%FT%TZ}</RetainUntilDate></Retention>"
    for target, newer_body, delayed_body in [
        ("/k?legal-hold", *(f"<LegalHold><Status>{status}</Status></LegalHold>" for status in ["ON", "OFF"])),
        ("/k?retention", retention, "<Retention/>"),
        ("?object-lock", format_configuration(rule), format_configuration("")),
    ]:
        headers = {"x-amz-bypass-governance-retention": "true"} if "retention" in target else {}
        assert RawClient(cluster).send_signed("PUT", f"/{bucket}{target}", headers, newer_body.encode()).status == 200
        assert delayed.send_signed("PUT", f"/{bucket}{target}", headers, delayed_body.encode()).status == 503
    response = s3.head_object(**version)
    assert (response["ObjectLockLegalHoldStatus"], response["ObjectLockMode"]) == ("ON", "GOVERNANCE")
    assert "Rule" in s3.get_object_lock_configuration(Bucket=bucket)["ObjectLockConfiguration"]
