"""Fills a catalog's disks, and then deletes every object. Needs root."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from harness import MIB, Cluster, log_message, wait_until

# On a small file system, the default of storage.reserved_bytes is its size divided by this.
RESERVE_DIVISOR = 4
SHORTAGE_BYTES = MIB // 4
LOCATION_DOCUMENT = "<CreateBucketConfiguration><LocationConstraint>{}</LocationConstraint></CreateBucketConfiguration>"
REFUSAL_MESSAGE = "disks are almost full"


def is_recovery_blocked(object_count, key_length, headers, deletion_timeout_s, location, file_system_mib=96):
    def format_key(index):
        return str(index).zfill(key_length)

    def send_upload(cluster, key):
        return cluster.create_client(timeout_s=10).send_request(
            "PUT", f"/scans/{format_key(key)}", b"", headers=headers
        )

    def put_object(cluster, key):
        return send_upload(cluster, key)[0] == 200

    with Cluster("full-catalog") as cluster:
        for name in cluster.list_names("catalog"):
            cluster.kill_process(name)
            cluster.mount_tmpfs(name, f"{file_system_mib}m")
            cluster.start_process(name)
        client = cluster.create_client()
        body = LOCATION_DOCUMENT.format(location).encode()
        assert wait_until(lambda: client.send_request("PUT", "/scans/", body)[0] == 200, 60) is not None
        pool = ThreadPoolExecutor(8)
        try:
            results = pool.map(lambda key: put_object(cluster, key), range(object_count))
            keys = [format_key(key) for key, is_stored in enumerate(results) if is_stored]
        finally:
            pool.shutdown(cancel_futures=True)
        assert len(keys) > object_count / 2, f"stored_count={len(keys)}"
        # The rows take their space at the next checkpoint.
        time.sleep(3)
        reserved_bytes = file_system_mib * MIB // RESERVE_DIVISOR
        for mount in cluster.mounts:
            (mount / "padding").write_bytes(bytes(shutil.disk_usage(mount).free - reserved_bytes + SHORTAGE_BYTES))
        assert wait_until(lambda: cluster.get_status()["catalog"]["is_full"], 20) is not None
        refusal = send_upload(cluster, "new")
        log_message(f"{refusal=}")
        if refusal[0] != 503 or REFUSAL_MESSAGE not in repr(refusal):
            return True

        def delete_objects():
            while keys and client.delete_keys("scans", keys[-20:])[0] == 200:
                del keys[-20:]
            return not keys

        deletion_s = wait_until(delete_objects, deletion_timeout_s)
        recovery_s = wait_until(lambda: put_object(cluster, "new"), 20)
        log_message(f"undeleted_count={len(keys)} {deletion_s=} {recovery_s=}")
        return bool(keys) or recovery_s is None
