"""`status --unrecoverable` must list an object whose GET fails although each stripe has four intact blocks.

One operator has a checksum error in the key stripe, and two others in one data stripe. A rate limit delays the repair.
"""

from harness import run_case
from wrong_bytes_support import CHECKSUM_ERROR, corrupt_stripes, omits_unreadable_objects

# The key stripe precedes the first data stripe.
KEY_STRIPE_POSITION = -256


def corrupt_projections(cluster):
    corrupt_stripes(cluster, "op0-node0", [0], KEY_STRIPE_POSITION, CHECKSUM_ERROR)
    for name in ["op1-node0", "op2-node0"]:
        corrupt_stripes(cluster, name, [5], 30000, CHECKSUM_ERROR)


run_case(lambda: omits_unreadable_objects("key-stripe", corrupt_projections))
