"""TCP proxies. One, like HAProxy's defaults, delivers a whole request after its client has disconnected."""

import contextlib
import socket
import socketserver
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Future
from queue import SimpleQueue
from urllib.parse import SplitResult

from raw_client import Response, read_response


class ProxyHandler(socketserver.StreamRequestHandler):
    def handle(self) -> None:
        response: Future[Response] = Future()
        try:
            request = self.rfile.read()
            with socket.create_connection(self.server.upstream_address, timeout=60) as upstream:
                upstream.sendall(request[:1024])
                self.server.responses.put(response)
                upstream.sendall(request[1024:])
                response.set_result(read_response(upstream))
        except OSError as error:
            response.set_exception(error)


class DisconnectHidingProxy(socketserver.ThreadingTCPServer):
    def __init__(self, upstream: SplitResult) -> None:
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        self.upstream_address = (upstream.hostname, upstream.port)
        self.responses: SimpleQueue[Future[Response]] = SimpleQueue()

    def abandon_request(self, request: bytes) -> Future[Response]:
        """Send `request` and disconnect. Return the response that only the proxy gets."""
        with socket.create_connection(self.server_address, timeout=30) as connection:
            connection.sendall(request)
        return self.responses.get(timeout=30)


@contextlib.contextmanager
def start_proxy(upstream: SplitResult) -> Iterator[DisconnectHidingProxy]:
    with DisconnectHidingProxy(upstream) as proxy:
        threading.Thread(target=proxy.serve_forever, args=[0.02]).start()
        try:
            yield proxy
        finally:
            proxy.shutdown()


class DelayHandler(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        with contextlib.suppress(OSError), socket.create_connection(self.server.upstream_address) as upstream:
            for stream in [self.request, upstream]:
                stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            chunks: SimpleQueue[tuple[float, bytes]] = SimpleQueue()
            threading.Thread(target=self.send_delayed_chunks, args=[chunks, upstream], daemon=True).start()
            threading.Thread(target=self.forward_responses, args=[upstream], daemon=True).start()
            try:
                while data := self.request.recv(65536):
                    chunks.put((time.monotonic() + self.server.delay_s, data))
            finally:
                chunks.put((0, b""))

    def send_delayed_chunks(self, chunks: SimpleQueue[tuple[float, bytes]], upstream: socket.socket) -> None:
        with contextlib.suppress(OSError):
            for due_at, data in iter(chunks.get, (0, b"")):
                time.sleep(max(0, due_at - time.monotonic()))
                upstream.sendall(data)

    def forward_responses(self, upstream: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := upstream.recv(65536):
                self.request.sendall(data)
                if self.server.bytes_per_second:
                    time.sleep(len(data) / self.server.bytes_per_second)


@contextlib.contextmanager
def start_delay_proxy(upstream_address: str, delay_s: float, bytes_per_second: int | None = None) -> Iterator[str]:
    """Yield the address of a proxy that adds `delay_s` to a round trip, and limits responses to `bytes_per_second`."""
    host, port = upstream_address.split(":")
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), DelayHandler) as proxy:
        proxy.upstream_address, proxy.delay_s, proxy.daemon_threads = (host, int(port)), delay_s, True
        proxy.bytes_per_second = bytes_per_second
        threading.Thread(target=proxy.serve_forever, args=[0.02]).start()
        try:
            yield f"127.0.0.1:{proxy.server_address[1]}"
        finally:
            proxy.shutdown()
