"""Behind HAProxy with the settings of the manual, an abandoned PUT must not undo another client's later PUT.

The PUTs wait in the server's queue or, with --redispatch, for the connection to a silent server. In a second run they
wait in the kernel, because the frontend is at `maxconn`. HAProxy is then paused for 20 ms at a time, as on a busy host.
"""

import contextlib
import signal
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

from harness import S3Client, log_message, require_programs, reserve_port, run_case
from known_support import create_cluster, require_success

BODY = b"o" * 30_000
DOCUMENT = Path(__file__).resolve().parents[3] / "docs/guides/load-balancer.md"
IS_REDISPATCH = "--redispatch" in sys.argv
KEY_COUNT = 100
SMALL_CONNECTION_LIMIT = 50
CONFIGURATION = """
global
  maxconn 1000
  nbthread 4
listen s3
  bind {address}
  mode http
  {settings}
  backlog 1000
  timeout client 120s
  timeout server 120s
  server gateway {gateway} {suffix}
"""


@contextlib.contextmanager
def pause_repeatedly(process):
    def send_signals():
        while not stop_event.wait(0.0001):
            process.send_signal(signal.SIGSTOP)
            time.sleep(0.02)
            process.send_signal(signal.SIGCONT)

    stop_event, thread = threading.Event(), threading.Thread(target=send_signals)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


def count_undone_writes(client, proxy, proxy_client, paths, slow_upload_count):
    slow_uploads = []
    for _ in range(slow_upload_count):
        with contextlib.suppress(ConnectionError):
            slow_uploads.append(proxy_client.open_request("PUT", "/scans/slow", {"Content-Length": 1}))
    time.sleep(0.3)
    with contextlib.ExitStack() as stack:
        for path in paths:
            headers = client.sign_headers("PUT", path, {}, {"Host": "s3", "Content-Length": len(BODY)})
            lines = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
            with contextlib.suppress(ConnectionError):
                stream = stack.enter_context(socket.create_connection(tuple(proxy_client.address.split(":")), 10))
                stream.sendall(f"PUT {path} HTTP/1.1\r\n{lines}\r\n".encode() + BODY)
            time.sleep(0.01)
        time.sleep(1)
    time.sleep(1)
    for path in paths:
        require_success(client, "PUT", path, b"newer", headers={"User-Agent": "other"})
    time.sleep(0.5)
    with pause_repeatedly(proxy):
        for upload in slow_uploads:
            upload.close()
        time.sleep(8)
    time.sleep(1)
    return sum(require_success(client, "GET", path)[1] == BODY for path in paths)


def test_abandoned_writes(is_frontend_full):
    with create_cluster("abortonclose") as cluster, contextlib.ExitStack() as stack:
        client, port = cluster.create_client(), reserve_port()
        require_success(client, "PUT", "/scans/")
        suffix, address = "maxconn 1", f"127.0.0.1:{port}"
        settings = DOCUMENT.read_text().split("```haproxy")[1].split("```")[0]
        slow_upload_count = 0 if IS_REDISPATCH else 1
        if is_frontend_full:
            suffix, slow_upload_count = "", SMALL_CONNECTION_LIMIT
            settings = settings.replace("gt 900", f"gt {SMALL_CONNECTION_LIMIT * 9 // 10}")
            settings += f"maxconn {SMALL_CONNECTION_LIMIT}"
        elif IS_REDISPATCH:
            # A full backlog drops each SYN, as a dead host does.
            listener = stack.enter_context(socket.create_server(("127.0.0.1", 0), backlog=0))
            stack.enter_context(socket.create_connection(listener.getsockname()))
            suffix = f"\n  server silent 127.0.0.1:{listener.getsockname()[1]}"
        path = cluster.directory / "haproxy.cfg"
        values = {"address": address, "gateway": client.address, "suffix": suffix}
        path.write_text(CONFIGURATION.format(settings=settings, **values))
        cluster.children.append(subprocess.Popen(["haproxy", "-db", "-q", "-f", path]))
        time.sleep(1)
        paths = [f"/scans/{index}" for index in range(KEY_COUNT)]
        undone_count = count_undone_writes(
            client, cluster.children[-1], S3Client(address, client.credentials), paths, slow_upload_count
        )
        log_message(f"is_frontend_full={is_frontend_full} undone_count={undone_count} key_count={KEY_COUNT}")
        return undone_count > 0


require_programs("haproxy")
run_case(lambda: any([test_abandoned_writes(False), test_abandoned_writes(True)]))
