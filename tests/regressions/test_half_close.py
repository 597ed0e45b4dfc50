"""A client that closes only its sending side gets its response, and one that disconnects gets none counted."""

import http.client
import json
import socket
import time

import pytest

from harness.conditions import require_setup, wait_until
from harness.connections import build_write_head, parse_address
from harness.records import BET, build_bet

# hyper serves a request with the second one, and the plain decoder a small one without.
HEADER_VARIANTS = ["", "Connection: close\r\n"]


@pytest.fixture(params=["local", pytest.param("remote", marks=pytest.mark.needs("root", "ip"))])
def located_network(request, start_network, start_cluster):
    """A remote gateway is in another network namespace, where it cannot inspect the client's socket."""
    if request.param == "local":
        return start_network()
    return start_cluster(1, validator_count=4, has_namespaces=True)


def send_write(network, record=BET, headers=""):
    body = json.dumps({"records": [record]}).encode()
    headers += "".join(f"{name}: {value}\r\n" for name, value in network.build_headers("write_token").items())
    connection = socket.create_connection(parse_address(network.get_url()), 35)
    connection.sendall(build_write_head(body, headers) + body)
    return connection


def read_json(connection):
    with connection, http.client.HTTPResponse(connection) as response:
        response.begin()
        assert response.status == 200
        return json.load(response)


def test_half_closed_write_gets_no_receipt(network):
    with send_write(network) as connection:
        connection.shutdown(socket.SHUT_WR)
        assert connection.recv(4096).startswith(b"HTTP/1.1 200"), "the write got no receipt"


@pytest.mark.open_bug("the write got no receipt")
def test_late_half_close_gets_no_receipt(network):
    network.inject_fault("hold_write", delay="3s")
    with send_write(network) as connection:
        time.sleep(0.5)
        connection.shutdown(socket.SHUT_WR)
        assert connection.recv(4096).startswith(b"HTTP/1.1 200"), "the write got no receipt"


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
def test_disconnect_counts_as_a_lost_receipt(located_network, headers, is_proxied):
    """A direct client closes at once. A proxy forwards its client's timeout as a half-close."""
    located_network.inject_fault("pause", validators="all")
    with send_write(located_network, headers=headers) as connection:
        time.sleep(1 if is_proxied else 0.1)
        if is_proxied:
            connection.shutdown(socket.SHUT_WR)
            assert connection.recv(1) == b""
    time.sleep(1)
    located_network.heal_faults()
    require_setup(wait_until(lambda: located_network.get_status()["record_count"], 30), "the write was not saved")
    read_json(send_write(located_network))
    assert wait_until(lambda: "duplicate_write" in str(located_network.call_control("/v1/findings")), 30)
