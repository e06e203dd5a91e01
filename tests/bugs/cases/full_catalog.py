"""Deleting every object must end the refusals of a catalog whose disks are full. Needs root."""

from full_catalog_support import is_recovery_blocked
from harness import run_case

# The rows take over 2 MiB, which is 8 times SHORTAGE_BYTES.
HEADERS = {"x-amz-meta-note": "x" * 1800}

run_case(
    lambda: is_recovery_blocked(
        object_count=1200, key_length=0, headers=HEADERS, deletion_timeout_s=40, location="plain-names"
    )
)
