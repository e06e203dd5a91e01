"""`status --unrecoverable` must list an object whose projections have both checksum errors and wrong bytes.

Three operators have checksum errors in different stripes, and wrong bytes with valid checksums in a common one.
"""

from harness import run_case
from wrong_bytes_support import CHECKSUM_ERROR, corrupt_stripes, omits_unreadable_objects


def corrupt_projections(cluster):
    for index in range(3):
        corrupt_stripes(cluster, f"op{index}-node0", [index], 30000, CHECKSUM_ERROR)
        corrupt_stripes(cluster, f"op{index}-node0", [5], 30000)


run_case(lambda: omits_unreadable_objects("hidden-wrong-bytes", corrupt_projections))
