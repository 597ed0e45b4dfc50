"""HTTP requests, raw connections and proxies."""

import contextlib
import http.client
import json
import re
import socket
import socketserver
import threading
import time
import urllib.parse
from typing import Any, NamedTuple

from harness.conditions import require_setup


class Response(NamedTuple):
    status: int
    body: Any

    def require_body(self):
        require_setup(200 <= self.status < 300, f"a request got status {self.status}: {self.body}")
        return self.body


def parse_address(url):
    parts = urllib.parse.urlsplit(url)
    return parts.hostname, parts.port


def open_connection(url, timeout_s=35):
    return contextlib.closing(http.client.HTTPConnection(*parse_address(url), timeout=timeout_s))


def send_request(url, path, body=None, headers=None, method=None, timeout_s=35):
    """Returns the status and the JSON or text. The status is 0 after a timeout or a connection error."""
    content = body if body is None or isinstance(body, bytes) else json.dumps(body, separators=(",", ":"))
    method = method or ("GET" if body is None else "POST")
    try:
        with open_connection(url, timeout_s) as connection:
            connection.request(method, path, content, {"Content-Type": "application/json"} | (headers or {}))
            response = connection.getresponse()
            text = response.read().decode()
    except (OSError, http.client.HTTPException) as error:
        return Response(0, {"detail": repr(error)})
    return Response(response.status, json.loads(text) if text[:1] in ("{", "[") else text)


def open_unread_requests(stack, url, path, connection_count, interval_s=0.0):
    """Sends a GET on each of `connection_count` connections, which `stack` closes, and reads no response."""
    for _ in range(connection_count):
        connection = stack.enter_context(socket.socket())
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4_096)
        connection.connect(parse_address(url))
        connection.sendall(f"GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
        time.sleep(interval_s)


def format_headers(headers):
    return "".join(f"{name}: {value}\r\n" for name, value in headers.items())


def build_write_head(body, headers=""):
    return f"POST /v1/records HTTP/1.1\r\nHost: localhost\r\n{headers}Content-Length: {len(body)}\r\n\r\n".encode()


def build_internal_error():
    """A gateway's own 500, which a client does not retry."""
    return build_response(500, body='{"title": "Internal Server Error", "status": 500, "detail": "failed"}')


def build_response(status, headers="", body=""):
    return f"HTTP/1.1 {status} Status\r\n{headers}Content-Length: {len(body)}\r\n\r\n{body}".encode()


def read_message(stream):
    """Returns one HTTP message that has a Content-Length or no body, or b"" at the end of `stream`."""
    head = b""
    while not head.endswith(b"\r\n\r\n"):
        if not (line := stream.readline()):
            return b""
        head += line
    length = re.search(rb"(?i)\r\ncontent-length: *(\d+)", head)
    return head + (stream.read(int(length[1])) if length else b"")


def forward_request(url, request):
    with socket.create_connection(parse_address(url), 60) as upstream, upstream.makefile("rb") as stream:
        upstream.sendall(request)
        return read_message(stream)


@contextlib.contextmanager
def run_server(handler_class):
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), handler_class) as server:
        server.daemon_threads = True
        server.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 131_072)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()


def run_proxy(handle_request):
    """Yields a loopback URL. `handle_request(request)` returns the response bytes and whether to close afterwards."""

    class Handler(socketserver.StreamRequestHandler):
        def handle(self):
            is_closing = False
            with contextlib.suppress(OSError):
                while not is_closing and (request := read_message(self.rfile)):
                    response, is_closing = handle_request(request)
                    self.wfile.write(response)

    return run_server(Handler)


def run_slow_proxy(url, upload_bytes_per_s):
    def copy_bytes(source, target, bytes_per_s):
        with contextlib.suppress(OSError):
            while chunk := source.recv(32_768):
                target.sendall(chunk)
                time.sleep(len(chunk) / bytes_per_s)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            with socket.create_connection(parse_address(url)) as upstream:
                threading.Thread(target=copy_bytes, args=(upstream, self.request, float("inf")), daemon=True).start()
                copy_bytes(self.request, upstream, upload_bytes_per_s)

    return run_server(Handler)
