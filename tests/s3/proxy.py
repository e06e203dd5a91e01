"""A TCP proxy that, like HAProxy's defaults, delivers a whole request after its client has disconnected."""

import contextlib
import socket
import socketserver
import threading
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
