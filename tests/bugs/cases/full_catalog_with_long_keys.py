"""Deleting every object must end the refusals of a full catalog, with long plain keys and no metadata. Needs root."""

from full_catalog_support import is_recovery_blocked
from harness import run_case

run_case(
    lambda: is_recovery_blocked(
        object_count=3000, key_length=190, headers={}, deletion_timeout_s=120, location="plain-names"
    )
)
