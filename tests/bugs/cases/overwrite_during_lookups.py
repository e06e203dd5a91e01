"""If a key is overwritten while it is being read, only a few lookups may transfer the new manifest (bug 962).

The default run counts them for objects of 300 segments. --large overwrites the key once with 122,880 segments,
and fails on 503s; segment_size is scaled down, so a part has the 2,560 segments of 40 GiB.
With --control, the readers request another key until the overwrite has been acknowledged.
"""

import collections
import hashlib
import selectors
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import MIB, find_tag, log_message, run_case
from known_support import IS_CONTROL, create_cluster, generate_body, require_success, sum_metric

IS_LARGE = "--large" in sys.argv
PART_COUNT = 48
READER_COUNT = 256
SETTINGS = {
    "gateway.client.segment_size": 2048,
    "gateway.client.stripe_data_size": 2048,
    "runtime.foreground_thread_count": 4,
}


def upload_parts(cluster):
    client, body = cluster.create_client(), generate_body("part", 5 * MIB)
    upload = find_tag("UploadId", require_success(client, "POST", "/scans/large", query={"uploads": ""})[1])

    def upload_part(number):
        query = {"uploadId": upload, "partNumber": str(number)}
        require_success(cluster.create_client(timeout_s=120), "PUT", "/scans/large", body, query)
        return f"<Part><PartNumber>{number}</PartNumber><ETag>{hashlib.md5(body).hexdigest()}</ETag></Part>"

    parts = "".join(ThreadPoolExecutor(4).map(upload_part, range(1, PART_COUNT + 1)))
    return f"<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>".encode(), {"uploadId": upload}


def run_readers(client, state, statuses):
    selector = selectors.DefaultSelector()
    for _ in range(READER_COUNT):
        selector.register(client.open_request("HEAD", state["path"]), selectors.EVENT_READ)
    while selector.get_map():
        path = state["path"]
        headers = client.sign_headers("HEAD", path, {}, {"Host": "s3"})
        request = f"HEAD {path} HTTP/1.1\r\n" + "".join(f"{k}: {v}\r\n" for k, v in headers.items()) + "\r\n"
        for key, _ in selector.select(60):
            statuses[key.fileobj.recv(4096)[9:12].decode()] += 1
            if state["is_stopped"]:
                selector.unregister(key.fileobj)
            else:
                key.fileobj.sendall(request.encode())


def measure_overwrite(cluster, overwrite_key):
    """Return the readers' statuses, and the number of successful lookups that transferred a manifest."""
    metric_name, statuses = "coravel_client_manifest_cache_hits_total", collections.Counter()
    hit_count = sum_metric(cluster, "gateway0", metric_name)
    state = {"path": "/scans/other" if IS_CONTROL else "/scans/large", "is_stopped": False}
    thread = threading.Thread(target=run_readers, args=(cluster.create_client(), state, statuses), daemon=True)
    thread.start()
    time.sleep(1)
    overwrite_key()
    state["path"] = "/scans/large"
    time.sleep(3 if IS_LARGE else 0.5)
    state["is_stopped"] = True
    thread.join()
    transfer_count = statuses["200"] + hit_count - sum_metric(cluster, "gateway0", metric_name)
    log_message(f"{statuses=} {transfer_count=}")
    return statuses, transfer_count


def run_scenario():
    with create_cluster("overwritten-manifest", settings=SETTINGS) as cluster:
        client = cluster.create_client(timeout_s=120)
        require_success(client, "PUT", "/scans/")
        for path in ("/scans/large", "/scans/other"):
            require_success(client, "PUT", path)
            require_success(client, "HEAD", path)
        if IS_LARGE:
            arguments = upload_parts(cluster)
            statuses, _ = measure_overwrite(
                cluster, lambda: require_success(client, "POST", "/scans/large", *arguments)
            )
            return set(statuses) != {"200"}
        body = bytes(300 * 2048)
        results = [
            measure_overwrite(cluster, lambda: require_success(client, "PUT", "/scans/large", body)) for _ in range(8)
        ]
        return any(transfer_count > 8 for _, transfer_count in results)


run_case(run_scenario)
