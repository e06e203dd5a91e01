"""A CreateBucket of an existing bucket changes nothing, so it must not make a later PutBucketCors fail.

Two hosts share an access key, an address and a User-Agent, and the second is 5 s slow. In the control, it is not.
"""

import base64
import hashlib
import time
from email.utils import formatdate

from harness import log_message, run_case
from known_support import IS_CONTROL, create_cluster, require_success

RULES = (
    b"<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin>"
    b"<AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>"
)


def test_cors_change():
    with create_cluster("repeated-creation") as cluster:
        client = cluster.create_client()

        def build_slow_headers():
            return {"Date": formatdate(time.time() - (0 if IS_CONTROL else 5), usegmt=True)}

        require_success(client, "PUT", "/scans/", headers=build_slow_headers())
        require_success(client, "PUT", "/scans/")
        headers = build_slow_headers() | {"Content-MD5": base64.b64encode(hashlib.md5(RULES).digest()).decode()}
        status = client.send_request("PUT", "/scans/", RULES, {"cors": ""}, headers)[0]
        log_message(f"{status=}, expected 200")
        return status != 200


run_case(test_cors_change)
