"""Gateways that answer with one scripted sequence of responses, and record every request."""

import threading
import time
from collections import deque
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

UNEXPECTED_REQUEST_RESPONSE = "418 Unexpected Request\r\n\r\n"


@dataclass(frozen=True)
class Response:
    text: str
    """What follows `HTTP/1.0 `. If it is empty, nothing is sent."""
    is_held: bool = False
    """Whether the connection stays open until the client closes it."""
    delay_ms: int = 0


@dataclass(frozen=True)
class Request:
    gateway_index: int
    line: str
    headers: dict[str, str]
    body: bytes = field(repr=False)
    time_s: float


@dataclass
class MockGateways:
    urls: list[str] = field(default_factory=list)
    responses: deque[Response] = field(default_factory=deque)
    requests: list[Request] = field(default_factory=list)


def create_server(mock: MockGateways, gateway_index: int) -> ThreadingHTTPServer:
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            headers = {name.lower(): value.encode("latin-1").decode() for name, value in self.headers.items()}
            mock.requests.append(Request(gateway_index, f"{self.command} {self.path}", headers, body, time.monotonic()))
            response = mock.responses.popleft() if mock.responses else Response(UNEXPECTED_REQUEST_RESPONSE)
            time.sleep(response.delay_ms / 1000)
            if response.text:
                self.wfile.write(f"HTTP/1.0 {response.text}".encode())
            if response.is_held:
                self.rfile.read()

        def do_POST(self) -> None:
            self.do_GET()

    return ThreadingHTTPServer(("127.0.0.1", 0), Handler)


@contextmanager
def serve_gateways(gateway_count: int) -> Iterator[MockGateways]:
    mock = MockGateways()
    with ExitStack() as resources:
        for gateway_index in range(gateway_count):
            server = resources.enter_context(create_server(mock, gateway_index))
            threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
            resources.callback(server.shutdown)
            mock.urls.append(f"http://127.0.0.1:{server.server_port}")
        yield mock
