"""Requests that no SDK sends: every signing mode, and malformed bodies."""

import base64
import hashlib
import hmac
import http.client
import re
import socket
import ssl
import time
import zlib
from dataclasses import dataclass
from email.utils import formatdate
from urllib.parse import parse_qsl, quote, urlsplit

from cluster import Cluster
from stall_probe import MAX_ATTEMPT_COUNT, STALL_MARGIN_S, STALL_PROBE

SIGNED_CHUNKS = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"
SIGNED_TRAILER = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER"
UNSIGNED_TRAILER = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
Headers = dict[str, str]


def compute_sha256(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()


def encode_base64(data: bytes) -> str:
    return base64.b64encode(data).decode()


def compute_crc32(data: bytes) -> str:
    return encode_base64(zlib.crc32(data).to_bytes(4, "big"))


@dataclass
class Response:
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    @property
    def outcome(self) -> tuple[int, str | None]:
        code = re.search(rb"<Code>(\w+)</Code>", self.body)
        return self.status, code and code[1].decode()


def read_response(connection: socket.socket, method: str = "GET") -> Response:
    response = http.client.HTTPResponse(connection, method=method)
    response.begin()
    return Response(response.status, response.headers, response.read())


class RawClient:
    def __init__(self, cluster: Cluster, gateway_index: int = 0) -> None:
        self.settings = cluster.description["s3"]
        self.endpoint = urlsplit(cluster.get_gateway(gateway_index)["s3_endpoint"])
        self.timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        self.scope = f"{self.timestamp[:8]}/us-east-1/s3/aws4_request"

    def open_connection(self) -> socket.socket:
        connection = socket.create_connection((self.endpoint.hostname, self.endpoint.port), timeout=30)
        if self.endpoint.scheme == "http":
            return connection
        context = ssl.create_default_context(cafile=self.settings["ca_file"])
        return context.wrap_socket(connection, server_hostname=self.endpoint.hostname)

    def encode_head(self, method: str, target: str, headers: Headers) -> bytes:
        lines = [f"{name}: {value}" for name, value in ({"host": self.endpoint.netloc} | headers).items()]
        return "\r\n".join([f"{method} {target} HTTP/1.1", *lines, "", ""]).encode()

    def send_request(self, method: str, target: str, headers: Headers, body: bytes = b"") -> Response:
        """Repeat only a write that a measured stall has refused."""
        for _ in range(MAX_ATTEMPT_COUNT):
            started_at = time.monotonic()
            response = self.send_attempt(method, target, headers, body)
            if not STALL_PROBE.is_refused_by_stall(response.status, response.body, started_at):
                break
            time.sleep(STALL_MARGIN_S)
        return response

    def send_attempt(self, method: str, target: str, headers: Headers, body: bytes) -> Response:
        with self.open_connection() as connection:
            connection.sendall(self.encode_head(method, target, {"content-length": str(len(body))} | headers) + body)
            return read_response(connection, method)

    def send_signed(self, method: str, target: str, headers: Headers | None = None, body: bytes = b"") -> Response:
        return self.send_request(method, target, self.sign_v4(method, target, headers or {}), body)

    def send_url(self, method: str, url: str, headers: Headers | None = None, body: bytes = b"") -> Response:
        parts = urlsplit(url)
        return self.send_request(method, f"{parts.path}?{parts.query}", headers or {}, body)

    def compute_signature(self, suffix: str, *lines: str) -> str:
        key = f"AWS4{self.settings['secret_key']}".encode()
        text = "\n".join([f"AWS4-HMAC-SHA256{suffix}", self.timestamp, self.scope, *lines])
        for message in [*self.scope.split("/"), text]:
            key = hmac.digest(key, message.encode(), "sha256")
        return key.hex()

    def sign_v4(self, method: str, target: str, headers: Headers) -> Headers:
        defaults = {"host": self.endpoint.netloc, "x-amz-content-sha256": "UNSIGNED-PAYLOAD"}
        defaults |= {} if "date" in headers else {"x-amz-date": self.timestamp}
        headers = dict(sorted((defaults | headers).items()))
        path, _, query = target.partition("?")
        parameters = sorted(parse_qsl(query, keep_blank_values=True))
        query = "&".join(f"{name}={quote(value, safe='')}" for name, value in parameters)
        lines = [f"{name}:{value}" for name, value in headers.items()]
        request = "\n".join([method, path, query, *lines, "", ";".join(headers), headers["x-amz-content-sha256"]])
        signature = self.compute_signature("", compute_sha256(request.encode()))
        credential = f"{self.settings['access_key']}/{self.scope}"
        fields = f"Credential={credential}, SignedHeaders={';'.join(headers)}, Signature={signature}"
        return headers | {"authorization": f"AWS4-HMAC-SHA256 {fields}"}

    def sign_v2(self, method: str, path: str, headers: Headers, skew_s: float = 0) -> Headers:
        date = formatdate(time.time() + skew_s, usegmt=True)
        lines = [f"{name}:{value}" for name, value in sorted(headers.items()) if name.startswith("x-amz-")]
        signed_date = "" if "x-amz-date" in headers else date
        text = "\n".join([method, headers.get("content-md5", ""), "", signed_date, *lines, path])
        signature = encode_base64(hmac.digest(self.settings["secret_key"].encode(), text.encode(), "sha1"))
        return headers | {"date": date, "authorization": f"AWS {self.settings['access_key']}:{signature}"}

    def encode_chunked_put(
        self, path: str, content: bytes, mode: str, chunk_size: int = 65536
    ) -> tuple[Headers, list[bytes]]:
        """Return signed headers, and frames of which the last two are the empty chunk and the trailers."""
        headers = {"x-amz-content-sha256": mode, "x-amz-decoded-content-length": str(len(content))}
        if mode != SIGNED_CHUNKS:
            headers |= {"x-amz-trailer": "x-amz-checksum-crc32", "content-encoding": "aws-chunked"}
        headers = self.sign_v4("PUT", path, headers)
        signature = headers["authorization"][-64:]
        frames = []
        for chunk in [*(content[start : start + chunk_size] for start in range(0, len(content), chunk_size)), b""]:
            signature = self.compute_signature("-PAYLOAD", signature, compute_sha256(b""), compute_sha256(chunk))
            extension = "" if mode == UNSIGNED_TRAILER else f";chunk-signature={signature}"
            frames.append(f"{len(chunk):x}{extension}\r\n".encode() + chunk + (b"\r\n" if chunk else b""))
        trailer = f"x-amz-checksum-crc32:{compute_crc32(content)}"
        signature = self.compute_signature("-TRAILER", signature, compute_sha256(f"{trailer}\n".encode()))
        trailers = {
            SIGNED_CHUNKS: "",
            UNSIGNED_TRAILER: f"{trailer}\r\n",
            SIGNED_TRAILER: f"{trailer}\r\nx-amz-trailer-signature:{signature}\r\n",
        }
        return headers, [*frames, f"{trailers[mode]}\r\n".encode()]
