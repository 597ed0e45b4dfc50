"""A client that closes only its sending side gets its response, and one that disconnects gets none counted."""

import contextlib
import http.client
import itertools
import json
import socket
import socketserver
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.conditions import map_concurrently, require_setup, wait_until
from harness.connections import build_write_head, parse_address, run_server
from harness.records import BET, build_bet

# hyper serves a request with the second one, and the plain decoder a small one without.
HEADER_VARIANTS = ["", "Connection: close\r\n"]


@pytest.fixture(params=["local", pytest.param("remote", marks=pytest.mark.needs("root", "ip"))])
def located_network(request, start_network, start_cluster):
    """A remote gateway is in another network namespace, where it cannot inspect the client's socket."""
    if request.param == "local":
        return start_network()
    return start_cluster(1, validator_count=4, has_namespaces=True)


def format_headers(network):
    return "".join(f"{name}: {value}\r\n" for name, value in network.build_headers("write_token").items())


def send_write(network, record=BET, headers="", url=None):
    body = json.dumps({"records": [record]}).encode()
    headers += format_headers(network)
    connection = socket.create_connection(parse_address(url or network.get_url()), 35)
    connection.sendall(build_write_head(body, headers) + body)
    return connection


def read_json(connection):
    with connection, http.client.HTTPResponse(connection) as response:
        response.begin()
        assert response.status == 200
        return json.load(response)


def has_duplicate_write(network):
    return "duplicate_write" in str(network.call_control("/v1/findings"))


def run_half_closing_proxy(url):
    """Like `docker-proxy`, it forwards each EOF as a half-close, and closes once both directions have ended."""

    def copy_bytes(source, target):
        with contextlib.suppress(OSError):
            while chunk := source.recv(32_768):
                target.sendall(chunk)
            target.shutdown(socket.SHUT_WR)

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            with socket.create_connection(parse_address(url)) as upstream, ThreadPoolExecutor(1) as executor:
                executor.submit(copy_bytes, self.request, upstream)
                copy_bytes(upstream, self.request)

    return run_server(Handler)


def test_half_closed_write_gets_no_receipt(network):
    with send_write(network) as connection:
        connection.shutdown(socket.SHUT_WR)
        assert connection.recv(4096).startswith(b"HTTP/1.1 200"), "the write got no receipt"


@pytest.mark.parametrize("headers", HEADER_VARIANTS)
def test_late_half_close_gets_no_receipt(located_network, headers):
    """The receipt also counts as delivered, so an equal write is no duplicate."""
    located_network.inject_fault("pause", validators="all")
    connection = send_write(located_network, headers=headers)
    time.sleep(0.5)
    connection.shutdown(socket.SHUT_WR)
    located_network.heal_faults()
    assert read_json(connection)["first_position"] == 0
    assert read_json(send_write(located_network))["first_position"] == 1
    assert not wait_until(lambda: has_duplicate_write(located_network), 3)


def test_late_half_close_drops_pipelined_responses(located_network):
    located_network.save_records([build_bet("x" * 1_000)] * 200)
    headers, body = format_headers(located_network), json.dumps({"records": [BET]}).encode()
    page, status = (
        f"GET {target} HTTP/1.1\r\nHost: localhost\r\n{headers}\r\n".encode()
        for target in ["/v1/records?limit=200", "/v1/status"]
    )
    write = build_write_head(body, headers) + body

    def count_responses(requests):
        with socket.create_connection(parse_address(located_network.get_url()), 35) as connection:
            for request in [page, *requests]:
                connection.sendall(request)
                time.sleep(0.7)
            connection.shutdown(socket.SHUT_WR)
            time.sleep(1)
            with connection.makefile("rb") as responses:
                text = responses.read()
        return text.count(b"HTTP/1.1 200"), text.count(b"x" * 1_000)

    sequences = list(itertools.product([page, status, write], repeat=2))
    expected = [(3, 200 * (1 + requests.count(page))) for requests in sequences]
    assert list(map_concurrently(count_responses, sequences)) == expected


def test_half_closed_writes_wait_through_an_outage(located_network):
    located_network.inject_fault("pause", validators="all", duration="2s")
    connections = []
    for headers in HEADER_VARIANTS:
        for record in BET, build_bet("x" * 500_000):
            connections.append(send_write(located_network, record, headers))
            connections[-1].shutdown(socket.SHUT_WR)
    assert {read_json(connection)["first_position"] for connection in connections} == {0, 1, 2, 3}


@pytest.mark.parametrize("headers", ["", "Expect: 100-continue\r\n"])
def test_half_close_drops_pipelined_receipt(network, headers):
    network.inject_fault("hold_write", delay="1s")
    body = json.dumps({"records": [BET]}).encode()
    with send_write(network, headers=headers) as connection, connection.makefile("rb") as responses:
        time.sleep(0.1)
        connection.sendall(build_write_head(body) + body)
        connection.shutdown(socket.SHUT_WR)
        assert responses.read().count(b"HTTP/1.1 200") == 2


def test_half_closed_read_gets_its_whole_page(located_network):
    located_network.save_records([build_bet("x" * 1_000)] * 1_000)
    connection = socket.create_connection(parse_address(located_network.get_url()), 35)
    connection.sendall(b"GET /v1/records HTTP/1.1\r\nHost: localhost\r\n\r\n")
    connection.shutdown(socket.SHUT_WR)
    time.sleep(1)
    assert len(read_json(connection)["records"]) == 1_000


@pytest.mark.parametrize("headers", HEADER_VARIANTS)
@pytest.mark.parametrize("is_proxied", [False, True])
def test_disconnect_counts_as_a_lost_receipt(stack, located_network, headers, is_proxied):
    """A direct client closes at once. A proxy forwards its client's timeout as a half-close."""
    located_network.inject_fault("pause", validators="all")
    url = stack.enter_context(run_half_closing_proxy(located_network.get_url())) if is_proxied else None
    with send_write(located_network, headers=headers, url=url):
        time.sleep(1 if is_proxied else 0.1)
    time.sleep(1)
    located_network.heal_faults()
    require_setup(wait_until(lambda: located_network.get_status()["record_count"], 30), "the write was not saved")
    read_json(send_write(located_network))
    assert wait_until(lambda: has_duplicate_write(located_network), 30)
