"""Object contents for the tests."""

import random
import time
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import pydicom

# pydicom's own accessors download the files that it does not bundle.
DICOM_DIRECTORY = Path(pydicom.__file__).parent / "data" / "test_files"


def load_dicom_files() -> dict[str, bytes]:
    files = {path.name: path.read_bytes() for path in sorted(DICOM_DIRECTORY.glob("*.dcm"))}
    assert len(files) > 50
    return files


def generate_bytes(size: int, seed: int = 0) -> bytes:
    return random.Random(size + (seed << 40)).randbytes(size)


def read_object(s3: Any, bucket: str, key: str, **options: Any) -> bytes:
    return s3.get_object(Bucket=bucket, Key=key, **options)["Body"].read()


def check_object(s3: Any, bucket: str, key: str, expected: bytes, **options: Any) -> None:
    """Compare without letting pytest compute the difference of two large values."""
    actual = read_object(s3, bucket, key, **options)
    is_equal = actual == expected
    assert is_equal, f"{key} {options}: read {len(actual)} bytes that differ from the {len(expected)} expected"


def list_keys(s3: Any, bucket: str) -> list[str]:
    pages = s3.get_paginator("list_objects_v2").paginate(Bucket=bucket)
    return [entry["Key"] for page in pages for entry in page.get("Contents", [])]


def set_versioning(s3: Any, bucket: str, status: str = "Enabled") -> None:
    s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": status})


def put_version(s3: Any, bucket: str, key: str, body: bytes = b"", **options: Any) -> str:
    return s3.put_object(Bucket=bucket, Key=key, Body=body, **options).get("VersionId", "null")


def upload_in_parts(s3: Any, bucket: str, key: str, body: bytes, **options: Any) -> dict[str, Any]:
    upload = {"Bucket": bucket, "Key": key}
    upload["UploadId"] = s3.create_multipart_upload(**upload, **options)["UploadId"]
    part = {"PartNumber": 1, "ETag": s3.upload_part(**upload, PartNumber=1, Body=body)["ETag"]}
    return s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]})


def list_versions(s3: Any, bucket: str, kind: str = "Versions", **options: Any) -> list[tuple[str, str]]:
    """Return the key and ID of each of the `Versions` or `DeleteMarkers`."""
    pages = s3.get_paginator("list_object_versions").paginate(Bucket=bucket, **options)
    return [(entry["Key"], entry["VersionId"]) for page in pages for entry in page.get(kind, [])]


def read_time() -> str:
    """Return a time that separates the dates of earlier and later requests."""
    time.sleep(0.3)
    text = f"{datetime.now(UTC):%Y-%m-%dT%H:%M:%S.%fZ}"
    time.sleep(0.3)
    return text
