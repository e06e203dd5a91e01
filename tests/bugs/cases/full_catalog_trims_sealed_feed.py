"""Like full_catalog_with_sealed_keys, on a file system whose reserve exceeds the state file's growth. Needs root."""

from full_catalog_support import is_recovery_blocked
from harness import run_case

run_case(
    lambda: is_recovery_blocked(
        object_count=3000,
        key_length=190,
        headers={},
        deletion_timeout_s=120,
        location="sealed-names",
        file_system_mib=256,
    )
)
