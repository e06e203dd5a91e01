"""A request must get an answer once the audit log's write has lasted 10 s. The control freezes nothing."""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, log_message, run_case, wait_until
from s3_support import IS_CONTROL

TIMEOUT_S = 90


def test_frozen_audit_disk():
    with Cluster("audit-hang") as cluster:
        mount = cluster.create_ext4("audit", "64M")
        cluster.edit_config("gateway0", "gateway", f'audit_log_file = "{mount}/audit.jsonl"')
        cluster.restart_process("gateway0")

        def send_request(*arguments):
            return cluster.create_client(timeout_s=TIMEOUT_S).send_request(*arguments)[0]

        assert wait_until(lambda: send_request("PUT", "/scans/") == 200, 60) is not None
        assert send_request("PUT", "/scans/old", b"old") == 200
        if not IS_CONTROL:
            assert os.path.ismount(mount)
            subprocess.run(["fsfreeze", "-f", mount], check=True)
        with ThreadPoolExecutor() as pool:
            futures = [
                pool.submit(send_request, "GET", "/scans/old"),
                pool.submit(send_request, "PUT", "/scans/new", b"new"),
            ]
            time.sleep(14)
            log_message("GET sent after 14 s:", send_request("GET", "/scans/old"))
            statuses = [future.result() for future in futures]
        log_message("GET and PUT sent at the freeze:", statuses)
        return "TimeoutError" in statuses


run_case(test_frozen_audit_disk)
