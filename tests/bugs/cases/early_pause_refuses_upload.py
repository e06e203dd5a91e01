"""A 0.3 s pause of the gateway at the start of a steady upload must not fail it at its end.

Key `alone` has no other writer. It is the gateway's first write, and outlasts the position history.
Key `overwritten` is written by another client 10 s after the pause, and about 70 s before the upload's last byte.
The control has no pause.
"""

import http.client
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, find_tag, log_message, run_case, wait_until
from s3_support import IS_CONTROL

CHUNK, CHUNK_COUNT, CHUNK_INTERVAL_S = b"x" * 8192, 4000, 0.02


def test_long_uploads():
    with Cluster("long-upload", "--gateways", "2") as cluster:
        client, other_client = cluster.create_client("gateway0"), cluster.create_client("gateway1")
        assert other_client.send_request("PUT", "/scans/")[0] == 200
        cluster.restart_process("gateway0")
        assert wait_until(lambda: client.send_request("HEAD", "/scans/")[0] == 200, 60) is not None
        time.sleep(3)

        def upload_object(key):
            stream = client.open_request("PUT", f"/scans/{key}", {"Content-Length": len(CHUNK) * CHUNK_COUNT})
            for _ in range(CHUNK_COUNT):
                stream.sendall(CHUNK)
                time.sleep(CHUNK_INTERVAL_S)
            response = http.client.HTTPResponse(stream)
            response.begin()
            return key, response.status, find_tag("Message", response.read())

        def delete_unrelated_keys(thread_index):
            load_client = cluster.create_client("gateway0")
            while not uploads[0].done():
                load_client.send_request("DELETE", f"/scans/unrelated-{thread_index}-{time.monotonic()}")

        with ThreadPoolExecutor(8) as pool:
            uploads = []
            for key in "alone", "overwritten":
                uploads.append(pool.submit(upload_object, key))
                time.sleep(1)
            if not IS_CONTROL:
                cluster.send_signal("gateway0", signal.SIGSTOP)
                time.sleep(0.3)
                cluster.send_signal("gateway0", signal.SIGCONT)
            for thread_index in range(2):
                pool.submit(delete_unrelated_keys, thread_index)
            time.sleep(10)
            assert other_client.send_request("PUT", "/scans/overwritten", b"other")[0] == 200
            results = [upload.result() for upload in uploads]
        log_message(results)
        return any(status != 200 for _, status, _ in results)


run_case(test_long_uploads)
