"""A TCP load balancer keeps each connection on one gateway, so only a new connection can leave a stalled one."""

import itertools
import json
import shutil
import subprocess
import threading
from contextlib import contextmanager, suppress
from socketserver import StreamRequestHandler, ThreadingTCPServer

import pytest

from test_conformance import DEFINITIONS, DRIVER_COMMANDS, REPOSITORY


@contextmanager
def serve_load_balancer():
    """The first connection leads to a stalled gateway, and each later one to a current gateway."""
    names = itertools.chain(["stalled_draw_at_height_1"], itertools.repeat("ready_draw"))

    class Handler(StreamRequestHandler):
        def handle(self):
            head, body = DEFINITIONS["responses"][next(names)].split("\r\n\r\n")
            with suppress(ConnectionError):
                for line in self.rfile:
                    if line == b"\r\n":
                        self.wfile.write(f"HTTP/1.1 {head}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())

    with ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()


@pytest.mark.parametrize("sdk", DRIVER_COMMANDS)
def test_read_after_a_stalled_response_uses_a_new_connection(sdk):
    if sdk == "csharp" and not shutil.which("dotnet"):
        pytest.skip("dotnet is not on PATH")
    call = {"method": "get_draw", "position": 5, "records": []}
    with serve_load_balancer() as url:
        lines = [{"url": url, "gateway_urls": [], "timeout_ms": 60_000}, call, call]
        text = "".join(f"{json.dumps(line)}\n" for line in lines)
        output = subprocess.check_output(DRIVER_COMMANDS[sdk], cwd=REPOSITORY, input=text, encoding="utf-8")
    assert [json.loads(line)["result"]["status"] for line in output.splitlines()] == ["pending", "ready"]
