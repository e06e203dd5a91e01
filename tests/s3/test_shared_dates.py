"""Date conditions on a version whose `Last-Modified` equals that of the version before it."""

import time

import pytest

from cluster import expect_error, wait_until


@pytest.fixture
def shared_date(s3, bucket):
    def write_version(body):
        s3.put_object(Bucket=bucket, Key="key", Body=body)
        return s3.head_object(Bucket=bucket, Key="key")["LastModified"]

    def write_versions():
        date = write_version(b"older")
        return write_version(b"newer") == date and date

    return wait_until(write_versions, "two versions of one second", 60)


def test_shared_date_confirms_no_cached_copy(s3, bucket, shared_date):
    assert s3.get_object(Bucket=bucket, Key="key", IfModifiedSince=shared_date)["Body"].read() == b"newer"


@pytest.mark.parametrize("selection", [{"Range": "bytes=2-"}, {"PartNumber": 1}])
def test_shared_date_confirms_no_range(s3, bucket, shared_date, selection):
    with expect_error("PreconditionFailed"):
        s3.get_object(Bucket=bucket, Key="key", IfUnmodifiedSince=shared_date, **selection)


def test_shared_date_confirms_no_range_of_a_copy_source(s3, bucket, shared_date):
    name = {"Bucket": bucket, "Key": "key"}
    part = {**name, "UploadId": s3.create_multipart_upload(**name)["UploadId"], "PartNumber": 1}
    with expect_error("PreconditionFailed"):
        s3.upload_part_copy(
            **part, CopySource=name, CopySourceRange="bytes=2-4", CopySourceIfUnmodifiedSince=shared_date
        )


def test_whole_object_is_unmodified_since_its_own_shared_date(s3, bucket, shared_date):
    assert s3.get_object(Bucket=bucket, Key="key", IfUnmodifiedSince=shared_date)["Body"].read() == b"newer"


def test_versions_of_one_second_share_a_date_and_differ_in_their_etags(s3, bucket):
    """A later second for each version would date a busy key in the future."""
    versions = []
    for index in range(30):
        s3.put_object(Bucket=bucket, Key="key", Body=str(index).encode())
        versions.append(s3.head_object(Bucket=bucket, Key="key"))
    dates = [version["LastModified"].timestamp() for version in versions]
    assert dates == sorted(dates)
    assert dates[-1] <= time.time()
    assert len(set(dates)) < len(dates)
    with expect_error("PreconditionFailed"):
        s3.get_object(Bucket=bucket, Key="key", IfMatch=versions[-2]["ETag"])


def test_overwrite_in_the_second_of_a_copy_is_listed_with_the_date_of_that_copy(s3, bucket):
    """So `aws s3 sync` between buckets skips the overwrite if its size is equal."""

    def has_equal_dates():
        s3.put_object(Bucket=bucket, Key="source", Body=b"older")
        s3.copy_object(Bucket=bucket, Key="mirror", CopySource=f"{bucket}/source")
        s3.put_object(Bucket=bucket, Key="source", Body=b"newer")
        mirror, source = s3.list_objects_v2(Bucket=bucket)["Contents"]
        assert mirror["ETag"] != source["ETag"]
        assert mirror["LastModified"] <= source["LastModified"]
        return mirror["LastModified"] == source["LastModified"]

    wait_until(has_equal_dates, "a copy and an overwrite of one second", 60)
