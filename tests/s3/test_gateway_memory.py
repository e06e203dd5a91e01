"""A gateway's resident memory stays within its settings (docs/internals/gateway.md)."""

import contextlib
import os
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import start_cluster, wait_until
from raw_client import RawClient, read_response
from samples import read_object

MIB = 1 << 20
CONTINUE = b"HTTP/1.1 100 Continue\r\n\r\n"


def read_memory_size(cluster, field):
    status = Path(f"/proc/{cluster.get_pid(cluster.get_gateway())}/status").read_text()
    return int(re.search(rf"{field}:\s*(\d+)", status)[1]) << 10


def test_memory_cache_stays_near_its_size():
    cache_size, object_size = 256 * MIB, 30 * MIB
    settings = [f"gateway.cache.memory_bytes={cache_size}", "runtime.foreground_thread_count=16"]
    with start_cluster(*(f"--set={setting}" for setting in settings)) as cluster:
        s3, bucket, content = cluster.create_client(), cluster.create_bucket(), os.urandom(object_size)
        keys = [str(index) for index in range(12)]
        for key in keys:
            s3.put_object(Bucket=bucket, Key=key, Body=content)
        # The restart frees the buffers of the uploads.
        cluster.stop_process(cluster.get_gateway())
        cluster.start_process(cluster.get_gateway())
        initial_size = read_memory_size(cluster, "VmRSS")
        for key in keys * 8:
            assert read_object(s3, bucket, key) == content
        # One read has a window of up to two segments.
        max_size = initial_size + cache_size + 128 * MIB
        assert read_memory_size(cluster, "VmHWM") < max_size
        # Concurrent reads evict stripes that other threads have allocated.
        for reader_count in [4, 1]:
            with ThreadPoolExecutor(reader_count) as pool:
                assert all(pool.map(lambda key: read_object(s3, bucket, key) == content, keys * 8))
        # The buffer pools release the other readers' windows within 40 s.
        wait_until(lambda: read_memory_size(cluster, "VmRSS") < max_size, f"VmRSS below {max_size}", 50)


def test_uploads_stay_within_their_memory_while_all_nodes_stall():
    memory_size, upload_count, body = 256 * MIB, 80, bytes(12 * MIB)
    settings = [f"gateway.client.memory_bytes={memory_size}", "runtime.foreground_thread_count=2"]
    settings += ["gateway.client.silence_timeout=120s", "gateway.client.stall_timeout=120s"]
    with start_cluster(*(f"--set={setting}" for setting in settings)) as cluster, contextlib.ExitStack() as stack:
        bucket, raw, connections = cluster.create_bucket(), RawClient(cluster), []
        cluster.create_client().put_object(Bucket=bucket, Key="first", Body=bytes(MIB))
        initial_size = read_memory_size(cluster, "VmRSS")
        # A client that sends nothing leaves the queue, so all of these uploads run at once.
        for index in range(upload_count):
            path, headers = f"/{bucket}/{index}", {"content-length": str(len(body)), "expect": "100-continue"}
            connections.append(stack.enter_context(raw.open_connection()))
            connections[-1].sendall(raw.encode_head("PUT", path, raw.sign_v4("PUT", path, headers)))
            assert connections[-1].recv(1024) == CONTINUE

        def has_stopped_growing():
            size = read_memory_size(cluster, "VmHWM")
            time.sleep(1)
            return read_memory_size(cluster, "VmHWM") == size > initial_size + upload_count * MIB

        with ThreadPoolExecutor(upload_count) as pool:
            with cluster.pause_processes(cluster.list_processes(role="node")):
                sends = [pool.submit(connection.sendall, body) for connection in connections]
                wait_until(has_stopped_growing, "the stall of all uploads")
                growth = read_memory_size(cluster, "VmHWM") - initial_size
            for send in sends:
                send.result()
        assert [read_response(connection).status for connection in connections] == [200] * upload_count
        # Each connection has up to 1 MiB of buffers beyond memory_bytes.
        assert growth < memory_size + upload_count * MIB
